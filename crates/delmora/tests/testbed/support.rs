//! Process handling for the tests.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use delmora_types::{Genesis, PublicKey};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(120);
/// Signals that terminate a process by default, and that tools send for other purposes.
pub const AUXILIARY_SIGNALS: [Signal; 9] = [
    Signal::SIGUSR1,
    Signal::SIGUSR2,
    Signal::SIGALRM,
    Signal::SIGVTALRM,
    Signal::SIGPROF,
    Signal::SIGIO,
    Signal::SIGPWR,
    Signal::SIGSTKFLT,
    Signal::SIGXFSZ,
];

/// Returns a directory on the disk that holds the build.
pub fn create_test_directory() -> TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// Returns `delmora` with the space-separated `arguments`, to be run in `directory`.
pub fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_delmora"));
    command
        .current_dir(directory)
        .args(arguments.split_whitespace())
        .stdin(Stdio::null());
    command
}

/// Returns the arguments of a single transfer with a new `--id`.
pub fn add_new_id(arguments: &str) -> String {
    format!("{arguments} --id {}", uuid::Uuid::now_v7())
}

pub fn run_with_status(directory: &Path, arguments: &str, is_success: bool) -> Output {
    let output = build_command(directory, arguments).output().unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert_eq!(
        output.status.code(),
        Some(i32::from(!is_success)),
        "delmora {arguments}\n{stdout}\n{stderr}"
    );
    output
}

/// Runs a command that must succeed, and returns its standard output.
pub fn run_successfully(directory: &Path, arguments: &str) -> String {
    String::from_utf8(run_with_status(directory, arguments, true).stdout).unwrap()
}

/// Runs a command with `--json`, and returns its last line.
pub fn run_for_json(directory: &Path, arguments: &str) -> Value {
    let stdout = run_successfully(directory, &format!("{arguments} --json"));
    serde_json::from_str(stdout.lines().last().unwrap()).unwrap()
}

/// Asserts that a command exits with status 1 and an error that contains `expected`.
pub fn assert_fails_with(directory: &Path, arguments: &str, expected: &str) {
    let stderr = String::from_utf8(run_with_status(directory, arguments, false).stderr).unwrap();
    assert!(stderr.contains(expected), "delmora {arguments}\n{stderr}");
}

/// Like [`assert_fails_with`], with status 3.
pub fn assert_inconclusive(directory: &Path, arguments: &str, expected: &str) {
    let output = build_command(directory, arguments).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(
        output.status.code() == Some(3) && stderr.contains(expected),
        "delmora {arguments}: {}\n{stderr}",
        output.status
    );
}

/// Polls `condition` until it returns a value.
pub fn wait_until<T>(description: &str, mut condition: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = condition() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "timeout while waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Returns the whole HTTP response, or `None` if nothing listens on `address`.
pub fn fetch_response(address: &str, path: &str) -> Option<String> {
    send_request(address, &format!("GET {path}"), "")
}

/// Like [`fetch_response`], with any method and a JSON `body`.
pub fn send_request(address: &str, method_and_path: &str, body: &str) -> Option<String> {
    String::from_utf8(fetch_response_bytes(address, method_and_path, "", body)?).ok()
}

/// Like [`send_request`], with further `header_lines`, for a response that need not be text.
pub fn fetch_response_bytes(
    address: &str,
    method_and_path: &str,
    header_lines: &str,
    body: &str,
) -> Option<Vec<u8>> {
    let (mut stream, mut response) = (TcpStream::connect(address).ok()?, Vec::new());
    let request = format!(
        "{method_and_path} HTTP/1.0\r\nHost: localhost\r\nContent-Length: {}\r\n\
         Content-Type: application/json\r\n{header_lines}\r\n{body}",
        body.len()
    );
    stream.write_all(request.as_bytes()).ok()?;
    stream.read_to_end(&mut response).ok().map(|_| response)
}

/// Polls `path` until the response contains `expected`.
pub fn wait_for_response_text(address: &str, path: &str, expected: &str) {
    wait_until(&format!("{address}{path} reports {expected:?}"), || {
        fetch_response(address, path)?.find(expected)
    });
}

/// Returns the first of 16 free ports, above those of devnets and below the ephemeral range.
/// A listener on the next port keeps other tests out of them until this process exits.
pub fn find_free_ports() -> u16 {
    wait_until("16 ports are free", || {
        let first_port = 29_000 + 17 * rand::random_range(0..176);
        let bind_port = |offset: u16| TcpListener::bind(("127.0.0.1", first_port + offset)).ok();
        std::mem::forget(bind_port(16)?);
        ((0..16).all(|offset| bind_port(offset).is_some())).then_some(first_port)
    })
}

pub fn remove_runtime_record(genesis: &Genesis, public_key: &PublicKey) {
    for path in delmora_node::list_runtime_record_paths(&genesis.get_network_id(), public_key) {
        let _ = std::fs::remove_file(path);
    }
}

pub fn send_signal(pid: u64, signal: Signal) {
    kill(Pid::from_raw(pid as i32), signal).unwrap();
}

/// Returns whether the process exists and has not exited. A zombie has an empty command line.
pub fn is_running(pid: u64) -> bool {
    std::fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|command_line| !command_line.is_empty())
}

/// A process that is killed when the test ends.
pub struct BackgroundProcess(Child);

impl BackgroundProcess {
    pub fn spawn_command(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    pub fn send_signal(&self, signal: Signal) {
        send_signal(self.0.id().into(), signal);
    }

    /// Sends `signal`, and returns whether the process then exits with status 0.
    pub fn stop_with(self, signal: Signal) -> bool {
        self.send_signal(signal);
        self.wait_for_success()
    }

    /// Returns whether the process exits with status 0.
    pub fn wait_for_success(mut self) -> bool {
        wait_until("the process exits", || self.0.try_wait().unwrap()).success()
    }
}

impl Drop for BackgroundProcess {
    fn drop(&mut self) {
        // Both fail only if the process is already reaped.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
