//! Two implementations of Ed25519 with ZIP-215 rules, selected by CPU at run time.
//!
//! They accept exactly the same signatures (`tests/zip215.rs`), alone and in batches. See
//! `journal/signature-verification.md` for the measurements behind the selection.

use std::sync::LazyLock;

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as commonware;
use commonware_parallel::Sequential;

use crate::{PublicKey, Signature};

/// Below this size, verifying each signature alone is faster than one batch equation.
const MIN_COMMONWARE_BATCH_SIZE: usize = 6;
const MIN_ZEBRA_BATCH_SIZE: usize = 2;

/// `DELMORA_DISABLE_IFMA=1` selects the backend of CPUs without AVX-512 IFMA. It is off because that
/// backend takes three times the CPU; set it to estimate the cost on such a CPU, or to rule out the
/// faster library. See `journal/bundles.md`.
static IS_IFMA_DISABLED: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("DELMORA_DISABLE_IFMA").is_some_and(|value| value == "1"));

/// One signature with its key and message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedMessage<'a> {
    /// The supposed signer.
    pub public_key: &'a PublicKey,
    /// The signed bytes.
    pub message: &'a [u8],
    /// The signature.
    pub signature: Signature,
}

/// An Ed25519 library. Each runs on every CPU.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backend {
    /// `commonware-cryptography-curve25519`, the faster one with AVX-512 IFMA.
    Commonware,
    /// `ed25519-zebra`, the faster one without it.
    Zebra,
}

impl Backend {
    /// Returns the faster backend for this CPU.
    pub fn detect_fastest() -> Self {
        if *IS_IFMA_DISABLED {
            return Self::Zebra;
        }
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512vl") {
            return Self::Commonware;
        }
        Self::Zebra
    }

    /// Returns whether every signature is valid. An empty slice is valid.
    pub fn verify_all(self, items: &[SignedMessage<'_>]) -> bool {
        let result = match self {
            Self::Commonware => verify_with_commonware(items),
            Self::Zebra => None,
        };
        result.unwrap_or_else(|| verify_with_zebra(items))
    }
}

/// One seed expanded by both libraries. RFC 8032 signing is deterministic, so they produce the
/// same signatures.
pub(super) struct SigningKeys {
    pub(super) zebra: ed25519_zebra::SigningKey,
    commonware: commonware::SigningKey,
}

impl SigningKeys {
    pub(super) fn from_seed(seed: [u8; 32]) -> Self {
        let commonware = DecodeExt::decode(Copying(&seed)).expect("any 32 bytes are a seed");
        Self {
            zebra: seed.into(),
            commonware,
        }
    }

    pub(super) fn sign(&self, message: &[u8]) -> Signature {
        Signature(match (Backend::detect_fastest(), split_domain(message)) {
            (Backend::Commonware, Some((domain, payload))) => {
                let signature = self.commonware.sign(domain, payload);
                signature[..].try_into().expect("a signature has 64 bytes")
            }
            _ => self.zebra.sign(message).to_bytes(),
        })
    }
}

fn verify_with_zebra(items: &[SignedMessage<'_>]) -> bool {
    if items.len() < MIN_ZEBRA_BATCH_SIZE {
        return items.iter().all(|item| {
            ed25519_zebra::VerificationKey::try_from(item.public_key.0)
                .and_then(|key| key.verify(&item.signature.0.into(), item.message))
                .is_ok()
        });
    }
    let mut batch = ed25519_zebra::batch::Verifier::new();
    for item in items {
        batch.queue((
            item.public_key.0.into(),
            item.signature.0.into(),
            item.message,
        ));
    }
    batch.verify(rand::rng()).is_ok()
}

struct CommonwareItem<'a> {
    public_key: commonware::VerifyingKey,
    signature: commonware::Signature,
    domain: &'a [u8],
    payload: &'a [u8],
}

/// Splits `message` into domain and payload. The commonware library signs and verifies only
/// `varint(len(namespace)) | namespace | payload`, which equals the layout of
/// [`crate::build_signed_message`] for domains under 128 bytes. Returns `None` for other messages.
fn split_domain(message: &[u8]) -> Option<(&[u8], &[u8])> {
    let (domain_length, rest) = message.split_first().filter(|(length, _)| **length < 128)?;
    rest.split_at_checked((*domain_length).into())
}

impl<'a> CommonwareItem<'a> {
    fn new(item: &SignedMessage<'a>) -> Option<Self> {
        let (domain, payload) = split_domain(item.message)?;
        let public_key = DecodeExt::decode(Copying(&item.public_key.0)).ok()?;
        let signature = DecodeExt::decode(Copying(&item.signature.0)).ok()?;
        Some(Self {
            public_key,
            signature,
            domain,
            payload,
        })
    }

    fn to_batch_entry(&self) -> BatchEntry<'_, commonware::VerifyingKey> {
        let Self {
            public_key,
            signature,
            domain,
            payload,
        } = self;
        BatchEntry {
            namespace: domain,
            message: payload,
            public_key,
            signature,
        }
    }
}

/// Returns how many of `item_count` signatures share one equation. For up to 384 points the library
/// builds 5 kB of tables for each, and smaller equations reuse that memory while it is in the cache.
fn get_chunk_size(item_count: usize) -> usize {
    const MAX_CHUNK_SIZE: usize = 72;
    const MAX_CHUNKED_COUNT: usize = 300;
    match item_count {
        ..=MAX_CHUNKED_COUNT => item_count.div_ceil(item_count.div_ceil(MAX_CHUNK_SIZE)),
        _ => item_count,
    }
}

/// Returns `None` if the library cannot express one of the messages.
fn verify_with_commonware(items: &[SignedMessage<'_>]) -> Option<bool> {
    let mut converted = Vec::with_capacity(items.len());
    for item in items {
        converted.push(CommonwareItem::new(item)?);
    }
    Some(if converted.len() < MIN_COMMONWARE_BATCH_SIZE {
        converted.iter().all(|item| {
            item.public_key
                .verify(item.domain, item.payload, &item.signature)
        })
    } else {
        (converted.chunks(get_chunk_size(converted.len()))).all(|chunk| {
            commonware::VerifyingKey::verify_batch(
                &mut rand::rng(),
                chunk,
                |_, item| item.to_batch_entry(),
                &Sequential,
            )
        })
    })
}
