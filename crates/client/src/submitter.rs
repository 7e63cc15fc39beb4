//! The task that runs the [`Failover`] state machine over HTTP.

mod expiries;
mod expiry_state;
mod inbox;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Hash, IdKind, MemberId, SigningKey, Transfer, TransferKey};
use parking_lot::Mutex;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

use self::expiry_state::Expiries;
use self::inbox::create_inbox;
use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::timing::REQUEST_TIMEOUT;
use crate::failover::transfer_map::TransferMap;
use crate::failover::{
    AbandonReason, Action, Counters, EndpointIndex, Failover, FailoverConfig, Request, RequestId,
    Response, TransferId, TransferResponse,
};
use crate::id_state::IdState;
use crate::pool::Pool;
use crate::request_body::{BundleMember, RequestItem, UnsignedItem};
use crate::slots::request_proof;
use crate::submit_request::{VerifiedResponse, VerifiedResult, send_transfers};
use crate::{ClientConfig, Error};
use delmora_types::api::{Status, TransferStatus};

/// It runs on the submitter's task.
pub(crate) type Callback = Box<dyn FnOnce(Attempt, Result<IdState, Error>) + Send>;

/// One body on its way to the validators.
pub(crate) struct Attempt {
    pub transfer: Transfer,
    /// The debtor's key, unless the caller has signed `transfer`.
    pub secret_key: Option<SigningKey>,
    pub is_signed: bool,
    /// Whether the callback needs `transfer`, and that of its result, with the signature that was sent.
    pub needs_signature: bool,
    pub is_sent: bool,
    /// The start of `submit_timeout`.
    pub submitted_at: Instant,
    /// How often the member's migration was checked for this attempt. Until it has been, one validator's
    /// `unmigrated` ends the attempt; afterwards that is a refusal like any other.
    pub migration_check_count: u8,
}

impl Attempt {
    /// `transfer` is signed when it is first sent if `secret_key` is local, and before that if it is external.
    /// Without one it is signed already.
    pub fn new(transfer: Transfer, secret_key: Option<SigningKey>) -> Self {
        Self {
            transfer,
            is_signed: secret_key.is_none(),
            needs_signature: true,
            is_sent: false,
            secret_key,
            submitted_at: Instant::now(),
            migration_check_count: 0,
        }
    }
}

struct Entry {
    attempt: Attempt,
    callback: Callback,
    /// It replaces the unsigned transfer of `attempt` from the first request on.
    bundle_member: Option<BundleMember>,
    /// These fields of the transfer are copied, because its bytes have left the cache when they are needed.
    key: TransferKey,
    is_marker: bool,
    charged_bytes: u32,
    expires_at_ms: u64,
}

/// The handle of the submitter's task, which ends when every handle is dropped and every attempt has ended.
#[derive(Clone)]
pub(crate) struct AttemptQueue {
    /// The callers bound it in bytes.
    sender: Arc<inbox::Sender<Entry>>,
    statistics: SharedStatistics,
    has_validators: bool,
}

type SharedStatistics = Arc<Mutex<(EndpointIndex, Counters)>>;

impl AttemptQueue {
    pub fn start_task(pool: Arc<Pool>, config: &ClientConfig) -> Self {
        let ((sender, receiver), statistics) = (create_inbox(), SharedStatistics::default());
        tokio::spawn(Submitter::new(pool, statistics.clone(), config).run_until_closed(receiver));
        Self {
            sender: Arc::new(sender),
            statistics,
            has_validators: !config.endpoints.is_empty(),
        }
    }

    pub fn submit_attempt(&self, attempt: Attempt, callback: Callback) {
        if !self.has_validators {
            let reason = "observers accept no transfer; list a validator in endpoints";
            return callback(attempt, Err(Error::Unsupported(reason.into())));
        }
        let transfer = attempt.transfer.as_ref();
        let byte_size = transfer.get_charged_size();
        let entry = Entry {
            key: transfer.get_key(),
            is_marker: transfer.is_marker(),
            charged_bytes: byte_size as u32,
            expires_at_ms: transfer.get_expires_at_ms(),
            attempt,
            callback,
            bundle_member: None,
        };
        if let Err(entry) = self.sender.send_item(entry, byte_size) {
            (entry.callback)(entry.attempt, Err(Error::Closed))
        }
    }

