//! The envelope of every signed ceremony file.

use borsh::BorshSerialize;
use delmora_types::file::FormatVersion;
use delmora_types::{Hash, PublicKey, SecretKey, Signature, SigningKey, build_signed_message};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// Content with a signature domain. Signatures cover its borsh encoding, not its JSON.
pub(crate) trait Signable: BorshSerialize {
    const DOMAIN: &str;
}

pub(crate) fn compute_hash(domain: &str, value: &impl BorshSerialize) -> Hash {
    Hash::compute_in_domain(domain, &[&encode_value(value)])
}

fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("sequence lengths fit in u32")
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Signed<T> {
    #[borsh(skip)]
    version: FormatVersion<1>,
    pub(crate) content: T,
    signature: Signature,
}

impl<T: Signable> Signed<T> {
    pub(crate) fn new(content: T, secret_key: &SecretKey) -> Self {
        let signature = secret_key.sign(&Self::build_message(&content));
        Self {
            version: FormatVersion,
            content,
            signature,
        }
    }

    /// Like [`Self::new`], with a key that can fail.
    pub(crate) fn try_new(content: T, key: &SigningKey) -> Result<Self> {
        Ok(Self {
            version: FormatVersion,
            signature: key.sign_message(&Self::build_message(&content))?,
            content,
        })
    }

    fn build_message(content: &T) -> Vec<u8> {
        build_signed_message(T::DOMAIN, &[&encode_value(content)])
    }

    pub(crate) fn verify(&self, public_key: &PublicKey) -> Result<()> {
        if public_key.verify_signature(&Self::build_message(&self.content), &self.signature) {
            return Ok(());
        }
        let reason = format!("the content was altered or not signed by public key {public_key}");
        Err(Error::reject_field("signature", reason))
    }
}
