//! The state of a message whose transactions are being decided.

use std::sync::Arc;
use std::time::Duration;

use delmora_iso20022::{Reason, ReasonCode};
use delmora_types::{TransferBody, TransferKey};

use super::candidate::Candidate;
use super::detached::{EarlierPayment, ResendKey, Statuses};
use crate::gateway::Gateway;
use crate::source::MessageSource;

pub(super) const RETRY_DELAY: Duration = Duration::from_millis(500);

/// How long a cancellation is repeated while no validator answers.
pub(super) const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(600);

/// The transaction with this index, and why it is cancelled.
pub(super) type Cancellation = (usize, TransferKey, Reason);

/// What remains to be done for a message.
#[derive(Default)]
pub(crate) struct Plan {
    /// The id of the first transaction.
    pub first_id: Option<[u8; 16]>,
    pub(super) submissions: Vec<(usize, TransferBody)>,
    pub(super) cancellations: Vec<Cancellation>,
    /// The transactions without an id, which no gateway signs.
    pub(super) rejections: Vec<(usize, Reason)>,
    /// The transactions whose claims cannot be submitted, each with the cause.
    pub(super) unclaimed: Vec<(usize, String)>,
    /// The transactions that are paid or cancelled after their claims and the lookup of their aliases.
    pub(super) candidates: Vec<Candidate>,
    /// The transactions that an earlier request decides.
    pub(super) resends: Vec<(usize, EarlierPayment)>,
    /// The keys of the other valid transactions.
    pub(super) resend_keys: Vec<(usize, ResendKey)>,
}

impl Plan {
    pub(super) fn add_action(
        &mut self,
        index: usize,
        key: TransferKey,
        action: Result<TransferBody, Reason>,
    ) {
        match action {
            Ok(body) => self.submissions.push((index, body)),
            Err(reason) => self.cancellations.push((index, key, reason)),
        }
    }

    pub(super) fn has_unknown_agent(&self) -> bool {
        let claiming =
            (self.candidates.iter()).filter_map(|candidate| candidate.action.as_ref().err());
        let mut reasons = (self.cancellations.iter().map(|(_, _, reason)| reason)).chain(claiming);
        reasons.any(|reason| {
            matches!(
                reason.code,
                ReasonCode::InvalidDebtorAgent | ReasonCode::InvalidCreditorAgent
            )
        })
    }
}

/// A message whose transactions are being decided.
pub(super) struct OpenMessage {
    pub(super) gateway: Arc<Gateway>,
    pub(super) source: MessageSource,
    pub(super) statuses: Statuses,
}
