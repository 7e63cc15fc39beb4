//! Passes an operator's `resume` (R6.1) or override (R6.4) to the running validator.
//!
//! A request is a file in the data directory, so it needs write access there. It counts only while
//! the operator's command locks it. No backup preserves a lock, so it cannot apply to a later incident.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use delmora_core::{Input, Resume, ResumeRefusal};
use delmora_types::Slot;
use rustix::fs::OFlags;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use crate::inbox::{Command, Inbox};
use crate::state::SharedState;

const REQUEST_EXTENSION: &str = "request";
const MAX_FILE_BYTES: u64 = 4_096;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What an operator asks of a running validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperatorRequest {
    /// `delmora resume`.
    Resume(Resume),
    /// `delmora override-signing-floor`, with the finalized slot of the halted chain.
    OverrideSigningFloor(Slot),
}

/// Why an [`OperatorRequest`] had no effect.
#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    /// The command lacks write access, for example.
    #[error("cannot write the request")]
    Io(#[from] io::Error),
    /// The timeout has passed.
    #[error("no running validator answered")]
    NoReply,
    /// The request does not match the validator's state.
    #[error("{0}")]
    Refused(String),
}

type Reply = Result<(), String>;

/// Neither side follows a link or waits for a pipe, since they can run as different users.
fn open_file(path: &Path) -> io::Result<File> {
    let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK;
    (File::options().read(true).custom_flags(flags.bits() as i32)).open(path)
}

fn read_json<T: DeserializeOwned>(file: File) -> Option<T> {
    serde_json::from_reader(io::BufReader::new(file.take(MAX_FILE_BYTES))).ok()
}

fn create_json(path: &Path, value: &impl Serialize) -> io::Result<File> {
    let mut file = File::create_new(path)?;
    file.set_permissions(Permissions::from_mode(0o644))?;
    file.write_all(&serde_json::to_vec(value)?)?;
    Ok(file)
}

fn get_reply_path(request_path: &Path) -> PathBuf {
    request_path.with_extension("reply")
}

/// Has the validator that runs on `data_directory` apply `request`, and waits for up to `timeout`.
pub fn send_operator_request(
    data_directory: &Path,
    request: OperatorRequest,
    timeout: Duration,
) -> Result<(), RequestError> {
    let name = format!(
        "operator-{:016x}.{REQUEST_EXTENSION}",
        rand::random::<u64>()
    );
    let path = data_directory.join(name);
    let (reply_path, start) = (get_reply_path(&path), Instant::now());
    let wait_for_reply = || {
        let file = create_json(&path, &request)?;
        file.lock()?;
        loop {
            thread::sleep(POLL_INTERVAL / 5);
            if let Some(reply) = open_file(&reply_path).ok().and_then(read_json::<Reply>) {
                return reply.map_err(RequestError::Refused);
            } else if start.elapsed() >= timeout {
                return Err(RequestError::NoReply);
            }
        }
    };
    let result = wait_for_reply();
    // A file that remains has no effect.
    let _ = (fs::remove_file(&path), fs::remove_file(&reply_path));
    result
}

/// Removes and returns a request whose command still runs, with the path of its reply.
fn take_request(data_directory: &Path) -> Option<(OperatorRequest, PathBuf)> {
    let entries = fs::read_dir(data_directory).ok()?;
    entries.flatten().find_map(|entry| {
        let path = Some(entry.path())
            .filter(|path| path.extension() == Some(REQUEST_EXTENSION.as_ref()))?;
        let file = open_file(&path).ok()?;
        let is_locked = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
        let request = is_locked.then(|| read_json(file))??;
        fs::remove_file(&path).ok()?;
        Some((request, get_reply_path(&path)))
    })
}

