//! The execution of one slot's governance records (G1 to G3).

use std::slice::from_ref;
use std::sync::Arc;

use super::{Governance, GovernanceSnapshot, Scheduled};
use crate::error::ensure;
use crate::governance::change::{Effect, check_location};
use crate::governance::record::{build_retirement_message, build_suspension_message};
use crate::governance::{
    Amendment, Change, GovernanceRecord, Operation, ValidatorAction, ValidatorChange,
};
use crate::{
    Configuration, ConfigurationContents, Error, MemberId, MemberInfo, ProtocolVersion, PublicKey,
    Result, Signature, Slot, SwitchRules, ValidatorIndex,
};

/// Each costs a multi-exponentiation. Later ones are skipped, and their dealers send them again.
const MAX_REVEALS_PER_BLOCK: usize = 8;

/// Requires that one of `keys` has signed.
fn verify_signature(
    keys: impl IntoIterator<Item = PublicKey>,
    message: &[u8],
    signature: &Signature,
) -> Result<()> {
    let is_valid = keys
        .into_iter()
        .any(|key| key.verify_signature(message, signature));
    ensure!(
        is_valid,
        "signature",
        "it does not verify, or its signer has no such role"
    );
    Ok(())
}

/// The effect of one slot's records so far. A record that fails changes nothing.
pub(super) struct Executor<'a> {
    parent: &'a Governance,
    slot: Slot,
    timestamp_ms: u64,
    /// The version in force in `slot`. Until a later one is, releases that lack it execute the same blocks.
    protocol_version: u32,
    switch_rules: SwitchRules,
    state: GovernanceSnapshot,
    contents: ConfigurationContents,
    reveal_count: usize,
    approval_check_count: usize,
    pub(super) state_operations: Vec<Operation>,
}

impl<'a> Executor<'a> {
    pub(super) fn new(
        parent: &'a Governance,
        slot: Slot,
        timestamp_ms: u64,
        (protocol_version, switch_rules): (u32, SwitchRules),
    ) -> Self {
        let (state, contents) = (
            GovernanceSnapshot::clone(&parent.state),
            parent.get_latest().get_contents().clone(),
        );
        Self {
            parent,
            slot,
            timestamp_ms,
            protocol_version,
            switch_rules,
            state,
            contents,
            reveal_count: 0,
            approval_check_count: 0,
            state_operations: Vec::new(),
        }
    }

    pub(super) fn execute_record(&mut self, record: GovernanceRecord) -> Result<()> {
        let (latest, network_id) = (self.parent.get_latest(), self.contents.network_id);
        (latest.get_rules()).check_record(&record, self.state.change_count)?;
        match record {
            GovernanceRecord::Change { change, approvals } => {
                self.check_change_validity(&change)?;
                // An honest proposer takes one record of each origin, so `f` origins cannot use these up.
                self.approval_check_count += 1;
                ensure!(
                    self.approval_check_count <= latest.get_max_faults() + 1,
                    "record",
                    "a block checks the approvals of at most f + 1 changes"
                );
                latest.verify_approvals(&change.build_approval_message(&network_id), &approvals)?;
                self.execute_change(&change)
            }
            GovernanceRecord::Suspension {
                member,
                change_count,
                signature,
            } => {
                let expected = self.state.change_count;
                ensure!(
                    change_count == expected,
                    "change_count",
                    "expected {expected}, found {change_count}"
                );
                let info = (self.contents.members.iter_mut())
                    .find(|info| info.id == member && !info.is_suspended)
                    .ok_or_else(|| {
                        Error::reject_field(
                            "member",
                            format_args!("{member} is unknown or already suspended"),
                        )
                    })?;
                verify_signature(
                    info.iter_keys(),
                    &build_suspension_message(&network_id, member, change_count),
                    &signature,
                )?;
                info.is_suspended = true;
                Ok(())
            }
            GovernanceRecord::KeyRetirement { member, signature } => {
                self.retire_key(member, &signature)
            }
            GovernanceRecord::Validator {
                validator,
                action,
                signature,
            } => self.execute_action(validator, action, &signature),
            // The settlement state and the identity state execute them, after the block's transfers.
            GovernanceRecord::Settlement { .. } | GovernanceRecord::PostDatedTimes { .. } => Ok(()),
            GovernanceRecord::Leaders { .. } => Err(Error::reject_field(
                "record",
                "only its signer offers a leader report, and the leader schedule executes it",
            )),
        }
    }

