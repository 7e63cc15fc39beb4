//! Keys of a simulated network: real ones, or a keyed hash that costs about 20 ns a signature.

use std::array;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use delmora_types::dealer::{DealtNetwork, deal_network};
use delmora_types::{
    Claim, Coin, CoinShare, Genesis, GenesisVerifier, Hash, MemberKey, Signature, Signer, Transfer,
    TransferBody, TransferRef, UnsignedBundle, ValidatorIndex, Verifier, iter_distinct_signatures,
};
use parking_lot::RwLock;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Scenario;

/// Dealing costs more than a small seed, so keyed-hash networks of equal shape share a genesis.
static GENESIS_CACHE: RwLock<BTreeMap<String, Arc<Genesis>>> = RwLock::new(BTreeMap::new());

/// The seed already separates the networks of keyed hashes.
const KEYED_NETWORK_ID: Hash = Hash([0; 32]);

/// What a keyed hash stands for.
#[derive(Clone, Copy)]
enum Purpose {
    Signature(ValidatorIndex),
    CoinShare(ValidatorIndex),
    Coin,
    Transfer,
}

/// Unforgeable within the simulation, because a Byzantine mock receives only its own signer.
#[derive(Clone, Copy)]
struct KeyedHash {
    seed: u64,
    validator_count: usize,
}

impl KeyedHash {
    fn compute_tag<const SIZE: usize>(self, purpose: Purpose, message: &[u8]) -> [u8; SIZE] {
        let key = match purpose {
            Purpose::Signature(signer) => u64::from(signer.0),
            Purpose::CoinShare(signer) => 1 << 16 | u64::from(signer.0),
            Purpose::Coin => 2 << 16,
            Purpose::Transfer => 3 << 16,
        };
        let tag = xxh3_64_with_seed(message, self.seed << 18 | key).to_le_bytes();
        array::from_fn(|index| tag[index % tag.len()])
    }

    fn sign_transfer(self, transfer: TransferRef<'_>) -> Signature {
        Signature(self.compute_tag(Purpose::Transfer, transfer.get_body()))
    }

    fn sign_bundle(self, message: &[u8]) -> Signature {
        Signature(self.compute_tag(Purpose::Transfer, message))
    }
}

impl Verifier for KeyedHash {
    fn verify_batch(&self, claims: &[Claim<'_>], transfers: &[TransferRef<'_>]) -> bool {
        let is_claim_valid = |claim: &Claim<'_>| {
            claim.signer.to_usize() < self.validator_count
                && claim.signature.0
                    == self.compute_tag(Purpose::Signature(claim.signer), claim.message)
        };
        let is_transfer_valid = |transfer: TransferRef<'_>| match transfer.get_bundle() {
            Some(bundle) => {
                bundle.signature
                    == self.sign_bundle(&bundle.build_signed_message(&KEYED_NETWORK_ID))
            }
            None => transfer.get_signature() == self.sign_transfer(transfer),
        };
        claims.iter().all(is_claim_valid)
            && iter_distinct_signatures(transfers).all(is_transfer_valid)
    }

    fn verify_coin(&self, message: &[u8], coin: &Coin) -> bool {
        coin.0 == self.compute_tag(Purpose::Coin, message)
    }

    fn combine_coin(
        &self,
        message: &[u8],
        shares: &[(ValidatorIndex, CoinShare)],
    ) -> Result<Coin, Vec<ValidatorIndex>> {
        let invalid_signers: Vec<_> = (shares.iter())
            .filter(|(signer, share)| {
                share.0 != self.compute_tag(Purpose::CoinShare(*signer), message)
            })
            .map(|(signer, _)| *signer)
            .collect();
        let signers: BTreeSet<_> = shares.iter().map(|(signer, _)| signer).collect();
        if invalid_signers.is_empty()
            && signers.len()
                > delmora_types::Configuration::compute_max_faults(self.validator_count)
        {
            Ok(Coin(self.compute_tag(Purpose::Coin, message)))
        } else {
            Err(invalid_signers)
        }
    }
}

struct KeyedHashSigner(KeyedHash, ValidatorIndex);

