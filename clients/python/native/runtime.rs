//! One tokio runtime for each process, and the values that belong to it.

use std::sync::{Mutex, mpsc};
use std::time::Duration;

use pyo3::prelude::*;
use tokio::runtime::{Builder, Handle, Runtime};

const MAX_WORKER_COUNT: usize = 4;
/// How long `fork` waits for a worker. Polls take milliseconds, unless a disk blocks one.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(10);

/// Only threads that hold the GIL lock it.
static STATE: Mutex<ProcessLocal<State>> = Mutex::new(ProcessLocal(None));

/// A value that a forked child neither sees nor drops, since the threads that serve it are gone.
pub struct ProcessLocal<T>(Option<(u32, T)>);

impl<T> ProcessLocal<T> {
    pub fn new(value: T) -> Self {
        Self(Some((std::process::id(), value)))
    }

    pub fn get_value(&self) -> Option<&T> {
        let (process_id, value) = self.0.as_ref()?;
        (*process_id == std::process::id()).then_some(value)
    }

    fn get_value_mut(&mut self) -> Option<&mut T> {
        self.get_value()?;
        self.0.as_mut().map(|(_, value)| value)
    }
}

impl<T> Default for ProcessLocal<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.get_value().is_none() {
            std::mem::forget(self.0.take());
        }
    }
}

struct State {
    runtime: Runtime,
    /// The number of threads that are about to fork.
    pause_count: usize,
    /// Each blocks one worker until it is dropped.
    pause_senders: Vec<mpsc::Sender<()>>,
}

/// Returns the runtime of this process, which starts on first use and never stops.
pub fn get_runtime(_: Python<'_>) -> PyResult<Handle> {
    let mut state = STATE.lock().unwrap();
    if let Some(state) = state.get_value() {
        return Ok(state.runtime.handle().clone());
    }
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let runtime = Builder::new_multi_thread()
        .worker_threads(core_count.min(MAX_WORKER_COUNT))
        .thread_name("delmora")
        // An idle resolver thread would be in parking_lot's global table during a fork.
        .thread_keep_alive(Duration::ZERO)
        .enable_all()
        .build()?;
    let handle = runtime.handle().clone();
    *state = ProcessLocal::new(State {
        runtime,
        pause_count: 0,
        pause_senders: Vec::new(),
    });
    Ok(handle)
}

/// Blocks every worker between two polls, and the calls of tokens, so that a forked child inherits no locked mutex.
#[pyfunction]
pub fn pause_runtime() {
    delmora_client::pause_token_calls();
    let mut state = STATE.lock().unwrap();
    let Some(state) = state.get_value_mut() else {
        return;
    };
    state.pause_count += 1;
    for _ in state.pause_senders.len()..state.runtime.metrics().num_workers() {
        let ((paused_sender, paused), (sender, resumed)) = (mpsc::channel(), mpsc::channel());
        state.runtime.spawn(async move {
            let _ = paused_sender.send(());
            let _ = resumed.recv();
        });
        state.pause_senders.push(sender);
        let _ = paused.recv_timeout(PAUSE_TIMEOUT);
    }
}

/// Ends one [`pause_runtime`], in the parent.
#[pyfunction]
pub fn resume_runtime() {
    delmora_client::resume_token_calls();
    if let Some(state) = STATE.lock().unwrap().get_value_mut() {
        state.pause_count = state.pause_count.saturating_sub(1);
        if state.pause_count == 0 {
            state.pause_senders.clear();
        }
    }
}
