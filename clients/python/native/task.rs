//! Futures on the runtime, for which a Python thread or an event loop waits.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use futures_util::FutureExt;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::task::AbortHandle;

use crate::runtime::{ProcessLocal, get_runtime};

/// Builds the Python value of a finished task.
type Conversion = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

#[derive(Default)]
struct State {
    is_finished: bool,
    conversion: Option<Conversion>,
    subscription: Option<(Arc<TokenQueue>, u64)>,
}

#[derive(Default)]
struct Completion {
    state: Mutex<State>,
    finished: Condvar,
}

/// A running future. Dropping it cancels the future.
#[pyclass(frozen, generic, module = "delmora._native")]
pub struct Task(ProcessLocal<(Arc<Completion>, AbortHandle)>);

impl Task {
    /// Starts `future`. The Python thread that takes the result runs `convert` on its output.
    pub fn spawn<T: Send + 'static, P: for<'py> IntoPyObject<'py>>(
        py: Python<'_>,
        future: impl Future<Output = PyResult<T>> + Send + 'static,
        convert: impl FnOnce(Python<'_>, T) -> PyResult<P> + Send + 'static,
    ) -> PyResult<Self> {
        let completion = Arc::<Completion>::default();
        let shared = completion.clone();
        let handle = get_runtime(py)?.spawn(async move {
            let result = AssertUnwindSafe(future).catch_unwind().await;
            let mut state = shared.state.lock().unwrap();
            state.is_finished = true;
            state.conversion = Some(Box::new(move |py| {
                let output = result.unwrap_or_else(|panic| resume_unwind(panic))?;
                convert(py, output)?.into_py_any(py)
            }));
            if let Some((queue, token)) = state.subscription.take() {
                queue.push_token(token);
            }
            shared.finished.notify_all();
        });
        Ok(Self(ProcessLocal::new((completion, handle.abort_handle()))))
    }

    fn get_completion(&self) -> PyResult<&Completion> {
        let message = "this call was started in the parent process, before fork";
        let (completion, _) =
            (self.0.get_value()).ok_or_else(|| PyRuntimeError::new_err(message))?;
        Ok(completion)
    }
}

#[pymethods]
impl Task {
    /// Returns whether the task finishes within `timeout_ms`. It releases the GIL.
    fn wait_until_finished(&self, py: Python<'_>, timeout_ms: u64) -> PyResult<bool> {
        let Completion { state, finished } = self.get_completion()?;
        let timeout = Duration::from_millis(timeout_ms);
        Ok(py.detach(|| {
            let is_running = |state: &mut State| !state.is_finished;
            let result = finished.wait_timeout_while(state.lock().unwrap(), timeout, is_running);
            result.unwrap().0.is_finished
        }))
    }

    /// Passes `token` to `notifier` once the task is finished. It replaces an earlier subscription.
    fn subscribe_notifier(&self, notifier: &Notifier, token: u64) -> PyResult<()> {
        let mut state = self.get_completion()?.state.lock().unwrap();
        if state.is_finished {
            notifier.0.push_token(token);
        } else {
            state.subscription = Some((notifier.0.clone(), token));
        }
        Ok(())
    }

    /// Returns the result of a finished task once, or raises its error or panic.
    fn take_result(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let conversion = (self.get_completion()?.state.lock().unwrap().conversion).take();
        conversion.ok_or_else(|| PyRuntimeError::new_err("the task has no result"))?(py)
    }

    fn cancel(&self) {
        if let Some((_, handle)) = self.0.get_value() {
            handle.abort();
        }
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.cancel();
    }
}

/// `reader` has one unread byte exactly while `tokens` is not empty.
struct TokenQueue {
    tokens: Mutex<Vec<u64>>,
    reader: UnixStream,
    writer: UnixStream,
}

impl TokenQueue {
    fn push_token(&self, token: u64) {
        let mut tokens = self.tokens.lock().unwrap();
        if tokens.is_empty() {
            // The socket is empty and both ends are open, so this neither blocks nor fails.
            let _ = (&self.writer).write_all(&[0]);
        }
        tokens.push(token);
    }
}

/// Wakes an event loop for any number of tasks through one descriptor.
#[pyclass(frozen, module = "delmora._native")]
pub struct Notifier(Arc<TokenQueue>);

#[pymethods]
impl Notifier {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        Ok(Self(Arc::new(TokenQueue {
            tokens: Mutex::default(),
            reader,
            writer,
        })))
    }

    fn fileno(&self) -> RawFd {
        self.0.reader.as_raw_fd()
    }

    /// Removes and returns the tokens of the finished tasks.
    fn take_tokens(&self) -> PyResult<Vec<u64>> {
        let mut tokens = self.0.tokens.lock().unwrap();
        if !tokens.is_empty() {
            (&self.0.reader).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut tokens))
    }
}

/// Returns a task that panics, so that tests can check the built module's panic strategy.
#[pyfunction]
pub fn trigger_panic(py: Python<'_>) -> PyResult<Task> {
    let future = async { panic!("trigger_panic was called") };
    Task::spawn(py, future, |_, ()| Ok(()))
}
