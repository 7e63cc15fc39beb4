//! A chain with many members, and caps in the most currencies.

use std::sync::Arc;

use delmora_api::{ChainReader, Limits};
use delmora_types::dealer::deal_network;
use delmora_types::governance::GovernanceRecord;
use delmora_types::settlement::{
    AgentAction, AgentRecord, InitialCap, InitialSettlement, MAX_CURRENCY_COUNT,
};
use delmora_types::{
    FinalizedBlock, MemberId, Outcome, Parameters, SecretKey, Signature, Transfer, TransferBody,
    View,
};

use crate::backend::MemoryBackend;
use crate::fixture::*;

pub const MEMBER_COUNT: usize = 1000;

fn get_agent_key() -> SecretKey {
    SecretKey::from_seed([7; 32])
}

fn format_currency(number: usize) -> String {
    format!(
        "AA{}",
        char::from(b'A' + (number % MAX_CURRENCY_COUNT) as u8)
    )
}

pub async fn start_chain() -> Arc<Fixture> {
    let caps = (0..MAX_CURRENCY_COUNT).map(|number| InitialCap {
        currency: format_currency(number).parse().unwrap(),
        cap_minor: u64::MAX,
    });
    let agent_key = get_agent_key().get_public_key();
    let parameters = Parameters {
        window: WINDOW,
        deduplication_window_ms: Some(DEDUPLICATION_WINDOW_MS),
        settlement: Some(InitialSettlement::new(agent_key, caps.collect()).into()),
        ..Parameters::new(GENESIS_TIME_MS)
    };
    let network = deal_network(1, parameters, &[("region", "127.0.0.1:0"); 4], MEMBER_COUNT);
    let backend = MemoryBackend::from_network(network.unwrap());
    Fixture::start_unready(backend.into(), Limits::default(), None).await
}

/// Executes `count` payments of member 0, which cycle through the currencies and the creditors.
pub fn execute_payments(fixture: &Fixture, count: usize, remittance: &str) -> Arc<FinalizedBlock> {
    let slot = fixture.backend.get_chain_state().get_link().slot.0;
    let build_payment = |number: usize| {
        let body = TransferBody {
            creditor_member: MemberId((number % MEMBER_COUNT) as u32),
            amount_minor: 125_000,
            currency: format_currency(number),
            remittance: remittance.to_owned(),
            ..build_body(0, u128::from(slot) << 32 | number as u128)
        };
        // Execution checks no signature.
        body.with_signature(Signature([0; 64])).unwrap()
    };
    let transfers: Vec<Transfer> = (0..count).map(build_payment).collect();
    let block = fixture.execute_block(&transfers, View(0), 0);
    assert_eq!(block.outcomes, vec![Outcome::Applied; count]);
    block
}

pub fn execute_action(fixture: &Fixture, action: AgentAction) {
    let get_record_count = || {
        let tip = fixture.backend.get_chain_state();
        tip.get_settlement().unwrap().get_record_count()
    };
    let number = get_record_count() + 1;
    let record = AgentRecord {
        number,
        expires_at_ms: u64::MAX,
        action,
    };
    let network_id = fixture.network.genesis.get_network_id();
    let record = GovernanceRecord::sign_agent_record(&network_id, &get_agent_key(), record);
    fixture.execute_batches(vec![record.to_batch()], View(0), 0);
    assert_eq!(get_record_count(), number);
}
