//! Attestations about a UUIDv7 that protocol version 3 paid long before its own time (KB405).

use delmora_execution::MemoryLedger;
use delmora_persistence::BlockStore;
use delmora_types::dealer::deal_network;
use delmora_types::governance::{Change, GovernanceRecord, Operation};
use delmora_types::{
    AbsenceClaim, Assertion, Block, Manifest, MemberId, Parameters, Slot, TransferBody, TransferKey,
};

use crate::chain::{GENESIS_TIME_MS, build_ascending_id, build_block, build_body};
use crate::fixture::Fixture;

const WINDOW_MS: u64 = 8_000;

#[test]
fn the_absence_of_a_post_dated_id_is_not_attested_before_its_members_migration() {
    let parameters = Parameters {
        window: 4,
        deduplication_window_ms: Some(WINDOW_MS),
        ..Parameters::new(GENESIS_TIME_MS)
    };
    let network = deal_network(1, parameters, &[("region", "127.0.0.1:1"); 4], 2).unwrap();
    let network = network.with_protocol_version(3).unwrap();
    let [paid_id, later_id] = [0, 1]
        .map(|offset_ms| build_ascending_id(GENESIS_TIME_MS + 3 * WINDOW_MS + offset_ms) | 2 << 62);
    let payment = TransferBody {
        expires_at_ms: GENESIS_TIME_MS + 1_000,
        ..build_body(0, paid_id)
    };
    let operation = Operation::SetProtocolVersion {
        protocol_version: 4,
        deduplication_window_ms: None,
    };
    let change = Change::new(&network.genesis, 1, vec![operation], u64::MAX);
    let message = change.build_approval_message(&network.genesis.get_network_id());
    let approvals = network.sign_message(&message, 3);
    let record = GovernanceRecord::Change { change, approvals }.to_batch();

    let fixture = Fixture::from_genesis(network.genesis.clone());
    let (mut ledger, mut model) = (
        fixture.open_manual_ledger(),
        MemoryLedger::new(&network.genesis),
    );
    for slot in 1..=6 * WINDOW_MS / 250 {
        let (timestamp_ms, anchor) = (
            GENESIS_TIME_MS + 250 * slot,
            model.state.get_links()[0].chain_hash,
        );
        let bodies = (slot == 1).then(|| payment.clone());
        let mut certified = build_block(Slot(slot), timestamp_ms, anchor, bodies);
        if slot == 2 {
            let (proposer, digests) = (
                certified.block.get_header().proposer,
                vec![record.get_digest()],
            );
            let manifest = Manifest::new(Slot(slot), proposer, timestamp_ms, anchor, digests);
            certified.block = Block::new(manifest.unwrap(), vec![record.clone()]).unwrap();
            certified.certificate.block_hash = certified.block.get_block_hash();
        }
        model.append_block(certified.clone());
        ledger.append_block(certified).unwrap();
    }

    let is_attested = |id: u128| {
        let claim = AbsenceClaim {
            key: TransferKey {
                debtor_member: MemberId(0),
                id: id.to_be_bytes(),
            },
            expires_at_ms: AbsenceClaim::WHOLE_ID,
        };
        let assertion = Assertion::Absences(vec![claim]);
        ledger.get_reader().check_assertion(&assertion).unwrap()
    };
    assert_eq!([paid_id, later_id].map(is_attested), [false, true]);
}
