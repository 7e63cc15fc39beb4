//! The configuration of a slot: protocol version, parameters, validators and members.

use std::collections::HashSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::coin::CoinKeys;
use crate::error::{check_range, ensure};
use crate::member_info::{MemberInfo, check_distinct_agent_ids};
use crate::search::find_sorted_index;
use crate::{
    CoinPublicKey, Hash, MemberId, Parameters, ProtocolVersion, PublicKey, Result, Slot,
    TransferRef, ValidatorIndex, ValidatorInfo, codec,
};

/// The unvalidated fields of a [`Configuration`].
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
pub struct ConfigurationContents {
    /// The number of configurations before this one; 0 is the genesis.
    pub number: u64,
    /// The first slot that runs under it.
    pub first_slot: Slot,
    /// The version of the rules.
    pub protocol_version: u32,
    /// The first slot of protocol version 2, or 0 before the upgrade.
    pub version_2_slot: Slot,
    /// The hash of the genesis.
    pub network_id: Hash,
    /// The protocol parameters.
    pub parameters: Parameters,
    /// The key that verifies coins.
    pub coin_public_key: CoinPublicKey,
    /// The validators, in ascending order of `index`.
    pub validators: Vec<ValidatorInfo>,
    /// The members, in ascending order of `id`.
    pub members: Vec<MemberInfo>,
}

impl ConfigurationContents {
    pub(crate) fn get_rules(&self) -> ProtocolVersion {
        ProtocolVersion::from_number(self.protocol_version)
    }

    fn compute_hash(&self) -> Hash {
        let bytes = encode_contents(
            &self.parameters,
            &self.coin_public_key,
            &self.validators,
            &self.members,
        );
        let suspensions: Vec<u8> = self
            .members
            .iter()
            .map(|member| member.is_suspended.into())
            .collect();
        let indexes: Vec<_> = self
            .validators
            .iter()
            .flat_map(|validator| validator.index.0.to_be_bytes())
            .collect();
        match (self.number, self.protocol_version) {
            (0, version) => {
                Hash::compute_in_domain(&format!("delmora/v{version}/genesis"), &[&bytes])
            }
            (number, protocol_version) => Hash::compute_in_domain(
                "delmora/v2/configuration",
                &[
                    &self.network_id.0,
                    &number.to_be_bytes(),
                    &self.first_slot.0.to_be_bytes(),
                    &protocol_version.to_be_bytes(),
                    &self.version_2_slot.0.to_be_bytes(),
                    &bytes,
                    &indexes,
                    &suspensions,
                ],
            ),
        }
    }
}

/// The validated rules and keys that a slot runs under. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct Configuration {
    contents: Arc<ConfigurationContents>,
    #[serde(skip)]
    hash: Hash,
    #[serde(skip)]
    coin_keys: Arc<CoinKeys>,
}

crate::schema::delegate_schema!("Configuration", Configuration, ConfigurationContents);

impl Configuration {
    /// Limit on the number of validators.
    pub const MAX_VALIDATORS: usize = 1024;
    /// The highest protocol version that this release implements, and that of a new genesis.
    pub const MAX_PROTOCOL_VERSION: u32 = 4;

