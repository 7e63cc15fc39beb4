//! Offers batches that no bank has submitted to it.

use delmora_core::Message;
use delmora_core::message::Route;
use delmora_types::{Batch, Transfer, ValidatorIndex};
use rand::Rng;

use super::{Actor, Behavior};

const BATCHES_PER_SLOT: usize = 8;
/// Each batch has this fraction of a block.
const BATCHES_PER_BLOCK: usize = 128;
/// Replays are sampled from this many observed batches, the oldest.
const MAX_OBSERVED_BATCH_COUNT: usize = 4_096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Junk {
    /// Transfers of any age, to all.
    Replays,
    /// Forged transfers, to all.
    Forgeries,
    /// The same batch many times, to one relay.
    RelayRepeats,
}

pub(super) struct JunkOrigin {
    junk: Junk,
    observed: Vec<Batch>,
    next_send_ms: u64,
}

impl JunkOrigin {
    pub fn new(junk: Junk) -> Self {
        Self {
            junk,
            observed: Vec::new(),
            next_send_ms: 0,
        }
    }

    fn sample_replays(&self, actor: &mut Actor<'_>, batch_bytes: usize) -> Batch {
        let (mut transfers, mut byte_count) = (Vec::<Transfer>::new(), 0);
        while byte_count <= batch_bytes {
            let batch = &self.observed[actor.random.random_range(0..self.observed.len())];
            let transfer =
                batch.get_transfer(actor.random.random_range(0..batch.get_transfer_count()));
            let transfer = transfer.expect("the index is in range").to_transfer();
            byte_count += transfer.as_bytes().len();
            transfers.push(transfer);
        }
        Batch::from_transfers(&transfers).expect("the batch is not empty")
    }
}

impl Behavior for JunkOrigin {
    fn observe_message(&mut self, actor: &mut Actor<'_>, _: ValidatorIndex, message: &Message) {
        if let Message::BatchOffer(offer) = message
            && actor.honest_validators.contains(offer.envelope.origin)
            && offer.batch.get_record().is_none()
            && self.observed.len() < MAX_OBSERVED_BATCH_COUNT
        {
            self.observed.push(offer.batch.clone());
        }
    }

    fn handle_step(&mut self, actor: &mut Actor<'_>) {
        if actor.now_ms < self.next_send_ms || self.observed.is_empty() {
            return;
        }
        let parameters = actor.committee.get_parameters();
        self.next_send_ms = actor.now_ms + parameters.slot_interval_ms;
        let (target, batch_bytes) = (
            actor.tip + 3,
            parameters.max_block_bytes / BATCHES_PER_BLOCK,
        );
        for _ in 0..BATCHES_PER_SLOT {
            let batch = match self.junk {
                Junk::Forgeries => actor.forge_batch(),
                Junk::Replays | Junk::RelayRepeats => self.sample_replays(actor, batch_bytes),
            };
            if self.junk == Junk::RelayRepeats {
                let relay = actor.honest_validators.iter().take(1).collect();
                let message = actor.sign_offer(Route::Relay, target + 60, batch);
                (0..BATCHES_PER_SLOT).for_each(|_| actor.send(relay, message.clone()));
            } else {
                actor.broadcast(actor.sign_offer(Route::Final, target, batch));
            }
        }
    }
}
