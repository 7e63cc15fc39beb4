//! The steps of the ceremony, one function per command.

use std::path::Path;

use borsh::BorshSerialize;
use delmora_types::file::{FileMode, create_json};
use delmora_types::{
    CoinSecretShare, Genesis, Hash, MemberId, MemberKey, Parameters, PublicKey, SecretKey,
    SigningKey, ValidatorIndex, ValidatorKeys,
};
use serde::{Deserialize, Serialize};

use crate::dealing::{CheckedDealing, Complaint, Dealing};
use crate::entry::{GovernanceKeys, MemberEntry, ValidatorEntry};
use crate::exchange::{
    COMPLAINTS, CONFIRMATIONS, DEALINGS, GOVERNANCE_KEYS, MEMBERS, VALIDATORS, write_once,
};
use crate::roster::{ROSTER_VERSION, RosterFile};
use crate::signed::{Signable, Signed};
use crate::{CeremonyKey, Error, Exchange, Result, Roster};

/// A validator's statement that it holds a valid coin share for this genesis.
#[derive(Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Confirmation {
    network_id: Hash,
}

impl Signable for Confirmation {
    const DOMAIN: &str = "delmora/v1/ceremony/confirmation";
}

/// Creates an operator's secret key file and publishes its entry. Returns its public key.
pub fn register_validator(
    exchange: &Exchange,
    key_path: &Path,
    region: &str,
    address: &str,
) -> Result<PublicKey> {
    let key = CeremonyKey::generate(region, address);
    let entry = Signed::new(key.build_entry()?, &key.secret_key);
    entry.validate_entry()?;
    exchange.prepare_secret_path(key_path)?;
    create_json(key_path, &key, FileMode::Secret)?;
    let public_key = entry.content.public_key;
    write_once(
        &exchange.get_path(VALIDATORS, public_key),
        &entry,
        FileMode::Public,
    )?;
    Ok(public_key)
}

/// Creates a member's secret key file and publishes its entry. Returns its public key.
pub fn register_member(exchange: &Exchange, key_path: &Path, id: MemberId) -> Result<PublicKey> {
    register_member_key(exchange, key_path, id, || {
        let secret_key = SecretKey::generate();
        let key = MemberKey { id, secret_key };
        key.save(key_path)
            .map(|()| SigningKey::Local(key.secret_key))
    })
}

/// Like [`register_member`], with the key that `create_key_file` stores at `key_path`.
pub fn register_member_key(
    exchange: &Exchange,
    key_path: &Path,
    id: MemberId,
    create_key_file: impl FnOnce() -> delmora_types::Result<SigningKey>,
) -> Result<PublicKey> {
    let entry_path = exchange.get_path(MEMBERS, id);
    if entry_path.exists() {
        return Err(Error::reject_file(
            entry_path,
            format!("member {id} already has an entry"),
        ));
    }
    exchange.prepare_secret_path(key_path)?;
    let key = create_key_file()?;
    let public_key = key.get_public_key();
    let entry = Signed::try_new(MemberEntry { id, public_key }, &key)?;
    write_once(&entry_path, &entry, FileMode::Public)?;
    Ok(public_key)
}

/// Calls `create_key_file`, which creates a governance key at `key_path`, and publishes its entry for the
/// validator whose voting key is `validator_key`.
pub fn register_governance_key(
    exchange: &Exchange,
    key_path: &Path,
    validator_key: &SecretKey,
    create_key_file: impl FnOnce() -> delmora_types::Result<SigningKey>,
) -> Result<PublicKey> {
    let own_entry = exchange.get_path(GOVERNANCE_KEYS, validator_key.get_public_key());
    if own_entry.exists() {
        let reason = "it lists the key of --validator-key-file as a governance key; pass the validator's voting key";
        return Err(Error::reject_file(&own_entry, reason));
    }
    exchange.prepare_secret_path(key_path)?;
    let key = create_key_file()?;
    let governance_key = key.get_public_key();
    let keys = GovernanceKeys {
        validator_key: validator_key.get_public_key(),
        governance_key,
    };
    let entry = Signed::new(Signed::try_new(keys, &key)?, validator_key);
    write_once(
        &exchange.get_path(GOVERNANCE_KEYS, governance_key),
        &entry,
        FileMode::Public,
    )?;
    Ok(governance_key)
}

/// Publishes the roster of all entries. Validator indexes follow the order of region and address.
pub fn create_roster(exchange: &Exchange, parameters: Parameters) -> Result<Roster> {
    let mut validators = exchange.load_all(VALIDATORS, |entry: Signed<ValidatorEntry>| {
        entry.validate_entry().map(|()| entry)
    })?;
    let mut members = exchange.load_all(MEMBERS, |entry: Signed<MemberEntry>| {
        entry.validate_entry().map(|()| entry)
    })?;
    validators.sort_by_key(|entry| (entry.content.region.clone(), entry.content.address.clone()));
    members.sort_by_key(|entry| entry.content.id);
    let file = RosterFile {
        version: ROSTER_VERSION,
        parameters,
        validators,
        members,
    };
    let roster = Roster::from_file(&file)?;
    write_once(&exchange.get_roster_path(), &file, FileMode::Public)?;
    Ok(roster)
}

