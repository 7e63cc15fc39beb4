//! The bounds on a validator's memory, from the limits that its components enforce.

use delmora_api::{Limits, SKIPPED_REPEAT_BYTES};
use delmora_core::{
    get_max_block_restoration_bytes, get_max_key_list_bytes, get_max_pool_bytes,
    get_max_range_sync_bytes,
};
use delmora_network::get_max_message_memory_bytes;
use delmora_persistence::MAX_GROUP_BYTES;
use delmora_storage::{IndexOptions, LedgerOptions};
use delmora_types::settlement::{MAX_CLOSED_CYCLE_COUNT, MAX_CURRENCY_COUNT};

/// Code, stacks, logs, metrics and the buffers of 300 peer links.
/// This one is an allowance, not a limit.
const FIXED_BYTES: usize = 37 << 20;

/// The 16 recent states, and those that a catch-up has executed but not stored.
const STATE_COUNT: usize = 24;
/// A member's statement head, its hashes in the tree, and its counts of ids.
const MEMBER_STATE_BYTES: usize = 256;
/// One member's totals in one currency and cycle, packed or encoded, at usual counts and amounts.
const TOTALS_BYTES: usize = 12;
/// States share the closed cycles. The API decodes two stored states at a time, and the archive, the
/// statements and a state sync encode them.
const CLOSED_CYCLE_COPY_COUNT: usize = 7;

/// Returns the allowance for the chain states of `member_count` members, at the limits of settlement.
pub(crate) fn compute_state_bytes(member_count: usize, has_settlement: bool) -> usize {
    let totals_count = STATE_COUNT + CLOSED_CYCLE_COPY_COUNT * (MAX_CLOSED_CYCLE_COUNT + 1);
    let currency_count = MAX_CURRENCY_COUNT * usize::from(has_settlement);
    member_count * (STATE_COUNT * MEMBER_STATE_BYTES + currency_count * totals_count * TOTALS_BYTES)
}

/// Returns each component's name and bound.
pub(crate) fn list_memory_budgets(
    limits: &Limits,
    options: &LedgerOptions,
    max_block_bytes: usize,
    state_bytes: usize,
) -> [(&'static str, usize); 10] {
    let limits = limits.scale_to_block_size(max_block_bytes);
    // The API admits no work while key lists are missing.
    let key_list_bytes =
        get_max_key_list_bytes(max_block_bytes) + options.index.get_max_load_bytes();
    [
        (
            "clients or key lists",
            limits.max_memory_bytes.max(key_list_bytes),
        ),
        (
            "pending transfers and cached blocks",
            limits.max_pending_bytes + limits.get_cached_block_bytes() + SKIPPED_REPEAT_BYTES,
        ),
        ("batch pool", get_max_pool_bytes(max_block_bytes)),
        (
            "index",
            options.index.get_max_memory_bytes()
                + IndexOptions::get_recent_entry_bytes(max_block_bytes),
        ),
        ("WAL", MAX_GROUP_BYTES),
        (
            "archive",
            LedgerOptions::get_max_archive_memory_bytes(max_block_bytes),
        ),
        (
            "block downloads",
            get_max_range_sync_bytes(max_block_bytes)
                + get_max_block_restoration_bytes(max_block_bytes),
        ),
        (
            "peer messages",
            get_max_message_memory_bytes(max_block_bytes),
        ),
        ("chain states", state_bytes),
        ("fixed", FIXED_BYTES),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_default_budgets() -> [(&'static str, usize); 10] {
        let max_block_bytes = delmora_types::Parameters::new(0).max_block_bytes;
        list_memory_budgets(
            &Limits::default(),
            &LedgerOptions::default(),
            max_block_bytes,
            compute_state_bytes(201, true),
        )
    }

    #[test]
    fn default_budgets_add_up_to_less_than_one_gibibyte() {
        let budgets = list_default_budgets();
        let total_bytes: usize = budgets.iter().map(|(_, byte_count)| byte_count).sum();
        assert!(total_bytes < 1 << 30, "{total_bytes} bytes in {budgets:?}");
    }

    /// KB695.
    #[test]
    #[should_panic = "exceed 1 GiB"]
    fn budgets_for_20_000_members_with_settlement_add_up_to_less_than_one_gibibyte() {
        let (limits, options) = (Limits::default(), LedgerOptions::default());
        let max_block_bytes = delmora_types::Parameters::new(0).max_block_bytes;
        let state_bytes = compute_state_bytes(20_000, true);
        let budgets = list_memory_budgets(&limits, &options, max_block_bytes, state_bytes);
        let total_bytes: usize = budgets.iter().map(|(_, byte_count)| byte_count).sum();
        assert!(total_bytes < 1 << 30, "{budgets:?} exceed 1 GiB");
    }

    /// KB460.
    #[test]
    #[should_panic = "exceed 4 GiB"]
    fn budgets_for_blocks_of_32_mb_add_up_to_less_than_four_gibibytes() {
        let budgets =
            list_memory_budgets(&Limits::default(), &LedgerOptions::default(), 32_000_000, 0);
        let total_bytes: usize = budgets.iter().map(|(_, byte_count)| byte_count).sum();
        assert!(total_bytes < 4 << 30, "{budgets:?} exceed 4 GiB");
    }

    #[test]
    fn documented_budgets_are_the_defaults() {
        let page = include_str!("../../../docs/operations.md").to_lowercase();
        for (name, byte_count) in list_default_budgets() {
            let row = format!(
                "| {} | {} |",
                name.to_lowercase(),
                byte_count.div_ceil(1 << 20)
            );
            assert!(
                page.contains(&row),
                "docs/operations.md lacks the row {row:?}"
            );
        }
    }
}
