//! The result of a failed check.

use serde::{Deserialize, Serialize};

/// A property that the simulator checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Invariant {
    /// P1: one block per slot among all finalizations, decisions and possible certificates.
    Agreement,
    /// P2, P5 and S2: a finalized block is valid and has a valid commit certificate.
    Validity,
    /// P2, R1: voters and finalizers hold the block on disk.
    Durability,
    /// P3: blocks are delivered once, in slot order, and a restarted validator is not ready below a
    /// slot that it has shown.
    Order,
    /// P6: a key takes effect once, no checkpoint contradicts the chain, and no honest validator
    /// would attest the absence of an applied transfer.
    ExactlyOnce,
    /// N1 to N4: no cap is exceeded, and each applied payment is in the totals of exactly one cycle.
    Settlement,
    /// An honest validator signs one content per slot, view and kind.
    SingleSignature,
    /// V1: a signature is on disk before it leaves.
    PersistBeforeSend,
    /// S4, V4, C3: an honest validator signs only in its window and in open views.
    SigningRule,
    /// An honest validator accepts every message of another honest validator, and never bans it.
    WellFormedMessage,
    /// R8: memory, timers and polling are bounded.
    BoundedState,
    /// P4: a connected quorum finalizes every slot and every accepted transfer.
    Liveness,
    /// The core or the WAL panicked.
    NoPanic,
}

/// A failed check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{invariant:?} violated: {detail}")]
pub struct Violation {
    pub invariant: Invariant,
    pub detail: String,
}

/// The result of anything that checks invariants.
pub type Verdict<T = ()> = Result<T, Violation>;

/// Returns a [`Violation`] of the named [`Invariant`] unless the condition holds.
macro_rules! require {
    ($condition:expr, $invariant:ident, $($detail:tt)+) => {
        if !$condition {
            let invariant = $crate::Invariant::$invariant;
            return Err($crate::Violation { invariant, detail: format!($($detail)+) });
        }
    };
}
pub(crate) use require;
