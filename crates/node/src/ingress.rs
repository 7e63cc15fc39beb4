//! Decodes and verifies peer messages, in the order and at the rate that each lane's queue sets
//! (D8). A small group is handled on the network thread, which saves a wake-up. Any other goes to
//! its lane's thread, so that no lane delays another.

use std::mem;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use delmora_core::{FairQueue, Ingress, Input, Lane, Membership, Rejection, Setup};
use delmora_network::Event;
use delmora_types::ValidatorIndex;
use parking_lot::Mutex;

use crate::Error;
use crate::clock::Clock;
use crate::inbox::{Command, Inbox};
use crate::outgoing::convert_lane;
use crate::state::SharedState;
use crate::threads::Threads;
use crate::watchdog::TaskTimer;

/// A group is closed once it has this many events, which bounds the delay of the next one.
const MAX_GROUP_EVENT_COUNT: usize = 256;

/// Returns the payload bytes of `lane` that close a group: about 1,000 signatures, or 1 ms of hashing.
fn get_max_group_bytes(lane: Lane) -> usize {
    match lane {
        Lane::Consensus => 64 << 10,
        Lane::Batch | Lane::Sync => 512 << 10,
    }
}

/// Returns the payload bytes of `lane` that take at most about a millisecond to verify.
fn get_max_inline_bytes(lane: Lane) -> usize {
    match lane {
        Lane::Consensus => 12 << 10,
        Lane::Batch => 256 << 10,
        Lane::Sync => 0,
    }
}

/// Starts the threads and returns the network's event handler. They exit when it is dropped.
/// Network permits bound their queues.
pub(crate) fn start_ingress(
    threads: &mut Threads,
    setup: &Setup,

    state: &Arc<SharedState>,
    inbox: &Inbox,
) -> Result<impl FnMut(Vec<Event>) + Send + use<>, Error> {
    let mut lanes = Vec::new();
    for lane in Lane::ALL {
        let (waker, wake_ups) = mpsc::sync_channel(1);
        let membership = state.membership.lock().clone();
        let worker = LaneWorker {
            lane,
            queue: lane.create_queue(&membership),
            membership,
            ingress: Ingress::new(setup),
            clock: Clock::new(),
            state: Arc::clone(state),
            inbox: inbox.clone(),
            timer: state.watchdog.register_thread("ingress"),
        };
        let shared = Arc::new(SharedWorker {
            worker: Mutex::new(worker),
            arrivals: Mutex::default(),
        });
        lanes.push((lane, waker, Arc::clone(&shared)));
        let name = format!("in-{}", convert_lane(lane).as_str());
        threads.spawn_thread(&name, move || shared.run_loop(&wake_ups))?;
    }
    Ok(move |mut events: Vec<Event>| {
        for (lane, waker, shared) in &lanes {
            let is_on_lane = |event: &mut Event| describe_event(event).0 == convert_lane(*lane);
            let group: Vec<_> = events.extract_if(.., is_on_lane).collect();
            if !group.is_empty() && !shared.try_process_inline(*lane, group) {
                // A full channel holds a wake-up already.
                let _ = waker.try_send(());
            }
        }
    })
}

/// Returns the lane that handles `event`, and the size of its payload.
fn describe_event(event: &Event) -> (delmora_network::Lane, usize) {
    match event {
        Event::Message { lane, payload, .. } => (*lane, payload.get_byte_count()),
        Event::Reset { .. } | Event::Disconnected { .. } => (delmora_network::Lane::Consensus, 0),
    }
}

/// Loading a spilled message waits for the disk and for the permit of the previous one. So it is
/// never handled on the network thread, and closes its group.
fn is_spilled(event: &Event) -> bool {
    matches!(event, Event::Message { payload, .. } if payload.is_spilled())
}

struct SharedWorker {
    worker: Mutex<LaneWorker>,
    /// Events on their way to the worker's queue, so that the network thread never waits for it.
    arrivals: Mutex<Vec<Event>>,
}

impl SharedWorker {
    /// Accepts `events` on the network thread, and returns whether it left no work.
    fn try_process_inline(&self, lane: Lane, events: Vec<Event>) -> bool {
        let byte_count: usize = events.iter().map(|event| describe_event(event).1).sum();
        let mut arrivals = self.arrivals.lock();
        if byte_count <= get_max_inline_bytes(lane)
            && !events.iter().any(is_spilled)
            && arrivals.is_empty()
            && let Some(mut worker) = self.worker.try_lock()
            && worker.queue.is_empty()
        {
            drop(arrivals);
            let (command, _) = worker.process_group(events);
            (command.into_iter()).for_each(|command| worker.inbox.send_within_turn(command));
            return worker.queue.is_empty();
        }
        arrivals.extend(events);
        false
    }

