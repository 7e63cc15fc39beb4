//! The cost of a false snapshot (R11).

use allocation_counter::measure;
use delmora_types::governance::Amendment;
use delmora_types::*;

use crate::amendments::build_false_member;
use crate::chain::{Chain, WINDOW};
use crate::common::assert_error_contains;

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
