//! Deliberate defects in the rules of the deduplication window, with which the simulator tests
//! itself. Without the feature `mutations`, none can be enabled.

/// One rule to remove.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WindowMutation {
    /// A transfer is valid after its deadline.
    AcceptExpired,
    /// A transfer is valid more than a window before its deadline.
    AcceptEarly,
    /// A repeat with a later deadline does not extend its entry.
    SkipExtension,
    /// An entry is dropped by the block's timestamp instead of the slot's start.
    DropEntryByTimestamp,
    /// The time in a UUIDv7 does not extend its entry.
    IgnoreUuidTime,
    /// An absence is attested before the deadline.
    AttestBeforeDeadline,
    /// An absence is attested where the history is incomplete.
    AttestWithoutHistory,
    /// A dated id is valid outside its range.
    IgnoreIdRange,
    /// An id that is not dated is retained only for a window.
    ForgetPermanentId,
    /// A member uses permanent ids before its migration.
    AcceptUnmigrated,
    /// A member uses ids beyond its quota.
    IgnoreQuota,
    /// A payment over its debtor's cap is applied.
    IgnoreCap,
    /// Payments use the whole quota.
    ReserveNothingForMarkers,
    /// A member imports ids beyond its allowance.
    IgnoreImportAllowance,
    /// An import changes entries after the migration has ended.
    ImportAfterMigration,
    /// The absence of a whole id is attested although an earlier version may have paid it.
    AttestUnmigratedId,
}

#[cfg(feature = "mutations")]
thread_local! {
    /// The mutation of this thread.
    pub static ENABLED_MUTATION: std::cell::Cell<Option<WindowMutation>> = const { std::cell::Cell::new(None) };
}

impl WindowMutation {
    /// Returns whether this rule is removed.
    #[inline]
    pub fn is_enabled(self) -> bool {
        #[cfg(feature = "mutations")]
        return ENABLED_MUTATION.get() == Some(self);
        #[cfg(not(feature = "mutations"))]
        false
    }
}
