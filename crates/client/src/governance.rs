//! Submits governance records and waits until proofs show their effect.

mod effect;

use std::time::Duration;

use delmora_types::api::{ChangeStatus, RecordRequest, Status};
use delmora_types::governance::{Change, GovernanceRecord, Operation, ValidatorAction};
use delmora_types::{MemberKey, SecretKey, SignatureSet, Slot, ValidatorIndex};
use http::StatusCode;
use serde::Serialize;
use tokio::time::sleep;

pub use self::effect::Activation;
use self::effect::{find_activations, is_reflected};
use crate::error::RequestError;
use crate::failover::timing::REQUEST_TIMEOUT;
use crate::{Client, Error};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The methods that wait for a slot have no timeout of their own, and are cancel safe.
impl Client {
    /// Returns the unverified state of changes, which several validators are asked for.
    pub async fn fetch_change_status(&self) -> Result<ChangeStatus, Error> {
        let read = |endpoint: usize| {
            self.pool.connections[endpoint].get_json::<ChangeStatus>("/v1/configuration/changes")
        };
        let mut statuses = self.pool.read_from_several(read).await?;
        // The median, which one faulty validator among three cannot choose.
        statuses.sort_by_key(|status| {
            (
                status.next_change_number,
                status.latest_configuration_number,
                status.finalized_slot,
            )
        });
        Ok(statuses.swap_remove(statuses.len() / 2))
    }

    /// Returns the validators that one which has finalized `slot` states to be unresponsive.
    pub async fn list_unresponsive_validators(
        &self,
        slot: Slot,
    ) -> Result<Vec<ValidatorIndex>, Error> {
        let read = |endpoint: usize| async move {
            let status: Status = self.pool.connections[endpoint]
                .get_json("/v1/status")
                .await?;
            let health = status.health.filter(|_| status.finalized_slot >= slot);
            health.ok_or_else(|| RequestError::Transport(format!("slot {slot} is not finalized")))
        };
        let (_, health) = self.pool.read_with_failover(REQUEST_TIMEOUT, read).await?;
        Ok(health.unresponsive)
    }

    /// Fails with [`Error::RecordRefused`] if a validator finds `change` invalid apart from its approvals.
    pub async fn check_change(&self, change: &Change) -> Result<(), Error> {
        self.post_to_several("/v1/configuration/dry-run", change)
            .await
    }

    /// Submits `change` until validators state that its number is used. See [`Self::wait_for_change`].
    pub async fn submit_change(
        &self,
        change: &Change,
        approvals: &SignatureSet,
    ) -> Result<(), Error> {
        self.submit_record(|status| {
            (status.next_change_number <= change.number).then(|| GovernanceRecord::Change {
                change: change.clone(),
                approvals: approvals.clone(),
            })
        })
        .await
    }

    /// Waits until the proved configuration has the effect of a submitted `change`, and returns the
    /// configurations that brought it. `report_progress` receives each unverified status.
    pub async fn wait_for_change(
        &self,
        change: &Change,
        mut report_progress: impl FnMut(&ChangeStatus),
    ) -> Result<Vec<Activation>, Error> {
        let is_scheduled = |status: &ChangeStatus| {
            report_progress(status);
            status.next_change_number > change.number
                && (status.key_generation.as_ref())
                    .is_none_or(|generation| generation.change_number != change.number)
        };
        self.wait_for_effect(&change.operations, is_scheduled).await
    }

    /// Suspends the member that owns `key`, and returns the proved configuration that did so.
    pub async fn suspend_member(&self, key: &MemberKey) -> Result<Vec<Activation>, Error> {
        let (network_id, operations) = (
            self.get_genesis().get_network_id(),
            [Operation::SuspendMember { id: key.id }],
        );
        let is_scheduled = |status: &ChangeStatus| self.is_scheduled(&operations[0], status);
        self.submit_record(|status| {
            let change_count = status.next_change_number.saturating_sub(1);
            (!is_scheduled(status))
                .then(|| GovernanceRecord::sign_suspension(&network_id, key, change_count))
        })
        .await?;
        self.wait_for_effect(&operations, is_scheduled).await
    }

