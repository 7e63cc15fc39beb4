//! The statement stream of one mock validator, with a proof for every slot.

use std::sync::Arc;

use bytes::Bytes;
use delmora_types::api::{
    HeadProof, StatementFrame, StatementRange, StatementSlot, StatementStart, encode_frame,
};
use delmora_types::{
    Assertion, BodyLocation, CoverageCertificate, CoverageClaim, MemberId, Signature, Slot,
    StatementHead, build_attestation_message,
};
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;

use super::validator::{Behavior, Body, Validator};

impl Validator {
    pub fn stream_statement(self: Arc<Self>, range: StatementRange) -> Body {
        let encode_slot = move |slot| {
            let validator = self.clone();
            async move {
                let frames = validator.build_statement_frames(range, Slot(slot)).await;
                Ok(Frame::data(Bytes::from_iter(
                    frames.iter().flat_map(encode_frame),
                )))
            }
        };
        let slots = range.from.0..=range.to.map_or(u64::MAX, |to| to.0);
        StreamBody::new(stream::iter(slots).then(encode_slot)).boxed_unsync()
    }

    /// Answers a request for the coverage of member 0.
    pub fn attest_coverage(
        &self,
        [first_id_ms, after, to]: [u64; 3],
        behavior: Behavior,
    ) -> Option<CoverageCertificate> {
        let (state, keys) = (
            self.chain.state.lock().ledger.state.clone(),
            &self.chain.keys,
        );
        let covered_ms = state
            .get_absence_rules()?
            .find_first_covered_ms(MemberId(0))?;
        let read_slot = |slot| {
            let finalized = self.chain.get_block(slot).ok_or(())?;
            Ok::<_, ()>((finalized.link, finalized.block.get_header().timestamp_ms))
        };
        let mut claim = CoverageClaim {
            member: MemberId(0),
            first_id_ms: first_id_ms.max(covered_ms),
            after_slot: Slot(after),
            last_slot: Slot(to),
            chain_hash: read_slot(Slot(to)).ok()?.0.chain_hash,
        };
        if claim.check_chain(&keys.genesis, &state, read_slot) != Ok(true) {
            return None;
        }
        let signer_count = match behavior {
            Behavior::UnprovedCoverage { is_minority: true } => keys.genesis.get_max_faults() + 1,
            _ => keys.genesis.get_quorum(),
        };
        let digest = Assertion::Coverage(claim).compute_digest();
        let message = build_attestation_message(&keys.genesis.get_network_id(), &digest);
        if behavior == (Behavior::UnprovedCoverage { is_minority: false }) {
            claim.first_id_ms -= 1;
        }
        let signatures = keys.sign_message(&message, signer_count);
        Some(CoverageCertificate { claim, signatures })
    }

    async fn build_statement_frames(
        &self,
        range: StatementRange,
        slot: Slot,
    ) -> Vec<StatementFrame> {
        let (block, behavior) = self.wait_for_block(slot).await;
        let behavior = match behavior {
            Behavior::SparseProofs | Behavior::UnprovedFalseAmounts if range.to == Some(slot) => {
                Behavior::Honest
            }
            behavior => behavior,
        };
        let build_proof = |slot: Slot| {
            let index = slot.0.checked_sub(1)? as usize;
            self.chain.state.lock().statement_trees[index].build_proof(range.member)
        };
        let head =
            build_proof(slot.saturating_sub(1)).map_or(StatementHead::EMPTY, |proof| proof.0);
        let (slot_proof, mut frames) = (self.chain.keys.prove_slot(&block), Vec::new());
        if slot == range.from {
            let (previous, _) = self
                .wait_for_block(slot.saturating_sub(1).max(Slot(1)))
                .await;
            let slot_proof = match behavior {
                Behavior::LateStartProofs => slot_proof.clone(),
                _ => self.chain.keys.prove_slot(&previous),
            };
            frames.push(StatementFrame::Start(StatementStart {
                version: StatementStart::VERSION,
                range,
                head,
                slot_proof,
            }));
        }
        if let Some(mut entries) =
            StatementSlot::from_block(&block, &BodyLocation::list_all(&block), range.member)
        {
            entries.first_number = head.count + 1;
            if matches!(
                behavior,
                Behavior::FalseAmounts | Behavior::UnprovedFalseAmounts
            ) {
                let mut body = entries.transfers[0].to_body();
                body.amount_minor += 1;
                let transfer = body
                    .with_signature(Signature([0; 64]))
                    .expect("the body is valid");
                entries.transfers[0] = transfer.as_ref().into();
            }
            match behavior {
                Behavior::OmittedBlocks if slot.0.is_multiple_of(3) => {}
                Behavior::WithheldEntries => {
                    frames.push(StatementFrame::Step(entries.compute_step()))
                }
                _ => frames.push(StatementFrame::Entries(entries)),
            }
        }
        let has_proof = !matches!(
            behavior,
            Behavior::WithheldProofs | Behavior::SparseProofs | Behavior::UnprovedFalseAmounts
        );
        if let Some((_, path)) = build_proof(slot).filter(|_| has_proof) {
            let forged = (behavior == Behavior::ForgedHeadProofs)
                .then(|| self.get_block(slot, Behavior::FalseConfigurations));
            let slot_proof = (forged.flatten()).map_or_else(
                || slot_proof.clone(),
                |block| self.chain.keys.prove_slot(&block),
            );
            frames.push(StatementFrame::Proof(HeadProof { path, slot_proof }));
        }
        frames.extend((range.to == Some(slot)).then_some(StatementFrame::End(slot_proof)));
        frames
    }
}
