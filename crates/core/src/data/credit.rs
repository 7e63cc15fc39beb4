//! Each origin's credit (D7) and its record with block space (D11). Every validator receives,
//! verifies and logs each sealed batch, so a backlog waits at its origin, and only finalization
//! renews the credit. See `journal/bounded-pipeline.md`.

use std::ops::{Index, IndexMut};

use delmora_types::{Configuration, ValidatorIndex};

use super::saturation::Saturation;
use crate::fair_share::compute_share;
use crate::message::MAX_BATCH_BYTES;
use crate::pipeline::MAX_ACTIVE_SLOTS;
use crate::validator_table::ValidatorTable;

/// The unfinalized batches of all origins share this many blocks' worth of credit.
pub(super) const CREDIT_BLOCKS: usize = 6;
/// Where verification is always the limit, they share this multiple of what a recent block applied
/// instead. That alone would leave the CPU idle, so the credit settles where the queue is short.
const SATURATED_CREDIT_BLOCKS: usize = 2;
/// A pool accepts this multiple of an origin's credit, since the two finalize at different times.
pub(super) const POOL_CREDIT_FACTOR: usize = 3;
/// Penalized origins together get this fraction of the credit, and of each block.
pub(super) const PENALTY_FRACTION: usize = 8;
/// The time constant with which `wasted_bytes` decays.
const WASTE_DECAY_SLOTS: usize = 1_024;

#[derive(Clone, Copy, Default)]
pub(super) struct Account {
    /// The charges for its batches in the pool.
    pub pooled_bytes: usize,
    /// The unsealed bytes that it has announced, less those that it has offered since. It decays, so
    /// an announcement lapses unless it is renewed.
    pub announced_bytes: usize,
    /// The block bytes of its applied transfers, decayed with each block.
    applied_bytes: usize,
    /// The bytes that it made others handle to no effect, less a third of its applied bytes.
    wasted_bytes: usize,
    /// The block bytes that it got lately beyond an equal share.
    pub surplus_bytes: usize,
}

impl Account {
    fn get_demand_bytes(&self) -> usize {
        self.pooled_bytes + self.announced_bytes
    }

    /// Returns the bytes that a recent block applied for it, on average.
    pub fn get_throughput_bytes(&self) -> usize {
        self.applied_bytes / MAX_ACTIVE_SLOTS as usize
    }
}

#[derive(Clone, Default)]
pub(super) struct Accounts {
    accounts: ValidatorTable<Account>,
    max_block_bytes: usize,
    validator_count: usize,
}

impl Index<ValidatorIndex> for Accounts {
    type Output = Account;

    fn index(&self, origin: ValidatorIndex) -> &Account {
        &self.accounts[origin]
    }
}

impl IndexMut<ValidatorIndex> for Accounts {
    fn index_mut(&mut self, origin: ValidatorIndex) -> &mut Account {
        &mut self.accounts[origin]
    }
}

impl Accounts {
    pub fn set_limits(&mut self, configuration: &Configuration) {
        self.max_block_bytes = configuration.get_parameters().max_block_bytes;
        self.validator_count = configuration.get_validator_count();
    }

    pub fn get_total_credit_bytes(&self) -> usize {
        CREDIT_BLOCKS * self.max_block_bytes
    }

    /// Multiplies `value` by the fraction of the total credit that origins demand.
    pub fn scale_by_demand(&self, value: u64) -> u64 {
        let demand_bytes: usize = self
            .accounts
            .values
            .iter()
            .map(Account::get_demand_bytes)
            .sum();
        let total_bytes = self.get_total_credit_bytes().max(1);
        value * demand_bytes.min(total_bytes) as u64 / total_bytes as u64
    }

    /// Returns the credit of `origin`: its max-min fair share by the others' demands. No demand, true
    /// or false, lowers that below what recent blocks have applied for it.
    fn compute_credit_bytes(&self, origin: ValidatorIndex, saturation: Saturation) -> usize {
        let (accounts, is_penalized) = (&self.accounts.values, self.is_penalized(origin));
        let demands = (accounts.iter().enumerate())
            .filter(|(index, account)| {
                *index != origin.to_usize() && self.exceeds_waste_limit(account) == is_penalized
            })
            .map(|(_, account)| account.get_demand_bytes());
        let scale_credit = |block_bytes, throughput_bytes| {
            saturation.interpolate_bytes(
                CREDIT_BLOCKS * block_bytes,
                SATURATED_CREDIT_BLOCKS * throughput_bytes,
            )
        };
        let throughput_bytes = accounts.iter().map(Account::get_throughput_bytes).sum();
        let total_bytes = scale_credit(self.max_block_bytes, throughput_bytes);
        let fraction = if is_penalized { PENALTY_FRACTION } else { 1 };
        let own_bytes = self[origin].get_throughput_bytes();
        let floor_bytes = scale_credit(own_bytes, own_bytes).max(1);
        compute_share(demands, total_bytes / fraction).max(floor_bytes)
    }

    /// Returns the credit within which `origin` seals. Its `saturation` lowers that only as far as the
    /// other origins follow, or those that ignore theirs would get all of the CPU.
    pub fn compute_sealing_credit_bytes(
        &self,
        origin: ValidatorIndex,
        saturation: Saturation,
    ) -> usize {
        let pooled_bytes = self
            .accounts
            .values
            .iter()
            .map(|account| account.pooled_bytes);
        self.compute_credit_bytes(origin, saturation)
            .max(pooled_bytes.max().unwrap_or(0) / POOL_CREDIT_FACTOR)
            .min(self.compute_credit_bytes(origin, Saturation::default()))
    }

