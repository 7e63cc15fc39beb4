//! Submits governance records and waits until proofs show their effect.
//!
//! Statuses only select what is sent. Success needs a proved configuration with the effect, and a
//! proof that nothing which was executed before the call replaces that configuration.

mod admissions;
pub(crate) mod effect;
mod proved_status;
mod statuses;

use std::collections::btree_map::{BTreeMap, Entry};

use delmora_types::api::{ChangeStatus, IdentityUsage, RecordRequest, Status};
use delmora_types::governance::{
    Change, GovernanceRecord, Operation, ValidatorAction, build_retirement_message,
    build_suspension_message,
};
use delmora_types::{
    Configuration, Hash, MemberKey, SecretKey, SignatureSet, Slot, ToSigningKey, ValidatorIndex,
};
use futures_util::future::join_all;
use http::StatusCode;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use self::admissions::Admissions;
pub use self::effect::Activation;
use self::effect::{
    describe_missing_effect, find_activations, is_proved, is_reflected, iter_configurations,
};
use self::proved_status::POLL_INTERVAL;
use self::statuses::{fetch_confirmed_status, fetch_current_statuses, fetch_statuses, find_median};
use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::timing::REQUEST_TIMEOUT;
use crate::failover::{EndpointIndex, Failure};
use crate::signing::sign_record;
use crate::slots::request_slot_proof;
use crate::{Client, Error};

/// The consecutive polls in which a record must be refused. The first refusal may be due to a
/// record that was executed after the status.
const REFUSED_POLL_COUNT: u32 = 2;
/// The same if all validators that answer may be faulty.
const UNCONFIRMED_REFUSED_POLL_COUNT: u32 = 10;

/// A validator's answer to a record: `Err` has the description of its refusal.
type Admission = Result<(), String>;

/// The methods that wait for a slot have no timeout of their own, and are cancel safe. They need a
/// block that is stamped after the call, as [`Client::wait_for_current_slot`] does.
impl Client {
    /// Returns the unverified state of changes: the median among the listed validators that state
    /// to have the highest proved slot. It also adds the configurations that any of them proves.
    pub async fn fetch_change_status(&self) -> Result<ChangeStatus, Error> {
        Ok(find_median(&fetch_current_statuses(&self.pool).await?).clone())
    }

    /// Like [`Self::fetch_change_status`], but f + 1 of those validators must state its
    /// change number and validator indexes, or one must prove them, which needs the role operator.
    /// Otherwise the inner error names what each one states.
    pub async fn fetch_confirmed_change_status(
        &self,
    ) -> Result<Result<ChangeStatus, String>, Error> {
        fetch_confirmed_status(&self.pool).await
    }

