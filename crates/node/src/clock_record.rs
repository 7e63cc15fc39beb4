//! Carries the guard against a forward step of the wall clock (S8) over a restart.

use std::error::Error;
use std::time::Duration;

use delmora_core::{LocalClock, Now, Report};
use delmora_storage::{Directory, OpenMode};
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::state::SharedState;

const FILE_NAME: &str = "clock.json";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const OBSERVATION_INTERVAL: Duration = Duration::from_millis(250);
/// The record is rewritten once the accepted time has drifted this far from it.
const MAX_DRIFT_MS: u64 = 250;

/// The accepted time at one uptime of the host.
#[derive(Clone, Serialize, Deserialize)]
struct ClockRecord {
    boot_id: String,
    uptime_ms: u64,
    accepted_ms: u64,
    has_held_step: bool,
}

impl ClockRecord {
    fn load(directory: &Directory) -> Result<Option<Self>, Box<dyn Error>> {
        match directory.find_file(FILE_NAME, OpenMode::Read)? {
            Some(file) => Ok(serde_json::from_slice(&file.read_all()?)?),
            None => Ok(None),
        }
    }

    /// Returns the accepted time at `uptime_ms`. The length of a reboot is unknown, so after one
    /// the wall clock counts (`None`), unless it had already stepped.
    fn extrapolate_time_ms(&self, boot_id: &str, uptime_ms: u64) -> Option<u64> {
        match uptime_ms.checked_sub(self.uptime_ms) {
            Some(elapsed_ms) if boot_id == self.boot_id => {
                Some(self.accepted_ms.saturating_add(elapsed_ms))
            }
            _ => self.has_held_step.then_some(self.accepted_ms),
        }
    }
}

/// Observes the wall clock by the core's rule, and keeps the result in the data directory.
pub(crate) struct ClockRecorder {
    directory: Directory,
    boot_id: String,
    clock: Clock,
    local_clock: LocalClock,
    is_calibrated: bool,
    saved: Option<ClockRecord>,
}

impl ClockRecorder {
    /// Returns the recorder, and the time from which the core starts.
    pub fn open(directory: &Directory, clock: Clock) -> (Self, Now) {
        // Without an id, only a lower uptime reveals a reboot.
        let boot_id = std::fs::read_to_string(BOOT_ID_PATH).unwrap_or_default();
        Self::open_at(directory, boot_id.trim(), clock, clock.get_now())
    }

    fn open_at(directory: &Directory, boot_id: &str, clock: Clock, now: Now) -> (Self, Now) {
        let saved = ClockRecord::load(directory).unwrap_or_else(|error| {
            tracing::warn!(%error, "{FILE_NAME} is unreadable, so the wall clock applies at once");
            None
        });
        let accepted_ms = (saved.as_ref())
            .and_then(|record| record.extrapolate_time_ms(boot_id, clock.get_uptime_ms(now)));
        let start = Now {
            wall_ms: accepted_ms.unwrap_or(now.wall_ms),
            ..now
        };
        let mut recorder = Self {
            directory: directory.clone(),
            boot_id: boot_id.to_owned(),
            clock,
            local_clock: LocalClock::new(start),
            is_calibrated: false,
            saved,
        };
        if let Some(record) = recorder.observe_time(now) {
            save_record(directory, &record);
        }
        (recorder, start)
    }

    /// Returns the record to save, if the last one is outdated.
    fn observe_time(&mut self, now: Now) -> Option<ClockRecord> {
        self.local_clock.observe_wall_clock(now);
        let record = ClockRecord {
            boot_id: self.boot_id.clone(),
            uptime_ms: self.clock.get_uptime_ms(now),
            accepted_ms: self.local_clock.get_accepted_ms(now),
            has_held_step: self.local_clock.has_held_step(),
        };
        let is_current = self.saved.as_ref().is_some_and(|saved| {
            (&saved.boot_id, saved.has_held_step) == (&record.boot_id, record.has_held_step)
                && (saved.extrapolate_time_ms(&record.boot_id, record.uptime_ms))
                    .is_some_and(|time_ms| time_ms.abs_diff(record.accepted_ms) <= MAX_DRIFT_MS)
        });
        (!is_current).then(|| self.saved.insert(record).clone())
    }

    /// Holds the step that the core finds at its first calibration.
    fn observe_report(&mut self, report: &Report) {
        if let Some(offset_ms) = report.first_calibrated_offset_ms
            && !std::mem::replace(&mut self.is_calibrated, true)
        {
            self.local_clock.hold_initial_lead(offset_ms);
        }
    }

    /// Never completes.
    pub async fn record_changes(mut self, state: &SharedState) {
        loop {
            tokio::time::sleep(OBSERVATION_INTERVAL).await;
            self.observe_report(&state.core.lock().report);
            if let Some(record) = self.observe_time(self.clock.get_now()) {
                let directory = self.directory.clone();
                let _ = tokio::task::spawn_blocking(move || save_record(&directory, &record)).await;
            }
        }
    }
}

/// A validator runs without the record, so a failure is only logged.
fn save_record(directory: &Directory, record: &ClockRecord) {
    let text = serde_json::to_string(record).expect("a record is encodable") + "\n";
    if let Err(error) = directory.replace_file(FILE_NAME, text.as_bytes()) {
        tracing::warn!(%error, "failed to write {FILE_NAME}");
    }
}

#[cfg(test)]
mod tests {
    use delmora_storage::DiskFileSystem;

    use super::*;

    const TIME_MS: u64 = 1_800_000_000_000;
    const DAY_MS: u64 = 86_400_000;

    #[test]
    fn a_start_continues_from_the_accepted_time() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = DiskFileSystem::get_directory(temporary.path()).unwrap();
        let clock = Clock::new();
        for (boot_id, uptime_ms, wall_ms, expected_ms) in [
            ("first", 1_000, TIME_MS, TIME_MS),
            // The wall clock steps while no validator runs.
            ("first", 61_000, TIME_MS + DAY_MS, TIME_MS + 60_000),
            ("first", 62_000, TIME_MS + DAY_MS + 1_000, TIME_MS + 61_000),
            // A reboot during the hold, and a correction.
            ("second", 90_000, TIME_MS + 2 * DAY_MS, TIME_MS + 60_000),
            ("second", 91_000, TIME_MS + 61_500, TIME_MS + 61_000),
            // A long shutdown.
            ("third", 5_000, TIME_MS + DAY_MS, TIME_MS + DAY_MS),
        ] {
            let now = Now {
                monotonic_ms: uptime_ms,
                wall_ms,
            };
            let (_, start) = ClockRecorder::open_at(&directory, boot_id, clock, now);
            assert_eq!(start.wall_ms, expected_ms, "{boot_id} at {uptime_ms} ms");
        }
    }

    #[test]
    fn a_lead_over_the_first_calibration_stays_on_hold_after_a_restart() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = DiskFileSystem::get_directory(temporary.path()).unwrap();
        let clock = Clock::new();
        let now = Now {
            monotonic_ms: 0,
            wall_ms: TIME_MS + DAY_MS,
        };
        let (mut recorder, _) = ClockRecorder::open_at(&directory, "first", clock, now);
        recorder.observe_report(&Report {
            first_calibrated_offset_ms: Some(TIME_MS as i64),
            ..Report::default()
        });
        save_record(&directory, &recorder.observe_time(now).unwrap());
        let (_, start) = ClockRecorder::open_at(&directory, "first", clock, now);
        assert_eq!(start.wall_ms, TIME_MS);
    }
}
