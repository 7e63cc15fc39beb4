//! Operators: they approve and submit changes, and act on validators that have retired (G1-G5).

use std::collections::BTreeSet;
use std::sync::Arc;

use delmora_core::{Input, Message, Retirement};
use delmora_types::governance::{
    Change, Governance, GovernanceRecord, Operation, Participant, TrustedConfiguration,
    ValidatorAction,
};
use delmora_types::{MemberId, SecretKey, Slot, ValidatorIndex};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::liveness::PROGRESS_TIMEOUT_MS;
use crate::operator_plan::{PlannedChange, RetiredBehavior};
use crate::queue::NodeIndex;
use crate::random::sample_choice;
use crate::violation::require;
use crate::{Crash, Fault, Simulation, ValidatorSet, Verdict};

const MAX_SLOTS_PER_CHANGE: u64 = 600;

impl Simulation {
    /// Has operators submit `change` after `delay_ms` and after the earlier ones, until it is executed.
    pub fn plan_change(&mut self, delay_ms: u64, change: PlannedChange) {
        self.operators
            .plan
            .push_back((self.queue.now_ms + delay_ms, change));
    }

    /// Runs `delmora configuration set-address` for `validator`, and has only `origin` admit the record.
    pub fn submit_address(
        &mut self,
        validator: ValidatorIndex,
        origin: ValidatorIndex,
        address: &str,
    ) {
        let action = ValidatorAction::SetAddress {
            address: address.to_owned(),
            last_slot: self.get_tip() + ValidatorAction::MOVE_VALIDITY_SLOTS,
        };
        let key = &self.keyring.validator_keys[validator.to_usize()];
        let record = action.sign(&self.keyring.genesis.get_network_id(), validator, key);
        self.push_input(origin.to_usize(), Input::SubmitRecord(record));
    }

    /// Sets `trusted_configuration` for the validators that start from now on.
    pub fn set_trusted_configuration(&mut self, trusted: TrustedConfiguration) {
        self.operators.trusted_configuration = Some(trusted);
    }

    /// Lists the joining validators in `bootstrap_peers` of the validators that start from now on.
    pub fn set_bootstrap_peers(&mut self) {
        self.operators.has_bootstrap_peers = true;
    }

    /// Runs `delmora override-signing-floor SLOT` for the running `validators`.
    pub fn override_signing_floor(&mut self, validators: ValidatorSet, slot: Slot) -> Verdict {
        for validator in validators.iter() {
            (self.history).record_override(validator, slot, self.queue.now_ms);
            self.nodes[validator.to_usize()].overridden_slot = Some(slot);
            // The override permits it to contradict what it forgot.
            if self.history.has_lost_disk(validator) {
                self.history.record_disk_loss(validator, slot);
            }
            self.push_input(validator.to_usize(), Input::OverrideSigningFloor(slot));
        }
        self.run_for(100)
    }

    /// Tells `validator` whether its peers see a second process with its key.
    pub fn report_duplicate_key(&mut self, validator: ValidatorIndex, is_duplicated: bool) {
        self.push_input(
            validator.to_usize(),
            Input::DuplicateKeyReported(is_duplicated),
        );
    }

    /// Plans changes within `duration_ms` that add every joining validator. Every set tolerates the faults of the first.
    pub(crate) fn plan_random_changes(&mut self, duration_ms: u64) {
        let mut changes = Vec::new();
        let mut joining_count = self.scenario.joining_count;
        while joining_count > 0 {
            let added_count = sample_choice(
                &mut self.random,
                &[joining_count.div_ceil(2), joining_count, joining_count],
            );
            let removed_count = sample_choice(
                &mut self.random,
                &[0, added_count, added_count, added_count],
            );
            changes.push(PlannedChange::ReplaceValidators {
                added_count,
                removed_count,
            });
            joining_count -= added_count;
            if self.random.random_ratio(1, 4) {
                changes.push(PlannedChange::CancelValidatorChange);
            }
        }
        if self.random.random_ratio(1, 2) {
            changes.push(PlannedChange::ShrinkValidators);
        }
        for _ in 0..self.random.random_range(1..=3) {
            let member = MemberId(self.random.random_range(0..2));
            let change = sample_choice(
                &mut self.random,
                &[
                    PlannedChange::ReplaceMemberKey(member),
                    PlannedChange::ToggleSuspension(member),
                    PlannedChange::SetMaxBlockBytes(99_000),
                    PlannedChange::MoveValidator,
                ],
            );
            changes.insert(self.random.random_range(0..=changes.len()), change);
        }
        if self.scenario.protocol_version == 4 && self.scenario.seed.is_multiple_of(2) {
            changes.insert(0, PlannedChange::SetLeaderRegions);
        }
        if self.scenario.protocol_version == 3 {
            let index = self.random.random_range(0..=changes.len());
            changes.insert(index, PlannedChange::RaiseProtocolVersion);
            if self.scenario.seed.is_multiple_of(2) {
                changes.push(PlannedChange::SetIdLimits {
                    quota: 64,
                    import_allowance: 200,
                });
            }
        }
        let mut delay_ms = 0;
        for change in changes {
            delay_ms +=
                self.random.random_range(0..duration_ms / 4) * self.random.random_range(0..2);
            self.plan_change(delay_ms, change);
        }
    }

