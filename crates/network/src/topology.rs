//! The peers that the network links with. They change with the configuration (G5).

use delmora_types::governance::Participant;
use delmora_types::size_limits::MessageLimits;
use delmora_types::{Genesis, Hash, ValidatorIndex};

use crate::{Lane, budgets};

/// One validator that may connect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub identity: Participant,
    /// Otherwise its connections are only accepted.
    pub is_dialed: bool,
}

/// The local validator's index and peers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topology {
    /// Never changes.
    pub network_id: Hash,
    /// Never changes.
    pub own_index: ValidatorIndex,
    /// In index order. It may include the local validator.
    pub peers: Vec<Peer>,
    /// Sizes the queues and the memory budgets.
    pub max_block_bytes: usize,
    /// A longer message is not sent, and closes the connection on which it arrives.
    pub message_limits: MessageLimits,
}

impl Topology {
    /// Returns the topology before any change of the configuration.
    pub fn from_genesis(genesis: &Genesis, own_index: ValidatorIndex) -> Self {
        let peers = genesis.get_validators().iter().map(|validator| Peer {
            identity: validator.into(),
            is_dialed: true,
        });
        Self {
            network_id: genesis.get_network_id(),
            own_index,
            peers: peers.collect(),
            max_block_bytes: genesis.get_parameters().max_block_bytes,
            message_limits: MessageLimits::from_configuration(genesis),
        }
    }

    pub(crate) fn get_max_message_bytes(&self, lane: Lane) -> usize {
        self.message_limits.get_max_bytes(lane == Lane::Sync)
    }

    /// Returns the capacity of a send queue of live messages: three blocks, or the longest message.
    pub(crate) fn get_send_queue_bytes(&self) -> usize {
        budgets::get_send_queue_bytes(self.max_block_bytes)
            .max(self.message_limits.max_sync_bytes + (64 << 10))
    }

    /// Returns the length of a table by validator index.
    pub(crate) fn get_index_count(&self) -> usize {
        let indexes = self.peers.iter().map(|peer| peer.identity.index);
        indexes.fold(self.own_index, Ord::max).to_usize() + 1
    }

    pub(crate) fn find_peer(&self, index: ValidatorIndex) -> Option<&Peer> {
        let position = self
            .peers
            .binary_search_by_key(&index, |peer| peer.identity.index);
        Some(&self.peers[position.ok()?])
    }
}
