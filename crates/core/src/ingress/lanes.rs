//! Decoding and scheduling on each lane (D8). A message is charged by its size before it is
//! decoded: its signatures, hashes and lookups all grow with that size, whatever its type.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use delmora_types::{Parameters, ValidatorIndex};
use strum::VariantArray;

use super::rejection::Rejection;
use crate::fair_share::FairQueue;
use crate::message::{Item, MAX_BATCH_BYTES, MessageKind};
use crate::{Lane, Membership, Message};

/// At most 16,000 signatures, or 2,000 small messages.
const CONSENSUS_BYTES_PER_SECOND: usize = 1 << 20;
const CONSENSUS_OVERHEAD_BYTES: usize = 512;
/// Only the 24 peers of a region relay, so the baseline of D8 does not cover them. While the chain is
/// behind, they deliver the whole credit (D7) about twice a second, which is twice its capacity.
const BATCH_CHAIN_CAPACITIES: usize = 4;
const MIN_BATCH_BYTES_PER_SECOND: usize = 8 << 20;
/// Two signatures, so that the lane admits 4,000 small batches a second by default.
const BATCH_OVERHEAD_BYTES: usize = 2 * SIGNATURE_OVERHEAD_BYTES;
/// A requested reply is charged only the overhead, so this admits 2,000 of those.
const SYNC_BYTES_PER_SECOND: usize = 8 << 20;
/// One signature costs as much as receiving and hashing this many bytes.
const SIGNATURE_OVERHEAD_BYTES: usize = 4 << 10;

/// The unanswered requests to each peer, for each lane. The thread that sends shares it with those that receive.
pub struct ReplyCredits(Vec<[AtomicU8; Lane::ALL.len()]>);

impl Default for ReplyCredits {
    fn default() -> Self {
        Self((0..=u16::MAX).map(|_| Default::default()).collect())
    }
}

impl ReplyCredits {
    /// Call before sending `message`.
    pub fn record_message(&self, recipients: &[ValidatorIndex], message: &Message) {
        let (lane, reply_count) = match message {
            Message::SyncRequest(_) => (Lane::Sync, 1),
            Message::Request { items, .. } => {
                let batches = items.iter().filter(|item| matches!(item, Item::Batch(_)));
                (Lane::Batch, batches.count().try_into().unwrap_or(u8::MAX))
            }
            _ => return,
        };
        for peer in recipients {
            let credit = &self.0[peer.to_usize()][lane as usize];
            credit.update(Relaxed, Relaxed, |count| count.saturating_add(reply_count));
        }
    }

    /// Returns what `peer` is charged for a message of `byte_count` bytes, and uses up a credit if
    /// one applies.
    pub fn take_charge_bytes(&self, lane: Lane, peer: ValidatorIndex, byte_count: usize) -> usize {
        let credit = &self.0[peer.to_usize()][lane as usize];
        match credit.try_update(Relaxed, Relaxed, |count| count.checked_sub(1)) {
            Ok(_) if lane == Lane::Batch => byte_count.saturating_sub(MAX_BATCH_BYTES),
            Ok(_) => 0,
            Err(_) => byte_count,
        }
    }
}

impl Lane {
    /// Returns the queue for this lane's received messages. The `f` heaviest peers share a fixed
    /// rate beyond the usage of the next, so a load that an honest peer shares is never limited.
    pub fn create_queue<T>(self, membership: &Membership) -> FairQueue<T> {
        let mut queue = FairQueue::new(match self {
            Self::Consensus => CONSENSUS_OVERHEAD_BYTES,
            Self::Batch => BATCH_OVERHEAD_BYTES,
            Self::Sync => SIGNATURE_OVERHEAD_BYTES,
        });
        self.configure_queue(&mut queue, membership);
        queue
    }

    pub(crate) fn get_bytes_per_second(self, parameters: &Parameters) -> usize {
        let capacity = parameters.get_capacity_bytes_per_second();
        match self {
            Self::Consensus => CONSENSUS_BYTES_PER_SECOND,
            Self::Batch => (BATCH_CHAIN_CAPACITIES * capacity).max(MIN_BATCH_BYTES_PER_SECOND),
            Self::Sync => SYNC_BYTES_PER_SECOND,
        }
    }

    /// Adapts a queue of this lane to a changed `membership`.
    pub fn configure_queue<T>(self, queue: &mut FairQueue<T>, membership: &Membership) {
        let current = membership.get_current();
        queue.share.bytes_per_second = self.get_bytes_per_second(current.get_parameters());
        let scheduled = membership
            .get_window()
            .iter()
            .filter(|committee| committee.get_number() > current.get_number());
        queue.share.sets = scheduled
            .chain([current])
            .map(|committee| {
                (
                    committee.iter_validators().collect(),
                    committee.get_max_faults(),
                )
            })
            .collect();
        queue.share.sets.dedup();
    }

    /// Decodes a payload that arrived on this lane.
    pub fn decode_message(self, payload: &[u8]) -> Result<Message, Rejection> {
        const INVALID_ENCODING: Rejection = Rejection::Malformed("invalid encoding");
        let tag = usize::from(*payload.first().ok_or(INVALID_ENCODING)?);
        let kind = MessageKind::VARIANTS
            .get(tag)
            .ok_or(Rejection::UnknownType)?;
        if kind.get_lane() != self {
            return Err(Rejection::Malformed("the message belongs to another lane"));
        }
        if payload.len() > kind.get_max_bytes().unwrap_or(usize::MAX) {
            return Err(Rejection::Malformed(
                "the message exceeds the limit of its type",
            ));
        }
        borsh::from_slice(payload).map_err(|_| INVALID_ENCODING)
    }
}

#[cfg(test)]
mod tests {
    use delmora_types::Slot;

    use super::*;
    use crate::message::{SyncContent, SyncRequest};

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
    fn each_sync_request_exempts_one_reply_of_its_recipient() {
        let (credits, [asked, other]) = (ReplyCredits::default(), [0, 1].map(ValidatorIndex));
        let request = SyncRequest {
            id: 0,
            content: SyncContent::State,
            last: Slot(1),
            slot_count: 1,
        };
        credits.record_message(&[asked], &Message::SyncRequest(request));
        let arrivals = [
            (Lane::Batch, asked),
            (Lane::Sync, other),
            (Lane::Sync, asked),
            (Lane::Sync, asked),
        ];
        assert_eq!(
            arrivals.map(|(lane, peer)| credits.take_charge_bytes(lane, peer, 9)),
            [9, 9, 0, 9]
        );
    }

    #[test]
    fn a_type_of_a_later_release_is_no_misbehavior() {
        let rejection = Lane::Consensus.decode_message(&[255, 1]).unwrap_err();
        assert!(!rejection.is_misbehavior());
    }
}
