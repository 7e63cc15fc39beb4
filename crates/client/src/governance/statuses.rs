//! The change statuses of all listed validators, apart from those that provably lag.

use delmora_types::Slot;
use delmora_types::api::ChangeStatus;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::governance::Participant;
use tokio::time::{Instant, sleep};

use super::effect::{count_proved_changes, iter_configurations};
use super::proved_status::{POLL_INTERVAL, fetch_proved_status};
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

/// Returns the statuses that reflect `min_slot` and all changes that a listed validator proves.
async fn fetch_plausible_statuses(
    pool: &Pool,
    min_slot: Slot,
) -> Result<Vec<(EndpointIndex, ChangeStatus)>, Error> {
    let mut statuses = fetch_statuses(pool, min_slot).await?;
    let change_count = count_proved_changes(iter_configurations(&pool.verifier));
    statuses.retain(|(_, status)| status.next_change_number > change_count);
    Ok(statuses)
}

/// Returns the highest slot that a listed validator proves, and at least one plausible status.
async fn fetch_tip_statuses(
    pool: &Pool,
) -> Result<(Slot, Vec<(EndpointIndex, ChangeStatus)>), Error> {
    let started_at = Instant::now();
    loop {
        let slot = find_tip(pool, get_unix_time_ms(), None).await?.slot;
        let statuses = fetch_plausible_statuses(pool, slot).await?;
        if !statuses.is_empty() {
            return Ok((slot, statuses));
        }
        pool.check_retry(started_at)?;
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns at least one status that reflects the highest slot and all changes that a listed validator proves.
pub(super) async fn fetch_current_statuses(
    pool: &Pool,
) -> Result<Vec<(EndpointIndex, ChangeStatus)>, Error> {
    Ok(fetch_tip_statuses(pool).await?.1)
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

/// Returns what numbers a change and its added validators. A participant keeps its index.
fn get_counters(status: &ChangeStatus) -> (u64, u32, &[Participant]) {
    let participants =
        (status.key_generation.as_ref()).map_or(&[][..], |generation| &generation.participants);
    (
        status.next_change_number,
        status.next_validator_index,
        participants,
    )
}

/// Returns the median of the statuses whose counters `required_count` of `statuses` state.
fn find_agreed_status(
    statuses: &[(EndpointIndex, ChangeStatus)],
    required_count: usize,
) -> Option<ChangeStatus> {
    let mut agreed = statuses.to_vec();
    agreed.retain(|(_, status)| {
        let equal =
            (statuses.iter()).filter(|(_, other)| get_counters(other) == get_counters(status));
        equal.count() >= required_count
    });
    (!agreed.is_empty()).then(|| find_median(&agreed).clone())
}

/// Implements [`crate::Client::fetch_confirmed_change_status`].
pub(super) async fn fetch_confirmed_status(
    pool: &Pool,
) -> Result<Result<ChangeStatus, String>, Error> {
    let start_ms = get_unix_time_ms();
    let (slot, mut statuses) = fetch_tip_statuses(pool).await?;
    let max_faults = pool.verifier.get_configuration().get_max_faults();
    // Fewer than `f + 1` equal statuses may all be false, so they need a proof (T2).
    if let Some(status) = find_agreed_status(&statuses, max_faults + 1) {
        return Ok(Ok(status));
    }
    // An honest validator can finalize `slot`, or a change, slightly later than a faulty one.
    if pool.connections.len() > max_faults {
        sleep(POLL_INTERVAL).await;
        let repeated = fetch_plausible_statuses(pool, slot).await?;
        statuses.retain(|(endpoint, _)| repeated.iter().all(|(other, _)| other != endpoint));
        statuses.extend(repeated);
    }
    let confirmed = match find_agreed_status(&statuses, max_faults + 1) {
        None => fetch_proved_status(pool, start_ms).await,
        agreed => agreed,
    };
    Ok(confirmed.ok_or_else(|| {
        let claims = statuses.iter().map(|(endpoint, status)| {
            let (number, index, participants) = get_counters(status);
            let claim = format!("next_change_number is {number}, next_validator_index is {index}, key_generation has {} participants", participants.len());
            pool.describe_failure(*endpoint, claim)
        });
        format!(
            "the next change number is not confirmed ({}); retry, or list {} validators",
            Vec::from_iter(claims).join("; "),
            2 * max_faults + 1
        )
    }))
}

#[cfg(test)]
mod tests {
    use delmora_types::api::KeyGeneration;
    use delmora_types::{SecretKey, ValidatorIndex};

    use super::*;

    #[test]
    fn one_of_two_validators_cannot_state_the_index_of_a_joining_key() {
        let honest = ChangeStatus {
            finalized_slot: Slot(9),
            next_change_number: 1,
            next_validator_index: 4,
            latest_configuration_number: 0,
            scheduled: Vec::new(),
            key_generation: None,
        };
        let mut faulty = honest.clone();
        faulty.key_generation = Some(KeyGeneration {
            change_number: 0,
            participants: vec![Participant {
                index: ValidatorIndex(7),
                public_key: SecretKey::from_seed([1; 32]).get_public_key(),
                region: "eu-west".into(),
                address: "a:1".into(),
            }],
            dealers: Vec::new(),
            fault_margin: 0,
        });
        let statuses = [(0, faulty), (1, honest.clone()), (2, honest.clone())];
        assert_eq!(find_agreed_status(&statuses[..2], 2), None);
        assert_eq!(find_agreed_status(&statuses, 2), Some(honest));
    }
}
