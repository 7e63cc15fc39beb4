//! The one budget of a disk's background I/O (`journal/background-io.md`).
//!
//! It needs no configured rate. Background operations are small and run one at a time, in the pauses
//! between foreground writes, and each is followed by a pause of its own duration. A write of the WAL
//! therefore waits for at most one of them, on a disk of any speed.

use std::cell::Cell;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, FairMutex, Mutex};

/// The largest background read or write.
pub(super) const MAX_BACKGROUND_BYTES: usize = 256 << 10;
/// An fsync follows its write within this time.
const QUIET_DURATION: Duration = Duration::from_millis(1);
/// An operation yields for at most this many times the mean duration of one, so that continuous
/// foreground writes leave it a tenth of the disk's time.
const MAX_YIELD_FACTOR: u32 = 8;
/// A deferrable operation and its pauses take this many times its duration.
const DEFERRABLE_FACTOR: u32 = 8;
/// A longer operation shows a disk that hung, and not its speed.
const MAX_CHARGED_DURATION: Duration = Duration::from_millis(250);
/// Shorter pauses are added up, since a sleep overshoots.
const MIN_PAUSE: Duration = Duration::from_micros(500);

/// How the I/O of a thread shares its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoPriority {
    /// The default. It never waits, and the other two yield to its writes.
    Foreground,
    /// Work that must keep up on average. Together it takes at most half of the disk's time.
    Background,
    /// Like `Background`, with at most an eighth of the disk's time for each thread.
    Deferrable,
}

thread_local! {
    static PRIORITY: Cell<IoPriority> = const { Cell::new(IoPriority::Foreground) };
    static YIELD_DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
}

impl IoPriority {
    /// Runs `run_task`, whose I/O on the calling thread has this priority.
    pub fn run_task<T>(self, run_task: impl FnOnce() -> T) -> T {
        let previous = PRIORITY.replace(self);
        let result = run_task();
        PRIORITY.set(previous);
        result
    }

    /// After `timeout`, and until the result is dropped, this thread's I/O is in the foreground.
    #[must_use]
    pub(crate) fn limit_yielding(timeout: Duration) -> impl Drop {
        struct PreviousDeadline(Option<Instant>);
        impl Drop for PreviousDeadline {
            fn drop(&mut self) {
                YIELD_DEADLINE.set(self.0);
            }
        }
        PreviousDeadline(YIELD_DEADLINE.replace(Instant::now().checked_add(timeout)))
    }

    /// Returns the priority of the calling thread's I/O.
    pub fn get_current() -> Self {
        match YIELD_DEADLINE.get() {
            Some(deadline) if deadline <= Instant::now() => Self::Foreground,
            _ => PRIORITY.get(),
        }
    }
}

#[derive(Default)]
struct ForegroundWrites {
    running_count: usize,
    finished_at: Option<Instant>,
}

#[derive(Default)]
struct Turn {
    mean_duration: Duration,
    due_pause: Duration,
}

/// Shared by all directories and files below one root.
#[derive(Default)]
pub(super) struct IoBudget {
    /// Held during a background operation and the pause after it.
    turn: FairMutex<Turn>,
    foreground: Mutex<ForegroundWrites>,
    write_finished: Condvar,
}

impl IoBudget {
    pub fn run_read<T>(&self, read: impl FnOnce() -> T) -> T {
        match IoPriority::get_current() {
            IoPriority::Foreground => read(),
            priority => self.run_in_background(priority, read),
        }
    }

    /// `write` can also be an fsync.
    pub fn run_write<T>(&self, write: impl FnOnce() -> T) -> T {
        let priority = IoPriority::get_current();
        if priority != IoPriority::Foreground {
            return self.run_in_background(priority, write);
        }
        self.foreground.lock().running_count += 1;
        let result = write();
        let mut foreground = self.foreground.lock();
        foreground.running_count -= 1;
        foreground.finished_at = Some(Instant::now());
        self.write_finished.notify_one();
        result
    }

