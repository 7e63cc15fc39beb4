//! The submitter's transfers that are about to expire, and their prover.

use delmora_types::TransferKey;

use crate::expiry_prover::{Coverage, ExpiryProver};
use crate::failover::{Time, TransferId};

/// A transfer at risk that has a recent dated id.
pub(super) struct Candidate {
    pub id: TransferId,
    pub key: TransferKey,
    pub id_ms: u64,
    pub expires_at_ms: u64,
}

#[derive(Default)]
pub(super) struct Expiries {
    pub prover: Option<ExpiryProver>,
    pub candidates: Vec<Candidate>,
    /// The end of the last coverage. A candidate with an earlier deadline needs a validator's answer.
    pub covered_ms: u64,
    pub next_scan_at: Time,
    /// When the last scan had a candidate.
    pub needed_at: Time,
    /// No unresolved transfer has an earlier deadline, so a backlog with distant ones is not scanned.
    pub min_deadline: Time,
}

impl Expiries {
    /// Returns the prover's next coverage, or `None` if it has failed. It is cancel safe.
    pub async fn receive_coverage(&mut self) -> Option<Coverage> {
        match &mut self.prover {
            Some(prover) => prover.receive_coverage().await,
            None => std::future::pending().await,
        }
    }
}
