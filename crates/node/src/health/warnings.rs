//! Conditions that an operator must see, although the validator is fit to serve.
//!
//! They leave `/readyz` at 200, because one cause, such as a shared cold store, would otherwise
//! remove every validator from its load balancer at once.

use std::sync::atomic::Ordering;

use delmora_core::Report;
use delmora_network::PeerCounters;
use delmora_storage::{ColdStoreStatus, get_async_read_error};
use delmora_types::api::Health;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Configuration, ValidatorIndex};

use super::progress::{
    NonVoters, describe_unknown_set, describe_validators, get_network_slot, get_stall,
};
use crate::node_state::NodeState;
use crate::signing_status::describe_clock_step;
use crate::state::SharedState;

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
    let mut reporters = list_peers(state, |peer| peer.reports_own_duplicate_key);
    // Any number of retired validators may lie, and the report suspends signing.
    let committee = state.get_committee();
    reporters.retain(|peer| committee.has_validator(*peer));
    reporters.len() > committee.get_max_faults()
}

pub(crate) fn describe_cold_store_failure(status: &ColdStoreStatus) -> Option<String> {
    if status.is_hung() {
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

pub(crate) fn describe_unsupported_version<'a>(
    mut configurations: impl Iterator<Item = &'a Configuration>,
) -> Option<String> {
    let configuration = configurations.find(|configuration| {
        configuration.get_protocol_version() > Configuration::MAX_PROTOCOL_VERSION
    })?;
    Some(format!(
        "this release stops before slot {}, which runs protocol version {}",
        configuration.get_first_slot(),
        configuration.get_protocol_version()
    ))
}

pub(crate) fn list_storage_warnings(state: &NodeState) -> Vec<String> {
    let (storage, index) = (
        state.reader.get_status(),
        state.reader.get_index_statistics(),
    );
    let describe_gap = |store: &str, slot_count: u64| {
        (slot_count > 0).then(|| format!("restoring {store}: {slot_count} slots are missing"))
    };
    let warnings = [
        storage
            .cold_store
            .as_ref()
            .and_then(describe_cold_store_failure),
        (storage.unreadable_segment_count > 0)
            .then(|| "archive unreadable: the log names the file and the error".to_owned()),
        get_async_read_error()
            .map(|error| format!("slow index reads: asynchronous I/O is unavailable: {error}")),
        describe_gap("the archive", storage.missing_slot_count),
        describe_gap("the id history", index.missing_history_slot_count),
    ];
    warnings.into_iter().flatten().collect()
}

pub(crate) fn get_health(state: &SharedState) -> Health {
    let (configuration, report) = (&state.get_committee(), state.core.lock().report.clone());
    let non_voters = NonVoters::from_report(configuration, &report);
    let banned = list_peers(state, |peer| peer.is_banned);
    let duplicate_key = list_peers(state, |peer| peer.has_duplicate_key);
    let membership = state.membership.lock().clone();
    let warnings = [
        describe_unsupported_version(membership.get_window().iter().map(|committee| &***committee)),
        match non_voters.get_count() {
            0 => None,
            count if count > configuration.get_max_faults() => Some("no quorum".to_owned()),
            count => (count == configuration.get_max_faults())
                .then(|| "one more failure halts the chain".to_owned()),
        },
        (non_voters.iter_descriptions()).reduce(|first, second| format!("{first}; {second}")),
        (report.count_holders() < configuration.get_quorum()).then(|| describe_holders(&report)),
        describe_clock_step(&report, &state.config_file),
        (state.is_watermark_failing.get())
            .is_some_and(|is_failing| is_failing.load(Ordering::Relaxed))
            .then(|| "watermark not stored: the cold store cannot expose a restored snapshot; the log has the error".to_owned()),
        describe_validators("banned", &banned),
        describe_validators("duplicate key", &duplicate_key),
        (report.missing_proof_count > 0).then(|| {
            format!(
                "{} configuration proofs cannot be served, so new clients and validators fail; unless a peer supplies them, restore data_dir/configurations from a backup",
                report.missing_proof_count
            )
        }),
        (report.is_coin_share_missing).then(|| {
            "no coin share: this validator missed the review of a faulty dealing; it gets a share at the next change of the set".to_owned()
        }),
        report.contradicted_configuration.map(|number| {
            format!("a peer proves configuration {number} of another chain; compare the validators with `delmora verify`")
        }),
        describe_unknown_set(configuration, &report, get_stall(state)),
    ];
    let mut unresponsive = [non_voters.silent, non_voters.unable_to_sign].concat();
    unresponsive.sort_unstable();
    Health {
        max_finality_ms: None,
        unready_reason: None,
        release: Some(env!("CARGO_PKG_VERSION").into()),
        time_ms: get_unix_time_ms(),
        network_slot: get_network_slot(configuration, &report),
        stall_ms: get_stall(state).as_millis() as u64,
        warnings: (warnings.into_iter().flatten())
            .chain(list_storage_warnings(state))
            .collect(),
        unresponsive,
        banned,
        duplicate_key,
    }
}

pub(super) fn describe_holders(report: &Report) -> String {
    format!(
        "only {} of {} validators can sign and store the whole chain, so replace no disk",
        report.count_holders(),
        report.peers.len()
    )
}
