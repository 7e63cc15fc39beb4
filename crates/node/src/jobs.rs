//! Workers for the core's cryptographic jobs.

use std::collections::VecDeque;
use std::sync::Arc;

use delmora_core::{Input, Job};

use parking_lot::{Condvar, Mutex};

use crate::Error;
use crate::inbox::Inbox;
use crate::prefetcher::Prefetcher;
use crate::state::SharedState;
use crate::threads::{Threads, lower_thread_priority};

const NORMAL_WORKER_COUNT: usize = 2;

/// The core bounds both queues: batches by its pool, and coins by its window.
#[derive(Default)]
struct Pending {
    jobs: VecDeque<Job>,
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

/// Urgent jobs have a worker of their own, at full priority. Dropping the pool stops the workers.
pub(crate) struct JobPool {
    urgent: Arc<JobQueue>,
    normal: Arc<JobQueue>,
}

impl JobPool {
    pub fn start(threads: &mut Threads, inbox: &Inbox, state: &SharedState) -> Result<Self, Error> {
        let prefetcher = Prefetcher::start(threads, state.reader.clone())?;
        let pool = Self {
            urgent: Arc::default(),
            normal: Arc::default(),
        };
        let normal_workers = [(&pool.normal, false); NORMAL_WORKER_COUNT];
        for (queue, is_urgent) in normal_workers.into_iter().chain([(&pool.urgent, true)]) {
            let (queue, inbox, prefetcher) = (Arc::clone(queue), inbox.clone(), prefetcher.clone());
            let timer = state.watchdog.register_thread("jobs");
            threads.spawn_thread("jobs", move || {
                // On a saturated machine, messages overtake normal jobs, and the waiting batches
                // form larger jobs.
                if !is_urgent {
                    lower_thread_priority();
                }
                while let Some(job) = queue.take_job() {
                    let _task = timer.begin_task();
                    prefetcher.prefetch_keys(job.iter_batches());
                    inbox.send_input(Input::JobDone(job.compute_result()));
                }
            })?;
        }
        Ok(pool)
    }

    pub fn submit_job(&self, job: Job) {
        let queue = if job.is_urgent() {
            &self.urgent
        } else {
            &self.normal
        };
        queue.pending.lock().jobs.push_back(job);
        queue.changed.notify_one();
    }
}

impl Drop for JobPool {
    fn drop(&mut self) {
        for queue in [&self.urgent, &self.normal] {
            queue.pending.lock().is_closed = true;
            queue.changed.notify_all();
        }
    }
}
