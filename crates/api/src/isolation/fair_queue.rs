//! Self-clocked fair queueing (Golestani, 1994). Queues nest, for clients and their connections.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, VecDeque};

/// An item whose weight can fall while it waits.
pub(crate) trait Weighted {
    fn get_weight(&self) -> usize;
}

pub(crate) trait Queue: Default {
    type Item: Weighted;

    fn peek_item(&self) -> Option<&Self::Item>;

    fn pop_item(&mut self) -> Option<Self::Item>;
}

impl<T: Weighted> Queue for VecDeque<T> {
    type Item = T;

    fn peek_item(&self) -> Option<&T> {
        self.front()
    }

    fn pop_item(&mut self) -> Option<T> {
        self.pop_front()
    }
}

/// Serves equal weights from each flow that has items. A light item of an idle flow precedes the
/// heavier ones of all others.
#[derive(Default)]
pub(crate) struct FairQueue<Flow> {
    /// The highest finish tag that was served.
    virtual_time: usize,
    flows: HashMap<usize, Flow>,
    /// The start tag of each flow's first item, by its finish tag and the flow's key.
    schedule: BTreeMap<(usize, usize), usize>,
}

impl<Flow: Queue> FairQueue<Flow> {
    /// Returns the flow `key`, to which the caller must add an item of `weight`.
    pub fn open_flow(&mut self, key: usize, weight: usize) -> &mut Flow {
        let entry = self.flows.entry(key);
        if let Entry::Vacant(_) = entry {
            (self.schedule).insert((self.virtual_time + weight, key), self.virtual_time);
        }
        entry.or_default()
    }
}

impl<Flow: Queue> Queue for FairQueue<Flow> {
    type Item = Flow::Item;

    fn peek_item(&self) -> Option<&Flow::Item> {
        let ((_, key), _) = self.schedule.first_key_value()?;
        self.flows[key].peek_item()
    }

    fn pop_item(&mut self) -> Option<Flow::Item> {
        let ((_, key), start) = self.schedule.pop_first()?;
        let flow = self.flows.get_mut(&key)?;
        let item = flow.pop_item()?;
        // The item can be another one than the flow was scheduled for, or have lost weight.
        let finish = start + item.get_weight();
        self.virtual_time = self.virtual_time.max(finish);
        match flow.peek_item() {
            Some(next) => drop(
                self.schedule
                    .insert((finish + next.get_weight(), key), finish),
            ),
            None => drop(self.flows.remove(&key)),
        }
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A client, a connection and a weight.
    type Item = (usize, usize, usize);
    type NestedQueue = FairQueue<FairQueue<VecDeque<Item>>>;

    impl Weighted for Item {
        fn get_weight(&self) -> usize {
            self.2
        }
    }

    fn push_items(queue: &mut NestedQueue, item: Item, count: usize) {
        let (client, connection, weight) = item;
        for _ in 0..count {
            (queue
                .open_flow(client, weight)
                .open_flow(connection, weight))
            .push_back(item);
        }
    }

    #[test]
    fn a_light_item_precedes_the_backlogs_of_other_clients_and_connections() {
        for is_one_client in [false, true] {
            let mut queue = NestedQueue::default();
            let get_client = |connection| if is_one_client { 0 } else { connection };
            (0..50).for_each(|index| push_items(&mut queue, (get_client(index), index, 100), 10));
            (0..100).for_each(|_| assert!(queue.pop_item().is_some()));
            let light = (get_client(99), 99, 9);
            push_items(&mut queue, light, 1);
            assert_eq!(queue.pop_item(), Some(light));
            assert_eq!(std::iter::from_fn(|| queue.pop_item()).count(), 400);
            assert!(queue.flows.is_empty());
        }
    }

    #[test]
    fn neither_more_connections_nor_heavier_items_enlarge_a_share() {
        let mut queue = NestedQueue::default();
        (0..40).for_each(|connection| push_items(&mut queue, (0, connection, 100), 100));
        push_items(&mut queue, (1, 0, 10), 2000);
        let mut weights = [0, 0];
        for (client, _, weight) in std::iter::from_fn(|| queue.pop_item()).take(1100) {
            weights[client] += weight;
        }
        assert_eq!(weights, [10_000, 10_000]);
    }
}
