//! Asks one validator to relay undecodable records, and repeats each for as long as it is timely.

use std::collections::VecDeque;

use delmora_core::message::Route;
use delmora_types::{Batch, Slot};

use super::{Actor, Behavior};

/// Each record has this fraction of a block.
const RECORDS_PER_BLOCK: usize = 64;
const REPEATED_RECORD_COUNT: usize = 16;
const STANDBY_COPY_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct RelayFlooder {
    /// The latest records with their targets, newest first.
    records: VecDeque<(Slot, Batch)>,
    next_send_ms: u64,
}

impl Behavior for RelayFlooder {
    fn handle_step(&mut self, actor: &mut Actor<'_>) {
        if actor.now_ms < self.next_send_ms {
            return;
        }
        let parameters = actor.committee.get_parameters();
        self.next_send_ms = actor.now_ms + parameters.slot_interval_ms;
        let mut record = vec![0xff; 8 + parameters.max_block_bytes / RECORDS_PER_BLOCK];
        record.extend(actor.now_ms.to_be_bytes());
        let target = actor.tip + parameters.window;
        self.records
            .push_front((target, Batch::from_record(&record)));
        self.records.truncate(REPEATED_RECORD_COUNT);
        let relay = actor.honest_validators.iter().take(1).collect();
        for (target, batch) in &self.records {
            actor.send(
                relay,
                actor.sign_offer(Route::Relay, *target, batch.clone()),
            );
            let message = actor.sign_offer(Route::Standby, *target, batch.clone());
            (0..STANDBY_COPY_COUNT).for_each(|_| actor.send(relay, message.clone()));
        }
    }
}
