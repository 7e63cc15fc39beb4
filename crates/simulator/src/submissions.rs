//! The submissions of the random load, and which of them their origins have confirmed.

use std::collections::BTreeMap;

use delmora_types::{Transfer, TransferBody, ValidatorIndex};

use crate::Scenario;

/// Returns a UUIDv7 with `time_ms`. `counter` is below 2^62.
pub(crate) fn build_uuid_v7(time_ms: u64, counter: u64) -> u128 {
    u128::from(time_ms) << 80 | 7 << 76 | 2 << 62 | u128::from(counter)
}

pub(crate) struct Workload {
    pub is_running: bool,
    pub next_id: u64,
    pub recent_transfers: Vec<Transfer>,
    pub resigned_transfers: Vec<Transfer>,
    /// The latest payments of the identity attack.
    pub payments: Vec<TransferBody>,
    pub unconfirmed: BTreeMap<u64, (ValidatorIndex, Vec<Transfer>)>,
    /// For each origin, the transfers that it confirmed and that may still be unresolved.
    pub accepted: Vec<Vec<Transfer>>,
}

impl Workload {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            is_running: true,
            next_id: 0,
            recent_transfers: Vec::new(),
            resigned_transfers: Vec::new(),
            payments: Vec::new(),
            unconfirmed: BTreeMap::new(),
            accepted: vec![Vec::new(); scenario.validator_count],
        }
    }

    pub fn confirm_submission(&mut self, id: u64) {
        let (origin, transfers) = self
            .unconfirmed
            .remove(&id)
            .expect("a submission is confirmed once");
        self.accepted[origin.to_usize()].extend(transfers);
    }

    /// An origin that lost its disk no longer answers for its transfers.
    pub fn forget_origin(&mut self, origin: ValidatorIndex) {
        self.accepted[origin.to_usize()].clear();
    }
}
