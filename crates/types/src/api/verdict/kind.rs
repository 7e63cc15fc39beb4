//! The kinds of definite answers.

/// A proved answer about one signed transfer. No later block contradicts it (P6).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Its content took effect in the slot of `receipt`, under this or another attempt's deadline.
    Finalized,
    /// Equal content took effect under the other deadline in `transfer`, before this attempt's date.
    /// This attempt never will.
    Duplicate,
    /// A block skipped it as a repeat of a body that precedes protocol version 4. It cannot take effect
    /// any more, but may have done so before.
    Skipped,
    /// The other body in `transfer` used its id, and it never will.
    Conflict,
    /// The cancel marker in `transfer` used its id.
    Cancelled,
    /// Its id was used by a payment over the debtor's cap: this one, or the one in `transfer`.
    LimitExceeded,
    /// This attempt never took effect and never will.
    Expired {
        /// Whether the id is dated and its range has ended, so that no other attempt does either.
        is_final: bool,
    },
}
