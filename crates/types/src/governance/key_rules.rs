//! The rules on keys that need the history of configurations, which execution lacks. Approvers and
//! validators both check them (G1).

use std::collections::{BTreeMap, BTreeSet};

use super::{Change, ConfigurationProof, Operation};
use crate::error::ensure;
use crate::{Configuration, Error, MemberId, MemberInfo, PublicKey, Result, ValidatorInfo};

/// The role that an operation gives a key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum KeyRole {
    Member(MemberId),
    Voting,
    /// For the validator with this voting key.
    Governance(PublicKey),
    Agent,
}

impl KeyRole {
    fn from_operation(operation: &Operation) -> Option<(Self, PublicKey)> {
        match *operation {
            Operation::AddValidator { public_key, .. } => Some((Self::Voting, public_key)),
            Operation::SetGovernanceKey {
                validator_key,
                governance_key,
            } => Some((Self::Governance(validator_key), governance_key)),
            Operation::SetSettlementAgent { public_key } => Some((Self::Agent, public_key)),
            _ => (operation.get_member_key()).map(|(id, key)| (Self::Member(id), key)),
        }
    }

    /// Returns whether `key` has this role in `configuration`, which lists no agent.
    fn has_key(self, configuration: &Configuration, key: PublicKey) -> bool {
        let mut validators = configuration.get_validators().iter();
        match self {
            Self::Member(id) => {
                (configuration.find_member(id)).is_some_and(|info| info.has_key(key))
            }
            Self::Voting => validators.any(|info| info.public_key == key),
            Self::Governance(validator_key) => validators
                .any(|info| (info.public_key, info.governance_key) == (validator_key, Some(key))),
            Self::Agent => false,
        }
    }

    fn reject_used_key(self, key: PublicKey) -> Error {
        let (owner, command) = match self {
            Self::Member(id) => (format!("member {id}"), "member"),
            Self::Voting => ("an added validator".into(), "validator"),
            Self::Governance(key) => (
                format!("the operator of the validator with key {key}"),
                "governance",
            ),
            Self::Agent => ("the settlement agent".into(), "agent"),
        };
        let reason = format_args!(
            "{owner} needs a new key, since {key} is already in use or was revoked; run `delmora keygen {command}` with a new --key-file"
        );
        Error::reject_field("operations", reason)
    }
}

fn iter_keys<'a>(
    members: &'a [MemberInfo],
    validators: &'a [ValidatorInfo],
) -> impl Iterator<Item = PublicKey> + 'a {
    let validator_keys = (validators.iter())
        .flat_map(|info| [info.public_key].into_iter().chain(info.governance_key));
    (members.iter().flat_map(MemberInfo::iter_keys)).chain(validator_keys)
}

fn find_first_agent_key(configuration: &Configuration) -> Option<PublicKey> {
    let settlement = configuration.get_parameters().settlement.as_ref()?;
    settlement.terms.agent_public_key
}

/// Requires that `operations` give the current agent's key no other role, and do not appoint the agent of
/// the genesis again. No proof lists another replaced one.
pub(crate) fn check_agent_key(
    configuration: &Configuration,
    current_key: Option<PublicKey>,
    operations: &[Operation],
) -> Result<()> {
    let first_key = find_first_agent_key(configuration);
    for (role, key) in operations.iter().filter_map(KeyRole::from_operation) {
        let is_used = match role {
            KeyRole::Agent => first_key == Some(key) && current_key != first_key,
            _ => current_key == Some(key) && !role.has_key(configuration, key),
        };
        if is_used {
            return Err(role.reject_used_key(key));
        }
    }
    Ok(())
}

impl Change {
    /// Returns whether [`Self::check_keys`] depends on the proofs.
    pub fn assigns_key(&self) -> bool {
        (self.operations.iter()).any(|operation| KeyRole::from_operation(operation).is_some())
    }

    /// Requires that no revoked key is valid in any role after this change, and that a resumed member
    /// has none of its earlier keys, since those may be stolen. `proofs` and then `configurations`
    /// lead from `genesis` to the latest configuration.
    pub fn check_keys(
        &self,
        genesis: &Configuration,
        proofs: &[ConfigurationProof],
        configurations: &[Configuration],
    ) -> Result<()> {
        let latest = configurations.last().unwrap_or(genesis);
        let (mut roles, mut new_keys) = (BTreeSet::new(), BTreeMap::new());
        for (role, key) in self.operations.iter().filter_map(KeyRole::from_operation) {
            let is_first = roles.insert(role);
            match role {
                KeyRole::Member(id) => {
                    ensure!(
                        is_first,
                        "operations",
                        "member {id} gets more than one key; a change can add it, set its key or rotate its key"
                    );
                }
                KeyRole::Governance(validator_key) => {
                    ensure!(
                        is_first,
                        "operations",
                        "the validator with key {validator_key} gets more than one governance key"
                    );
                }
                KeyRole::Voting | KeyRole::Agent => {}
            }
            new_keys.extend((!role.has_key(latest, key)).then_some((key, role)));
        }
        let amended_keys = proofs.iter().flat_map(|proof| {
            let set = proof.amendment.validator_set.as_ref();
            iter_keys(
                &proof.amendment.members,
                set.map_or(&[], |set| &set.validators),
            )
        });
        let mut earlier_keys = ([genesis].into_iter().chain(configurations))
            .flat_map(|known| iter_keys(known.get_members(), known.get_validators()))
            .chain(amended_keys);
        if let Some((key, role)) = earlier_keys.find_map(|key| new_keys.get_key_value(&key)) {
            return Err(role.reject_used_key(*key));
        }
        if let Some(key) = find_first_agent_key(genesis)
            && let Some(role) = new_keys.get(&key).filter(|role| **role != KeyRole::Agent)
        {
            return Err(role.reject_used_key(key));
        }
        let replaced =
            BTreeSet::from_iter(
                self.operations
                    .iter()
                    .filter_map(|operation| match *operation {
                        Operation::SetMemberKey { id, public_key }
                            if !KeyRole::Member(id).has_key(latest, public_key) =>
                        {
                            Some(id)
                        }
                        _ => None,
                    }),
            );
        for operation in &self.operations {
            if let Operation::ResumeMember { id } = *operation {
                ensure!(
                    replaced.contains(&id)
                        || latest.find_member(id).is_none() && roles.contains(&KeyRole::Member(id)),
                    "operations",
                    "member {id} can be resumed only with a new key; add --set-member-key to this change"
                );
            }
        }
        Ok(())
    }
}