    /// Returns the configurations and changes after [`Self::get_tip`].
    pub fn get_governance(&self) -> &Governance {
        self.chain.get_state(self.get_tip()).get_governance()
    }

    /// Returns whether the ledger applies I7 after [`Self::get_tip`].
    pub fn has_agreed_post_dated_times(&self) -> bool {
        (self.chain.get_state(self.get_tip()).get_post_dated_times()).is_some()
    }

    /// Returns the validators of the latest configuration.
    pub fn get_latest_validators(&self) -> ValidatorSet {
        self.get_governance()
            .get_latest()
            .get_validators()
            .iter()
            .map(|validator| validator.index)
            .collect()
    }

    pub(crate) fn describe_validator(&self, index: ValidatorIndex) -> Participant {
        Participant {
            index,
            public_key: self.keyring.validator_keys[index.to_usize()].get_public_key(),
            region: format!("region-{}", self.scenario.get_region(index)),
            address: format!("validator-{index}:7000"),
        }
    }

    fn choose_operations(&mut self, change: PlannedChange) -> Vec<Operation> {
        let (latest, validators) = (
            self.get_governance().get_latest().clone(),
            self.get_latest_validators(),
        );
        vec![match change {
            PlannedChange::ReplaceMemberKey(id) => {
                self.keyring.member_keys[id.0 as usize].secret_key =
                    SecretKey::from_seed(self.random.random());
                Operation::SetMemberKey {
                    id,
                    public_key: self.keyring.get_member_key(id).get_public_key(),
                }
            }
            PlannedChange::ToggleSuspension(id)
                if latest
                    .find_member(id)
                    .is_some_and(|member| member.is_suspended) =>
            {
                Operation::ResumeMember { id }
            }
            PlannedChange::ToggleSuspension(id) => Operation::SuspendMember { id },
            PlannedChange::SetMaxBlockBytes(max_block_bytes) => {
                Operation::SetMaxBlockBytes { max_block_bytes }
            }
            PlannedChange::RaiseProtocolVersion => Operation::SetProtocolVersion {
                protocol_version: latest.get_protocol_version() + 1,
                deduplication_window_ms: None,
            },
            PlannedChange::SetIdLimits {
                quota,
                import_allowance,
            } => Operation::SetIdLimits {
                id: None,
                quota: Some(quota),
                import_allowance: Some(import_allowance),
            },
            PlannedChange::SetLeaderRegions => {
                let validators = latest.get_validators().iter();
                let regions = BTreeSet::from_iter(validators.map(|info| info.region.clone()));
                let regions = regions.into_iter().take(2).collect();
                Operation::SetLeaderRegions { regions }
            }
            PlannedChange::RemoveValidator(index) => Operation::RemoveValidator { index },
            PlannedChange::ReplaceAllWithMargin(fault_margin) => {
                let mut operations = self.choose_operations(PlannedChange::ReplaceValidators {
                    added_count: validators.len(),
                    removed_count: validators.len(),
                });
                operations.push(Operation::RequireFaultMargin { fault_margin });
                return operations;
            }
            PlannedChange::CancelValidatorChange => Operation::CancelValidatorChange,
            PlannedChange::ShrinkValidators => {
                let spare_count = validators.len() - (3 * self.scenario.get_max_faults() + 1);
                let removed = validators.sample_members(spare_count, &mut self.random);
                return (removed.iter())
                    .map(|index| Operation::RemoveValidator { index })
                    .collect();
            }
            PlannedChange::MoveValidator => Operation::MoveValidator {
                index: validators
                    .iter()
                    .choose(&mut self.random)
                    .expect("a set is not empty"),
                region: format!("region-{}", self.random.random_range(0..5)),
                address: "moved:7000".to_owned(),
            },
            PlannedChange::ReplaceValidators {
                added_count,
                removed_count,
            } => {
                let first = self.scenario.get_genesis_count() + self.operators.added_count;
                self.operators.added_count += added_count;
                // Each bank of the reference load keeps one live validator.
                let failing = self
                    .scenario
                    .bank_load
                    .unwrap_or_default()
                    .failing_validators;
                let keeps_banks_served = |removed: &ValidatorSet| {
                    self.banks.banks.iter().all(|bank| {
                        let listed = ValidatorSet::from_iter(bank.endpoints.iter().copied());
                        !(listed - failing - *removed).is_empty()
                    })
                };
                let mut sample = || validators.sample_members(removed_count, &mut self.random);
                let removed = (std::iter::repeat_with(&mut sample)
                    .take(1000)
                    .find(keeps_banks_served))
                .unwrap_or_else(sample)
                .iter()
                .map(|index| Operation::RemoveValidator { index });
                let added = ValidatorSet::from(first..first + added_count)
                    .iter()
                    .map(|index| self.describe_validator(index));
                return added
                    .map(
                        |Participant {
                             public_key,
                             region,
                             address,
                             ..
                         }| Operation::AddValidator {
                            public_key,
                            region,
                            address,
                        },
                    )
                    .chain(removed)
                    .collect();
            }
        }]
    }