    /// Returns the last configuration that is scheduled through a slot stamped after the call, or a
    /// later one. It is proved, and may not be in force yet.
    pub async fn fetch_scheduled_configuration(&self) -> Result<Configuration, Error> {
        let started_at = Instant::now();
        loop {
            let (slot, hash) = self.fetch_current_hash().await?;
            let statuses = fetch_statuses(&self.pool, slot).await?;
            if is_proved(&self.pool.verifier, hash) {
                return Ok(self.get_configuration());
            }
            let latest = self.get_configuration();
            let mut stated =
                (statuses.iter()).map(|(_, status)| status.apply_amendments(latest.clone()));
            if let Some(scheduled) = stated.find(|scheduled| scheduled.get_hash() == hash) {
                return Ok(scheduled);
            }
            self.pool.check_retry(started_at)?;
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns one validator's unproved figures of the members' permanent ids. A member's
    /// certificate reads only its own.
    pub async fn fetch_identity_usage(&self) -> Result<IdentityUsage, Error> {
        let read = |endpoint: usize| self.pool.connections[endpoint].get_json("/v1/identity-usage");
        let (_, usage) = self.pool.read_with_failover(REQUEST_TIMEOUT, read).await?;
        Ok(usage)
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

    /// Fails with [`Error::RecordRefused`] if the validators that do not lag find `change` invalid
    /// apart from its approvals.
    pub async fn check_change(&self, change: &Change) -> Result<(), Error> {
        let statuses = fetch_current_statuses(&self.pool).await?;
        let post = async |endpoint: EndpointIndex| {
            if statuses.iter().all(|(current, _)| *current != endpoint) {
                return Err(RequestError::from_transport("it lags behind another"));
            }
            (self.post_value(endpoint, "/v1/configuration/dry-run", change)).await
        };
        let admissions = self.pool.read_from_all(post).await?;
        (admissions.into_iter().reduce(Result::or))
            .unwrap_or(Ok(()))
            .map_err(Error::RecordRefused)
    }

    /// Submits `change` to each validator that lacks it, until one states that its number is used.
    /// See [`Self::wait_for_change`].
    pub async fn submit_change(
        &self,
        change: &Change,
        approvals: &SignatureSet,
    ) -> Result<(), Error> {
        let is_unused = |status: &ChangeStatus| status.next_change_number <= change.number;
        let build_record = |status: &ChangeStatus| {
            is_unused(status).then(|| GovernanceRecord::Change {
                change: change.clone(),
                approvals: approvals.clone(),
            })
        };
        let mut admissions = Admissions::default();
        loop {
            let statuses = fetch_current_statuses(&self.pool).await?;
            (self.post_records(&statuses, build_record, &mut admissions)).await?;
            if !statuses.iter().all(|(_, status)| is_unused(status)) {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until the proved configuration has the effect of a submitted `change`, and returns the
    /// configurations that brought it. `report_progress` receives an unverified status of each poll.
    ///
    /// A [state operation](Operation::is_state_operation) has no proof. Most validators that answer
    /// must state its effect, which needs the role operator.
    pub async fn wait_for_change(
        &self,
        change: &Change,
        mut report_progress: impl FnMut(&ChangeStatus),
    ) -> Result<Vec<Activation>, Error> {
        let is_scheduled = |status: &ChangeStatus| {
            status.next_change_number > change.number
                && (status.key_generation.as_ref())
                    .is_none_or(|generation| generation.change_number != change.number)
        };
        let (current_slot, current_hash) = self.fetch_current_hash().await?;
        if change.operations.iter().any(Operation::is_state_operation) {
            self.wait_for_state_effect(change, current_slot).await?;
        }
        // A validator that the change has retired serves only proofs, so the last statuses are kept.
        let (mut statuses, mut refused_count) = (Vec::new(), 0);
        loop {
            let answers = fetch_statuses(&self.pool, current_slot).await?;
            if !answers.is_empty() {
                report_progress(find_median(&answers));
                statuses = answers;
            }
            let latest_number = self.get_configuration().get_number();
            let is_settled = |status: &ChangeStatus| {
                is_scheduled(status) && status.latest_configuration_number <= latest_number
            };
            let is_stated = !statuses.is_empty();
            if is_proved(&self.pool.verifier, current_hash) {
                match find_activations(iter_configurations(&self.pool.verifier), &change.operations)
                {
                    Some(activations) if !activations.is_empty() => return Ok(activations),
                    // Without a configuration, no proof confirms the status.
                    Some(none) if is_stated && is_settled(find_median(&statuses)) => {
                        return Ok(none);
                    }
                    None if is_stated && statuses.iter().all(|(_, status)| is_settled(status)) => {
                        refused_count += 1;
                        if refused_count >= self.count_required_polls(statuses.len()) {
                            let configuration = self.get_configuration();
                            let reason =
                                describe_missing_effect(&configuration, &change.operations);
                            return Err(Error::RecordRefused(reason));
                        }
                    }
                    _ => refused_count = 0,
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until most validators that have finalized `min_slot` state that the number of `change` is
    /// used, and that they have the effect of its state operations. Fails if at least half deny that effect.
    async fn wait_for_state_effect(&self, change: &Change, min_slot: Slot) -> Result<(), Error> {
        let (timeout, mut refused_count) = (self.pool.scale_timeout(REQUEST_TIMEOUT), 0);
        loop {
            let statuses = fetch_statuses(&self.pool, min_slot).await?;
            let requests = (statuses.iter())
                .filter(|(_, status)| status.next_change_number > change.number)
                .map(|&(endpoint, _)| async move {
                    let post = self.post_value(endpoint, "/v1/configuration/effect", change);
                    (endpoint, apply_timeout(timeout, post).await)
                });
            let (mut confirmed_count, mut refusals) = (0, Vec::new());
            for (endpoint, answer) in join_all(Vec::from_iter(requests)).await {
                match answer {
                    Ok(Ok(())) => confirmed_count += 1,
                    Ok(Err(refusal)) => refusals.push(Error::RecordRefused(format!(
                        "the change is not in force: another change took its number, or a later one replaced it ({refusal})"
                    ))),
                    Err(error) if error.classify_failure() == Failure::Unauthorized => {
                        let last_failure = self.pool.describe_failure(endpoint, error);
                        refusals.push(Error::Unauthorized { last_failure });
                    }
                    Err(error) => self.pool.record_failure(endpoint, &error),
                }
            }
            if 2 * confirmed_count > statuses.len() {
                return Ok(());
            }
            let is_refused = 2 * refusals.len() >= statuses.len();
            match refusals.pop().filter(|_| is_refused) {
                None => refused_count = 0,
                Some(refusal) => {
                    refused_count += 1;
                    if refused_count >= self.count_required_polls(statuses.len()) {
                        return Err(refusal);
                    }
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Suspends the member that owns `key`, and returns the proved configuration that did so.
    pub async fn suspend_member(
        &self,
        key: &MemberKey<impl ToSigningKey>,
    ) -> Result<Vec<Activation>, Error> {
        let network_id = self.get_genesis().get_network_id();
        // A faulty validator can obtain a record for a later count. That one never becomes valid,
        // because the member is resumed only with a new key.
        let (member, secret_key) = (key.id, &key.secret_key.to_signing_key());
        let build_record = |next_change_number: u64| async move {
            let change_count = next_change_number.saturating_sub(1);
            let message = build_suspension_message(&network_id, member, change_count);
            Ok(GovernanceRecord::Suspension {
                member,
                change_count,
                signature: sign_record(secret_key, message).await?,
            })
        };
        self.apply_operation(Operation::SuspendMember { id: key.id }, build_record)
            .await
    }

    /// Revokes the previous key of the member whose new key is `key`, and returns the proved configuration
    /// since which `key` is its only one.
    pub async fn retire_previous_key(
        &self,
        key: &MemberKey<impl ToSigningKey>,
    ) -> Result<Vec<Activation>, Error> {
        let (member, secret_key) = (key.id, key.secret_key.to_signing_key());
        let (configuration, public_key) = (
            self.fetch_configuration().await?,
            secret_key.get_public_key(),
        );
        // Before the rotation is in force, no program can have switched to the new key.
        if (configuration.find_member(member)).is_none_or(|info| info.public_key != public_key) {
            return Err(Error::RecordRefused(format!(
                "{public_key} is not the newest key of member {member} in configuration {}; retire the previous key with the new one, once that is in force",
                configuration.get_number()
            )));
        }
        let message = build_retirement_message(&configuration.get_network_id(), member);
        let signature = sign_record(&secret_key, message).await?;
        let record = GovernanceRecord::KeyRetirement { member, signature };
        let operation = Operation::SetMemberKey {
            id: member,
            public_key,
        };
        self.apply_operation(operation, |_| std::future::ready(Ok(record.clone())))
            .await
    }

    /// Changes the peer address of the validator that owns `secret_key`, and returns the proved
    /// configuration that did so.
    pub async fn set_validator_address(
        &self,
        secret_key: &SecretKey,
        address: &str,
    ) -> Result<Vec<Activation>, Error> {
        (self.pool)
            .read_from_all(|endpoint| self.pool.update_configuration(endpoint))
            .await?;
        let configuration = self.get_configuration();
        let validator = (configuration.get_validator_by_key(secret_key.get_public_key()))
            .map_err(|error| Error::Config(error.to_string()))?;
        let operation = Operation::MoveValidator {
            index: validator.index,
            region: validator.region.clone(),
            address: address.to_owned(),
        };
        // From a proved slot, so that no validator can obtain a record that becomes valid later.
        // The validity starts after the slot of any change that is in force.
        let first_slot = (self.get_finalized_slot().await?)
            .saturating_sub(configuration.get_parameters().window / 2);
        let last_slot: Slot = first_slot + ValidatorAction::MOVE_VALIDITY_SLOTS;
        let action = ValidatorAction::SetAddress {
            address: address.to_owned(),
            last_slot,
        };
        let record = action.sign(&configuration.get_network_id(), validator.index, secret_key);
        self.apply_operation(operation, |_| std::future::ready(Ok(record.clone())))
            .await
    }

    /// Sends a record to each validator whose status lacks the effect of `operation`, until a proof
    /// shows that effect. `build_record` receives the `next_change_number` of that status.
    async fn apply_operation<F: Future<Output = Result<GovernanceRecord, Error>>>(
        &self,
        operation: Operation,
        build_record: impl Fn(u64) -> F,
    ) -> Result<Vec<Activation>, Error> {
        let submit_records = async {
            let mut admissions = Admissions::default();
            loop {
                let statuses = fetch_current_statuses(&self.pool).await?;
                let lacks_effect = |status: &ChangeStatus| {
                    !is_reflected(
                        &operation,
                        &status.apply_amendments(self.get_configuration()),
                    )
                };
                let mut records = BTreeMap::new();
                for (_, status) in &statuses {
                    let number = status.next_change_number;
                    if let (true, Entry::Vacant(entry)) =
                        (lacks_effect(status), records.entry(number))
                    {
                        entry.insert(build_record(number).await?);
                    }
                }
                let build_missing_record = |status: &ChangeStatus| {
                    let record = records.get(&status.next_change_number);
                    record.filter(|_| lacks_effect(status)).cloned()
                };
                (self.post_records(&statuses, build_missing_record, &mut admissions)).await?;
                sleep(POLL_INTERVAL).await;
            }
        };
        // Each poll of `submit_records` adds the configurations that any validator proves.
        let wait_for_effect = async {
            let (_, current_hash) = self.fetch_current_hash().await?;
            let mut checked_number = None;
            loop {
                let number = Some(self.get_configuration().get_number());
                if std::mem::replace(&mut checked_number, number) != number
                    && is_proved(&self.pool.verifier, current_hash)
                    && let Some(activations) = find_activations(
                        iter_configurations(&self.pool.verifier),
                        std::slice::from_ref(&operation),
                    )
                {
                    return Ok(activations);
                }
                sleep(POLL_INTERVAL / 5).await;
            }
        };
        tokio::select! {
            result = submit_records => result,
            result = wait_for_effect => result,
        }
    }

    /// Returns a slot that is stamped after the call, and the proved hash of the last configuration
    /// that was scheduled through it.
    pub async fn fetch_current_hash(&self) -> Result<(Slot, Hash), Error> {
        let slot = self.wait_for_current_slot().await?;
        let request_proof = |endpoint| request_slot_proof(&self.pool, endpoint, slot);
        let proofs = (self.pool.read_concurrently(usize::MAX, 1, request_proof)).await?;
        // A slot of protocol version 1 commits to no configuration.
        let hash = proofs[0].get_commitment().map_or_else(
            || self.pool.verifier.get_genesis().get_hash(),
            |commitment| commitment.summary.configuration_hash,
        );
        Ok((slot, hash))
    }

    /// Sends each validator of `statuses` the record that `build_record` returns for its status.
    /// Fails once all of them have refused one in consecutive calls, which `admissions` counts.
    async fn post_records(
        &self,
        statuses: &[(EndpointIndex, ChangeStatus)],
        build_record: impl Fn(&ChangeStatus) -> Option<GovernanceRecord>,
        admissions: &mut Admissions,
    ) -> Result<(), Error> {
        let timeout = self.pool.scale_timeout(REQUEST_TIMEOUT);
        let find_refusal = |(endpoint, status): &(EndpointIndex, ChangeStatus)| {
            let (endpoint, request) = (
                *endpoint,
                build_record(status).and_then(RecordRequest::from_record),
            );
            async move {
                let request = request?;
                let post = self.post_value(endpoint, "/v1/configuration/records", &request);
                match apply_timeout(timeout, post).await {
                    Ok(admission) => admission.err().map(Error::RecordRefused),
                    Err(error) if error.classify_failure() == Failure::Unauthorized => {
                        let last_failure = self.pool.describe_failure(endpoint, error);
                        Some(Error::Unauthorized { last_failure })
                    }
                    Err(_) => None,
                }
            }
        };
        let refusals = join_all(Vec::from_iter(statuses.iter().map(find_refusal))).await;
        admissions.record_poll(refusals, self.count_required_polls(statuses.len()))
    }

    /// Returns in how many consecutive polls `validator_count` validators must refuse a record.
    fn count_required_polls(&self, validator_count: usize) -> u32 {
        match validator_count >= self.pool.count_required_refusals() {
            true => REFUSED_POLL_COUNT,
            false => UNCONFIRMED_REFUSED_POLL_COUNT,
        }
    }

    pub(crate) async fn post_value(
        &self,
        endpoint: EndpointIndex,
        path: &str,
        value: &(impl Serialize + Sync),
    ) -> Result<Admission, RequestError> {
        match self.pool.connections[endpoint].post_json(path, value).await {
            Err(RequestError::Http {
                status: StatusCode::UNPROCESSABLE_ENTITY | StatusCode::PAYLOAD_TOO_LARGE,
                detail,
            }) => Ok(Err(self
                .pool
                .describe_failure(endpoint, detail.escape_debug()))),
            result => result.map(Ok),
        }
    }
}
