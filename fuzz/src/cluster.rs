//! Four replicas with instant links and disks, and signatures that cost nothing.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;

use delmora_core::{
    Action, Config, Ingress, Input, Message, Now, Record, Replica, Restorer, Setup,
};
use delmora_execution::MemoryLedger;
use delmora_types::Configuration;
use delmora_types::*;

use crate::fixtures::{GENESIS_TIME_MS, NETWORK};

/// The validator that the fuzzer controls.
pub const BYZANTINE: ValidatorIndex = ValidatorIndex(3);

thread_local! {
    /// The signatures of the current execution. The corpus also holds those of other executions,
    /// which would make honest validators contradict themselves.
    static ISSUED_SIGNATURES: RefCell<HashSet<Signature>> = RefCell::default();
}

/// An honest validator's signature is a hash, which is valid once that validator has issued it.
/// Every signature of [`BYZANTINE`] is valid, so inputs stay within the fault model.
struct HashSigner(ValidatorIndex);

impl HashSigner {
    fn compute_signature(&self, message: &[u8]) -> Signature {
        let hash = Hash::compute(&[&self.0.0.to_be_bytes(), message]);
        Signature(std::array::from_fn(|index| hash.0[index % 32]))
    }
}

impl Signer for HashSigner {
    fn sign(&self, message: &[u8]) -> Signature {
        let signature = self.compute_signature(message);
        ISSUED_SIGNATURES.with_borrow_mut(|issued| issued.insert(signature));
        signature
    }

    fn sign_coin_share(&self, message: &[u8]) -> CoinShare {
        CoinShare(*self.compute_signature(message).0.first_chunk().unwrap())
    }
}

fn compute_coin(message: &[u8]) -> Coin {
    Coin(
        HashSigner(ValidatorIndex(u16::MAX))
            .sign_coin_share(message)
            .0,
    )
}

/// Compares without `memcmp`, whose operands libFuzzer would learn.
fn are_equal(left: &[u8], right: &[u8]) -> bool {
    let difference = left
        .iter()
        .zip(right)
        .fold(0, |bits, (left, right)| bits | (left ^ right));
    std::hint::black_box(difference) == 0
}

struct HashVerifier;

impl Verifier for HashVerifier {
    fn bind_configuration(&self, _: &Configuration) -> Arc<dyn Verifier> {
        Arc::new(Self)
    }

    fn verify_batch(&self, claims: &[Claim<'_>], transfers: &[TransferRef<'_>]) -> bool {
        let is_valid = |claim: &Claim<'_>| {
            let expected = HashSigner(claim.signer).compute_signature(claim.message);
            let is_issued = ISSUED_SIGNATURES.with_borrow(|issued| issued.contains(&expected));
            claim.signer == BYZANTINE || (is_issued && are_equal(&expected.0, &claim.signature.0))
        };
        claims.iter().all(is_valid)
            && transfers
                .iter()
                .all(|transfer| transfer.get_debtor_member().0 < 2)
    }

    fn verify_coin(&self, message: &[u8], coin: &Coin) -> bool {
        are_equal(&compute_coin(message).0, &coin.0)
    }

    fn combine_coin(
        &self,
        message: &[u8],
        shares: &[(ValidatorIndex, CoinShare)],
    ) -> Result<Coin, Vec<ValidatorIndex>> {
        let invalid_signers: Vec<_> = (shares.iter())
            .filter(|(signer, share)| {
                !are_equal(&HashSigner(*signer).sign_coin_share(message).0, &share.0)
            })
            .map(|(signer, _)| *signer)
            .collect();
        if invalid_signers.is_empty() && shares.len() > NETWORK.genesis.get_max_faults() {
            return Ok(compute_coin(message));
        }
        Err(invalid_signers)
    }
}

/// One step of a `peer` input, which is a concatenation of borsh-encoded steps.
#[derive(Clone, Debug, borsh::BorshSerialize, borsh::BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "most steps are messages")]
pub enum Step {
    /// Advances the clock by this many milliseconds.
    Wait(u8),
    /// [`BYZANTINE`] sends `message` to the validators whose bits are set in `recipient_mask`.
    Send {
        recipient_mask: u8,
        message: Message,
    },
    /// Validator 0 receives a transfer from a client.
    Submit(Transfer),
}

struct Node {
    ingress: Ingress,
    replica: Replica,
    ledger: MemoryLedger,
}

pub struct Cluster {
    nodes: Vec<Node>,
    now: Now,
    inputs: VecDeque<(usize, Input)>,
    submission_count: u64,
    chain_hashes: HashMap<Slot, Hash>,
    /// The messages that [`BYZANTINE`] sent while it ran as an honest replica.
    pub recorded_steps: Vec<Step>,
    /// The WAL records of validator 0.
    pub records: Vec<Record>,
}

