//! The difference between consecutive configurations, and its proof (G6).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::error::ensure;
use crate::{
    ChainProof, CoinPublicKey, CommitCertificate, Configuration, ConfigurationContents, Hash,
    Header, MemberInfo, Result, Slot, SlotCommitment, ValidatorInfo, Verifier, codec,
};

/// Validators with their coin key.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct ValidatorSet {
    /// The key that verifies their coins.
    pub coin_public_key: CoinPublicKey,
    /// The validators, in index order.
    #[borsh(
        serialize_with = "codec::write_list",
        deserialize_with = "codec::read_list"
    )]
    pub validators: Vec<ValidatorInfo>,
}

/// What one slot's records changed.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct Amendment {
    /// The first slot of the new configuration.
    pub first_slot: Slot,
    /// Its protocol version.
    #[borsh(
        serialize_with = "codec::write_u32",
        deserialize_with = "codec::read_u32"
    )]
    pub protocol_version: u32,
    /// Its `max_block_bytes`.
    #[borsh(
        serialize_with = "codec::write_u64",
        deserialize_with = "codec::read_u64"
    )]
    pub max_block_bytes: u64,
    /// Its `deduplication_window_ms`.
    #[borsh(
        serialize_with = "codec::write_u64",
        deserialize_with = "codec::read_u64"
    )]
    pub deduplication_window_ms: u64,
    /// The members that are new or different.
    #[borsh(
        serialize_with = "codec::write_list",
        deserialize_with = "codec::read_list"
    )]
    pub members: Vec<MemberInfo>,
    /// All validators, if any is different.
    pub validator_set: Option<ValidatorSet>,
}

impl Amendment {
    /// Returns the amendment that gives `previous` the fields of `next`.
    pub(super) fn compute(
        previous: &Configuration,
        next: ConfigurationContents,
        first_slot: Slot,
    ) -> Self {
        let ConfigurationContents {
            protocol_version,
            parameters,
            coin_public_key,
            validators,
            mut members,
            ..
        } = next;
        members.retain(|member| previous.find_member(member.id) != Some(member));
        members.shrink_to_fit();
        Self {
            first_slot,
            protocol_version,
            max_block_bytes: parameters.max_block_bytes as u64,
            deduplication_window_ms: parameters.get_deduplication_window_ms(),
            members,
            validator_set: (validators != previous.get_validators()).then_some(ValidatorSet {
                coin_public_key,
                validators,
            }),
        }
    }

    /// Returns the configuration after `previous`.
    pub(crate) fn amend_configuration(&self, previous: &Configuration) -> Result<Configuration> {
        Self::apply_all(&[self], previous)
    }

    /// Returns the configuration after `previous` and the consecutive `amendments`. They may be
    /// unverified, so it sorts the members once and builds no configuration in between.
    pub(crate) fn apply_all(
        amendments: &[&Self],
        previous: &Configuration,
    ) -> Result<Configuration> {
        let known = previous.get_contents();
        let amended = amendments.iter().flat_map(|amendment| &amendment.members);
        let members = select_last_entries(known.members.iter().chain(amended));
        let set = (amendments.iter().rev()).find_map(|amendment| amendment.validator_set.as_ref());
        let mut contents = ConfigurationContents {
            parameters: known.parameters.clone(),
            coin_public_key: set.map_or(known.coin_public_key, |set| set.coin_public_key),
            validators: set.map_or(&known.validators, |set| &set.validators).clone(),
            members: members.into_iter().cloned().collect(),
            ..*known
        };
        for amendment in amendments {
            if !contents.get_rules().has_execution_summary() {
                contents.version_2_slot = amendment.first_slot;
            }
            contents.number = contents.number.saturating_add(1);
            contents.first_slot = amendment.first_slot;
            contents.protocol_version = amendment.protocol_version;
            contents.parameters.max_block_bytes = amendment.max_block_bytes as usize;
            contents.parameters.deduplication_window_ms = Some(amendment.deduplication_window_ms);
        }
        Configuration::from_contents(contents, Some(previous))
    }

    /// Returns what [`Self::compute`] yields for the same result: no entry is overwritten, out of
    /// order or equal to that of `previous`.
    fn normalize_entries(&self, previous: &Configuration) -> Self {
        let members = select_last_entries(self.members.iter()).into_iter();
        let is_different = |set: &&ValidatorSet| {
            set.coin_public_key != previous.get_coin_public_key()
                || set.validators != previous.get_validators()
        };
        Self {
            members: (members.filter(|member| previous.find_member(member.id) != Some(member)))
                .cloned()
                .collect(),
            validator_set: self.validator_set.as_ref().filter(is_different).cloned(),
            ..*self
        }
    }
}

/// Returns the last of `members` with each id, in ascending order of id.
fn select_last_entries<'a>(
    members: impl DoubleEndedIterator<Item = &'a MemberInfo>,
) -> Vec<&'a MemberInfo> {
    let mut members = Vec::from_iter(members.rev());
    members.sort_by_key(|member| member.id);
    members.dedup_by_key(|member| member.id);
    members
}

/// The proof of a configuration by the validators of the one before it.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct ConfigurationProof {
    /// The difference from the previous configuration.
    pub amendment: Amendment,
    /// The block whose records caused it.
    pub block_hash: Hash,
    /// The commitment of that block's slot, which has the new `configuration_hash`.
    pub commitment: SlotCommitment,
    /// The header that anchors that slot. Validators send the last before the new configuration, but
    /// a later one verifies too, so only `amendment.first_slot` identifies a proof.
    pub header: Header,
    /// The commit certificate of `header`.
    pub certificate: CommitCertificate,
}

/// The result of [`ConfigurationProof::verify`].
#[derive(Clone, Debug)]
pub struct ProvedConfiguration {
    /// The form of the proof to store and to serve. See [`ConfigurationProof::normalize_amendment`].
    pub proof: ConfigurationProof,
    /// The configuration that it proves.
    pub configuration: Configuration,
}

impl ConfigurationProof {
    /// Returns the configuration after `previous`, whose keys `verifier` has.
    pub fn verify(
        &self,
        previous: &Configuration,
        verifier: &dyn Verifier,
    ) -> Result<ProvedConfiguration> {
        let anchor = ChainProof::Anchor {
            header: self.header,
            certificate: self.certificate.clone(),
        };
        let (_, chain_hash) = anchor.verify(previous, verifier)?;
        ensure!(
            self.commitment.compute_chain_hash(self.block_hash) == chain_hash,
            "commitment",
            "it does not yield the anchor {chain_hash}"
        );
        Ok(ProvedConfiguration {
            configuration: self.build_configuration(previous)?,
            proof: self.normalize_amendment(previous),
        })
    }

    /// Returns this proof with the amendment that the chain has scheduled, if it is valid after
    /// `previous`. A hash covers only an amendment's result, so a sender can add entries without effect.
    pub fn normalize_amendment(&self, previous: &Configuration) -> Self {
        Self {
            amendment: self.amendment.normalize_entries(previous),
            certificate: self.certificate.clone(),
            ..*self
        }
    }

    /// Returns the configuration after `previous` if the commitment has its hash, which fails in
    /// another network. It checks neither the certificate nor the anchor.
    pub fn build_configuration(&self, previous: &Configuration) -> Result<Configuration> {
        let configuration = self.amendment.amend_configuration(previous)?;
        let (expected, found) = (
            self.commitment.summary.configuration_hash,
            configuration.get_hash(),
        );
        ensure!(
            expected == found,
            "amendment",
            "expected the configuration hash {expected}, found {found}"
        );
        Ok(configuration)
    }
}
