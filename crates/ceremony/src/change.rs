//! The public files with which operators agree on a change of the configuration (G1).

mod description;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::Path;

use delmora_types::file::{FileMode, FormatVersion, create_json, load_json};
use delmora_types::governance::{Change, ConfigurationProof, Operation};
use delmora_types::{Configuration, Hash, PublicKey, Signature, SignatureSet, ToSigningKey};
use serde::{Deserialize, Serialize};

pub use self::description::{Baseline, describe_change, describe_location};
use crate::entry::{GovernanceEntry, GovernanceKeys, MemberEntry, ValidatorEntry, check_location};
use crate::signed::{Signed, compute_hash};
use crate::{Error, Result};

/// A change with what an operator needs to check it offline. It has no free text: every field is
/// either signed by an approval or verified by [`Self::load`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    version: FormatVersion<1>,
    network_id: Hash,
    /// What approvals sign.
    pub change: Change,
    /// The proofs of possession of the keys in `change`.
    member_entries: Vec<Signed<MemberEntry>>,
    validator_entries: Vec<Signed<ValidatorEntry>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    governance_entries: Vec<GovernanceEntry>,
    /// The unverified proofs from the genesis to the configuration that the proposer knew.
    pub configuration_proofs: Vec<ConfigurationProof>,
}

impl Proposal {
    /// Returns a proposal of `change`. Operations that name a new key are added with their entries.
    pub fn new(
        network_id: Hash,
        change: Change,
        configuration_proofs: Vec<ConfigurationProof>,
    ) -> Self {
        Self {
            version: FormatVersion,
            network_id,
            change,
            member_entries: Vec::new(),
            validator_entries: Vec::new(),
            governance_entries: Vec::new(),
            configuration_proofs,
        }
    }

    /// Adds the member whose entry is at `path`.
    pub fn add_member(&mut self, path: &Path) -> Result<()> {
        let MemberEntry { id, public_key } = self.load_member_entry(path)?;
        self.change
            .operations
            .push(Operation::AddMember { id, public_key });
        Ok(())
    }

    /// Gives an existing member the key of the entry at `path`.
    pub fn set_member_key(&mut self, path: &Path) -> Result<()> {
        let MemberEntry { id, public_key } = self.load_member_entry(path)?;
        self.change
            .operations
            .push(Operation::SetMemberKey { id, public_key });
        Ok(())
    }

    /// Like [`Self::set_member_key`], but the member's present key stays valid until it retires it.
    pub fn rotate_member_key(&mut self, path: &Path) -> Result<()> {
        let MemberEntry { id, public_key } = self.load_member_entry(path)?;
        (self.change.operations).push(Operation::RotateMemberKey { id, public_key });
        Ok(())
    }

    fn load_member_entry(&mut self, path: &Path) -> Result<MemberEntry> {
        let entry: Signed<MemberEntry> = load_json(path)?;
        entry
            .validate_entry()
            .map_err(|error| Error::reject_file(path, error))?;
        self.member_entries.push(entry.clone());
        Ok(entry.content)
    }

    /// Adds the validator whose entry is at `path`.
    pub fn add_validator(&mut self, path: &Path) -> Result<()> {
        let entry: Signed<ValidatorEntry> = load_json(path)?;
        entry
            .validate_entry()
            .map_err(|error| Error::reject_file(path, error))?;
        let ValidatorEntry {
            public_key,
            region,
            address,
            ..
        } = entry.content.clone();
        self.change.operations.push(Operation::AddValidator {
            public_key,
            region,
            address,
        });
        self.validator_entries.push(entry);
        Ok(())
    }

    /// Gives a validator the governance key of the entry at `path`.
    pub fn set_governance_key(&mut self, path: &Path) -> Result<()> {
        let entry: GovernanceEntry = load_json(path)?;
        (entry.validate_entry()).map_err(|error| Error::reject_file(path, error))?;
        let GovernanceKeys {
            validator_key,
            governance_key,
        } = *entry.get_keys();
        (self.change.operations).push(Operation::SetGovernanceKey {
            validator_key,
            governance_key,
        });
        self.governance_entries.push(entry);
        Ok(())
    }

    /// Creates the file. Fails if `path` exists.
    pub fn save(&self, path: &Path) -> Result<()> {
        self.check_operations()?;
        Ok(create_json(path, self, FileMode::Public)?)
    }

    /// Reads a proposal for the network `network_id`, and verifies its proofs of possession.
    pub fn load(path: &Path, network_id: Hash) -> Result<Self> {
        let proposal: Self = load_json(path)?;
        if proposal.network_id != network_id {
            let reason = format!(
                "it is for network {}, but the genesis is that of {network_id}",
                proposal.network_id
            );
            return Err(Error::reject_file(path, reason));
        }
        proposal
            .check_operations()
            .map_err(|error| Error::reject_file(path, error))?;
        Ok(proposal)
    }

