//! Requests for finalized history, served peer by peer in turn.

use std::collections::VecDeque;

use delmora_core::message::SyncRequest;
use delmora_types::ValidatorIndex;
use parking_lot::{Condvar, Mutex};

/// Beyond this, a peer's oldest request is dropped. It has probably timed out already (R10).
const MAX_REQUESTS_PER_PEER: usize = 16;

#[derive(Default)]
struct Requests {
    /// The peers that have requests, next to be served first.
    peers: VecDeque<(ValidatorIndex, VecDeque<SyncRequest>)>,
    is_closed: bool,
}

#[derive(Default)]
pub(super) struct RequestQueue {
    requests: Mutex<Requests>,
    changed: Condvar,
}

impl RequestQueue {
    /// Queues a request. Returns false if that displaced another.
    pub fn push_request(&self, peer: ValidatorIndex, request: SyncRequest) -> bool {
        let mut has_capacity = true;
        let mut requests = self.requests.lock();
        match requests
            .peers
            .iter_mut()
            .find(|(queued_peer, _)| *queued_peer == peer)
        {
            Some((_, queue)) => {
                has_capacity = queue.len() < MAX_REQUESTS_PER_PEER;
                if !has_capacity {
                    queue.pop_front();
                }
                queue.push_back(request);
            }
            None => requests.peers.push_back((peer, VecDeque::from([request]))),
        }
        drop(requests);
        self.changed.notify_one();
        has_capacity
    }

    /// Waits for a request. Returns `None` once the queue is closed.
    pub fn take_request(&self) -> Option<(ValidatorIndex, SyncRequest)> {
        let mut requests = self.requests.lock();
        self.changed.wait_while(&mut requests, |requests| {
            requests.peers.is_empty() && !requests.is_closed
        });
        if requests.is_closed {
            return None;
        }
        let (peer, mut queue) = requests.peers.pop_front()?;
        let request = queue.pop_front()?;
        if !queue.is_empty() {
            requests.peers.push_back((peer, queue));
        }
        Some((peer, request))
    }

    pub fn close_queue(&self) {
        self.requests.lock().is_closed = true;
        self.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use delmora_core::message::SyncContent;
    use delmora_types::Slot;

    use super::*;

    fn push_request(queue: &RequestQueue, peer: u16, id: u64) -> bool {
        let request = SyncRequest {
            id,
            content: SyncContent::CertifiedBlocks,
            last: Slot(1),
            slot_count: 1,
        };
        queue.push_request(ValidatorIndex(peer), request)
    }

    fn take_request(queue: &RequestQueue) -> Option<(u16, u64)> {
        queue
            .take_request()
            .map(|(peer, request)| (peer.0, request.id))
    }

    #[test]
    fn serves_peers_in_turn() {
        let queue = RequestQueue::default();
        for (peer, id) in [(1, 10), (1, 11), (1, 12), (2, 10), (3, 5), (2, 11)] {
            assert!(push_request(&queue, peer, id));
        }
        for expected in [(1, 10), (2, 10), (3, 5), (1, 11), (2, 11), (1, 12)] {
            assert_eq!(take_request(&queue), Some(expected));
        }
        assert!(queue.requests.lock().peers.is_empty());
        queue.close_queue();
        assert_eq!(take_request(&queue), None);
    }

    #[test]
    fn full_queue_drops_only_the_oldest_request_of_its_peer() {
        let queue = RequestQueue::default();
        let limit = MAX_REQUESTS_PER_PEER as u64;
        assert!((0..limit).all(|id| push_request(&queue, 1, id)));
        assert!(!push_request(&queue, 1, limit));
        assert!(push_request(&queue, 2, 0));
        assert_eq!(
            [take_request(&queue), take_request(&queue)],
            [Some((1, 1)), Some((2, 0))]
        );
    }
}
