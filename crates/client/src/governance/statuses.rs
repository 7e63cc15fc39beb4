//! The change statuses of all listed validators, apart from those that provably lag.

use delmora_types::Slot;
use delmora_types::api::ChangeStatus;
use delmora_types::clock::get_unix_time_ms;
use tokio::time::{Instant, sleep};

use super::POLL_INTERVAL;
use super::effect::{count_proved_changes, list_configurations};
use crate::Error;
use crate::failover::EndpointIndex;
use crate::pool::Pool;
use crate::tip::find_tip;

/// Returns the statuses that reflect `min_slot`, and adds the configurations that any validator proves.
pub(super) async fn fetch_statuses(
    pool: &Pool,
    min_slot: Slot,
) -> Result<Vec<(EndpointIndex, ChangeStatus)>, Error> {
    let read = async |endpoint: EndpointIndex| {
        let connection = &pool.connections[endpoint];
        let status = (connection.get_json::<ChangeStatus>("/v1/configuration/changes")).await;
        // After the status, so that no configuration is missing from both.
        pool.update_configuration(endpoint).await?;
        let status = status.inspect_err(|error| pool.record_failure(endpoint, error));
        Ok((status.ok())
            .filter(|status| status.finalized_slot >= min_slot)
            .map(|status| (endpoint, status)))
    };
    Ok(Vec::from_iter(
        pool.read_from_all(read).await?.into_iter().flatten(),
    ))
}

/// Returns at least one status that reflects the highest slot and all changes that a listed validator proves.
pub(super) async fn fetch_current_statuses(
    pool: &Pool,
) -> Result<Vec<(EndpointIndex, ChangeStatus)>, Error> {
    let started_at = Instant::now();
    loop {
        let tip = find_tip(pool, get_unix_time_ms()).await?;
        let mut statuses = fetch_statuses(pool, tip.slot).await?;
        let change_count = count_proved_changes(&list_configurations(&pool.verifier));
        statuses.retain(|(_, status)| status.next_change_number > change_count);
        if !statuses.is_empty() {
            return Ok(statuses);
        }
        pool.check_retry(started_at)?;
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns the lower median of `statuses`, which must not be empty. One faulty validator cannot
/// choose it among three, or raise it among two.
pub(super) fn find_median(statuses: &[(EndpointIndex, ChangeStatus)]) -> &ChangeStatus {
    let mut sorted = Vec::from_iter(statuses.iter().map(|(_, status)| status));
    sorted.sort_by_key(|status| {
        (
            status.next_change_number,
            status.latest_configuration_number,
            status.finalized_slot,
        )
    });
    sorted[(sorted.len() - 1) / 2]
}

/// Fails unless an honest validator is among those that state `number`: f + 1 of `statuses`, or all.
pub(super) fn confirm_change_number(
    pool: &Pool,
    statuses: &[(EndpointIndex, ChangeStatus)],
    number: u64,
) -> Result<(), Error> {
    let describe_dissent = |(endpoint, status): &(EndpointIndex, ChangeStatus)| {
        let stated = status.next_change_number;
        (stated != number).then(|| {
            pool.describe_failure(*endpoint, format_args!("next_change_number is {stated}"))
        })
    };
    let dissents = Vec::from_iter(statuses.iter().filter_map(describe_dissent));
    let max_faults = pool.verifier.get_configuration().get_max_faults();
    if dissents.is_empty() || statuses.len() - dissents.len() > max_faults {
        return Ok(());
    }
    Err(Error::RecordRefused(format!(
        "change number {number} is not confirmed ({}); retry, or list {} validators",
        dissents.join("; "),
        2 * max_faults + 1
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A limit: `journal/bugs/kb99-stale-change-status.md`.
    #[test]
    #[should_panic = "the false change number is shown"]
    fn one_of_two_validators_cannot_lower_the_shown_change_number() {
        let build_status = |next_change_number| ChangeStatus {
            finalized_slot: Slot(100),
            next_change_number,
            next_validator_index: 4,
            latest_configuration_number: 0,
            scheduled: Vec::new(),
            key_generation: None,
        };
        let statuses = [(0, build_status(1)), (1, build_status(2))];
        let number = find_median(&statuses).next_change_number;
        assert_eq!(number, 2, "the false change number is shown");
    }
}