/// Publishes the operator's dealing and returns its index. The dealt polynomial is never stored.
pub fn create_dealing(
    exchange: &Exchange,
    roster: &Roster,
    key: &CeremonyKey,
) -> Result<ValidatorIndex> {
    roster.check_signable()?;
    let dealer = roster.find_index(key)?;
    let path = exchange.get_path(DEALINGS, dealer);
    if path.exists() {
        return Err(Error::reject_file(
            path,
            format!("validator {dealer} already has a dealing"),
        ));
    }
    let dealing = Signed::new(Dealing::generate(roster, dealer)?, &key.secret_key);
    write_once(&path, &dealing, FileMode::Public)?;
    Ok(dealer)
}

/// Verifies the operator's share of every dealing and publishes its confirmation of the returned
/// `network_id`. For an invalid share, publishes a complaint instead and fails.
pub fn confirm_genesis(exchange: &Exchange, key: &CeremonyKey) -> Result<Hash> {
    let transcript = Transcript::load(exchange)?;
    transcript.roster.check_signable()?;
    // Shares come first: commitments that cancel the others' would fail the genesis validation,
    // which cannot name the dealer.
    transcript.open_coin_share(exchange, key)?;
    let network_id = transcript.build_genesis()?.get_network_id();
    let confirmation = Signed::new(Confirmation { network_id }, &key.secret_key);
    let path = exchange.get_path(CONFIRMATIONS, transcript.roster.find_index(key)?);
    write_once(&path, &confirmation, FileMode::Public)?;
    Ok(network_id)
}

/// Requires every validator's confirmation, then writes `genesis.json` to `output_directory`, and
/// `validator-key.json` too if `key` is given.
pub fn finish_ceremony(
    exchange: &Exchange,
    key: Option<&CeremonyKey>,
    output_directory: &Path,
) -> Result<Genesis> {
    let transcript = Transcript::load(exchange)?;
    let genesis = transcript.build_genesis()?;
    let expected_id = genesis.get_network_id();
    exchange.load_signed(CONFIRMATIONS, &transcript.roster, |index, Confirmation { network_id }| {
        if *network_id == expected_id {
            return Ok(());
        }
        let reason = format!(
            "validator {index} confirmed {network_id}, but this roster and these dealings give {expected_id}"
        );
        Err(Error::reject_field("network_id", reason))
    })?;
    if let Some(key) = key {
        let path = output_directory.join("validator-key.json");
        exchange.prepare_secret_path(&path)?;
        let coin_share = transcript.open_coin_share(exchange, key)?;
        write_once(
            &path,
            &ValidatorKeys::new(key.secret_key.clone(), coin_share),
            FileMode::Secret,
        )?;
    }
    write_once(
        &output_directory.join("genesis.json"),
        &genesis,
        FileMode::Public,
    )?;
    Ok(genesis)
}

/// The roster with one well-formed dealing per validator and no complaint.
struct Transcript {
    roster: Roster,
    dealings: Vec<CheckedDealing>,
}

impl Transcript {
    fn load(exchange: &Exchange) -> Result<Self> {
        let roster = exchange.load_roster()?;
        let dealings = exchange.load_signed(DEALINGS, &roster, |_, dealing: &Dealing| {
            dealing.check_roster_id(&roster)
        })?;
        let dealings: Vec<_> = (roster.iter_validators().zip(dealings))
            .map(|((dealer, _), dealing)| CheckedDealing::new(&roster, dealer, dealing))
            .collect::<Result<_>>()?;
        let faults = exchange.load_all(COMPLAINTS, |complaint: Complaint| {
            complaint.attribute_fault(&roster)
        })?;
        if let Some(fault) = faults.into_iter().next() {
            return Err(fault);
        }
        Ok(Self { roster, dealings })
    }

    fn build_genesis(&self) -> Result<Genesis> {
        let mut coin = self.dealings[0].polynomial.clone();
        for dealing in &self.dealings[1..] {
            coin = coin.add_polynomial(&dealing.polynomial);
        }
        self.roster.build_genesis(&coin)
    }

    /// Sums the operator's shares. Publishes a complaint about the first invalid one.
    fn open_coin_share(&self, exchange: &Exchange, key: &CeremonyKey) -> Result<CoinSecretShare> {
        let accuser = self.roster.find_index(key)?;
        (self.roster.iter_validators().zip(&self.dealings))
            .map(|((dealer, _), dealing)| {
                let identity = dealing.compute_share_identity(accuser);
                let share_key = key.decryption_key.derive_share_key(&identity)?;
                dealing.open_share(accuser, &share_key).or_else(|fault| {
                    let complaint = Complaint::new(key, accuser, dealing)?;
                    let path = exchange.get_path(COMPLAINTS, format!("{accuser}-against-{dealer}"));
                    write_once(&path, &complaint, FileMode::Public).and(Err(fault))
                })
            })
            .sum()
    }
}