    /// Validates the contents of configuration 0 and computes `network_id`.
    pub(crate) fn new_initial(
        protocol_version: u32,
        parameters: Parameters,
        coin_public_key: CoinPublicKey,
        validators: Vec<ValidatorInfo>,
        members: Vec<MemberInfo>,
    ) -> Result<Self> {
        parameters.validate_ranges()?;
        let max_version = Self::MAX_PROTOCOL_VERSION.into();
        check_range("version", protocol_version.into(), 1..=max_version)?;
        let rules = ProtocolVersion::from_number(protocol_version);
        rules.check_block_limit(&parameters)?;
        ensure!(
            parameters.deduplication_window_ms.is_some() == rules.has_execution_summary(),
            "version",
            "deduplication_window_ms is absent in version 1 and required later, found version {protocol_version}"
        );
        ensure!(
            parameters.permanent_id_quota.is_none() || rules.has_permanent_ids(),
            "version",
            "permanent_id_quota needs version 4, found version {protocol_version}"
        );
        ensure!(
            parameters.settlement.is_none() || rules.has_settlement(),
            "version",
            "settlement needs version 4, found version {protocol_version}"
        );
        ensure!(
            !parameters.salts_agent_records || rules.has_settlement(),
            "version",
            "salts_agent_records needs version 4, found version {protocol_version}"
        );
        for entry in members.iter().flat_map(|member| &member.directory) {
            ensure!(
                rules.has_permanent_ids(),
                "version",
                "a directory needs version 4, found version {protocol_version}"
            );
            entry.validate_contents()?;
        }
        check_distinct_agent_ids(&members)?;
        let mut identities = Vec::with_capacity(validators.len());
        for (expected_index, info) in validators.iter().enumerate() {
            ensure!(
                info.index.to_usize() == expected_index,
                "validators",
                "expected index {expected_index}, found {}",
                info.index
            );
            ensure!(
                !info.coin_public_share.is_identity(),
                "coin_public_share",
                "that of validator {expected_index} is not a G2 point of prime order"
            );
            ensure!(
                info.governance_key.is_none(),
                "governance_key",
                "a genesis has none; a change sets it"
            );
            identities.push((info.public_key, info.region.as_str(), info.address.as_str()));
        }
        validate_participants(&identities, &members)?;
        ensure!(
            members.iter().all(|member| !member.is_suspended),
            "members",
            "a genesis has no suspended member"
        );
        ensure!(
            members.iter().all(|member| member.previous_key.is_none()),
            "previous_key",
            "a genesis has none"
        );
        let mut contents = ConfigurationContents {
            number: 0,
            first_slot: Slot(1),
            protocol_version,
            version_2_slot: Slot(rules.has_execution_summary().into()),
            network_id: Hash([0; 32]),
            parameters,
            coin_public_key,
            validators,
            members,
        };
        contents.network_id = contents.compute_hash();
        let configuration = Self::from_contents(contents, None)?;
        configuration.coin_keys.check_sharing()?;
        Ok(configuration)
    }

    /// Wraps `contents` that the chain has validated, or whose hash the caller compares with a proved
    /// one. The coin keys are shared with `previous` if they are the same.
    pub(crate) fn from_contents(
        contents: ConfigurationContents,
        previous: Option<&Self>,
    ) -> Result<Self> {
        check_range(
            "validator count",
            contents.validators.len() as u64,
            1..=Self::MAX_VALIDATORS as u64,
        )?;
        for validator in &contents.validators {
            check_range("region length", validator.region.len() as u64, 1..=255)?;
            check_range("address length", validator.address.len() as u64, 1..=255)?;
        }
        let list_shares = |contents: &ConfigurationContents| -> Vec<_> {
            contents
                .validators
                .iter()
                .map(|validator| (validator.index, validator.coin_public_share))
                .collect()
        };
        let (public_key, shares) = (contents.coin_public_key, list_shares(&contents));
        let coin_keys = match previous {
            Some(previous)
                if previous.get_coin_public_key() == public_key
                    && list_shares(&previous.contents) == shares =>
            {
                previous.coin_keys.clone()
            }
            _ => {
                let threshold = Self::compute_max_faults(shares.len()) + 1;
                Arc::new(CoinKeys::new(public_key, shares.into_iter(), threshold)?)
            }
        };
        Ok(Self {
            hash: contents.compute_hash(),
            contents: Arc::new(contents),
            coin_keys,
        })
    }

    /// All fields.
    pub fn get_contents(&self) -> &ConfigurationContents {
        &self.contents
    }

