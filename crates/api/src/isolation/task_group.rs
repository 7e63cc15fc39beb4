//! Tasks that their executor schedules as one, so that more tasks get no more processor time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use slab::Slab;
use tokio::sync::mpsc;

/// How long each lane of a group runs before the group's siblings and the I/O driver are polled.
const QUANTUM: Duration = Duration::from_micros(250);
/// The groups with a backlog together get this part of the time for which they have waited.
const BACKLOG_TIME_DIVISOR: u32 = 4;
const MAX_TURN_TIME: Duration = Duration::from_millis(50);

/// A run queue of a group. Each gets a [`QUANTUM`] in turn, so neither waits for the other's backlog.
#[derive(Clone, Copy)]
enum Lane {
    /// The requests and handshakes that have waited for something. A block can wake thousands at once.
    Resumed,
    /// All other polls: sockets and new requests, among them the probes.
    Main,
}

enum Event {
    Spawn(BoxFuture<'static, ()>, Spawner, Lane),
    Wake(usize, Lane),
}

/// Adds tasks to a [`TaskGroup`].
#[derive(Clone)]
pub(crate) struct Spawner(mpsc::UnboundedSender<Event>);

impl Spawner {
    /// Drops `task` if the group was dropped.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.send_task(Box::pin(task), Lane::Main);
    }

    /// Like [`Self::spawn_task`], but its polls after the first do not queue with new tasks.
    pub fn spawn_request(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.send_task(Box::pin(task), Lane::Resumed);
    }

    fn send_task(&self, task: BoxFuture<'static, ()>, wake_lane: Lane) {
        let _ = self.0.send(Event::Spawn(task, self.clone(), wake_lane));
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Spawner {
    fn execute(&self, request: F) {
        self.spawn_request(request);
    }
}

struct TaskWaker {
    index: usize,
    lane: Lane,
    is_queued: AtomicBool,
    group: Spawner,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, Ordering::AcqRel) {
            let _ = self.group.0.send(Event::Wake(self.index, self.lane));
        }
    }
}

/// Tasks with a FIFO run queue for each [`Lane`]. Dropping it cancels them.
pub(crate) struct TaskGroup {
    events: mpsc::UnboundedReceiver<Event>,
    tasks: Slab<(BoxFuture<'static, ()>, Arc<TaskWaker>)>,
    run_queues: [VecDeque<usize>; 2],
}

impl TaskGroup {
    pub fn new() -> (Self, Spawner) {
        let (sender, events) = mpsc::unbounded_channel();
        let group = Self {
            events,
            tasks: Slab::new(),
            run_queues: Default::default(),
        };
        (group, Spawner(sender))
    }

    /// Runs as a task of another group, until no task and no [`Spawner`] remains.
    pub async fn run_nested_tasks(mut self) {
        while self.run_turn(QUANTUM).await {
            let mut has_yielded = false;
            std::future::poll_fn(|context| {
                if std::mem::replace(&mut has_yielded, true) {
                    return Poll::Ready(());
                }
                context.waker().wake_by_ref();
                Poll::Pending
            })
            .await;
        }
    }

    /// Runs as a task of the runtime, until no task and no [`Spawner`] remains.
    ///
    /// `backlog_count` counts the groups that have used up their turn and wait for the next. Their turns
    /// grow with that wait, or a large bank would get the same time as each of thousands of small ones.
    pub fn run_tasks(mut self, backlog_count: Arc<AtomicUsize>) -> impl Future<Output = ()> {
        // Tokio's budget is per task. Once it was spent, every further poll here would be wasted.
        tokio::task::coop::unconstrained(async move {
            let mut turn_time = QUANTUM;
            while self.run_turn(turn_time).await {
                let yielded_at = Instant::now();
                backlog_count.fetch_add(1, Ordering::Relaxed);
                tokio::task::yield_now().await;
                let group_count = backlog_count.fetch_sub(1, Ordering::Relaxed) as u32;
                let share = yielded_at.elapsed() / (BACKLOG_TIME_DIVISOR * group_count);
                turn_time = share.clamp(QUANTUM, MAX_TURN_TIME);
            }
        })
    }

    /// Runs tasks until some remain after `turn_time`, or after a [`QUANTUM`] since the group was last
    /// idle. Returns `false` if no task and no [`Spawner`] remains.
    async fn run_turn(&mut self, mut turn_time: Duration) -> bool {
        let mut used_time = Duration::ZERO;
        loop {
            if self.run_queues.iter().all(VecDeque::is_empty) && self.events.is_empty() {
                (used_time, turn_time) = (Duration::ZERO, QUANTUM);
                let Some(event) = self.events.recv().await else {
                    return false;
                };
                self.queue_event(event);
            } else if used_time >= turn_time {
                return true;
            }
            // In this order, a turn ends with the write of its responses.
            used_time += self.run_lane(Lane::Resumed) + self.run_lane(Lane::Main);
        }
    }

