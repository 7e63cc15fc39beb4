//! Round trips, limits and rejection of malformed input.

mod common;

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use common::*;
use delmora_types::*;
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use proptest::sample::Index;
use serde_json::json;
use sha2::{Digest, Sha256};

const PROTOCOL_VERSION: u32 = 4;

fn assert_binary_round_trip<T: BorshSerialize + BorshDeserialize + PartialEq + Debug>(value: &T) {
    let bytes = borsh::to_vec(value).unwrap();
    assert_eq!(&borsh::from_slice::<T>(&bytes).unwrap(), value);
    assert!(borsh::from_slice::<T>(&bytes[..bytes.len() - 1]).is_err());
    assert!(borsh::from_slice::<T>(&[&bytes[..], &[0]].concat()).is_err());
}

fn assert_json_round_trip<T: serde::Serialize + serde::de::DeserializeOwned + PartialEq + Debug>(
    value: &T,
) {
    let text = serde_json::to_string(value).unwrap();
    assert_eq!(&serde_json::from_str::<T>(&text).unwrap(), value);
}

prop_compose! {
    fn generate_body()(
        members: [u32; 2], id: [u8; 16], amount_minor: u64, expires_at_ms: u64,
        currency in "[A-Z]{3}", debtor_account in ".{0,63}", creditor_account in ".{0,63}",
        remittance in "(?s).{0,400}",
    ) -> TransferBody {
        let [debtor_member, creditor_member] = members.map(MemberId);
        TransferBody {
            debtor_member, id, creditor_member, amount_minor, currency, expires_at_ms,
            debtor_account, creditor_account, remittance,
        }
    }
}

proptest! {
    #[test]
    fn transfer_round_trips(body in generate_body(), signature: [u8; 64]) {
        let transfer = body.with_signature(Signature(signature)).unwrap();
        prop_assert_eq!(transfer.as_ref().to_body(), body);
        prop_assert_eq!(transfer.as_ref().get_signature().0, signature);
        assert_binary_round_trip(&transfer);
        assert_json_round_trip(&transfer);
    }

    #[test]
    fn signature_set_round_trips(signers in btree_set(0..300u16, 0..100)) {
        let build_pair = |index: &u16| (ValidatorIndex(*index), Signature([*index as u8; 64]));
        let set: SignatureSet = signers.iter().rev().chain(&signers).map(build_pair).collect();
        prop_assert!(set.iter().map(|(signer, _)| signer.0).eq(signers));
        assert_binary_round_trip(&set);
        assert_json_round_trip(&set);
    }

    #[test]
    fn multi_buffer_hashing_matches_sha2(runs in vec((0..200usize, 1..40u8), 0..4)) {
        let messages: Vec<_> = (runs.into_iter())
            .flat_map(|(size, count)| (0..count).map(move |byte| vec![byte; size]))
            .collect();
        let expected: Vec<_> = messages.iter().map(|bytes| Hash(Sha256::digest(bytes).into())).collect();
        prop_assert_eq!(&Hash::compute_many(&messages), &expected);
        prop_assert!(messages.iter().map(|bytes| Hash::compute(&[bytes])).eq(expected));
    }

    #[test]
    fn corrupted_block_never_verifies(index: Index, mask in 1..=255u8) {
        let mut bytes = build_example_block().encode();
        *index.get_mut(&mut bytes) ^= mask;
        let result = FinalizedBlock::decode(&bytes);
        prop_assert!(result.and_then(|block| block.verify(&NETWORK.genesis, &*VERIFIER)).is_err());
    }

    #[test]
    fn corrupted_receipt_never_verifies(index: Index, mask in 1..=255u8) {
        let receipt = build_receipt(&build_example_block(), 1);
        let mut bytes = borsh::to_vec(&receipt).unwrap();
        *index.get_mut(&mut bytes) ^= mask;
        let is_accepted = borsh::from_slice::<Receipt>(&bytes).is_ok_and(|receipt| {
            receipt.verify(sign_transfer(2).as_ref(), &NETWORK.genesis, &*VERIFIER).is_ok()
        });
        prop_assert!(!is_accepted);
    }
}

#[test]
fn blocks_and_proofs_round_trip() {
    let finalized = build_example_block();
    for block in [
        &finalized,
        &Ledger::from_genesis().append_block(GENESIS_TIME_MS, &[]),
    ] {
        assert_binary_round_trip(block);
        assert_binary_round_trip(block.block.get_manifest());
        assert_json_round_trip(block);
    }
    let FinalizedBlock {
        block,
        certificate,
        link,
        ..
    } = finalized;
    assert_eq!(
        borsh::object_length(block.get_header()).unwrap(),
        Header::BYTE_SIZE
    );
    let receipt = build_receipt(&build_example_block(), 1);
    assert_binary_round_trip(&receipt);
    assert_json_round_trip(&receipt);
    let anchor = ChainProof::Anchor {
        header: *block.get_header(),
        certificate,
    };
    for proof in [
        anchor,
        ChainProof::Checkpoint(sign_checkpoint(&link, &[0, 1])),
    ] {
        assert_binary_round_trip(&proof);
        assert_json_round_trip(&proof);
    }
}

