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
        let mut contents = previous.get_contents().clone();
        if !contents.get_rules().has_execution_summary() {
            contents.version_2_slot = self.first_slot;
        }
        contents.number = contents.number.saturating_add(1);
        (contents.first_slot, contents.protocol_version) = (self.first_slot, self.protocol_version);
        contents.parameters.max_block_bytes = self.max_block_bytes as usize;
        contents.parameters.deduplication_window_ms = Some(self.deduplication_window_ms);
        for member in self.members.iter().cloned() {
            match contents
                .members
                .binary_search_by_key(&member.id, |member| member.id)
            {
                Ok(position) => contents.members[position] = member,
                Err(position) => contents.members.insert(position, member),
            }
        }
        if let Some(ValidatorSet {
            coin_public_key,
            validators,
        }) = self.validator_set.clone()
        {
            (contents.coin_public_key, contents.validators) = (coin_public_key, validators);
        }
        Configuration::from_contents(contents, Some(previous))
    }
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

impl ConfigurationProof {
    /// Returns the configuration after `previous`, whose keys `verifier` has.
    pub fn verify(
        &self,
        previous: &Configuration,
        verifier: &dyn Verifier,
    ) -> Result<Configuration> {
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
        self.build_configuration(previous)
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
