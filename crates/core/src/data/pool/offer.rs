//! One origin's offer of a batch.

use delmora_mempool::BodyId;
use delmora_types::{Batch, Slot};

use crate::message::Envelope;

/// An offer lasts this many slots after its target or its arrival. It exceeds the time in which
/// full blocks empty the pool (D7).
pub(in crate::data) const OFFER_LIFETIME_SLOTS: u64 = 64;

pub(in crate::data) struct Offer {
    pub envelope: Envelope,
    pub charge_bytes: usize,
    pub expires: Slot,
    /// The pool had much of the batch's content before this offer.
    pub(super) is_copy: bool,
    /// Blocks had decided most of it before this offer.
    pub(super) is_replay: bool,
    /// Its origin was near the pool's limit when it arrived, so other pools may have refused it.
    pub(super) is_excess: bool,
    /// Its origin was not penalized when it arrived.
    pub(super) precedes_penalty: bool,
    /// When a relay of this region last forwarded it.
    pub relayed_ms: Option<u64>,
    /// How often this validator has forwarded it, and when it may again.
    pub forward_count: u32,
    pub next_forward_ms: u64,
    pub is_in_relay_queue: bool,
    pub is_in_standby_queue: bool,
}

/// An offer of a batch that no finalized block contains.
pub(in crate::data) struct Proposable<'a> {
    pub envelope: &'a Envelope,
    pub batch: &'a Batch,
    /// Its transfers that have another copy.
    pub repeats: &'a [BodyId],
    /// See [`Offer::is_excess`].
    pub is_excess: bool,
    /// See [`Offer::precedes_penalty`].
    pub precedes_penalty: bool,
}

impl Offer {
    pub fn to_proposable<'a>(&'a self, batch: &'a Batch, repeats: &'a [BodyId]) -> Proposable<'a> {
        Proposable {
            envelope: &self.envelope,
            batch,
            repeats,
            is_excess: self.is_excess,
            precedes_penalty: self.precedes_penalty,
        }
    }
}