    fn retire_key(&mut self, member: MemberId, signature: &Signature) -> Result<()> {
        let message = build_retirement_message(&self.contents.network_id, member);
        let info = (self.contents.members.iter_mut())
            .find(|info| info.id == member && info.previous_key.is_some())
            .ok_or_else(|| {
                Error::reject_field(
                    "member",
                    format_args!("{member} is unknown or has no previous key"),
                )
            })?;
        verify_signature([info.public_key], &message, signature)?;
        let next = MemberInfo {
            previous_key: None,
            ..info.clone()
        };
        self.state.revoked_keys =
            (self.state.revoked_keys).append_change(from_ref(info), from_ref(&next))?;
        *info = next;
        Ok(())
    }

    fn check_change_validity(&self, change: &Change) -> Result<()> {
        let (expected, found) = (self.state.change_count + 1, change.number);
        ensure!(
            found == expected,
            "number",
            "expected {expected}, found {found}"
        );
        let (version, timestamp_ms) = (self.protocol_version, self.timestamp_ms);
        let rules = ProtocolVersion::from_number(version);
        ensure!(
            change.expires_at_ms.is_some() == rules.has_change_expiry(),
            "expires_at_ms",
            "a change has it from protocol version 3 on, and version {version} is in force; propose the change again"
        );
        // Release 0.4.0 cannot decode such a record, so it must not count among the approval checks.
        ensure!(
            rules.has_permanent_ids() || !change.operations.iter().any(Operation::needs_version_4),
            "operations",
            "key rotations, governance keys, directory entries, limits on ids, terms of settlement, leader regions and fault margins need protocol version 4, and version {version} is in force; propose them once the switch has taken effect"
        );
        let expires_at_ms = change.expires_at_ms.unwrap_or(u64::MAX);
        ensure!(
            timestamp_ms <= expires_at_ms,
            "expires_at_ms",
            "the change expired at {expires_at_ms}, and the chain's time is {timestamp_ms}; propose it again"
        );
        Ok(())
    }

    pub(super) fn execute_change(&mut self, change: &Change) -> Result<()> {
        self.check_change_validity(change)?;
        let rules = ProtocolVersion::from_number(self.protocol_version);
        if rules.checks_cancellations() {
            self.state.check_cancellation(change)?;
        }
        let (known, mut next_index) = (
            self.parent.list_participants(),
            self.state.next_validator_index,
        );
        let assign_index = |key: &PublicKey| {
            let mut validators = self
                .parent
                .configurations
                .iter()
                .flat_map(Configuration::get_validators);
            ensure!(
                validators.all(|validator| validator.public_key != *key),
                "public_key",
                "{key} is already in use"
            );
            // A participant of a replaced change keeps its index, and so its links and its data.
            if let Some(participant) = known
                .iter()
                .find(|participant| participant.public_key == *key)
            {
                return Ok(participant.index);
            }
            let index = u16::try_from(next_index)
                .map_err(|_| Error::reject_field("index", "all 65,536 were used"))?;
            next_index += 1;
            Ok(ValidatorIndex(index))
        };
        let Effect {
            contents,
            participants,
        } = change.compute_effect(self.contents.clone(), self.timestamp_ms, assign_index)?;
        rules.check_block_limit(&contents.parameters)?;
        if rules.has_revoked_keys() {
            self.state.revoked_keys = (self.state.revoked_keys)
                .append_change(&self.contents.members, &contents.members)?;
        }
        (
            self.contents,
            self.state.change_count,
            self.state.next_validator_index,
        ) = (contents, change.number, next_index);
        (self.state_operations).extend(change.iter_state_operations().cloned());
        if participants.is_some()
            || change
                .operations
                .contains(&Operation::CancelValidatorChange)
        {
            self.state.validator_change =
                participants.map(|participants| ValidatorChange::new(change, participants));
        }
        Ok(())
    }

