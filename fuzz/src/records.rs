//! A chain whose validators, settlement agent and members sign whatever the fuzzer chooses.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_execution::MemoryLedger;
use delmora_types::governance::{Change, GovernanceRecord, Operation};
use delmora_types::settlement::{AgentAction, AgentRecord};
use delmora_types::*;

use crate::fixtures::{NETWORK, build_body, sign_with_validators};

static AGENT_KEY: LazyLock<SecretKey> = LazyLock::new(|| SecretKey::from_seed([7; 32]));

/// The content of one block.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// A quorum approves it.
    Change(Vec<Operation>),
    /// The agent signs it.
    Agent(AgentAction),
    /// Payments of `(id, whether member 0 pays, amount_minor, currency)`.
    Pay(Vec<(u8, bool, u64, [u8; 3])>),
    /// A record with the fuzzer's own signatures.
    Record(GovernanceRecord),
    /// This many empty blocks.
    Wait(u8),
}

/// The ledger after the steps so far.
pub struct Chain {
    /// Its state and index.
    pub ledger: MemoryLedger,
}

impl Chain {
    /// Returns a chain whose first block has appointed the agent.
    pub fn with_agent() -> Self {
        let ledger = MemoryLedger::new(&NETWORK.genesis);
        let (mut chain, public_key) = (Self { ledger }, AGENT_KEY.get_public_key());
        chain.run_step(Step::Change(vec![Operation::SetSettlementAgent {
            public_key,
        }]));
        assert!(chain.ledger.state.get_settlement().is_some());
        chain
    }

    /// Signs the content of `step`, and executes it even if admission would refuse it.
    pub fn run_step(&mut self, step: Step) {
        let (state, network_id) = (&self.ledger.state, NETWORK.genesis.get_network_id());
        let expires_at_ms = state.get_next_start_ms() + 10_000;
        let record = match step {
            Step::Change(operations) => {
                let number = state.get_governance().get_change_count() + 1;
                let change =
                    Change::new(state.get_configuration(), number, operations, expires_at_ms);
                let message = change.build_approval_message(&network_id);
                let approvals = sign_with_validators(&message, &[0, 1, 2]);
                GovernanceRecord::Change { change, approvals }
            }
            Step::Agent(action) => {
                let record = AgentRecord {
                    number: state.get_settlement().unwrap().get_record_count() + 1,
                    expires_at_ms,
                    action,
                };
                GovernanceRecord::sign_agent_record(&network_id, &AGENT_KEY, record)
            }
            Step::Record(record) => record,
            Step::Pay(payments) => return self.append_payments(payments, expires_at_ms),
            Step::Wait(count) => return (0..count % 70).for_each(|_| self.append_block(None)),
        };
        // A validator's admission must not panic either.
        let _ = state.check_record(&record);
        // Peers refuse a batch that does not decode, such as one over the size limit.
        self.append_block(Batch::decode(record.to_batch().as_bytes().to_vec().into()).ok());
    }

    fn append_payments(&mut self, payments: Vec<(u8, bool, u64, [u8; 3])>, expires_at_ms: u64) {
        let build_transfer =
            |(id, is_first_debtor, amount_minor, currency): (u8, bool, _, [u8; 3])| {
                let body = TransferBody {
                    debtor_member: MemberId((!is_first_debtor).into()),
                    creditor_member: MemberId(is_first_debtor.into()),
                    amount_minor,
                    currency: String::from_utf8(currency.into()).ok()?,
                    expires_at_ms,
                    ..build_body(id.into())
                };
                // Execution relies on the voters for signatures.
                body.with_signature(Signature([0; 64])).ok()
            };
        let transfers = Vec::from_iter(payments.into_iter().filter_map(build_transfer));
        let previous = self.list_net_debits();
        self.append_block(Batch::from_transfers(&transfers).ok());
        for ((before, _), (after, cap)) in previous.into_iter().zip(self.list_net_debits()) {
            assert!(
                after <= before.max(cap),
                "{before} became {after}, over {cap}"
            );
        }
    }

    /// Returns the net debit and the cap of each member and currency, if caps are enforced.
    fn list_net_debits(&self) -> Vec<(i128, i128)> {
        let accounts = self.ledger.state.get_settlement().unwrap().iter_accounts();
        let mut debits = Vec::new();
        for account in accounts.filter(|account| account.are_caps_enforced) {
            debits.extend(account.currencies.iter().map(|book| {
                let net_debit_minor = book.compute_net_debit_minor(&account.cycles);
                (net_debit_minor, book.cap_minor.into())
            }));
        }
        debits
    }

    fn append_block(&mut self, batch: Option<Batch>) {
        let (parent, batches) = (self.ledger.state.clone(), Vec::from_iter(batch));
        let slot = parent.get_link().slot.next();
        let manifest = Manifest::new(
            slot,
            ValidatorIndex(0),
            parent.get_next_start_ms(),
            parent.get_links()[0].chain_hash,
            batches.iter().map(Batch::get_digest).collect(),
        );
        let block = Block::new(manifest.unwrap(), batches).unwrap();
        let certificate = CommitCertificate {
            slot,
            view: View(0),
            block_hash: block.get_block_hash(),
            signatures: SignatureSet::default(),
        };
        let finalized = (self.ledger).append_block(CertifiedBlock { block, certificate });
        let state = &self.ledger.state;
        assert_eq!(&parent.replay_block(&finalized).unwrap().state, state);
        let snapshot = borsh::from_slice(&borsh::to_vec(&state.to_snapshot()).unwrap()).unwrap();
        let restored = ChainState::from_snapshot(&NETWORK.genesis, snapshot).unwrap();
        assert_eq!(&restored, state);
    }
}
