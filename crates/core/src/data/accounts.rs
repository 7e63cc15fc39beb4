//! What each origin holds in the pool (D4), and what its batches have done with block space (D11).

use delmora_types::{Configuration, ValidatorIndex};

use crate::fair_share::is_below_share;
use crate::message::MAX_BATCH_BYTES;
use crate::validator_table::ValidatorTable;

/// The time constants with which applied and wasted bytes decay.
const APPLIED_DECAY_SLOTS: usize = 8;
const WASTED_DECAY_SLOTS: usize = 1_024;
/// This many applied bytes make up for a wasted one.
const APPLIED_BYTES_PER_WASTED: usize = 3;
/// An origin is *wasteful* while its wasted bytes exceed this fraction of a block.
const TOLERATED_FRACTION: usize = 32;
/// Copies are verified on arrival only within an origin's share of twice this fraction of a block.
const COPY_ALLOWANCE_FRACTION: usize = 8;

#[derive(Clone, Copy, Default)]
pub(super) struct Account {
    /// The charges for its batches in the pool.
    pub usage_bytes: usize,
    /// The recent block bytes of its transfers that took effect.
    applied_bytes: usize,
    /// What it has yet to make up for, at most a block: transfers that it should have known would
    /// not take effect, and batches that had to be fetched.
    wasted_bytes: usize,
    /// The block bytes that it got lately beyond an equal share.
    pub surplus_bytes: usize,
}

#[derive(Clone, Default)]
pub(super) struct Accounts {
    accounts: ValidatorTable<Account>,
    max_block_bytes: usize,
    validator_count: usize,
    /// Limit on one account's `usage_bytes`.
    pub quota_bytes: usize,
}

impl Accounts {
    pub fn set_limits(&mut self, configuration: &Configuration) {
        let validator_count = configuration.get_validator_count();
        let max_block_bytes = configuration.get_parameters().max_block_bytes;
        (self.max_block_bytes, self.validator_count) = (max_block_bytes, validator_count);
        // The quotas of f validators stay under about 270 blocks in a large network.
        self.quota_bytes = (800 / validator_count).clamp(3, 8) * max_block_bytes;
    }

    pub fn get(&self, origin: ValidatorIndex) -> &Account {
        &self.accounts[origin]
    }

    pub fn get_mut(&mut self, origin: ValidatorIndex) -> &mut Account {
        &mut self.accounts[origin]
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
            .saturating_sub(applied_bytes / APPLIED_BYTES_PER_WASTED)
            .min(self.max_block_bytes);
    }

    /// Returns the bytes of `origin` that a recent block has applied on average.
    pub fn get_throughput_bytes(&self, origin: ValidatorIndex) -> usize {
        self.get(origin).applied_bytes / (APPLIED_DECAY_SLOTS - 1)
    }

    pub fn is_wasteful(&self, origin: ValidatorIndex) -> bool {
        self.get(origin).wasted_bytes > self.max_block_bytes / TOLERATED_FRACTION
    }

    pub fn get_copy_allowance_bytes(&self) -> usize {
        self.max_block_bytes / COPY_ALLOWANCE_FRACTION
    }

    /// Returns whether `origin` holds so little of the pool that even its copies are verified on arrival.
    pub fn has_copy_allowance(&self, origin: ValidatorIndex) -> bool {
        self.is_below_share(origin, self.get_copy_allowance_bytes(), 2)
    }

    /// Returns whether `origin` is below its max-min fair share of `factor * limit_bytes`. What an
    /// origin needs for its recent throughput is free, so that others cannot slow it by filling the pool.
    pub fn is_below_share(
        &self,
        origin: ValidatorIndex,
        limit_bytes: usize,
        factor: usize,
    ) -> bool {
        let get_excess = |account: &Account| {
            account
                .usage_bytes
                .saturating_sub(factor * account.applied_bytes / 2)
        };
        let excesses = self.accounts.values.iter().map(get_excess);
        is_below_share(get_excess(self.get(origin)), excesses, factor * limit_bytes)
    }

    /// Call after adding a block's bytes. A surplus only evens out the sizes of batches, so it is
    /// limited to that of one.
    pub fn close_block(&mut self) {
        let equal_share_bytes = self.max_block_bytes / self.validator_count;
        for account in &mut self.accounts.values {
            account.surplus_bytes =
                (account.surplus_bytes.saturating_sub(equal_share_bytes)).min(MAX_BATCH_BYTES);
            account.applied_bytes -= account.applied_bytes.div_ceil(APPLIED_DECAY_SLOTS);
            account.wasted_bytes -= account.wasted_bytes.div_ceil(WASTED_DECAY_SLOTS);
        }
    }
}
