//! Proves the expiry of many transfers at once, from their debtor's statement and a quorum's
//! [`CoverageClaim`] about it (R9). Such a transfer is neither signed nor sent.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use delmora_types::api::{SlotAtTime, StatementPart, StatementRange};
use delmora_types::{CoverageCertificate, CoverageClaim, MemberId, Slot, TransferKey};
use futures_util::future::{Fuse, FusedFuture, FutureExt};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::error::RequestError;
use crate::failover::timing::REQUEST_TIMEOUT;
use crate::pool::Pool;
use crate::{Error, StatementFollower};

/// The ids are stored and discarded in groups of this period.
const GROUP_MS: u64 = 1000;

/// After a halt every bank asks at once, and the network attests a few hundred assertions a second at most.
pub(crate) const COVERAGE_TIMEOUT: Duration = Duration::from_secs(20);

/// One refusal can come from a validator that lacks the last slot, or is faulty.
const MAX_REFUSAL_COUNT: u64 = 5;

/// Without a block that late, the chain is halted.
const SEARCH_INTERVAL: Duration = Duration::from_millis(250);

enum Evidence {
    /// The dated ids that a proved part of the statement shows as paid by the member.
    Debits(Vec<TransferKey>),
    /// It follows the debits of its slots.
    Coverage(Coverage),
}

/// Every use of a dated id from `first_id_ms` on, in a block stamped below `end_ms`, is among the debits.
#[derive(Clone, Copy)]
pub(crate) struct Coverage {
    first_id_ms: u64,
    pub end_ms: u64,
}

/// What the owner tells the task.
struct Bounds {
    /// The debits of earlier ids are discarded. It never decreases.
    first_id_ms: AtomicU64,
    /// No attestation is requested before the chain has passed this deadline.
    first_deadline_ms: AtomicU64,
}

/// Its task ends when it is dropped.
pub(crate) struct ExpiryProver {
    pub member: MemberId,
    bounds: Arc<Bounds>,
    receiver: mpsc::Receiver<Evidence>,
    /// By the time in the id, divided by [`GROUP_MS`].
    debit_ids: BTreeMap<u64, HashSet<[u8; 16]>>,
    _task: JoinSet<()>,
}

impl ExpiryProver {
    /// Starts to follow the statement of `member`, for its dated ids from `first_id_ms` on.
    pub fn start_task(pool: Arc<Pool>, member: MemberId, first_id_ms: u64) -> Self {
        let bounds = Arc::new(Bounds {
            first_id_ms: first_id_ms.into(),
            first_deadline_ms: u64::MAX.into(),
        });
        let ((sender, receiver), mut task) = (mpsc::channel(16), JoinSet::new());
        let reader = EvidenceReader {
            pool,
            member,
            bounds: bounds.clone(),
            sender,
        };
        task.spawn(async move {
            if let Err(error) = reader.send_evidence().await {
                tracing::debug!("no coverage of the statement of member {member}: {error}");
            }
        });
        Self {
            member,
            bounds,
            receiver,
            debit_ids: BTreeMap::new(),
            _task: task,
        }
    }

    /// Returns the lowest time in the ids that it can still prove absent.
    pub fn get_first_id_ms(&self) -> u64 {
        self.bounds.first_id_ms.load(Relaxed)
    }

    /// Discards the debits before `first_id_ms`, and sets the earliest deadline that needs a proof.
    pub fn set_bounds(&mut self, first_id_ms: u64, first_deadline_ms: u64) {
        self.bounds.first_id_ms.fetch_max(first_id_ms, Relaxed);
        (self.bounds.first_deadline_ms).store(first_deadline_ms, Relaxed);
        self.debit_ids = self
            .debit_ids
            .split_off(&(self.get_first_id_ms() / GROUP_MS));
    }

    /// Returns the next coverage, or `None` once the task has failed. It is cancel safe.
    pub async fn receive_coverage(&mut self) -> Option<Coverage> {
        loop {
            match self.receiver.recv().await? {
                Evidence::Coverage(coverage) => return Some(coverage),
                Evidence::Debits(keys) => {
                    for key in keys {
                        let group = key.get_time_ms().expect("the id is dated") / GROUP_MS;
                        self.debit_ids.entry(group).or_default().insert(key.id);
                    }
                }
            }
        }
    }

    /// Returns whether `coverage` proves that the attempt has ended, and that no body used its id until then.
    pub fn proves_expiry(&self, coverage: Coverage, key: TransferKey, expires_at_ms: u64) -> bool {
        let first_id_ms = coverage.first_id_ms.max(self.get_first_id_ms());
        let is_absent = |time_ms: u64| {
            let ids = self.debit_ids.get(&(time_ms / GROUP_MS));
            time_ms >= first_id_ms && !ids.is_some_and(|ids| ids.contains(&key.id))
        };
        key.debtor_member == self.member
            && (1..coverage.end_ms).contains(&expires_at_ms)
            && key.get_time_ms().is_some_and(is_absent)
    }
}

struct EvidenceReader {
    pool: Arc<Pool>,
    member: MemberId,
    bounds: Arc<Bounds>,
    sender: mpsc::Sender<Evidence>,
}

