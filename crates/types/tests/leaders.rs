//! The choice of leaders (S6).

use std::collections::BTreeSet;

use delmora_types::dealer::deal_network;
use delmora_types::governance::Operation;
use delmora_types::{
    Block, FailedLeaders, Genesis, Hash, LeaderObservation, LeaderReport, LeaderSchedule, Manifest,
    Parameters, SecretKey, Slot, ValidatorIndex,
};

/// The delay of a block whose slot has waited for a leader.
const DEADLINE_MS: u64 = 200;

#[derive(Clone)]
struct Chain {
    genesis: Genesis,
    keys: Vec<SecretKey>,
    schedule: LeaderSchedule,
    finalized: Slot,
}

impl Chain {
    /// Validator `i` is in region `i % 4`.
    fn new(validator_count: usize, parameters: Parameters) -> Self {
        let describe_validator = |index| {
            (
                format!("region-{}", index % 4),
                format!("validator-{index}:7000"),
            )
        };
        let validators: Vec<_> = (0..validator_count).map(describe_validator).collect();
        let network = deal_network(1, parameters, &validators, 1).unwrap();
        let (genesis, keys) = (network.genesis, network.validator_keys.iter());
        Self {
            keys: keys.map(|keys| keys.get_secret_key().clone()).collect(),
            schedule: LeaderSchedule::new(&genesis, Slot(0)),
            genesis,
            finalized: Slot(0),
        }
    }

    /// Finalizes a block with `reports`, each with the index of its signing key.
    fn execute_reports(&mut self, reports: &[(usize, LeaderReport)]) {
        let network_id = self.genesis.get_network_id();
        let sign = |(key, report): &(usize, LeaderReport)| {
            report.sign(&network_id, &self.keys[*key]).to_batch()
        };
        let batches = Vec::from_iter(reports.iter().map(sign));
        let digests = batches.iter().map(|batch| batch.get_digest()).collect();
        let slot = self.finalized.next();
        let manifest = Manifest::new(slot, ValidatorIndex(0), 0, network_id, digests).unwrap();
        (self.schedule).execute_reports(&self.genesis, &Block::new(manifest, batches).unwrap());
        self.finalize_slots(1, 0, |_| true);
    }

    fn build_report(&self, index: usize, observation: LeaderObservation) -> (usize, LeaderReport) {
        let report = LeaderReport {
            validator: ValidatorIndex(index as u16),
            slot: self.finalized,
            observation,
        };
        (index, report)
    }

    fn report_round_trips(&mut self, indexes: impl Iterator<Item = usize>, by_region_ms: [u16; 4]) {
        let build = |index| {
            self.build_report(
                index,
                LeaderObservation::RoundTrip(Some(by_region_ms[index % 4])),
            )
        };
        self.execute_reports(&Vec::from_iter(indexes.map(build)));
    }

    /// Returns the regions that lead view 0 in the second window from now.
    fn list_leading_regions(&mut self) -> Vec<u16> {
        let slots = self.finalize_slots(128, 0, |_| true);
        Vec::from_iter(BTreeSet::from_iter(
            slots[70..].iter().map(|leaders| leaders[0] % 4),
        ))
    }

    /// Finalizes blocks of the first working leader, stamped `delay_ms` after the slot's start.
    /// Returns the leaders of each slot.
    fn finalize_slots(
        &mut self,
        slot_count: u64,
        delay_ms: u64,
        is_working: impl Fn(u16) -> bool,
    ) -> Vec<Vec<u16>> {
        let finalize_slot = |_| {
            self.finalized = self.finalized.next();
            let leaders: Vec<_> = self
                .schedule
                .get_leaders(self.finalized)
                .iter()
                .map(|leader| leader.0)
                .collect();
            let proposer = leaders
                .iter()
                .copied()
                .chain(0..)
                .find(|leader| is_working(*leader))
                .unwrap();
            let anchor = Hash::compute(&[&delay_ms.to_be_bytes()]);
            let manifest = Manifest::new(
                self.finalized,
                ValidatorIndex(proposer),
                delay_ms,
                anchor,
                vec![anchor],
            )
            .unwrap();
            self.schedule.append_block(
                &self.genesis,
                self.genesis.get_rules(),
                manifest.get_header(),
                0,
            );
            leaders
        };
        (0..slot_count).map(finalize_slot).collect()
    }
}

