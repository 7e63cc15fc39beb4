//! Named threads that are joined at shutdown.

use std::num::NonZeroUsize;
use std::panic;
use std::sync::LazyLock;
use std::thread::{self, JoinHandle};

use rustix::process::{getpriority_process, setpriority_process};

use crate::Error;

/// How far a thread yields to those of the chain. The value is added to the nice value of the process.
#[derive(Clone, Copy)]
pub(crate) enum ThreadPriority {
    /// The API and the verification of batches, which get half the weight of the chain's threads. With
    /// a tenth, a catch-up left the probes unanswered for seconds (`journal/shared-validators.md`). They
    /// are equal, because either would otherwise starve the other.
    Transfers = 3,
    Background = 10,
}

/// More threads than this serve no load that a chain can finalize.
const MAX_API_THREAD_COUNT: usize = 8;

/// Returns the number of cores for which thread pools are sized.
pub(crate) fn get_core_count(max_cores: Option<NonZeroUsize>) -> usize {
    let available_count = thread::available_parallelism().map_or(1, usize::from);
    available_count.min(max_cores.map_or(usize::MAX, usize::from))
}

/// Returns the number of the API's I/O threads, which is also that of its admission threads.
pub(crate) fn get_api_thread_count(core_count: usize) -> usize {
    (core_count / 2).clamp(1, MAX_API_THREAD_COUNT)
}

/// Lets other threads preempt the calling one. An inherited low priority is not lowered again.
pub(crate) fn lower_thread_priority(priority: ThreadPriority) {
    static NORMAL_NICE: LazyLock<i32> = LazyLock::new(|| getpriority_process(None).unwrap_or(0));
    // Only Linux keeps a nice value for each thread. A failure costs nothing but speed.
    if cfg!(target_os = "linux") {
        let _ = setpriority_process(None, *NORMAL_NICE + priority as i32);
    }
}

/// The runtime's threads. Each one exits when its queue is closed.
#[derive(Default)]
pub(crate) struct Threads(Vec<JoinHandle<()>>);

impl Threads {
    pub fn spawn_thread(
        &mut self,
        name: &str,
        body: impl FnOnce() + Send + 'static,
    ) -> Result<(), Error> {
        let result = thread::Builder::new().name(name.to_owned()).spawn(body);
        self.0
            .push(result.map_err(Error::for_resource("a thread"))?);
        Ok(())
    }

    /// Waits for every thread, and propagates the first panic.
    pub fn join_threads(self) {
        for thread in self.0 {
            thread
                .join()
                .unwrap_or_else(|payload| panic::resume_unwind(payload));
        }
    }
}
