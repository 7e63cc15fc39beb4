//! The memory of the recent states that a validator keeps.

use std::collections::VecDeque;

use delmora_api::ChainReader;
use delmora_types::settlement::{AgentAction, MAX_CLOSED_CYCLE_COUNT};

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