fn collect_leaders(slots: &[Vec<u16>]) -> BTreeSet<u16> {
    slots.iter().flatten().copied().collect()
}

#[test]
fn views_and_consecutive_slots_alternate_regions_and_every_validator_leads() {
    let slots = Chain::new(100, Parameters::new(0)).finalize_slots(2_000, 0, |_| true);
    let count_regions = |leaders: &[u16]| {
        leaders
            .iter()
            .map(|leader| leader % 4)
            .collect::<BTreeSet<_>>()
            .len()
    };
    assert!(
        slots
            .iter()
            .all(|leaders| count_regions(&leaders[..3]) == 3 && count_regions(&leaders[1..]) == 3)
    );
    let first_leaders: Vec<_> = slots.iter().map(|leaders| leaders[0]).collect();
    assert!(
        first_leaders
            .windows(3)
            .all(|leaders| count_regions(leaders) == 3)
    );
    assert!(
        first_leaders
            .windows(34)
            .all(|leaders| BTreeSet::from_iter(leaders).len() == 34)
    );
    for validator in 0..100 {
        let slot_count = first_leaders
            .iter()
            .filter(|leader| **leader == validator)
            .count();
        assert!(
            (8..=32).contains(&slot_count),
            "validator {validator} leads {slot_count} slots"
        );
    }
    let pairs: BTreeSet<_> = slots
        .iter()
        .map(|leaders| (leaders[0], leaders[1]))
        .collect();
    assert!(
        pairs.len() > 1_500,
        "{} distinct pairs of a leader and its backup",
        pairs.len()
    );
}

#[test]
fn the_four_leaders_of_a_slot_are_from_four_regions() {
    for leaders in Chain::new(100, Parameters::new(0)).finalize_slots(500, 0, |_| true) {
        let regions = BTreeSet::from_iter(leaders.iter().map(|leader| leader % 4));
        assert_eq!(regions.len(), 4, "{leaders:?}");
    }
}

/// In version 4 a backup decides one bit, as a leader does by failing: whether its block is late.
#[test]
fn the_contents_of_a_timely_block_do_not_change_the_leaders() {
    let skip_delay_ms = FailedLeaders::MAX_SKIP_DELAY_MS;
    for (version, delays_ms) in [
        (3, [0, 1_999]),
        (4, [0, skip_delay_ms]),
        (4, [skip_delay_ms + 1, 1_999]),
    ] {
        let mut chain = Chain::new(16, Parameters::new(0));
        chain.genesis = chain.genesis.with_protocol_version(version).unwrap();
        let [first, second] = delays_ms
            .map(|delay_ms| (chain.clone()).finalize_slots(300, delay_ms, |leader| leader > 1));
        assert_eq!(first, second);
    }
}

#[test]
fn a_failed_leader_is_passed_over_from_one_window_later_until_its_failure_expires() {
    let mut chain = Chain::new(16, Parameters::new(0));
    let healthy_slots = chain.clone().finalize_slots(64, 0, |_| true);
    let failed = healthy_slots[0][0];
    assert_eq!(
        chain.finalize_slots(64, DEADLINE_MS, |leader| leader != failed),
        healthy_slots
    );
    let leaders =
        collect_leaders(&chain.finalize_slots(FailedLeaders::RETENTION_SLOTS, 0, |_| true));
    assert_eq!(
        leaders,
        (0..16).filter(|leader| *leader != failed).collect()
    );
    assert!(collect_leaders(&chain.finalize_slots(40, 0, |_| true)).contains(&failed));
}

#[test]
fn version_4_passes_over_only_leaders_that_have_delayed_a_slot() {
    let skip_delay_ms = FailedLeaders::MAX_SKIP_DELAY_MS;
    for (version, delay_ms, expected_count) in [
        (3, 0, 15),
        (4, skip_delay_ms, 16),
        (4, skip_delay_ms + 1, 15),
    ] {
        let mut chain = Chain::new(16, Parameters::new(0));
        chain.genesis = chain.genesis.with_protocol_version(version).unwrap();
        chain.finalize_slots(128, delay_ms, |leader| leader != 0);
        let slots = chain.finalize_slots(200, 0, |_| true);
        assert_eq!(collect_leaders(&slots).len(), expected_count);
    }
}

