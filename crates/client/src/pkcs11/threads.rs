//! The only threads that enter a vendor's module.
//!
//! A module's call can hang, so its caller waits with a timeout and then abandons the thread. A module's
//! exit handlers free what its calls and thread destructors use, so these threads never end, and `exit`
//! waits for their calls.

use std::sync::{Condvar, Mutex, mpsc};
use std::time::{Duration, Instant};

use super::config::Failure;
use super::process_local::ProcessLocal;

/// It includes the abandoned threads.
const MAX_THREAD_COUNT: usize = 256;
/// How long `exit` waits for running calls.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

type Call = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct State {
    idle_threads: Vec<mpsc::Sender<Call>>,
    /// The calls that have not returned.
    running_count: usize,
    /// The calls whose caller still waits.
    awaited_count: usize,
    /// While it is nonzero, no call starts.
    pause_count: usize,
}

/// It has the locks of `std`, since those of `parking_lot` share a table that a `fork` can leave locked.
#[derive(Default)]
struct ThreadPool {
    state: Mutex<State>,
    changed: Condvar,
}

static POOL: ProcessLocal<ThreadPool> = ProcessLocal::new();

impl ThreadPool {
    fn update_state(&self, update: impl FnOnce(&mut State)) {
        update(&mut self.state.lock().unwrap());
        self.changed.notify_all();
    }

    fn start_thread(&'static self) -> std::io::Result<mpsc::Sender<Call>> {
        let (sender, receiver) = mpsc::channel::<Call>();
        let own_sender = sender.clone();
        let run_calls = move || {
            for call in receiver {
                call();
                self.update_state(|state| {
                    state.running_count -= 1;
                    state.idle_threads.push(own_sender.clone());
                });
            }
        };
        let builder = std::thread::Builder::new().name("pkcs11".into());
        builder.spawn(run_calls).map(|_| sender)
    }

    fn start_call(&'static self, call: Call, timeout: Duration) -> Result<(), Failure> {
        let is_blocked =
            |state: &mut State| state.pause_count > 0 || state.running_count >= MAX_THREAD_COUNT;
        let (mut state, wait) = (self.changed)
            .wait_timeout_while(self.state.lock().unwrap(), timeout, is_blocked)
            .unwrap();
        if wait.timed_out() {
            let count = state.running_count;
            return Err(format!("{count} earlier calls of the device have not returned").into());
        }
        let thread = (state.idle_threads.pop()).map_or_else(|| self.start_thread(), Ok)?;
        thread.send(call).expect("the thread never ends");
        state.running_count += 1;
        state.awaited_count += 1;
        Ok(())
    }
}

/// Runs `call` on a thread of the pool, and passes it the end of `timeout`.
pub(super) fn run_call<T: Send + 'static>(
    timeout: Duration,
    call: impl FnOnce(Instant) -> Result<T, Failure> + Send + 'static,
) -> Result<T, Failure> {
    let (pool, deadline) = (POOL.get_value(), Instant::now() + timeout);
    let (sender, receiver) = mpsc::channel();
    pool.start_call(Box::new(move || _ = sender.send(call(deadline))), timeout)?;
    let result = receiver.recv_timeout(deadline.saturating_duration_since(Instant::now()));
    pool.update_state(|state| state.awaited_count -= 1);
    result.map_err(|_| format!("the device gave no answer within {timeout:.1?}"))?
}

/// Waits until each call of a PKCS#11 module has returned or timed out, and delays new ones until
/// [`resume_token_calls`]. Call it before a `fork`, so that the child inherits no lock of a module.
pub fn pause_token_calls() {
    let pool = POOL.get_value();
    let mut state = pool.state.lock().unwrap();
    state.pause_count += 1;
    drop((pool.changed).wait_while(state, |state| state.awaited_count > 0));
}

/// Ends one [`pause_token_calls`], in the parent.
pub fn resume_token_calls() {
    (POOL.get_value())
        .update_state(|state| state.pause_count = state.pause_count.saturating_sub(1));
}

/// Stops all calls for good. Returns whether one still runs after [`EXIT_TIMEOUT`].
fn stop_calls() -> bool {
    let pool = POOL.get_value();
    let mut state = pool.state.lock().unwrap();
    state.pause_count += 1;
    (pool.changed)
        .wait_timeout_while(state, EXIT_TIMEOUT, |state| state.running_count > 0)
        .is_ok_and(|(_, wait)| wait.timed_out())
}

/// Makes `exit` call [`stop_calls`] before the handlers that are registered so far, and skip them if a call hangs.
#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "no library wraps on_exit")]
pub(super) fn register_exit_handler() {
    use std::ffi::{c_int, c_void};

    unsafe extern "C" {
        fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    }
    extern "C" fn handle_exit(status: c_int, _: *mut c_void) {
        if stop_calls() {
            // SAFETY: a null stream means all streams, and `_exit` has no precondition.
            unsafe {
                libc::fflush(std::ptr::null_mut());
                libc::_exit(status);
            }
        }
    }
    // SAFETY: the handler ignores its argument, and this code is never unloaded.
    unsafe { on_exit(handle_exit, std::ptr::null_mut()) };
}

/// Other C libraries do not pass the exit status to a handler, so it can only wait.
#[cfg(not(target_env = "gnu"))]
#[expect(unsafe_code, reason = "no library wraps atexit")]
pub(super) fn register_exit_handler() {
    extern "C" fn handle_exit() {
        stop_calls();
    }
    // SAFETY: this code is never unloaded.
    unsafe { libc::atexit(handle_exit) };
}
