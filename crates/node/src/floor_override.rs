//! Passes an operator's override (R6.4) to the running validator.
//!
//! A request is an empty file in the data directory, which counts only while the operator's command
//! locks it. No backup preserves a lock, so an override cannot apply to a later loss of state.

use std::fs::{self, File, Permissions, TryLockError};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{io, thread};

use delmora_core::Input;
use delmora_types::Slot;
use rustix::fs::OFlags;

use crate::inbox::Inbox;
use crate::state::SharedState;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

fn get_request_path(data_directory: &Path, slot: Slot) -> PathBuf {
    data_directory.join(format!("override-signing-floor.{slot}"))
}

/// Returns whether the file existed.
fn remove_request(path: &Path) -> io::Result<bool> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => result.map(|()| true),
    }
}

/// Returns whether a validator that runs on `data_directory` took the request within `timeout`. It
/// does so only if `slot` is its finalized slot.
pub fn request_floor_override(
    data_directory: &Path,
    slot: Slot,
    timeout: Duration,
) -> io::Result<bool> {
    let path = get_request_path(data_directory, slot);
    let file = loop {
        let file = File::options()
            .append(true)
            .create(true)
            .custom_flags(OFlags::NOFOLLOW.bits() as i32)
            .open(&path)?;
        // A concurrent command holds the lock until its own request is removed.
        file.lock()?;
        if file.metadata()?.nlink() > 0 {
            break file;
        }
    };
    // The validator can run as another user.
    file.set_permissions(Permissions::from_mode(0o644))?;
    let start = Instant::now();
    while file.metadata()?.nlink() > 0 && start.elapsed() < timeout {
        thread::sleep(POLL_INTERVAL);
    }
    Ok(file.metadata()?.nlink() == 0 || !remove_request(&path)?)
}

fn take_request(path: &Path) -> bool {
    let is_locked = |file: File| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
    File::open(path).is_ok_and(is_locked) && fs::remove_file(path).is_ok()
}

/// Never completes.
pub(crate) async fn forward_overrides(data_directory: &Path, state: &SharedState, inbox: &Inbox) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let slot = state.get_finalized_slot();
        let path = get_request_path(data_directory, slot);
        if let Ok(true) = tokio::task::spawn_blocking(move || take_request(&path)).await {
            tracing::warn!(
                "the signing floor is overridden if the chain is halted after slot {slot}: this validator may contradict its lost votes"
            );
            inbox.send_input(Input::OverrideSigningFloor(slot));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_commands_both_fail_without_a_validator() {
        let directory = tempfile::tempdir().unwrap();
        let run_command =
            || request_floor_override(directory.path(), Slot(7), 4 * POLL_INTERVAL).unwrap();
        thread::scope(|scope| {
            let first = scope.spawn(run_command);
            thread::sleep(POLL_INTERVAL);
            assert_eq!([run_command(), first.join().unwrap()], [false; 2]);
        });
    }

    #[test]
    fn a_request_counts_only_while_its_command_runs() {
        let directory = tempfile::tempdir().unwrap();
        let (root, slot) = (directory.path(), Slot(7));
        let path = get_request_path(root, slot);
        // A backup or a killed command leaves this file.
        File::create(&path).unwrap();
        assert!(!take_request(&path));

        thread::scope(|scope| {
            let command = scope.spawn(|| request_floor_override(root, slot, Duration::MAX));
            while !take_request(&path) && !command.is_finished() {
                thread::sleep(POLL_INTERVAL);
            }
            assert!(command.join().unwrap().unwrap());
        });
        assert!(!request_floor_override(root, slot, Duration::ZERO).unwrap());
        assert!(!path.exists());
    }
}