impl EvidenceReader {
    /// Returns only with an error.
    async fn send_evidence(&self) -> Result<(), Error> {
        let mut after_slot = self.find_start_slot().await?;
        let range = StatementRange {
            member: self.member,
            from: after_slot.next(),
            to: None,
        };
        let mut follower = StatementFollower::new(self.pool.clone(), range);
        // The last slot of each recent part, with the bound of the timestamps through it.
        let mut part_ends = VecDeque::new();
        let (mut unattested, mut request) = (None, std::pin::pin!(Fuse::terminated()));
        loop {
            let evidence = tokio::select! {
                part = follower.next_part() => {
                    let part = part?.expect("the range has no end");
                    let (proof, debits) = (&part.last_slot_proof, self.list_debits(&part));
                    let commitment = proof.get_commitment().expect("a statement's proof has one");
                    let chain_hash = commitment.compute_chain_hash(proof.certificate.block_hash);
                    part_ends.push_back((part.get_last_slot(), commitment.window_start_ms));
                    unattested = Some((part.get_last_slot(), chain_hash, part.get_next_start_ms()));
                    Evidence::Debits(debits)
                }
                coverage = &mut request => Evidence::Coverage(coverage?),
            };
            (self.sender.send(evidence).await).map_err(|_| Error::Closed)?;
            // A late `after_slot` is local to every validator, and its check reads one summary.
            let first_id_ms = self.bounds.first_id_ms.load(Relaxed);
            while part_ends.len() > 1 && part_ends[0].1 < CoverageClaim::get_start_ms(first_id_ms) {
                (after_slot, _) = part_ends.pop_front().expect("it has two");
            }
            let first_deadline_ms = self.bounds.first_deadline_ms.load(Relaxed);
            if request.is_terminated()
                && let Some((last_slot, chain_hash, end_ms)) =
                    unattested.take_if(|(.., end_ms)| *end_ms > first_deadline_ms)
            {
                let claim = CoverageClaim {
                    member: self.member,
                    first_id_ms,
                    after_slot,
                    last_slot,
                    chain_hash,
                };
                request.set(self.fetch_coverage(claim, end_ms).fuse());
            }
        }
    }

    /// Returns the last slot before the first block that may have one of the ids. The attesters check it.
    async fn find_start_slot(&self) -> Result<Slot, Error> {
        let start_ms = CoverageClaim::get_start_ms(self.bounds.first_id_ms.load(Relaxed));
        let path = &format!("/v1/slots?timestamp_ms={start_ms}");
        let request_slot =
            async |endpoint: usize| match self.pool.connections[endpoint].get_json(path).await {
                Err(RequestError::Http { status, .. }) if status == 404 => Ok(None),
                result => result.map(Some),
            };
        loop {
            match (self.pool.read_with_failover(REQUEST_TIMEOUT, request_slot)).await? {
                (_, Some(SlotAtTime { slot, .. })) => return Ok(slot.saturating_sub(1)),
                (_, None) => tokio::time::sleep(SEARCH_INTERVAL).await,
            }
        }
    }

    fn list_debits(&self, part: &StatementPart) -> Vec<TransferKey> {
        let first_id_ms = self.bounds.first_id_ms.load(Relaxed);
        (part.iter_slots().flat_map(|slot| &slot.transfers))
            .map(|body| body.get_key())
            .filter(|key| {
                key.debtor_member == self.member && key.get_time_ms() >= Some(first_id_ms)
            })
            .collect()
    }

    /// Has `claim` attested, or one with a higher `first_id_ms`. Its last slot's successor starts at `end_ms`.
    async fn fetch_coverage(&self, claim: CoverageClaim, end_ms: u64) -> Result<Coverage, Error> {
        let (pool, member) = (&*self.pool, self.member);
        let path = &format!(
            "/v1/members/{member}/coverage?first_id_ms={}&after={}&to={}",
            claim.first_id_ms, claim.after_slot, claim.last_slot
        );
        let refusal_count = &AtomicU64::new(0);
        let request_coverage = async |endpoint: usize| {
            let mut certificate: CoverageCertificate =
                match pool.connections[endpoint].get_json(path).await {
                    // As for a member that has not migrated. Its expired transfers must not wait for the timeout.
                    Err(RequestError::Http { status, .. })
                        if (status == 400 || status == 404)
                            && refusal_count.fetch_add(1, Relaxed) >= MAX_REFUSAL_COUNT =>
                    {
                        return Ok(None);
                    }
                    result => result?,
                };
            // The signatures must be on the client's own claim.
            let first_id_ms = certificate.claim.first_id_ms;
            certificate.claim = CoverageClaim {
                first_id_ms,
                ..claim
            };
            let verify = || pool.verifier.get_history().verify_coverage(&certificate);
            pool.verify_response(endpoint, verify).await?;
            Ok(Some(Coverage {
                first_id_ms,
                end_ms,
            }))
        };
        // As for an absence, the signers must not be of a set that has ended long ago.
        pool.synchronize_configuration().await;
        let reading = pool.read_with_failover(COVERAGE_TIMEOUT / 2, request_coverage);
        let result = timeout(COVERAGE_TIMEOUT, reading).await;
        let (_, coverage) = result.map_err(|_| Error::Unavailable {
            last_failure: "no attestation in time".into(),
        })??;
        coverage.ok_or_else(|| Error::Unavailable {
            last_failure: "the validators refuse the claim".into(),
        })
    }
}
