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
