//! Link identifiers, and the list through which other threads wake the network thread.

use std::collections::BTreeSet;
use std::mem;

use delmora_types::ValidatorIndex;
use mio::Waker;
use parking_lot::Mutex;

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

/// Links that have new messages to send or new space in their receive window.
#[derive(Debug)]
pub(crate) struct ReadyLinks {
    links: Mutex<Vec<LinkId>>,
    waker: Waker,
}

impl ReadyLinks {
    pub fn new(waker: Waker) -> Self {
        Self {
            links: Mutex::default(),
            waker,
        }
    }

    /// Adds `new_links` and wakes the network thread, unless a wake-up is already pending.
    pub fn add_links(&self, new_links: &[LinkId]) {
        let mut links = self.links.lock();
        let needs_wake = links.is_empty() && !new_links.is_empty();
        links.extend_from_slice(new_links);
        drop(links);
        if needs_wake {
            self.wake_thread();
        }
    }

    pub fn take_links(&self) -> Vec<LinkId> {
        mem::take(&mut self.links.lock())
    }

    pub fn wake_thread(&self) {
        if let Err(error) = self.waker.wake() {
            tracing::error!(%error, "cannot wake the network thread");
        }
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
