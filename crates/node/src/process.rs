//! A validator or an observer as a process: its async runtime, signals and panics.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use std::{panic, process, thread};

use nix::libc;
use tokio::runtime::{self, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::oneshot;

use crate::clock::Clock;
use crate::log_queue::{FLUSH_TIMEOUT, flush_log};
use crate::threads::{ThreadPriority, get_api_thread_count, get_core_count, lower_thread_priority};
use crate::{Config, Error, Observer, ObserverConfig, Validator};

/// This long after SIGTERM or SIGINT the process exits with status 1, which is as safe as a crash.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(20);
/// A small verification job gathers the batches of this many coalescing intervals.
const SMALL_JOB_DELAY_INTERVALS: u64 = 5;

/// Runs a validator until SIGTERM or SIGINT. The API accepts on the calling thread.
///
/// A panic on any thread aborts the process, because the other threads would carry on without it.
pub fn run_validator(config: &Config) -> Result<(), Error> {
    let (mut config, core_count) = (config.clone(), get_core_count(config.max_cores));
    config.consensus.core_count = core_count;
    config.consensus.small_job_delay_ms =
        SMALL_JOB_DELAY_INTERVALS * u64::from(config.network.coalescing_interval_ms);
    if std::env::var_os("DELMORA_SKIP_BOOT_WAIT").is_none() {
        config.consensus.start_uptime_ms = Some(Clock::new().get_now().monotonic_ms);
    }
    run_process(core_count, async |termination| {
        let validator = Validator::start(&config).await?;
        // Clients reconnect when the API is slow, so their handshakes must not slow it further.
        (validator.get_server())
            .configure_handshake_thread(|| lower_thread_priority(ThreadPriority::Background));
        // The chain's threads have started, so only those of the API inherit this.
        lower_thread_priority(ThreadPriority::Transfers);
        validator.serve_until(async { _ = termination.await }).await
    })
}

/// Like [`run_validator`], for an observer.
pub fn run_observer(config: &ObserverConfig) -> Result<(), Error> {
    run_process(get_core_count(None), async |termination| {
        let observer = Observer::start(config).await?;
        lower_thread_priority(ThreadPriority::Transfers);
        observer.serve_until(async { _ = termination.await }).await
    })
}

/// `serve` gets a channel that completes at SIGTERM or SIGINT.
fn run_process(
    core_count: usize,
    serve: impl AsyncFnOnce(oneshot::Receiver<()>) -> Result<(), Error>,
) -> Result<(), Error> {
    install_panic_hook();
    log_signals(list_auxiliary_signals().chain([(libc::SIGHUP, "SIGHUP")]))?;
    let termination = watch_termination_signals()?;
    let runtime = build_api_runtime(get_api_thread_count(core_count))?;
    delmora_types::parallel::enable_threads(core_count);
    let result = runtime.block_on(async {
        // `spawn_blocking` panics if it has no thread and cannot start one. With this thread, jobs
        // queue instead when the process reaches a thread limit.
        drop(tokio::task::spawn_blocking(|| {}));
        serve(termination).await
    });
    // An abandoned API request must not delay the exit.
    runtime.shutdown_background();
    flush_log();
    result
}

fn install_panic_hook() {
    let report_panic = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        // The report blocks while standard error is stalled.
        drop(thread::Builder::new().spawn(|| {
            thread::sleep(2 * FLUSH_TIMEOUT);
            process::abort();
        }));
        flush_log();
        report_panic(info);
        process::abort();
    }));
}

fn build_runtime() -> Result<Runtime, Error> {
    (runtime::Builder::new_current_thread().enable_all().build())
        .map_err(Error::for_resource("the async runtime"))
}

/// With one I/O thread, that is the calling thread. Each client is one task, so it uses one at a time.
fn build_api_runtime(io_thread_count: usize) -> Result<Runtime, Error> {
    let (mut builder, worker_count) = match io_thread_count {
        1 => (runtime::Builder::new_current_thread(), 0),
        count => (runtime::Builder::new_multi_thread(), count),
    };
    let started_count = AtomicUsize::new(0);
    // The runtime starts its workers first.
    let get_thread_name = move || match started_count.fetch_add(1, Relaxed) < worker_count {
        true => "api-io".to_owned(),
        false => "api-blocking".to_owned(),
    };
    builder
        .worker_threads(io_thread_count)
        // Admitted work, which other threads wake, gets every second turn. With the default, it gets
        // one in 31 or fewer while sockets have new requests.
        .global_queue_interval(2)
        .enable_all()
        .thread_name_fn(get_thread_name)
        // At a thread limit, a thread that has exited cannot be replaced.
        .thread_keep_alive(Duration::MAX)
        // At a higher priority than the verification of blocks, admission would starve the chain
        // that it feeds.
        .on_thread_start(|| lower_thread_priority(ThreadPriority::Transfers))
        .build()
        .map_err(Error::for_resource("the async runtime"))
}

