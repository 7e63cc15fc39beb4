//! The values that enter and leave the network.

use bytes::Bytes;
use delmora_types::ValidatorIndex;

use crate::{Payload, Permit};

/// The memory charged for a queued message in addition to its payload.
pub(crate) const MESSAGE_OVERHEAD_BYTES: usize = 128;

/// A traffic class with its own connection, send queue and receive window per peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Proposals, votes, certificates and statuses.
    Consensus,
    /// Live batches.
    Batch,
    /// Catch-up traffic.
    Sync,
}

impl Lane {
    /// All lanes, in priority order.
    pub const ALL: [Lane; 3] = [Lane::Consensus, Lane::Batch, Lane::Sync];

    /// Returns the name used in metric labels and in the ALPN identifier.
    pub fn as_str(self) -> &'static str {
        match self {
            Lane::Consensus => "consensus",
            Lane::Batch => "batch",
            Lane::Sync => "sync",
        }
    }
}

/// A message to send. Its recipients share one copy of the payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outgoing {
    /// The local validator is skipped.
    pub recipients: Vec<ValidatorIndex>,
    pub lane: Lane,
    pub payload: Bytes,
}

/// A notification from the network thread.
#[derive(Debug)]
pub enum Event {
    /// A message from an authenticated peer. Keep `permit` until the message is processed.
    Message {
        peer: ValidatorIndex,
        lane: Lane,
        payload: Payload,
        permit: Permit,
    },
    /// `peer` is connected and accepts messages, but earlier ones may have been lost: send it the
    /// current state (R5).
    Reset { peer: ValidatorIndex },
    /// The consensus lane to `peer` is down. Messages for it are dropped until the next `Reset`.
    Disconnected { peer: ValidatorIndex },
}
