//! The peers that the network links with. They change with the configuration (G5).

use delmora_types::governance::Participant;
use delmora_types::{Genesis, Hash, ValidatorIndex};

use crate::get_max_message_bytes;

/// A member's statement head and its entry in the configuration.
const STATE_BYTES_PER_MEMBER: usize = 128;
/// A share and a third of a commitment in each dealing of a key generation, and a revealed share.
const STATE_BYTES_PER_VALIDATOR_PAIR: usize = 64;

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
    pub max_block_bytes: usize,
    pub member_count: usize,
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
            member_count: genesis.get_members().len(),
        }
    }

    /// State sync sends a block with the whole chain state in one message.
    pub(crate) fn get_max_message_bytes(&self) -> usize {
        let validator_count = self.peers.iter().filter(|peer| peer.is_dialed).count();
        let state_bytes = self.member_count * STATE_BYTES_PER_MEMBER
            + validator_count.pow(2) * STATE_BYTES_PER_VALIDATOR_PAIR;
        get_max_message_bytes(self.max_block_bytes)
            .max(self.max_block_bytes + get_max_message_bytes(state_bytes))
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
