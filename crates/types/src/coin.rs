//! The common coin (C3): a BLS12-381 threshold signature in G1 with keys in G2.
//!
//! Validator `i` holds the secret polynomial's value at `i + 1`; the coin key is its value at 0.

use std::collections::BTreeMap;
use std::fmt;

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use ff::Field;
use group::Group;
use serde::{Deserialize, Serialize};

use crate::error::ensure;
use crate::primitives::define_byte_array;
use crate::{Error, Hash, Result, ValidatorIndex};

/// The ciphersuite of the basic minimal-signature-size scheme of the IETF BLS draft.
const CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";

define_byte_array! {
    /// The unique signature of the coin key on a message, as a compressed G1 point.
    Coin(48)
}
define_byte_array! {
    /// One validator's share of a [`Coin`].
    CoinShare(48)
}
define_byte_array! {
    /// The coin key or one validator's public share of it, as a compressed G2 point.
    CoinPublicKey(96)
}

impl CoinPublicKey {
    /// Compresses `point`.
    fn from_point(point: &G2Projective) -> Self {
        Self(point.to_compressed())
    }

    /// Returns whether this is the identity, whose secret is zero.
    pub(crate) fn is_identity(&self) -> bool {
        *self == Self::from_point(&G2Projective::identity())
    }

    /// Decompresses the key, requiring a point of the subgroup other than the identity.
    fn decompress(&self) -> Result<G2Projective> {
        G2Projective::from_compressed(&self.0)
            .into_option()
            .filter(|point| !bool::from(point.is_identity()))
            .ok_or_else(|| {
                Error::reject_field(
                    "coin key",
                    format!("{self} is not a G2 point of prime order"),
                )
            })
    }

    /// Like [`Self::decompress`], but accepts the identity: a faulty dealer can make its own share zero.
    fn decompress_share(&self) -> Result<G2Projective> {
        match self.is_identity() {
            true => Ok(G2Projective::identity()),
            false => self.decompress(),
        }
    }
}

/// One validator's secret share of the coin key. Its serde form is a big-endian hex scalar.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Hash", into = "Hash")]
pub struct CoinSecretShare(Scalar);

impl CoinSecretShare {
    /// Returns the public share that the genesis lists for this secret.
    pub fn get_public_share(&self) -> CoinPublicKey {
        CoinPublicKey::from_point(&(G2Projective::generator() * self.0))
    }

    /// Adds the one-time pad that the secret `seed` determines.
    pub(crate) fn add_pad(&self, seed: &Hash) -> Self {
        Self(self.0 + derive_scalar(&seed.0, 0))
    }

    /// Reverses [`Self::add_pad`].
    pub(crate) fn remove_pad(&self, seed: &Hash) -> Self {
        Self(self.0 - derive_scalar(&seed.0, 0))
    }

    /// Signs `message` with this share.
    pub fn sign(&self, message: &[u8]) -> CoinShare {
        CoinShare((G1Projective::hash_to_curve(message, CIPHERSUITE, &[]) * self.0).to_compressed())
    }
}

/// The sum of one validator's shares of several polynomials is its share of their sum.
impl std::iter::Sum for CoinSecretShare {
    fn sum<I: Iterator<Item = Self>>(shares: I) -> Self {
        Self(shares.map(|share| share.0).sum())
    }
}

impl TryFrom<Hash> for CoinSecretShare {
    type Error = Error;

    fn try_from(bytes: Hash) -> Result<Self> {
        let scalar = Scalar::from_bytes_be(&bytes.0).into_option();
        scalar.map(Self).ok_or_else(|| {
            Error::reject_field("coin_secret_share", "scalar is not below the group order")
        })
    }
}

impl From<CoinSecretShare> for Hash {
    fn from(share: CoinSecretShare) -> Self {
        Self(share.0.to_bytes_be())
    }
}

impl fmt::Debug for CoinSecretShare {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CoinSecretShare(redacted)")
    }
}

fn derive_scalar(seed: &[u8; 32], index: u64) -> Scalar {
    let key =
        blst::min_sig::SecretKey::key_gen(seed, &index.to_be_bytes()).expect("seed has 32 bytes");
    Scalar::from_bytes_be(&key.to_bytes()).expect("key_gen returns a reduced scalar")
}

impl borsh::BorshSerialize for CoinSecretShare {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(&self.0.to_bytes_be())
    }
}

impl borsh::BorshDeserialize for CoinSecretShare {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Ok(Hash::deserialize_reader(reader)?.try_into()?)
    }
}

/// Returns the argument at which `validator`'s share evaluates the polynomial.
fn get_evaluation_point(validator: ValidatorIndex) -> Scalar {
    Scalar::from(u64::from(validator.0) + 1)
}

