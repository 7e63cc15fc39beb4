//! Announces a backlog that it does not have (D7).

use delmora_core::Message;
use delmora_types::ValidatorIndex;

use super::{Actor, Behavior};
use crate::ValidatorSet;

const ANNOUNCEMENT_INTERVAL_MS: u64 = 250;
/// An origin is busy if it has offered more than this fraction of all bytes.
const BUSY_FRACTION: usize = 32;

pub(super) struct FalseDemand {
    /// The busy origins are not told, so they seal more than their peers expect.
    is_selective: bool,
    offered_bytes: [usize; ValidatorSet::CAPACITY],
    next_send_ms: u64,
}

impl FalseDemand {
    pub fn new(is_selective: bool) -> Self {
        Self {
            is_selective,
            offered_bytes: [0; ValidatorSet::CAPACITY],
            next_send_ms: 0,
        }
    }
}

impl Behavior for FalseDemand {
    fn observe_message(&mut self, _: &mut Actor<'_>, _: ValidatorIndex, message: &Message) {
        if let Message::BatchOffer(offer) = message
            && let Some(byte_count) = self.offered_bytes.get_mut(offer.envelope.origin.to_usize())
        {
            *byte_count += offer.batch.get_byte_size();
        }
    }

    fn handle_step(&mut self, actor: &mut Actor<'_>) {
        if actor.now_ms < self.next_send_ms {
            return;
        }
        self.next_send_ms = actor.now_ms + ANNOUNCEMENT_INTERVAL_MS;
        let busy_bytes = self.offered_bytes.iter().sum::<usize>() / BUSY_FRACTION;
        let is_told = |peer: &ValidatorIndex| {
            !self.is_selective || self.offered_bytes[peer.to_usize()] <= busy_bytes
        };
        let queued_bytes = u64::MAX;
        actor.send(
            actor.peers.iter().filter(is_told).collect(),
            Message::Demand { queued_bytes },
        );
    }
}
