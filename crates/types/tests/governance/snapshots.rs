//! The cost of a false snapshot (R11).

use allocation_counter::measure;
use delmora_types::governance::{Amendment, Change, GovernanceRecord, Operation};
use delmora_types::*;

use crate::amendments::build_false_member;
use crate::chain::{Chain, WINDOW};
use crate::common::{GENESIS_TIME_MS, assert_error_contains};

/// Returns the snapshot of `chain`, which has had no change, with false scheduled amendments.
fn inflate_snapshot(chain: &Chain, member_count: u32, amendment_count: u64) -> ChainSnapshot {
    const EMPTY_GOVERNANCE_BYTES: usize = 26;
    let build_scheduled = |index| {
        let amendment = Amendment {
            first_slot: Slot(index),
            protocol_version: 4,
            max_block_bytes: 0,
            deduplication_window_ms: 0,
            members: Vec::from_iter(
                (0..member_count * u32::from(index == 0)).map(build_false_member),
            ),
            validator_set: None,
        };
        (Slot(0), amendment, None::<u8>)
    };
    let scheduled = Vec::from_iter((0..amendment_count).map(build_scheduled));
    let mut bytes = borsh::to_vec(&chain.ledger.state.to_snapshot()).unwrap();
    let governance = bytes.split_off(bytes.len() - EMPTY_GOVERNANCE_BYTES);
    bytes.extend(borsh::to_vec(&(None::<u8>, scheduled)).unwrap());
    bytes.extend(&governance[5..]);
    borsh::from_slice(&bytes).unwrap()
}

/// KB701.
#[test]
fn a_snapshot_with_more_amendments_than_window_slots_is_refused() {
    let chain = Chain::with_version(4);
    let restore = |count| {
        ChainState::from_snapshot(&chain.network.genesis, inflate_snapshot(&chain, 0, count))
    };
    restore(WINDOW).unwrap();
    assert_error_contains(restore(WINDOW + 1), "scheduled amendment count");
}

/// KB701.
#[test]
fn a_false_snapshot_is_refused_before_its_configurations_are_built() {
    let parameters = Parameters::new(0);
    let window = parameters.window;
    let network = dealer::deal_network(1, parameters, &[("region", "host:1")], 2).unwrap();
    let mut chain = Chain::from_network(network);
    let tip = chain.append_block(Vec::new());
    let (header, commitment) = (tip.block.get_header(), tip.get_commitment().unwrap());
    let snapshot = inflate_snapshot(&chain, 20_000, window);
    let byte_count = borsh::object_length(&snapshot).unwrap() as u64;
    let allocations = measure(|| {
        let genesis = &chain.network.genesis;
        let result = ChainState::from_received_snapshot(genesis, &snapshot, header, &commitment);
        assert_error_contains(result.map(drop), "snapshot");
    });
    assert!(allocations.bytes_total < 8 * byte_count, "{allocations:?}");
}

/// Offers a change of nearly the largest size for every slot of a window, and returns how many are
/// executed. A block holds one if `is_included` accepts it.
fn assert_state_fits_in_sync_reply(is_included: fn(&ChainState, &Change) -> bool) -> u64 {
    let parameters = Parameters {
        window: 16,
        ..Parameters::new(GENESIS_TIME_MS)
    };
    let network = dealer::deal_network(1, parameters, &[("region", "host:1"); 4], 2).unwrap();
    let mut chain = Chain::from_network(network);
    for slot in 1..=20 {
        let first_id = chain.get_governance().get_latest().get_members().len() as u32;
        let add_member = |id: u32| Operation::AddMember {
            id: MemberId(id),
            public_key: SecretKey::from_seed(Hash::compute(&[&id.to_be_bytes()]).0)
                .get_public_key(),
        };
        let record = chain.approve_change((first_id..first_id + 1_700).map(add_member).collect());
        let is_admitted = matches!(&record, GovernanceRecord::Change { change, .. } if is_included(&chain.ledger.state, change));
        chain.append_block(Vec::from_iter(is_admitted.then(|| record.to_batch())));
        let (state, configuration) = (&chain.ledger.state, chain.ledger.state.get_configuration());
        let block_bytes = size_limits::get_max_finalized_block_bytes(
            configuration.get_parameters().max_block_bytes,
        );
        let byte_count = borsh::to_vec(&state.to_snapshot()).unwrap().len() + block_bytes;
        let limit = size_limits::MessageLimits::from_configuration(configuration).max_sync_bytes;
        assert!(
            byte_count <= limit,
            "the state exceeds a sync reply in slot {slot}: {byte_count} bytes against {limit}"
        );
    }
    chain.get_governance().get_change_count()
}

/// KB524.
#[test]
fn the_state_fits_in_a_sync_reply_beside_a_full_block_whatever_is_admitted() {
    assert_eq!(assert_state_fits_in_sync_reply(ChainState::has_room_for), 2);
}

/// KB524. A faulty proposer needs no admission.
#[test]
#[should_panic = "the state exceeds a sync reply"]
fn the_state_fits_in_a_sync_reply_whatever_a_faulty_proposer_includes() {
    assert_state_fits_in_sync_reply(|_, _| true);
}
