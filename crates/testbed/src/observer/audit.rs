//! Reads whole blocks after a run, verifies them and records which generated transfers they hold.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::BytesMut;
use delmora_client::ProofVerifier;
use delmora_types::api::{BINARY_CONTENT_TYPE, BlockStreamItem};
use delmora_types::size_limits::MAX_FRAME_BYTES;
use delmora_types::{FinalizedBlock, Genesis, Outcome};

use super::api::ValidatorApi;
use crate::history::{AuditedBlock, Inclusion, Record, Recorder};
use crate::workload::TransferTag;

const SEGMENT_SLOT_COUNT: u64 = 16;
const SEGMENT_TIMEOUT: Duration = Duration::from_secs(60);

/// Splits `slots` into numbered segments. The numbers do not depend on the bounds of `slots`.
pub(crate) fn iter_segments(
    slots: RangeInclusive<u64>,
) -> impl Iterator<Item = (u64, RangeInclusive<u64>)> {
    let (first, last) = slots.into_inner();
    (first / SEGMENT_SLOT_COUNT..=last / SEGMENT_SLOT_COUNT)
        .map(move |number| {
            let start = number * SEGMENT_SLOT_COUNT;
            (
                number,
                start.max(first)..=(start + (SEGMENT_SLOT_COUNT - 1)).min(last),
            )
        })
        .filter(|(_, segment)| !segment.is_empty())
}

fn list_inclusions(finalized: &FinalizedBlock) -> Vec<Inclusion> {
    let get_group =
        |inclusion: &Inclusion| (inclusion.run_id, inclusion.bank, inclusion.is_applied);
    let extend_range = |range: &mut Inclusion, next: &Inclusion| {
        let is_continuation = get_group(next) == get_group(range)
            && next.first_sequence == range.first_sequence + u64::from(range.transfer_count);
        if is_continuation {
            range.transfer_count += next.transfer_count;
        }
        is_continuation
    };
    let mut inclusions: Vec<Inclusion> = Vec::new();
    for (transfer, outcome) in finalized.iter_outcomes() {
        let Some(tag) = TransferTag::from_transfer(transfer) else {
            continue;
        };
        let next = Inclusion {
            run_id: tag.run_id,
            bank: transfer.get_debtor_member().0,
            is_applied: outcome == Outcome::Applied,
            first_sequence: tag.sequence,
            transfer_count: 1,
        };
        if !(inclusions.last_mut()).is_some_and(|range| extend_range(range, &next)) {
            inclusions.push(next);
        }
    }
    inclusions.sort_unstable_by_key(|inclusion| (get_group(inclusion), inclusion.first_sequence));
    inclusions.dedup_by(|next, range| extend_range(range, next));
    inclusions
}

fn sum_transfer_bytes(finalized: &FinalizedBlock, is_selected: fn(Outcome) -> bool) -> usize {
    let selected = finalized
        .iter_outcomes()
        .filter(|(_, outcome)| is_selected(*outcome));
    selected
        .map(|(transfer, _)| transfer.as_bytes().len())
        .sum()
}

pub(crate) struct Auditor {
    verifier: ProofVerifier,
}

impl Auditor {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            verifier: ProofVerifier::new(genesis.clone()),
        }
    }

    fn audit_block(&self, validator: usize, slot: u64, finalized: &FinalizedBlock) -> AuditedBlock {
        let header = finalized.block.get_header();
        let verify_block = || {
            ensure!(
                header.slot.0 == slot,
                "the block belongs to slot {}",
                header.slot
            );
            Ok(self.verifier.verify_block(finalized)?)
        };
        AuditedBlock {
            validator,
            slot,
            block_hash: finalized.block.get_block_hash().into(),
            parent_chain_hash: finalized.parent_chain_hash.into(),
            chain_hash: finalized.link.chain_hash.into(),
            timestamp_ms: header.timestamp_ms,
            view: finalized.certificate.view.0,
            verification_error: verify_block().err().map(|error| error.to_string()),
            byte_size: finalized.block.get_byte_size(),
            skipped_bytes: sum_transfer_bytes(finalized, |outcome| outcome != Outcome::Applied),
            inclusions: list_inclusions(finalized),
        }
    }

    /// Records the blocks of one segment as `api` serves them.
    pub async fn audit_segment(
        &self,
        api: &ValidatorApi,
        slots: RangeInclusive<u64>,
        recorder: &Recorder,
    ) -> Result<()> {
        let read_blocks = async {
            let mut has_more = true;
            while has_more {
                let page = api
                    .list_proofs(self.verifier.get_configuration().get_number())
                    .await?;
                self.verifier.add_proofs(&page.proofs)?;
                has_more = page.has_more;
            }
            let path = format!("/v1/blocks?from={}&to={}", slots.start(), slots.end());
            let mut response = api.open_stream(&path, BINARY_CONTENT_TYPE).await?;
            let mut buffer = BytesMut::new();
            for slot in slots.clone() {
                let finalized = loop {
                    match BlockStreamItem::decode_next(&mut buffer, MAX_FRAME_BYTES)? {
                        Some(BlockStreamItem::Block(finalized)) => break finalized,
                        Some(BlockStreamItem::Proof(_)) => {}
                        None => buffer.extend_from_slice(
                            &response.chunk().await?.context("the stream ended early")?,
                        ),
                    }
                };
                recorder.append_record(Record::Audited(self.audit_block(
                    api.validator,
                    slot,
                    &finalized,
                )));
                let byte_count =
                    sum_transfer_bytes(&finalized, |outcome| outcome == Outcome::Expired);
                if byte_count > 0 {
                    recorder.append_record(Record::ExpiredIncluded { slot, byte_count });
                }
            }
            anyhow::Ok(())
        };
        let result = tokio::time::timeout(SEGMENT_TIMEOUT, read_blocks).await;
        result
            .unwrap_or_else(|elapsed| Err(elapsed.into()))
            .with_context(|| {
                format!(
                    "cannot read slots {slots:?} from validator {}",
                    api.validator
                )
            })
    }
}