    fn run_loop(&self, wake_ups: &Receiver<()>) {
        let mut timeout = Duration::MAX;
        while wake_ups.recv_timeout(timeout) != Err(RecvTimeoutError::Disconnected) {
            let (started_at, mut worker) = (Instant::now(), self.worker.lock());
            let arrivals = mem::take(&mut *self.arrivals.lock());
            let (command, is_group_full) = worker.process_group(arrivals);
            (command.into_iter()).for_each(|command| worker.inbox.send_command(command));
            if worker.lane == Lane::Batch {
                *worker.state.batch_lane_busy_time.lock() += started_at.elapsed();
            }
            timeout = match worker.queue.get_retry_ms() {
                Some(_) if is_group_full => Duration::ZERO,
                Some(retry_ms) => worker.clock.get_time_until(retry_ms),
                None => Duration::MAX,
            };
        }
    }
}

struct LaneWorker {
    lane: Lane,
    queue: FairQueue<Event>,
    ingress: Ingress,
    membership: Membership,
    clock: Clock,
    state: Arc<SharedState>,
    inbox: Inbox,
    timer: Arc<TaskTimer>,
}

impl LaneWorker {
    /// Link events hold no permit, so one replaces those that it makes obsolete.
    fn enqueue_event(&mut self, event: Event) {
        let (Event::Message { peer, .. } | Event::Reset { peer } | Event::Disconnected { peer }) =
            event;
        let is_obsolete = |queued: &Event| {
            matches!(
                (queued, &event),
                (Event::Reset { .. }, Event::Reset { .. })
                    | (
                        Event::Reset { .. } | Event::Disconnected { .. },
                        Event::Disconnected { .. }
                    )
            )
        };
        self.queue.remove_newest_while(peer, is_obsolete);
        let (_, byte_count) = describe_event(&event);
        let charge_bytes = self
            .state
            .reply_credits
            .take_charge_bytes(self.lane, peer, byte_count);
        self.queue.push_item(peer, event, charge_bytes);
    }

    /// Queues `arrivals`, and verifies the queue's next group in a single batch. Returns the group's
    /// command, and whether the group was full, so that another may be due.
    fn process_group(&mut self, arrivals: Vec<Event>) -> (Option<Command>, bool) {
        let timer = Arc::clone(&self.timer);
        let _task = timer.begin_task();
        arrivals
            .into_iter()
            .for_each(|event| self.enqueue_event(event));
        let now_ms = self.clock.get_now().monotonic_ms;
        let (mut messages, mut permits, mut inputs) = (Vec::new(), Vec::new(), Vec::new());
        let (mut link_input, mut group_bytes, mut is_full) = (None, 0, false);
        while !is_full && let Some(event) = self.queue.pop_item(now_ms) {
            is_full = is_spilled(&event);
            match event {
                Event::Message {
                    peer,
                    payload,
                    mut permit,
                    ..
                } => {
                    let Some(payload) = payload.load_bytes(&mut permit) else {
                        continue;
                    };
                    group_bytes += payload.len();
                    permits.push(permit);
                    match self.lane.decode_message(&payload) {
                        Ok(message) => messages.push((peer, message)),
                        Err(rejection) => inputs.extend(self.record_rejection(peer, rejection)),
                    }
                }
                Event::Reset { peer } => {
                    self.state.connections.lock().insert(peer);
                    link_input = Some(Input::LinkReset(peer));
                }
                Event::Disconnected { peer } => {
                    self.state.connections.lock().remove(&peer);
                    link_input = Some(Input::LinkClosed(peer));
                }
            }
            is_full |= link_input.is_some()
                || permits.len() >= MAX_GROUP_EVENT_COUNT
                || group_bytes >= get_max_group_bytes(self.lane);
        }
        let previous = mem::replace(&mut self.membership, self.state.membership.lock().clone());
        if !previous.is_same_roster(&self.membership) {
            self.lane.configure_queue(&mut self.queue, &self.membership);
        }
        for (peer, result) in self.ingress.verify(messages, &self.membership) {
            match result {
                Ok(message) => inputs.push(Input::Message(peer, message)),
                Err(rejection) => inputs.extend(self.record_rejection(peer, rejection)),
            }
        }
        inputs.extend(link_input);
        let command = (!inputs.is_empty()).then_some(Command::Handle { inputs, permits });
        (command, is_full)
    }

    /// Returns the input that bans `peer`, if it has misbehaved. Its queued messages are then
    /// dropped, like those in the connections that the ban closes.
    fn record_rejection(&mut self, peer: ValidatorIndex, rejection: Rejection) -> Option<Input> {
        self.state.metrics.count_rejection(rejection);
        rejection.is_misbehavior().then(|| {
            (self.queue).remove_newest_while(peer, |event| matches!(event, Event::Message { .. }));
            Input::Misbehaved(peer, rejection)
        })
    }
}
