//! Workers for the core's cryptographic jobs.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use delmora_core::{Config, Input, Job};
use parking_lot::{Condvar, Mutex};

use crate::Error;
use crate::inbox::Inbox;
use crate::prefetcher::Prefetcher;
use crate::state::SharedState;
use crate::threads::{ThreadPriority, Threads, lower_thread_priority};

/// The core bounds both queues: batches by its pool, and coins by its window.
#[derive(Default)]
struct Pending {
    jobs: VecDeque<Job>,
    /// The jobs that are queued or being computed.
    unfinished_count: usize,
    is_closed: bool,
}

#[derive(Default)]
struct JobQueue {
    pending: Mutex<Pending>,
    changed: Condvar,
}

impl JobQueue {
    /// Waits for a job. Returns `None` at shutdown.
    fn take_job(&self) -> Option<Job> {
        let mut pending = self.pending.lock();
        (self.changed).wait_while(&mut pending, |pending| {
            pending.jobs.is_empty() && !pending.is_closed
        });
        pending.jobs.pop_front().filter(|_| !pending.is_closed)
    }
}

/// Urgent jobs have a worker of their own, at full priority. The others get a further worker whenever
/// all are busy, up to the limit of the core's [`Config`]. Dropping the pool stops the workers.
pub(crate) struct JobPool {
    urgent: Arc<JobQueue>,
    normal: Arc<JobQueue>,
    normal_worker_count: usize,
    max_normal_worker_count: usize,
    workers: Threads,
    prefetcher: Prefetcher,
    inbox: Inbox,
    state: Arc<SharedState>,
}

impl JobPool {
    pub fn start(
        threads: &mut Threads,
        config: &Config,
        inbox: &Inbox,
        state: &Arc<SharedState>,
    ) -> Result<Self, Error> {
        let mut pool = Self {
            urgent: Arc::default(),
            normal: Arc::default(),
            normal_worker_count: 1,
            max_normal_worker_count: config.get_max_verification_jobs(),
            workers: Threads::default(),
            prefetcher: Prefetcher::start(threads, state.reader.clone())?,
            inbox: inbox.clone(),
            state: Arc::clone(state),
        };
        pool.start_worker(true)?;
        pool.start_worker(false)?;
        Ok(pool)
    }

    fn get_queue(&self, is_urgent: bool) -> &Arc<JobQueue> {
        if is_urgent {
            &self.urgent
        } else {
            &self.normal
        }
    }

    fn start_worker(&mut self, is_urgent: bool) -> Result<(), Error> {
        let (inbox, prefetcher) = (self.inbox.clone(), self.prefetcher.clone());
        let (queue, state) = (
            Arc::clone(self.get_queue(is_urgent)),
            Arc::clone(&self.state),
        );
        self.workers.spawn_thread("jobs", move || {
            let timer = state.watchdog.register_thread("jobs");
            // On a saturated machine, messages overtake normal jobs, and the waiting batches
            // form larger jobs.
            if !is_urgent {
                lower_thread_priority(ThreadPriority::Transfers);
            }
            while let Some(job) = queue.take_job() {
                let _task = timer.begin_task();
                prefetcher.prefetch_keys(job.iter_batches());
                let result = job.compute_result();
                // Before the result, which can cause the next job.
                queue.pending.lock().unfinished_count -= 1;
                inbox.send_input(Input::JobDone(result));
            }
        })
    }

    pub fn submit_job(&mut self, job: Job) {
        let is_urgent = job.is_urgent();
        let queue = self.get_queue(is_urgent);
        let mut pending = queue.pending.lock();
        pending.jobs.push_back(job);
        pending.unfinished_count += 1;
        let needed_count = pending.unfinished_count.min(self.max_normal_worker_count);
        drop(pending);
        queue.changed.notify_one();
        // If no thread can start, the job waits for a running worker.
        if !is_urgent && needed_count > self.normal_worker_count && self.start_worker(false).is_ok()
        {
            self.normal_worker_count += 1;
        }
    }
}

impl Drop for JobPool {
    fn drop(&mut self) {
        for queue in [&self.urgent, &self.normal] {
            queue.pending.lock().is_closed = true;
            queue.changed.notify_all();
        }
        mem::take(&mut self.workers).join_threads();
    }
}
