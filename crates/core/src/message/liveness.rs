//! The messages of the failure detector (L7). They are unsigned hints, which change only timing and routing.

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::ValidatorIndex;

/// A message of the failure detector. A probe is a status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Liveness {
    Heartbeat(Heartbeat),
    /// The recipient is no longer a watcher of the sender.
    Unwatch,
    /// A heartbeat of this validator is overdue at the sender.
    Alarm(ValidatorIndex),
    /// Replaces the sender's last one, and expires after two status periods.
    Health(Health),
    /// The sender has received the large batch with this tag, which the recipient asked it to relay (D2).
    Acknowledgement(u32),
}

/// Asks the recipient to watch the sender.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// The sender sends the recipient a message at least this often.
    pub interval_ms: u16,
    /// The typical duration of an fsync at the sender or near it, with which the recipient compares its own.
    pub sync_ms: u16,
    /// The same for the share of the time in which its busiest thread works.
    pub busy_percent: u8,
}

/// What a validator has observed of itself and of the recipient. All is false by default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Health {
    /// The sender does not hear a quorum, or a quorum does not hear it.
    pub is_isolated: bool,
    /// The sender's fsyncs are slow, so it declines to lead.
    pub is_disk_slow: bool,
    /// The sender executes its certified blocks late, so it declines to lead and to relay.
    pub is_lagging: bool,
    /// The sender is short of CPU time, so batches wait in its queues. It declines to relay and to serve them.
    pub is_overloaded: bool,
    /// The recipient has not answered the sender's probe.
    pub is_recipient_silent: bool,
}
