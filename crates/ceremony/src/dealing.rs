//! One validator's contribution to the coin key, and complaints about it.

use borsh::BorshSerialize;
use delmora_types::coin::{PublicPolynomial, SecretPolynomial};
use delmora_types::file::FormatVersion;
use delmora_types::{CoinPublicKey, CoinSecretShare, Hash, ValidatorIndex};
use serde::{Deserialize, Serialize};

use crate::encryption::{EncryptedShare, ShareKey};
use crate::signed::{Signable, Signed, compute_hash};
use crate::{CeremonyKey, Error, Result, Roster};

/// Feldman commitments to a random polynomial, and each validator's encrypted share of it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Dealing {
    pub(crate) roster_id: Hash,
    pub(crate) commitments: Vec<CoinPublicKey>,
    pub(crate) shares: Vec<EncryptedShare>,
}

impl Signable for Dealing {
    const DOMAIN: &str = "delmora/v1/ceremony/dealing";
}

impl Dealing {
    pub(crate) fn generate(roster: &Roster, dealer: ValidatorIndex) -> Result<Self> {
        let polynomial = SecretPolynomial::from_seed(&rand::random(), roster.get_threshold());
        let commitments = polynomial.iter_commitments().collect();
        let mut dealing = Self {
            roster_id: roster.get_id(),
            commitments,
            shares: Vec::new(),
        };
        for (recipient, entry) in roster.iter_validators() {
            let identity = dealing.compute_share_identity(dealer, recipient);
            let share = polynomial.compute_share(recipient);
            dealing
                .shares
                .push(entry.encryption_key.encrypt_share(&identity, share)?);
        }
        Ok(dealing)
    }

    pub(crate) fn check_roster_id(&self, roster: &Roster) -> Result<()> {
        if self.roster_id == roster.get_id() {
            return Ok(());
        }
        let reason = format!("expected {}, found {}", roster.get_id(), self.roster_id);
        Err(Error::reject_field("roster_id", reason))
    }

    /// The identity covers the dealer, so copied ciphertexts do not decrypt, and the commitments,
    /// so a published share key does not decrypt a replacement dealing.
    pub(crate) fn compute_share_identity(
        &self,
        dealer: ValidatorIndex,
        recipient: ValidatorIndex,
    ) -> Hash {
        let content = (self.roster_id, dealer, recipient, &self.commitments);
        compute_hash("delmora/v1/ceremony/share-identity", &content)
    }
}

/// A signed dealing that passed the checks that need no secret.
pub(crate) struct CheckedDealing {
    dealer: ValidatorIndex,
    dealer_address: String,
    signed: Signed<Dealing>,
    pub(crate) polynomial: PublicPolynomial,
}

impl CheckedDealing {
    /// `signed` must carry `dealer`'s verified signature, since errors name the dealer.
    pub(crate) fn new(
        roster: &Roster,
        dealer: ValidatorIndex,
        signed: Signed<Dealing>,
    ) -> Result<Self> {
        let dealing = &signed.content;
        let dealer_address = roster.get_validator(dealer)?.address.clone();
        let build_dealing_error = |reason| Error::InvalidDealing {
            dealer,
            address: dealer_address.clone(),
            reason,
        };
        let (count, expected_count) = (dealing.shares.len(), roster.validator_count());
        if count != expected_count {
            return Err(build_dealing_error(format!(
                "expected {expected_count} shares, found {count}"
            )));
        }
        let polynomial =
            PublicPolynomial::from_commitments(&dealing.commitments, roster.get_threshold())
                .map_err(|error| build_dealing_error(error.to_string()))?;
        Ok(Self {
            dealer,
            dealer_address,
            signed,
            polynomial,
        })
    }

    pub(crate) fn compute_share_identity(&self, recipient: ValidatorIndex) -> Hash {
        self.signed
            .content
            .compute_share_identity(self.dealer, recipient)
    }

    /// Decrypts the share of `recipient`, a validator of the roster, with its authentic
    /// `share_key`, and checks it against the commitments.
    pub(crate) fn open_share(
        &self,
        recipient: ValidatorIndex,
        share_key: &ShareKey,
    ) -> Result<CoinSecretShare> {
        let expected_key = self.polynomial.compute_public_share(recipient);
        let defect =
            match share_key.decrypt_share(&self.signed.content.shares[recipient.to_usize()]) {
                Ok(share) if share.get_public_share() == expected_key => return Ok(share),
                Ok(_) => "does not match the commitments".to_owned(),
                Err(error) => format!("is malformed ({error})"),
            };
        Err(Error::InvalidDealing {
            dealer: self.dealer,
            address: self.dealer_address.clone(),
            reason: format!("the share of validator {recipient} {defect}"),
        })
    }
}

/// The dealing that the accuser received, with the key of its share. A dealer can sign several
/// dealings that this key decrypts, so the accuser signs the one that it means.
#[derive(Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Accusation {
    dealer: ValidatorIndex,
    accuser: ValidatorIndex,
    dealing: Signed<Dealing>,
    pub(crate) share_key: ShareKey,
}

impl Signable for Accusation {
    const DOMAIN: &str = "delmora/v2/ceremony/complaint";
}

/// The content of a file in `complaints/`.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Complaint {
    version: FormatVersion<2>,
    pub(crate) accusation: Signed<Accusation>,
}

impl Complaint {
    pub(crate) fn new(
        key: &CeremonyKey,
        accuser: ValidatorIndex,
        dealing: &CheckedDealing,
    ) -> Result<Self> {
        let identity = dealing.compute_share_identity(accuser);
        let accusation = Accusation {
            dealer: dealing.dealer,
            accuser,
            dealing: dealing.signed.clone(),
            share_key: key.decryption_key.derive_share_key(&identity)?,
        };
        Ok(Self {
            version: FormatVersion,
            accusation: Signed::new(accusation, &key.secret_key),
        })
    }

    /// Returns the error that names the dealer or the accuser. Fails if the complaint is forged or
    /// belongs to another roster.
    pub(crate) fn attribute_fault(self, roster: &Roster) -> Result<Error> {
        let entry = roster.get_validator(self.accusation.content.accuser)?;
        let dealer_entry = roster.get_validator(self.accusation.content.dealer)?;
        self.accusation.verify(&entry.public_key)?;
        let Accusation {
            dealer,
            accuser,
            dealing,
            share_key,
        } = self.accusation.content;
        dealing.verify(&dealer_entry.public_key)?;
        dealing.content.check_roster_id(roster)?;
        let identity = dealing.content.compute_share_identity(dealer, accuser);
        entry
            .encryption_key
            .verify_share_key(&identity, &share_key)?;
        Ok(CheckedDealing::new(roster, dealer, dealing)
            .and_then(|dealing| dealing.open_share(accuser, &share_key))
            .err()
            .unwrap_or_else(|| Error::FalseComplaint {
                accuser,
                address: entry.address.clone(),
                dealer,
            }))
    }
}