    fn run_in_background<T>(&self, priority: IoPriority, run_operation: impl FnOnce() -> T) -> T {
        let mut turn = self.turn.lock();
        self.wait_for_foreground(Instant::now() + MAX_YIELD_FACTOR * turn.mean_duration);
        let started_at = Instant::now();
        let result = run_operation();
        let duration = started_at.elapsed().min(MAX_CHARGED_DURATION);
        turn.mean_duration = (3 * turn.mean_duration + duration) / 4;
        turn.due_pause += duration;
        if turn.due_pause >= MIN_PAUSE {
            let pause = std::mem::take(&mut turn.due_pause);
            thread::sleep(pause);
            drop(turn);
            if priority == IoPriority::Deferrable {
                thread::sleep((DEFERRABLE_FACTOR - 2) * pause);
            }
        }
        result
    }

    fn wait_for_foreground(&self, deadline: Instant) {
        let mut foreground = self.foreground.lock();
        loop {
            let due_at = match (foreground.running_count, foreground.finished_at) {
                (0, None) => return,
                (0, Some(finished_at)) => deadline.min(finished_at + QUIET_DURATION),
                _ => deadline,
            };
            if due_at <= Instant::now() {
                return;
            }
            self.write_finished.wait_until(&mut foreground, due_at);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn background_operation_waits_for_a_running_write_and_never_blocks_one() {
        let (budget, order) = (IoBudget::default(), Mutex::new(Vec::new()));
        budget.turn.lock().mean_duration = Duration::from_secs(3_600);
        let (sender, receiver) = mpsc::channel();
        thread::scope(|scope| {
            budget.run_write(|| {
                let (budget, order) = (&budget, &order);
                let read = move || {
                    order.lock().push("read");
                    receiver.recv().unwrap()
                };
                scope.spawn(|| IoPriority::Background.run_task(|| budget.run_read(read)));
                while !budget.turn.is_locked() {
                    thread::yield_now();
                }
                thread::sleep(Duration::from_millis(20));
                order.lock().push("write");
            });
            while order.lock().len() < 2 {
                thread::yield_now();
            }
            budget.run_write(|| sender.send(()).unwrap());
        });
        assert_eq!(*order.lock(), ["write", "read"]);
    }

    #[test]
    fn endless_write_does_not_starve_the_background() {
        let budget = IoBudget::default();
        budget.turn.lock().mean_duration = Duration::from_millis(1);
        let started_at = Instant::now();
        budget.run_write(|| IoPriority::Background.run_task(|| budget.run_read(|| ())));
        assert!(started_at.elapsed() >= MAX_YIELD_FACTOR * Duration::from_millis(1));
    }

    #[test]
    fn a_task_stops_yielding_at_its_timeout_and_the_next_one_yields_again() {
        let budget = IoBudget::default();
        let takes_turn = || budget.run_read(|| budget.turn.is_locked());
        let results = IoPriority::Background.run_task(|| {
            let limited = [Duration::from_secs(3_600), Duration::ZERO].map(|timeout| {
                let _limit = IoPriority::limit_yielding(timeout);
                takes_turn()
            });
            (limited, takes_turn())
        });
        assert_eq!(results, ([true, false], true));
    }

    #[test]
    fn background_threads_take_turns_within_their_share_of_the_time() {
        const DURATION: Duration = Duration::from_millis(2);
        for (priority, thread_count, factor) in [
            (IoPriority::Background, 3, 2),
            (IoPriority::Deferrable, 1, 8),
        ] {
            let (budget, running_count, started_at) =
                (IoBudget::default(), AtomicUsize::new(0), Instant::now());
            let write = || {
                assert_eq!(running_count.fetch_add(1, SeqCst), 0);
                thread::sleep(DURATION);
                running_count.fetch_sub(1, SeqCst);
            };
            thread::scope(|scope| {
                for _ in 0..thread_count {
                    scope.spawn(|| {
                        priority.run_task(|| (0..10).for_each(|_| budget.run_write(write)))
                    });
                }
            });
            assert!(
                started_at.elapsed() >= 10 * thread_count * factor * DURATION,
                "{priority:?}"
            );
        }
    }
}
