//! Decodes and verifies peer messages. A small group is handled on the network thread, which saves
//! a wake-up. Any other goes to its lane's thread, so that no lane delays another.

use std::iter;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::time::Instant;

use delmora_core::{Ingress, Input, Message, Rejection, Setup};
use delmora_network::{Event, Lane};
use delmora_types::{ValidatorIndex, Verifier};
use parking_lot::Mutex;

use crate::Error;
use crate::inbox::{Command, Inbox};
use crate::log_throttle::LogThrottle;
use crate::state::SharedState;
use crate::threads::Threads;
use crate::watchdog::TaskTimer;

/// A group is closed once it has this many messages, which bounds the delay of its first one.
const MAX_GROUP_MESSAGE_COUNT: usize = 256;
/// Likewise for its payload bytes.
const MAX_GROUP_BYTES: usize = 512 << 10;

/// Returns the payload bytes of `lane` that take at most about a millisecond to verify.
fn get_max_inline_bytes(lane: Lane) -> usize {
    match lane {
        Lane::Consensus => 12 << 10,
        Lane::Batch => 256 << 10,
        Lane::Sync => 0,
    }
}

/// Returns the network's name for a lane of the core.
pub(crate) fn convert_lane(lane: delmora_core::Lane) -> Lane {
    match lane {
        delmora_core::Lane::Consensus => Lane::Consensus,
        delmora_core::Lane::Batch => Lane::Batch,
        delmora_core::Lane::Sync => Lane::Sync,
    }
}

/// Starts the threads and returns the network's event handler. They exit when it is dropped.
/// Network permits bound their queues.
pub(crate) fn start_ingress(
    threads: &mut Threads,
    setup: &Setup,
    verifier: &Arc<dyn Verifier>,
    state: &Arc<SharedState>,
    inbox: &Inbox,
) -> Result<impl FnMut(Vec<Event>) + Send + use<>, Error> {
    let mut lanes = Vec::new();
    for lane in Lane::ALL {
        let (sender, receiver) = mpsc::channel();
        let worker = LaneWorker {
            lane,
            ingress: Ingress::new(setup, Arc::clone(verifier)),
            state: Arc::clone(state),
            inbox: inbox.clone(),
            throttle: LogThrottle::default(),
            timer: state.watchdog.register_thread("ingress"),
        };
        let shared = Arc::new(SharedWorker {
            worker: Mutex::new(worker),
            queued_count: AtomicUsize::new(0),
        });
        lanes.push((lane, sender, Arc::clone(&shared)));
        let name = format!("in-{}", lane.as_str());
        threads.spawn_thread(&name, move || shared.run_loop(&receiver))?;
    }
    Ok(move |mut events: Vec<Event>| {
        for (lane, sender, shared) in &lanes {
            let group: Vec<_> =
                (events.extract_if(.., |event| describe_event(event).0 == *lane)).collect();
            let byte_count: usize = group.iter().map(|event| describe_event(event).1).sum();
            // A group must not overtake the queued events of its lane.
            if byte_count <= get_max_inline_bytes(*lane)
                && shared.queued_count.load(Ordering::Acquire) == 0
            {
                let mut group = group.into_iter();
                while group.len() > 0 {
                    shared.worker.lock().process_group(&mut group);
                }
            } else {
                shared
                    .queued_count
                    .fetch_add(group.len(), Ordering::Relaxed);
                group.into_iter().for_each(|event| drop(sender.send(event)));
            }
        }
    })
}

/// Returns the lane that handles `event`, and the size of its payload.
fn describe_event(event: &Event) -> (Lane, usize) {
    match event {
        Event::Message { lane, payload, .. } => (*lane, payload.len()),
        Event::Reset { .. } | Event::Disconnected { .. } => (Lane::Consensus, 0),
    }
}

struct SharedWorker {
    worker: Mutex<LaneWorker>,
    /// Events that were sent to the lane's thread and have not reached the inbox.
    queued_count: AtomicUsize,
}