    fn find_unexecuted_change(&self) -> Option<&Change> {
        self.operators
            .approved
            .as_ref()
            .filter(|change| change.number > self.get_governance().get_change_count())
    }

    pub(crate) fn run_operators(&mut self) -> Verdict {
        if !self.scenario.changes_configuration {
            return Ok(());
        }
        let (now_ms, is_generating_key) = (
            self.queue.now_ms,
            self.get_governance().get_validator_change().is_some(),
        );
        let is_due = |(time_ms, change): &mut (u64, PlannedChange)| {
            *time_ms <= now_ms
                && !(is_generating_key
                    && matches!(
                        change,
                        PlannedChange::ReplaceValidators { .. }
                            | PlannedChange::ReplaceAllWithMargin(_)
                            | PlannedChange::RemoveValidator(_)
                            | PlannedChange::ShrinkValidators
                            | PlannedChange::MoveValidator
                    ))
        };
        if self.find_unexecuted_change().is_none()
            && let Some((_, planned)) = self.operators.plan.pop_front_if(is_due)
        {
            let change = Change {
                number: self.get_governance().get_change_count() + 1,
                operations: self.choose_operations(planned),
                expires_at_ms: None,
            };
            self.trace(format_args!("operators approve {change:?}"));
            self.summary.count_injection(planned.into());
            self.operators.approved = Some(change);
        }
        let in_force = self.chain.get_state(self.get_tip()).get_configuration();
        self.operators.approved.take_if(|change| {
            let is_late =
                change.operations == [Operation::CancelValidatorChange] && !is_generating_key;
            change.operations.is_empty() || is_late
        });
        if let Some(change) = self.find_unexecuted_change().cloned() {
            let change = Change::new(in_force, change.number, change.operations, u64::MAX);
            let (validators, message) = (
                self.get_latest_validators(),
                change.build_approval_message(&self.keyring.genesis.get_network_id()),
            );
            let approvals = validators
                .iter()
                .map(|index| {
                    (
                        index,
                        self.keyring.validator_keys[index.to_usize()].sign(&message),
                    )
                })
                .collect();
            let origin = validators
                .iter()
                .choose(&mut self.random)
                .expect("a set is not empty");
            self.push_input(
                origin.to_usize(),
                Input::SubmitRecord(GovernanceRecord::Change { change, approvals }),
            );
        }
        (self.scenario.get_honest_validators() - self.operators.retired)
            .iter()
            .try_for_each(|validator| self.check_retirement(validator))
    }

