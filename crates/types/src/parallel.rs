//! Spreads the work for a large block over the cores. No result depends on the threads.
//!
//! Only a process that calls [`enable_threads`] uses any, and they start with its first large block.
//! So a client or a simulation has none, and neither has a validator at the reference load.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use rayon::iter::{FromParallelIterator, IntoParallelRefIterator, ParallelIterator};
use rayon::{ThreadPool, ThreadPoolBuilder};

/// A smaller block takes under 10 ms on one core, and the threads' wake-ups would add a fifth to its
/// CPU time. No block of the default size reaches this.
const MIN_PARALLEL_BYTES: usize = 3 << 20;
/// Beyond this count, the serial parts of a block take longer than the parallel ones.
const MAX_THREAD_COUNT: usize = 8;

static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Lets this process use up to `core_count` further threads for large blocks.
pub fn enable_threads(core_count: usize) {
    THREAD_COUNT.store(core_count.min(MAX_THREAD_COUNT), Ordering::Relaxed);
}

thread_local! {
    static IS_SERIAL: Cell<bool> = const { Cell::new(false) };
}

/// Runs `run_task` without the threads, so that the execution of blocks does not queue behind it.
pub fn run_serially<T>(run_task: impl FnOnce() -> T) -> T {
    let previous = IS_SERIAL.replace(true);
    let result = run_task();
    IS_SERIAL.set(previous);
    result
}

/// The threads for one piece of work, if it has any.
#[derive(Clone, Copy)]
pub struct Workers(Option<&'static ThreadPool>);

impl Workers {
    /// Returns the threads for work on `byte_count` bytes of transfers.
    pub fn for_bytes(byte_count: usize) -> Self {
        static POOL: OnceLock<Option<ThreadPool>> = OnceLock::new();
        let thread_count = THREAD_COUNT.load(Ordering::Relaxed);
        if byte_count < MIN_PARALLEL_BYTES || thread_count < 2 || IS_SERIAL.get() {
            return Self(None);
        }
        // If no thread can start, the callers do the work.
        let start_pool = || {
            let builder = ThreadPoolBuilder::new().num_threads(thread_count);
            builder.thread_name(|_| "block-worker".into()).build().ok()
        };
        Self(POOL.get_or_init(start_pool).as_ref())
    }

    /// Returns the results of both tasks. `run_local` runs on the calling thread.
    pub fn join_tasks<L, R: Send>(
        self,
        run_local: impl FnOnce() -> L,
        run_remote: impl FnOnce() -> R + Send,
    ) -> (L, R) {
        let Some(pool) = self.0 else {
            return (run_local(), run_remote());
        };
        let mut remote = None;
        let local = pool.in_place_scope(|scope| {
            scope.spawn(|_| remote = Some(run_remote()));
            run_local()
        });
        (local, remote.expect("the scope waits for its task"))
    }

    /// Returns `map_item` of each of `items`, in order. A collection of results ends at an error.
    pub fn map_items<T: Sync, R: Send, C>(
        self,
        items: &[T],
        map_item: impl Fn(&T) -> R + Send + Sync,
    ) -> C
    where
        C: FromIterator<R> + FromParallelIterator<R> + Send,
    {
        match self.0 {
            Some(pool) => pool.install(|| items.par_iter().map(map_item).collect()),
            None => items.iter().map(map_item).collect(),
        }
    }
}
