//! Floods its peers with valid offers. One member colludes, and signs any transfer.

use delmora_core::message::{MAX_BATCH_BYTES, Route};
use delmora_types::{Batch, MemberId, Slot, Transfer, TransferBody};
use rand::Rng;

use super::{Actor, Behavior};
use crate::scenario::START_WALL_MS;

const TRANSFER_BYTES: usize = 200;
/// Without the banks' load, each flooder sends at most this much in a slot, which keeps seeds quick.
const MAX_UNLOADED_BYTES: usize = 2_000;
const TINY_BATCHES_PER_SLOT: usize = 500;
/// Repeated transfers are sampled from this many.
const REPEATED_TRANSFER_COUNT: usize = 1_000;

/// What the Byzantine validators together offer in each slot.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Flood {
    /// A block and a half of new transfers.
    NewTransfers,
    /// `TINY_BATCHES_PER_SLOT` batches of one new transfer.
    TinyBatches,
    /// Four blocks of the same few transfers, which every recipient is asked to relay.
    Repeats,
    /// Two blocks of the same few transfers, for the end of the window, so that they stay in the
    /// pools. The flooders take turns, since the first ones get the largest shares.
    DistantTargets,
}

pub(super) struct OfferFlooder {
    flood: Flood,
    repeated: Vec<Transfer>,
    next_send_ms: u64,
}

fn sign_new_transfer(actor: &mut Actor<'_>) -> Transfer {
    let window_ms = actor
        .committee
        .get_parameters()
        .get_deduplication_window_ms();
    actor.keyring.sign_transfer(&TransferBody {
        debtor_member: MemberId(actor.scenario.get_member_count() as u32 - 1),
        id: actor.random.random(),
        expires_at_ms: START_WALL_MS + actor.now_ms + window_ms / 2,
        amount_minor: 1,
        currency: "EUR".to_owned(),
        remittance: "x".repeat(TRANSFER_BYTES - Transfer::MIN_BYTE_SIZE),
        ..TransferBody::default()
    })
}

impl OfferFlooder {
    pub fn new(flood: Flood) -> Self {
        Self {
            flood,
            repeated: Vec::new(),
            next_send_ms: 0,
        }
    }

    fn create_transfer(&mut self, actor: &mut Actor<'_>) -> Transfer {
        if matches!(self.flood, Flood::NewTransfers | Flood::TinyBatches) {
            return sign_new_transfer(actor);
        }
        let index = actor.random.random_range(0..REPEATED_TRANSFER_COUNT);
        while self.repeated.len() <= index {
            self.repeated.push(sign_new_transfer(actor));
        }
        self.repeated[index].clone()
    }

    /// Returns this flooder's bytes for the current slot.
    fn get_slot_bytes(&self, actor: &Actor<'_>) -> usize {
        let block_bytes = actor.committee.get_parameters().max_block_bytes;
        let flooders =
            (actor.scenario.get_validators() - actor.honest_validators) | actor.index.into();
        let has_turn = flooders
            .iter()
            .nth(actor.tip.0 as usize / 4 % flooders.len())
            == Some(actor.index);
        let byte_count = match self.flood {
            Flood::NewTransfers => 3 * block_bytes / 2 / flooders.len(),
            Flood::TinyBatches => TINY_BATCHES_PER_SLOT * TRANSFER_BYTES / flooders.len(),
            Flood::Repeats => 4 * block_bytes / flooders.len(),
            Flood::DistantTargets => usize::from(has_turn) * 2 * block_bytes,
        };
        match actor.scenario.bank_load {
            Some(_) => byte_count,
            None => byte_count.min(MAX_UNLOADED_BYTES),
        }
    }
}

impl Behavior for OfferFlooder {
    fn handle_step(&mut self, actor: &mut Actor<'_>) {
        if actor.now_ms < self.next_send_ms {
            return;
        }
        let parameters = actor.committee.get_parameters();
        self.next_send_ms = actor.now_ms + parameters.slot_interval_ms;
        let batch_bytes = match self.flood {
            Flood::TinyBatches => TRANSFER_BYTES,
            _ => (MAX_BATCH_BYTES / 2).min(parameters.max_block_bytes / 4),
        };
        let (route, target): (Route, Slot) = match self.flood {
            Flood::Repeats => (Route::Relay, actor.tip + 3),
            Flood::DistantTargets => (Route::Final, actor.tip + parameters.window),
            Flood::NewTransfers | Flood::TinyBatches => (Route::Final, actor.tip + 3),
        };
        let transfer_count = self.get_slot_bytes(actor).div_ceil(TRANSFER_BYTES);
        let transfers = Vec::from_iter((0..transfer_count).map(|_| self.create_transfer(actor)));
        for transfers in transfers.chunks((batch_bytes / TRANSFER_BYTES).max(1)) {
            let batch = Batch::from_transfers(transfers).expect("the batch is not empty");
            actor.broadcast(actor.sign_offer(route, target, batch));
        }
    }
}
