//! What one validator's result shows about an id, after verification.

use delmora_types::api::{TransferResult, Verdict};
use delmora_types::{Transfer, ValidatorIndex};

use crate::{Finality, ProofVerifier};

/// A body that provably used an id.
#[derive(Clone, Debug)]
pub(crate) struct ProvedUse {
    pub transfer: Transfer,
    pub finality: Box<Finality>,
    /// Whether the id has no other use. Protocol versions 2 and 3 may have paid it again.
    pub is_only_use: bool,
    /// Whether the body was over its debtor's cap, and so is not paid.
    pub is_refused: bool,
    /// Whether the result proves that the attempt is this use, or never takes effect.
    pub decides_attempt: bool,
}

/// Only `Used` and `Expired` are proved.
#[derive(Clone, Debug)]
pub(crate) enum IdState {
    Used(ProvedUse),
    Expired {
        is_final: bool,
    },
    Pending,
    Unknown,
    /// With the validator's explanation.
    Indeterminate(String),
    Unmigrated,
}

impl IdState {
    /// Takes the proof of `verdict` from `result`, which has been verified. Returns `None` if it has none.
    pub fn take_proof(
        result: &mut TransferResult,
        verdict: Option<Verdict>,
        submitted: Option<&Transfer>,
        validator: ValidatorIndex,
        verifier: &ProofVerifier,
    ) -> Option<Self> {
        let Some(receipt) = result.receipt.take() else {
            let Some(Verdict::Expired { is_final }) = verdict else {
                return None;
            };
            return Some(Self::Expired { is_final });
        };
        let transfer = result.transfer.take().or_else(|| submitted.cloned())?;
        Some(Self::Used(ProvedUse {
            is_refused: verdict == Some(Verdict::LimitExceeded),
            is_only_use: verdict == Some(Verdict::LimitExceeded)
                || receipt.proves_only_use(transfer.as_ref(), verifier),
            decides_attempt: verdict.is_some_and(|verdict| verdict != Verdict::Skipped),
            finality: Box::new(Finality::new(validator, receipt)),
            transfer,
        }))
    }

    /// Returns whether no other validator's answer can add to this one.
    pub fn is_complete(&self) -> bool {
        match self {
            Self::Used(id_use) => id_use.decides_attempt,
            Self::Expired { is_final } => *is_final,
            _ => false,
        }
    }

    pub fn is_proved(&self) -> bool {
        matches!(self, Self::Used(_) | Self::Expired { .. })
    }

    /// Keeps the state that least suggests that the payment is unpaid. No claim outranks a proof.
    pub fn merge_state(&mut self, other: Self) {
        let get_precedence = |state: &Self| match state {
            Self::Unknown => 0,
            Self::Unmigrated => 1,
            Self::Indeterminate(_) => 2,
            Self::Pending => 3,
            Self::Expired { is_final } => 4 + u8::from(*is_final),
            Self::Used(id_use) => 6 + u8::from(id_use.decides_attempt),
        };
        if get_precedence(&other) > get_precedence(self) {
            *self = other;
        }
    }
}
