//! The state shared between the network thread and senders.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use delmora_types::ValidatorIndex;
use mio::Waker;
use parking_lot::{Mutex, MutexGuard};

use crate::counters::CounterTable;
use crate::greeting::Greeting;
use crate::link::{LinkId, ReadyLinks};
use crate::peer_state::{PeerCounters, PeerState};
use crate::permit::LaneMemory;
use crate::send_queue::{PushOutcome, SendQueue};
use crate::send_spill::SendMemory;
use crate::spill::SpillStore;
use crate::{Counters, Lane, Outgoing, Topology, budgets};

const PAGE_PEER_COUNT: usize = 128;
const PAGE_COUNT: usize = (u16::MAX as usize + 1) / PAGE_PEER_COUNT;

/// A message exceeded [`Topology::message_limits`] and was not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} message of {payload_bytes} bytes exceeds the limit of {limit_bytes} bytes", lane.as_str())]
pub struct MessageTooLarge {
    pub lane: Lane,
    pub payload_bytes: usize,
    pub limit_bytes: usize,
}

#[derive(Debug, Default)]
struct PeerEntry {
    state: Mutex<PeerState>,
    queues: [Mutex<SendQueue>; Lane::ALL.len()],
}

#[derive(Debug)]
pub(crate) struct SharedState {
    pub own_index: ValidatorIndex,
    pub topology: Mutex<Arc<Topology>>,
    /// By lane.
    max_message_bytes: [AtomicUsize; Lane::ALL.len()],
    send_queue_bytes: AtomicUsize,
    /// By lane.
    pub receive_memory: [Arc<LaneMemory>; Lane::ALL.len()],
    pub send_memory: SendMemory,
    pub spill_store: SpillStore,
    pub ready_links: Arc<ReadyLinks>,
    pub counters: CounterTable,
    pub connected_peer_count: AtomicUsize,
    pub is_stopping: AtomicBool,
    /// The duration of the network thread's turns.
    pub busy_time: Mutex<Duration>,
    process_id: u64,
    /// By validator index. A page is allocated at its first use.
    pages: Vec<OnceLock<Vec<PeerEntry>>>,
}

impl SharedState {
    pub fn new(topology: Topology, waker: Waker, spill_store: SpillStore) -> Self {
        let shared = Self {
            own_index: topology.own_index,
            max_message_bytes: Default::default(),
            send_queue_bytes: AtomicUsize::default(),
            topology: Mutex::new(Arc::new(topology)),
            receive_memory: Default::default(),
            send_memory: SendMemory::default(),
            spill_store,
            ready_links: Arc::new(ReadyLinks::new(waker)),
            counters: CounterTable::new(),
            connected_peer_count: AtomicUsize::new(0),
            is_stopping: AtomicBool::new(false),
            busy_time: Mutex::default(),
            process_id: rand::random(),
            pages: (0..PAGE_COUNT).map(|_| OnceLock::new()).collect(),
        };
        shared.raise_limits(&shared.topology.lock());
        shared
    }

    /// A limit never falls, since a peer may still send what an earlier one allowed.
    fn raise_limits(&self, topology: &Topology) {
        for lane in Lane::ALL {
            (self.max_message_bytes[lane as usize])
                .fetch_max(topology.get_max_message_bytes(lane), Ordering::Relaxed);
            (self.receive_memory[lane as usize])
                .raise_limit(budgets::get_lane_bytes(lane, topology.max_block_bytes));
        }
        (self.send_queue_bytes).fetch_max(topology.get_send_queue_bytes(), Ordering::Relaxed);
    }

    pub fn get_max_message_bytes(&self, lane: Lane) -> usize {
        self.max_message_bytes[lane as usize].load(Ordering::Relaxed)
    }

    fn get_entry(&self, peer: ValidatorIndex) -> &PeerEntry {
        let create_page = || (0..PAGE_PEER_COUNT).map(|_| PeerEntry::default()).collect();
        &self.pages[peer.to_usize() / PAGE_PEER_COUNT].get_or_init(create_page)
            [peer.to_usize() % PAGE_PEER_COUNT]
    }

