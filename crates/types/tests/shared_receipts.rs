//! Receipts that share their proofs, in responses and in files.

mod common;

use common::*;
use delmora_types::api::{PartialResponse, SubmitResponse, TransferResult, TransferStatus};
use delmora_types::{
    FinalizedBlock, MemberId, Outcome, Receipt, ReceiptBuilder, Transfer, TransferBody,
    decode_receipts, encode_receipts,
};
use proptest::prelude::*;

const PROTOCOL_VERSION: u32 = 4;

fn build_pairs(finalized: &FinalizedBlock, indexes: &[usize]) -> Vec<(Transfer, Receipt)> {
    let (transfers, slot_proof) = (
        Vec::from_iter(finalized.block.iter_transfers()),
        NETWORK.prove_slot(finalized),
    );
    let all_paths = ReceiptBuilder::new(finalized).build_all_paths(indexes);
    (indexes.iter().zip(all_paths))
        .map(|(index, paths)| {
            (
                transfers[*index].to_transfer(),
                paths.into_receipt(slot_proof.clone()),
            )
        })
        .collect()
}

fn build_response(pairs: &[(Transfer, Receipt)], has_transfers: bool) -> SubmitResponse {
    let build_result = |(transfer, receipt): &(Transfer, Receipt)| TransferResult {
        slot: Some(receipt.header.slot),
        receipt: Some(receipt.clone()),
        transfer: has_transfers.then(|| transfer.clone()),
        ..TransferResult::new(transfer.as_ref().get_key(), TransferStatus::Finalized)
    };
    SubmitResponse {
        results: pairs.iter().map(build_result).collect(),
    }
}

/// Returns bodies that take 200 bytes with a signature.
fn build_bodies(count: u128) -> Vec<TransferBody> {
    let build_body = |id: u128| TransferBody {
        id: id.to_be_bytes(),
        creditor_member: MemberId(1),
        currency: "EUR".into(),
        expires_at_ms: GENESIS_TIME_MS + 60_000,
        remittance: "r".repeat(200 - Transfer::MIN_BYTE_SIZE),
        ..TransferBody::default()
    };
    (0..count).map(build_body).collect()
}

fn sign_bodies(bodies: &[TransferBody], bundle_size: usize) -> Vec<Transfer> {
    let (network_id, key) = (
        NETWORK.genesis.get_network_id(),
        &NETWORK.member_keys[0].secret_key,
    );
    (bodies.chunks(bundle_size))
        .flat_map(|bodies| TransferBody::sign_all(bodies, &network_id, key).unwrap())
        .collect()
}

#[test]
fn a_backlog_costs_under_300_bytes_a_transfer_in_responses_and_files() {
    for bundle_size in [1, 128] {
        let transfers = sign_bodies(&build_bodies(3000), bundle_size);
        // The second batch repeats half of the first, so its outcome proof is long.
        let batches = [transfers[..1000].to_vec(), transfers[500..].to_vec()];
        let finalized = Ledger::from_genesis().append_block(GENESIS_TIME_MS, &batches);
        let pairs = build_pairs(&finalized, &Vec::from_iter(2000..3000));
        let submission_bytes = build_response(&pairs, false).encode().len();
        let lookup_bytes = build_response(&pairs, true).encode().len();
        let base64_bytes = encode_receipts(&pairs).unwrap().len() * 4 / 3;
        for byte_count in [submission_bytes, lookup_bytes, base64_bytes] {
            assert!(byte_count < 300 * pairs.len(), "{byte_count} bytes");
        }
        let copies = build_response(&[&pairs[..], &pairs].concat(), false);
        assert_eq!(copies.encode().len() - submission_bytes, 44 * pairs.len());
    }
}

#[test]
fn a_file_keeps_a_transfer_whose_signature_is_not_the_included_one() {
    let bodies = build_bodies(5);
    let finalized =
        Ledger::from_genesis().append_block(GENESIS_TIME_MS, &[sign_bodies(&bodies, 2)]);
    let receipts = build_pairs(&finalized, &[0, 1, 2, 3, 4])
        .into_iter()
        .map(|pair| pair.1);
    let mut pairs = Vec::from_iter(sign_bodies(&bodies, 5).into_iter().zip(receipts));
    assert_eq!(
        decode_receipts(&encode_receipts(&pairs).unwrap()).as_ref(),
        Ok(&pairs)
    );
    pairs[0].0 = pairs[1].0.clone();
    assert_error_contains(encode_receipts(&pairs), "not for its transfer");
}

#[test]
fn no_changed_byte_of_a_table_proves_another_outcome_or_transfer() {
    let finalized = build_example_block();
    let outcomes = Vec::from_iter(finalized.iter_outcomes());
    let pairs = build_pairs(&finalized, &Vec::from_iter(0..outcomes.len()));
    let encoding = build_response(&pairs, true).encode();
    let slot_proof = &pairs[0].1.slot_proof;
    let mut rejected_count = 0;
    for (offset, mask) in (0..encoding.len()).flat_map(|offset| [(offset, 1), (offset, 2)]) {
        let mut bytes = encoding.clone();
        bytes[offset] ^= mask;
        let results =
            SubmitResponse::decode(&bytes).map_or(Vec::new(), |response| response.results);
        rejected_count += usize::from(results.is_empty());
        for result in results {
            let (Some(receipt), Some(transfer)) = (result.receipt, result.transfer) else {
                continue;
            };
            if receipt.slot_proof == *slot_proof
                && let Ok(outcome) = receipt.find_outcome(transfer.as_ref())
            {
                assert!(outcomes.iter().any(|(included, expected)| {
                    (included.get_body(), *expected) == (transfer.as_ref().get_body(), outcome)
                }));
            }
        }
    }
    assert!(rejected_count > 0);
    for length in 0..encoding.len() {
        assert!(SubmitResponse::decode(&encoding[..length]).is_err());
    }
}