    fn check_operations(&self) -> Result<()> {
        for operation in &self.change.operations {
            let (public_key, result) = match operation {
                &(Operation::AddMember { id, public_key }
                | Operation::SetMemberKey { id, public_key }
                | Operation::RotateMemberKey { id, public_key }) => {
                    let entry = self
                        .member_entries
                        .iter()
                        .find(|entry| entry.content == MemberEntry { id, public_key });
                    (public_key, entry.map(|entry| entry.validate_entry()))
                }
                Operation::AddValidator {
                    public_key,
                    region,
                    address,
                } => {
                    let identity = (*public_key, region.as_str(), address.as_str());
                    let entry = self
                        .validator_entries
                        .iter()
                        .find(|entry| entry.content.get_identity() == identity);
                    (*public_key, entry.map(|entry| entry.validate_entry()))
                }
                &Operation::SetGovernanceKey {
                    validator_key,
                    governance_key,
                } => {
                    let keys = GovernanceKeys {
                        validator_key,
                        governance_key,
                    };
                    let entry =
                        (self.governance_entries.iter()).find(|entry| *entry.get_keys() == keys);
                    (governance_key, entry.map(GovernanceEntry::validate_entry))
                }
                Operation::MoveValidator {
                    region, address, ..
                } => {
                    check_location(region, address)?;
                    continue;
                }
                _ => continue,
            };
            let reason = format!("no entry that {public_key} signed matches its operation");
            result.ok_or_else(|| Error::reject_field("public_key", reason))??;
        }
        Ok(())
    }

    /// Returns the hash that operators compare. It also covers the configuration that the change is
    /// described against, which the deletion of proofs would replace by an earlier one.
    pub fn compute_hash(&self) -> Hash {
        let proofs = self.configuration_proofs.iter();
        let amendments = Vec::from_iter(proofs.map(|proof| &proof.amendment));
        let change_hash = self.change.compute_hash(&self.network_id);
        compute_hash("delmora/v1/proposal", &(change_hash, amendments))
    }

    /// Creates the approval file of the owner of `secret_key`. An equal file may exist.
    pub fn create_approval(&self, secret_key: &impl ToSigningKey, path: &Path) -> Result<()> {
        let secret_key = secret_key.to_signing_key();
        let approval = Approval {
            version: FormatVersion,
            change_hash: self.change.compute_hash(&self.network_id),
            public_key: secret_key.get_public_key(),
            signature: secret_key
                .sign_message(&self.change.build_approval_message(&self.network_id))?,
        };
        if load_json(path).as_ref() == Ok(&approval) {
            return Ok(());
        }
        Ok(create_json(path, &approval, FileMode::Public)?)
    }

    /// Returns a quorum of the approvals at `paths`. One operator's bad file must not block the
    /// others, so it is passed to `report_invalid` and left out.
    pub fn collect_approvals(
        &self,
        configuration: &Configuration,
        paths: &[impl AsRef<Path>],
        mut report_invalid: impl FnMut(Error),
    ) -> Result<SignatureSet> {
        let (hash, message) = (
            self.change.compute_hash(&self.network_id),
            self.change.build_approval_message(&self.network_id),
        );
        let load_approval = |path: &Path| {
            let Approval {
                change_hash,
                public_key,
                signature,
                ..
            } = load_json(path)?;
            let reason = match configuration.get_approver(public_key) {
                _ if change_hash != hash => "it approves another change".to_owned(),
                Ok(validator) if public_key.verify_signature(&message, &signature) => {
                    return Ok((validator.index, signature));
                }
                Ok(validator) => {
                    format!("the signature is not that of validator {}", validator.index)
                }
                Err(error) => error.to_string(),
            };
            Err(Error::reject_file(path, reason))
        };
        let results = paths.iter().map(|path| load_approval(path.as_ref()));
        let approvals: BTreeMap<_, _> = results
            .filter_map(|result| result.map_err(&mut report_invalid).ok())
            .collect();
        let quorum = configuration.get_quorum();
        if approvals.len() < quorum {
            let indexes = configuration
                .get_validators()
                .iter()
                .map(|validator| validator.index);
            let missing = Vec::from_iter(
                indexes
                    .filter(|index| !approvals.contains_key(index))
                    .map(|index| index.0),
            );
            let reason = format!(
                "expected {quorum}, found {}; there is none from the validators {missing:?}",
                approvals.len()
            );
            return Err(Error::reject_field("approvals", reason));
        }
        Ok(approvals.into_iter().take(quorum).collect())
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Approval {
    version: FormatVersion<1>,
    change_hash: Hash,
    public_key: PublicKey,
    signature: Signature,
}
