//! Follows a member's statement across validator failures, releasing only what is proved complete.

use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::{
    EvidenceVerifier, HeadProof, StatementFrame, StatementPart, StatementRange, StatementStart,
    StatementVerifier,
};
use delmora_types::size_limits::get_max_finalized_block_bytes;
use delmora_types::{Slot, StatementHead};
use http::StatusCode;

use crate::Error;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::{SLOT_TOLERANCE, STATEMENT_TIMEOUT};
use crate::frame_stream::{Follower, FrameStream, Link, Part, PartReader};
use crate::old_receipts::confirm_old_proof;
use crate::pool::{Pool, Tip};

/// Entries without a proof are confirmed after this much memory, or after two blocks if that is more.
const MAX_UNCONFIRMED_BYTES: usize = 32 << 20;
/// A frame may have this size, or that of a block with its results if that is more.
const MIN_FRAME_LIMIT_BYTES: usize = 4 << 20;
/// After a range, a step for each slot with transfers leads to the next proof.
const MAX_STEP_COUNT: usize = 10_000;

/// Yields the verified parts of a statement in order, with no gap or repeat.
pub struct StatementFollower {
    follower: Follower<StatementReader>,
}

impl StatementFollower {
    pub(crate) fn new(pool: Arc<Pool>, range: StatementRange) -> Self {
        Self {
            follower: Follower::new(pool, StatementVerifier::new(range), range.from, range.to),
        }
    }

    /// Returns the next part, or `None` after the last slot of the range. While the member has no
    /// transfers, an empty part arrives about every second. It is cancel safe: the next call
    /// continues the same wait, with its timeouts.
    ///
    /// # Errors
    /// [`Error::Unavailable`] after `read_timeout` without progress, also in a halt. Calling again resumes.
    pub async fn next_part(&mut self) -> Result<Option<StatementPart>, Error> {
        self.follower.next_item().await
    }
}

struct StatementReader {
    link: Arc<Link>,
    verifier: StatementVerifier,
    stream: Option<FrameStream>,
    step_count: usize,
}

impl PartReader for StatementReader {
    type Cursor = StatementVerifier;
    type Item = StatementPart;

    const FIRST_TIMEOUT: Duration = STATEMENT_TIMEOUT;
    const PROOF_INTERVAL: Duration = Duration::from_millis(900);

    fn new(link: Arc<Link>, mut verifier: StatementVerifier) -> Self {
        verifier.restart_stream();
        Self {
            link,
            verifier,
            stream: None,
            step_count: 0,
        }
    }

    async fn read_part(&mut self) -> Result<Part<Self>, RequestError> {
        let mut confirmed_bytes = 0;
        loop {
            let frame = self.read_frame().await?;
            if let StatementFrame::Start(start) = &frame {
                (self.link).record_proved_timestamp(start.slot_proof.header.timestamp_ms);
            }
            // Old slots have a proof only every 64 slots, so a large member's part can exceed the limit.
            let unproved_bytes = self.verifier.get_unproved_bytes();
            if unproved_bytes - confirmed_bytes > self.get_max_bytes()
                && let StatementFrame::Entries(entries) = &frame
            {
                self.confirm_received_head(entries.slot).await?;
                confirmed_bytes = unproved_bytes;
            }
            let entries_slot = match &frame {
                StatementFrame::Entries(entries) => Some(entries.slot),
                _ => None,
            };
            let part = self.accept_frame(frame)?;
            if entries_slot.is_some() || part.is_some() {
                *self.link.unproved_head.lock() =
                    entries_slot.zip(self.verifier.get_received_head());
            }
            if let Some(part) = part {
                let (pool, endpoint) = (&self.link.pool, self.link.endpoint);
                // The last part can have its head proved by a later slot than its end.
                for frame in &part.frames {
                    if let StatementFrame::Start(StatementStart { slot_proof, .. })
                    | StatementFrame::Proof(HeadProof { slot_proof, .. })
                    | StatementFrame::End(slot_proof) = frame
                    {
                        pool.check_known_signers(slot_proof.header.slot)?;
                        confirm_old_proof(pool, endpoint, slot_proof).await?;
                    }
                }
                return Ok(Part {
                    tip: Tip::from(&part.last_slot_proof.header),
                    item: part,
                    cursor: self.verifier.clone(),
                    is_last: self.verifier.is_complete(),
                });
            }
        }
    }

    async fn is_disputed(
        link: Arc<Link>,
        verifier: StatementVerifier,
        witness: EndpointIndex,
    ) -> bool {
        let Some((slot, head)) = *link.unproved_head.lock() else {
            return false;
        };
        let range = StatementRange {
            from: slot.next(),
            to: Some(slot.next()),
            ..verifier.get_remaining_range()
        };
        let link = Link::new(link.pool.clone(), witness);
        let mut reader = Self::new(link.clone(), StatementVerifier::new(range));
        // The witness has no start frame after a slot that does not exist.
        let lacks_slot = async {
            let result = link.get_connection().get_finalized_slot().await;
            result.is_ok_and(|finalized_slot| finalized_slot + SLOT_TOLERANCE < slot)
        };
        tokio::select! {
            Ok(StatementFrame::Start(start)) = reader.read_frame() => start.head != head,
            true = lacks_slot => true,
            else => false,
        }
    }

    fn convert_refusal(error: &RequestError) -> Option<Error> {
        match error {
            RequestError::Http {
                status: StatusCode::NOT_FOUND,
                detail,
            } => Some(Error::NoStatement {
                reason: detail.escape_debug().to_string(),
            }),
            _ => None,
        }
    }
}

