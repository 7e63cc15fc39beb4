//! Approves and submits a scenario's changes, and checks their effect as a bank would see it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use delmora_client::{
    Client, Error, ProofVerifier, Resolution, generate_transfer_id, sign_transfer,
};
use delmora_types::governance::{Change, Operation};
use delmora_types::{MemberId, MemberKey, SecretKey, TransferBody, ValidatorIndex};
use futures_util::future::join_all;
use tokio::sync::Mutex;

use crate::clock::{get_unix_time_ms, sleep_until_unix_time};
use crate::deployment::Deployment;
use crate::history::{ChangeOutcome, Record, Recorder};
use crate::regions::get_local_region;
use crate::scenario::{PlannedChange, PlannedOperation, Replacements, Scenario};

/// Acts for all operators, with the keys in the deployment directory.
pub(super) struct Operator<'a> {
    deployment: &'a Deployment,
    scenario: &'a Scenario,
    replacements: &'a Replacements,
    client: Client,
    /// Held from the choice of a change's number until its execution. Waiters get it in order.
    submission_lock: Mutex<()>,
}

impl<'a> Operator<'a> {
    /// Returns `None` unless the scenario has changes and this machine is the one that submits them.
    pub fn connect_client(
        deployment: &'a Deployment,
        scenario: &'a Scenario,
        replacements: &'a Replacements,
        is_local: impl Fn(usize) -> bool,
    ) -> Result<Option<Self>> {
        if scenario.changes.is_empty() {
            return Ok(None);
        }
        let live = scenario.list_live_validators(&scenario.build_fault_schedule()?);
        let home = *live
            .last()
            .context("changes need a validator without a fault")?;
        if !is_local(home) {
            return Ok(None);
        }
        let successor = replacements
            .iter()
            .find_map(|(successor, retiring)| (*retiring == home).then_some(*successor));
        let config = deployment
            .build_client_config([home].into_iter().chain(successor), get_local_region(home));
        let client = Client::new(
            config,
            Arc::new(ProofVerifier::new(deployment.genesis.clone())),
        )?;
        Ok(Some(Self {
            deployment,
            scenario,
            replacements,
            client,
            submission_lock: Mutex::default(),
        }))
    }

    /// Records the outcome of every change. One that is not in force at `end_time_ms` has failed.
    /// Returns the first slot of the new validator set, if one has taken over.
    pub async fn run_changes(
        &self,
        start_time_ms: u64,
        end_time_ms: u64,
        recorder: &Recorder,
    ) -> Option<u64> {
        let run_change = async |change: &PlannedChange| {
            let offset_ms = self.scenario.warmup_s * 1000
                + change.at.resolve_ms(self.scenario.duration_s * 1000);
            let submitted_ms = start_time_ms + offset_ms;
            let timeout = Duration::from_millis(end_time_ms.saturating_sub(get_unix_time_ms()));
            let result =
                tokio::time::timeout(timeout, self.apply_change(change.operation, submitted_ms))
                    .await;
            let (name, replacements) = match change.operation {
                PlannedOperation::AddMembers(count) => {
                    (format!("addition of {count} members"), Replacements::new())
                }
                PlannedOperation::RevokeKey => ("revocation of a key".into(), Replacements::new()),
                PlannedOperation::ReplaceValidators(_) => (
                    format!("replacement of {} validators", self.replacements.len()),
                    self.replacements.clone(),
                ),
            };
            let first_slot = (result
                .context("it was not in force at the end of the run")
                .flatten())
            .map_err(|error| format!("{error:#}"));
            let handover_slot =
                (first_slot.as_ref().ok().copied()).filter(|_| !replacements.is_empty());
            recorder.append_record(Record::Changed(ChangeOutcome {
                name,
                submitted_ms,
                first_slot,
                replacements,
            }));
            handover_slot
        };
        let handover_slots = join_all(self.scenario.changes.iter().map(run_change)).await;
        handover_slots.into_iter().flatten().max()
    }

    /// Returns the proved first slot of the change.
    async fn apply_change(&self, planned: PlannedOperation, time_ms: u64) -> Result<u64> {
        let guard = self.submission_lock.lock().await;
        sleep_until_unix_time(time_ms).await;
        let status = self.client.fetch_change_status().await?;
        let latest = status.apply_amendments(self.client.fetch_configuration().await?);
        let (mut operations, mut new_keys, mut revoked_key) = (Vec::new(), Vec::new(), None);
        let mut generate_key = |id| {
            let secret_key = SecretKey::generate();
            new_keys.push(MemberKey {
                id,
                secret_key: secret_key.clone(),
            });
            secret_key.get_public_key()
        };
        match planned {
            PlannedOperation::AddMembers(count) => {
                let ids = (latest.get_members().len() as u32..)
                    .take(count as usize)
                    .map(MemberId);
                operations.extend(ids.map(|id| Operation::AddMember {
                    id,
                    public_key: generate_key(id),
                }));
            }
            PlannedOperation::RevokeKey => {
                revoked_key = self.deployment.members.last();
                operations.extend(revoked_key.map(|key| Operation::SetMemberKey {
                    id: key.id,
                    public_key: generate_key(key.id),
                }));
            }
            PlannedOperation::ReplaceValidators(_) => {
                operations.extend(self.deployment.load_additions()?);
                operations.extend(self.replacements.values().map(|index| {
                    Operation::RemoveValidator {
                        index: ValidatorIndex(*index as u16),
                    }
                }));
            }
        }
        let change = Change::new(
            &self.client.get_configuration(),
            status.next_change_number,
            operations,
            u64::MAX,
        );
        let message = change.build_approval_message(&latest.get_network_id());
        let approvals = latest.get_validators()[..latest.get_quorum()]
            .iter()
            .map(|validator| {
                let secret_key = self
                    .deployment
                    .load_validator_key(validator.index.to_usize())?;
                Ok((validator.index, secret_key.sign(&message)))
            });
        self.client
            .submit_change(&change, &approvals.collect::<Result<_>>()?)
            .await?;
        drop(guard);

        let activations = self.client.wait_for_change(&change, |_| {}).await?;
        for result in join_all(new_keys.iter().map(|key| self.submit_payment(key))).await {
            ensure!(
                matches!(result, Ok(Resolution::Finalized(_))),
                "a transfer with a new key ended as {result:?}"
            );
        }
        if let Some(key) = revoked_key {
            let result = self.submit_payment(key).await;
            ensure!(
                matches!(result, Err(Error::Rejected { .. })),
                "a transfer with the revoked key ended as {result:?}"
            );
        }
        Ok(activations
            .last()
            .context("the change has no operation")?
            .first_slot
            .0)
    }

    async fn submit_payment(&self, key: &MemberKey) -> Result<Resolution, Error> {
        let body = TransferBody {
            debtor_member: key.id,
            id: generate_transfer_id(),
            amount_minor: 1,
            currency: "EUR".into(),
            ..TransferBody::default()
        };
        self.client
            .submit_transfer(sign_transfer(
                body,
                &self.deployment.genesis,
                &key.secret_key,
            )?)
            .await
    }
}
