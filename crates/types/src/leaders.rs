//! The leaders of each slot (S6). See `journal/leader-selection.md`.

mod preference;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::preference::LeaderPreference;
use crate::governance::Operation;
use crate::legacy::ProtocolVersion;
use crate::{Block, Configuration, Hash, Header, Slot, ValidatorIndex, ValidatorInfo, codec};

/// Backups are preferably the first leaders of this many slots earlier. Validators have just seen
/// whether those work, so they seldom wait for two deadlines in one slot.
const TRIED_SLOT_DISTANCES: Range<usize> = 8..32;

/// The validators that failed as leaders most recently, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FailedLeaders(
    #[borsh(
        serialize_with = "codec::write_list",
        deserialize_with = "codec::read_list"
    )]
    Vec<(ValidatorIndex, Slot)>,
);

impl FailedLeaders {
    /// A failure counts for this many slots: ten minutes at the default interval.
    pub const RETENTION_SLOTS: u64 = 2_400;
    /// A slot that is later than this was halted, which is not its leaders' failure.
    pub const MAX_SLOT_DELAY_MS: u64 = 5_000;
    /// A backup's block that is no later than this has waited for no leader's deadline. The leaders
    /// before it were known to be down, cost nothing, and can lead again as soon as they return.
    pub const MAX_SKIP_DELAY_MS: u64 = 125;

    /// Returns whether `validator` is listed.
    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        self.0.iter().any(|(failed, _)| *failed == validator)
    }

    /// Adds the `leaders` that failed in `slot`, and keeps the newest `max_count` unexpired entries.
    /// An entry is not renewed, because a listed leader's views are timed out without a trial.
    pub fn record_failures(&mut self, slot: Slot, leaders: &[ValidatorIndex], max_count: usize) {
        for leader in leaders {
            if !self.contains(*leader) {
                self.0.push((*leader, slot));
            }
        }
        self.0
            .retain(|(_, failed_slot)| *failed_slot + Self::RETENTION_SLOTS > slot);
        self.0.drain(..self.0.len().saturating_sub(max_count));
    }
}

/// The leaders of one slot, in view order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct SlotLeaders(
    #[borsh(
        serialize_with = "codec::write_list",
        deserialize_with = "codec::read_list"
    )]
    Vec<ValidatorIndex>,
);

/// The leaders of the `window` slots after a finalized one. They depend only on the blocks through it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeaderSchedule {
    preference: Box<LeaderPreference>,
    finalized: Slot,
    slots: Vec<SlotLeaders>,
    failed: FailedLeaders,
}

/// It precedes a preference that is not empty, in place of the finalized slot. Earlier protocol
/// versions have none.
const PREFERENCE_MARKER: Slot = Slot(u64::MAX);

impl BorshSerialize for LeaderSchedule {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if *self.preference != LeaderPreference::default() {
            (PREFERENCE_MARKER, &self.preference).serialize(writer)?;
        }
        self.finalized.serialize(writer)?;
        codec::write_list(&self.slots, writer)?;
        self.failed.serialize(writer)
    }
}

impl BorshDeserialize for LeaderSchedule {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (preference, finalized) = match Slot::deserialize_reader(reader)? {
            PREFERENCE_MARKER => BorshDeserialize::deserialize_reader(reader)?,
            finalized => (Box::default(), finalized),
        };
        Ok(Self {
            preference,
            finalized,
            slots: codec::read_list(reader)?,
            failed: FailedLeaders::deserialize_reader(reader)?,
        })
    }
}

impl LeaderSchedule {
    /// Returns the schedule after `finalized`, which is slot 0 or a slot of protocol version 1.
    pub fn new(configuration: &Configuration, finalized: Slot) -> Self {
        let mut schedule = Self {
            preference: Box::default(),
            finalized,
            slots: Vec::new(),
            failed: FailedLeaders::default(),
        };
        for _ in 0..configuration.get_parameters().window {
            schedule.extend_window(configuration);
        }
        schedule
    }

