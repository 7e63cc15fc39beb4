//! The checks on blocks and on the order in which validators deliver them: P1-P5.

use std::collections::BTreeMap;

use super::merged::{History, Violation};
use super::record::HashPrefix;

/// Allowance for clock offsets and for the time that injecting or removing a fault takes.
const FAULT_TIME_MARGIN_MS: u64 = 500;

/// Returns the evidence against one promise.
type Check = fn(&History) -> Vec<String>;

pub(super) fn check_chain(history: &History) -> Vec<Violation> {
    let checks: [(&str, Check); 8] = [
        ("P1", find_forks),
        ("P2", find_uncertified_blocks),
        ("P2", find_underreplicated_receipt),
        ("P3", find_order_errors),
        ("P4", find_lagging_validators),
        ("P4", |history| history.audit_failures.clone()),
        ("P5", find_progress_without_quorum),
        ("incomplete", find_missing_records),
    ];
    checks
        .into_iter()
        .flat_map(|(promise, find_evidence)| {
            let evidence = find_evidence(history).into_iter();
            evidence.map(move |description| Violation {
                promise,
                description,
            })
        })
        .collect()
}

/// P1: all streams and all audited blocks, parent links included, agree on each slot's chain hash.
fn find_forks(history: &History) -> Vec<String> {
    let streamed = history.streams.iter().flat_map(|(&validator, streams)| {
        let entries = streams.iter().flat_map(|stream| &stream.finalizations);
        entries.map(move |entry| (entry.slot, entry.chain_hash, validator))
    });
    let audited = history.blocks.values().flatten().flat_map(|block| {
        [
            (block.slot, block.chain_hash, block.validator),
            (
                block.slot.saturating_sub(1),
                block.parent_chain_hash,
                block.validator,
            ),
        ]
    });
    let mut hashes_by_slot: BTreeMap<u64, BTreeMap<HashPrefix, usize>> = BTreeMap::new();
    for (slot, chain_hash, validator) in streamed.chain(audited) {
        hashes_by_slot
            .entry(slot)
            .or_default()
            .entry(chain_hash)
            .or_insert(validator);
    }
    hashes_by_slot
        .into_iter()
        .filter(|(_, hashes)| hashes.len() > 1)
        .map(|(slot, hashes)| {
            let versions: Vec<_> = hashes
                .iter()
                .map(|(hash, validator)| format!("{hash} at validator {validator}"))
                .collect();
            format!(
                "slot {slot} has different chain hashes: {}",
                versions.join(", ")
            )
        })
        .collect()
}

/// P2: every served block has a valid commit certificate.
fn find_uncertified_blocks(history: &History) -> Vec<String> {
    let blocks = history.blocks.values().flatten();
    blocks
        .filter_map(|block| {
            let error = block.verification_error.as_ref()?;
            Some(format!(
                "validator {} served slot {}: {error}",
                block.validator, block.slot
            ))
        })
        .collect()
}

fn get_highest_slot(history: &History, validator: usize) -> u64 {
    let times = history.get_finalization_times(validator);
    times.last_key_value().map_or(0, |(slot, _)| *slot)
}

/// P2: at least `f + 1` validators hold the last block for which a client has a receipt.
fn find_underreplicated_receipt(history: &History) -> Vec<String> {
    let slot = history.get_highest_receipt_slot();
    let added_counts = history
        .changes
        .iter()
        .map(|change| change.replacements.len());
    let validator_count = history.network.validator_regions.len() + added_counts.sum::<usize>();
    let lacking_count = history
        .streams
        .keys()
        .filter(|&&validator| get_highest_slot(history, validator) < slot)
        .count();
    let holder_count = validator_count.saturating_sub(lacking_count);
    let description =
        format!("slot {slot} has a receipt, but at most {holder_count} validators hold it");
    Vec::from_iter((holder_count <= history.network.max_faults).then_some(description))
}

/// P3: a stream delivers exactly the requested slot and its successors.
fn find_order_errors(history: &History) -> Vec<String> {
    let mut errors = Vec::new();
    for (validator, streams) in &history.streams {
        for stream in streams {
            let mut expected = stream.from_slot;
            for entry in &stream.finalizations {
                if entry.slot != expected {
                    errors.push(format!(
                        "validator {validator} delivered slot {}, expected slot {expected}",
                        entry.slot
                    ));
                }
                expected = entry.slot.saturating_add(1);
            }
        }
    }
    errors
}

/// P4: every validator that is connected at the end has finalized every slot with a receipt, and
/// at least one more slot once all faults were removed.
fn find_lagging_validators(history: &History) -> Vec<String> {
    let entries = history
        .streams
        .values()
        .flatten()
        .flat_map(|stream| &stream.finalizations);
    let first_fault_free_slot = history.faults_removed_ms.map_or(0, |removed_ms| {
        let earlier = entries.filter(|entry| entry.time_ms < removed_ms);
        earlier
            .map(|entry| entry.slot)
            .max()
            .unwrap_or(0)
            .saturating_add(1)
    });
    let expected = history
        .get_highest_receipt_slot()
        .max(first_fault_free_slot);
    history
        .streams
        .keys()
        .filter(|&&validator| {
            history
                .list_outages(validator)
                .iter()
                .all(|outage| outage.end != u64::MAX)
        })
        .filter_map(|&validator| {
            let slot = get_highest_slot(history, validator);
            let expected = expected.min(history.get_active_slots(validator).end - 1);
            (slot < expected).then(|| {
                format!(
                    "validator {validator} stopped at slot {slot}, expected at least {expected}"
                )
            })
        })
        .collect()
}

/// P5: no block is both proposed and finalized while there is no quorum.
fn find_progress_without_quorum(history: &History) -> Vec<String> {
    let mut errors = Vec::new();
    for loss in history.list_quorum_losses() {
        let interior =
            loss.start + FAULT_TIME_MARGIN_MS..loss.end.saturating_sub(FAULT_TIME_MARGIN_MS);
        let mut entries = history
            .streams
            .values()
            .flatten()
            .flat_map(|stream| &stream.finalizations);
        let offending = entries.find(|entry| {
            let mut copies = history.blocks.get(&entry.slot).into_iter().flatten();
            interior.contains(&entry.time_ms)
                && copies.any(|block| interior.contains(&block.timestamp_ms))
        });
        errors.extend(offending.map(|entry| {
            format!(
                "slot {} was proposed and finalized {} ms after the quorum was lost",
                entry.slot,
                entry.time_ms - loss.start
            )
        }));
    }
    errors
}

/// A history passes only if it has the records that the other checks need.
fn find_missing_records(history: &History) -> Vec<String> {
    let mut errors = Vec::new();
    if history.streams.is_empty() {
        errors.push("no validator was observed".to_owned());
    }
    if let Some(shard) = history.shards.first() {
        let recorded_count: usize = history
            .shards
            .iter()
            .map(|shard| shard.plan.banks.len())
            .sum();
        let expected_count = shard.plan.workload.get_member_count() as usize;
        if recorded_count != expected_count {
            errors.push(format!(
                "load records cover {recorded_count} of {expected_count} banks"
            ));
        }
    }
    if let Some((first_slot, _)) = history.receipts.first() {
        let mut unaudited = (*first_slot..=history.get_highest_receipt_slot())
            .filter(|slot| !history.blocks.contains_key(slot));
        if let Some(slot) = unaudited.next() {
            errors.push(format!(
                "slot {slot} and {} later slots were not audited",
                unaudited.count()
            ));
        }
    }
    errors
}
