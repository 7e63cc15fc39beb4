//! The checks of what clients were told against what the chain contains: P5 and P6.

use std::collections::{BTreeMap, HashMap};

use super::merged::{History, LoadShard, Violation};
use super::record::{Completion, Inclusion, Verdict};
use crate::workload::CONFLICTING_RUN_BIT;

/// A chain that applies nothing for this long has no backlog. It exceeds the client's longest timeout.
const IDLE_PERIOD_MS: u64 = 8000;
/// How far the chain's time may be ahead of a bank's clock (S3).
const MAX_CLOCK_LEAD_MS: u64 = 2500;

/// Violations of one kind are reported once, with a count and the first example.
#[derive(Default)]
struct Findings(BTreeMap<(&'static str, &'static str), (u64, String)>);

impl Findings {
    fn add_finding(
        &mut self,
        promise: &'static str,
        kind: &'static str,
        example: impl FnOnce() -> String,
    ) {
        self.0
            .entry((promise, kind))
            .or_insert_with(|| (0, example()))
            .0 += 1;
    }
}

/// Where the chain applies one bank's transfers.
struct BankLedger {
    bank: u32,
    /// The arrival of each planned transfer by sequence number, as time since the start of the load.
    arrivals_ms: Vec<u32>,
    validity_ms: u64,
    /// The index in `effects` for each of them, plus one, or 0 if its id took no effect.
    effect_numbers: Vec<u32>,
    /// The slot of each applied range, and whether it has the conflicting bodies.
    effects: Vec<(u64, bool)>,
}

/// The applied ranges of each run and bank, with their slots.
type Inclusions<'a> = HashMap<(u64, u32), Vec<(u64, &'a Inclusion)>>;

pub(super) fn check_transfers(history: &History) -> Vec<Violation> {
    let mut findings = Findings::default();
    for (slot, block_hash) in &history.receipts {
        let mut copies = history.blocks.get(slot).into_iter().flatten();
        if let Some(block) = copies.find(|block| block.block_hash != *block_hash) {
            findings.add_finding(
                "P6",
                "receipts name a block that is not in the chain",
                || {
                    format!(
                        "slot {slot}: {block_hash}, but the chain has {}",
                        block.block_hash
                    )
                },
            );
        }
    }

    let mut inclusions = Inclusions::new();
    for block in history.blocks.values().filter_map(|copies| copies.first()) {
        for inclusion in block
            .inclusions
            .iter()
            .filter(|inclusion| inclusion.is_applied)
        {
            let key = (inclusion.run_id, inclusion.bank);
            inclusions
                .entry(key)
                .or_default()
                .push((block.slot, inclusion));
        }
    }
    for shard in &history.shards {
        check_shard(history, shard, &inclusions, &mut findings);
    }

    let findings = findings.0.into_iter();
    findings
        .map(|((promise, kind), (count, example))| Violation {
            promise,
            description: format!("{count} {kind}; first: {example}"),
        })
        .collect()
}

/// Checks one bank at a time, which bounds the memory by the largest bank's transfers.
fn check_shard(
    history: &History,
    shard: &LoadShard,
    inclusions: &Inclusions<'_>,
    findings: &mut Findings,
) {
    let (plan, is_drained) = (&shard.plan, is_chain_drained(history, shard));
    let bodies = [
        (
            false,
            plan.start_time_ms,
            Completion::group_by_bank(&shard.completions),
        ),
        (
            true,
            plan.start_time_ms | CONFLICTING_RUN_BIT,
            Completion::group_by_bank(&shard.conflicting_completions),
        ),
    ];
    for (bank, times_us) in plan.iter_schedules() {
        let arrivals_ms: Vec<_> = times_us.map(|time_us| (time_us / 1000) as u32).collect();
        let mut ledger = BankLedger {
            bank,
            effect_numbers: vec![0; arrivals_ms.len()],
            effects: Vec::new(),
            arrivals_ms,
            validity_ms: plan.validity_ms,
        };
        for &(is_conflicting, run_id, _) in &bodies {
            for &(slot, inclusion) in inclusions.get(&(run_id, bank)).into_iter().flatten() {
                ledger.add_inclusion((slot, is_conflicting), inclusion, findings);
            }
        }
        for (is_conflicting, _, completions) in &bodies {
            for completion in completions.get(&bank).into_iter().flatten() {
                ledger.check_completion(completion, *is_conflicting, history, findings);
            }
        }
        if let Some(end_time_ms) = shard.end_time_ms.filter(|_| is_drained) {
            let completions = bodies[0].2.get(&bank).map_or(&[][..], Vec::as_slice);
            ledger.find_lost_transfers(
                completions,
                end_time_ms.saturating_sub(plan.start_time_ms),
                findings,
            );
        }
    }
}

