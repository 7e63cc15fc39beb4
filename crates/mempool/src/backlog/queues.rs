//! The members' queues of unsealed runs, and the order in which they take turns (D2).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use delmora_types::MemberId;

use super::member_usage::MemberUsage;
use super::queued::Queued;

#[derive(Default)]
struct MemberQueue {
    /// Oldest first.
    parts: VecDeque<Queued>,
    byte_count: usize,
    is_bulk: bool,
    /// The position of its next turn on its class's [`Class::clock_bytes`].
    turn_bytes: u64,
}

/// The members that have bulk transfers queued, or the others. They take turns by start-time fair queuing.
#[derive(Default)]
struct Class {
    /// Each nonempty queue's `turn_bytes`.
    turns: BTreeSet<(u64, MemberId)>,
    byte_count: usize,
    /// The position of the latest turn.
    clock_bytes: u64,
}

pub(super) struct Queues {
    /// An empty queue stays until the next block, so that a member gains no turn by emptying it.
    queues: BTreeMap<MemberId, MemberQueue>,
    pub usage: MemberUsage,
    /// Indexed by whether they are bulk.
    classes: [Class; 2],
}

impl Queues {
    pub fn new(usage: MemberUsage) -> Self {
        Self {
            queues: BTreeMap::new(),
            usage,
            classes: Default::default(),
        }
    }

    pub fn get_byte_count(&self, is_bulk: bool) -> usize {
        self.classes[usize::from(is_bulk)].byte_count
    }

    pub fn iter_parts(&self, member: MemberId) -> impl Iterator<Item = &Queued> {
        (self.queues.get(&member).into_iter()).flat_map(|queue| &queue.parts)
    }

    /// Applies `update` to the queue of `member`, and moves it to the class of its new size.
    fn update_queue<T>(
        &mut self,
        member: MemberId,
        update: impl FnOnce(&mut MemberQueue) -> T,
    ) -> T {
        let queue = self.queues.entry(member).or_default();
        update_queue(&mut self.classes, &self.usage, member, queue, update)
    }

    /// Queues `queued`. An old one goes before the member's others.
    pub fn push_part(&mut self, queued: Queued, is_old: bool) {
        self.update_queue(queued.get_member(), |queue| {
            queue.byte_count += queued.get_charged_size();
            (queue.parts).insert(if is_old { 0 } else { queue.parts.len() }, queued);
        });
    }

    /// Lets `take` remove transfers from the oldest run of the member whose turn it is, and returns its result.
    /// `take` also returns the bytes that it has sealed, which end the turn.
    pub fn take_turn<T>(
        &mut self,
        is_bulk: bool,
        take: impl FnOnce(&mut Queued) -> (T, usize),
    ) -> Option<T> {
        let class = &mut self.classes[usize::from(is_bulk)];
        let (turn_bytes, member) = *class.turns.first()?;
        class.clock_bytes = turn_bytes;
        let queue = self.queues.get_mut(&member)?;
        let oldest = queue.parts.front_mut()?;
        let old_bytes = oldest.get_charged_size();
        let (result, sealed_bytes) = take(oldest);
        let removed_bytes = old_bytes - oldest.get_charged_size();
        self.usage.record_sealed(member, sealed_bytes);
        self.update_queue(member, |queue| {
            queue.parts.pop_front_if(|oldest| oldest.is_empty());
            queue.byte_count -= removed_bytes;
            queue.turn_bytes += sealed_bytes as u64;
        });
        Some(result)
    }

    /// Applies `update` to each part of the members that `is_selected`, in queue order.
    pub fn update_parts(
        &mut self,
        is_selected: impl Fn(MemberId) -> bool,
        mut update: impl FnMut(&mut Queued),
    ) {
        for (&member, queue) in (self.queues.iter_mut()).filter(|(member, _)| is_selected(**member))
        {
            update_queue(&mut self.classes, &self.usage, member, queue, |queue| {
                queue.parts.retain_mut(|queued| {
                    queue.byte_count -= queued.get_charged_size();
                    update(queued);
                    queue.byte_count += queued.get_charged_size();
                    !queued.is_empty()
                });
            });
        }
    }

    /// Recomputes the fair share, and moves each member to its new class.
    pub fn update_classes(&mut self) {
        let queues = self.queues.iter().filter(|(_, queue)| queue.byte_count > 0);
        (self.usage).update_share(
            queues
                .map(|(member, queue)| (*member, queue.byte_count))
                .collect(),
        );
        for (&member, queue) in &mut self.queues {
            update_queue(&mut self.classes, &self.usage, member, queue, |_| ());
        }
    }

    /// Forgets the empty queues, and releases spare memory.
    pub fn remove_empty_queues(&mut self) {
        self.queues.retain(|_, queue| {
            queue.parts.shrink_to(2 * queue.parts.len());
            !queue.parts.is_empty()
        });
    }
}

fn update_queue<T>(
    classes: &mut [Class; 2],
    usage: &MemberUsage,
    member: MemberId,
    queue: &mut MemberQueue,
    update: impl FnOnce(&mut MemberQueue) -> T,
) -> T {
    let get_turn =
        |queue: &MemberQueue| (queue.byte_count > 0).then_some((queue.is_bulk, queue.turn_bytes));
    let (old_turn, was_bulk) = (get_turn(queue), queue.is_bulk);
    classes[usize::from(was_bulk)].byte_count -= queue.byte_count;
    let result = update(queue);
    queue.is_bulk = usage.is_bulk(member, queue.byte_count);
    let class = &mut classes[usize::from(queue.is_bulk)];
    class.byte_count += queue.byte_count;
    let lead_bytes = if queue.is_bulk == was_bulk {
        queue.turn_bytes
    } else {
        0
    };
    queue.turn_bytes = class.clock_bytes.max(lead_bytes);
    let new_turn = get_turn(queue);
    if old_turn != new_turn {
        if let Some((is_bulk, turn_bytes)) = old_turn {
            classes[usize::from(is_bulk)]
                .turns
                .remove(&(turn_bytes, member));
        }
        if let Some((is_bulk, turn_bytes)) = new_turn {
            classes[usize::from(is_bulk)]
                .turns
                .insert((turn_bytes, member));
        }
    }
    result
}
