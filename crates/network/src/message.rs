//! The values that enter and leave the network.

use bytes::Bytes;
use delmora_types::ValidatorIndex;

use crate::{Lane, Payload, Permit};

/// A message to send. Its recipients share one copy of the payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outgoing {
    /// The local validator is skipped.
    pub recipients: Vec<ValidatorIndex>,
    pub lane: Lane,
    pub payload: Bytes,
}

/// A notification from the network thread.
#[derive(Debug)]
pub enum Event {
    /// A message from an authenticated peer. Keep `permit` until the message is processed.
    Message {
        peer: ValidatorIndex,
        lane: Lane,
        payload: Payload,
        permit: Permit,
    },
    /// `peer` is connected and accepts messages, but earlier ones may have been lost: send it the
    /// current state (R5).
    Reset { peer: ValidatorIndex },
    /// The consensus lane to `peer` is down. Messages for it are dropped until the next `Reset`.
    Disconnected { peer: ValidatorIndex },
}
