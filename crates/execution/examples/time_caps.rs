//! Prints the time of `execute_block` for each transfer, alternately without and with enforced caps.
//!
//! Usage: `time_caps MEMBER_COUNT TRANSFERS_PER_BLOCK ZIPF_EXPONENT`. Debtors have Zipf shares, and
//! creditors are uniform, which changes the most accounts.

use std::collections::HashMap;
use std::time::Instant;

use delmora_execution::execute_block;
use delmora_types::dealer::deal_network;
use delmora_types::settlement::{InitialCap, InitialSettlement};
use delmora_types::*;
use rand::Rng;

const BLOCK_COUNT: usize = 40;
const TRANSFERS_PER_BATCH: usize = 250;

fn build_batches(cumulative_shares: &[f64], transfer_count: usize, time_ms: u64) -> Vec<Batch> {
    let (mut random, member_count) = (rand::rng(), cumulative_shares.len());
    let build_transfer = |_| {
        let share = random.random_range(0.0..cumulative_shares[member_count - 1]);
        let body = TransferBody {
            debtor_member: MemberId(cumulative_shares.partition_point(|sum| *sum < share) as u32),
            id: make_dated_id(time_ms, random.random::<[u8; 16]>()),
            creditor_member: MemberId(random.random_range(0..member_count as u32)),
            amount_minor: random.random_range(1..1_000_000),
            currency: "EUR".into(),
            remittance: "x".repeat(89),
            ..TransferBody::default()
        };
        body.with_signature(Signature([1; 64])).unwrap()
    };
    let transfers = Vec::from_iter((0..transfer_count).map(build_transfer));
    let batches = transfers
        .chunks(TRANSFERS_PER_BATCH)
        .map(Batch::from_transfers);
    batches.map(Result::unwrap).collect()
}

/// Replaces `state` with that after a block of `batches`, and returns the seconds of its execution.
fn time_block(state: &mut ChainState, batches: &[Batch]) -> f64 {
    let manifest = Manifest::new(
        state.get_link().slot.next(),
        ValidatorIndex(0),
        state.get_next_start_ms(),
        state.get_links()[0].chain_hash,
        batches.iter().map(Batch::get_digest).collect(),
    );
    let block = Block::new(manifest.unwrap(), batches.to_vec()).unwrap();
    let started_at = Instant::now();
    let Ok(executed) = execute_block(state, &block, &HashMap::new());
    let seconds = started_at.elapsed().as_secs_f64();
    *state = executed.state;
    seconds
}

fn main() {
    let arguments = Vec::from_iter(
        std::env::args()
            .skip(1)
            .flat_map(|text| text.parse::<f64>()),
    );
    let [member_count, transfer_count, exponent] = arguments[..] else {
        panic!("expected MEMBER_COUNT TRANSFERS_PER_BLOCK ZIPF_EXPONENT");
    };
    let caps = vec![InitialCap {
        currency: "EUR".parse().unwrap(),
        cap_minor: 1 << 50,
    }];
    let settlement = InitialSettlement::new(SecretKey::from_seed([7; 32]).get_public_key(), caps);
    let mut states = [None, Some(settlement.into())].map(|settlement| {
        let parameters = Parameters {
            settlement,
            ..Parameters::new(1_800_000_000_000)
        };
        let network = deal_network(
            1,
            parameters,
            &[("region", "host:1")],
            member_count as usize,
        );
        ChainState::from_genesis(&network.unwrap().genesis)
    });
    let mut sum = 0.0;
    let shares = Vec::from_iter((1..=member_count as u32).map(|rank| {
        sum += f64::from(rank).powf(-exponent);
        sum
    }));
    let mut times = [Vec::new(), Vec::new()];
    for block_index in 0..BLOCK_COUNT {
        let batches = build_batches(
            &shares,
            transfer_count as usize,
            states[0].get_next_start_ms(),
        );
        for index in [block_index % 2, 1 - block_index % 2] {
            times[index].push(time_block(&mut states[index], &batches));
        }
    }
    let [without_us, with_us] = times.map(|mut seconds| {
        seconds.sort_by(f64::total_cmp);
        1e6 * seconds[BLOCK_COUNT / 2] / transfer_count.max(1.0)
    });
    println!(
        "median us a transfer: {without_us:.3} without caps, {with_us:.3} with caps, {:.3} more",
        with_us - without_us
    );
}
