//! Encrypted Feldman sharings for the key generation over the chain (G4).
//!
//! A share is encrypted by adding a pad that X25519 yields between an ephemeral key and the
//! recipient's validator key. Sums of such ciphertexts still decrypt, so the state keeps 32 bytes a
//! validator, from which one with an empty disk recovers its share.

use borsh::{BorshDeserialize, BorshSerialize};

use super::Participant;
use crate::coin::{PublicPolynomial, SecretPolynomial};
use crate::memoization::memoize_result;
use crate::{
    CoinPublicKey, CoinSecretShare, Hash, PublicKey, Result, SecretKey, ValidatorIndex, codec,
};

/// What a pad is bound to. A dealer that copies another's ephemeral key therefore gets other pads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct PadContext {
    pub change_number: u64,
    pub dealer: ValidatorIndex,
    pub ephemeral_key: PublicKey,
}

impl PadContext {
    /// Either side passes its own secret key and the other side's public key.
    fn derive_seed(&self, secret_key: &SecretKey, public_key: &PublicKey) -> Hash {
        let shared_secret = secret_key.compute_shared_secret(public_key);
        Hash::compute_in_domain(
            "delmora/v2/share-pad",
            &[&codec::encode_value(&(self, shared_secret))],
        )
    }

    pub fn decrypt_share(
        &self,
        ciphertext: &CoinSecretShare,
        recipient_key: &SecretKey,
    ) -> CoinSecretShare {
        ciphertext.remove_pad(&self.derive_seed(recipient_key, &self.ephemeral_key))
    }
}

/// One participant's contribution to a coin key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dealing {
    /// The Feldman commitments to its polynomial.
    pub commitments: Vec<CoinPublicKey>,
    /// The dealer's key for this dealing alone.
    pub ephemeral_key: PublicKey,
    /// Each participant's padded share, in index order.
    pub ciphertexts: Vec<CoinSecretShare>,
}

/// The secrets of a dealing. They follow from the dealer's key, so a restart loses nothing.
pub(super) struct DealerSecrets {
    pub polynomial: SecretPolynomial,
    ephemeral_key: SecretKey,
    context: PadContext,
}

impl DealerSecrets {
    pub fn derive(
        network_id: &Hash,
        change_number: u64,
        dealer: ValidatorIndex,
        secret_key: &SecretKey,
        threshold: usize,
    ) -> Self {
        let parts = [
            &secret_key.to_seed()[..],
            &network_id.0,
            &change_number.to_be_bytes(),
        ];
        let derive_seed = |domain| Hash::compute_in_domain(domain, &parts).0;
        let ephemeral_key = SecretKey::from_seed(derive_seed("delmora/v2/dealing-key"));
        Self {
            polynomial: SecretPolynomial::from_seed(
                &derive_seed("delmora/v2/dealing-polynomial"),
                threshold,
            ),
            context: PadContext {
                change_number,
                dealer,
                ephemeral_key: ephemeral_key.get_public_key(),
            },
            ephemeral_key,
        }
    }

    pub fn build_dealing(&self, participants: &[Participant]) -> Dealing {
        let encrypt_share = |recipient: &Participant| {
            let seed = self
                .context
                .derive_seed(&self.ephemeral_key, &recipient.public_key);
            self.polynomial
                .compute_share(recipient.index)
                .add_pad(&seed)
        };
        Dealing {
            commitments: self.polynomial.iter_commitments().collect(),
            ephemeral_key: self.context.ephemeral_key,
            ciphertexts: participants.iter().map(encrypt_share).collect(),
        }
    }
}

impl Dealing {
    pub(super) fn decode_polynomial(&self) -> Result<PublicPolynomial> {
        let key = Hash::compute(&[&codec::encode_value(&self.commitments)]);
        memoize_result(key, &(), || {
            PublicPolynomial::from_commitments(&self.commitments, self.commitments.len())
        })
    }
}

/// One validator's coin share, as a sum over the dealers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct EncryptedShare {
    pub validator: ValidatorIndex,
    pub sum: CoinSecretShare,
    /// The dealers whose term was revealed, and so has no pad.
    pub unpadded_dealers: Vec<ValidatorIndex>,
}

/// The coin shares of one validator set, each readable by its owner.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EncryptedShares {
    pub(super) coin_public_key: CoinPublicKey,
    pub(super) pads: Vec<PadContext>,
    pub(super) shares: Vec<EncryptedShare>,
}

impl EncryptedShares {
    pub(super) fn decrypt_share(
        &self,
        validator: ValidatorIndex,
        secret_key: &SecretKey,
    ) -> Option<CoinSecretShare> {
        let share = self
            .shares
            .iter()
            .find(|share| share.validator == validator)?;
        let pads = self
            .pads
            .iter()
            .filter(|pad| !share.unpadded_dealers.contains(&pad.dealer));
        Some(pads.fold(share.sum.clone(), |sum, pad| {
            pad.decrypt_share(&sum, secret_key)
        }))
    }
}
