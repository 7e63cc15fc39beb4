//! Conditions that an operator must see, although the validator is fit to serve.
//!
//! They leave `/readyz` at 200, because one cause, such as a shared cold store, would otherwise
//! remove every validator from its load balancer at once.

use std::time::Duration;

use delmora_core::Report;
use delmora_network::PeerCounters;
use delmora_storage::ColdStoreStatus;
use delmora_types::api::Health;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Configuration, ValidatorIndex};

use super::{describe_unknown_set, get_network_slot, get_stall};
use crate::state::SharedState;

/// The cold store counts as hung when a request takes this long.
const HUNG_COLD_STORE_THRESHOLD: Duration = Duration::from_secs(20);

pub(super) fn format_validators(validators: &[ValidatorIndex]) -> String {
    let indexes: Vec<_> = validators.iter().map(ValidatorIndex::to_string).collect();
    if indexes.is_empty() {
        "none".to_owned()
    } else {
        indexes.join(", ")
    }
}

pub(super) fn list_unresponsive(
    configuration: &Configuration,
    report: &Report,
) -> Vec<ValidatorIndex> {
    let indexes = configuration
        .get_validators()
        .iter()
        .map(|validator| validator.index);
    indexes
        .filter(|index| {
            !report
                .peers
                .iter()
                .any(|peer| peer.validator == *index && peer.is_responsive)
        })
        .collect()
}

fn list_peers(state: &SharedState, is_listed: fn(&PeerCounters) -> bool) -> Vec<ValidatorIndex> {
    let peers = state
        .network
        .get()
        .into_iter()
        .flat_map(|network| network.get_peer_counters());
    (peers.zip(0..).filter(|(peer, _)| is_listed(peer)))
        .map(|(_, index)| ValidatorIndex(index))
        .collect()
}

/// Returns whether an honest peer sees two processes with this validator's key.
pub(crate) fn has_duplicate_key(state: &SharedState) -> bool {
    list_peers(state, |peer| peer.reports_own_duplicate_key).len()
        > state.get_committee().get_max_faults()
}

pub(crate) fn describe_cold_store_failure(status: &ColdStoreStatus) -> Option<String> {
    if status.oldest_request_age > HUNG_COLD_STORE_THRESHOLD {
        return Some(format!(
            "cold store hung: a request has not returned for {} s",
            status.oldest_request_age.as_secs()
        ));
    }
    // The error can name the bucket, which members must not see.
    status
        .error
        .as_ref()
        .map(|_| "cold store failing: the log has the error".to_owned())
}

pub(crate) fn get_health(state: &SharedState) -> Health {
    let (configuration, report) = (&state.get_committee(), state.core.lock().report.clone());
    let unresponsive = list_unresponsive(configuration, &report);
    let banned = list_peers(state, |peer| peer.is_banned);
    let duplicate_key = list_peers(state, |peer| peer.has_duplicate_key);
    let (storage, index) = (
        state.reader.get_status(),
        state.reader.get_index_statistics(),
    );
    let describe_validators = |condition: &str, validators: &[ValidatorIndex]| {
        (!validators.is_empty()).then(|| format!("{condition}: {}", format_validators(validators)))
    };
    let describe_gap = |store: &str, slot_count: u64| {
        (slot_count > 0).then(|| format!("restoring {store}: {slot_count} slots are missing"))
    };
    let membership = state.membership.lock().clone();
    let warnings = [
        membership
            .get_window()
            .iter()
            .find(|committee| !committee.is_supported())
            .map(|committee| {
                format!(
                    "this release stops before slot {}, which runs protocol version {}",
                    committee.get_first_slot(),
                    committee.get_protocol_version()
                )
            }),
        (!unresponsive.is_empty() && unresponsive.len() == configuration.get_max_faults())
            .then(|| "one more failure halts the chain".to_owned()),
        describe_validators("validators not responding", &unresponsive),
        describe_validators("validators banned", &banned),
        describe_validators("validators with a duplicate key", &duplicate_key),
        storage
            .cold_store
            .as_ref()
            .and_then(describe_cold_store_failure),
        (report.missing_proof_count > 0).then(|| {
            format!(
                "{} configuration proofs cannot be served, so new clients and validators fail; unless a peer supplies them, restore data_dir/configurations from a backup",
                report.missing_proof_count
            )
        }),
        describe_unknown_set(configuration, &report, get_stall(state)),
        describe_gap("the archive", storage.missing_slot_count),
        describe_gap("the id history", index.missing_history_slot_count),
    ];
    Health {
        time_ms: get_unix_time_ms(),
        network_slot: get_network_slot(configuration, &report),
        stall_ms: get_stall(state).as_millis() as u64,
        warnings: warnings.into_iter().flatten().collect(),
        unresponsive,
        banned,
        duplicate_key,
    }
}
