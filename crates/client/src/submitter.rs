//! The task that runs the [`Failover`] state machine over HTTP.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use delmora_types::clock::get_unix_time_ms;
use delmora_types::{SecretKey, Transfer};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, mpsc};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

use crate::error::RequestError;
use crate::failover::timing::REQUEST_TIMEOUT;
use crate::failover::{
    AbandonReason, Action, Counters, EndpointIndex, Failover, FailoverConfig, Request, RequestId,
    Response, TransferId,
};
use crate::pool::Pool;
use crate::signing::sign_in_place;
use crate::slots::request_proof;
use crate::submit_request::{VerifiedResult, send_transfers};
use crate::{ClientConfig, Error, Resolution};

/// It also gets the transfer, unless that was never signed.
pub(crate) type Callback = Box<dyn FnOnce(Option<Transfer>, Result<Resolution, Error>) + Send>;

/// One unresolved transfer.
pub(crate) struct Entry {
    pub transfer: Transfer,
    /// Present until `transfer` is signed.
    pub secret_key: Option<SecretKey>,
    pub callback: Callback,
    pub submitted_at: Instant,
    /// The transfer's share of `max_pending_bytes`.
    pub permit: OwnedSemaphorePermit,
}

impl Entry {
    pub fn send_to(self, channel: &mpsc::UnboundedSender<Self>) {
        if let Err(mpsc::error::SendError(entry)) = channel.send(self) {
            (entry.callback)(None, Err(Error::Closed));
        }
    }

    pub fn report_result(self, result: Result<Resolution, Error>) {
        drop(self.permit);
        (self.callback)(self.secret_key.is_none().then_some(self.transfer), result);
    }
}

/// What the task shares with the client's handles.
#[derive(Default)]
pub(crate) struct SharedState {
    /// The active endpoint and the counters, as of the last poll.
    pub statistics: Mutex<(EndpointIndex, Counters)>,
    /// The bytes that wait for a request, so that the task is woken once by a full request instead of by every transfer.
    unsent_bytes: AtomicUsize,
    became_full: Notify,
}

impl SharedState {
    pub fn add_unsent_bytes(&self, byte_count: usize) {
        let previous_count = self.unsent_bytes.fetch_add(byte_count, Relaxed);
        if (previous_count + 1..=previous_count + byte_count)
            .contains(&Failover::FULL_REQUEST_BYTES)
        {
            self.became_full.notify_one();
        }
    }
}

/// A response for the state machine, and for a submission the result of each transfer.
type RequestResult = Result<(Response, Vec<VerifiedResult>), RequestError>;

#[derive(Default)]
struct Declines {
    first_reason: String,
    /// The endpoints that answered with status 403, and the reason of the last.
    forbidding_endpoints: HashSet<EndpointIndex>,
    forbidden_reason: String,
}

pub(crate) struct Submitter {
    pool: Arc<Pool>,
    shared: Arc<SharedState>,
    failover: Failover,
    origin: Instant,
    submit_timeout: Duration,
    entries: HashMap<TransferId, Entry>,
    /// For each unresolved transfer that a validator has declined.
    declines: HashMap<TransferId, Declines>,
    requests: HashMap<RequestId, (EndpointIndex, Request, AbortHandle)>,
    tasks: JoinSet<(RequestId, RequestResult)>,
}

