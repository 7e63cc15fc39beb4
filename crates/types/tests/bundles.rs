//! Bundles: round trips, verification, and one encoding for each batch digest.

mod common;

use common::*;
use delmora_types::api::SubmitRequest;
use delmora_types::*;
use proptest::prelude::*;

const PROTOCOL_VERSION: u32 = 4;

const SIGNATURE_OFFSET: usize = 35;

fn sign_bundle(ids: std::ops::Range<u128>) -> Vec<Transfer> {
    let bodies: Vec<_> = ids.map(build_body).collect();
    let secret_key = &NETWORK.member_keys[0].secret_key;
    TransferBody::sign_all(&bodies, &NETWORK.genesis.get_network_id(), secret_key).unwrap()
}

fn verify_batch(batch: &Batch) -> bool {
    VERIFIER.verify_batch(&[], &batch.iter().collect::<Vec<_>>())
}

fn get_decode_error(bytes: Vec<u8>) -> String {
    Batch::decode(bytes.into()).unwrap_err().to_string()
}

fn assert_round_trips(transfers: &[Transfer]) {
    let batch = Batch::from_transfers(transfers).unwrap();
    assert!(verify_batch(&batch));
    let copies: Vec<_> = batch.iter().map(TransferRef::to_transfer).collect();
    assert_eq!(copies, transfers);
    assert_eq!(
        Transfer::decode_all(batch.as_bytes().clone()).unwrap(),
        transfers
    );
    let mut byte_count = 0;
    for (index, (transfer, view)) in transfers.iter().zip(batch.iter()).enumerate() {
        byte_count += transfer.get_appended_size(transfers[..index].last());
        assert_eq!(batch.get_transfer(index), Some(transfer.as_ref()));
        assert_eq!(batch.get_body_hashes()[index], view.compute_body_hash());
        assert!(
            batch
                .as_bytes()
                .as_ptr_range()
                .contains(&view.get_body().as_ptr())
        );
        assert_eq!(
            &Transfer::decode(transfer.as_bytes().to_vec().into()).unwrap(),
            transfer
        );
        let json = serde_json::to_string(&view).unwrap();
        assert_eq!(&serde_json::from_str::<Transfer>(&json).unwrap(), transfer);
    }
    assert_eq!(byte_count, batch.get_byte_size());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_sequence_of_bundled_and_single_transfers_round_trips(
        transfer_count in 2..=128_u128,
        groups in prop::collection::vec(prop::collection::btree_set(0..140_usize, 1..40), 1..4),
    ) {
        let candidates = [sign_bundle(0..transfer_count), sign_bundle(200..201), sign_bundle(300..305)].concat();
        let select = |index: &usize| candidates[index % candidates.len()].clone();
        assert_round_trips(&groups.iter().flatten().map(select).collect::<Vec<_>>());
    }
}

#[test]
fn every_subset_of_a_small_bundle_round_trips() {
    for transfer_count in 2..=7 {
        let bundle = sign_bundle(0..transfer_count);
        for bitmap in 1..1_u32 << transfer_count {
            let indexes = (0..bundle.len()).filter(|index| bitmap >> index & 1 == 1);
            assert_round_trips(&Vec::from_iter(indexes.map(|index| bundle[index].clone())));
        }
    }
}

#[test]
fn a_full_bundle_has_one_signature_and_no_proof() {
    let batch = Batch::from_transfers(&sign_bundle(0..257)).unwrap();
    let transfers: Vec<_> = batch.iter().collect();
    assert_eq!(iter_distinct_signatures(&transfers).count(), 3);
    let body_bytes = 257 * transfers[0].get_body().len();
    assert_eq!(batch.get_byte_size(), body_bytes + 2 * 115 + 64);
}

#[test]
fn a_batch_refuses_a_split_run_that_a_request_accepts() {
    let transfers = sign_bundle(0..5);
    let split = Vec::from_iter(transfers.iter().map(Transfer::as_bytes)).concat();
    assert_eq!(
        Transfer::decode_all(split.clone().into()).unwrap(),
        transfers
    );
    assert!(get_decode_error(split).contains("must be merged"));
}

