//! Whether the chain advances, and which validators do not vote.

use std::time::Duration;

use delmora_core::Report;
use delmora_types::clock::get_unix_time;
use delmora_types::{Configuration, Slot, ValidatorIndex};

use crate::state::SharedState;

/// The chain counts as halted when a block is overdue by this much.
const HALT_THRESHOLD: Duration = Duration::from_secs(5);
/// A starting validator has the statuses of its running peers after this time.
const CONNECTION_PERIOD: Duration = Duration::from_secs(1);

/// The validators of a configuration that do not vote.
pub(crate) struct NonVoters {
    pub silent: Vec<ValidatorIndex>,
    /// They respond, but are rejoining or below their signing floor.
    pub unable_to_sign: Vec<ValidatorIndex>,
}

impl NonVoters {
    pub fn from_report(configuration: &Configuration, report: &Report) -> Self {
        let (mut silent, mut unable_to_sign) = (Vec::new(), Vec::new());
        for index in configuration
            .get_validators()
            .iter()
            .map(|validator| validator.index)
        {
            match report
                .peers
                .iter()
                .find(|peer| peer.validator == index && peer.is_responsive)
            {
                None => silent.push(index),
                Some(peer) if peer.cannot_sign => unable_to_sign.push(index),
                Some(_) => {}
            }
        }
        Self {
            silent,
            unable_to_sign,
        }
    }

    pub fn get_count(&self) -> usize {
        self.silent.len() + self.unable_to_sign.len()
    }

    /// Returns how many more validators may fail before the chain halts. It is negative in a halt.
    pub fn get_fault_margin(&self, configuration: &Configuration) -> i64 {
        configuration.get_max_faults() as i64 - self.get_count() as i64
    }

    pub fn iter_descriptions(&self) -> impl Iterator<Item = String> {
        let silent = describe_validators("not responding", &self.silent);
        silent
            .into_iter()
            .chain(describe_validators("unable to sign", &self.unable_to_sign))
    }
}

pub(super) fn describe_validators(
    condition: &str,
    validators: &[ValidatorIndex],
) -> Option<String> {
    let indexes: Vec<_> = validators.iter().map(ValidatorIndex::to_string).collect();
    match &indexes[..] {
        [] => None,
        [index] => Some(format!("{condition}: validator {index}")),
        _ => Some(format!("{condition}: validators {}", indexes.join(", "))),
    }
}

/// Returns the time since the last block or the genesis time.
pub(super) fn get_stall(state: &SharedState) -> Duration {
    let genesis_time = Duration::from_millis(state.genesis.get_parameters().genesis_time_ms);
    let chain_age = get_unix_time().saturating_sub(genesis_time);
    let local_stall = state.tip.lock().published_at.elapsed().min(chain_age);
    let core = state.core.lock();
    if core.report.is_ready {
        return local_stall;
    }
    let is_tip_confirmed = is_tip_confirmed(&core.report, state.own_index);
    drop(core);
    let next_start = Duration::from_millis(state.reader.get_state().get_next_start_ms());
    let next_slot_age = get_unix_time().saturating_sub(next_start);
    select_stall(local_stall, next_slot_age, is_tip_confirmed)
}

/// Returns whether a peer is at this validator's finalized slot, and none is ahead.
fn is_tip_confirmed(report: &Report, own_index: ValidatorIndex) -> bool {
    let peers = (report.peers.iter()).filter(|peer| peer.validator != own_index);
    // A peer without a status has slot 0.
    report.finalized > Slot(0) && peers.map(|peer| peer.finalized).max() == Some(report.finalized)
}

/// A restart resets `local_stall`, so until the rejoin a halt is measured by `next_slot_age`.
/// At first that age may only be this validator's own downtime, unless a peer confirms its tip.
fn select_stall(
    local_stall: Duration,
    next_slot_age: Duration,
    is_tip_confirmed: bool,
) -> Duration {
    match local_stall > HALT_THRESHOLD || (is_tip_confirmed && local_stall > CONNECTION_PERIOD) {
        true => local_stall.max(next_slot_age),
        false => local_stall,
    }
}