impl SharedWorker {
    fn run_loop(&self, receiver: &Receiver<Event>) {
        while let Ok(first) = receiver.recv() {
            let mut event_count = 0;
            let events = iter::once(first).chain(receiver.try_iter());
            (self.worker.lock()).process_group(events.inspect(|_| event_count += 1));
            self.queued_count.fetch_sub(event_count, Ordering::Release);
        }
    }
}

struct LaneWorker {
    lane: Lane,
    ingress: Ingress,
    state: Arc<SharedState>,
    inbox: Inbox,
    throttle: LogThrottle,
    timer: Arc<TaskTimer>,
}

impl LaneWorker {
    /// Verifies one group of `events` in a single batch, and passes it on in the original order.
    fn process_group(&mut self, events: impl Iterator<Item = Event>) {
        let timer = Arc::clone(&self.timer);
        let _task = timer.begin_task();
        let (mut messages, mut permits, mut group_bytes) = (Vec::new(), Vec::new(), 0);
        let mut link_input = None;
        for event in events.take(MAX_GROUP_MESSAGE_COUNT) {
            match event {
                Event::Message {
                    peer,
                    payload,
                    permit,
                    ..
                } => {
                    group_bytes += payload.len();
                    permits.push(permit);
                    match decode_message(self.lane, &payload) {
                        Ok(message) => messages.push((peer, message)),
                        Err(rejection) => self.record_rejection(peer, rejection),
                    }
                }
                Event::Reset { peer } => {
                    self.state.connections.lock()[peer.to_usize()] = true;
                    link_input = Some(Input::LinkReset(peer));
                }
                Event::Disconnected { peer } => {
                    self.state.connections.lock()[peer.to_usize()] = false;
                    link_input = Some(Input::LinkClosed(peer));
                }
            }
            if link_input.is_some() || group_bytes >= MAX_GROUP_BYTES {
                break;
            }
        }
        let mut inputs = Vec::with_capacity(messages.len());
        for (peer, result) in self
            .ingress
            .verify(messages, self.state.get_finalized_slot())
        {
            match result {
                Ok(message) => inputs.push(Input::Message(peer, message)),
                Err(rejection) => self.record_rejection(peer, rejection),
            }
        }
        inputs.extend(link_input);
        if !inputs.is_empty() {
            self.inbox.send_command(Command::Handle { inputs, permits });
        }
    }

    fn record_rejection(&mut self, peer: ValidatorIndex, rejection: Rejection) {
        self.state.metrics.count_rejection(rejection);
        if rejection != Rejection::Stale
            && let Some(suppressed_count) = self.throttle.admit_message(Instant::now())
        {
            let lane = self.lane.as_str();
            tracing::warn!(%peer, lane, %rejection, suppressed_count, "rejected a peer's message");
        }
    }
}

/// Refuses a message of another lane before decoding it, because decoding a block hashes it.
fn decode_message(lane: Lane, payload: &[u8]) -> Result<Message, Rejection> {
    const WRONG_LANE: Rejection = Rejection::Malformed("the message belongs to another lane");
    if (payload.first() == Some(&Message::FINALIZED_TAG)) != (lane == Lane::Sync) {
        return Err(WRONG_LANE);
    }
    let message: Message =
        borsh::from_slice(payload).map_err(|_| Rejection::Malformed("invalid encoding"))?;
    if convert_lane(message.get_lane()) != lane {
        return Err(WRONG_LANE);
    }
    Ok(message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_complete_message_on_its_own_lane() {
        let message = Message::RejoinRequest { nonce: [7; 32] };
        let payload = borsh::to_vec(&message).unwrap();
        assert_eq!(decode_message(Lane::Consensus, &payload), Ok(message));
        let padded = [&payload[..], &[0]].concat();
        let refused: [(Lane, &[u8]); 6] = [
            (Lane::Batch, &payload),
            (Lane::Sync, &payload),
            (Lane::Consensus, &payload[..10]),
            (Lane::Consensus, &padded),
            (Lane::Consensus, &[]),
            (Lane::Sync, &[Message::FINALIZED_TAG]),
        ];
        for (lane, payload) in refused {
            assert!(matches!(
                decode_message(lane, payload),
                Err(Rejection::Malformed(_))
            ));
        }
    }
}
