//! Encryption of shares with Boneh-Franklin identity-based encryption, which the library provides
//! as `tle`.
//!
//! Each validator is its own key authority. The key that decrypts one share is the recipient's BLS
//! signature on that share's identity, so a complaint can publish it: anyone can verify the key,
//! and it decrypts no other share.

use borsh::BorshSerialize;
use commonware_codec::{Copying, DecodeExt, Encode};
use commonware_cryptography::bls12381::primitives::group::{G1, G2, Private};
use commonware_cryptography::bls12381::primitives::ops;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::bls12381::tle;
use delmora_types::{CoinSecretShare, Hash};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

const NAMESPACE: &[u8] = b"delmora/v1/ceremony/share";

/// A value in the library's binary encoding, decoded and validated on use.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(transparent)]
struct Encoded(#[serde(with = "hex")] Vec<u8>);

impl Encoded {
    fn new(value: &impl Encode) -> Self {
        Self(value.encode().to_vec())
    }

    fn decode_as<T: DecodeExt<()>>(&self, field: &'static str) -> Result<T> {
        T::decode(Copying(&self.0)).map_err(|error| Error::reject_field(field, error))
    }
}

/// The secret from which a validator derives its share keys.
#[derive(Serialize, Deserialize)]
pub(crate) struct DecryptionKey(Encoded);

/// The public key of a [`DecryptionKey`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub(crate) struct EncryptionKey(Encoded);

/// The key that decrypts the share of one identity.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub(crate) struct ShareKey(Encoded);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub(crate) struct EncryptedShare(Encoded);

impl DecryptionKey {
    pub(crate) fn generate() -> Self {
        Self(Encoded::new(&ops::keypair::<_, MinSig>(&mut rand::rng()).0))
    }

    fn decode_scalar(&self) -> Result<Private> {
        self.0.decode_as("decryption_key")
    }

    pub(crate) fn compute_encryption_key(&self) -> Result<EncryptionKey> {
        Ok(EncryptionKey(Encoded::new(&ops::compute_public::<MinSig>(
            &self.decode_scalar()?,
        ))))
    }

    pub(crate) fn derive_share_key(&self, identity: &Hash) -> Result<ShareKey> {
        let signature = ops::sign_message::<MinSig>(&self.decode_scalar()?, NAMESPACE, &identity.0);
        Ok(ShareKey(Encoded::new(&signature)))
    }
}

impl EncryptionKey {
    pub(crate) fn decode_point(&self) -> Result<G2> {
        self.0.decode_as("encryption_key")
    }

    pub(crate) fn encrypt_share(
        &self,
        identity: &Hash,
        share: CoinSecretShare,
    ) -> Result<EncryptedShare> {
        let (target, plaintext) = ((NAMESPACE, &identity.0[..]), Hash::from(share).0.into());
        tle::encrypt::<_, MinSig>(&mut rand::rng(), self.decode_point()?, target, &plaintext)
            .map(|ciphertext| EncryptedShare(Encoded::new(&ciphertext)))
            .map_err(|error| Error::reject_field("encryption_key", error))
    }

    /// Requires that `share_key` is the unique key of this recipient for `identity`.
    pub(crate) fn verify_share_key(&self, identity: &Hash, share_key: &ShareKey) -> Result<()> {
        let (public_key, signature) = (self.decode_point()?, share_key.decode_point()?);
        ops::verify_message::<MinSig>(&public_key, NAMESPACE, &identity.0, &signature)
            .map_err(|error| Error::reject_field("share_key", error))
    }
}

impl ShareKey {
    fn decode_point(&self) -> Result<G1> {
        self.0.decode_as("share_key")
    }

    pub(crate) fn decrypt_share(&self, share: &EncryptedShare) -> Result<CoinSecretShare> {
        let plaintext = tle::decrypt::<MinSig>(&self.decode_point()?, &share.0.decode_as("share")?)
            .ok_or_else(|| Error::reject_field("share", "the ciphertext does not decrypt"))?;
        Ok(Hash(plaintext.into()).try_into()?)
    }
}