/// Returns the highest slot that `f + 1` validators report, so an honest one has finalized it.
pub(crate) fn get_network_slot(configuration: &Configuration, report: &Report) -> Slot {
    let mut slots: Vec<_> = report.peers.iter().map(|peer| peer.finalized).collect();
    slots.sort_unstable();
    slots
        .into_iter()
        .nth_back(configuration.get_max_faults())
        .unwrap_or_default()
}

/// Returns why the validator may not know the current validator set.
/// `stall` is the time since the last block.
pub(super) fn describe_unknown_set(
    configuration: &Configuration,
    report: &Report,
    stall: Duration,
) -> Option<String> {
    if let Some(number) = (report.disputed_configuration).filter(|_| stall > HALT_THRESHOLD) {
        return Some(format!(
            "peers have continued without configuration {number}, which an override may have abandoned; see \"Conflicting chains\" in docs/operations.md"
        ));
    }
    let responsive_count = report
        .peers
        .iter()
        .filter(|peer| peer.is_responsive)
        .count();
    let cause = match report.awaited_configuration {
        Some(number) => format!("no peer has proved trusted_configuration {number}"),
        None if stall > HALT_THRESHOLD
            && responsive_count <= 1
            && configuration.get_validator_count() > responsive_count =>
        {
            format!(
                "the other validators of configuration {} are unreachable",
                configuration.get_number()
            )
        }
        None => return None,
    };
    Some(format!(
        "{cause}; if the validator set has changed, list current validators in bootstrap_peers"
    ))
}

pub(super) fn describe_progress(
    configuration: &Configuration,
    report: &Report,
    stall: Duration,
    has_paused: bool,
) -> Option<String> {
    let parameters = configuration.get_parameters();
    let (finalized, network_slot) = (report.finalized, get_network_slot(configuration, report));
    if network_slot > finalized + parameters.window {
        return Some(format!(
            "behind: finalized_slot is {finalized}, peers are at slot {network_slot}"
        ));
    }
    (stall > HALT_THRESHOLD + Duration::from_millis(parameters.slot_interval_ms)).then(|| {
        if has_paused {
            return format!("behind: this process was paused, and has no block after slot {finalized} yet");
        }
        let non_voters = NonVoters::from_report(configuration, report);
        let (validator_count, quorum) = (configuration.get_validator_count(), configuration.get_quorum());
        let summary = format!(
            "halted: no block after slot {finalized} for {} s; {} of {validator_count} validators respond and can sign, the quorum is {quorum}",
            stall.as_secs(),
            validator_count - non_voters.get_count(),
        );
        let missing_block = report.is_next_block_missing.then(|| {
            format!(
                "slot {} is certified, but no peer has served its block \
                 (if every disk that held it is lost, see \"More than f lost disks\" in operations.md)",
                finalized.next()
            )
        });
        (non_voters.iter_descriptions().chain(missing_block)).fold(summary, |text, description| format!("{text}; {description}"))
    })
}

#[cfg(test)]
mod tests {
    use delmora_core::PeerReport;
    use delmora_types::Parameters;
    use delmora_types::dealer::deal_network;

    use super::*;

    fn describe_peers(peer_slots: [u64; 4]) -> Option<String> {
        let genesis = deal_network(1, Parameters::new(0), &[("region", "host:1"); 4], 2)
            .unwrap()
            .genesis;
        let peers = peer_slots.map(|slot| PeerReport {
            finalized: Slot(slot),
            ..PeerReport::default()
        });
        let report = Report {
            finalized: Slot(10),
            peers: peers.into(),
            ..Report::default()
        };
        describe_progress(&genesis, &report, Duration::ZERO, false)
    }