    /// Returns whether the pool accepts another offer of `origin`, whose saturation it cannot know.
    pub fn has_pool_credit(&self, origin: ValidatorIndex) -> bool {
        let credit_bytes = self.compute_credit_bytes(origin, Saturation::default());
        self[origin].pooled_bytes < POOL_CREDIT_FACTOR * credit_bytes
    }

    pub fn record_bytes(
        &mut self,
        origin: ValidatorIndex,
        applied_bytes: usize,
        wasted_bytes: usize,
    ) {
        let account = &mut self.accounts[origin];
        account.applied_bytes += applied_bytes;
        account.wasted_bytes = (account.wasted_bytes + wasted_bytes)
            .saturating_sub(applied_bytes / 3)
            .min(self.max_block_bytes);
    }

    fn exceeds_waste_limit(&self, account: &Account) -> bool {
        account.wasted_bytes > self.max_block_bytes / 32
    }

    pub fn is_penalized(&self, origin: ValidatorIndex) -> bool {
        self.exceeds_waste_limit(&self[origin])
    }

    /// Call after adding a block's bytes. A surplus only evens out the sizes of batches, so it is
    /// limited to that of one.
    pub fn close_block(&mut self) {
        let equal_share_bytes = self.max_block_bytes / self.validator_count;
        for account in &mut self.accounts.values {
            account.surplus_bytes =
                (account.surplus_bytes.saturating_sub(equal_share_bytes)).min(MAX_BATCH_BYTES);
            for byte_count in [&mut account.applied_bytes, &mut account.announced_bytes] {
                *byte_count -= byte_count.div_ceil(MAX_ACTIVE_SLOTS as usize);
            }
            account.wasted_bytes -= account.wasted_bytes.div_ceil(WASTE_DECAY_SLOTS);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_BYTES: usize = 1_000_000;
    const TOTAL_BYTES: usize = CREDIT_BLOCKS * BLOCK_BYTES;
    const ORIGIN: ValidatorIndex = ValidatorIndex(0);

    /// Origins from 1 on have announced `demands`.
    fn create_accounts(demands: &[usize]) -> Accounts {
        let mut accounts = Accounts {
            max_block_bytes: BLOCK_BYTES,
            validator_count: 100,
            ..Accounts::default()
        };
        for (index, demand) in (1..).zip(demands) {
            accounts[ValidatorIndex(index)].announced_bytes = *demand;
        }
        accounts
    }

    fn measure_credit(accounts: Accounts) -> usize {
        accounts.compute_credit_bytes(ORIGIN, Saturation::default())
    }

    #[test]
    fn the_credit_follows_the_throughput_only_while_verification_is_saturated() {
        let (mut accounts, mut saturation) = (create_accounts(&[]), Saturation::default());
        accounts.record_bytes(ValidatorIndex(1), MAX_ACTIVE_SLOTS as usize * 100_000, 0);
        for (now_ms, is_waiting, expected_bytes) in [
            (5_000, true, TOTAL_BYTES),
            (6_000, false, 200_000),
            (6_500, false, (TOTAL_BYTES + 200_000) / 2),
            (7_500, false, TOTAL_BYTES),
        ] {
            saturation.record_state(now_ms, is_waiting);
            assert_eq!(
                accounts.compute_sealing_credit_bytes(ORIGIN, saturation),
                expected_bytes
            );
        }
        saturation.record_state(8_000, true);
        saturation.record_state(9_000, true);
        accounts[ValidatorIndex(1)].pooled_bytes = POOL_CREDIT_FACTOR * BLOCK_BYTES;
        assert_eq!(
            accounts.compute_sealing_credit_bytes(ORIGIN, saturation),
            BLOCK_BYTES
        );
    }

    #[test]
    fn origins_share_the_credit_max_min_fairly_by_demand() {
        assert_eq!(measure_credit(create_accounts(&[])), TOTAL_BYTES);
        assert_eq!(
            measure_credit(create_accounts(&[TOTAL_BYTES, 100_000, 100_000])),
            (TOTAL_BYTES - 200_000) / 2
        );
        assert_eq!(
            measure_credit(create_accounts(&[TOTAL_BYTES; 99])),
            TOTAL_BYTES / 100
        );
    }

    #[test]
    fn demands_do_not_lower_the_credit_below_the_throughput() {
        let mut accounts = create_accounts(&[]);
        for _ in 0..50 {
            accounts.record_bytes(ORIGIN, 200_000, 0);
            accounts.close_block();
        }
        (1..34).for_each(|index| accounts[ValidatorIndex(index)].announced_bytes = TOTAL_BYTES);
        assert!(measure_credit(accounts) >= 4 * 200_000);
    }

    #[test]
    fn an_announcement_lapses_unless_it_is_renewed() {
        let mut accounts = create_accounts(&[TOTAL_BYTES; 33]);
        (0..128).for_each(|_| accounts.close_block());
        assert_eq!(measure_credit(accounts), TOTAL_BYTES);
    }

    #[test]
    fn penalized_origins_have_a_smaller_credit_and_lower_no_other() {
        let mut accounts = create_accounts(&[TOTAL_BYTES]);
        accounts.record_bytes(ValidatorIndex(1), 0, BLOCK_BYTES);
        assert_eq!(measure_credit(accounts.clone()), TOTAL_BYTES);
        accounts.record_bytes(ORIGIN, 0, BLOCK_BYTES);
        let expected_bytes = TOTAL_BYTES / PENALTY_FRACTION / 2;
        assert_eq!(measure_credit(accounts), expected_bytes);
    }
}