fn register_signal(runtime: &Runtime, kind: SignalKind) -> Result<Signal, Error> {
    let _context = runtime.enter();
    signal(kind).map_err(Error::for_resource("a signal handler"))
}

/// Lists the signals that terminate a process by default, but that tools send for other purposes,
/// such as log rotation. With SIGXFSZ handled, a write beyond the limit fails like one to a full disk.
fn list_auxiliary_signals() -> impl Iterator<Item = (i32, &'static str)> {
    let real_time =
        (libc::SIGRTMIN()..=libc::SIGRTMAX()).map(|number| (number, "a real-time signal"));
    [
        (libc::SIGUSR1, "SIGUSR1"),
        (libc::SIGUSR2, "SIGUSR2"),
        (libc::SIGALRM, "SIGALRM"),
        (libc::SIGVTALRM, "SIGVTALRM"),
        (libc::SIGPROF, "SIGPROF"),
        (libc::SIGIO, "SIGIO"),
        (libc::SIGPWR, "SIGPWR"),
        (libc::SIGSTKFLT, "SIGSTKFLT"),
        (libc::SIGXFSZ, "SIGXFSZ"),
    ]
    .into_iter()
    .chain(real_time)
}

/// Makes the process log SIGUSR1 and similar signals, instead of terminating. SIGHUP is not among them.
pub fn ignore_auxiliary_signals() -> Result<(), Error> {
    log_signals(list_auxiliary_signals())
}

fn log_signals(signals: impl Iterator<Item = (i32, &'static str)>) -> Result<(), Error> {
    let runtime = build_runtime()?;
    for (number, name) in signals {
        let mut listener = register_signal(&runtime, SignalKind::from_raw(number))?;
        runtime.spawn(async move {
            while listener.recv().await.is_some() {
                tracing::info!(number, "received {name}, which is ignored");
            }
        });
    }
    let builder = thread::Builder::new().name("signal-log".to_owned());
    (builder.spawn(move || runtime.block_on(std::future::pending::<()>())))
        .map(drop)
        .map_err(Error::for_resource("a thread"))
}

/// Returns a channel that completes at SIGTERM or SIGINT. These have their own thread, so that
/// [`SHUTDOWN_TIMEOUT`] holds whichever other thread is stuck, and during recovery too.
fn watch_termination_signals() -> Result<oneshot::Receiver<()>, Error> {
    let runtime = build_runtime()?;
    let mut terminate = register_signal(&runtime, SignalKind::terminate())?;
    let mut interrupt = register_signal(&runtime, SignalKind::interrupt())?;
    let (sender, receiver) = oneshot::channel();
    let watch_signals = move || {
        let signal = runtime.block_on(async {
            tokio::select! {
                _ = terminate.recv() => "SIGTERM",
                _ = interrupt.recv() => "SIGINT",
            }
        });
        tracing::info!(signal, "shutting down");
        // An error means that the validator failed to start.
        let _ = sender.send(());
        thread::sleep(SHUTDOWN_TIMEOUT);
        tracing::error!(timeout = ?SHUTDOWN_TIMEOUT, "the shutdown timed out");
        flush_log();
        process::exit(1);
    };
    let builder = thread::Builder::new().name("signals".to_owned());
    (builder.spawn(watch_signals)).map_err(Error::for_resource("a thread"))?;
    Ok(receiver)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_blocking_thread_does_not_exit() {
        let runtime = build_api_runtime(1).unwrap();
        let get_thread_id = || {
            let job = runtime.spawn_blocking(|| thread::current().id());
            runtime.block_on(job).unwrap()
        };
        let expected = get_thread_id();
        // Tokio's default timeout is 10 s.
        thread::sleep(Duration::from_secs(11));
        assert_eq!(get_thread_id(), expected);
    }
}