    #[test]
    fn a_halt_counts_only_the_validators_that_can_sign() {
        let network = deal_network(1, Parameters::new(0), &[("region", "host:1"); 7], 2).unwrap();
        let build_peer = |index| PeerReport {
            validator: ValidatorIndex(index),
            is_responsive: index != 5,
            cannot_sign: [0, 4].contains(&index),
            ..PeerReport::default()
        };
        let report = Report {
            peers: (0..7).map(build_peer).collect(),
            ..Report::default()
        };
        let reason = describe_progress(&network.genesis, &report, Duration::from_secs(9), false);
        assert_eq!(
            reason.unwrap(),
            "halted: no block after slot 0 for 9 s; 4 of 7 validators respond and can sign, the quorum is 5; \
             not responding: validator 5; unable to sign: validators 0, 4"
        );
    }

    #[test]
    fn a_halt_names_a_certified_slot_without_its_block() {
        let network = deal_network(1, Parameters::new(0), &[("region", "host:1")], 2).unwrap();
        let report = Report {
            finalized: Slot(10),
            is_next_block_missing: true,
            ..Report::default()
        };
        let reason =
            describe_progress(&network.genesis, &report, Duration::from_secs(9), false).unwrap();
        let expected = "slot 11 is certified, but no peer has served its block";
        assert!(reason.contains(expected), "{reason}");
    }

    #[test]
    fn a_joiner_that_cannot_reach_a_set_of_one_asks_for_bootstrap_peers() {
        let network = deal_network(1, Parameters::new(0), &[("region", "host:1")], 2).unwrap();
        for is_responsive in [false, true] {
            let peer = PeerReport {
                is_responsive,
                ..PeerReport::default()
            };
            let report = Report {
                peers: vec![peer],
                ..Report::default()
            };
            let reason = describe_unknown_set(&network.genesis, &report, Duration::from_secs(9));
            assert_eq!(reason.is_none(), is_responsive);
        }
    }

    #[test]
    fn a_halt_is_measured_across_a_restart() {
        for (local_s, next_slot_age_s, expected_s) in [(1, 45, 1), (10, 54, 54), (10, 0, 10)] {
            let stall = select_stall(
                Duration::from_secs(local_s),
                Duration::from_secs(next_slot_age_s),
                false,
            );
            assert_eq!(stall.as_secs(), expected_s);
        }
    }

    /// KB609.
    #[test]
    fn a_peer_at_the_same_slot_shows_a_halt_soon_after_a_restart() {
        for (peer_slots, expected_s) in [([10, 0, 0], 2), ([10, 10, 0], 45), ([10, 10, 11], 2)] {
            let build_peer = |(index, slot)| PeerReport {
                validator: ValidatorIndex(index),
                finalized: Slot(slot),
                ..PeerReport::default()
            };
            let report = Report {
                finalized: Slot(10),
                peers: (0..).zip(peer_slots).map(build_peer).collect(),
                ..Report::default()
            };
            let [local_stall, next_slot_age] = [2, 45].map(Duration::from_secs);
            let is_confirmed = is_tip_confirmed(&report, ValidatorIndex(0));
            let stall = select_stall(local_stall, next_slot_age, is_confirmed);
            assert_eq!(stall.as_secs(), expected_s, "{peer_slots:?}");
        }
    }

    /// KB609.
    #[test]
    fn a_stall_by_an_own_pause_is_no_halt() {
        let network = deal_network(1, Parameters::new(0), &[("region", "host:1")], 2).unwrap();
        let stall = Duration::from_secs(20);
        let reason = describe_progress(&network.genesis, &Report::default(), stall, true).unwrap();
        assert!(reason.starts_with("behind: "), "{reason}");
    }

    #[test]
    fn only_more_than_f_peers_make_validator_behind() {
        assert_eq!(describe_peers([10, 10, 74, u64::MAX]), None);
        let reason = describe_peers([10, 10, 75, u64::MAX]).unwrap();
        assert_eq!(reason, "behind: finalized_slot is 10, peers are at slot 75");
    }
}