    /// Returns the active endpoint and the counters, as of the last poll.
    pub fn get_statistics(&self) -> (EndpointIndex, Counters) {
        *self.statistics.lock()
    }
}

type RequestResult = Result<VerifiedResponse, RequestError>;

#[derive(Default)]
struct Declines {
    first_reason: String,
    /// The endpoints that answered with status 403, and the reason of the last.
    forbidding_endpoints: HashSet<EndpointIndex>,
    forbidden_reason: String,
    is_over_quota: bool,
    is_unmigrated: bool,
}

struct Submitter {
    pool: Arc<Pool>,
    statistics: SharedStatistics,
    failover: Failover,
    network_id: Hash,
    origin: Instant,
    submit_timeout: Duration,
    /// The debtor of the last request, whose window the probes ask for.
    member: Option<MemberId>,
    entries: TransferMap<Entry>,
    expiries: Expiries,
    /// For each unresolved transfer that a validator has declined.
    declines: HashMap<TransferId, Declines>,
    requests: HashMap<RequestId, (EndpointIndex, Request, AbortHandle)>,
    /// For each endpoint, the release count of its connection at the last status request.
    probe_release_counts: Vec<u64>,
    tasks: JoinSet<(RequestId, RequestResult)>,
}

impl Submitter {
    fn new(pool: Arc<Pool>, statistics: SharedStatistics, config: &ClientConfig) -> Self {
        let mut failover = Failover::new(FailoverConfig {
            regions: pool.list_regions(),
            max_block_bytes: pool.verifier.get_genesis().get_parameters().max_block_bytes,
            slot_interval: Duration::from_millis(
                pool.verifier
                    .get_genesis()
                    .get_parameters()
                    .slot_interval_ms,
            ),
            submit_timeout: config.submit_timeout,
        });
        failover.set_jitter_seed(rand::random());
        Self {
            network_id: pool.verifier.get_genesis().get_network_id(),
            probe_release_counts: vec![0; pool.connections.len()],
            pool,
            statistics,
            failover,
            origin: Instant::now(),
            submit_timeout: config.submit_timeout,
            member: None,
            entries: TransferMap::default(),
            expiries: Expiries::default(),
            declines: HashMap::new(),
            requests: HashMap::new(),
            tasks: JoinSet::new(),
        }
    }

    async fn run_until_closed(mut self, inbox: inbox::Receiver<Entry>) {
        let (mut is_open, mut arrivals) = (true, Vec::new());
        while is_open || !self.entries.is_empty() {
            let timeout = self
                .failover
                .get_wake_time()
                .min(self.get_scan_time())
                .saturating_sub(self.origin.elapsed());
            // Until the send time, arrivals accumulate without waking this task.
            let wake_bytes = match self.failover.get_queued_bytes() {
                0 => 1,
                // A full queue waits for flow control, which no arrival changes.
                Failover::FULL_REQUEST_BYTES.. => usize::MAX,
                byte_count => Failover::FULL_REQUEST_BYTES - byte_count,
            };
            tokio::select! {
                () = inbox.wait_for_bytes(wake_bytes) => {}
                Some(joined) = self.tasks.join_next() => self.handle_result(joined.ok()),
                coverage = self.expiries.receive_coverage() => self.handle_coverage(coverage),
                () = sleep(timeout) => {}
            }
            // Responses come before timers, so that a pause of this process does not count as a timeout.
            while let Some(joined) = self.tasks.try_join_next() {
                self.handle_result(joined.ok());
            }
            is_open = inbox.take_items(&mut arrivals);
            let times = (self.origin.elapsed(), get_unix_time_ms());
            (arrivals.drain(..)).for_each(|entry| self.add_entry(entry, times));
            self.scan_expiries();
            let (now, connections) = (self.origin.elapsed(), &self.pool.connections);
            (self.failover).check_connections(now, |endpoint, has_alternative| {
                // A read may have replaced the probe's connection already.
                connections[endpoint].get_release_count() != self.probe_release_counts[endpoint]
                    || connections[endpoint].is_broken(has_alternative)
            });
            for action in self.failover.poll_actions(now) {
                self.perform_action(action);
            }
            let active = self.failover.get_active_endpoint();
            let previous = self.pool.active_endpoint.swap(active, Relaxed);
            if previous != active {
                let [from, to] =
                    [previous, active].map(|index| self.pool.connections[index].validator.0);
                tracing::debug!(
                    member = self.get_member_number(),
                    from,
                    to,
                    "submissions move"
                );
            }
            *self.statistics.lock() = (active, self.failover.get_counters());
            // A fast caller must not keep this task from yielding.
            tokio::task::coop::consume_budget().await;
        }
    }