impl Cluster {
    /// Starts the first `replica_count` validators. Without `has_leaders`, coin views decide.
    pub fn start_replicas(replica_count: u16, has_leaders: bool) -> Self {
        ISSUED_SIGNATURES.with_borrow_mut(HashSet::clear);
        let now = Now {
            monotonic_ms: 0,
            wall_ms: GENESIS_TIME_MS,
        };
        let state = ChainState::from_genesis(&NETWORK.genesis);
        let mut config = Config::default();
        if !has_leaders {
            config.max_leader_timeout_ms = 0;
        }
        let start_node = |index: u16| {
            let setup = Setup {
                runtime_record: Some(delmora_core::RuntimeRecord::FIRST_START),
                verifier: Arc::new(HashVerifier),
                secret_key: Arc::new(
                    NETWORK.validator_keys[usize::from(index)]
                        .get_secret_key()
                        .clone(),
                ),
                bootstrap_peers: Vec::new(),
                trusted_configuration: None,
                genesis: Arc::new(NETWORK.genesis.clone()),
                index: ValidatorIndex(index),
                signer: Arc::new(HashSigner(ValidatorIndex(index))),
                config: config.clone(),
                nonce: [index as u8; 32],
            };
            let ingress = Ingress::new(&setup);
            let mut restorer = Restorer::new(setup, &state, None, now);
            restorer.replay_record(delmora_core::Record::FIRST_START);
            let (replica, _) = restorer.finish(false);
            Node {
                ingress,
                replica,
                ledger: MemoryLedger::new(&NETWORK.genesis),
            }
        };
        let links = (0..replica_count).flat_map(|index| (0..4).map(move |peer| (index, peer)));
        let inputs = (links.filter(|(index, peer)| index != peer))
            .map(|(index, peer)| (index.into(), Input::LinkReset(ValidatorIndex(peer))));
        Self {
            nodes: (0..replica_count).map(start_node).collect(),
            now,
            inputs: inputs.collect(),
            submission_count: 0,
            chain_hashes: HashMap::new(),
            recorded_steps: Vec::new(),
            records: Vec::new(),
        }
    }

    /// Returns the number of slots that some replica finalized.
    pub fn get_finalized_count(&self) -> usize {
        self.chain_hashes.len()
    }

    /// Performs `step`, then runs the replicas until they are idle. Panics on a fork.
    pub fn run_step(&mut self, step: Step) {
        self.recorded_steps.push(step.clone());
        match step {
            Step::Wait(duration_ms) => {
                self.now.monotonic_ms += u64::from(duration_ms);
                self.now.wall_ms += u64::from(duration_ms);
                (0..self.nodes.len()).for_each(|index| self.poll_node(index));
            }
            Step::Send {
                recipient_mask,
                message,
            } => {
                for index in (0..3).filter(|index| recipient_mask >> index & 1 == 1) {
                    self.deliver_message(BYZANTINE, index, message.clone());
                }
            }
            Step::Submit(transfer) if HashVerifier.verify_batch(&[], &[transfer.as_ref()]) => {
                self.submission_count += 1;
                let input = Input::Submit {
                    id: self.submission_count,
                    runs: delmora_mempool::Run::from_transfers(&[transfer]),
                    configuration: Configuration::clone(&NETWORK.genesis),
                };
                self.inputs.push_back((0, input));
            }
            Step::Submit(_) => {}
        }
        while let Some((index, input)) = self.inputs.pop_front() {
            self.nodes[index].replica.handle_input(self.now, input);
            self.poll_node(index);
        }
    }

    fn deliver_message(&mut self, sender: ValidatorIndex, index: usize, message: Message) {
        let Some(node) = self.nodes.get_mut(index) else {
            return;
        };
        for (_, result) in node
            .ingress
            .verify(vec![(sender, message)], node.replica.get_membership())
        {
            self.inputs
                .extend(result.map(|message| (index, Input::Message(sender, message))));
        }
    }

    fn poll_node(&mut self, index: usize) {
        let output = self.nodes[index].replica.poll_output(self.now);
        if index == 0 {
            self.records
                .extend(output.records.into_iter().map(|entry| entry.record));
        }
        self.inputs
            .extend(output.sync.map(|id| (index, Input::Synced(id))));
        for action in output.actions {
            match action {
                Action::Send {
                    recipients,
                    message,
                } => {
                    let sender = ValidatorIndex(index as u16);
                    for recipient in &recipients {
                        self.deliver_message(sender, recipient.to_usize(), message.clone());
                    }
                    if sender == BYZANTINE {
                        let recipient_mask = recipients.iter().map(|index| 1 << index.0).sum();
                        self.recorded_steps.push(Step::Send {
                            recipient_mask,
                            message,
                        });
                    }
                }
                Action::RunJob(job) => {
                    self.inputs
                        .push_back((index, Input::JobDone(job.compute_result())));
                }
                Action::Finalize { block, .. } => self.execute_block(index, block),
                _ => {}
            }
        }
    }

    fn execute_block(&mut self, index: usize, block: CertifiedBlock) {
        let finalized = self.nodes[index].ledger.append_block(block);
        let link = finalized.link;
        let expected = *self
            .chain_hashes
            .entry(link.slot)
            .or_insert(link.chain_hash);
        assert_eq!(link.chain_hash, expected, "fork in slot {}", link.slot);
        self.inputs.extend([
            (
                index,
                Input::Executed(
                    finalized.into(),
                    self.nodes[index].ledger.state.clone().into(),
                ),
            ),
            (index, Input::Archived(link.slot)),
        ]);
    }
}