#[cfg(test)]
mod tests {
    use delmora_execution::MemoryLedger;
    use delmora_types::dealer::{DealtNetwork, deal_network};
    use delmora_types::*;

    use super::*;

    /// Returns slot 1 with the generated transfers of `sequences`, signed by `signer_count` validators.
    fn build_block(network: &DealtNetwork, sequences: &[u64], signer_count: u16) -> FinalizedBlock {
        let (genesis, network_id) = (&network.genesis, network.genesis.get_network_id());
        let build_transfer = |&sequence: &u64| {
            let debtor_account = format!("LG{:013x}{sequence:013x}", 9);
            let body = TransferBody {
                id: [sequence as u8; 16],
                amount_minor: 1,
                expires_at_ms: 1,
                currency: "EUR".into(),
                debtor_account,
                ..TransferBody::default()
            };
            body.sign(&network_id, &network.member_keys[0].secret_key)
                .unwrap()
        };
        let batch =
            Batch::from_transfers(&sequences.iter().map(build_transfer).collect::<Vec<_>>())
                .unwrap();
        let manifest = Manifest::new(
            Slot(1),
            ValidatorIndex(0),
            0,
            network_id,
            vec![batch.get_digest()],
        )
        .unwrap();
        let block = Block::new(manifest, vec![batch]).unwrap();
        let (slot, view, block_hash) = (Slot(1), View(0), block.get_block_hash());
        let message = build_commit_message(&network_id, slot, view, &block_hash);
        let signers = (0..signer_count).zip(&network.validator_keys);
        let signatures = signers
            .map(|(index, keys)| (ValidatorIndex(index), keys.sign(&message)))
            .collect();
        let certified = CertifiedBlock {
            block,
            certificate: CommitCertificate {
                slot,
                view,
                block_hash,
                signatures,
            },
        };
        MemoryLedger::new(genesis).append_block(certified)
    }

    fn deal_test_network() -> DealtNetwork {
        let validators: Vec<_> = (1..=4)
            .map(|port| ("region", format!("127.0.0.1:{port}")))
            .collect();
        deal_network(1, delmora_types::Parameters::new(0), &validators, 2).unwrap()
    }

    #[test]
    fn audit_lists_applied_and_skipped_ranges() {
        let network = deal_test_network();
        let audited = Auditor::new(&network.genesis).audit_block(
            0,
            1,
            &build_block(&network, &[1, 0, 2, 5, 1], 3),
        );
        let ranges: Vec<_> = audited
            .inclusions
            .iter()
            .map(|range| (range.is_applied, range.first_sequence, range.transfer_count))
            .collect();
        assert_eq!(ranges, [(false, 1, 1), (true, 0, 3), (true, 5, 1)]);
        assert_eq!(audited.verification_error, None);
        assert_eq!(
            audited.skipped_bytes * 5,
            audited.byte_size - Header::BYTE_SIZE
        );
    }

    #[test]
    fn audit_flags_a_short_certificate_and_a_wrong_slot() {
        let network = deal_test_network();
        let auditor = Auditor::new(&network.genesis);
        assert!(
            auditor
                .audit_block(0, 1, &build_block(&network, &[0], 2))
                .verification_error
                .is_some()
        );
        assert!(
            auditor
                .audit_block(0, 2, &build_block(&network, &[0], 3))
                .verification_error
                .is_some()
        );
    }

    #[test]
    fn segments_cover_the_range_once() {
        assert_eq!(
            iter_segments(15..=33).collect::<Vec<_>>(),
            [(0, 15..=15), (1, 16..=31), (2, 32..=33)]
        );
        assert_eq!(iter_segments(RangeInclusive::new(1, 0)).count(), 0);
    }
}
