//! Serves finalized history to peers (R10).

mod queue;

use std::num::NonZeroU64;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use delmora_core::message::{SyncContent, SyncRequest};
use delmora_network::{Lane, Outgoing, TokenBucket};
use delmora_persistence::{EncodedReply, LedgerHistory};
use delmora_storage::LedgerReader;
use delmora_types::ValidatorIndex;
use parking_lot::Mutex;

use self::queue::RequestQueue;
use crate::config::HistoryConfig;
use crate::log_throttle::LogThrottle;
use crate::state::SharedState;
use crate::threads::{ThreadPriority, Threads, lower_thread_priority};
use crate::{Config, Error};

/// Unused budget accumulates for this long.
const BURST_DURATION: Duration = Duration::from_millis(125);
/// The least that a reply is charged, so that the budget also bounds reads of empty blocks.
const MIN_CHARGED_BYTES: usize = 8 << 10;
/// A reply is sent incomplete when its reads have taken this long, well within the peer's timeout.
const MAX_READ_DURATION: Duration = Duration::from_millis(100);
/// A thread that waits for budget notices shutdown within this time.
const MAX_SLEEP: Duration = Duration::from_millis(250);

pub(crate) fn needs_cold_store(reader: &LedgerReader, request: &SyncRequest) -> bool {
    request.content != SyncContent::PermanentRecords && !reader.is_slot_local(request.last)
}

/// With `is_local_only`, the reply ends before a further slot that is in the cold store.
pub(crate) fn encode_sync_reply(
    reader: &LedgerReader,
    request: &SyncRequest,
    is_local_only: bool,
) -> EncodedReply {
    let started_at = Instant::now();
    let may_read = &|slot| {
        slot >= request.last
            || (started_at.elapsed() < MAX_READ_DURATION
                && (!is_local_only || reader.is_slot_local(slot)))
    };
    let state = reader.get_state();
    let parameters = state.get_configuration().get_parameters();
    LedgerHistory { reader, may_read }.encode_sync_reply(request, parameters)
}

struct Shared {
    local_requests: RequestQueue,
    /// Served by a thread of their own, so that a slow cold store delays no local read.
    cold_requests: Option<RequestQueue>,
    config: HistoryConfig,
    byte_budget: Mutex<TokenBucket>,
    throttle: Mutex<LogThrottle>,
    network: delmora_network::Handle,
    state: Arc<SharedState>,
}

/// The consensus thread's end. Dropping it stops the threads.
pub(crate) struct HistoryServer(Arc<Shared>);

impl HistoryServer {
    pub fn start(
        threads: &mut Threads,
        config: &Config,
        network: delmora_network::Handle,
        state: &Arc<SharedState>,
    ) -> Result<Self, Error> {
        let server = Self(Arc::new(Shared {
            local_requests: RequestQueue::default(),
            cold_requests: config.cold_store.is_some().then(RequestQueue::default),
            config: config.history,
            // Each reply sets the rate of the configuration in force.
            byte_budget: Mutex::new(TokenBucket::new(
                NonZeroU64::MAX,
                BURST_DURATION,
                Instant::now(),
            )),
            throttle: Mutex::default(),
            network,
            state: Arc::clone(state),
        }));
        let shared = Arc::clone(&server.0);
        threads.spawn_thread("history", move || shared.serve_local_requests())?;
        if config.cold_store.is_some() {
            let shared = Arc::clone(&server.0);
            threads.spawn_thread("history-cold", move || shared.serve_cold_requests())?;
        }
        Ok(server)
    }

    pub fn submit_request(&self, peer: ValidatorIndex, request: SyncRequest) {
        self.0.queue_request(&self.0.local_requests, peer, request);
    }
}

impl Drop for HistoryServer {
    fn drop(&mut self) {
        self.0.local_requests.close_queue();
        self.0
            .cold_requests
            .iter()
            .for_each(RequestQueue::close_queue);
    }
}

impl Shared {
    fn queue_request(&self, queue: &RequestQueue, peer: ValidatorIndex, request: SyncRequest) {
        if !queue.push_request(peer, request) {
            self.state.metrics.count_history_request("dropped");
        }
    }

    fn serve_local_requests(&self) {
        lower_thread_priority(ThreadPriority::Background);
        let reader = &self.state.reader;
        while let Some((peer, request)) = self.local_requests.take_request() {
            match &self.cold_requests {
                Some(queue) if needs_cold_store(reader, &request) => {
                    self.queue_request(queue, peer, request)
                }
                queue => self.serve_request(peer, request, queue.is_some()),
            }
        }
    }

    fn serve_cold_requests(&self) {
        lower_thread_priority(ThreadPriority::Background);
        while let Some((peer, request)) = self
            .cold_requests
            .as_ref()
            .and_then(RequestQueue::take_request)
        {
            self.serve_request(peer, request, false);
        }
    }

    /// Sends the reply, then waits until the budget covers it.
    fn serve_request(&self, peer: ValidatorIndex, request: SyncRequest, is_local_only: bool) {
        let (reader, started_at) = (&self.state.reader, Instant::now());
        let reply = encode_sync_reply(reader, &request, is_local_only);
        let state = reader.get_state();
        let parameters = state.get_configuration().get_parameters();
        self.state
            .metrics
            .count_history_request(match reply.is_unavailable {
                true => "failed",
                false => "served",
            });
        let charged_bytes = reply.bytes.len().max(MIN_CHARGED_BYTES);
        let message = Outgoing {
            recipients: vec![peer],
            lane: Lane::Sync,
            payload: reply.bytes.into(),
        };
        if let Err(error) = self.network.send_messages([message])
            && let Some(suppressed_count) = self.throttle.lock().admit_message(started_at)
        {
            tracing::warn!(%peer, %error, suppressed_count, "cannot serve history");
        }
        let mut budget = self.byte_budget.lock();
        budget.set_rate(self.config.get_bytes_per_second(parameters));
        let deadline = started_at + budget.charge_tokens(charged_bytes, started_at);
        drop(budget);
        while !self.state.is_stopping()
            && let Some(delay) = deadline.checked_duration_since(Instant::now())
        {
            thread::sleep(delay.min(MAX_SLEEP));
        }
    }
}