#[test]
fn transfer_json_errors_name_the_field() {
    for (field, value) in [
        ("id", "not-a-uuid".to_owned()),
        ("amount_minor", "+5".to_owned()),
        ("amount_minor", String::new()),
        ("amount_minor", "18446744073709551616".to_owned()),
        ("currency", "eur".to_owned()),
        ("currency", "EURO".to_owned()),
        ("debtor_account", "é".repeat(128)),
        ("creditor_account", "x".repeat(256)),
        ("remittance", "x".repeat(4097)),
        ("signature", "00".to_owned()),
    ] {
        let mut json = json!(sign_transfer(1));
        json[field] = json!(value);
        assert_error_contains(
            serde_json::from_value::<Transfer>(json),
            &format!("invalid {field}"),
        );
    }
}

#[test]
fn transfer_decoding_enforces_limits() {
    let largest = sign_body(&TransferBody {
        debtor_account: "x".repeat(255),
        creditor_account: "x".repeat(255),
        remittance: "x".repeat(4096),
        ..build_body(1)
    });
    let bytes = largest.as_bytes();
    assert_eq!(bytes.len(), Transfer::MAX_BYTE_SIZE);
    assert_eq!(Transfer::decode(bytes.to_vec().into()).unwrap(), largest);
    for size in 0..bytes.len() {
        assert!(
            Batch::decode(bytes[..size].to_vec().into()).is_err(),
            "prefix of {size} bytes"
        );
    }
    for (offset, byte, expected) in [
        (32, b'e', "currency"),
        (44, 0xff, "debtor_account"),
        (556, 1, "4097 bytes exceed"),
    ] {
        let mut corrupted = bytes.to_vec();
        corrupted[offset] = byte;
        assert_error_contains(Transfer::decode(corrupted.into()), expected);
    }
}

#[test]
fn block_json_with_altered_outcomes_is_rejected() {
    for (pointer, value, expected) in [
        ("/skipped/0/reason", json!("conflict"), "outcomes_root"),
        ("/skipped/0/reason", json!("applied"), "skipped"),
        ("/skipped/1/index", json!(0), "out of order"),
        ("/skipped/2/index", json!(u64::MAX), "out of order"),
        ("/transfers/0/amount_minor", json!("1"), "batches_root"),
        (
            "/batch_transfer_counts",
            json!([3, 2]),
            "batch_transfer_counts",
        ),
        (
            "/batch_transfer_counts",
            json!([3, u64::MAX]),
            "batch_transfer_counts",
        ),
        ("/timestamp_ms", json!(1), "certificate"),
        ("/window_start_ms", json!(1), "chain_hash"),
        (
            "/certificate/signatures/1/validator",
            json!(0),
            "listed twice",
        ),
    ] {
        let mut json = json!(build_example_block());
        *json.pointer_mut(pointer).unwrap() = value;
        assert_error_contains(serde_json::from_value::<FinalizedBlock>(json), expected);
    }
}

#[test]
fn block_requires_distinct_matching_batches() {
    let block = build_example_block().block;
    let (header, mut batches) = (*block.get_header(), block.get_batches().to_vec());
    batches.swap(0, 1);
    assert_error_contains(
        Block::new(block.get_manifest().clone(), batches.clone()),
        "differ",
    );
    assert_error_contains(Block::from_header(header, batches.clone()), "batches_root");
    batches.push(batches[0].clone());
    assert_error_contains(Block::from_header(header, batches), "listed twice");
}

#[test]
fn signature_bitmap_has_one_encoding() {
    assert_error_contains(
        borsh::from_slice::<SignatureSet>(&[0, 0, 0, 1, 0]),
        "last byte is zero",
    );
    let oversized = [&8193u32.to_be_bytes()[..], &[0; 8192], &[1; 65]].concat();
    assert_error_contains(
        borsh::from_slice::<SignatureSet>(&oversized),
        "8193 bytes exceed",
    );
    assert_error_contains(borsh::from_slice::<SignatureSet>(&[0xff; 5]), "found 1");
}

#[test]
fn a_report_of_post_dated_times_has_one_encoding() {
    let decode_report = |members: [u32; 2]| {
        let entries = Vec::from(members.map(|member| (MemberId(member), 1u64)));
        let record = (
            5u8,
            ValidatorIndex(0),
            entries,
            None::<u64>,
            Signature([0; 64]),
        );
        governance::GovernanceRecord::decode(&borsh::to_vec(&record).unwrap())
    };
    decode_report([1, 2]).unwrap();
    assert!(decode_report([2, 1]).is_err() && decode_report([1, 1]).is_err());
}