    /// Returns the validator with `index`.
    pub fn find_validator(&self, index: ValidatorIndex) -> Option<&ValidatorInfo> {
        let validators = self.get_validators();
        Some(
            &validators[find_sorted_index(validators, index.0.into(), |validator| {
                validator.index.0.into()
            })?],
        )
    }

    /// Returns the validator with `public_key`, or an error that names it.
    pub fn get_validator_by_key(&self, public_key: PublicKey) -> Result<&ValidatorInfo> {
        let validator = self
            .get_validators()
            .iter()
            .find(|validator| validator.public_key == public_key);
        validator.ok_or_else(|| {
            crate::Error::reject_field(
                "public_key",
                format_args!(
                    "{public_key} is not a validator of configuration {}",
                    self.get_number()
                ),
            )
        })
    }

    /// Returns the member with `id`.
    pub fn find_member(&self, id: MemberId) -> Option<&MemberInfo> {
        Some(&self.get_members()[self.find_member_index(id)?])
    }

    /// Returns whether `member` has a directory entry, without which no gateway pays for it.
    pub fn has_gateway(&self, member: MemberId) -> bool {
        (self.find_member(member)).is_some_and(|info| info.directory.is_some())
    }

    /// Returns whether the protocol version has the encoding of `transfer`: markers need version 4.
    #[inline]
    pub fn can_decode(&self, transfer: TransferRef<'_>) -> bool {
        !transfer.is_marker() || self.get_rules().has_permanent_ids()
    }

    /// Returns whether `index` is one of the validators.
    pub fn has_validator(&self, index: ValidatorIndex) -> bool {
        self.find_validator(index).is_some()
    }

    /// The number of changes before this configuration.
    pub fn get_number(&self) -> u64 {
        self.contents.number
    }

    /// The first slot that runs under this configuration.
    pub fn get_first_slot(&self) -> Slot {
        self.contents.first_slot
    }

    /// The version of the rules.
    pub fn get_protocol_version(&self) -> u32 {
        self.contents.protocol_version
    }

    /// The rules of [`Self::get_protocol_version`].
    pub fn get_rules(&self) -> ProtocolVersion {
        self.contents.get_rules()
    }

    /// The last slot of protocol version 1: 0 if there is none, and `u64::MAX` before the upgrade.
    pub fn get_last_version_1_slot(&self) -> Slot {
        Slot(self.contents.version_2_slot.0.wrapping_sub(1))
    }

    /// The hash that execution roots commit to. That of configuration 0 is `network_id`.
    pub fn get_hash(&self) -> Hash {
        self.hash
    }

    /// The key that verifies coins.
    pub fn get_coin_public_key(&self) -> CoinPublicKey {
        self.contents.coin_public_key
    }

    pub(crate) fn get_coin_keys(&self) -> &CoinKeys {
        &self.coin_keys
    }

    /// The hash of the genesis, covered by every signature.
    pub fn get_network_id(&self) -> Hash {
        self.contents.network_id
    }

    /// The protocol parameters.
    pub fn get_parameters(&self) -> &Parameters {
        &self.contents.parameters
    }

    /// The validators, in index order.
    pub fn get_validators(&self) -> &[ValidatorInfo] {
        &self.contents.validators
    }

    /// Returns the validators of each region. Regions are in the order of their first validator.
    pub fn list_regions(&self) -> Vec<Vec<ValidatorIndex>> {
        let mut regions: Vec<(&str, Vec<ValidatorIndex>)> = Vec::new();
        for info in self.get_validators() {
            match regions.iter_mut().find(|(name, _)| *name == info.region) {
                Some((_, members)) => members.push(info.index),
                None => regions.push((&info.region, vec![info.index])),
            }
        }
        regions.into_iter().map(|(_, members)| members).collect()
    }

    /// The members, in ascending order of `id`.
    pub fn get_members(&self) -> &[MemberInfo] {
        &self.contents.members
    }

