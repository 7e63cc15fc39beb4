//! The key of a member or the settlement agent, in memory or in a device.

use std::any::Any;
use std::sync::Arc;

use crate::error::ensure;
use crate::{MemberKey, PublicKey, Result, SecretKey, Signature, build_signed_message};

/// An Ed25519 key that this process does not hold. It is called from several threads at once.
pub trait ExternalSigner: Any + Send + Sync + std::fmt::Debug {
    /// It must not block.
    fn get_public_key(&self) -> PublicKey;

    /// Returns the signature of `message` (RFC 8032, without prehash or context). It may block.
    fn sign_message(&self, message: &[u8]) -> Result<Signature>;
}

/// A key that signs transfers and records. Cheap to clone.
#[derive(Clone, Debug)]
pub enum SigningKey {
    /// It neither blocks nor fails.
    Local(SecretKey),
    /// For instance in a hardware security module.
    External(Arc<dyn ExternalSigner>),
}

impl SigningKey {
    /// Returns the public key.
    pub fn get_public_key(&self) -> PublicKey {
        match self {
            Self::Local(key) => key.get_public_key(),
            Self::External(signer) => signer.get_public_key(),
        }
    }

    /// Returns `None` for an external key.
    #[inline]
    pub fn as_local(&self) -> Option<&SecretKey> {
        match self {
            Self::Local(key) => Some(key),
            Self::External(_) => None,
        }
    }

    /// Fails unless the key can sign now, which it tests with a message that authorizes nothing. It may block.
    pub fn check_access(&self) -> Result<()> {
        (self.sign_message(&build_signed_message("delmora/v4/key-test", &[]))).map(drop)
    }

    /// Returns a valid signature of `message`. It may block.
    pub fn sign_message(&self, message: &[u8]) -> Result<Signature> {
        let signer = match self {
            Self::Local(key) => return Ok(key.sign(message)),
            Self::External(signer) => signer,
        };
        let (signature, public_key) = (signer.sign_message(message)?, signer.get_public_key());
        // A transfer with a wrong signature would be neither paid nor refused until its deadline.
        ensure!(
            public_key.verify_signature(message, &signature),
            "signature",
            "the device did not sign with the key of public_key {public_key}"
        );
        Ok(signature)
    }
}

/// A [`SecretKey`] or a [`SigningKey`], as the client's methods take them.
pub trait ToSigningKey: Sync {
    /// Returns a shared handle of the key.
    fn to_signing_key(&self) -> SigningKey;
}

impl ToSigningKey for SecretKey {
    #[inline]
    fn to_signing_key(&self) -> SigningKey {
        SigningKey::Local(self.clone())
    }
}

impl ToSigningKey for SigningKey {
    #[inline]
    fn to_signing_key(&self) -> SigningKey {
        self.clone()
    }
}

// These two accept what dereferences to a key.
impl<K: ToSigningKey + ?Sized> ToSigningKey for &K {
    fn to_signing_key(&self) -> SigningKey {
        K::to_signing_key(self)
    }
}

impl<K: ToSigningKey + Send> ToSigningKey for Arc<K> {
    fn to_signing_key(&self) -> SigningKey {
        K::to_signing_key(self)
    }
}

impl From<MemberKey> for MemberKey<SigningKey> {
    fn from(MemberKey { id, secret_key }: MemberKey) -> Self {
        let secret_key = SigningKey::Local(secret_key);
        Self { id, secret_key }
    }
}
