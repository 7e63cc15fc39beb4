//! Keys of a simulated network: real ones, or a keyed hash that costs about 20 ns a signature.

use std::array;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use delmora_core::Committee;
use delmora_types::dealer::{DealtNetwork, deal_network};
use delmora_types::governance::Governance;
use delmora_types::{
    Claim, Coin, CoinSecretShare, CoinShare, Configuration, Genesis, GenesisVerifier, Hash,
    MemberId, MemberKey, PublicKey, SecretKey, Signature, Signer, Transfer, TransferBody,
    TransferRef, UnsignedBundle, ValidatorIndex, ValidatorKeys, Verifier, iter_distinct_signatures,
};
use parking_lot::RwLock;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Scenario;

/// Dealing costs more than a small seed, so keyed-hash networks of equal shape share a genesis.
static GENESIS_CACHE: RwLock<BTreeMap<String, DealtNetwork>> = RwLock::new(BTreeMap::new());

/// The seed already separates the networks of keyed hashes.
const KEYED_NETWORK_ID: Hash = Hash([0; 32]);

/// What a keyed hash stands for.
#[derive(Clone, Copy)]
enum Purpose {
    Signature(ValidatorIndex),
    CoinShare(ValidatorIndex),
    Coin,
    Transfer(PublicKey),
}

/// Unforgeable within the simulation, because a Byzantine mock receives only its own signer.
#[derive(Clone, Copy)]
struct KeyedHash {
    seed: u64,
}

impl KeyedHash {
    fn compute_tag<const SIZE: usize>(self, purpose: Purpose, message: &[u8]) -> [u8; SIZE] {
        let key = match purpose {
            Purpose::Signature(signer) => u64::from(signer.0),
            Purpose::CoinShare(signer) => 1 << 16 | u64::from(signer.0),
            Purpose::Coin => 2 << 16,
            Purpose::Transfer(PublicKey([first, second, ..])) => {
                3 << 16 | u64::from(u16::from_be_bytes([first, second]))
            }
        };
        let tag = xxh3_64_with_seed(message, self.seed << 18 | key).to_le_bytes();
        array::from_fn(|index| tag[index % tag.len()])
    }

    fn sign_transfer(self, key: PublicKey, transfer: TransferRef<'_>) -> Signature {
        Signature(self.compute_tag(Purpose::Transfer(key), transfer.get_body()))
    }

    fn sign_bundle(self, key: PublicKey, message: &[u8]) -> Signature {
        Signature(self.compute_tag(Purpose::Transfer(key), message))
    }
}

struct KeyedHashVerifier(KeyedHash, Configuration);

impl Verifier for KeyedHashVerifier {
    fn bind_configuration(&self, configuration: &Configuration) -> Arc<dyn Verifier> {
        Arc::new(Self(self.0, configuration.clone()))
    }

    fn verify_batch(&self, claims: &[Claim<'_>], transfers: &[TransferRef<'_>]) -> bool {
        let Self(hash, configuration) = self;
        let is_claim_valid = |claim: &Claim<'_>| {
            configuration.has_validator(claim.signer)
                && claim.signature.0
                    == hash.compute_tag(Purpose::Signature(claim.signer), claim.message)
        };
        let is_transfer_valid = |transfer: TransferRef<'_>| {
            configuration
                .find_member(transfer.get_debtor_member())
                .is_some_and(|debtor| {
                    !debtor.is_suspended
                        && configuration.can_decode(transfer)
                        && match transfer.get_bundle() {
                            Some(bundle) => {
                                bundle.signature
                                    == hash.sign_bundle(
                                        debtor.public_key,
                                        &bundle.build_signed_message(&KEYED_NETWORK_ID),
                                    )
                            }
                            None => {
                                transfer.get_signature()
                                    == hash.sign_transfer(debtor.public_key, transfer)
                            }
                        }
                })
        };
        claims.iter().all(is_claim_valid)
            && iter_distinct_signatures(transfers).all(is_transfer_valid)
    }

    fn verify_coin(&self, message: &[u8], coin: &Coin) -> bool {
        coin.0 == self.0.compute_tag(Purpose::Coin, message)
    }

    fn combine_coin(
        &self,
        message: &[u8],
        shares: &[(ValidatorIndex, CoinShare)],
    ) -> Result<Coin, Vec<ValidatorIndex>> {
        let invalid_signers: Vec<_> = (shares.iter())
            .filter(|(signer, share)| {
                share.0 != self.0.compute_tag(Purpose::CoinShare(*signer), message)
            })
            .map(|(signer, _)| *signer)
            .collect();
        let signers: BTreeSet<_> = shares.iter().map(|(signer, _)| signer).collect();
        if invalid_signers.is_empty() && signers.len() > self.1.get_max_faults() {
            Ok(Coin(self.0.compute_tag(Purpose::Coin, message)))
        } else {
            Err(invalid_signers)
        }
    }
}

struct KeyedHashSigner(KeyedHash, ValidatorIndex);

impl Signer for KeyedHashSigner {
    fn sign_with_share(&self, _: &CoinSecretShare, message: &[u8]) -> CoinShare {
        self.sign_coin_share(message)
    }

    fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.0.compute_tag(Purpose::Signature(self.1), message))
    }

    fn sign_coin_share(&self, message: &[u8]) -> CoinShare {
        CoinShare(self.0.compute_tag(Purpose::CoinShare(self.1), message))
    }
}

