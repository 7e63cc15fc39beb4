//! Which regions lead first (S9): the validators' reports, and what the chain retains of them.
//! See `journal/central-leaders.md`.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::governance::GovernanceRecord;
use crate::{Batch, Block, Configuration, LeaderObservation, LeaderReport, Slot, ValidatorIndex};

/// The first suspension lasts this many windows.
const MIN_SUSPENSION_WINDOWS: u64 = 4;
/// A suspension that starts within this many windows of the previous one's end lasts twice as long.
/// Each allows an attack of at most `f` slots, and `f` is at most one window.
const ESCALATION_WINDOWS: u64 = 128;
/// The longest suspension.
const MAX_SUSPENSION_WINDOWS: u64 = 256;
/// The leaders of this many slots after a report of an omission may have proposed before it is finalized.
const IN_FLIGHT_SLOTS: u64 = 2;

/// The latest interval in which no region is preferred.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Suspension {
    /// The slot that executed the report.
    start: Slot,
    /// The last slot that is drawn without a preference.
    end: Slot,
    /// [`LeaderPreference::preferred`] at `start`.
    preferred: (Slot, Slot),
}

/// The inputs of the ranking of regions.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeaderPreference {
    /// See [`crate::governance::Operation::SetLeaderRegions`].
    pub(super) listed_regions: Arc<Vec<String>>,
    /// Each validator's latest [`LeaderObservation::RoundTrip`], with the slot of its report.
    round_trips_ms: Arc<BTreeMap<ValidatorIndex, (Slot, Option<u16>)>>,
    /// The first and the last of the latest consecutive slots that were drawn by the ranking.
    preferred: (Slot, Slot),
    suspension: Suspension,
}

impl LeaderPreference {
    /// Returns the round trip that `validator` has reported.
    pub fn get_round_trip_ms(&self, validator: ValidatorIndex) -> Option<u16> {
        self.round_trips_ms.get(&validator)?.1
    }

    /// Returns whether a report of an omission that is signed at `finalized` would start a suspension.
    pub fn is_suspendable(&self, finalized: Slot) -> bool {
        self.suspension.end < finalized && finalized < self.preferred.1
    }

    /// Returns the slots whose first leaders were drawn before the latest suspension, and are skipped (L6).
    pub fn get_waived_slots(&self) -> RangeInclusive<Slot> {
        let (first, last) = self.suspension.preferred;
        first.max(self.suspension.start.next() + IN_FLIGHT_SLOTS)..=last
    }

    pub(super) fn record_preferred_slot(&mut self, slot: Slot) {
        let (first, last) = self.preferred;
        self.preferred = (if last.next() == slot { first } else { slot }, slot);
    }

    /// Executes the reports in `block`, whose slot has `configuration`. One that fails is skipped.
    pub(super) fn execute_reports(&mut self, configuration: &Configuration, block: &Block) {
        let records = block.get_batches().iter().filter_map(Batch::get_record);
        // An honest proposer takes one record of each origin.
        let reports = (records.filter_map(GovernanceRecord::decode_leader_report))
            .take(2 * configuration.get_validator_count());
        let (slot, network_id) = (block.get_header().slot, configuration.get_network_id());
        for (report, signature) in reports {
            let is_fresh = match report.observation {
                LeaderObservation::RoundTrip(_) => (self.round_trips_ms.get(&report.validator))
                    .is_none_or(|(previous, _)| *previous < report.slot),
                LeaderObservation::Omission => self.is_suspendable(report.slot),
            };
            let is_valid = is_fresh
                && report.slot < slot
                && (configuration.find_validator(report.validator)).is_some_and(|info| {
                    (info.public_key)
                        .verify_signature(&report.build_message(&network_id), &signature)
                });
            match report.observation {
                _ if !is_valid => {}
                LeaderObservation::RoundTrip(round_trip_ms) => {
                    let reports = Arc::make_mut(&mut self.round_trips_ms);
                    reports.retain(|index, _| configuration.find_validator(*index).is_some());
                    reports.insert(report.validator, (report.slot, round_trip_ms));
                }
                LeaderObservation::Omission => {
                    self.start_suspension(slot, configuration.get_parameters().window)
                }
            }
        }
    }

    fn start_suspension(&mut self, slot: Slot, window: u64) {
        let Suspension { start, end, .. } = self.suspension;
        let is_repeated = slot <= end + ESCALATION_WINDOWS * window;
        let slot_count = (u64::from(is_repeated) * 2 * (end.0 - start.0)).clamp(
            MIN_SUSPENSION_WINDOWS * window,
            MAX_SUSPENSION_WINDOWS * window,
        );
        self.suspension = Suspension {
            start: slot,
            end: slot + slot_count,
            preferred: self.preferred,
        };
    }

    /// Returns the ranks of the preferred regions for `slot`, lowest first, or none.
    pub(super) fn rank_regions<'a>(
        &'a self,
        configuration: &'a Configuration,
        slot: Slot,
    ) -> BTreeMap<&'a str, u16> {
        if slot <= self.suspension.end {
            return BTreeMap::new();
        }
        if !self.listed_regions.is_empty() {
            let ranks = self.listed_regions.iter().enumerate().rev();
            return BTreeMap::from_iter(ranks.map(|(rank, region)| (&**region, rank as u16)));
        }
        let (mut samples_ms, mut report_count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for info in configuration.get_validators() {
            let round_trip_ms = self.get_round_trip_ms(info.index);
            report_count += usize::from(round_trip_ms.is_some());
            (samples_ms.entry(&*info.region).or_default()).push(round_trip_ms.unwrap_or(u16::MAX));
        }
        let mut medians_ms = BTreeMap::new();
        for (region, mut samples_ms) in samples_ms {
            let index = samples_ms.len() / 2;
            medians_ms.insert(region, *samples_ms.select_nth_unstable(index).1);
        }
        medians_ms.retain(|_, median_ms| *median_ms < u16::MAX);
        let range_ms = medians_ms.values().min().zip(medians_ms.values().max());
        let is_ranked = report_count >= configuration.get_quorum()
            && range_ms.is_some_and(|(min, max)| max - min >= LeaderReport::MIN_DIFFERENCE_MS);
        medians_ms.retain(|_, _| is_ranked);
        medians_ms
    }
}
