//! Overlaps blocking requests with short-lived threads.

use std::thread;

const MAX_THREAD_COUNT: usize = 16;

/// Returns `run_request` of each of `requests`, in order.
pub(crate) fn run_in_threads<T: Sync, U: Send>(
    requests: &[T],
    run_request: impl Fn(&T) -> U + Sync,
) -> Vec<U> {
    let run_group = |group: &[T]| group.iter().map(&run_request).collect::<Vec<_>>();
    if requests.len() <= 1 {
        return run_group(requests);
    }
    thread::scope(|scope| {
        let threads: Vec<_> = (requests.chunks(requests.len().div_ceil(MAX_THREAD_COUNT)))
            .map(|group| {
                (
                    group,
                    thread::Builder::new().spawn_scoped(scope, || run_group(group)),
                )
            })
            .collect();
        (threads.into_iter())
            .flat_map(|(group, thread)| match thread {
                Ok(thread) => thread
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
                Err(_) => run_group(group),
            })
            .collect()
    })
}
