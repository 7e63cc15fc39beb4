//! The thread that stores slot traces, and logs slow slots and changes of readiness.

mod collector;
mod trace_file;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use delmora_types::ValidatorIndex;
use delmora_types::api::SlotTrace;

pub(crate) use self::collector::TraceCollector;
pub(crate) use self::trace_file::TraceFile;
use crate::Error;
use crate::health::{NonVoters, get_unready_reason};
use crate::state::SharedState;
use crate::threads::{ThreadPriority, Threads, lower_thread_priority};

/// Traces beyond this many are dropped, so a hung disk delays nothing.
const QUEUE_LENGTH: usize = 256;
const READINESS_INTERVAL: Duration = Duration::from_secs(1);
/// A slot is slow if it is finalized this long after its start.
const SLOW_SLOT_MS: u32 = 1000;
const SLOW_SLOT_LOG_INTERVAL: Duration = Duration::from_secs(5);
const UNREADY_LOG_INTERVAL: Duration = Duration::from_secs(30);

/// Starts the thread, which exits when the collector is dropped.
pub(crate) fn start_diagnostics(
    threads: &mut Threads,
    state: &Arc<SharedState>,
    file: TraceFile,
) -> Result<TraceCollector, Error> {
    let (sender, receiver) = mpsc::sync_channel(QUEUE_LENGTH);
    let now = Instant::now();
    let worker = Worker {
        state: state.clone(),
        file,
        missing_voters: BTreeSet::new(),
        unready_since: Some(now),
        next_check_at: now,
        next_unready_log_at: now + UNREADY_LOG_INTERVAL,
        next_slot_log_at: now,
        unlogged_slot_count: 0,
    };
    threads.spawn_thread("diagnostics", move || worker.run_loop(&receiver))?;
    Ok(TraceCollector::new(sender))
}

struct Worker {
    state: Arc<SharedState>,
    file: TraceFile,
    /// Those that were seen since the last trace of a slot that was not slow.
    missing_voters: BTreeSet<ValidatorIndex>,
    unready_since: Option<Instant>,
    next_check_at: Instant,
    next_unready_log_at: Instant,
    next_slot_log_at: Instant,
    unlogged_slot_count: u64,
}

impl Worker {
    fn run_loop(mut self, receiver: &Receiver<SlotTrace>) {
        lower_thread_priority(ThreadPriority::Background);
        loop {
            let received = receiver.recv_timeout(READINESS_INTERVAL);
            let committee = self.state.get_committee();
            let non_voters = NonVoters::from_report(&committee, &self.state.core.lock().report);
            (self.missing_voters)
                .extend(non_voters.silent.iter().chain(&non_voters.unable_to_sign));
            match received {
                Ok(trace) => self.record_trace(trace),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            self.log_readiness();
        }
    }

    fn record_trace(&mut self, mut trace: SlotTrace) {
        let voters = self.missing_voters.iter().copied();
        trace.missing_voter_count = voters.len() as u16;
        trace.missing_voters = voters.take(SlotTrace::MAX_MISSING_VOTERS).collect();
        if trace.finalized_ms < SLOW_SLOT_MS {
            self.missing_voters.clear();
        } else if self.state.core.lock().report.is_ready {
            self.log_slow_slot(&trace);
        }
        if let Err(error) = self.file.write_trace(&trace) {
            tracing::debug!(%error, "failed to store a slot trace");
        }
    }

    fn log_slow_slot(&mut self, trace: &SlotTrace) {
        if Instant::now() < self.next_slot_log_at {
            self.unlogged_slot_count += 1;
            return;
        }
        self.next_slot_log_at = Instant::now() + SLOW_SLOT_LOG_INTERVAL;
        tracing::warn!(
            slot = %trace.slot,
            finalized_ms = trace.finalized_ms,
            unlogged_slot_count = std::mem::take(&mut self.unlogged_slot_count),
            "slow slot: {}",
            trace.describe_cause()
        );
    }

    fn log_readiness(&mut self) {
        let now = Instant::now();
        if now < self.next_check_at || self.state.is_stopping() {
            return;
        }
        self.next_check_at = now + READINESS_INTERVAL;
        let is_caught_up = self.state.core.lock().report.is_ready;
        let reason =
            get_unready_reason(&self.state).or((!is_caught_up).then(|| "catching up".into()));
        let Some(reason) = reason else {
            if let Some(since) = self.unready_since.take() {
                tracing::info!(unready_s = since.elapsed().as_secs(), "ready");
            }
            return;
        };
        if self.unready_since.is_none() || now >= self.next_unready_log_at {
            self.unready_since.get_or_insert(now);
            self.next_unready_log_at = now + UNREADY_LOG_INTERVAL;
            tracing::warn!("not ready: {reason}");
        }
    }
}
