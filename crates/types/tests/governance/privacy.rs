//! What member 0 can infer about member 1 from the proofs in its own statement.

use delmora_types::governance::Operation;
use delmora_types::*;

use crate::chain::Chain;
use crate::common::*;

/// Appends a block in which member 1 pays itself. `key_seed` stands for the secret of its signing key.
fn append_payment(chain: &mut Chain, key_seed: u8) -> FinalizedBlock {
    let body = TransferBody {
        debtor_member: MemberId(1),
        creditor_member: MemberId(1),
        expires_at_ms: chain.ledger.state.get_next_start_ms(),
        ..build_body(1)
    };
    let transfer = body.sign(&chain.network_id, &SecretKey::from_seed([key_seed; 32]));
    let batch = Batch::from_transfers(&[transfer.unwrap()]).unwrap();
    let finalized = chain.append_block(vec![batch]);
    assert_eq!(finalized.outcomes, [Outcome::Applied]);
    finalized
}

/// Returns the verified path of member 0, and the other hashes of `finalized` that cover transfers.
fn list_visible_hashes(chain: &Chain, finalized: &FinalizedBlock) -> (Vec<Sibling>, [Hash; 4]) {
    let summary = finalized.get_commitment().unwrap().summary;
    let statements = chain.ledger.state.get_statements();
    let (head, path) = statements.build_proof(MemberId(0)).unwrap();
    assert_eq!(
        head.compute_root(MemberId(0), &path),
        summary.statements_root
    );
    let batches_root = finalized.block.get_header().batches_root;
    let hashes = [
        batches_root,
        summary.outcomes_root,
        summary.statements_root,
        summary.index_hash,
    ];
    (path, hashes)
}

fn count_equal<T: PartialEq>(left: &[T], right: &[T]) -> usize {
    left.iter().filter(|item| right.contains(item)).count()
}

/// Returns how many visible hashes a member reproduces that guesses every field of the payment.
fn count_confirmed_hashes(create_chain: impl Fn() -> Chain) -> usize {
    let [actual, guessed] = [1, 2].map(|key_seed| {
        let mut chain = create_chain();
        let paid = append_payment(&mut chain, key_seed);
        let (mut path, hashes) = list_visible_hashes(&chain, &paid);
        let empty = chain.append_block(Vec::new());
        path.extend(list_visible_hashes(&chain, &empty).0);
        (path, hashes)
    });
    count_equal(&actual.0, &guessed.0) + count_equal(&actual.1, &guessed.1)
}

fn create_switched_chain() -> Chain {
    let mut chain = Chain::with_version(2);
    let switch = chain.approve_change(vec![Operation::SetProtocolVersion {
        protocol_version: 3,
        deduplication_window_ms: None,
    }]);
    chain.append_block(vec![switch.to_batch()]);
    chain.append_window();
    chain
}

#[test]
fn no_hash_confirms_the_guessed_fields_of_another_member() {
    assert_eq!(count_confirmed_hashes(|| Chain::with_version(2)), 4);
    assert_eq!(count_confirmed_hashes(|| Chain::with_version(3)), 0);
    assert_eq!(count_confirmed_hashes(create_switched_chain), 0);
}

/// The control of the test above: slots of protocol version 2 have no salts.
#[test]
fn a_hash_of_version_2_confirms_the_guessed_fields_of_another_member() {
    let confirmed_count = count_confirmed_hashes(|| Chain::with_version(2));
    assert_ne!(confirmed_count, 0);
}

#[test]
fn every_hash_of_a_path_changes_in_a_slot_without_transfers() {
    let mut chain = Chain::with_version(3);
    let paid = append_payment(&mut chain, 1);
    let (before, _) = list_visible_hashes(&chain, &paid);
    let empty = chain.append_block(Vec::new());
    let (after, _) = list_visible_hashes(&chain, &empty);
    assert_eq!((after.len(), count_equal(&before, &after)), (2, 0));
}
