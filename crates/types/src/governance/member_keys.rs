//! The rules on members' keys that need the history of configurations, which execution lacks.
//! Approvers and validators both check them (G1).

use std::collections::{BTreeMap, BTreeSet};

use super::{Change, ConfigurationProof, Operation};
use crate::error::ensure;
use crate::{Configuration, Error, MemberInfo, Result};

impl Change {
    /// Returns whether [`Self::check_member_keys`] depends on the proofs.
    pub fn assigns_member_key(&self) -> bool {
        (self.operations.iter()).any(|operation| operation.get_member_key().is_some())
    }

    /// Requires that no revoked key is valid after this change, and that a resumed member has none
    /// of its earlier keys, since those may be stolen. `proofs` and then `configurations`
    /// lead from `genesis` to the latest configuration.
    pub fn check_member_keys(
        &self,
        genesis: &Configuration,
        proofs: &[ConfigurationProof],
        configurations: &[Configuration],
    ) -> Result<()> {
        let latest = configurations.last().unwrap_or(genesis);
        let is_valid = |id, key| (latest.find_member(id)).is_some_and(|info| info.has_key(key));
        let (mut members, mut new_keys) = (BTreeSet::new(), BTreeMap::new());
        for (id, key) in self.operations.iter().filter_map(Operation::get_member_key) {
            ensure!(
                members.insert(id),
                "operations",
                "member {id} gets more than one key; a change can add it, set its key or rotate its key"
            );
            new_keys.extend((!is_valid(id, key)).then_some((key, id)));
        }
        let mut earlier_keys = (genesis.get_members().iter())
            .chain(proofs.iter().flat_map(|proof| &proof.amendment.members))
            .chain(configurations.iter().flat_map(Configuration::get_members))
            .flat_map(MemberInfo::iter_keys);
        if let Some((key, id)) = earlier_keys.find_map(|key| new_keys.get_key_value(&key)) {
            let reason = format_args!(
                "member {id} needs a new key, since a member has or had {key}; run `delmora keygen member` with a new --key-file"
            );
            return Err(Error::reject_field("operations", reason));
        }
        let replaced =
            BTreeSet::from_iter(
                self.operations
                    .iter()
                    .filter_map(|operation| match *operation {
                        Operation::SetMemberKey { id, public_key } if !is_valid(id, public_key) => {
                            Some(id)
                        }
                        _ => None,
                    }),
            );
        for operation in &self.operations {
            if let Operation::ResumeMember { id } = *operation {
                ensure!(
                    replaced.contains(&id)
                        || latest.find_member(id).is_none() && members.contains(&id),
                    "operations",
                    "member {id} can be resumed only with a new key; add --set-member-key to this change"
                );
            }
        }
        Ok(())
    }
}
