//! Every coverage claim that a validator attests is true (R9).

use delmora_types::governance::Operation;
use delmora_types::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::chain::*;

const MEMBER: MemberId = MemberId(1);

/// One use of a dated id.
struct IdUse {
    id_ms: u64,
    slot: Slot,
    is_listed: bool,
}

/// Pays and cancels ids of the past and the future, in version 3 at first if `has_switch`. Returns the
/// numbers of attested claims and of false ones.
fn check_random_chain(seed: u64, has_switch: bool) -> (usize, usize) {
    let mut random = StdRng::seed_from_u64(seed);
    let parameters = Parameters {
        deduplication_window_ms: Some(40_000),
        ..build_parameters()
    };
    let mut chain = Chain::from_parameters(4 - u32::from(has_switch), parameters);
    let (mut uses, mut slots, mut counts) = (Vec::<IdUse>::new(), Vec::new(), (0, 0));
    let mut imports = Vec::new();
    for step in 0..120 {
        let (time_ms, mut bodies) = (chain.get_time_ms(), Vec::new());
        let lead_ms = [2500, 2500, 2500, 2500, 2500, 6000][random.random_range(0..6)];
        let lead_ms = if step == 5 && seed.is_multiple_of(2) {
            25_000
        } else {
            lead_ms
        };
        let delay_ms = random.random_range(0..700);
        let id_ms = match seed % 3 {
            // At the limit, a claim is false if it ignores that timestamps can decrease.
            1 => time_ms + delay_ms + CoverageClaim::MAX_LEAD_MS,
            _ => time_ms + random.random_range(0..=lead_ms) - 1000,
        };
        let key = build_key(MEMBER.0, make_dated_id(id_ms, [step]));
        let is_version_4 = chain.ledger.state.get_identity().is_some();
        bodies.push(match is_version_4 && random.random_bool(0.05) {
            true => Marker::Cancel.to_body(key, 0),
            false => build_payment(key, 1, time_ms + 10_000),
        });
        if has_switch && step == 20 {
            if !imports.is_empty() {
                let key = build_key(MEMBER.0, make_dated_id(time_ms, "import"));
                bodies.push(Marker::Import(std::mem::take(&mut imports)).to_body(key, 0));
            }
            let key = build_key(MEMBER.0, derive_migrated_marker_id());
            bodies.push(Marker::Migrated.to_body(key, time_ms + 10_000));
        }
        let mut batches =
            vec![Batch::from_transfers(&Vec::from_iter(bodies.iter().map(encode_body))).unwrap()];
        if has_switch && step == 8 {
            batches.push(chain.build_change(Operation::SetProtocolVersion {
                protocol_version: 4,
                deduplication_window_ms: None,
            }));
        }
        let finalized = chain.append_batches(batches, delay_ms);
        let (slot, outcome) = (finalized.link.slot, finalized.outcomes[0]);
        if outcome.uses_id() {
            let is_listed = outcome == Outcome::Applied;
            uses.push(IdUse {
                id_ms,
                slot,
                is_listed,
            });
            if !is_version_4 && id_ms > finalized.block.get_header().timestamp_ms + 5000 {
                imports.push(build_import(&bodies[0], slot));
            }
        }
        slots.push((finalized.link, finalized.block.get_header().timestamp_ms));
        for _ in 0..40 {
            let claim = CoverageClaim {
                member: MEMBER,
                first_id_ms: time_ms + random.random_range(0..12_000) - 6000,
                after_slot: slot.saturating_sub(random.random_range(1..30)),
                last_slot: slot,
                chain_hash: finalized.link.chain_hash,
            };
            let is_true = (uses
                .iter()
                .filter(|id_use| id_use.id_ms >= claim.first_id_ms))
            .all(|id_use| id_use.is_listed && id_use.slot > claim.after_slot);
            let check_claim = |claim: CoverageClaim| {
                let read_slot = |slot: Slot| Ok::<_, ()>(slots[slot.0 as usize - 1]);
                claim.check_chain(&chain.network.genesis, &chain.ledger.state, read_slot)
                    == Ok(true)
            };
            assert!(is_true || !check_claim(claim), "seed {seed}: {claim:?}");
            let chain_hash = finalized.parent_chain_hash;
            assert!(!check_claim(CoverageClaim {
                chain_hash,
                ..claim
            }));
            counts.0 += usize::from(check_claim(claim));
            counts.1 += usize::from(!is_true);
        }
    }
    counts
}

#[test]
fn no_false_claim_is_attested_and_many_true_ones_are() {
    for has_switch in [false, true] {
        let counts = Vec::from_iter((0..20).map(|seed| check_random_chain(seed, has_switch)));
        let attested_count: usize = counts.iter().map(|counts| counts.0).sum();
        let false_count: usize = counts.iter().map(|counts| counts.1).sum();
        assert!(
            attested_count > 5000 && false_count > 5000,
            "{attested_count} {false_count}"
        );
    }
}
