//! The traffic classes, and what a message costs in their queues.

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
