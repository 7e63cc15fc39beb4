//! The memory that decoding a faulty peer's message takes (D8).

use allocation_counter::measure;
use delmora_core::message::{Item, KeyList, SyncPayload, SyncReply, VoteKind};
use delmora_core::{Lane, Message, Rejection};
use delmora_types::governance::{Change, GovernanceRecord, Operation, ValidatorAction};
use delmora_types::{Assertion, Block, CertifiedBlock, SignatureSet};

use crate::harness::Harness;
use crate::peers::*;

/// A list that doubles its capacity, with 16 times the memory for each smallest element.
const MAX_EXPANSION_FACTOR: u64 = 32;
/// What length prefixes alone can reserve: 1 MiB for a text, within a list.
const PREALLOCATED_BYTES: u64 = 3 << 19;
const FILLER_BYTES: usize = 60_000;

fn build_change_message(operation_count: usize) -> Message {
    let operations = vec![Operation::CancelValidatorChange; operation_count];
    Message::Records(vec![GovernanceRecord::Change {
        change: Change::new(&NETWORK.genesis, 1, operations, 0),
        approvals: SignatureSet::default(),
    }])
}

/// KB852.
#[test]
fn a_change_in_a_records_message_is_misbehavior_and_is_not_decoded() {
    for operation_count in [1, 100_000, 1_000_000] {
        let payload = borsh::to_vec(&build_change_message(operation_count)).unwrap();
        let allocations = measure(|| {
            let result = Lane::Batch.decode_message(&payload).map(drop);
            assert!(result.is_err_and(Rejection::is_misbehavior));
        });
        assert!(allocations.bytes_max < 1_000, "{allocations:?}");
    }
}

/// Returns a small message of each type that has a list.
fn list_samples() -> Vec<Message> {
    let mut voter = Harness::start_voter();
    let (quorum, proposer) = (voter.quorum, get_leader(0));
    let (manifest, batch) = build_block_with_batch(proposer);
    let certificate = quorum.certify_statement(build_statement(0, VoteKind::Commit, &manifest));
    let certified = CertifiedBlock {
        block: Block::new(manifest.clone(), vec![batch.clone()]).unwrap(),
        certificate: certificate.to_commit_certificate().unwrap(),
    };
    let tip = voter.ledger.append_block(certified.clone());
    let key_list = KeyList {
        block_hash: manifest.get_block_hash(),
        commitment: tip.get_commitment().unwrap(),
        updates: tip.list_index_updates(NETWORK.genesis.get_parameters()),
        salt: None,
    };
    let review = ValidatorAction::Review {
        change_number: 1,
        dealing_count: 1,
        accused: vec![proposer],
    };
    let secret_key = get_keys(proposer).get_secret_key();
    let record = review.sign(&NETWORK.genesis.get_network_id(), proposer, secret_key);
    let lock = quorum.build_lock(0, &manifest);
    let payloads = [
        SyncPayload::CertifiedBlocks(vec![certified]),
        SyncPayload::KeyLists(vec![key_list]),
        SyncPayload::State(voter.ledger.state.to_snapshot(), tip.into()),
    ];
    let replies = payloads.map(|payload| Message::SyncReply(SyncReply { id: 0, payload }));
    let others = [
        sign_proposal(
            proposer,
            &manifest,
            Some(&quorum.certify_timeouts(0, Some(&lock))),
        ),
        Message::Batch(batch),
        Message::Request {
            slot: SLOT,
            items: vec![Item::Certificate],
        },
        Message::AttestationRequest(Assertion::Absences(Vec::new())),
        Message::Proofs(NETWORK.prove_key_changes(1).unwrap()),
        Message::Records(vec![record]),
        build_change_message(1),
    ];
    replies.into_iter().chain(others).collect()
}

/// At each offset of each sample it claims a long list in both byte orders, and fills that with one byte.
#[test]
fn no_list_of_any_message_takes_over_32_times_its_encoding() {
    let cancellation = borsh::to_vec(&Operation::CancelValidatorChange).unwrap()[0];
    let count = FILLER_BYTES as u32;
    for message in list_samples() {
        let (lane, bytes) = (message.get_lane(), borsh::to_vec(&message).unwrap());
        for offset in 1..bytes.len() {
            for prefix in [count.to_le_bytes(), count.to_be_bytes()] {
                for filler in [0, 1, cancellation] {
                    let payload = [&bytes[..offset], &prefix, &[filler; FILLER_BYTES]].concat();
                    let used_bytes = measure(|| drop(lane.decode_message(&payload))).bytes_max;
                    assert!(
                        used_bytes
                            <= MAX_EXPANSION_FACTOR * payload.len() as u64 + PREALLOCATED_BYTES,
                        "{} with {filler} from offset {offset} takes {used_bytes} bytes",
                        <&str>::from(&message)
                    );
                }
            }
        }
    }
}