impl StatementReader {
    fn get_max_bytes(&self) -> usize {
        MAX_UNCONFIRMED_BYTES.max(2 * self.link.pool.verifier.get_highest_max_block_bytes())
    }

    /// Returns the next frame, whose slot proof is verified.
    async fn read_frame(&mut self) -> Result<StatementFrame, RequestError> {
        let StatementRange { member, from, to } = self.verifier.get_remaining_range();
        let link = &self.link;
        link.pool.update_if_outdated(link.endpoint).await?;
        let stream = match &mut self.stream {
            Some(stream) => stream,
            None => {
                let to = to.map(|slot| format!("&to={slot}")).unwrap_or_default();
                let path = format!("/v1/members/{member}/statement?from={from}{to}");
                (self.stream).insert(link.open_stream(link.get_connection(), &path).await?)
            }
        };
        let proof_verifier = &link.pool.verifier;
        let max_bytes = get_max_finalized_block_bytes(proof_verifier.get_highest_max_block_bytes());
        let mut frame: StatementFrame = stream
            .read_item(max_bytes.max(MIN_FRAME_LIMIT_BYTES))
            .await?;
        // A saved statement is complete only for the times after the slot of this proof.
        if let StatementFrame::Start(start) = &frame
            && start.slot_proof.header.slot >= from
            && from.saturating_sub(1)
                > (proof_verifier.get_configuration()).get_last_version_1_slot()
        {
            return Err(RequestError::Invalid(format!(
                "the start frame does not prove the slot before {from}"
            )));
        }
        if let StatementFrame::Start(StatementStart { slot_proof, .. })
        | StatementFrame::Proof(HeadProof { slot_proof, .. })
        | StatementFrame::End(slot_proof) = &mut frame
        {
            proof_verifier
                .accept_slot_proof(slot_proof)
                .map_err(RequestError::from_invalid)?;
        }
        Ok(frame)
    }

    fn accept_frame(
        &mut self,
        frame: StatementFrame,
    ) -> Result<Option<StatementPart>, RequestError> {
        self.step_count += usize::from(matches!(frame, StatementFrame::Step(_)));
        if self.step_count > MAX_STEP_COUNT {
            return Err(RequestError::Invalid(format!(
                "no proof follows within {MAX_STEP_COUNT} steps after the range"
            )));
        }
        (self.verifier.accept_frame(frame, &*self.link.pool.verifier))
            .map_err(RequestError::from_invalid)
    }

    /// Proves the frames before `slot` by the statement of that slot alone, which has only hashes of the later ones.
    async fn confirm_received_head(&mut self, slot: Slot) -> Result<(), RequestError> {
        let range = StatementRange {
            from: slot,
            to: Some(slot),
            ..self.verifier.get_remaining_range()
        };
        let mut reader = Self::new(self.link.clone(), StatementVerifier::new(range));
        let mut proved_head = None::<StatementHead>;
        while !reader.verifier.is_complete() {
            let frame = reader.read_frame().await?;
            reader.accept_frame(frame)?;
            proved_head = proved_head.or(reader.verifier.get_received_head());
        }
        match proved_head == self.verifier.get_received_head() {
            true => Ok(()),
            false => Err(RequestError::Invalid(format!(
                "a transfer before slot {slot} is invented, omitted or altered"
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use delmora_types::clock::get_unix_time_ms;
    use delmora_types::{MemberId, TransferBody};

    use super::*;
    use crate::mock::{Behavior, MockNetwork};
    use crate::{ClientConfig, ProofVerifier, generate_transfer_id};

    /// KB930.
    #[tokio::test]
    async fn a_witness_disputes_only_entries_that_are_false_or_beyond_its_chain() {
        let network = MockNetwork::start(4).await;
        let (keys, member) = (&network.keys, MemberId(1));
        let body = TransferBody {
            id: generate_transfer_id(),
            creditor_member: member,
            amount_minor: 1,
            currency: "EUR".into(),
            expires_at_ms: get_unix_time_ms() + 600_000,
            ..TransferBody::default()
        };
        let transfer = body.sign(
            &keys.genesis.get_network_id(),
            &keys.member_keys[0].secret_key,
        );
        network.wait_for_block(Slot(4)).await;
        network.finalize_transfers(&[transfer.unwrap()]).await;
        let verifier = Arc::new(ProofVerifier::new(keys.genesis.clone()));
        let pool = Pool::new(&ClientConfig::new(network.endpoints.clone()), verifier);
        let (pool, from, to) = (Arc::new(pool.unwrap()), Slot(1), None);
        let cursor = StatementVerifier::new(StatementRange { member, from, to });
        for (behaviors, expected) in [
            ([Behavior::SparseProofs, Behavior::Honest], false),
            ([Behavior::UnprovedFalseAmounts, Behavior::Honest], true),
            ([Behavior::SparseProofs, Behavior::CutOff(Slot(1))], true),
        ] {
            (0..2).for_each(|index| network.set_behavior(index, behaviors[index]));
            let link = Link::new(pool.clone(), 0);
            let mut reader = StatementReader::new(link.clone(), cursor.clone());
            let wait_for_entries = async {
                while link.unproved_head.lock().is_none() {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            };
            tokio::select! {
                _ = reader.read_part() => panic!("the stream has no proof"),
                () = wait_for_entries => {}
            }
            let is_disputed = StatementReader::is_disputed(link, cursor.clone(), 1).await;
            assert_eq!(is_disputed, expected, "{behaviors:?}");
        }
    }
}
