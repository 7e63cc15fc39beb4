//! Runs work on all cores, and returns the results in order.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, sync_channel};

/// The limit on the input of unfinished tasks. Two tasks are allowed whatever their size.
const MAX_INPUT_BYTES: usize = 256 << 20;
/// Enough that no core idles while the oldest task is slow.
const TASKS_PER_THREAD: usize = 3;

/// Tasks whose results have not been taken.
pub(crate) struct OrderedTasks<T> {
    /// The result and the input size of each task, oldest first.
    tasks: VecDeque<(Receiver<T>, usize)>,
    input_bytes: usize,
}

impl<T> Default for OrderedTasks<T> {
    fn default() -> Self {
        Self {
            tasks: VecDeque::new(),
            input_bytes: 0,
        }
    }
}

impl<T: Send + 'static> OrderedTasks<T> {
    /// Returns whether a result must be taken before another task starts.
    pub fn is_full(&self) -> bool {
        let count = self.tasks.len();
        count >= TASKS_PER_THREAD * rayon::current_num_threads()
            || count >= 2 && self.input_bytes >= MAX_INPUT_BYTES
    }

    pub fn start_task(&mut self, input_bytes: usize, task: impl FnOnce() -> T + Send + 'static) {
        let (sender, receiver) = sync_channel(1);
        rayon::spawn_fifo(move || _ = sender.send(task()));
        self.tasks.push_back((receiver, input_bytes));
        self.input_bytes += input_bytes;
    }

    /// Waits for the oldest task. Returns `None` if there is none.
    pub fn take_result(&mut self) -> Option<T> {
        let (receiver, input_bytes) = self.tasks.pop_front()?;
        self.input_bytes -= input_bytes;
        Some(receiver.recv().expect("every task sends its result"))
    }
}