fn prefer_regions(chain: &mut Chain, regions: &[&str]) {
    let regions = Vec::from_iter(regions.iter().map(|region| region.to_string()));
    (chain.schedule).execute_operation(&Operation::SetLeaderRegions { regions });
}

#[test]
fn preferred_regions_lead_as_often_as_f_plus_1_distinct_leaders_allow() {
    let mut chain = Chain::new(100, Parameters::new(0));
    prefer_regions(&mut chain, &["region-2", "region-0"]);
    let encoded = borsh::to_vec(&chain.schedule).unwrap();
    assert_eq!(
        borsh::from_slice(&encoded).ok(),
        Some(chain.schedule.clone())
    );
    let slots = chain.finalize_slots(500, 0, |_| true);
    let first_leaders = Vec::from_iter(slots.iter().map(|leaders| leaders[0]));
    for leaders in first_leaders.windows(34) {
        assert_eq!(BTreeSet::from_iter(leaders).len(), 34);
    }
    for leaders in first_leaders[200..].windows(34) {
        let count_region = |region| leaders.iter().filter(|index| *index % 4 == region).count();
        assert_eq!([2, 0].map(count_region), [25, 9]);
    }
    // L5 stays quiet without the first region.
    let slots = chain.finalize_slots(500, 0, |leader| leader % 4 != 2);
    let find_proposer = |leaders: &Vec<u16>| leaders.iter().copied().find(|index| index % 4 != 2);
    for slots in slots.windows(100) {
        assert!(BTreeSet::from_iter(slots.iter().map(find_proposer)).len() > 33);
    }
    prefer_regions(&mut chain, &[]);
    let slots = chain.finalize_slots(200, 0, |_| true);
    assert!(slots[100..].iter().any(|leaders| leaders[0] % 4 == 3));
}

#[test]
fn preferred_regions_are_ignored_if_the_window_is_below_f() {
    let parameters = Parameters {
        window: 4,
        ..Parameters::new(0)
    };
    let mut chain = Chain::new(16, parameters);
    let expected = chain.clone().finalize_slots(100, 0, |_| true);
    prefer_regions(&mut chain, &["region-2"]);
    assert_eq!(chain.finalize_slots(100, 0, |_| true), expected);
}

#[test]
fn at_most_f_leaders_are_passed_over_and_none_after_a_halt() {
    for (delay_ms, expected_count) in [
        (DEADLINE_MS, 11),
        (FailedLeaders::MAX_SLOT_DELAY_MS + 1, 16),
    ] {
        let mut chain = Chain::new(16, Parameters::new(0));
        chain.finalize_slots(64, delay_ms, |leader| leader == 0);
        let slots = chain.finalize_slots(400, 0, |_| true);
        assert_eq!(collect_leaders(&slots[64..]).len(), expected_count);
    }
}

#[test]
fn small_networks_have_a_leader_for_every_view() {
    for validator_count in 1..=4 {
        let slots =
            Chain::new(validator_count, Parameters::new(0))
                .finalize_slots(200, 0, |leader| leader == 0);
        assert!(slots.iter().all(|leaders| leaders.len() == 4));
    }
}

#[test]
fn protocol_version_1_keeps_its_rotation() {
    let mut chain = Chain::new(
        8,
        Parameters {
            deduplication_window_ms: None,
            ..Parameters::new(0)
        },
    );
    for (slot, leaders) in (1..).zip(chain.finalize_slots(200, 0, |leader| leader > 1)) {
        assert_eq!(leaders, [0, 1, 2, 3].map(|view| (slot + view) % 8));
    }
    assert_eq!(
        chain.schedule,
        LeaderSchedule::new(&chain.genesis, chain.finalized)
    );
}

const ROUND_TRIPS_MS: [u16; 4] = [120, 98, 146, 70];