    /// G5: when a validator may be stopped, a quorum of its successors stores the chain through its last slot.
    fn check_retirement(&mut self, validator: ValidatorIndex) -> Verdict {
        if self
            .get_report(validator)
            .and_then(|report| report.retirement)
            != Some(Retirement::Complete)
        {
            return Ok(());
        }
        let mut successors = self
            .chain
            .committees
            .iter()
            .rev()
            .take_while(|committee| !committee.has_validator(validator));
        let first_number = (successors.clone().last()).map(|committee| committee.get_number());
        let is_replaced = successors.any(|committee| {
            let has_finalized = |peer: &ValidatorIndex| {
                let node = &self.nodes[peer.to_usize()];
                let has_history = !self.has_missing_blocks(peer.to_usize())
                    || node.may_lack_blocks
                    || node.complete_through.next() >= committee.get_first_slot();
                !node.is_honest
                    || self.history.has_lost_disk(*peer)
                    || (node.published.next() >= committee.get_first_slot()
                        && has_history
                        && Some(node.verified_configuration) >= first_number)
            };
            committee.iter_validators().filter(has_finalized).count() >= committee.get_quorum()
        });
        require!(
            is_replaced,
            Durability,
            "validator {validator} may be stopped before the new set has the chain through its last slot"
        );
        self.trace(format_args!("v{validator} has retired"));
        self.summary.count_injection("retirement");
        self.operators.retired.insert(validator);
        if let RetiredBehavior::Misbehave(misbehavior) = self.scenario.retired_behavior {
            let node = &mut self.nodes[validator.to_usize()];
            node.is_honest = false;
            node.behaviors.extend(misbehavior.create_behavior());
            self.history.byzantine.insert(validator);
        }
        self.apply_faults()
    }

    /// A Byzantine participant of a key generation is silent, deals bad shares, accuses all or reveals wrong shares.
    pub(crate) fn corrupt_records(&mut self, node: NodeIndex, message: &mut Message) {
        let (Message::Records(records), false) = (message, self.nodes[node].is_honest) else {
            return;
        };
        let (validators, mode) = (
            self.scenario.get_validators(),
            (self.scenario.seed as usize / 7 + node) % 4,
        );
        records.retain_mut(|record| {
            let GovernanceRecord::Validator {
                validator, action, ..
            } = record
            else {
                return true;
            };
            match (&mut *action, mode) {
                (_, 0) => return false,
                (ValidatorAction::Deal { dealing, .. }, 1 | 2) => {
                    Arc::make_mut(dealing).ciphertexts.swap(0, 1)
                }
                (ValidatorAction::Reveal { shares, .. }, 2) => {
                    shares[0].1 = [shares[0].1.clone(), shares[0].1.clone()].into_iter().sum()
                }
                (ValidatorAction::Review { accused, .. }, _) => {
                    *accused = validators.iter().collect()
                }
                _ => {}
            }
            *record = action.clone().sign(
                &self.keyring.genesis.get_network_id(),
                *validator,
                &self.keyring.validator_keys[validator.to_usize()],
            );
            true
        });
        self.summary.count_injection("false_participant");
    }

    /// Requires that the chain advances until every planned change is in force.
    pub fn require_planned_changes(&mut self) -> Verdict {
        let last_slot =
            self.get_tip() + (self.operators.plan.len() as u64 + 2) * MAX_SLOTS_PER_CHANGE;
        while !self.operators.plan.is_empty()
            || self.find_unexecuted_change().is_some()
            || self.get_governance().get_validator_change().is_some()
            || self.get_governance().get_configurations().len() > 1
        {
            let tip = self.get_tip();
            require!(
                tip < last_slot,
                Liveness,
                "change {:?} is not in force at slot {tip}",
                self.operators.approved
            );
            self.run_until(
                "a slot is finalized during the changes",
                PROGRESS_TIMEOUT_MS,
                |simulation| simulation.get_tip() > tip,
            )?;
        }
        Ok(())
    }

    /// Requires that the planned changes complete while `f` validators are faulty or down, that the
    /// removed validators retire, and that the others recover.
    pub fn require_reconfiguration(&mut self) -> Verdict {
        let (validators, faulty) = (self.scenario.get_validators(), self.get_faulty_validators());
        let down = (validators - faulty).sample_members(
            self.scenario.get_max_faults().saturating_sub(faulty.len()),
            &mut self.random,
        );
        self.replace_faults(Fault::Crash(down, Crash::PowerLoss))?;
        self.attended = validators - faulty - down;
        self.require_planned_changes()?;
        self.require_progress(self.get_latest_validators() - faulty - down)?;
        self.end_all_faults()?;
        // A participant of a cancelled change was never a validator.
        let committees = self.chain.committees.iter();
        let former: ValidatorSet = committees
            .flat_map(|committee| committee.iter_validators())
            .collect();
        let removed =
            former - self.scenario.get_byzantine_validators() - self.get_latest_validators();
        self.run_until(
            "the removed validators may be stopped",
            PROGRESS_TIMEOUT_MS,
            |simulation| simulation.operators.retired == removed,
        )?;
        self.require_full_recovery()
    }
}
