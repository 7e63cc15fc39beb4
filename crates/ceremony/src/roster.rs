//! The roster: everything in the genesis except the coin.

use std::collections::HashSet;

use delmora_types::coin::PublicPolynomial;
use delmora_types::{
    Genesis, Hash, MemberInfo, Parameters, ValidatorIndex, ValidatorInfo, validate_participants,
};
use serde::{Deserialize, Serialize};

use crate::entry::{MemberEntry, ValidatorEntry};
use crate::signed::{Signed, compute_hash};
use crate::{CeremonyKey, Error, Result};

/// The `version` of a new `roster.json`.
pub(crate) const ROSTER_VERSION: u32 = 3;

/// The content of `roster.json`.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RosterFile {
    pub(crate) version: u32,
    pub(crate) parameters: Parameters,
    pub(crate) validators: Vec<Signed<ValidatorEntry>>,
    pub(crate) members: Vec<Signed<MemberEntry>>,
}

/// Validated parameters and entries.
#[derive(Debug)]
pub struct Roster {
    id: Hash,
    /// That of the file, which `id` does not cover.
    version: u32,
    /// That of the genesis. It follows from the file, so that every release builds the same one.
    protocol_version: u32,
    parameters: Parameters,
    validators: Vec<ValidatorEntry>,
    members: Vec<MemberInfo>,
}

impl Roster {
    pub(crate) fn from_file(file: &RosterFile) -> Result<Self> {
        let parameters = file.parameters.clone();
        parameters.validate_ranges()?;
        let protocol_version = match (file.version, parameters.deduplication_window_ms) {
            (1 | 2, None) => 1,
            (version @ 1..=ROSTER_VERSION, Some(_)) => version + 1,
            (version, _) => {
                let reason = format!(
                    "expected {ROSTER_VERSION} with deduplication_window_ms, found {version}"
                );
                return Err(Error::reject_field("version", reason));
            }
        };
        file.validators
            .iter()
            .try_for_each(|entry| entry.validate_entry())?;
        file.members
            .iter()
            .try_for_each(|entry| entry.validate_entry())?;
        let validators: Vec<_> = file
            .validators
            .iter()
            .map(|entry| entry.content.clone())
            .collect();
        let member_entries: Vec<_> = file.members.iter().map(|entry| &entry.content).collect();
        let members: Vec<_> = (member_entries.iter())
            .map(|entry| MemberInfo::new(entry.id, entry.public_key))
            .collect();
        let identities: Vec<_> = validators
            .iter()
            .map(ValidatorEntry::get_identity)
            .collect();
        validate_participants(&identities, &members)?;
        if members.is_empty() {
            return Err(Error::reject_field(
                "members",
                "expected at least one member entry",
            ));
        }
        let mut addresses = HashSet::new();
        if let Some(entry) = validators
            .iter()
            .find(|entry| !addresses.insert(&entry.address))
        {
            return Err(Error::reject_field(
                "address",
                format!("{} is listed twice", entry.address),
            ));
        }
        let content = (parameters.encode(), &validators, member_entries);
        let id = compute_hash("delmora/v1/ceremony/roster", &content);
        Ok(Self {
            id,
            version: file.version,
            protocol_version,
            parameters,
            validators,
            members,
        })
    }

    /// The hash of the roster, which every dealing covers.
    pub fn get_id(&self) -> Hash {
        self.id
    }

    /// Returns the protocol version of the genesis.
    pub fn get_protocol_version(&self) -> u32 {
        self.protocol_version
    }

    /// Returns the parameters of the genesis, which no signature in the roster covers.
    pub fn get_genesis_parameters(&self) -> &Parameters {
        &self.parameters
    }

    /// Fails for an earlier format, whose ceremony can only be finished once all have confirmed it.
    pub(crate) fn check_signable(&self) -> Result<()> {
        match self.version {
            ROSTER_VERSION => Ok(()),
            version => Err(Error::reject_field(
                "version",
                format!(
                    "roster.json has version {version}, expected {ROSTER_VERSION}; it was altered, or created by an earlier release"
                ),
            )),
        }
    }

    /// The number of validators.
    pub fn validator_count(&self) -> usize {
        self.validators.len()
    }

    /// The number of members.
    pub fn member_count(&self) -> usize {
        self.members.len()
    }

    pub(crate) fn get_threshold(&self) -> usize {
        delmora_types::Configuration::compute_max_faults(self.validator_count()) + 1
    }

    pub(crate) fn iter_validators(
        &self,
    ) -> impl Iterator<Item = (ValidatorIndex, &ValidatorEntry)> {
        (0..).map(ValidatorIndex).zip(&self.validators)
    }

    pub(crate) fn get_validator(&self, index: ValidatorIndex) -> Result<&ValidatorEntry> {
        self.validators.get(index.to_usize()).ok_or_else(|| {
            Error::reject_field("validator", format!("index {index} is not in the roster"))
        })
    }

    /// Returns the index of the entry that `key` published.
    pub(crate) fn find_index(&self, key: &CeremonyKey) -> Result<ValidatorIndex> {
        let own_entry = key.build_entry()?;
        let found = self
            .iter_validators()
            .find(|(_, entry)| **entry == own_entry);
        found
            .map(|(index, _)| index)
            .ok_or(Error::NotInRoster(own_entry.public_key))
    }

    pub(crate) fn build_genesis(&self, coin: &PublicPolynomial) -> Result<Genesis> {
        let validators = self.iter_validators().map(|(index, entry)| ValidatorInfo {
            index,
            public_key: entry.public_key,
            governance_key: None,
            region: entry.region.clone(),
            address: entry.address.clone(),
            coin_public_share: coin.compute_public_share(index),
        });
        let (parameters, members) = (self.parameters.clone(), self.members.clone());
        let genesis = Genesis::new(
            parameters,
            coin.get_public_key(),
            validators.collect(),
            members,
        )?;
        Ok(genesis.with_protocol_version(self.protocol_version)?)
    }
}
