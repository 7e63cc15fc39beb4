//! The batch equation of ZIP-215 on `curve25519-dalek`, with public keys that stay decompressed.
//!
//! No library's batch takes decompressed keys, and decompressing them again costs a fifth of its
//! time (`journal/signature-verification.md`). `tests/zip215.rs` compares the verdicts with zebra's.

use std::sync::{LazyLock, PoisonError, RwLock};

use ahash::HashMap;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use super::SignedMessage;
use crate::PublicKey;

/// The capacity of a hash table of 6.3 MB. Further keys are decompressed in every batch.
const MAX_KEY_COUNT: usize = 28_672;

/// Batches have only the keys of configurations, so few entries become obsolete.
static POINTS: LazyLock<RwLock<HashMap<PublicKey, EdwardsPoint>>> = LazyLock::new(RwLock::default);

/// Returns the point of each of `keys`, or `None` if one is not a curve point.
fn decompress_keys(keys: &[&PublicKey]) -> Option<Vec<EdwardsPoint>> {
    let known = POINTS.read().unwrap_or_else(PoisonError::into_inner);
    let cached = Vec::from_iter(keys.iter().map(|key| known.get(key).copied()));
    drop(known);
    let complete_point = |(key, cached): (&&PublicKey, Option<EdwardsPoint>)| {
        cached.or_else(|| {
            let point = CompressedEdwardsY(key.0).decompress()?;
            let mut known = POINTS.write().unwrap_or_else(PoisonError::into_inner);
            if known.len() < MAX_KEY_COUNT {
                known.insert(**key, point);
            }
            Some(point)
        })
    };
    keys.iter().zip(cached).map(complete_point).collect()
}

/// Returns whether `8 * sum(z * (R + k * A - s * B))` over `items` is the identity, for random `z` of
/// 128 bits. Returns `None` if an `s` is not reduced, or an `R` or `A` is not a curve point.
pub(super) fn verify_batch(items: &[SignedMessage<'_>]) -> Option<bool> {
    let mut points = Vec::with_capacity(2 * items.len() + 1);
    let mut scalars = Vec::with_capacity(points.capacity());
    let (mut key_scalars, mut basepoint_scalar) = (HashMap::default(), Scalar::ZERO);
    for item in items {
        let commitment: [u8; 32] = *item.signature.0.first_chunk()?;
        let response = Scalar::from_canonical_bytes(*item.signature.0.last_chunk()?);
        let digest = Sha512::new_with_prefix(commitment)
            .chain_update(item.public_key.0)
            .chain_update(item.message)
            .finalize();
        let challenge = Scalar::from_bytes_mod_order_wide(&digest.into());
        let weight = Scalar::from(rand::random::<u128>());
        points.push(CompressedEdwardsY(commitment).decompress()?);
        scalars.push(weight);
        *key_scalars.entry(item.public_key).or_insert(Scalar::ZERO) += weight * challenge;
        basepoint_scalar -= weight * response.into_option()?;
    }
    let (keys, key_scalars): (Vec<_>, Vec<_>) = key_scalars.into_iter().unzip();
    points.extend(decompress_keys(&keys)?);
    scalars.extend(key_scalars);
    points.push(ED25519_BASEPOINT_POINT);
    scalars.push(basepoint_scalar);
    let sum = EdwardsPoint::vartime_multiscalar_mul(&scalars, &points);
    Some(sum.mul_by_cofactor().is_identity())
}