/// The Feldman commitments to a [`SecretPolynomial`], or to a sum of several.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PublicPolynomial {
    commitments: Vec<G2Projective>,
}

impl PublicPolynomial {
    /// Decompresses `commitments`, lowest degree first. There must be `threshold` of them.
    pub fn from_commitments(commitments: &[CoinPublicKey], threshold: usize) -> Result<Self> {
        let (count, expected) = (commitments.len(), threshold.max(1));
        ensure!(
            count == expected,
            "commitments",
            "expected {expected}, found {count}"
        );
        let commitments = commitments
            .iter()
            .map(CoinPublicKey::decompress)
            .collect::<Result<_>>()?;
        Ok(Self { commitments })
    }

    /// Adds polynomials of `threshold` commitments, each of which an honest validator has passed to
    /// [`Self::from_commitments`]. Only the sums get the subgroup check, which is half of the work.
    pub(crate) fn sum_reviewed_commitments<'a>(
        polynomials: impl Iterator<Item = &'a [CoinPublicKey]>,
        threshold: usize,
    ) -> Option<Self> {
        let mut commitments = vec![G2Projective::identity(); threshold];
        for polynomial in polynomials {
            for (sum, commitment) in commitments.iter_mut().zip(polynomial) {
                *sum += G2Affine::from_compressed_unchecked(&commitment.0).into_option()?;
            }
        }
        let is_in_subgroup = |sum: &G2Projective| bool::from(G2Affine::from(sum).is_torsion_free());
        (commitments.iter().all(is_in_subgroup)).then_some(Self { commitments })
    }

    /// Adds a polynomial of the same threshold.
    pub fn add_polynomial(mut self, other: &Self) -> Self {
        for (sum, commitment) in self.commitments.iter_mut().zip(&other.commitments) {
            *sum += commitment;
        }
        self
    }

    /// Returns the shared public key.
    pub fn get_public_key(&self) -> CoinPublicKey {
        CoinPublicKey::from_point(&self.commitments[0])
    }

    /// Returns whether all `shares` are values of this polynomial. It checks one linear combination
    /// whose weights follow from the shares.
    pub(crate) fn verify_shares(&self, shares: &[(ValidatorIndex, CoinSecretShare)]) -> bool {
        let commitments: Vec<_> = self
            .commitments
            .iter()
            .map(CoinPublicKey::from_point)
            .collect();
        let seed = Hash::compute(&[&crate::codec::encode_value(&(commitments, shares))]);
        let (mut sum, mut exponents) = (Scalar::ZERO, vec![Scalar::ZERO; self.commitments.len()]);
        for (index, (validator, share)) in (0..).zip(shares) {
            let mut weight = derive_scalar(&seed.0, index);
            sum += weight * share.0;
            for exponent in &mut exponents {
                *exponent += weight;
                weight *= get_evaluation_point(*validator);
            }
        }
        G2Projective::multi_exp(&self.commitments, &exponents) == G2Projective::generator() * sum
    }

    /// Returns the public key of `validator`'s share.
    pub fn compute_public_share(&self, validator: ValidatorIndex) -> CoinPublicKey {
        // Horner's rule. The argument has 17 bits, so this is far cheaper than a multi-exponentiation.
        let argument = u32::from(validator.0) + 1;
        let multiply_point = |point: G2Projective| {
            (0..argument.ilog2())
                .rev()
                .fold(point, |product, bit| match argument >> bit & 1 {
                    0 => product.double(),
                    _ => product.double() + point,
                })
        };
        let terms = self.commitments.iter().rev();
        CoinPublicKey::from_point(&terms.fold(G2Projective::identity(), |sum, commitment| {
            multiply_point(sum) + commitment
        }))
    }
}

/// A secret polynomial for Shamir sharing.
pub struct SecretPolynomial {
    coefficients: Vec<Scalar>,
}

impl SecretPolynomial {
    /// Derives a polynomial whose shares have the given `threshold` from a secret `seed`.
    pub fn from_seed(seed: &[u8; 32], threshold: usize) -> Self {
        let coefficients = (0..threshold as u64)
            .map(|degree| derive_scalar(seed, degree))
            .collect();
        Self { coefficients }
    }

    /// Returns `validator`'s share.
    pub fn compute_share(&self, validator: ValidatorIndex) -> CoinSecretShare {
        let argument = get_evaluation_point(validator);
        let terms = self.coefficients.iter().rev();
        CoinSecretShare(terms.fold(Scalar::ZERO, |sum, coefficient| {
            sum * argument + coefficient
        }))
    }

