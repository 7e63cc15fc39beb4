//! Signature verification against a configuration.

mod key_overlap;

use std::collections::BTreeMap;
use std::sync::Arc;

use self::key_overlap::verify_with_either_key;
use crate::ed25519::{Backend, SignedMessage};
use crate::transfer::build_transfer_message;
use crate::{Coin, CoinShare, Configuration, PublicKey, Signature, TransferRef, ValidatorIndex};

/// A validator's signature on a message, not verified yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim<'a> {
    /// The validator that supposedly signed.
    pub signer: ValidatorIndex,
    /// The signed bytes, domain included.
    pub message: &'a [u8],
    /// The signature.
    pub signature: &'a Signature,
}

/// Verification of signatures and coins. The simulator substitutes a keyed hash.
pub trait Verifier: Send + Sync {
    /// Returns a verifier of the same kind for the keys of `configuration`.
    fn bind_configuration(&self, configuration: &Configuration) -> Arc<dyn Verifier>;

    /// Returns whether all signatures are valid under ZIP-215. An unknown signer, debtor or
    /// creditor is invalid, as is a suspended debtor, and a marker before protocol version 4. An empty batch is valid.
    fn verify_batch(&self, claims: &[Claim<'_>], transfers: &[TransferRef<'_>]) -> bool;

    /// Returns whether `coin` is the coin for `message`.
    fn verify_coin(&self, message: &[u8], coin: &Coin) -> bool;

    /// Combines shares of `f + 1` distinct validators and verifies the result. On failure, checks
    /// each share and returns the signers of invalid ones: none if there were too few shares.
    fn combine_coin(
        &self,
        message: &[u8],
        shares: &[(ValidatorIndex, CoinShare)],
    ) -> Result<Coin, Vec<ValidatorIndex>>;
}

/// The production [`Verifier`].
#[derive(Clone, Debug)]
pub struct GenesisVerifier {
    configuration: Configuration,
    /// The signed bytes that precede a transfer's body.
    transfer_prefix: Vec<u8>,
}

impl GenesisVerifier {
    /// Returns the verifier for the keys of `configuration`.
    pub fn new(configuration: &Configuration) -> Self {
        Self {
            configuration: configuration.clone(),
            transfer_prefix: build_transfer_message(&configuration.get_network_id(), &[]),
        }
    }

    /// The configuration whose keys this verifier uses.
    pub fn get_configuration(&self) -> &Configuration {
        &self.configuration
    }

    /// Appends the message that the debtor of `transfer` signs to `buffer`, and returns the signature.
    fn append_message(&self, transfer: TransferRef<'_>, buffer: &mut Vec<u8>) -> Signature {
        if let Some(bundle) = transfer.get_bundle() {
            buffer.extend(bundle.build_signed_message(&self.configuration.get_network_id()));
            return bundle.signature;
        }
        buffer.extend_from_slice(&self.transfer_prefix);
        buffer.extend_from_slice(transfer.get_body());
        transfer.get_signature()
    }

