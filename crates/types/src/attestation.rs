//! Facts about the finalized chain that no Merkle path shows, proved by validators' signatures (R9).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::merkle::{self, MerkleTree, TreeKind};
use crate::{
    Configuration, CoverageClaim, Error, Hash, Parameters, Result, Sibling, SignatureSet, Slot,
    TransferKey, TransferRef, Verifier, build_signed_message, codec,
};

/// States that every body with this key and expiry is past its deadline on the chain, and that the
/// key did not take effect while such a body was valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbsenceClaim {
    /// The transfer's key.
    pub key: TransferKey,
    /// Its `expires_at_ms`; 0 stands for the deadline of a UUIDv7.
    #[borsh(
        serialize_with = "codec::write_u64",
        deserialize_with = "codec::read_u64"
    )]
    pub expires_at_ms: u64,
}

impl AbsenceClaim {
    /// Limit on the claims of one [`Assertion::Absences`].
    pub const MAX_COUNT: usize = 1000;
    /// Stands for an `expires_at_ms` that the sender of a lookup does not know.
    pub const UNKNOWN_EXPIRY: u64 = u64::MAX;
    /// Stands for every attempt of a dated id: its range has ended, and it was never used (I5).
    pub const WHOLE_ID: u64 = u64::MAX - 1;

    /// Returns whether this claim is about one attempt, and not about an unknown one or the whole id.
    pub fn has_expiry(&self) -> bool {
        ![Self::UNKNOWN_EXPIRY, Self::WHOLE_ID].contains(&self.expires_at_ms)
    }

    /// Returns the deadline of such a body. Protocol version 1 derives none from the id.
    pub fn get_deadline_ms(&self, parameters: &Parameters) -> Option<u64> {
        match parameters.deduplication_window_ms {
            Some(window_ms) if self.expires_at_ms == Self::WHOLE_ID => {
                self.key.get_deadline_ms(0, window_ms)
            }
            Some(window_ms) => self.key.get_deadline_ms(self.expires_at_ms, window_ms),
            None => Some(self.expires_at_ms).filter(|expires_at_ms| *expires_at_ms > 0),
        }
    }

    fn hash_leaf(&self) -> Hash {
        TreeKind::Absences.hash_leaf(&codec::encode_value(self))
    }
}

impl From<TransferRef<'_>> for AbsenceClaim {
    fn from(transfer: TransferRef<'_>) -> Self {
        Self {
            key: transfer.get_key(),
            expires_at_ms: transfer.get_expires_at_ms(),
        }
    }
}

fn build_absence_tree(claims: &[AbsenceClaim]) -> MerkleTree {
    MerkleTree::new(
        TreeKind::Absences,
        claims.iter().map(AbsenceClaim::hash_leaf).collect(),
    )
}

fn compute_absences_digest(root: &Hash) -> Hash {
    Hash::compute_in_domain("delmora/v2/absences", &[&root.0])
}

/// What a validator asks its peers to check against their own history and to sign.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Assertion {
    /// All of these claims hold.
    Absences(
        #[borsh(
            serialize_with = "codec::write_list",
            deserialize_with = "codec::read_list"
        )]
        Vec<AbsenceClaim>,
    ),
    /// The outcomes of the block that is finalized in `slot` have this Merkle root. The chain hash
    /// of protocol version 1 does not commit to that root.
    Outcomes {
        /// A finalized slot.
        slot: Slot,
        /// See [`crate::FinalizedBlock::compute_outcomes_root`].
        outcomes_root: Hash,
    },
    /// This claim holds. Protocol version 4 only.
    Coverage(CoverageClaim),
}

impl Assertion {
    /// Returns the number of signatures that prove this assertion. An absence needs a quorum, because
    /// a bank that believes a false one pays again.
    pub fn get_threshold(&self, configuration: &Configuration) -> usize {
        match self {
            Self::Absences(_) | Self::Coverage(_) => configuration.get_quorum(),
            Self::Outcomes { .. } => configuration.get_max_faults() + 1,
        }
    }

    /// Returns the hash that attestations sign.
    pub fn compute_digest(&self) -> Hash {
        match self {
            Self::Absences(claims) => {
                compute_absences_digest(&build_absence_tree(claims).compute_root())
            }
            Self::Outcomes {
                slot,
                outcomes_root,
            } => Hash::compute_in_domain(
                "delmora/v2/outcomes",
                &[&slot.0.to_be_bytes(), &outcomes_root.0],
            ),
            Self::Coverage(claim) => claim.compute_digest(),
        }
    }
}

/// Returns the bytes that an attestation of the [`Assertion`] with `digest` signs.
pub fn build_attestation_message(network_id: &Hash, digest: &Hash) -> Vec<u8> {
    build_signed_message("delmora/v2/attestation", &[&network_id.0, &digest.0])
}

pub(crate) fn verify_attestations(
    digest: &Hash,
    signatures: &SignatureSet,
    configuration: &Configuration,
    verifier: &dyn Verifier,
) -> Result<()> {
    let message = build_attestation_message(&configuration.get_network_id(), digest);
    signatures.verify(&message, configuration.get_max_faults() + 1, verifier)
}

/// The proof of one [`AbsenceClaim`]: its transfer never took effect and never will.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct AbsenceCertificate {
    /// The path from the claim to the root of the claims that were attested together.
    #[borsh(
        serialize_with = "merkle::write_path",
        deserialize_with = "merkle::read_path"
    )]
    pub path: Vec<Sibling>,
    /// A quorum's signatures on [`build_attestation_message`].
    pub signatures: SignatureSet,
}

impl AbsenceCertificate {
    /// Returns the certificate of each claim, given the `signatures` on [`Assertion::Absences`].
    pub fn build_all(claims: &[AbsenceClaim], signatures: &SignatureSet) -> Vec<Self> {
        let tree = build_absence_tree(claims);
        let build_certificate = |index| Self {
            path: tree.build_path(index),
            signatures: signatures.clone(),
        };
        (0..claims.len()).map(build_certificate).collect()
    }

    /// Returns the digest that `signatures` must attest for this certificate to prove `claim`.
    pub fn compute_digest(&self, claim: &AbsenceClaim) -> Hash {
        compute_absences_digest(&TreeKind::Absences.fold_path(claim.hash_leaf(), &self.path))
    }

    /// Requires that this certificate proves `claim`.
    pub fn verify(
        &self,
        claim: &AbsenceClaim,
        configuration: &Configuration,
        verifier: &dyn Verifier,
    ) -> Result<()> {
        let digest = self.compute_digest(claim);
        verify_attestations(&digest, &self.signatures, configuration, verifier)?;
        check_quorum(&self.signatures, configuration)
    }
}

/// Requires a quorum of `configuration` among the signers. The signatures are not verified.
pub(crate) fn check_quorum(signatures: &SignatureSet, configuration: &Configuration) -> Result<()> {
    let signers = signatures.iter().map(|(signer, _)| signer);
    let signer_count = (signers.filter(|signer| configuration.has_validator(*signer))).count();
    let quorum = configuration.get_quorum();
    (signer_count >= quorum)
        .then_some(())
        .ok_or(Error::NoQuorum {
            signer_count,
            quorum,
        })
}