/// Returns whether the chain had run out of transfers, with no scheduled fault in force, while the
/// banks of `shard` were still retrying.
fn is_chain_drained(history: &History, shard: &LoadShard) -> bool {
    let heal_times_ms = history.faults.iter().filter_map(|fault| fault.end_ms);
    let from_ms = heal_times_ms.fold(
        shard.plan.start_time_ms + shard.plan.get_total_ms(),
        u64::max,
    );
    let blocks = history
        .blocks
        .values()
        .rev()
        .filter_map(|copies| copies.first());
    let idle_blocks = blocks
        .filter(|block| (from_ms..shard.end_time_ms.unwrap_or(0)).contains(&block.timestamp_ms))
        .take_while(|block| block.inclusions.is_empty());
    idle_blocks.count() as u64 * history.network.slot_interval_ms >= IDLE_PERIOD_MS
}

impl BankLedger {
    fn get_deadline_ms(&self, sequence: usize) -> Option<u64> {
        let arrival_ms = *self.arrivals_ms.get(sequence)?;
        Some(self.validity_ms.saturating_add(arrival_ms.into()))
    }

    fn get_effect(&self, sequence: usize) -> Option<(u64, bool)> {
        let index = self.effect_numbers.get(sequence)?.checked_sub(1)?;
        Some(self.effects[index as usize])
    }

    fn add_inclusion(
        &mut self,
        effect: (u64, bool),
        inclusion: &Inclusion,
        findings: &mut Findings,
    ) {
        let (bank, slot) = (self.bank, effect.0);
        self.effects.push(effect);
        for sequence in (inclusion.first_sequence..).take(inclusion.transfer_count as usize) {
            let describe = || format!("bank {bank}, sequence {sequence}, slot {slot}");
            match self.effect_numbers.get_mut(sequence as usize) {
                None => findings.add_finding(
                    "P6",
                    "transfers in the chain were never submitted",
                    describe,
                ),
                Some(number @ 0) => *number = self.effects.len() as u32,
                Some(_) => findings.add_finding("P6", "ids took effect again", describe),
            }
        }
    }

    fn check_completion(
        &self,
        completion: &Completion,
        is_conflicting: bool,
        history: &History,
        findings: &mut Findings,
    ) {
        for sequence in completion.get_sequences() {
            let effect = self.get_effect(sequence as usize);
            let applied_slot = effect
                .filter(|effect| effect.1 == is_conflicting)
                .map(|effect| effect.0);
            let (promise, kind) = match (completion.verdict, applied_slot) {
                (Verdict::Finalized(slot), Some(applied_slot)) if slot != applied_slot => (
                    "P6",
                    "transfers took effect in another slot than their receipt's",
                ),
                // An unaudited slot is reported as an incomplete history.
                (Verdict::Finalized(slot), None) if history.blocks.contains_key(&slot) => {
                    ("P5", "transfers with a receipt did not take effect")
                }
                (Verdict::Refused | Verdict::Conflict | Verdict::Expired, Some(_)) => {
                    ("P6", "transfers took effect despite a definite refusal")
                }
                (Verdict::IdExpired, _) if effect.is_some() => {
                    ("P6", "ids took effect despite a final expiry")
                }
                (Verdict::Conflict, None) if effect.is_none() => {
                    ("P6", "conflicts have no applied body with their id")
                }
                (Verdict::Expired | Verdict::IdExpired, None)
                    if self.get_deadline_ms(sequence as usize)
                        > Some(completion.elapsed_ms + MAX_CLOCK_LEAD_MS) =>
                {
                    (
                        "P6",
                        "transfers were reported as expired before their deadline",
                    )
                }
                (Verdict::Denied | Verdict::LimitExceeded, _) => {
                    ("P6", "valid transfers were rejected")
                }
                _ => continue,
            };
            findings.add_finding(promise, kind, || {
                format!(
                    "bank {}, sequence {sequence}, {:?}",
                    self.bank, completion.verdict
                )
            });
        }
    }

    /// Requires that every transfer that was not refused has taken effect, or was past its deadline at `end_ms`.
    fn find_lost_transfers(
        &self,
        completions: &[&Completion],
        end_ms: u64,
        findings: &mut Findings,
    ) {
        let mut is_sent = vec![true; self.arrivals_ms.len()];
        for completion in completions.iter().filter(|completion| {
            matches!(completion.verdict, Verdict::Refused | Verdict::IdRefused)
        }) {
            let refused = is_sent.iter_mut().skip(completion.first_sequence as usize);
            refused
                .take(completion.transfer_count as usize)
                .for_each(|is_sent| *is_sent = false);
        }
        for (sequence, is_sent) in is_sent.into_iter().enumerate() {
            if is_sent
                && self.get_effect(sequence).is_none()
                && self.get_deadline_ms(sequence) > Some(end_ms)
            {
                let kind =
                    "transfers neither took effect nor expired, although the chain became idle";
                findings.add_finding("P5", kind, || {
                    format!("bank {}, sequence {sequence}", self.bank)
                });
            }
        }
    }
}
