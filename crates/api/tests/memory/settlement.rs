//! The memory of the recent states that a validator keeps.

use std::collections::VecDeque;

use delmora_api::ChainReader;
use delmora_types::governance::{Change, GovernanceRecord, Operation};
use delmora_types::settlement::{AgentAction, MAX_CLOSED_CYCLE_COUNT};
use delmora_types::{MemberId, SecretKey, View};

use crate::allocator::ByteCounter;
use crate::chain::*;

/// KB695: columns of 48 bytes for each member took 33 kB.
#[tokio::test]
async fn sixteen_states_with_all_currencies_and_cycles_take_under_8_kb_for_each_member() {
    let (fixture, counter) = (start_chain().await, ByteCounter::create());
    counter.attach_thread();
    let mut states = VecDeque::new();
    for cycle in 1..=2 * MAX_CLOSED_CYCLE_COUNT as u64 {
        execute_payments(&fixture, 32, "");
        if cycle <= MAX_CLOSED_CYCLE_COUNT as u64 {
            execute_action(&fixture, AgentAction::CloseCycle { cycle });
        }
        fixture.backend.ledger.lock().states.clear();
        states.push_front(fixture.backend.get_chain_state());
        states.truncate(16);
    }
    let member_bytes = counter.get_live_bytes() as usize / MEMBER_COUNT;
    assert!(member_bytes < 8000, "{member_bytes} bytes for each member");
}

/// KB695: each new member copied the columns of all cycles.
#[tokio::test]
async fn a_new_member_copies_no_totals() {
    let fixture = start_chain().await;
    for cycle in 1..=MAX_CLOSED_CYCLE_COUNT as u64 {
        execute_payments(&fixture, 32, "");
        execute_action(&fixture, AgentAction::CloseCycle { cycle });
    }
    let (previous, network) = (fixture.backend.get_chain_state(), &fixture.network);
    let operations = vec![Operation::AddMember {
        id: MemberId(MEMBER_COUNT as u32),
        public_key: SecretKey::from_seed([8; 32]).get_public_key(),
    }];
    let change = Change::new(previous.get_configuration(), 1, operations, u64::MAX);
    let message = change.build_approval_message(&network.genesis.get_network_id());
    let approvals = network.sign_message(&message, 3);
    let batch = GovernanceRecord::Change { change, approvals }.to_batch();
    let counter = ByteCounter::create();
    counter.attach_thread();
    fixture.execute_batches(vec![batch], View(0), 0);
    let member_bytes = counter.get_live_bytes() as usize / MEMBER_COUNT;
    let state = fixture.backend.get_chain_state();
    assert_eq!(state.get_governance().get_change_count(), 1);
    assert!(member_bytes < 1200, "{member_bytes} bytes for each member");
}