#[test]
fn a_bundle_tag_is_refused_as_a_single_signature() {
    let transfers = sign_bundle(0..2);
    let (view, tag) = (transfers[1].as_ref(), transfers[1].as_ref().get_signature());
    assert!(get_decode_error([view.get_body(), &tag.0].concat()).contains("bundle tag"));
    assert!(view.to_body().with_signature(tag).is_err());
}

#[test]
fn no_changed_bit_or_truncation_keeps_the_digest_or_the_validity() {
    let bundle = sign_bundle(0..11);
    let batch = Batch::from_transfers(&[1, 4, 5].map(|index| bundle[index].clone())).unwrap();
    let mut decoded_count = 0;
    for bit_index in 0..batch.get_byte_size() * 8 {
        let mut bytes = batch.as_bytes().to_vec();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        if let Ok(changed) = Batch::decode(bytes.into()) {
            assert_ne!(changed.get_digest(), batch.get_digest(), "bit {bit_index}");
            assert!(!verify_batch(&changed), "bit {bit_index}");
            decoded_count += 1;
        }
        assert!(Batch::decode(batch.as_bytes().slice(..bit_index / 8)).is_err());
    }
    // The signature's bits, and the counts 9, 10 and 15, which give these leaves the same paths.
    assert_eq!(decoded_count, 512 + 3);
}

#[test]
fn a_valid_run_does_not_cover_an_adjacent_one_with_another_signature() {
    let bundle = sign_bundle(0..2);
    let mut forged = bundle[1].as_bytes().to_vec();
    forged[SIGNATURE_OFFSET] ^= 1;
    let batch = Batch::decode([bundle[0].as_bytes(), &forged].concat().into()).unwrap();
    assert!(!verify_batch(&batch));
}

/// It builds the run from `docs/encodings.md`, since [`UnsignedBundle`] refuses two debtors.
#[test]
fn a_bundle_authorizes_only_the_transfers_of_its_signer() {
    let foreign = TransferBody {
        debtor_member: MemberId(1),
        ..build_body(2)
    };
    let bodies = [build_body(1), foreign];
    assert!(UnsignedBundle::new(&bodies).is_err());
    let [own, foreign] = bodies.map(|body| sign_body(&body).as_ref().get_body().to_vec());
    let [left, right] = [&own, &foreign].map(|body| Hash::compute(&[body]).0);
    let root = Hash::compute(&[&[0x0D], &left, &right]).0;
    let network_id = NETWORK.genesis.get_network_id().0;
    let message = build_signed_message("delmora/v2/bundle", &[&network_id, &root, &[2]]);
    let signature = NETWORK.member_keys[0].secret_key.sign(&message).0;
    let run = [&root[..], &[1, 2, 0], &signature, &[0b11], &own, &foreign].concat();
    let batch = Batch::decode(run.into()).unwrap();
    let transfers: Vec<_> = batch.iter().collect();
    assert_eq!(
        find_invalid(&transfers, |items| VERIFIER.verify_batch(&[], items)),
        [1]
    );
    let id = Hash::compute_in_domain("delmora/v2/bundle-id", &[&root, &[2], &signature]);
    assert_eq!(
        transfers[1].get_signature().0[..],
        [&id.0[..], &[1], &[0xFF; 31]].concat()
    );
}

#[test]
fn malformed_json_bundles_are_refused_with_their_cause() {
    let transfers = sign_bundle(0..3);
    let json = serde_json::to_value(&transfers[1]).unwrap();
    for (pointer, value, expected) in [
        ("/bundle/index", 3, "index 3 is not below transfer_count 3"),
        ("/bundle/index", 0, "not the bundle tag"),
        ("/bundle/transfer_count", 0, "outside 1..=128"),
        ("/bundle/transfer_count", 129, "outside 1..=128"),
        ("/bundle/transfer_count", 2, "too many hashes"),
        ("/bundle/transfer_count", 5, "too few hashes"),
    ] {
        let mut changed = json.clone();
        *changed.pointer_mut(pointer).unwrap() = value.into();
        let error = serde_json::from_value::<Transfer>(changed).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    let mut untagged = json;
    untagged.as_object_mut().unwrap().remove("signature");
    let request: SubmitRequest =
        serde_json::from_value(serde_json::json!({"transfers": [untagged]})).unwrap();
    assert_eq!(request.transfers, transfers[1..2]);
}