/// Every key of one network.
pub(crate) struct Keyring {
    pub genesis: Arc<Genesis>,
    pub signers: Vec<Arc<dyn Signer>>,
    pub verifier: Arc<dyn Verifier>,
    /// Real in every network, because execution verifies the records of a key generation.
    pub validator_keys: Vec<Arc<SecretKey>>,
    /// The key with which each member signs now.
    pub member_keys: Vec<MemberKey>,
    keyed_hash: Option<KeyedHash>,
}

fn deal_keys(seed: u64, scenario: &Scenario) -> DealtNetwork {
    let describe_validator = |index| {
        (
            format!("region-{}", index % scenario.region_count),
            format!("validator-{index}:7000"),
        )
    };
    let validators: Vec<_> = (0..scenario.get_genesis_count())
        .map(describe_validator)
        .collect();
    deal_network(
        seed,
        scenario.parameters.clone(),
        &validators,
        scenario.get_member_count(),
    )
    .and_then(
        |network| match scenario.parameters.deduplication_window_ms {
            Some(_) => network.with_protocol_version(scenario.protocol_version),
            None => Ok(network),
        },
    )
    .expect("scenario parameters are in range")
}

impl Keyring {
    pub fn new(scenario: &Scenario) -> Self {
        let keyed_hash = (!scenario.uses_real_crypto).then_some(KeyedHash {
            seed: scenario.seed,
        });
        let shape = format!(
            "{:?}",
            (
                scenario.get_genesis_count(),
                scenario.region_count,
                scenario.get_member_count(),
                scenario.protocol_version,
                scenario.genesis_seed,
                &scenario.parameters
            )
        );
        let cached = GENESIS_CACHE.read().get(&shape).cloned();
        let DealtNetwork {
            genesis,
            mut validator_keys,
            member_keys,
        } = match (keyed_hash, cached) {
            (None, _) => deal_keys(scenario.seed, scenario),
            (_, Some(dealt)) => dealt,
            _ => {
                let dealt = deal_keys(scenario.genesis_seed, scenario);
                GENESIS_CACHE.write().insert(shape, dealt.clone());
                dealt
            }
        };
        let derive_key =
            |index: usize| SecretKey::from_seed(Hash::compute(&[&index.to_be_bytes()]).0);
        validator_keys.extend(
            (validator_keys.len()..scenario.validator_count)
                .map(derive_key)
                .map(ValidatorKeys::from),
        );
        let create_signer = |(index, keys): (u16, &ValidatorKeys)| -> Arc<dyn Signer> {
            match keyed_hash {
                Some(hash) => Arc::new(KeyedHashSigner(hash, ValidatorIndex(index))),
                None => Arc::new(keys.clone()),
            }
        };
        Self {
            verifier: match keyed_hash {
                Some(hash) => Arc::new(KeyedHashVerifier(hash, Configuration::clone(&genesis))),
                None => Arc::new(GenesisVerifier::new(&genesis)),
            },
            genesis: Arc::new(genesis),
            signers: (0..).zip(&validator_keys).map(create_signer).collect(),
            validator_keys: validator_keys
                .iter()
                .map(|keys| Arc::new(keys.get_secret_key().clone()))
                .collect(),
            member_keys,
            keyed_hash,
        }
    }

    pub fn get_member_key(&self, member: MemberId) -> &SecretKey {
        &self.member_keys[member.0 as usize].secret_key
    }

    pub fn sign_transfer(&self, body: &TransferBody) -> Transfer {
        let key = self.get_member_key(body.debtor_member);
        let transfer = match self.keyed_hash {
            None => body.sign(&self.genesis.get_network_id(), key),
            Some(hash) => (body.with_signature(Signature([0; 64]))).and_then(|unsigned| {
                body.with_signature(hash.sign_transfer(key.get_public_key(), unsigned.as_ref()))
            }),
        };
        transfer.expect("generated transfers are well formed")
    }

    /// Signs the bodies of one debtor as one bundle.
    pub fn sign_bundle(&self, bodies: &[TransferBody]) -> Vec<Transfer> {
        let bundle = UnsignedBundle::new(bodies).expect("generated bundles are well formed");
        let key = self.get_member_key(bodies[0].debtor_member);
        bundle.with_signature(match self.keyed_hash {
            None => key.sign(&bundle.build_signed_message(&self.genesis.get_network_id())),
            Some(hash) => hash.sign_bundle(
                key.get_public_key(),
                &bundle.build_signed_message(&KEYED_NETWORK_ID),
            ),
        })
    }

    /// Signs with the share of validator `index` in the coin key of `committee`, if it has one.
    pub fn sign_coin_share(
        &self,
        committee: &Committee,
        governance: &Governance,
        index: ValidatorIndex,
        message: &[u8],
    ) -> Option<CoinShare> {
        let has_genesis_share = committee.get_coin_public_key()
            == self.genesis.get_coin_public_key()
            && self.genesis.has_validator(index);
        if self.keyed_hash.is_some() || has_genesis_share {
            return Some(self.signers[index.to_usize()].sign_coin_share(message));
        }
        let share =
            governance.recover_coin_share(committee, &self.validator_keys[index.to_usize()])?;
        Some(share.sign(message))
    }

    /// Computes a coin from the secret keys, whether or not any share was released.
    pub fn compute_coin(
        &self,
        committee: &Committee,
        governance: &Governance,
        message: &[u8],
    ) -> Coin {
        let sign_share = |index: ValidatorIndex| {
            Some((
                index,
                self.sign_coin_share(committee, governance, index, message)?,
            ))
        };
        let shares: Vec<_> = committee
            .iter_validators()
            .filter_map(sign_share)
            .take(committee.get_max_faults() + 1)
            .collect();
        committee
            .verifier
            .combine_coin(message, &shares)
            .expect("f + 1 valid shares combine")
    }
}
