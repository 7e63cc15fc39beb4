//! Both Ed25519 backends must accept exactly the same signatures, alone and in batches; otherwise
//! validators with different CPUs would disagree on a block's validity.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use delmora_types::ed25519::{Backend, SignedMessage};
use delmora_types::{PublicKey, SecretKey, Signature, build_signed_message};
use proptest::collection::vec;
use proptest::prelude::*;
use sha2::{Digest, Sha512};

/// Sizes on both sides of each backend's batch threshold and of the 8-lane boundary.
const BATCH_SIZES: [usize; 6] = [1, 2, 5, 6, 9, 17];

fn build_message() -> Vec<u8> {
    build_signed_message("delmora/v1/test", &[b"payload"])
}

fn join_signature(commitment: [u8; 32], response: [u8; 32]) -> Signature {
    Signature([commitment, response].concat().try_into().unwrap())
}

fn verify_with_reference(item: &SignedMessage<'_>) -> bool {
    ed25519_zebra::VerificationKey::try_from(item.public_key.0)
        .is_ok_and(|key| key.verify(&item.signature.0.into(), item.message).is_ok())
}

/// Checks `item` on every path, at varying indexes among valid signatures.
#[track_caller]
fn assert_verdict(item: SignedMessage<'_>, expected: bool) {
    assert_eq!(
        verify_with_reference(&item),
        expected,
        "reference: {item:?}"
    );
    let (secret_key, message) = (SecretKey::from_seed([9; 32]), build_message());
    let (public_key, signature) = (secret_key.get_public_key(), secret_key.sign(&message));
    for size in BATCH_SIZES {
        let mut items = vec![
            SignedMessage {
                public_key: &public_key,
                message: &message,
                signature
            };
            size
        ];
        items[usize::from(item.signature.0[0] ^ item.public_key.0[0]) % size] = item;
        for backend in [Backend::Commonware, Backend::Zebra] {
            assert_eq!(
                backend.verify_all(&items),
                expected,
                "{backend:?}, size {size}: {item:?}"
            );
        }
    }
}

/// Returns every encoding of a curve point with `y >= p`, with either sign bit.
fn list_unreduced_encodings() -> Vec<[u8; 32]> {
    let build_encoding = |(low_byte, high_byte)| {
        let mut encoding = [0xff; 32];
        (encoding[0], encoding[31]) = (low_byte, high_byte);
        encoding
    };
    let bytes = (0xed..=0xff).flat_map(|low_byte| [(low_byte, 0x7f), (low_byte, 0xff)]);
    let encodings = bytes.map(build_encoding);
    encodings
        .filter(|bytes| CompressedEdwardsY(*bytes).decompress().is_some())
        .collect()
}

/// Returns the 8 canonical and 6 non-canonical encodings of points of small order.
fn list_small_order_encodings() -> Vec<[u8; 32]> {
    let mut encodings = list_unreduced_encodings();
    for point in EIGHT_TORSION {
        let mut encoding = point.compress().0;
        encodings.push(encoding);
        encoding[31] ^= 0x80;
        encodings.push(encoding);
    }
    encodings.retain(|bytes| {
        CompressedEdwardsY(*bytes)
            .decompress()
            .unwrap()
            .is_small_order()
    });
    encodings.sort_unstable();
    encodings.dedup();
    assert_eq!(encodings.len(), 14);
    encodings
}

fn sign_with_scalars(
    secret: Scalar,
    public_key: &PublicKey,
    nonce: Scalar,
    commitment: [u8; 32],
) -> Signature {
    let digest = Sha512::digest([&commitment[..], &public_key.0, &build_message()].concat());
    let challenge = Scalar::from_bytes_mod_order_wide(&digest.into());
    join_signature(commitment, (nonce + challenge * secret).to_bytes())
}

#[test]
fn accepts_all_196_small_order_pairs() {
    let (encodings, message) = (list_small_order_encodings(), &build_message());
    let public_keys: Vec<_> = encodings.iter().copied().map(PublicKey).collect();
    let mut items = Vec::new();
    for public_key in &public_keys {
        assert!(public_key.validate_point().is_err());
        for commitment in &encodings {
            let signature = join_signature(*commitment, [0; 32]);
            let item = SignedMessage {
                public_key,
                message,
                signature,
            };
            assert_verdict(item, true);
            let signature = join_signature(*commitment, Scalar::ONE.to_bytes());
            assert_verdict(SignedMessage { signature, ..item }, false);
            items.push(item);
        }
    }
    assert!(Backend::Commonware.verify_all(&items) && Backend::Zebra.verify_all(&items));
}

#[test]
fn accepts_torsion_components_in_key_and_commitment() {
    let (secret, nonce, message) = (Scalar::from(77u8), Scalar::from(99u8), &build_message());
    for key_torsion in EIGHT_TORSION {
        let public_key = &PublicKey((EdwardsPoint::mul_base(&secret) + key_torsion).compress().0);
        assert_eq!(
            public_key.validate_point().is_ok(),
            key_torsion == EIGHT_TORSION[0]
        );
        for torsion in EIGHT_TORSION {
            let commitment = (EdwardsPoint::mul_base(&nonce) + torsion).compress().0;
            let signature = sign_with_scalars(secret, public_key, nonce, commitment);
            assert_verdict(
                SignedMessage {
                    public_key,
                    message,
                    signature,
                },
                true,
            );
        }
    }
}