    /// Returns the leaders of `slot` in view order, or none if it is outside the window.
    pub fn get_leaders(&self, slot: Slot) -> &[ValidatorIndex] {
        let index = slot.0.checked_sub(self.finalized.0 + 1);
        index
            .and_then(|index| self.slots.get(usize::try_from(index).ok()?))
            .map_or(&[], |leaders| &leaders.0)
    }

    /// Applies `operation` to the slots that are drawn from now on, if it concerns leaders.
    pub fn execute_operation(&mut self, operation: &Operation) {
        if let Operation::SetLeaderRegions { regions } = operation {
            self.preference.listed_regions = regions.clone().into();
        }
    }

    /// Applies the reports in `block`, whose slot has `configuration`, to the slots that are drawn from now on.
    pub fn execute_reports(&mut self, configuration: &Configuration, block: &Block) {
        if configuration.get_rules().has_leader_reports() {
            self.preference.execute_reports(configuration, block);
        }
    }

    /// Returns what ranks the regions (S9).
    pub fn get_preference(&self) -> &LeaderPreference {
        &self.preference
    }

    /// Advances by the next slot, which has `header` and started at `start_ms`. `configuration` is
    /// that of the slot that enters the window, and `rules` decide whether skipped leaders have failed.
    pub fn append_block(
        &mut self,
        configuration: &Configuration,
        rules: ProtocolVersion,
        header: &Header,
        start_ms: u64,
    ) {
        assert_eq!(
            header.slot,
            self.finalized.next(),
            "slots must be consecutive"
        );
        let leaders = &self.slots[0].0;
        let were_skipped = rules.keeps_skipped_leaders()
            && header.timestamp_ms <= start_ms.saturating_add(FailedLeaders::MAX_SKIP_DELAY_MS)
            && leaders.contains(&header.proposer);
        let is_counted = configuration.get_rules().has_execution_summary()
            && !were_skipped
            && header.timestamp_ms <= start_ms.saturating_add(FailedLeaders::MAX_SLOT_DELAY_MS);
        let failed_count = leaders
            .iter()
            .take_while(|leader| is_counted && **leader != header.proposer)
            .count();
        self.failed.record_failures(
            header.slot,
            &leaders[..failed_count],
            configuration.get_max_faults(),
        );
        self.extend_window(configuration);
        self.slots.remove(0);
        self.finalized = header.slot;
    }

    fn extend_window(&mut self, configuration: &Configuration) {
        let slot = self.finalized.next() + self.slots.len() as u64;
        let view_count = configuration.get_parameters().backup_views as usize + 1;
        let mut ranks = self.preference.rank_regions(configuration, slot);
        // With a shorter history, the preferred regions could have under `f + 1` leaders in all (L5).
        // So could the few validators that remain beside many failed ones.
        let max_faults = configuration.get_max_faults();
        ranks
            .retain(|_, _| max_faults <= self.slots.len() && 2 * self.failed.0.len() <= max_faults);
        let leaders = match configuration.get_rules() {
            ProtocolVersion::V1 => rotate_leaders(configuration, slot, view_count),
            _ => self.draw_leaders(configuration, slot, view_count, &ranks),
        };
        if !ranks.is_empty() {
            self.preference.record_preferred_slot(slot);
        }
        self.slots.push(SlotLeaders(leaders));
    }

