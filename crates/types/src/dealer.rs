//! A trusted dealer for devnets and tests. It knows every secret, so production networks use the
//! genesis ceremony instead.

mod proofs;

use std::sync::Arc;

use crate::coin::SecretPolynomial;
use crate::{
    Assertion, ChainLink, Configuration, ExecutionCertificate, ExecutionProof, FinalizedBlock,
    Genesis, Hash, MemberId, MemberInfo, MemberKey, Parameters, Result, SecretKey, SignatureSet,
    Signer, SlotProof, ValidatorIndex, ValidatorInfo, ValidatorKeys, build_attestation_message,
    build_execution_message,
};

/// A genesis with all of its secret keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DealtNetwork {
    /// The public data.
    pub genesis: Genesis,
    /// Secret keys by validator index.
    pub validator_keys: Vec<ValidatorKeys>,
    /// Secret keys by member id.
    pub member_keys: Vec<MemberKey>,
}

impl DealtNetwork {
    /// See [`Genesis::with_protocol_version`].
    pub fn with_protocol_version(self, version: u32) -> Result<Self> {
        Ok(Self {
            genesis: self.genesis.with_protocol_version(version)?,
            ..self
        })
    }

    /// Signs `message` with the first `signer_count` validators.
    pub fn sign_message(&self, message: &[u8], signer_count: usize) -> SignatureSet {
        let signers = (0..).map(ValidatorIndex).zip(&self.validator_keys);
        signers
            .take(signer_count)
            .map(|(index, keys)| (index, keys.sign(message)))
            .collect()
    }

    /// Returns enough attestations of `assertion`, without checking it.
    pub fn attest_assertion(&self, assertion: &Assertion) -> SignatureSet {
        let message =
            build_attestation_message(&self.genesis.get_network_id(), &assertion.compute_digest());
        self.sign_message(&message, assertion.get_threshold(&self.genesis))
    }

    /// Returns `f + 1` execution votes for `finalized`.
    pub fn certify_execution(&self, finalized: &FinalizedBlock) -> ExecutionCertificate {
        let ChainLink {
            slot, chain_hash, ..
        } = finalized.link;
        let block_hash = finalized.block.get_block_hash();
        let message = build_execution_message(
            &self.genesis.get_network_id(),
            slot,
            &block_hash,
            &chain_hash,
        );
        let signatures = self.sign_message(&message, self.genesis.get_max_faults() + 1);
        ExecutionCertificate {
            slot,
            block_hash,
            chain_hash,
            signatures,
        }
    }

    /// Returns the proof that the receipts of `finalized` share.
    pub fn prove_slot(&self, finalized: &FinalizedBlock) -> Arc<SlotProof> {
        let execution = match finalized.get_commitment() {
            Some(commitment) => ExecutionProof::Votes {
                commitment,
                signatures: self.certify_execution(finalized).signatures,
            },
            None => {
                let (slot, outcomes_root) =
                    (finalized.link.slot, finalized.compute_outcomes_root());
                let signatures = self.attest_assertion(&Assertion::Outcomes {
                    slot,
                    outcomes_root,
                });
                ExecutionProof::Attestation {
                    outcomes_root,
                    signatures,
                }
            }
        };
        Arc::new(SlotProof::new(finalized, execution))
    }
}

/// Derives a network from `seed`. `validators` holds `(region, address)` pairs; member ids count
/// from 0. Keys from a 64-bit seed are not fit for production.
pub fn deal_network(
    seed: u64,
    parameters: Parameters,
    validators: &[(impl AsRef<str>, impl AsRef<str>)],
    member_count: usize,
) -> Result<DealtNetwork> {
    let derive_seed = |role: &str, index: u32| {
        let parts = [
            &seed.to_be_bytes()[..],
            &index.to_be_bytes(),
            role.as_bytes(),
        ];
        Hash::compute_in_domain("delmora/v1/dealer", &parts).0
    };
    let threshold = Configuration::compute_max_faults(validators.len()) + 1;
    let polynomial = SecretPolynomial::from_seed(&derive_seed("coin", 0), threshold);
    let deal_validator = |(index, (region, address)): (u16, (&str, &str))| {
        let secret_key = SecretKey::from_seed(derive_seed("validator", index.into()));
        let share = polynomial.compute_share(ValidatorIndex(index));
        let info = ValidatorInfo {
            index: ValidatorIndex(index),
            public_key: secret_key.get_public_key(),
            governance_key: None,
            region: region.to_owned(),
            address: address.to_owned(),
            coin_public_share: share.get_public_share(),
        };
        (info, ValidatorKeys::new(secret_key, share))
    };
    let deal_member = |id: u32| {
        let (id, secret_key) = (
            MemberId(id),
            SecretKey::from_seed(derive_seed("member", id)),
        );
        (
            MemberInfo::new(id, secret_key.get_public_key()),
            MemberKey { id, secret_key },
        )
    };
    let locations = validators
        .iter()
        .map(|(region, address)| (region.as_ref(), address.as_ref()));
    let (validators, validator_keys) = (0..=u16::MAX).zip(locations).map(deal_validator).unzip();
    let (members, member_keys) = (0..=u32::MAX).take(member_count).map(deal_member).unzip();
    let coin_public_key = polynomial
        .iter_commitments()
        .next()
        .expect("threshold is at least 1");
    let genesis = Genesis::new(parameters, coin_public_key, validators, members)?;
    Ok(DealtNetwork {
        genesis,
        validator_keys,
        member_keys,
    })
}