impl Submitter {
    pub fn new(pool: Arc<Pool>, shared: Arc<SharedState>, config: &ClientConfig) -> Self {
        let failover = Failover::new(FailoverConfig {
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
        Self {
            pool,
            shared,
            failover,
            origin: Instant::now(),
            submit_timeout: config.submit_timeout,
            entries: HashMap::new(),
            declines: HashMap::new(),
            requests: HashMap::new(),
            tasks: JoinSet::new(),
        }
    }

    /// Runs until every `Client` handle is dropped and every transfer is resolved.
    pub async fn run_until_closed(mut self, mut submissions: mpsc::UnboundedReceiver<Entry>) {
        let mut is_open = true;
        while is_open || !self.entries.is_empty() {
            let timeout = self
                .failover
                .get_wake_time()
                .saturating_sub(self.origin.elapsed());
            tokio::select! {
                // Until the send time, arrivals accumulate in the channel without waking this task.
                entry = submissions.recv(), if is_open && self.failover.get_queued_bytes() == 0 => match entry {
                    Some(entry) => self.add_entry(entry),
                    None => is_open = false,
                },
                () = self.shared.became_full.notified() => {}
                Some(joined) = self.tasks.join_next() => self.handle_result(joined.ok()),
                () = sleep(timeout) => {}
            }
            // Responses come before timers, so that a pause of this process does not count as a timeout.
            while let Some(joined) = self.tasks.try_join_next() {
                self.handle_result(joined.ok());
            }
            self.shared.unsent_bytes.store(0, Relaxed);
            while let Ok(entry) = submissions.try_recv() {
                self.add_entry(entry);
            }
            for action in self.failover.poll_actions(self.origin.elapsed()) {
                self.perform_action(action);
            }
            // A full queue waits for flow control, which no arrival changes.
            match self.failover.get_queued_bytes() {
                Failover::FULL_REQUEST_BYTES.. => self
                    .shared
                    .unsent_bytes
                    .store(Failover::FULL_REQUEST_BYTES, Relaxed),
                byte_count => self.shared.add_unsent_bytes(byte_count),
            }
            let active = self.failover.get_active_endpoint();
            self.pool.active_endpoint.store(active, Relaxed);
            *self.shared.statistics.lock() = (active, self.failover.get_counters());
        }
    }

    fn add_entry(&mut self, entry: Entry) {
        let deadline = match entry.transfer.as_ref().get_expires_at_ms() {
            0 => Duration::MAX,
            expires_at_ms => {
                let remaining_ms = expires_at_ms.saturating_sub(get_unix_time_ms());
                self.origin.elapsed() + Duration::from_millis(remaining_ms)
            }
        };
        let (submitted_at, byte_size) =
            (entry.submitted_at - self.origin, entry.permit.num_permits());
        let id = (self.failover).add_expiring_transfer(submitted_at, deadline, byte_size);
        self.entries.insert(id, entry);
    }

    fn finish_entry(&mut self, id: TransferId, result: Result<Resolution, Error>) {
        let entry = self.entries.remove(&id).expect("each transfer ends once");
        self.declines.remove(&id);
        entry.report_result(result);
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
            Action::Disconnect(endpoint) => self.pool.connections[endpoint].close(),
            Action::Abandon(id, reason) => {
                let error = match reason {
                    AbandonReason::Timeout => Error::Timeout {
                        timeout: self.submit_timeout,
                        last_failure: self
                            .pool
                            .describe_last_failure(self.entries[&id].submitted_at),
                    },
                    AbandonReason::Declined => self.explain_declines(id),
                    AbandonReason::Unauthorized => Error::Unauthorized {
                        last_failure: self.pool.describe_last_failure(self.origin),
                    },
                };
                self.finish_entry(id, Err(error));
            }
        }
    }

    fn explain_declines(&mut self, id: TransferId) -> Error {
        let declines = self.declines.remove(&id).unwrap_or_default();
        match (self.pool.verifier).find_rejection_reason(&self.entries[&id].transfer) {
            Some(reason) => Error::Rejected { reason },
            None if declines.forbidding_endpoints.len() >= self.pool.count_required_refusals() => {
                Error::Unauthorized {
                    last_failure: declines.forbidden_reason,
                }
            }
            None => Error::Indeterminate {
                reason: declines.first_reason,
            },
        }
    }

    /// Returns the transfers of a request, after signing those that are sent for the first time.
    fn collect_transfers(&mut self, ids: &[TransferId]) -> Vec<Transfer> {
        let take_unsigned = |id| {
            let entry = self.entries.get_mut(id)?;
            Some((id, entry.secret_key.take()?, entry.transfer.clone()))
        };
        let mut unsigned: Vec<_> = ids.iter().filter_map(take_unsigned).collect();
        let items = (unsigned.iter_mut()).map(|(_, secret_key, transfer)| (&*secret_key, transfer));
        sign_in_place(items.collect(), &self.pool.verifier.get_configuration());
        for (id, _, transfer) in unsigned {
            self.entries
                .entry(*id)
                .and_modify(|entry| entry.transfer = transfer);
        }
        ids.iter()
            .map(|id| self.entries[id].transfer.clone())
            .collect()
    }

    fn send_request(&mut self, id: RequestId, endpoint: EndpointIndex, request: Request) {
        let pool = self.pool.clone();
        let task = match request {
            Request::Submit(ref ids) => {
                let transfers = self.collect_transfers(ids);
                self.tasks
                    .spawn(async move { (id, send_transfers(&pool, endpoint, transfers).await) })
            }
            Request::Status => self.tasks.spawn(async move {
                let result = pool.connections[endpoint].get_finalized_slot().await;
                (id, result.map(|slot| (Response::Status(slot), Vec::new())))
            }),
            Request::Proof(slot) => self.tasks.spawn(async move {
                let result = request_proof(&pool, endpoint, slot).await;
                (id, result.map(|slot| (Response::Proof(slot), Vec::new())))
            }),
        };
        self.requests.insert(id, (endpoint, request, task));
    }

    /// `joined` is `None` for a cancelled request.
    fn handle_result(&mut self, joined: Option<(RequestId, RequestResult)>) {
        let Some((id, result)) = joined else { return };
        let Some((endpoint, request, _)) = self.requests.remove(&id) else {
            return;
        };
        let (response, mut results) = match result {
            Ok((response, results)) => (Ok(response), results),
            Err(error) => {
                self.pool.record_failure(endpoint, &error);
                (Err(error.classify_failure()), Vec::new())
            }
        };
        if let Request::Submit(ids) = request {
            for (id, result) in ids.into_iter().zip(&results) {
                if let VerifiedResult::Declined { reason } | VerifiedResult::Forbidden { reason } =
                    result
                    && self.entries.contains_key(&id)
                {
                    let reason = self.pool.describe_failure(endpoint, reason);
                    let declines = self.declines.entry(id).or_insert_with(|| Declines {
                        first_reason: reason.clone(),
                        ..Declines::default()
                    });
                    if matches!(result, VerifiedResult::Forbidden { .. }) {
                        declines.forbidding_endpoints.insert(endpoint);
                        declines.forbidden_reason = reason;
                    }
                    (self.failover)
                        .set_max_faults(self.pool.verifier.get_configuration().get_max_faults());
                }
            }
        }
        for (index, id) in self
            .failover
            .handle_response(self.origin.elapsed(), id, response)
        {
            if let VerifiedResult::Resolved(resolution) =
                std::mem::replace(&mut results[index], VerifiedResult::Pending)
            {
                self.finish_entry(id, Ok(resolution));
            }
        }
    }
}