    /// Returns the index of member `id` in [`Configuration::get_members`].
    pub fn find_member_index(&self, id: MemberId) -> Option<usize> {
        find_sorted_index(self.get_members(), id.0, |member| member.id.0)
    }

    /// `n`.
    pub fn get_validator_count(&self) -> usize {
        self.get_validators().len()
    }

    /// `f = (n - 1) / 3`.
    pub fn get_max_faults(&self) -> usize {
        Self::compute_max_faults(self.get_validator_count())
    }

    /// Returns `f` for a network of `validator_count` validators.
    pub fn compute_max_faults(validator_count: usize) -> usize {
        validator_count.saturating_sub(1) / 3
    }

    /// `q = n - f`.
    pub fn get_quorum(&self) -> usize {
        self.get_validator_count() - self.get_max_faults()
    }
}

/// Checks the constraints that do not involve the coin. `validators` holds
/// `(public_key, region, address)`.
pub fn validate_participants(
    validators: &[(PublicKey, &str, &str)],
    members: &[MemberInfo],
) -> Result<()> {
    check_range(
        "validator count",
        validators.len() as u64,
        1..=Configuration::MAX_VALIDATORS as u64,
    )?;
    for (_, region, address) in validators {
        check_range("region length", region.len() as u64, 1..=255)?;
        check_range("address length", address.len() as u64, 1..=255)?;
    }
    for pair in members.windows(2) {
        let (previous_id, id) = (pair[0].id, pair[1].id);
        ensure!(previous_id != id, "members", "id {id} is listed twice");
        ensure!(
            previous_id < id,
            "members",
            "id {id} follows {previous_id}; ids must ascend"
        );
    }
    let mut distinct_keys = HashSet::new();
    let validator_keys = validators.iter().map(|(public_key, ..)| *public_key);
    for key in validator_keys.chain(members.iter().map(|member| member.public_key)) {
        key.validate_point()?;
        ensure!(
            distinct_keys.insert(key),
            "public_key",
            "{key} is listed twice"
        );
    }
    Ok(())
}

fn encode_contents(
    parameters: &Parameters,
    coin_public_key: &CoinPublicKey,
    validators: &[ValidatorInfo],
    members: &[MemberInfo],
) -> Vec<u8> {
    let mut bytes = parameters.encode();
    bytes.extend(coin_public_key.0);
    bytes.extend((validators.len() as u32).to_be_bytes());
    for validator in validators {
        bytes.extend(validator.public_key.0);
        bytes.extend(validator.coin_public_share.0);
        for text in [&validator.region, &validator.address] {
            bytes.push(text.len() as u8);
            bytes.extend(text.as_bytes());
        }
    }
    bytes.extend((members.len() as u32).to_be_bytes());
    for member in members {
        bytes.extend(member.id.0.to_be_bytes());
        bytes.extend(member.public_key.0);
    }
    let previous_keys =
        (members.iter()).filter_map(|member| Some((member.id, member.previous_key?)));
    let entries =
        (members.iter()).filter_map(|member| Some((member.id, member.directory.as_ref()?)));
    let governance_keys =
        (validators.iter()).filter_map(|info| Some((info.index, info.governance_key?)));
    let hashes = [
        compute_optional_hash("delmora/v4/directory", entries),
        compute_optional_hash("delmora/v4/previous-keys", previous_keys),
        compute_optional_hash("delmora/v4/governance-keys", governance_keys),
    ];
    bytes.extend(hashes.into_iter().flatten().flat_map(|hash| hash.0));
    bytes
}

/// Returns `None` without `entries`, so that a configuration without them keeps its hash.
fn compute_optional_hash(
    domain: &str,
    entries: impl Iterator<Item = impl BorshSerialize>,
) -> Option<Hash> {
    let bytes = Vec::from_iter(entries.flat_map(|entry| codec::encode_value(&entry)));
    (!bytes.is_empty()).then(|| Hash::compute_in_domain(domain, &[&bytes]))
}
