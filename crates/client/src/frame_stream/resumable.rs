//! Makes a follower's calls cancel safe, with their timeouts.

use tokio::task::JoinSet;

use crate::Error;

/// Runs one call on a state `S` in a task. If its caller is cancelled, the next call continues to
/// wait for the same task.
pub(crate) struct Resumable<S, T> {
    /// `None` while the task has it.
    pub state: Option<S>,
    task: JoinSet<(S, Result<T, Error>)>,
}

impl<S: Send + 'static, T: Send + 'static> Resumable<S, T> {
    pub fn new(state: S) -> Self {
        Self {
            state: Some(state),
            task: JoinSet::new(),
        }
    }

    /// Returns the result of the open call, or else of a new one from `start_call`.
    pub async fn run_call<F>(&mut self, start_call: impl FnOnce(S) -> F) -> Result<T, Error>
    where
        F: Future<Output = (S, Result<T, Error>)> + Send + 'static,
    {
        if let Some(state) = self.state.take() {
            self.task.spawn(start_call(state));
        }
        match self.task.join_next().await {
            Some(Ok((state, result))) => {
                self.state = Some(state);
                result
            }
            Some(Err(error)) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            _ => Err(Error::Closed),
        }
    }
}