    fn execute_action(
        &mut self,
        sender: ValidatorIndex,
        action: ValidatorAction,
        signature: &Signature,
    ) -> Result<()> {
        let message = action.build_message(&self.contents.network_id);
        if let ValidatorAction::SetAddress { address, last_slot } = action {
            let (slot, first_slot) = (
                self.slot,
                last_slot.saturating_sub(ValidatorAction::MOVE_VALIDITY_SLOTS),
            );
            ensure!(
                (first_slot..=last_slot).contains(&slot),
                "last_slot",
                "slot {slot} is outside {first_slot}..={last_slot}"
            );
            let interval = ValidatorAction::MOVE_INTERVAL_SLOTS;
            let charged_slot = self.state.move_slots.get(&sender).copied();
            let rules = self.switch_rules.select_version(
                ProtocolVersion::from_number(self.protocol_version),
                self.contents.get_rules(),
            );
            // A second change's validity starts after the first, so no earlier record can be replayed.
            let (record_slot, next_slot) = match rules.has_address_undo() {
                true => (first_slot, charged_slot.map(Slot::next)),
                false => (slot, charged_slot.map(|slot| slot + interval)),
            };
            let next_slot = next_slot.unwrap_or_default();
            ensure!(
                next_slot <= record_slot,
                "address",
                "validator {sender} cannot change it alone before slot {next_slot}"
            );
            let validator = (self.contents.validators.iter_mut())
                .find(|validator| validator.index == sender)
                .ok_or_else(|| {
                    Error::reject_field("validator", format_args!("{sender} does not exist"))
                })?;
            check_location(&validator.region, &address)?;
            verify_signature(Some(validator.public_key), &message, signature)?;
            validator.address = address;
            self.state.move_slots.insert(
                sender,
                charged_slot.map_or(slot, |charged| slot.max(charged + interval)),
            );
            return Ok(());
        }
        let is_reveal = matches!(action, ValidatorAction::Reveal { .. });
        ensure!(
            !is_reveal || self.reveal_count < MAX_REVEALS_PER_BLOCK,
            "record",
            "a block executes at most {MAX_REVEALS_PER_BLOCK} reveals"
        );
        let change = (self.state.validator_change.as_mut()).ok_or_else(|| {
            Error::reject_field("record", "no change of the validator set is in progress")
        })?;
        let participant = change
            .get_participants()
            .iter()
            .find(|participant| participant.index == sender);
        verify_signature(
            participant.map(|participant| participant.public_key),
            &message,
            signature,
        )?;
        change.execute_action(sender, action)?;
        self.reveal_count += usize::from(is_reveal);
        Ok(())
    }

    /// Returns the state after the slot. `None`, which discards all its records, occurs only before
    /// protocol version 3.
    pub(super) fn finish_slot(self) -> Option<Governance> {
        let Self {
            parent,
            slot,
            protocol_version,
            mut state,
            mut contents,
            ..
        } = self;
        let result = (state.validator_change.as_ref())
            .and_then(|change| change.compute_result(&contents.validators));
        if let Some((set, shares)) = result {
            let is_key_zero = set.coin_public_key.is_identity();
            let has_zero_share =
                (set.validators.iter()).any(|validator| validator.coin_public_share.is_identity());
            let rules = ProtocolVersion::from_number(protocol_version);
            if rules.discards_records_on_zero_key() && (is_key_zero || has_zero_share) {
                return None;
            }
            // A zero key takes more than `f` faulty participants. The old set then continues.
            if !is_key_zero {
                contents.coin_public_key = set.coin_public_key;
                contents.validators = set.validators;
                state.coin_shares.push(shares);
                state.validator_change = None;
            }
        }
        let (latest, mut configurations) = (parent.get_latest(), parent.configurations.clone());
        if contents != *latest.get_contents() {
            let amendment = Amendment::compute(latest, contents, parent.compute_first_slot(slot));
            let next = amendment.amend_configuration(latest);
            configurations.push(next.expect("execution validates every location and coin key"));
            state.scheduled.push(Scheduled {
                slot,
                amendment,
                evidence: None,
            });
        }
        Some(Governance {
            state: Arc::new(state),
            configurations,
        })
    }
}

impl ProtocolVersion {
    /// In version 1, the upgrade is the only record of its slot, because it takes effect at once.
    fn check_record(self, record: &GovernanceRecord, change_count: u64) -> Result<()> {
        self.require_upgrade(matches!(record, GovernanceRecord::Change { .. }) && change_count == 0)
    }
}
