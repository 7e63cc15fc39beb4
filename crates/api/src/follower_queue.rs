//! Wakes the statement followers of a slot after its receipts (`journal/many-banks.md`).
//!
//! Wake-ups from other threads enter one FIFO queue of the I/O thread. If the ledger thread woke
//! every follower, receipts and finished admissions would wait there behind all of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use delmora_types::Slot;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

/// The followers that resume in one pass over the I/O thread's run queue.
const FOLLOWERS_PER_PASS: usize = 16;

pub(crate) struct FollowerQueue {
    released_slot: watch::Sender<Slot>,
    /// The followers that wait for each slot. A semaphore is closed once all of them have resumed.
    waiters: Mutex<BTreeMap<Slot, Arc<Semaphore>>>,
}

impl FollowerQueue {
    pub fn new(released_slot: Slot) -> Self {
        Self {
            released_slot: watch::Sender::new(released_slot),
            waiters: Mutex::default(),
        }
    }

    /// Call it once `slot` is published and the requests that it answers have been woken.
    pub fn release_slot(&self, slot: Slot) {
        self.released_slot.send_replace(slot);
    }

    /// Waits until `slot` is released. The slot before it must be published, which bounds `waiters`.
    pub async fn wait_for_slot(&self, slot: Slot) {
        if *self.released_slot.borrow() >= slot {
            return;
        }
        let semaphore = {
            let mut waiters = self.waiters.lock();
            waiters.retain(|_, semaphore| !semaphore.is_closed());
            let start_task = || {
                let semaphore = Arc::new(Semaphore::new(0));
                let released_slot = self.released_slot.subscribe();
                tokio::spawn(wake_followers(released_slot, slot, semaphore.clone()));
                semaphore
            };
            waiters.entry(slot).or_insert_with(start_task).clone()
        };
        if let Ok(permit) = semaphore.acquire().await {
            permit.forget();
        }
    }
}

async fn wake_followers(
    mut released_slot: watch::Receiver<Slot>,
    slot: Slot,
    semaphore: Arc<Semaphore>,
) {
    // `wait_for` fails only after the queue is dropped, when no follower remains.
    let _ = released_slot.wait_for(|released| *released >= slot).await;
    while semaphore.available_permits() == 0 {
        semaphore.add_permits(FOLLOWERS_PER_PASS);
        tokio::task::yield_now().await;
    }
    semaphore.close();
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures_util::future::try_join_all;

    use super::*;

    #[tokio::test]
    async fn a_task_from_any_thread_waits_for_few_of_the_followers_of_a_slot() {
        for is_from_other_thread in [false, true] {
            let queue = Arc::new(FollowerQueue::new(Slot(0)));
            let [waiting_count, resumed_count] =
                [0, 0].map(|count| Arc::new(AtomicUsize::new(count)));
            let spawn_follower = |_| {
                let (queue, waiting_count, resumed_count) =
                    (queue.clone(), waiting_count.clone(), resumed_count.clone());
                tokio::spawn(async move {
                    waiting_count.fetch_add(1, Relaxed);
                    queue.wait_for_slot(Slot(1)).await;
                    let arrival_count = resumed_count.fetch_add(1, Relaxed);
                    let request = async move { resumed_count.load(Relaxed) - arrival_count };
                    let runtime = tokio::runtime::Handle::current();
                    let task = match is_from_other_thread {
                        true => std::thread::spawn(move || runtime.spawn(request))
                            .join()
                            .unwrap(),
                        false => runtime.spawn(request),
                    };
                    task.await.unwrap()
                })
            };
            let followers = Vec::from_iter((0..1000).map(spawn_follower));
            while waiting_count.load(Relaxed) < followers.len() {
                tokio::task::yield_now().await;
            }
            assert_eq!(resumed_count.load(Relaxed), 0);
            // A state sync skips slots.
            queue.release_slot(Slot(2));
            let max_count = try_join_all(followers).await.unwrap().into_iter().max();
            assert!(max_count <= Some(FOLLOWERS_PER_PASS), "{max_count:?}");
        }
    }
}
