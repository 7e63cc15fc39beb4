//! Ed25519 signing and ZIP-215 verification.

mod backend;

use std::fmt;
use std::sync::Arc;

use curve25519_dalek::edwards::CompressedEdwardsY;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest, Sha512};

use self::backend::SigningKeys;
pub use self::backend::{Backend, SignedMessage};
use crate::error::ensure;
use crate::{PublicKey, Result, Signature};

/// An Ed25519 signing key. Cheap to clone. Its serde form is the hex seed.
#[derive(Clone)]
pub struct SecretKey(Arc<SigningKeys>);

impl SecretKey {
    /// Derives the key from an RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Arc::new(SigningKeys::from_seed(seed)))
    }

    /// Generates a key from a CSPRNG seeded by the operating system.
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    /// Returns the RFC 8032 seed.
    pub fn to_seed(&self) -> [u8; 32] {
        self.0.zebra.to_bytes()
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.zebra.verification_key().into())
    }

    /// Returns the X25519 secret that this key shares with the owner of `peer`, with both Ed25519
    /// keys mapped to the Montgomery curve. Returns `None` if `peer` is not a curve point.
    pub(crate) fn compute_shared_secret(&self, peer: &PublicKey) -> Option<[u8; 32]> {
        let scalar = *Sha512::digest(self.to_seed()).first_chunk()?;
        let point = CompressedEdwardsY(peer.0).decompress()?.to_montgomery();
        Some(point.mul_clamped(scalar).0)
    }

    /// Signs `message`, which should come from [`crate::build_signed_message`].
    pub fn sign(&self, message: &[u8]) -> Signature {
        self.0.sign(message)
    }
}

impl PartialEq for SecretKey {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.get_public_key() == other.get_public_key()
    }
}

impl Eq for SecretKey {}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "SecretKey(public_key: {})",
            self.get_public_key()
        )
    }
}

impl Serialize for SecretKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(self.to_seed(), serializer)
    }
}

impl<'de> Deserialize<'de> for SecretKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        hex::deserialize(deserializer).map(Self::from_seed)
    }
}

impl PublicKey {
    /// Verifies one signature under ZIP-215.
    pub fn verify_signature(&self, message: &[u8], signature: &Signature) -> bool {
        let item = SignedMessage {
            public_key: self,
            message,
            signature: *signature,
        };
        Backend::detect_fastest().verify_all(&[item])
    }

    /// Requires a point of prime order. ZIP-215 accepts forged signatures for a small-order key,
    /// and a torsion component would give one secret key several public keys.
    pub fn validate_point(&self) -> Result<()> {
        let point = CompressedEdwardsY(self.0).decompress();
        ensure!(
            point.is_some_and(|point| !point.is_small_order() && point.is_torsion_free()),
            "public_key",
            "{self} is not an Ed25519 point of prime order"
        );
        Ok(())
    }
}
