//! Decoding and scheduling on each lane (D8). A message is charged by its size before it is
//! decoded: its signatures, hashes and lookups all grow with that size, whatever its type.

use delmora_types::Genesis;
use strum::EnumCount;

use super::Rejection;
use crate::fair_share::{FairQueue, FairShare};
use crate::{Lane, Message};

/// At most 16,000 signatures, or 2,000 small messages.
const CONSENSUS_BYTES_PER_SECOND: usize = 1 << 20;
const CONSENSUS_OVERHEAD_BYTES: usize = 512;
/// One relay may deliver all that the chain holds, while another peer answers requests.
const BATCH_CHAIN_CAPACITIES: usize = 2;
const MIN_BATCH_BYTES_PER_SECOND: usize = 4 << 20;
/// A 1 Gbit/s link.
const SYNC_BYTES_PER_SECOND: usize = 128 << 20;
/// One signature costs as much as receiving and hashing this many bytes.
const SIGNATURE_OVERHEAD_BYTES: usize = 4 << 10;

impl Lane {
    /// Returns the queue for this lane's received messages. The `f` heaviest peers share a fixed
    /// rate beyond the usage of the next, so a load that an honest peer shares is never limited.
    pub fn create_queue<T>(self, genesis: &Genesis) -> FairQueue<T> {
        let parameters = genesis.get_parameters();
        let capacity = parameters.max_block_bytes * 1_000 / parameters.slot_interval_ms as usize;
        let (bytes_per_second, overhead_bytes) = match self {
            Self::Consensus => (CONSENSUS_BYTES_PER_SECOND, CONSENSUS_OVERHEAD_BYTES),
            Self::Batch => (
                (BATCH_CHAIN_CAPACITIES * capacity).max(MIN_BATCH_BYTES_PER_SECOND),
                SIGNATURE_OVERHEAD_BYTES,
            ),
            Self::Sync => (SYNC_BYTES_PER_SECOND, SIGNATURE_OVERHEAD_BYTES),
        };
        let (peer_count, max_faults) = (genesis.get_validator_count(), genesis.get_max_faults());
        FairQueue::new(
            FairShare::new(peer_count, max_faults, bytes_per_second),
            overhead_bytes,
        )
    }

    /// Decodes a payload that arrived on this lane.
    pub fn decode_message(self, payload: &[u8]) -> Result<Message, Rejection> {
        if payload
            .first()
            .is_some_and(|tag| usize::from(*tag) >= Message::COUNT)
        {
            return Err(Rejection::UnknownType);
        }
        let message: Message =
            borsh::from_slice(payload).map_err(|_| Rejection::Malformed("invalid encoding"))?;
        if message.get_lane() != self {
            return Err(Rejection::Malformed("the message belongs to another lane"));
        }
        Ok(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_complete_message_on_its_own_lane() {
        let message = Message::RejoinRequest { nonce: [7; 32] };
        let payload = borsh::to_vec(&message).unwrap();
        assert_eq!(Lane::Consensus.decode_message(&payload), Ok(message));
        let padded = [&payload[..], &[0]].concat();
        let refused: [(Lane, &[u8]); 6] = [
            (Lane::Batch, &payload),
            (Lane::Sync, &payload),
            (Lane::Consensus, &payload[..10]),
            (Lane::Consensus, &padded),
            (Lane::Consensus, &[]),
            (Lane::Sync, &[0]),
        ];
        for (lane, payload) in refused {
            assert!(matches!(
                lane.decode_message(payload),
                Err(Rejection::Malformed(_))
            ));
        }
    }

    #[test]
    fn a_type_of_a_later_release_is_no_misbehavior() {
        let rejection = Lane::Consensus.decode_message(&[255, 1]).unwrap_err();
        assert!(!rejection.is_misbehavior());
    }
}