    pub fn lock_peer(&self, peer: ValidatorIndex) -> MutexGuard<'_, PeerState> {
        self.get_entry(peer).state.lock()
    }

    pub fn build_greeting(&self, peer: ValidatorIndex) -> Greeting {
        Greeting {
            process_id: self.process_id,
            is_recipient_duplicated: self.lock_peer(peer).get_counters().has_duplicate_key,
        }
    }

    /// Logs why the greeting of `peer` is refused, once until the next accepted one.
    pub fn report_refusal(&self, peer: ValidatorIndex, error: &std::io::Error) {
        if !std::mem::replace(&mut self.lock_peer(peer).is_refusal_logged, true) {
            tracing::warn!(%peer, %error, "refusing a peer's connections");
        }
    }

    pub fn record_greeting(&self, peer: ValidatorIndex, greeting: Greeting) {
        let mut state = self.lock_peer(peer);
        state.is_refusal_logged = false;
        let previous = state.get_counters();
        state.counters.connection_count += 1;
        state.greetings.record_greeting(greeting, Instant::now());
        let current = state.get_counters();
        drop(state);
        if current.has_duplicate_key && !previous.has_duplicate_key {
            tracing::warn!(%peer, "two processes use this peer's key");
        }
        if current.reports_own_duplicate_key && !previous.reports_own_duplicate_key {
            tracing::warn!(%peer, "a peer reports a second process with this validator's key");
        }
    }

    pub fn lock_queue(&self, link: LinkId) -> MutexGuard<'_, SendQueue> {
        self.get_entry(link.peer).queues[link.lane as usize].lock()
    }
}

/// Sends messages and reads counters from any thread. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Handle(pub(crate) Arc<SharedState>);

impl Handle {
    /// Queues `messages` without blocking and wakes the network thread at most once.
    ///
    /// Messages for a disconnected peer or a full queue are dropped, and
    /// [`Event::Reset`](crate::Event::Reset) follows once that peer accepts messages again.
    ///
    /// # Errors
    ///
    /// Reports the last oversized message. All other messages are still queued.
    pub fn send_messages(
        &self,
        messages: impl IntoIterator<Item = Outgoing>,
    ) -> Result<(), MessageTooLarge> {
        let shared = &self.0;
        let mut result = Ok(());
        let mut scheduled_links = Vec::new();
        let queue_bytes = shared.send_queue_bytes.load(Ordering::Relaxed);
        for Outgoing {
            recipients,
            lane,
            payload,
        } in messages
        {
            let (payload_bytes, limit_bytes) = (payload.len(), shared.get_max_message_bytes(lane));
            if payload_bytes > limit_bytes {
                result = Err(MessageTooLarge {
                    lane,
                    payload_bytes,
                    limit_bytes,
                });
                continue;
            }
            let payload = shared.send_memory.charge_payload(payload);
            for peer in recipients {
                if peer == shared.own_index {
                    continue;
                }
                let link = LinkId { lane, peer };
                let outcome = shared.lock_queue(link).push_message(
                    lane,
                    &payload,
                    queue_bytes,
                    &shared.send_memory,
                    &shared.spill_store,
                );
                match outcome {
                    PushOutcome::Scheduled => scheduled_links.push(link),
                    PushOutcome::Appended => {}
                    PushOutcome::Dropped => shared.counters.lock_row(link).messages_dropped += 1,
                    PushOutcome::DroppedAndScheduled => {
                        shared.counters.lock_row(link).messages_dropped += 1;
                        scheduled_links.push(link);
                    }
                }
            }
        }
        shared.ready_links.add_links(&scheduled_links);
        result
    }

    /// Links with the peers of `topology`, and closes the links to all others.
    pub fn set_topology(&self, topology: Topology) {
        self.0.raise_limits(&topology);
        *self.0.topology.lock() = Arc::new(topology);
        self.0.ready_links.request_turn();
    }

    /// Makes the network thread call [`crate::Handler::finish_turn`] soon.
    pub fn request_turn(&self) {
        self.0.ready_links.request_turn();
    }

    /// Closes all lanes to `peer`, and neither dials nor accepts it for `duration`.
    pub fn ban_peer(&self, peer: ValidatorIndex, duration: Duration) {
        let mut state = self.0.lock_peer(peer);
        state.banned_until = state.banned_until.max(Some(Instant::now() + duration));
        state.counters.ban_count += 1;
        drop(state);
        let links = Lane::ALL.map(|lane| LinkId { lane, peer });
        self.0.ready_links.add_links(&links);
    }

    /// Returns the counters of every validator, by index. Those of the local validator are zero.
    pub fn get_peer_counters(&self) -> Vec<PeerCounters> {
        let peers = (0..=u16::MAX)
            .map(ValidatorIndex)
            .take(self.0.topology.lock().get_index_count());
        peers
            .map(|peer| self.0.lock_peer(peer).get_counters())
            .collect()
    }

    /// Returns the time since the start in which the network thread was not waiting for events.
    pub fn get_busy_time(&self) -> Duration {
        *self.0.busy_time.lock()
    }

    /// Returns the counters of every lane and scope.
    pub fn get_counters(&self) -> Vec<Counters> {
        self.0.counters.copy_rows()
    }

    /// Returns the number of peers whose consensus lane is up.
    pub fn get_connected_peer_count(&self) -> usize {
        self.0.connected_peer_count.load(Ordering::Relaxed)
    }
}