    /// Returns the Feldman commitment to each coefficient. The first is the shared public key.
    pub fn iter_commitments(&self) -> impl Iterator<Item = CoinPublicKey> {
        self.coefficients
            .iter()
            .map(|scalar| CoinSecretShare(*scalar).get_public_share())
    }
}

/// The public data of the coin.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct CoinKeys {
    public_key: G2Affine,
    /// Compressed, since they may be unverified, and only the search for an invalid share needs them.
    public_shares: BTreeMap<ValidatorIndex, CoinPublicKey>,
    threshold: usize,
}

impl CoinKeys {
    pub(crate) fn new(
        public_key: CoinPublicKey,
        public_shares: impl Iterator<Item = (ValidatorIndex, CoinPublicKey)>,
        threshold: usize,
    ) -> Result<Self> {
        Ok(Self {
            public_key: public_key.decompress()?.into(),
            public_shares: public_shares.collect(),
            threshold,
        })
    }

    /// Requires that the key and the shares of the validators from index 0 on lie on one polynomial
    /// of degree `threshold - 1`.
    pub(crate) fn check_sharing(&self) -> Result<()> {
        let threshold = self.threshold;
        let shares = (self.public_shares.values()).map(CoinPublicKey::decompress_share);
        let points = std::iter::once(Ok(self.public_key.into())).chain(shares);
        // A polynomial has degree d exactly if its d-th finite difference is a non-zero constant.
        let mut differences = points.collect::<Result<Vec<G2Projective>>>()?;
        for _ in 1..threshold {
            differences = differences
                .windows(2)
                .map(|pair| pair[1] - pair[0])
                .collect();
        }
        ensure!(
            differences
                .iter()
                .all(|difference| *difference == differences[0])
                && !bool::from(differences[0].is_identity()),
            "coin_public_share",
            "the shares are not a sharing of coin_public_key with threshold {threshold}"
        );
        Ok(())
    }

    pub(crate) fn verify_coin(&self, message: &[u8], coin: &Coin) -> bool {
        verify_signature(&self.public_key, message, &coin.0)
    }

    pub(crate) fn combine_coin(
        &self,
        message: &[u8],
        shares: &[(ValidatorIndex, CoinShare)],
    ) -> Result<Coin, Vec<ValidatorIndex>> {
        let mut distinct_shares = shares.to_vec();
        distinct_shares.sort_by_key(|(signer, _)| *signer);
        distinct_shares.dedup_by_key(|(signer, _)| *signer);
        let coin = distinct_shares
            .get(..self.threshold)
            .and_then(interpolate_coin);
        coin.filter(|coin| self.verify_coin(message, coin))
            .ok_or_else(|| {
                let is_valid = |signer: ValidatorIndex, share: &CoinShare| {
                    let key = self.public_shares.get(&signer);
                    key.and_then(|key| key.decompress_share().ok())
                        .is_some_and(|key| verify_signature(&key.into(), message, &share.0))
                };
                let invalid_shares = shares
                    .iter()
                    .filter(|(signer, share)| !is_valid(*signer, share));
                invalid_shares.map(|(signer, _)| *signer).collect()
            })
    }
}

/// Decompression accepts only the canonical encoding of a point, so a coin has one encoding.
fn verify_signature(key: &G2Affine, message: &[u8], signature: &[u8; 48]) -> bool {
    let key = blst::min_sig::PublicKey::from(*key.as_ref());
    blst::min_sig::Signature::uncompress(signature).is_ok_and(|signature| {
        signature.verify(true, message, CIPHERSUITE, &[], &key, false)
            == blst::BLST_ERROR::BLST_SUCCESS
    })
}

/// Lagrange interpolation at 0 over distinct signers. The subgroup check is left to the
/// verification of the result.
fn interpolate_coin(shares: &[(ValidatorIndex, CoinShare)]) -> Option<Coin> {
    let arguments: Vec<_> = shares
        .iter()
        .map(|(signer, _)| get_evaluation_point(*signer))
        .collect();
    let mut points = Vec::with_capacity(shares.len());
    let mut weights = Vec::with_capacity(shares.len());
    for ((_, share), argument) in shares.iter().zip(&arguments) {
        let others = arguments.iter().filter(|other| *other != argument);
        let denominator: Scalar = others.clone().map(|other| other - argument).product();
        weights.push(others.product::<Scalar>() * denominator.invert().into_option()?);
        points.push(
            G1Affine::from_compressed_unchecked(&share.0)
                .into_option()?
                .into(),
        );
    }
    Some(Coin(
        G1Projective::multi_exp(&points, &weights).to_compressed(),
    ))
}