impl Signer for KeyedHashSigner {
    fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.0.compute_tag(Purpose::Signature(self.1), message))
    }

    fn sign_coin_share(&self, message: &[u8]) -> CoinShare {
        CoinShare(self.0.compute_tag(Purpose::CoinShare(self.1), message))
    }
}

enum MemberKeys {
    Real(Vec<MemberKey>),
    Keyed(KeyedHash),
}

/// Every key of one network.
pub(crate) struct Keyring {
    pub genesis: Arc<Genesis>,
    pub signers: Vec<Arc<dyn Signer>>,
    pub verifier: Arc<dyn Verifier>,
    member_keys: MemberKeys,
}

fn deal_keys(seed: u64, scenario: &Scenario) -> DealtNetwork {
    let describe_validator = |index| {
        (
            format!("region-{}", index % scenario.region_count),
            format!("validator-{index}:7000"),
        )
    };
    let validators: Vec<_> = (0..scenario.validator_count)
        .map(describe_validator)
        .collect();
    deal_network(
        seed,
        scenario.parameters.clone(),
        &validators,
        scenario.get_member_count(),
    )
    .expect("scenario parameters are in range")
}

impl Keyring {
    pub fn new(scenario: &Scenario) -> Self {
        if scenario.uses_real_crypto {
            let DealtNetwork {
                genesis,
                validator_keys,
                member_keys,
            } = deal_keys(scenario.seed, scenario);
            return Self {
                verifier: Arc::new(GenesisVerifier::new(&genesis)),
                genesis: Arc::new(genesis),
                signers: validator_keys
                    .into_iter()
                    .map(|keys| Arc::new(keys) as _)
                    .collect(),
                member_keys: MemberKeys::Real(member_keys),
            };
        }
        let shape = format!(
            "{:?}",
            (
                scenario.validator_count,
                scenario.region_count,
                scenario.get_member_count(),
                &scenario.parameters
            )
        );
        let cached = GENESIS_CACHE.read().get(&shape).cloned();
        let genesis = cached.unwrap_or_else(|| {
            let genesis = Arc::new(deal_keys(0, scenario).genesis);
            GENESIS_CACHE.write().insert(shape, genesis.clone());
            genesis
        });
        let hash = KeyedHash {
            seed: scenario.seed,
            validator_count: scenario.validator_count,
        };
        let signers = scenario
            .get_validators()
            .iter()
            .map(|index| Arc::new(KeyedHashSigner(hash, index)) as _);
        Self {
            genesis,
            signers: signers.collect(),
            verifier: Arc::new(hash),
            member_keys: MemberKeys::Keyed(hash),
        }
    }

    pub fn sign_transfer(&self, body: &TransferBody) -> Transfer {
        let transfer = match &self.member_keys {
            MemberKeys::Real(keys) => body.sign(
                &self.genesis.get_network_id(),
                &keys[body.debtor_member.0 as usize].secret_key,
            ),
            MemberKeys::Keyed(hash) => (body.with_signature(Signature([0; 64])))
                .and_then(|unsigned| body.with_signature(hash.sign_transfer(unsigned.as_ref()))),
        };
        transfer.expect("generated transfers are well formed")
    }

    /// Signs the bodies of one debtor as one bundle.
    pub fn sign_bundle(&self, bodies: &[TransferBody]) -> Vec<Transfer> {
        let bundle = UnsignedBundle::new(bodies).expect("generated bundles are well formed");
        bundle.with_signature(match &self.member_keys {
            MemberKeys::Real(keys) => (keys[bodies[0].debtor_member.0 as usize].secret_key)
                .sign(&bundle.build_signed_message(&self.genesis.get_network_id())),
            MemberKeys::Keyed(hash) => {
                hash.sign_bundle(&bundle.build_signed_message(&KEYED_NETWORK_ID))
            }
        })
    }

    /// Computes a coin from the secret keys, whether or not any share was released.
    pub fn compute_coin(&self, message: &[u8]) -> Coin {
        let signers = (0..)
            .map(ValidatorIndex)
            .zip(&self.signers)
            .take(self.genesis.get_max_faults() + 1);
        let shares: Vec<_> = signers
            .map(|(index, signer)| (index, signer.sign_coin_share(message)))
            .collect();
        self.verifier
            .combine_coin(message, &shares)
            .expect("f + 1 valid shares combine")
    }
}