#[test]
fn a_quorum_of_reports_ranks_the_regions_by_their_medians() {
    let mut chain = Chain::new(16, Parameters::new(0));
    chain.report_round_trips(0..10, ROUND_TRIPS_MS);
    assert_eq!(chain.list_leading_regions(), [0, 1, 2, 3]);
    chain.report_round_trips(10..16, ROUND_TRIPS_MS);
    assert_eq!(chain.list_leading_regions(), [1, 3]);
    chain.report_round_trips([0, 4].into_iter(), [1; 4]);
    assert_eq!(chain.list_leading_regions(), [1, 3]);
    let encoded = borsh::to_vec(&chain.schedule).unwrap();
    assert_eq!(
        borsh::from_slice(&encoded).ok(),
        Some(chain.schedule.clone())
    );
    chain.report_round_trips(0..16, [70, 75, 80, 89]);
    assert_eq!(chain.list_leading_regions(), [0, 1, 2, 3]);
}

#[test]
fn forged_replayed_and_early_reports_and_those_of_version_3_change_nothing() {
    let mut chain = Chain::new(4, Parameters::new(0));
    let old = chain.build_report(0, LeaderObservation::RoundTrip(Some(1)));
    chain.execute_reports(&[old]);
    chain.report_round_trips(0..1, ROUND_TRIPS_MS);
    let (_, report) = chain.build_report(0, LeaderObservation::RoundTrip(None));
    let early = LeaderReport {
        slot: Slot(u64::MAX),
        ..report
    };
    chain.execute_reports(&[old, (1, report), (0, early)]);
    let get_round_trip_ms =
        |chain: &Chain| (chain.schedule.get_preference()).get_round_trip_ms(ValidatorIndex(0));
    assert_eq!(get_round_trip_ms(&chain), Some(120));
    chain.genesis = chain.genesis.with_protocol_version(3).unwrap();
    chain.report_round_trips(0..1, [5; 4]);
    assert_eq!(get_round_trip_ms(&chain), Some(120));
}

#[test]
fn an_omission_suspends_the_ranking_for_twice_as_long_each_time() {
    let mut chain = Chain::new(16, Parameters::new(0));
    chain.report_round_trips(0..16, ROUND_TRIPS_MS);
    chain.finalize_slots(100, 0, |_| true);
    for expected_count in [256, 512, 1_024] {
        let report = chain.build_report(5, LeaderObservation::Omission);
        chain.execute_reports(&[report]);
        let start = chain.finalized;
        let waived = chain.schedule.get_preference().get_waived_slots();
        assert_eq!(waived, start + 3..=start + 63);
        let slots = chain.finalize_slots(expected_count + 64, 0, |_| true);
        let last_remote = slots.iter().rposition(|leaders| leaders[0] % 2 == 0);
        assert!((expected_count - 4..expected_count).contains(&(last_remote.unwrap() as u64)));
        chain.execute_reports(&[report]);
        assert_eq!(chain.list_leading_regions(), [1, 3]);
    }
}

/// L5 would otherwise send slots to coin views.
#[test]
fn ranked_leaders_and_their_backups_have_f_plus_1_proposers_without_the_best_region() {
    for validator_count in [4, 7, 8, 13, 100] {
        let mut chain = Chain::new(validator_count, Parameters::new(0));
        chain.report_round_trips(0..validator_count, ROUND_TRIPS_MS);
        let slots = chain.finalize_slots(1_000, 0, |leader| leader % 4 != 3);
        let find_proposer =
            |leaders: &Vec<u16>| leaders.iter().copied().find(|index| index % 4 != 3);
        for slots in slots[70..].windows(validator_count) {
            let proposers = BTreeSet::from_iter(slots.iter().map(find_proposer));
            assert!(proposers.len() > (validator_count - 1) / 3, "{slots:?}");
        }
    }
}

#[test]
fn regions_are_not_ranked_while_many_leaders_are_passed_over() {
    for (failed_count, expected_count) in [(2, 2), (3, 4)] {
        let mut chain = Chain::new(16, Parameters::new(0));
        chain.report_round_trips(0..16, ROUND_TRIPS_MS);
        let is_working = |leader| leader % 4 != 3 || leader / 4 >= failed_count;
        chain.finalize_slots(100, DEADLINE_MS, is_working);
        assert_eq!(chain.list_leading_regions().len(), expected_count);
    }
}
