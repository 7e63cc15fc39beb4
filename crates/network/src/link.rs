//! Link identifiers, and the list through which other threads wake the network thread.

use std::collections::BTreeSet;
use std::mem;
use std::time::Instant;

use delmora_types::ValidatorIndex;
use mio::Waker;
use parking_lot::{Condvar, Mutex};

use crate::Lane;

/// One lane to one peer. Ordered by lane priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LinkId {
    pub lane: Lane,
    pub peer: ValidatorIndex,
}

impl LinkId {
    pub fn from_index(index: usize) -> Self {
        Self {
            lane: Lane::ALL[index % Lane::ALL.len()],
            peer: ValidatorIndex((index / Lane::ALL.len()) as u16),
        }
    }

    /// Returns the index into per-link tables.
    pub fn to_index(self) -> usize {
        self.peer.to_usize() * Lane::ALL.len() + self.lane as usize
    }

    pub fn with_lane(self, lane: Lane) -> Self {
        Self { lane, ..self }
    }

    /// Iterates over all links in index order, including the unused ones to the local validator.
    pub fn iter_all(validator_count: usize) -> impl Iterator<Item = Self> {
        (0..validator_count * Lane::ALL.len()).map(Self::from_index)
    }
}

/// Removes repeats and sorts by lane only, because the core lists the most urgent recipients first.
pub(crate) fn prioritize_links(links: &mut Vec<LinkId>) {
    let mut listed = BTreeSet::new();
    links.retain(|link| listed.insert(*link));
    links.sort_by_key(|link| link.lane);
}

/// What the network thread waits in.
#[derive(Clone, Copy, Debug, Default)]
enum WaitState {
    #[default]
    Running,
    Poll,
    Condvar,
}

#[derive(Debug, Default)]
struct Requests {
    links: Vec<LinkId>,
    is_turn_requested: bool,
    wait_state: WaitState,
}

/// Links that have new messages to send or new space in their receive window. A request costs a
/// system call only while the network thread waits.
#[derive(Debug)]
pub(crate) struct ReadyLinks {
    requests: Mutex<Requests>,
    waker: Waker,
    requested: Condvar,
}

impl ReadyLinks {
    pub fn new(waker: Waker) -> Self {
        Self {
            requests: Mutex::default(),
            waker,
            requested: Condvar::new(),
        }
    }

    /// Adds `new_links`, and requests a turn if there are any.
    pub fn add_links(&self, new_links: &[LinkId]) {
        if !new_links.is_empty() {
            self.requests.lock().links.extend_from_slice(new_links);
            self.request_turn();
        }
    }

    pub fn request_turn(&self) {
        let mut requests = self.requests.lock();
        requests.is_turn_requested = true;
        let wait_state = mem::take(&mut requests.wait_state);
        drop(requests);
        match wait_state {
            WaitState::Running => {}
            WaitState::Condvar => _ = self.requested.notify_one(),
            WaitState::Poll => {
                if let Err(error) = self.waker.wake() {
                    tracing::error!(%error, "cannot wake the network thread");
                }
            }
        }
    }

    /// Returns the links, and counts all requests so far as served.
    pub fn begin_turn(&self) -> Vec<LinkId> {
        mem::take(&mut *self.requests.lock()).links
    }

    /// Returns whether the thread may block in its poll, which a request then interrupts.
    pub fn prepare_poll(&self) -> bool {
        let mut requests = self.requests.lock();
        if !requests.is_turn_requested {
            requests.wait_state = WaitState::Poll;
        }
        !requests.is_turn_requested
    }

    /// Waits for a request until `deadline`. Returns false at once if there is one already.
    pub fn wait_for_request(&self, deadline: Instant) -> bool {
        let mut requests = self.requests.lock();
        if requests.is_turn_requested {
            return false;
        }
        requests.wait_state = WaitState::Condvar;
        self.requested.wait_until(&mut requests, deadline);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recipients_keep_their_order_within_a_lane() {
        let mut links = [7, 1, 6, 7, 4, 0].map(LinkId::from_index).to_vec();
        prioritize_links(&mut links);
        assert_eq!(links, [6, 0, 7, 1, 4].map(LinkId::from_index));
    }
}
