//! Tasks that their executor schedules as one, so that more tasks get no more processor time.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use slab::Slab;
use tokio::sync::mpsc;

/// How long a group runs before its siblings and the I/O driver are polled.
const QUANTUM: Duration = Duration::from_micros(500);

enum Event {
    Spawn(BoxFuture<'static, ()>, Spawner),
    Wake(usize),
}

/// Adds tasks to a [`TaskGroup`].
#[derive(Clone)]
pub(crate) struct Spawner(mpsc::UnboundedSender<Event>);

impl Spawner {
    /// Drops `task` if the group was dropped.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        let _ = self.0.send(Event::Spawn(Box::pin(task), self.clone()));
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Spawner {
    fn execute(&self, task: F) {
        self.spawn_task(task);
    }
}

struct TaskWaker {
    index: usize,
    is_queued: AtomicBool,
    group: Spawner,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, Ordering::AcqRel) {
            let _ = self.group.0.send(Event::Wake(self.index));
        }
    }
}

/// A FIFO run queue. Dropping it cancels its tasks.
pub(crate) struct TaskGroup(mpsc::UnboundedReceiver<Event>);

impl TaskGroup {
    pub fn new() -> (Self, Spawner) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(receiver), Spawner(sender))
    }

    /// Runs until no task and no [`Spawner`] remains.
    pub fn run_tasks(mut self) -> impl Future<Output = ()> {
        // Tokio's budget is per task. Once it was spent, every further poll here would be wasted.
        tokio::task::coop::unconstrained(async move {
            let mut tasks = Slab::new();
            let mut used_time = Duration::ZERO;
            while let Some(event) = self.0.recv().await {
                let index = match event {
                    Event::Wake(index) => index,
                    Event::Spawn(task, group) => {
                        let waker = TaskWaker {
                            index: tasks.vacant_key(),
                            is_queued: AtomicBool::new(true),
                            group,
                        };
                        tasks.insert((task, Arc::new(waker)))
                    }
                };
                // The waker of a finished task causes at most a spurious poll of another one.
                let Some((task, waker)) = tasks.get_mut(index) else {
                    continue;
                };
                waker.is_queued.swap(false, Ordering::AcqRel);
                let (waker, start) = (Waker::from(waker.clone()), Instant::now());
                let poll = task.as_mut().poll(&mut Context::from_waker(&waker));
                if poll.is_ready() {
                    drop(tasks.remove(index));
                }
                used_time += start.elapsed();
                if used_time >= QUANTUM {
                    used_time = Duration::ZERO;
                    tokio::task::yield_now().await;
                }
            }
        })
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
            tokio::spawn(group.run_tasks())
        });
        futures_util::future::try_join_all(groups).await.unwrap();
        let mut order = Vec::new();
        assert_eq!(receiver.recv_many(&mut order, 100).await, 41);
        assert_eq!(order[1], "quiet");
    }
}
