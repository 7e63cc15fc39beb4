//! Passes attempts to the submitter's task in bulk, and wakes it only when that can send a request.

use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// A buffer keeps room for this many items after a burst.
const MAX_SPARE_COUNT: usize = 4096;

struct State<T> {
    items: Vec<T>,
    byte_count: usize,
    /// The receiver is woken when `byte_count` reaches this.
    wake_bytes: usize,
    /// Whether the sender or the receiver has been dropped.
    is_closed: bool,
}

struct Shared<T> {
    state: Mutex<State<T>>,
    notification: Notify,
}

pub(super) struct Sender<T>(Arc<Shared<T>>);

pub(super) struct Receiver<T>(Arc<Shared<T>>);

/// Returns an unbounded channel.
pub(super) fn create_inbox<T>() -> (Sender<T>, Receiver<T>) {
    let shared = Arc::new(Shared {
        state: Mutex::new(State {
            items: Vec::new(),
            byte_count: 0,
            wake_bytes: 1,
            is_closed: false,
        }),
        notification: Notify::new(),
    });
    (Sender(shared.clone()), Receiver(shared))
}

impl<T> Sender<T> {
    /// Returns `item` if the receiver has been dropped.
    pub fn send_item(&self, item: T, byte_size: usize) -> Result<(), T> {
        let mut state = self.0.state.lock();
        if state.is_closed {
            return Err(item);
        }
        state.items.push(item);
        state.byte_count += byte_size;
        if state.byte_count >= state.wake_bytes {
            state.wake_bytes = usize::MAX;
            drop(state);
            self.0.notification.notify_one();
        }
        Ok(())
    }
}

impl<T> Drop for Sender<T> {
    fn drop(&mut self) {
        self.0.state.lock().is_closed = true;
        self.0.notification.notify_one();
    }
}

impl<T> Receiver<T> {
    /// Waits until the items have `byte_count` bytes, or the sender is dropped. It can return
    /// earlier, and is cancel safe.
    pub async fn wait_for_bytes(&self, byte_count: usize) {
        {
            let mut state = self.0.state.lock();
            if state.byte_count >= byte_count {
                return;
            }
            state.wake_bytes = byte_count;
        }
        self.0.notification.notified().await
    }

    /// Exchanges the items with the empty `buffer`. Returns whether further ones can follow.
    pub fn take_items(&self, buffer: &mut Vec<T>) -> bool {
        buffer.shrink_to(MAX_SPARE_COUNT);
        let mut state = self.0.state.lock();
        mem::swap(&mut state.items, buffer);
        (state.byte_count, state.wake_bytes) = (0, usize::MAX);
        !state.is_closed
    }
}

impl<T> Drop for Receiver<T> {
    fn drop(&mut self) {
        self.0.state.lock().is_closed = true;
        // An item can own the sender, so it is dropped without the lock.
        self.take_items(&mut Vec::new());
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn the_receiver_wakes_at_its_threshold_and_when_the_sender_is_dropped() {
        let ((sender, receiver), mut items) = (create_inbox(), Vec::new());
        let mut waiting = Box::pin(receiver.wait_for_bytes(10));
        for item in ['a', 'b'] {
            assert_eq!((&mut waiting).now_or_never(), None);
            sender.send_item(item, 5).unwrap();
        }
        assert_eq!(waiting.now_or_never(), Some(()));
        assert!(receiver.take_items(&mut items));
        assert_eq!(items, ['a', 'b']);

        drop(sender);
        assert_eq!(receiver.wait_for_bytes(10).now_or_never(), Some(()));
        assert!(!receiver.take_items(&mut Vec::new()));
    }

    #[test]
    fn a_dropped_receiver_drops_its_items_and_refuses_further_ones() {
        let ((sender, receiver), item) = (create_inbox(), Arc::new(()));
        sender.send_item(item.clone(), 1).unwrap();
        drop(receiver);
        assert_eq!(Arc::strong_count(&item), 1);
        assert!(sender.send_item(item, 1).is_err());
    }
}