    /// Changes the peer address of the validator that owns `secret_key`, and returns the proved
    /// configuration that did so.
    pub async fn set_validator_address(
        &self,
        secret_key: &SecretKey,
        address: &str,
    ) -> Result<Vec<Activation>, Error> {
        let configuration = self.fetch_configuration().await?;
        let validator = (configuration.get_validator_by_key(secret_key.get_public_key()))
            .map_err(|error| Error::Config(error.to_string()))?;
        let operations = [Operation::MoveValidator {
            index: validator.index,
            region: validator.region.clone(),
            address: address.to_owned(),
        }];
        // From a proved slot, so that no validator can obtain a record that becomes valid later.
        let last_slot: Slot =
            self.get_finalized_slot().await? + ValidatorAction::MOVE_VALIDITY_SLOTS / 2;
        let action = ValidatorAction::SetAddress {
            address: address.to_owned(),
            last_slot,
        };
        let record = action.sign(&configuration.get_network_id(), validator.index, secret_key);
        let is_scheduled = |status: &ChangeStatus| self.is_scheduled(&operations[0], status);
        self.submit_record(|status| (!is_scheduled(status)).then(|| record.clone()))
            .await?;
        self.wait_for_effect(&operations, is_scheduled).await
    }

    /// Returns whether the last configuration of `status` has the effect of `operation`.
    fn is_scheduled(&self, operation: &Operation, status: &ChangeStatus) -> bool {
        is_reflected(
            operation,
            &status.apply_amendments(self.get_configuration()),
        )
    }

    /// Sends the record that `build_record` returns for each status, until it returns none.
    async fn submit_record(
        &self,
        build_record: impl Fn(&ChangeStatus) -> Option<GovernanceRecord>,
    ) -> Result<(), Error> {
        let mut was_refused = false;
        loop {
            let status = self.fetch_change_status().await?;
            self.fetch_configuration().await?;
            let Some(request) = build_record(&status).and_then(RecordRequest::from_record) else {
                return Ok(());
            };
            // The first refusal may be due to a record that was executed after `status`.
            match self
                .post_to_several("/v1/configuration/records", &request)
                .await
            {
                Ok(()) => was_refused = false,
                Err(Error::RecordRefused(_)) if !was_refused => was_refused = true,
                Err(error) => return Err(error),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn wait_for_effect(
        &self,
        operations: &[Operation],
        mut is_scheduled: impl FnMut(&ChangeStatus) -> bool,
    ) -> Result<Vec<Activation>, Error> {
        let mut status = self.fetch_change_status().await?;
        while !is_scheduled(&status) {
            sleep(POLL_INTERVAL).await;
            status = self.fetch_change_status().await?;
        }
        // Only proofs are read from here on, which a validator also serves once the change has retired it.
        while self.fetch_configuration().await?.get_number() < status.latest_configuration_number {
            sleep(POLL_INTERVAL).await;
        }
        find_activations(&self.pool.verifier, operations).ok_or_else(|| {
    let number = self.get_configuration().get_number();
    Error::RecordRefused(format!("configuration {number} does not have its effect: another change took its number, or a later one replaced it"))
})
    }

    /// Succeeds if any of several validators accepts `value`, so that no single one can withhold it.
    async fn post_to_several(
        &self,
        path: &str,
        value: &(impl Serialize + Sync),
    ) -> Result<(), Error> {
        let post = |endpoint: usize| async move {
            match self.pool.connections[endpoint].post_json(path, value).await {
                Err(RequestError::Http {
                    status: StatusCode::UNPROCESSABLE_ENTITY | StatusCode::PAYLOAD_TOO_LARGE,
                    detail,
                }) => Ok(Err(self
                    .pool
                    .describe_failure(endpoint, detail.escape_debug()))),
                result => result.map(Ok),
            }
        };
        let answers = self.pool.read_from_several(post).await?;
        (answers.into_iter().reduce(Result::or))
            .unwrap_or(Ok(()))
            .map_err(Error::RecordRefused)
    }
}