#[test]
fn a_response_without_a_slot_proof_is_completed_by_its_reader() {
    let pairs = build_pairs(&build_example_block(), &[0, 1]);
    let (response, slot_proof) = (build_response(&pairs, false), &pairs[0].1.slot_proof);
    let bytes = response.encode_partially(|proofs| proofs.clear());
    assert_error_contains(SubmitResponse::decode(&bytes), "no proof of slot 1");
    let partial = PartialResponse::decode(&bytes).unwrap();
    assert_eq!(
        partial.list_missing_slots(),
        [slot_proof.header.slot].into()
    );
    assert_eq!(partial.into_response([slot_proof.clone()]), Ok(response));
}

/// KB1013. An empty signature set, or a row, takes many times its bytes in memory.
#[test]
fn a_response_has_no_more_shared_parts_than_its_results_can_use() {
    let transfers = sign_bodies(&build_bodies(2), 1);
    let finalized = Ledger::from_genesis().append_block(GENESIS_TIME_MS, &[transfers]);
    let mut response = build_response(&build_pairs(&finalized, &[0, 1]), true);
    let two_rows = response.encode();
    response.results.truncate(1);
    let one_row_twice = build_response(&build_pairs(&finalized, &[0, 0]), true).encode();
    let result_bytes = one_row_twice.len() - response.encode().len();
    let padded = [
        &1_u32.to_be_bytes(),
        &two_rows[4..4 + result_bytes],
        &two_rows[4 + 2 * result_bytes..],
    ]
    .concat();
    assert_error_contains(
        SubmitResponse::decode(&padded),
        "receipt table: expected at most 1",
    );

    // The table follows the result, the list of its slot proof and the empty list of attestations.
    let proof_bytes =
        borsh::object_length(&response.results[0].receipt.as_ref().unwrap().slot_proof).unwrap();
    let (one_row, transfers_start) = (response.encode(), 4 + result_bytes + 4 + proof_bytes + 4);
    let padded = [
        &one_row[..transfers_start],
        &100_000_u32.to_be_bytes(),
        &[0; 100_000],
    ]
    .concat();
    assert_error_contains(
        SubmitResponse::decode(&padded),
        "transfers: expected at most",
    );

    (response.results[0].receipt, response.results[0].transfer) = (None, None);
    let bytes = response.encode();
    for (list_offset, field) in [(8, "slot proofs"), (4, "attestations")] {
        let list = [&1000_u32.to_be_bytes()[..], &[0; 100_000]].concat();
        let padded = [&bytes[..bytes.len() - list_offset], &list].concat();
        assert_error_contains(SubmitResponse::decode(&padded), field);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_receipts_in_any_order_survive_both_encodings(
        batch_ranges in prop::collection::vec((0..20_usize, 1..20_usize), 1..4),
        bundle_size in 1..9_usize,
        selectors in prop::collection::vec((any::<prop::sample::Index>(), any::<bool>()), 1..30),
        has_transfers: bool,
    ) {
        let transfers = sign_bodies(&build_bodies(40), bundle_size);
        let ranges = std::collections::BTreeSet::from_iter(batch_ranges);
        let batches = Vec::from_iter(ranges.iter().map(|(start, count)| transfers[*start..start + count].to_vec()));
        let finalized = Ledger::from_genesis().append_block(GENESIS_TIME_MS, &batches);
        let outcomes: Vec<Outcome> = finalized.outcomes.to_vec();
        let indexes = Vec::from_iter(selectors.iter().map(|(selector, _)| selector.index(outcomes.len())));
        let pairs = Vec::from_iter(indexes.iter().flat_map(|index| build_pairs(&finalized, &[*index])));
        let stored = decode_receipts(&encode_receipts(&pairs).unwrap()).unwrap();
        prop_assert_eq!(&stored, &pairs);

        let mut mixed = stored;
        for ((_, receipt), _) in mixed.iter_mut().zip(&selectors).filter(|(_, selector)| selector.1) {
            *receipt = receipt.expand().into();
        }
        let response = build_response(&mixed, has_transfers);
        let decoded = SubmitResponse::decode(&response.encode()).unwrap();
        prop_assert_eq!(&decoded, &response);
        for ((result, (transfer, _)), index) in decoded.results.iter().zip(&pairs).zip(indexes) {
            let receipt = result.receipt.as_ref().unwrap();
            prop_assert_eq!(receipt.find_outcome(transfer.as_ref()), Ok(outcomes[index]));
            prop_assert_eq!(Receipt::from(receipt.expand()).find_outcome(transfer.as_ref()), Ok(outcomes[index]));
            prop_assert!(receipt.find_outcome(transfers[39].as_ref()).is_err());
        }
    }
}