async fn apply_request(
    request: OperatorRequest,
    state: &Arc<SharedState>,
    inbox: &Inbox,
) -> Result<(), String> {
    let finalized = state.get_finalized_slot();
    match request {
        OperatorRequest::OverrideSigningFloor(slot) if slot != finalized => {
            Err(ResumeRefusal::WrongSlot { slot, finalized }.to_string())
        }
        OperatorRequest::OverrideSigningFloor(slot) => {
            tracing::warn!(
                "the signing floor is overridden if the chain is halted after slot {slot}: this validator may contradict its lost votes"
            );
            inbox.send_input(Input::OverrideSigningFloor(slot));
            Ok(())
        }
        OperatorRequest::Resume(resume) => {
            check_archived_chain_hash(resume, state).await?;
            let (sender, receiver) = oneshot::channel();
            inbox.send_command(Command::Resume(resume, sender));
            (receiver.await.map_err(|_| "the validator is stopping")?)
                .map_err(|refusal| refusal.to_string())?;
            tracing::warn!(slot = %resume.slot, chain_hash = %resume.chain_hash, "an operator has confirmed the chain and the time");
            Ok(())
        }
    }
}

/// The core knows only the chain hash of its finalized slot, which may advance meanwhile.
async fn check_archived_chain_hash(resume: Resume, state: &Arc<SharedState>) -> Result<(), String> {
    let (slot, tip) = (resume.slot, state.tip.lock().link);
    let local = if slot > tip.slot {
        let finalized = tip.slot;
        return Err(ResumeRefusal::WrongSlot { slot, finalized }.to_string());
    } else if slot == tip.slot {
        tip.chain_hash
    } else {
        let reader = state.reader.clone();
        let summary = spawn_blocking(move || reader.read_summary(slot)).await;
        let summary = summary.map_err(|_| "the validator is stopping")?;
        let describe = |error| {
            format!(
                "cannot read slot {slot}; finalized_slot is {}: {error}",
                tip.slot
            )
        };
        summary.map_err(describe)?.link.chain_hash
    };
    match local == resume.chain_hash {
        true => Ok(()),
        false => Err(ResumeRefusal::WrongChainHash { slot, local }.to_string()),
    }
}

/// Never completes.
pub(crate) async fn serve_operator_requests(
    data_directory: &Path,
    state: &Arc<SharedState>,
    inbox: &Inbox,
) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let directory = data_directory.to_owned();
        if let Ok(Some((request, reply_path))) =
            spawn_blocking(move || take_request(&directory)).await
        {
            let reply = apply_request(request, state, inbox).await;
            if let Ok(Err(error)) = spawn_blocking(move || create_json(&reply_path, &reply)).await {
                tracing::warn!(%error, "cannot write the reply to an operator's request");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUEST: OperatorRequest = OperatorRequest::OverrideSigningFloor(Slot(7));

    #[test]
    fn overlapping_commands_both_fail_without_a_validator() {
        let directory = tempfile::tempdir().unwrap();
        let run_command = || send_operator_request(directory.path(), REQUEST, 4 * POLL_INTERVAL);
        thread::scope(|scope| {
            let first = scope.spawn(run_command);
            thread::sleep(POLL_INTERVAL);
            for result in [run_command(), first.join().unwrap()] {
                assert!(matches!(result, Err(RequestError::NoReply)), "{result:?}");
            }
        });
    }

    #[test]
    fn a_request_counts_only_while_its_command_runs() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        // A backup or a killed command leaves this file.
        let stale = OperatorRequest::OverrideSigningFloor(Slot(6));
        create_json(&root.join("operator-1.request"), &stale).unwrap();
        assert!(take_request(root).is_none());

        thread::scope(|scope| {
            let command = scope.spawn(|| send_operator_request(root, REQUEST, Duration::MAX));
            let (request, reply_path) = loop {
                match take_request(root) {
                    Some(taken) => break taken,
                    None => thread::sleep(POLL_INTERVAL),
                }
            };
            assert_eq!(request, REQUEST);
            assert!(take_request(root).is_none());
            create_json(&reply_path, &Reply::Err("refused".to_owned())).unwrap();
            assert_eq!(command.join().unwrap().unwrap_err().to_string(), "refused");
        });
        assert_eq!(fs::read_dir(root).unwrap().count(), 1);
    }
}