    fn get_member_number(&self) -> Option<u32> {
        self.member.map(|member| member.0)
    }

    fn add_entry(&mut self, entry: Entry, (now, now_ms): (Duration, u64)) {
        let deadline = match entry.expires_at_ms {
            0 => Duration::MAX,
            expires_at_ms => now + Duration::from_millis(expires_at_ms.saturating_sub(now_ms)),
        };
        self.expiries.min_deadline = self.expiries.min_deadline.min(deadline);
        let (submitted_at, byte_size) = (
            entry.attempt.submitted_at - self.origin,
            entry.charged_bytes as usize,
        );
        let id = (self.failover).add_expiring_transfer(submitted_at, deadline, byte_size);
        self.entries.push_value(id, entry);
    }

    fn finish_entry(&mut self, id: TransferId, result: Result<IdState, Error>) {
        if self.entries[id].attempt.needs_signature {
            self.adopt_signature(id);
        }
        let entry = (self.entries.remove_value(id)).expect("each transfer ends once");
        if !self.declines.is_empty() {
            self.declines.remove(&id);
        }
        (entry.callback)(entry.attempt, result);
    }

    /// Replaces the unsigned transfer of `id` by the signed one that was sent, if any.
    fn adopt_signature(&mut self, id: TransferId) {
        if let Some(entry) = self.entries.get_mut(id)
            && let Some(member) = entry.bundle_member.take()
        {
            entry.attempt.transfer = member.get_signed_transfer(&self.network_id).clone();
            entry.attempt.is_signed = true;
        }
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Send {
                id,
                endpoint,
                request,
            } => self.send_request(id, endpoint, request),
            Action::Cancel(id) => {
                let (endpoint, _, task) = self
                    .requests
                    .remove(&id)
                    .expect("only open requests are cancelled");
                self.pool
                    .record_failure(endpoint, &RequestError::Timeout(REQUEST_TIMEOUT));
                task.abort();
            }
            Action::Disconnect(endpoint) => self.pool.connections[endpoint].release_socket(),
            Action::SendPadding(endpoint, byte_count) => {
                let pool = self.pool.clone();
                // Release 0.4.0 answers 404, and probes find any other failure.
                tokio::spawn(async move {
                    let padding = vec![0; byte_count].into();
                    let request = pool.connections[endpoint].post_binary("/v1/padding", padding);
                    drop(apply_timeout(REQUEST_TIMEOUT, request).await);
                });
            }
            Action::Abandon(id, reason) => {
                let result = match reason {
                    AbandonReason::Timeout => Err(Error::Timeout {
                        timeout: self.submit_timeout,
                        last_failure: (self.pool)
                            .describe_last_failure(self.entries[id].attempt.submitted_at),
                    }),
                    AbandonReason::Declined => self.explain_declines(id),
                    AbandonReason::Unauthorized => Err(Error::Unauthorized {
                        last_failure: self.pool.describe_last_failure(self.origin),
                    }),
                };
                self.finish_entry(id, result);
            }
        }
    }

    fn explain_declines(&mut self, id: TransferId) -> Result<IdState, Error> {
        let declines = self.declines.remove(&id).unwrap_or_default();
        self.adopt_signature(id);
        let transfer = &self.entries[id].attempt.transfer;
        Err(
            match self.pool.verifier.find_rejection_reason(transfer, true) {
                Some(reason) => Error::Rejected { reason },
                None if declines.forbidding_endpoints.len()
                    >= self.pool.count_required_refusals() =>
                {
                    Error::Unauthorized {
                        last_failure: declines.forbidden_reason,
                    }
                }
                None if declines.is_over_quota => Error::OverQuota {
                    member: transfer.as_ref().get_debtor_member(),
                },
                None if declines.is_unmigrated => return Ok(IdState::Unmigrated),
                None => Error::Indeterminate {
                    reason: declines.first_reason,
                },
            },
        )
    }

    /// Returns the transfers of a request, after bundling those that are sent for the first time.
    fn collect_items(&mut self, ids: &[TransferId]) -> Vec<RequestItem> {
        let unsigned = ids.iter().filter_map(|&id| {
            let (entry, attempt) = (&self.entries[id], &self.entries[id].attempt);
            let is_unsigned = !attempt.is_signed && entry.bundle_member.is_none();
            let secret_key = attempt
                .secret_key
                .as_ref()
                .filter(|_| is_unsigned)?
                .as_local()?;
            Some(UnsignedItem {
                label: id,
                debtor: entry.key.debtor_member,
                transfer: &attempt.transfer,
                secret_key,
                needs_signature: attempt.needs_signature,
            })
        });
        let mut members = Vec::with_capacity(ids.len());
        BundleMember::create_bundles(unsigned.collect(), |id, member| members.push((id, member)));
        const REASON: &str = "only unresolved transfers are sent";
        for (id, member) in members {
            self.entries.get_mut(id).expect(REASON).bundle_member = Some(member);
        }
        let build_item = |&id: &TransferId| {
            let entry = self.entries.get_mut(id).expect(REASON);
            entry.attempt.is_sent = true;
            match &entry.bundle_member {
                Some(member) => RequestItem::Bundled(member.clone()),
                None => RequestItem::Signed(entry.attempt.transfer.clone()),
            }
        };
        ids.iter().map(build_item).collect()
    }

    fn send_request(&mut self, id: RequestId, endpoint: EndpointIndex, request: Request) {
        let (pool, member) = (self.pool.clone(), self.member);
        let convert_probe = |response| VerifiedResponse {
            response,
            flow_state: None,
            unheard_peer: None,
            results: Vec::new(),
        };
        let task = match request {
            Request::Submit(ref ids) => {
                let items = self.collect_items(ids);
                self.member = Some(self.entries[ids[0]].key.debtor_member);
                let needs_response = self.failover.needs_impairment_response(endpoint);
                self.tasks.spawn(async move {
                    (
                        id,
                        send_transfers(&pool, endpoint, &items, needs_response).await,
                    )
                })
            }
            Request::Status => {
                self.probe_release_counts[endpoint] =
                    pool.connections[endpoint].get_release_count();
                let silent_peer = self.failover.find_silent_peer(endpoint);
                self.tasks.spawn(async move {
                    let connection = &pool.connections[endpoint];
                    let result = connection.probe_status(member, silent_peer.is_some()).await;
                    let convert_status = |(status, flow_state): (Status, _)| {
                        let unheard = status.health.unwrap_or_default().unresponsive;
                        VerifiedResponse {
                            flow_state: Some(flow_state),
                            unheard_peer: silent_peer.filter(|peer| {
                                unheard.contains(&pool.connections[*peer].validator)
                            }),
                            ..convert_probe(Response::Status(status.finalized_slot))
                        }
                    };
                    (id, result.map(convert_status))
                })
            }
            Request::Proof(slot) => self.tasks.spawn(async move {
                let result = request_proof(&pool, endpoint, slot).await;
                (id, result.map(|slot| convert_probe(Response::Proof(slot))))
            }),
        };
        tracing::trace!(
            member = self.get_member_number(),
            id = id.0,
            validator = self.pool.connections[endpoint].validator.0,
            request = match &request {
                Request::Submit(ids) => format!("{} transfers from {}", ids.len(), ids[0].0),
                other => format!("{other:?}"),
            },
            "request starts"
        );
        self.requests.insert(id, (endpoint, request, task));
    }

    /// `joined` is `None` for a cancelled request.
    fn handle_result(&mut self, joined: Option<(RequestId, RequestResult)>) {
        let Some((id, result)) = joined else { return };
        let Some((endpoint, request, _)) = self.requests.remove(&id) else {
            return;
        };
        let (mut response, mut results) = match result {
            Ok(verified) => {
                if let Some(flow_state) = verified.flow_state {
                    (self.failover).record_flow_state(self.origin.elapsed(), id, flow_state);
                }
                if let Some(peer) = verified.unheard_peer {
                    self.failover.record_unheard_peer(id, peer);
                }
                (Ok(verified.response), verified.results)
            }
            Err(error) => {
                self.pool.record_failure(endpoint, &error);
                (Err(error.classify_failure()), Vec::new())
            }
        };
        tracing::trace!(
            member = self.get_member_number(),
            id = id.0,
            response = match &response {
                Ok(Response::Submit { answers, .. }) =>
                    format!("{:?} to {:?}", answers.first(), answers.last()),
                other => format!("{other:?}"),
            },
            "request ends"
        );
        if let (Request::Submit(ids), Ok(Response::Submit { answers, .. })) =
            (request, &mut response)
        {
            for ((id, result), answer) in ids.into_iter().zip(&mut results).zip(answers) {
                if *answer == TransferResponse::Declined {
                    self.record_decline(id, endpoint, result);
                    *answer = TransferResponse::from(&*result);
                }
            }
        }
        for (index, id) in self
            .failover
            .handle_response(self.origin.elapsed(), id, response)
        {
            if let VerifiedResult::Resolved(state) =
                std::mem::replace(&mut results[index], VerifiedResult::Pending)
            {
                self.finish_entry(id, Ok(state));
            }
        }
    }

    /// Records the refusal in `result`, or resolves `result` if the caller must check the member's migration.
    fn record_decline(
        &mut self,
        id: TransferId,
        endpoint: EndpointIndex,
        result: &mut VerifiedResult,
    ) {
        let (status, reason) = match &*result {
            VerifiedResult::Declined { status, reason } => (Some(*status), reason),
            VerifiedResult::Forbidden { reason } => (None, reason),
            _ => return,
        };
        let Some(entry) = self.entries.get(id) else {
            return;
        };
        let is_unmigrated = status == Some(TransferStatus::Unmigrated);
        // Few dated ids need a migration, so one faulty validator must not start it.
        let is_permanent =
            entry.attempt.transfer.as_ref().get_key().get_kind() == IdKind::Permanent;
        if is_unmigrated && is_permanent && entry.attempt.migration_check_count == 0 {
            *result = VerifiedResult::Resolved(IdState::Unmigrated);
            return;
        }
        let reason = self.pool.describe_failure(endpoint, reason);
        let declines = self.declines.entry(id).or_insert_with(|| Declines {
            first_reason: reason.clone(),
            ..Declines::default()
        });
        declines.is_unmigrated |= is_unmigrated;
        declines.is_over_quota |= status == Some(TransferStatus::OverQuota);
        if status.is_none() {
            declines.forbidding_endpoints.insert(endpoint);
            declines.forbidden_reason = reason;
        }
        (self.failover).set_max_faults(self.pool.verifier.get_configuration().get_max_faults());
    }
}