    /// Returns `None` if a signer, debtor or creditor is not in the configuration.
    fn verify_known_signers(
        &self,
        claims: &[Claim<'_>],
        transfers: &[TransferRef<'_>],
    ) -> Option<bool> {
        let mut items = Vec::with_capacity(claims.len());
        for &Claim {
            signer,
            message,
            signature,
        } in claims
        {
            let public_key = &self.configuration.find_validator(signer)?.public_key;
            items.push(SignedMessage {
                public_key,
                message,
                signature: *signature,
            });
        }
        let (mut signatures, mut buffer) = (Vec::new(), Vec::new());
        for transfer in transfers {
            self.configuration.accepts_fields(*transfer).then_some(())?;
        }
        for transfer in iter_distinct_signatures(transfers) {
            let start = buffer.len();
            let signature = self.append_message(transfer, &mut buffer);
            signatures.push((transfer.get_debtor_member(), start..buffer.len(), signature));
        }
        items.reserve(signatures.len());
        // The signatures of members with two keys, by the previous one.
        let mut overlaps = BTreeMap::<_, Vec<_>>::new();
        for (debtor, range, signature) in signatures {
            let debtor =
                (self.configuration.find_member(debtor)).filter(|debtor| !debtor.is_suspended)?;
            let item = SignedMessage {
                public_key: &debtor.public_key,
                message: &buffer[range],
                signature,
            };
            match &debtor.previous_key {
                None => items.push(item),
                Some(previous_key) => overlaps.entry(previous_key).or_default().push(item),
            }
        }
        let verify_all = |items: &[SignedMessage<'_>]| Backend::detect_fastest().verify_all(items);
        let verify_overlap = |(previous_key, items): (&PublicKey, Vec<_>)| {
            verify_with_either_key(&items, previous_key, verify_all)
        };
        Some(verify_all(&items) && overlaps.into_iter().all(verify_overlap))
    }
}

impl Configuration {
    /// Returns the indexes of the `transfers` that their debtor's previous key has signed. They must be
    /// valid here, and be single transfers of one debtor or be of one bundle.
    pub fn list_previous_key_transfers(&self, transfers: &[TransferRef<'_>]) -> Vec<usize> {
        let debtor =
            (transfers.first()).and_then(|first| self.find_member(first.get_debtor_member()));
        let Some((debtor, previous_key)) = debtor.zip(debtor.and_then(|info| info.previous_key))
        else {
            return Vec::new();
        };
        let verifier = GenesisVerifier::new(self);
        let messages = Vec::from_iter(iter_distinct_signatures(transfers).map(|transfer| {
            let mut message = Vec::new();
            (verifier.append_message(transfer, &mut message), message)
        }));
        let has_signed = |public_key, messages: &[(Signature, Vec<u8>)]| {
            let items = messages.iter().map(|(signature, message)| SignedMessage {
                public_key,
                message,
                signature: *signature,
            });
            Backend::detect_fastest().verify_all(&Vec::from_iter(items))
        };
        if has_signed(&debtor.public_key, &messages) {
            Vec::new()
        } else if messages.len() == 1 || has_signed(&previous_key, &messages) {
            Vec::from_iter(0..transfers.len())
        } else {
            let is_previous = |index: &usize| has_signed(&previous_key, &messages[*index..=*index]);
            (0..messages.len()).filter(is_previous).collect()
        }
    }
}

impl Verifier for GenesisVerifier {
    fn bind_configuration(&self, configuration: &Configuration) -> Arc<dyn Verifier> {
        Arc::new(Self::new(configuration))
    }

    fn verify_batch(&self, claims: &[Claim<'_>], transfers: &[TransferRef<'_>]) -> bool {
        self.verify_known_signers(claims, transfers) == Some(true)
    }

    fn verify_coin(&self, message: &[u8], coin: &Coin) -> bool {
        self.configuration
            .get_coin_keys()
            .verify_coin(message, coin)
    }

    fn combine_coin(
        &self,
        message: &[u8],
        shares: &[(ValidatorIndex, CoinShare)],
    ) -> Result<Coin, Vec<ValidatorIndex>> {
        self.configuration
            .get_coin_keys()
            .combine_coin(message, shares)
    }
}

/// Iterates over the transfers whose signatures stand for all of `transfers`: each single one, and
/// the first of adjacent ones that share a bundle and a debtor.
pub fn iter_distinct_signatures<'a>(
    transfers: &[TransferRef<'a>],
) -> impl Iterator<Item = TransferRef<'a>> {
    let groups = transfers.chunk_by(|previous, next| {
        next.get_debtor_member() == previous.get_debtor_member()
            && next.is_continuation_of(*previous)
    });
    groups.map(|group| group[0])
}

/// Returns the ascending indexes of the invalid `items`, by bisection. `verify` must return
/// whether every item of a subslice is valid. Returns no index if all items are valid.
pub fn find_invalid<T>(items: &[T], mut verify: impl FnMut(&[T]) -> bool) -> Vec<usize> {
    let mut invalid_indexes = Vec::new();
    let mut ranges = Vec::new();
    ranges.push(0..items.len());
    while let Some(range) = ranges.pop() {
        if range.is_empty() || verify(&items[range.clone()]) {
            continue;
        }
        if range.len() == 1 {
            invalid_indexes.push(range.start);
        } else {
            let middle = range.start.midpoint(range.end);
            ranges.extend([middle..range.end, range.start..middle]);
        }
    }
    invalid_indexes
}
