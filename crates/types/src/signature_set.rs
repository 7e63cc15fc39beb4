//! Signatures of distinct validators.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ed25519::{Backend, SignedMessage};
use crate::error::ensure;
use crate::{
    Claim, Configuration, Error, PublicKey, Result, Signature, ValidatorIndex, ValidatorInfo,
    Verifier, codec,
};

/// The bitmap size that covers every [`ValidatorIndex`].
const MAX_BITMAP_BYTES: usize = (u16::MAX as usize + 1) / 8;

/// At most one signature per validator, encoded as a signer bitmap and the signatures in index
/// order. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Deserialize, utoipa::ToSchema)]
#[serde(try_from = "Vec<Entry>")]
#[schema(value_type = Vec<Entry>)]
pub struct SignatureSet(Arc<[Entry]>);

#[derive(Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
#[schema(as = ValidatorSignature)]
struct Entry {
    validator: ValidatorIndex,
    signature: Signature,
}

impl SignatureSet {
    /// Iterates in ascending order of signer.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (ValidatorIndex, &Signature)> + Clone {
        self.0
            .iter()
            .map(|entry| (entry.validator, &entry.signature))
    }

    /// The number of signers.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Returns whether there is no signer.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Iterates over the claims that each signer signed `message`.
    pub fn iter_claims<'a>(&'a self, message: &'a [u8]) -> impl Iterator<Item = Claim<'a>> {
        self.iter().map(move |(signer, signature)| Claim {
            signer,
            message,
            signature,
        })
    }

    /// Requires at least `threshold` signatures, all of them valid for `message`.
    pub fn verify(&self, message: &[u8], threshold: usize, verifier: &dyn Verifier) -> Result<()> {
        let count = self.len();
        ensure!(
            count >= threshold,
            "signatures",
            "expected at least {threshold}, found {count}"
        );
        let claims: Vec<_> = self.iter_claims(message).collect();
        ensure!(
            verifier.verify_batch(&claims, &[]),
            "signatures",
            "a signature does not verify or its signer is not in the known configuration; if the validators have changed, configuration proofs are missing, which the whole file or `delmora configuration show` supplies"
        );
        Ok(())
    }
}

/// Keeps the first signature of each signer.
impl FromIterator<(ValidatorIndex, Signature)> for SignatureSet {
    fn from_iter<I: IntoIterator<Item = (ValidatorIndex, Signature)>>(pairs: I) -> Self {
        let to_entry = |(validator, signature)| Entry {
            validator,
            signature,
        };
        let mut entries: Vec<_> = pairs.into_iter().map(to_entry).collect();
        entries.sort_by_key(|entry| entry.validator);
        entries.dedup_by_key(|entry| entry.validator);
        Self(entries.into())
    }
}

impl TryFrom<Vec<Entry>> for SignatureSet {
    type Error = Error;

    fn try_from(entries: Vec<Entry>) -> Result<Self> {
        let set: Self = entries
            .iter()
            .map(|entry| (entry.validator, entry.signature))
            .collect();
        ensure!(
            set.len() == entries.len(),
            "signatures",
            "a validator is listed twice"
        );
        Ok(set)
    }
}

impl serde::Serialize for SignatureSet {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter())
    }
}

impl BorshSerialize for SignatureSet {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut bitmap = vec![
            0;
            self.0
                .last()
                .map_or(0, |last| last.validator.to_usize() / 8 + 1)
        ];
        for (signer, _) in self.iter() {
            bitmap[signer.to_usize() / 8] |= 1 << (signer.0 % 8);
        }
        codec::write_bytes(&bitmap, writer)?;
        self.iter()
            .try_for_each(|(_, signature)| signature.serialize(writer))
    }
}

impl BorshDeserialize for SignatureSet {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let bitmap = codec::read_bytes(reader)?;
        let size = bitmap.len();
        ensure!(
            size <= MAX_BITMAP_BYTES,
            "bitmap",
            "{size} bytes exceed {MAX_BITMAP_BYTES}"
        );
        ensure!(bitmap.last() != Some(&0), "bitmap", "the last byte is zero");
        let signers = (0..size * 8).filter(|index| bitmap[index / 8] >> (index % 8) & 1 == 1);
        let read_entry = |index: usize| {
            let signature = Signature::deserialize_reader(reader)?;
            Ok(Entry {
                validator: ValidatorIndex(index as u16),
                signature,
            })
        };
        signers.map(read_entry).collect::<io::Result<_>>().map(Self)
    }
}

impl Configuration {
    /// Returns the validator whose approvals `key` signs, or an error that names the right key.
    pub fn get_approver(&self, key: PublicKey) -> Result<&ValidatorInfo> {
        let mut validators = self.get_validators().iter();
        if let Some(validator) = validators.find(|info| *info.get_approval_key() == key) {
            return Ok(validator);
        }
        let validator = self.get_validator_by_key(key)?;
        Err(Error::reject_field(
            "public_key",
            format_args!(
                "validator {} approves only with its governance key {}, and not with its voting key",
                validator.index,
                validator.get_approval_key()
            ),
        ))
    }

    /// Requires a quorum of `approvals`, each a signature of `message` by its validator's approval key (G1).
    pub fn verify_approvals(&self, message: &[u8], approvals: &SignatureSet) -> Result<()> {
        let (count, quorum) = (approvals.len(), self.get_quorum());
        ensure!(
            count >= quorum,
            "signatures",
            "expected at least {quorum}, found {count}"
        );
        let items = approvals.iter().map(|(signer, signature)| {
            Some(SignedMessage {
                public_key: self.find_validator(signer)?.get_approval_key(),
                message,
                signature: *signature,
            })
        });
        ensure!(
            (items.collect::<Option<Vec<_>>>())
                .is_some_and(|items| Backend::detect_fastest().verify_all(&items)),
            "signatures",
            "an approval does not verify with the approval key of a validator of configuration {}",
            self.get_number()
        );
        Ok(())
    }

    /// Returns whether `f + 1` of these validators are among `signatures`, so that one signer is honest
    /// (G7). The signatures are not verified; an index has one key in all configurations.
    pub fn has_honest_signer(&self, signatures: &SignatureSet) -> bool {
        let own = (signatures.iter()).filter(|(signer, _)| self.has_validator(*signer));
        own.count() > self.get_max_faults()
    }
}
