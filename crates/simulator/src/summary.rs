//! Counters of one or many runs. Summaries of disjoint seed ranges merge by addition.

use std::collections::BTreeMap;
use std::fmt;

use delmora_core::{Event, Replica};
use serde::{Deserialize, Serialize};
use strum::IntoEnumIterator;

use crate::Violation;

/// A seed that violated an invariant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    pub seed: u64,
    pub violation: Violation,
}

/// How often something happened, and in how many seeds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frequency {
    pub count: u64,
    pub seed_count: u64,
}

/// Counters of one or many runs. Message and event counters cover honest validators only.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub failures: Vec<Failure>,
    pub seeds_by_validator_count: BTreeMap<usize, u64>,
    pub simulated_ms: u64,
    pub step_count: u64,
    pub fault_count: u64,
    pub message_count: u64,
    pub message_bytes: u64,
    pub slot_count: u64,
    pub applied_transfer_count: u64,
    /// Slots whose first decision is from a sampled view, by the number of coin views through it.
    pub slots_by_sampled_view_count: BTreeMap<u32, u64>,
    /// The other slots, by the number of full coin views through their first decision. 0 is a leader view.
    pub slots_by_coin_view_count: BTreeMap<u32, u64>,
    /// Branches of the core, by [`Event`] name.
    pub events: BTreeMap<String, Frequency>,
    /// Faults, misbehaviors, routing modes and refused messages, by name.
    pub injections: BTreeMap<String, Frequency>,
}

fn add_occurrences(frequencies: &mut BTreeMap<String, Frequency>, name: &str, count: u64) {
    let frequency = frequencies.entry(name.to_owned()).or_default();
    frequency.count += count;
    frequency.seed_count = frequency.count.min(1);
}

fn merge_counts<K: Ord>(totals: &mut BTreeMap<K, u64>, counts: BTreeMap<K, u64>) {
    counts
        .into_iter()
        .for_each(|(key, count)| *totals.entry(key).or_default() += count);
}

impl Summary {
    pub(crate) fn add_events(&mut self, replica: &Replica) {
        Event::iter().for_each(|event| {
            add_occurrences(
                &mut self.events,
                event.into(),
                replica.get_event_count(event),
            )
        });
    }

    pub(crate) fn count_injection(&mut self, name: &str) {
        add_occurrences(&mut self.injections, name, 1);
    }

    /// Counts a slot that took `view_count` coin views, of which the first `sampled_view_count` are sampled.
    pub(crate) fn count_coin_views(&mut self, view_count: u32, sampled_view_count: u32) {
        let entry = if (1..=sampled_view_count).contains(&view_count) {
            self.slots_by_sampled_view_count.entry(view_count)
        } else {
            (self.slots_by_coin_view_count).entry(view_count.saturating_sub(sampled_view_count))
        };
        *entry.or_default() += 1;
    }

    pub fn get_event_count(&self, event: Event) -> u64 {
        self.events
            .get(<&str>::from(event))
            .map_or(0, |frequency| frequency.count)
    }

    pub fn get_seed_count(&self) -> u64 {
        self.seeds_by_validator_count.values().sum()
    }

    /// Returns the share of full coin views that yielded a decision, which the protocol bounds by 2/3.
    pub fn get_coin_success_rate(&self) -> Option<f64> {
        let counts = self.slots_by_coin_view_count.range(1..);
        let slot_count: u64 = counts.clone().map(|(_, slot_count)| slot_count).sum();
        let view_count: u64 = counts
            .map(|(view_count, slot_count)| u64::from(*view_count) * slot_count)
            .sum();
        (view_count > 0).then(|| slot_count as f64 / view_count as f64)
    }

    /// Adds the counters of other seeds.
    pub fn merge(&mut self, other: Self) {
        self.failures.extend(other.failures);
        self.failures.sort_by_key(|failure| failure.seed);
        merge_counts(
            &mut self.seeds_by_validator_count,
            other.seeds_by_validator_count,
        );
        merge_counts(
            &mut self.slots_by_coin_view_count,
            other.slots_by_coin_view_count,
        );
        merge_counts(
            &mut self.slots_by_sampled_view_count,
            other.slots_by_sampled_view_count,
        );
        self.simulated_ms += other.simulated_ms;
        self.step_count += other.step_count;
        self.fault_count += other.fault_count;
        self.message_count += other.message_count;
        self.message_bytes += other.message_bytes;
        self.slot_count += other.slot_count;
        self.applied_transfer_count += other.applied_transfer_count;
        for (totals, frequencies) in [
            (&mut self.events, other.events),
            (&mut self.injections, other.injections),
        ] {
            for (name, frequency) in frequencies {
                let total = totals.entry(name).or_default();
                total.count += frequency.count;
                total.seed_count += frequency.seed_count;
            }
        }
    }

    fn format_coin_views(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.slots_by_sampled_view_count.is_empty() {
            writeln!(
                formatter,
                "\nSlots by the sampled view that decided them: {:?}",
                self.slots_by_sampled_view_count
            )?;
        }
        let Some(success_rate) = self.get_coin_success_rate() else {
            return Ok(());
        };
        writeln!(
            formatter,
            "\n| Full coin views | Slots | Share that needs more | Bound |\n|---|---|---|---|"
        )?;
        let counts = self.slots_by_coin_view_count.range(1..);
        let total_count: u64 = counts.clone().map(|(_, slot_count)| slot_count).sum();
        let mut remaining_count = total_count;
        for (view_count, slot_count) in counts {
            remaining_count -= slot_count;
            let (share, bound) = (
                remaining_count as f64 / total_count as f64,
                3_f64.powf(-f64::from(*view_count)),
            );
            writeln!(
                formatter,
                "| {view_count} | {slot_count} | {share:.5} | {bound:.5} |"
            )?;
        }
        writeln!(
            formatter,
            "\nShare of full coin views with a decision: {success_rate:.4} (bound 0.6667)"
        )
    }
}

/// Markdown.
impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (title, frequencies) in [("Event", &self.events), ("Injection", &self.injections)] {
            writeln!(formatter, "\n| {title} | Count | Seeds |\n|---|---|---|")?;
            for (name, Frequency { count, seed_count }) in frequencies {
                writeln!(formatter, "| {name} | {count} | {seed_count} |")?;
            }
        }
        self.format_coin_views(formatter)?;
        writeln!(
            formatter,
            "\nSeeds by validator count: {:?}",
            self.seeds_by_validator_count
        )?;
        let Self {
            slot_count,
            applied_transfer_count,
            fault_count,
            step_count,
            message_count,
            ..
        } = self;
        writeln!(
            formatter,
            "{} simulated seconds, {slot_count} slots, {applied_transfer_count} transfers, {fault_count} faults, {step_count} steps, {message_count} messages",
            self.simulated_ms / 1_000
        )?;
        for Failure { seed, violation } in &self.failures {
            writeln!(formatter, "seed {seed}: {violation}")?;
        }
        write!(
            formatter,
            "{} of {} seeds failed",
            self.failures.len(),
            self.get_seed_count()
        )
    }
}

/// The bytes of all sync replies, and those of the key lists' entries that were verified.
#[derive(Clone, Copy, Default)]
pub(crate) struct SyncTraffic {
    pub served_bytes: u64,
    pub loaded_key_bytes: u64,
}
