//! A message in flight.

use std::cell::OnceCell;

use delmora_core::{Message, Verified};

/// A message in flight, shared by all of its recipients.
pub(crate) struct Packet {
    pub message: Message,
    pub byte_count: u64,
    /// The first recipient's ingress result, if [`Scenario::shares_verification`].
    pub verified: OnceCell<Verified<Message>>,
}