    fn queue_event(&mut self, event: Event) {
        let (index, lane) = match event {
            Event::Wake(index, lane) => (index, lane),
            Event::Spawn(task, group, lane) => {
                let waker = TaskWaker {
                    index: self.tasks.vacant_key(),
                    lane,
                    is_queued: AtomicBool::new(true),
                    group,
                };
                (self.tasks.insert((task, Arc::new(waker))), Lane::Main)
            }
        };
        self.run_queues[lane as usize].push_back(index);
    }

    /// Returns the time that it took.
    fn run_lane(&mut self, lane: Lane) -> Duration {
        let (mut start, mut used_time) = (None, Duration::ZERO);
        loop {
            while let Ok(event) = self.events.try_recv() {
                self.queue_event(event);
            }
            if used_time >= QUANTUM {
                return used_time;
            }
            let Some(index) = self.run_queues[lane as usize].pop_front() else {
                return used_time;
            };
            let start = *start.get_or_insert_with(Instant::now);
            self.poll_task(index);
            used_time = start.elapsed();
        }
    }

    fn poll_task(&mut self, index: usize) {
        // The waker of a finished task causes at most a spurious poll of another one.
        let Some((task, waker)) = self.tasks.get_mut(index) else {
            return;
        };
        waker.is_queued.swap(false, Ordering::AcqRel);
        let waker = Waker::from(waker.clone());
        if (task.as_mut().poll(&mut Context::from_waker(&waker))).is_ready() {
            drop(self.tasks.remove(index));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_task_does_not_wait_for_the_backlog_of_another_group() {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let groups = [("busy", 40), ("quiet", 1)].map(|(name, task_count)| {
            let (group, spawner) = TaskGroup::new();
            for sender in vec![sender.clone(); task_count] {
                spawner.spawn_task(async move {
                    std::thread::sleep(QUANTUM);
                    sender.send(name).unwrap();
                });
            }
            tokio::spawn(group.run_tasks(Arc::default()))
        });
        futures_util::future::try_join_all(groups).await.unwrap();
        let mut order = Vec::new();
        assert_eq!(receiver.recv_many(&mut order, 100).await, 41);
        assert_eq!(order[1], "quiet");
    }

    /// KB682.
    #[tokio::test]
    async fn the_turn_of_a_backlog_grows_with_the_time_that_the_other_groups_take() {
        let ((group, spawner), poll_count) = (TaskGroup::new(), Arc::new(AtomicUsize::new(0)));
        let counter = poll_count.clone();
        spawner.spawn_task(std::future::poll_fn(move |context| {
            std::thread::sleep(QUANTUM);
            counter.fetch_add(1, Ordering::Relaxed);
            context.waker().wake_by_ref();
            Poll::Pending
        }));
        tokio::spawn(group.run_tasks(Arc::default()));
        // A descheduled thread can use up a turn in one poll, so any longer turn suffices.
        for _ in 0..100 {
            std::thread::sleep(MAX_TURN_TIME * BACKLOG_TIME_DIVISOR);
            tokio::task::yield_now().await;
            if poll_count.swap(0, Ordering::Relaxed) > 4 {
                return;
            }
        }
        panic!("no turn exceeded four quanta");
    }

    /// KB680.
    #[tokio::test]
    async fn a_new_request_does_not_wait_for_the_resumed_ones_of_its_connection() {
        use hyper::rt::Executor;

        let (sender, mut receiver) = mpsc::unbounded_channel();
        let (group, spawner) = TaskGroup::new();
        let block = Arc::new(tokio::sync::Barrier::new(41));
        for (sender, block) in vec![(sender.clone(), block.clone()); 40] {
            spawner.execute(async move {
                block.wait().await;
                std::thread::sleep(QUANTUM);
                sender.send("receipt").unwrap();
            });
        }
        spawner.clone().spawn_task(async move {
            block.wait().await;
            spawner.execute(async move { sender.send("probe").unwrap() });
        });
        group.run_nested_tasks().await;
        let mut order = Vec::new();
        assert_eq!(receiver.recv_many(&mut order, 100).await, 41);
        assert!(order[..2].contains(&"probe"), "{order:?}");
    }
}
