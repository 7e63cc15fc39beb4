//! The first message in each direction of a connection, which reveals two processes with one key.

use std::io;
use std::time::{Duration, Instant};

/// A duplicate key is reported for this long after its latest evidence.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(30);
/// A delayed connection of a restarted peer's old process causes two returns on each lane.
const MAX_RESTART_RETURN_COUNT: u32 = 2 * crate::Lane::ALL.len() as u32;

/// States that the sender decodes padding and keepalive frames, as every release from 0.4.0 on does.
const CAPABILITIES: [u8; 2] = [1, 1];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Greeting {
    /// Random, and different at every start of the sender.
    pub process_id: u64,
    /// The sender sees two processes with the recipient's key.
    pub is_recipient_duplicated: bool,
}

impl Greeting {
    pub fn to_bytes(self) -> Vec<u8> {
        let flag = [u8::from(self.is_recipient_duplicated)];
        [&self.process_id.to_be_bytes()[..], &flag, &CAPABILITIES].concat()
    }

    /// Ignores trailing bytes, which are padding or belong to a later version.
    pub fn from_bytes(bytes: &[u8]) -> io::Result<Self> {
        let Some((process_id, [flag, extension @ ..])) = bytes.split_first_chunk() else {
            let message = format!("greeting has {} bytes, expected at least 9", bytes.len());
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        };
        if !extension.starts_with(&CAPABILITIES) {
            let message = "the peer runs a release before 0.4.0; upgrade it";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(Self {
            process_id: u64::from_be_bytes(*process_id),
            is_recipient_duplicated: *flag != 0,
        })
    }
}

/// The greetings of one peer. After a restart the old process never returns, whereas two processes
/// with one key keep replacing each other's connections.
#[derive(Clone, Debug, Default)]
pub(crate) struct GreetingHistory {
    /// The current process, then the one that it replaced.
    process_ids: [Option<u64>; 2],
    return_count: u32,
    returned_at: Option<Instant>,
    own_key_reported_at: Option<Instant>,
}

fn is_recent(time: Option<Instant>, now: Instant) -> bool {
    time.is_some_and(|time| now < time + EVIDENCE_LIFETIME)
}

impl GreetingHistory {
    pub fn record_greeting(&mut self, greeting: Greeting, now: Instant) {
        if greeting.is_recipient_duplicated {
            self.own_key_reported_at = Some(now);
        }
        let ([current_id, replaced_id], id) = (self.process_ids, Some(greeting.process_id));
        if id == replaced_id {
            if !is_recent(self.returned_at.replace(now), now) {
                self.return_count = 0;
            }
            self.return_count = self.return_count.saturating_add(1);
        }
        if id != current_id {
            self.process_ids = [id, current_id];
        }
    }

    pub fn is_peer_duplicated(&self, now: Instant) -> bool {
        self.return_count > MAX_RESTART_RETURN_COUNT && is_recent(self.returned_at, now)
    }

    pub fn is_own_key_reported(&self, now: Instant) -> bool {
        is_recent(self.own_key_reported_at, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_history(process_ids: impl Iterator<Item = u64>, now: Instant) -> GreetingHistory {
        let mut history = GreetingHistory::default();
        for process_id in process_ids {
            let greeting = Greeting {
                process_id,
                is_recipient_duplicated: false,
            };
            history.record_greeting(greeting, now);
        }
        history
    }

    #[test]
    fn only_greetings_from_release_0_4_0_on_are_accepted() {
        let current = b"process1\0\x01\x01";
        assert_eq!(Greeting::from_bytes(current).unwrap().to_bytes(), current);
        for older in [&current[..9], &current[..10], &vec![0; 131_068]] {
            let error = Greeting::from_bytes(older).unwrap_err();
            assert!(error.to_string().contains("before 0.4.0"), "{error}");
        }
    }

    #[test]
    fn alternating_processes_are_duplicates_and_restarts_are_not() {
        let now = Instant::now();
        assert!(!build_history(0..100, now).is_peer_duplicated(now));
        let delayed_lanes = [1, 2, 1, 2, 1, 2, 1, 2].into_iter();
        assert!(!build_history(delayed_lanes, now).is_peer_duplicated(now));
        let history = build_history((0..9).map(|index| index % 2), now);
        assert!(history.is_peer_duplicated(now));
        assert!(!history.is_peer_duplicated(now + EVIDENCE_LIFETIME));
    }
}
