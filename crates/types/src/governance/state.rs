//! The configurations that governance records have scheduled (G3).

mod executor;
mod records;

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::revoked_keys::RevokedKeys;
use super::{
    Amendment, Change, ConfigurationProof, EncryptedShares, Operation, Participant, ValidatorChange,
};
use crate::error::{check_range, ensure};
use crate::{
    ChainLink, CoinSecretShare, CommitCertificate, Configuration, ConfigurationContents,
    FinalizedBlock, Genesis, Hash, Header, Result, SecretKey, Slot, SlotCommitment, SwitchRules,
    ValidatorIndex, codec,
};

/// An amendment whose slot is not anchored yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Scheduled {
    /// The slot that executed it.
    slot: Slot,
    amendment: Amendment,
    /// That slot's block hash and commitment; `None` while that slot's own hash is computed.
    evidence: Option<(Hash, SlotCommitment)>,
}

/// The stored form of [`Governance`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct GovernanceSnapshot {
    revoked_keys: RevokedKeys,
    /// The last anchored configuration, unless it is the genesis.
    anchored: Option<Arc<ConfigurationContents>>,
    scheduled: Vec<Scheduled>,
    change_count: u64,
    /// One more than the highest index that a validator or participant ever had.
    next_validator_index: u32,
    validator_change: Option<ValidatorChange>,
    /// The shares of the configurations whose key was generated over the chain.
    coin_shares: Vec<EncryptedShares>,
    /// The slot in which each validator last changed its own address, or one interval after its previous value if that is later.
    move_slots: BTreeMap<ValidatorIndex, Slot>,
}

impl BorshSerialize for GovernanceSnapshot {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.revoked_keys.write_prefix(writer)?;
        (&self.anchored, &self.scheduled, self.change_count).serialize(writer)?;
        self.next_validator_index.serialize(writer)?;
        ValidatorChange::write_optional(self.validator_change.as_ref(), writer)?;
        (&self.coin_shares, &self.move_slots).serialize(writer)
    }
}

impl BorshDeserialize for GovernanceSnapshot {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (revoked_keys, mut reader) = RevokedKeys::read_prefix(reader)?;
        Ok(Self {
            revoked_keys,
            anchored: Option::deserialize_reader(&mut reader)?,
            scheduled: Vec::deserialize_reader(&mut reader)?,
            change_count: u64::deserialize_reader(&mut reader)?,
            next_validator_index: u32::deserialize_reader(&mut reader)?,
            validator_change: ValidatorChange::read_optional(&mut reader)?,
            coin_shares: Vec::deserialize_reader(&mut reader)?,
            move_slots: BTreeMap::deserialize_reader(&mut reader)?,
        })
    }
}

impl GovernanceSnapshot {
    /// Returns the bytes that the `schedule_hash` of `slot` covers.
    pub(crate) fn encode_state(&self, slot: Slot) -> Vec<u8> {
        let Some(index) = self.find_scheduled_index(slot) else {
            return codec::encode_value(self);
        };
        let mut state = self.clone();
        state.scheduled[index].evidence = None;
        codec::encode_value(&state)
    }

    fn find_scheduled_index(&self, slot: Slot) -> Option<usize> {
        (self.scheduled.iter()).position(|scheduled| scheduled.slot == slot)
    }

    fn check_cancellation(&self, change: &Change) -> Result<()> {
        ensure!(
            self.validator_change.is_some()
                || !(change.operations).contains(&Operation::CancelValidatorChange),
            "operations",
            "no key generation is in progress, so nothing can be cancelled; to undo a scheduled validator set, propose the reverse change"
        );
        Ok(())
    }
}

/// The configurations of the next `window` slots, and the changes in progress. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Governance {
    state: Arc<GovernanceSnapshot>,
    /// The anchored configuration, then one for each scheduled amendment.
    configurations: Vec<Configuration>,
}