/// A member with a valid genesis key can produce these, and the challenge hashes their raw bytes.
#[test]
fn accepts_non_canonical_commitments_under_a_prime_order_key() {
    let (secret, message) = (Scalar::from(77u8), &build_message());
    let public_key = &PublicKey(EdwardsPoint::mul_base(&secret).compress().0);
    let small_order = list_small_order_encodings();
    for commitment in small_order
        .iter()
        .copied()
        .chain(list_unreduced_encodings())
    {
        let signature = sign_with_scalars(secret, public_key, Scalar::ZERO, commitment);
        let expected = small_order.contains(&commitment);
        assert_verdict(
            SignedMessage {
                public_key,
                message,
                signature,
            },
            expected,
        );
    }
}

#[test]
fn rejects_a_response_that_is_not_reduced() {
    let (secret_key, message) = (SecretKey::from_seed([1; 32]), &build_message());
    let (public_key, mut signature) = (&secret_key.get_public_key(), secret_key.sign(message));
    // Adds the group order, as (order - 1) with an initial carry.
    let mut carry = 1;
    for (byte, addend) in signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        [*byte, carry] = (u16::from(*byte) + u16::from(addend) + u16::from(carry)).to_le_bytes();
    }
    assert_verdict(
        SignedMessage {
            public_key,
            message,
            signature,
        },
        false,
    );
}

#[test]
fn rejects_errors_that_cancel_in_an_unweighted_sum() {
    let (secret, message) = (Scalar::from(77u8), &build_message());
    let public_key = &PublicKey(EdwardsPoint::mul_base(&secret).compress().0);
    let commitment = EdwardsPoint::mul_base(&Scalar::ONE).compress().0;
    let pair = [Scalar::ZERO, Scalar::from(2u8)].map(|nonce| {
        let signature = sign_with_scalars(secret, public_key, nonce, commitment);
        SignedMessage {
            public_key,
            message,
            signature,
        }
    });
    let items = pair.repeat(8);
    assert!(!Backend::Commonware.verify_all(&items) && !Backend::Zebra.verify_all(&items));
}

#[test]
fn finds_one_invalid_signature_in_a_large_batch() {
    let keys: Vec<_> = (0..200)
        .map(|index| SecretKey::from_seed([index; 32]))
        .collect();
    let public_keys: Vec<_> = keys.iter().map(SecretKey::get_public_key).collect();
    let messages: Vec<_> = (0..1003)
        .map(|size| build_signed_message("delmora/v1/test", &[&vec![7; size]]))
        .collect();
    let signers = keys.iter().zip(&public_keys).cycle();
    let items: Vec<_> = (signers.zip(&messages))
        .map(|((key, public_key), message)| SignedMessage {
            public_key,
            message,
            signature: key.sign(message),
        })
        .collect();
    for backend in [Backend::Commonware, Backend::Zebra] {
        assert!(backend.verify_all(&[]) && backend.verify_all(&items));
        for index in [1, 7, 8, 500, 999, 1002] {
            let mut corrupted = items.clone();
            corrupted[index].message = &messages[0];
            assert!(
                !backend.verify_all(&corrupted),
                "{backend:?}, index {index}"
            );
        }
    }
}

#[test]
fn finds_an_invalid_signature_at_every_index_of_a_batch_that_is_split() {
    let (secret_key, message) = (SecretKey::from_seed([9; 32]), &build_message());
    let valid = SignedMessage {
        public_key: &secret_key.get_public_key(),
        message,
        signature: secret_key.sign(message),
    };
    let other_message = build_signed_message("delmora/v1/test", &[b"other"]);
    for size in [73, 145] {
        assert!(Backend::Commonware.verify_all(&vec![valid; size]));
        for index in 0..size {
            let mut items = vec![valid; size];
            items[index].message = &other_message;
            assert!(!Backend::Commonware.verify_all(&items), "{index} of {size}");
        }
    }
}

proptest! {
    /// Random messages cover both those with a domain prefix and those without.
    #[test]
    fn signs_like_the_reference(seed: [u8; 32], message in vec(any::<u8>(), 0..400)) {
        let secret_key = SecretKey::from_seed(seed);
        let (public_key, signature) = (&secret_key.get_public_key(), secret_key.sign(&message));
        let expected = ed25519_zebra::SigningKey::from(seed).sign(&message).to_bytes();
        prop_assert_eq!(signature.0, expected);
        prop_assert_eq!(secret_key.to_seed(), seed);
        assert_verdict(SignedMessage { public_key, message: &message, signature }, true);
    }

    #[test]
    fn rejects_any_flipped_bit(seed: [u8; 32], byte_index in 0..119usize, bit_index in 0..8u8) {
        let (secret_key, mut message) = (SecretKey::from_seed(seed), build_message());
        let (mut key, mut signature) = (secret_key.get_public_key(), secret_key.sign(&message));
        let mut bytes = key.0.iter_mut().chain(&mut signature.0).chain(&mut message);
        *bytes.nth(byte_index).unwrap() ^= 1u8 << bit_index;
        assert_verdict(SignedMessage { public_key: &key, message: &message, signature }, false);
    }
}