    /// Returns the leaders of `slot`. Each view takes the first in rank among its candidates.
    ///
    /// Candidates exclude the regions of the preceding leaders, latest first: for view 0 those of the
    /// preceding slots' first leaders, and for a backup those of the slot's earlier leaders. View 0 also
    /// excludes the first leaders of the last `f` slots. With `region_ranks`, it takes the best region instead.
    fn draw_leaders(
        &self,
        configuration: &Configuration,
        slot: Slot,
        view_count: usize,
        region_ranks: &BTreeMap<&str, u16>,
    ) -> Vec<ValidatorIndex> {
        let (validators, max_faults) = (
            configuration.get_validators(),
            configuration.get_max_faults(),
        );
        let mut eligible: Vec<_> = validators
            .iter()
            .filter(|info| !self.failed.contains(info.index))
            .collect();
        // No block is an input of the rank, so a proposer has nothing to grind.
        eligible.sort_by_cached_key(|info| {
            Hash::compute_in_domain(
                "delmora/v2/leader",
                &[
                    &configuration.get_network_id().0,
                    &slot.0.to_be_bytes(),
                    &info.index.0.to_be_bytes(),
                ],
            )
        });
        let earlier = self.slots.iter().rev().map(|leaders| leaders.0[0]);
        let recent: BTreeSet<_> = earlier.clone().take(max_faults).collect();
        let is_rested = |info: &&ValidatorInfo| !recent.contains(&info.index);
        let first = if !region_ranks.is_empty() {
            // Only `f + 1` validators lead view 0, so the backups of those that fail must be others,
            // and take turns (L5).
            let earlier = self.slots.iter().rev().take(max_faults);
            let busy = BTreeSet::from_iter(earlier.flat_map(|leaders| leaders.0.iter().take(2)));
            let first = (eligible.iter().copied().filter(is_rested))
                .min_by_key(|info| region_ranks.get(&*info.region).unwrap_or(&u16::MAX));
            eligible.sort_by_key(|info| busy.contains(&info.index));
            first
        } else {
            let candidates =
                exclude_regions(configuration, eligible.clone(), earlier.clone(), max_faults);
            let tried: BTreeSet<_> = earlier
                .take(TRIED_SLOT_DISTANCES.end)
                .skip(TRIED_SLOT_DISTANCES.start)
                .collect();
            eligible.sort_by_key(|info| !tried.contains(&info.index));
            candidates.into_iter().find(is_rested)
        };
        let mut leaders = vec![first.expect("over f candidates remain").index];
        let is_spanning = configuration.get_rules().has_spanning_leaders();
        while leaders.len() < view_count.min(eligible.len()) {
            let remaining = eligible
                .iter()
                .copied()
                .filter(|info| !leaders.contains(&info.index));
            let candidates = exclude_regions(
                configuration,
                remaining.collect(),
                leaders.iter().rev().copied(),
                if is_spanning { 0 } else { max_faults },
            );
            leaders.push(candidates[0].index);
        }
        leaders.into_iter().cycle().take(view_count).collect()
    }
}

/// Removes the region of each of `leaders` from `candidates` in turn, while more than `min_count` remain.
fn exclude_regions<'a>(
    configuration: &Configuration,
    mut candidates: Vec<&'a ValidatorInfo>,
    leaders: impl Iterator<Item = ValidatorIndex>,
    min_count: usize,
) -> Vec<&'a ValidatorInfo> {
    let find_info = |leader| {
        configuration
            .get_validators()
            .iter()
            .find(|info| info.index == leader)
    };
    for leader in leaders.filter_map(find_info) {
        let is_kept = |info: &&ValidatorInfo| info.region != leader.region;
        if candidates.iter().copied().filter(is_kept).count() <= min_count {
            break;
        }
        candidates.retain(is_kept);
    }
    candidates
}

/// Protocol version 1: a fixed rotation over which each region's validators are spread evenly.
fn rotate_leaders(
    configuration: &Configuration,
    slot: Slot,
    view_count: usize,
) -> Vec<ValidatorIndex> {
    let (regions, mut order) = (configuration.list_regions(), Vec::new());
    for (region, members) in regions.iter().enumerate() {
        for (index, validator) in members.iter().enumerate() {
            let phase = (index * regions.len() + region) as u64 * (1 << 32) / members.len() as u64;
            order.push((phase, *validator));
        }
    }
    order.sort_unstable();
    let rotation = order.iter().map(|(_, validator)| *validator).cycle();
    rotation
        .skip((slot.0 % order.len() as u64) as usize)
        .take(view_count)
        .collect()
}