impl Governance {
    /// Returns the state after slot 0.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let state = GovernanceSnapshot {
            next_validator_index: genesis.get_validator_count() as u32,
            ..GovernanceSnapshot::default()
        };
        Self {
            state: Arc::new(state),
            configurations: vec![Configuration::clone(genesis)],
        }
    }

    pub(crate) fn from_snapshot(
        genesis: &Genesis,
        mut state: Arc<GovernanceSnapshot>,
    ) -> Result<Self> {
        let initial = genesis.get_parameters();
        // Each yields a configuration with its own list of all members.
        let (max_count, count) = (initial.window, state.scheduled.len() as u64);
        check_range("scheduled amendment count", count, 0..=max_count)?;
        if (initial.permanent_id_quota.is_some()
            || initial.settlement.is_some()
            || initial.salts_agent_records)
            && let Some(anchored) = &mut Arc::make_mut(&mut state).anchored
        {
            let parameters = &mut Arc::make_mut(anchored).parameters;
            parameters.permanent_id_quota = initial.permanent_id_quota;
            parameters.settlement = initial.settlement.clone();
            parameters.salts_agent_records = initial.salts_agent_records;
        }
        let mut configuration = match &state.anchored {
            Some(contents) => {
                Configuration::from_contents(ConfigurationContents::clone(contents), Some(genesis))?
            }
            None => Configuration::clone(genesis),
        };
        let mut configurations = vec![configuration.clone()];
        for scheduled in &state.scheduled {
            configuration = scheduled.amendment.amend_configuration(&configuration)?;
            configurations.push(configuration.clone());
        }
        Ok(Self {
            state,
            configurations,
        })
    }

    pub(crate) fn to_snapshot(&self) -> Arc<GovernanceSnapshot> {
        self.state.clone()
    }

    /// Completes the amendment that `slot` scheduled, if any.
    pub(crate) fn set_evidence(&mut self, slot: Slot, evidence: Option<(Hash, SlotCommitment)>) {
        if let Some(index) = self.state.find_scheduled_index(slot) {
            Arc::make_mut(&mut self.state).scheduled[index].evidence = evidence;
        }
    }

    /// The configurations in ascending order of `first_slot`. They cover the next `window + 1` slots.
    pub fn get_configurations(&self) -> &[Configuration] {
        &self.configurations
    }

    /// Returns the configuration of `slot`, which is one of the next `window + 1`.
    pub fn get_configuration(&self, slot: Slot) -> &Configuration {
        let count = (self.configurations)
            .partition_point(|configuration| configuration.get_first_slot() <= slot);
        &self.configurations[count.saturating_sub(1)]
    }

    /// The configuration with the highest number, which may not be in force yet. Its validators
    /// approve the next change.
    pub fn get_latest(&self) -> &Configuration {
        self.get_configuration(Slot(u64::MAX))
    }

    /// G3: returns the first slot of the next configuration, if the records of `slot` cause it.
    pub(crate) fn compute_first_slot(&self, slot: Slot) -> Slot {
        let latest = self.get_latest();
        slot + (latest.get_rules()).get_change_delay(latest.get_parameters().window)
    }

    /// The number of the last executed [`Change`].
    pub fn get_change_count(&self) -> u64 {
        self.state.change_count
    }

    /// The index that the next added validator gets.
    pub fn get_next_validator_index(&self) -> u32 {
        self.state.next_validator_index
    }

    /// Iterates over the amendments that have no proof yet, oldest first.
    pub fn iter_scheduled(&self) -> impl Iterator<Item = &Amendment> {
        self.state
            .scheduled
            .iter()
            .map(|scheduled| &scheduled.amendment)
    }

    /// The change of the validator set that is in progress.
    pub fn get_validator_change(&self) -> Option<&ValidatorChange> {
        self.state.validator_change.as_ref()
    }

    /// Returns, in index order and with their latest locations, the validators of all
    /// [configurations](Self::get_configurations) and the participants of the change in progress.
    pub fn list_participants(&self) -> Vec<Participant> {
        let joining = self
            .get_validator_change()
            .into_iter()
            .flat_map(|change| change.get_participants().iter().cloned());
        let validators = self
            .configurations
            .iter()
            .flat_map(Configuration::get_validators)
            .map(Participant::from);
        let by_index: BTreeMap<_, _> = joining
            .chain(validators)
            .map(|participant| (participant.index, participant))
            .collect();
        by_index.into_values().collect()
    }

    /// Returns the share of the owner of `secret_key` in a coin key that was generated over the chain.
    /// A validator that did not review its dealings may have none; `f + 1` honest ones always do.
    pub fn recover_coin_share(
        &self,
        configuration: &Configuration,
        secret_key: &SecretKey,
    ) -> Option<CoinSecretShare> {
        let public_key = secret_key.get_public_key();
        let validator = configuration
            .get_validators()
            .iter()
            .find(|validator| validator.public_key == public_key)?;
        let shares = (self.state.coin_shares.iter())
            .find(|shares| shares.coin_public_key == configuration.get_coin_public_key())?;
        (shares.decrypt_share(validator.index, secret_key))
            .filter(|share| share.get_public_share() == validator.coin_public_share)
    }

    /// Returns the proof that the next slot's certified `header` completes, if any.
    pub fn build_proof(
        &self,
        header: &Header,
        certificate: &CommitCertificate,
    ) -> Option<ConfigurationProof> {
        let scheduled = self
            .state
            .scheduled
            .first()
            .filter(|scheduled| self.is_anchored(scheduled, header.slot))?;
        let (block_hash, commitment) = scheduled.evidence?;
        Some(ConfigurationProof {
            amendment: scheduled.amendment.clone(),
            block_hash,
            commitment,
            header: *header,
            certificate: certificate.clone(),
        })
    }

    /// Executes only the records of the next block, and returns the proof that it completes, if any.
    pub fn replay_block(&mut self, finalized: &FinalizedBlock) -> Option<ConfigurationProof> {
        let FinalizedBlock {
            block,
            certificate,
            link,
            ..
        } = finalized;
        let proof = self.build_proof(block.get_header(), certificate);
        let parent = ChainLink {
            slot: link.slot.saturating_sub(1),
            ..*link
        };
        let execute_records = |rules| {
            let mut next = self.clone();
            next.execute_block(&parent, block, rules);
            next
        };
        let is_stated = |next: &Self| {
            (finalized.execution.iter()).all(|execution| {
                execution.summary.configuration_hash == next.get_latest().get_hash()
            })
        };
        // G9: a quorum that ran release 0.4.0 has anchored the result of its rules.
        let scheduled = execute_records(SwitchRules::Scheduled);
        *self = match is_stated(&scheduled) {
            true => scheduled,
            false => Some(execute_records(SwitchRules::InForce))
                .filter(is_stated)
                .unwrap_or(scheduled),
        };
        self.set_evidence(
            link.slot,
            Some(block.get_block_hash()).zip(finalized.get_commitment()),
        );
        proof
    }

    fn is_anchored(&self, scheduled: &Scheduled, slot: Slot) -> bool {
        scheduled.slot + self.get_latest().get_parameters().window == slot
    }

    fn remove_oldest_configuration(&mut self) {
        let (state, configurations) = (Arc::make_mut(&mut self.state), &mut self.configurations);
        state.scheduled.remove(0);
        configurations.remove(0);
        state.anchored = Some(Arc::new(configurations[0].get_contents().clone()));
        let coin_keys: Vec<_> = configurations
            .iter()
            .map(Configuration::get_coin_public_key)
            .collect();
        state
            .coin_shares
            .retain(|shares| coin_keys.contains(&shares.coin_public_key));
        state.move_slots.retain(|index, _| {
            configurations
                .iter()
                .any(|configuration| configuration.find_validator(*index).is_some())
        });
    }
}
