//! The bodies of the endpoints of settlement, and the proofs of accounts.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::error::ensure;
use crate::settlement::{Account, Cycle, SettlementState, SettlementTerms};
use crate::{
    ChainSnapshot, ChainState, Genesis, Hash, Result, Sibling, Slot, SlotProof, StatementHead,
    StatementTree,
};

/// What one validator states about settlement. Nothing in it is proved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct SettlementStatus {
    /// The slot that the other fields reflect.
    pub finalized_slot: Slot,
    /// The governed terms.
    pub terms: SettlementTerms,
    /// The `number` that the agent's next record must have.
    pub next_record_number: u64,
    /// The latest cycles, oldest first. The last one is open.
    pub cycles: Vec<Cycle>,
}

impl SettlementStatus {
    /// Returns the status of `settlement`, the state after `finalized_slot`.
    pub fn new(finalized_slot: Slot, settlement: &SettlementState) -> Self {
        Self {
            finalized_slot,
            terms: settlement.get_terms(),
            next_record_number: settlement.get_record_count() + 1,
            cycles: settlement.get_cycles().to_vec(),
        }
    }
}

fn check_root(root: Hash, slot_proof: &SlotProof) -> Result<()> {
    ensure!(
        (slot_proof.get_commitment()).is_some_and(|proved| proved.summary.statements_root == root),
        "account",
        "slot {} does not have the statements_root {root}; an account is altered or omitted",
        slot_proof.header.slot
    );
    Ok(())
}

/// One member's account after one slot. It shows nothing of another member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct AccountProof {
    /// The caps and totals.
    pub account: Account,
    /// The member's statement head.
    pub head: StatementHead,
    /// The path from `head` to `statements_root`. Its first sibling is the hash of `account`.
    pub path: Vec<Sibling>,
    /// The proof of the slot.
    #[schema(value_type = SlotProof)]
    pub slot_proof: Arc<SlotProof>,
}

impl AccountProof {
    /// Verifies everything but the signatures of `slot_proof`.
    pub fn verify_inclusion(&self) -> Result<()> {
        self.account.validate_shape()?;
        ensure!(
            self.path.first() == Some(&Sibling::Right(self.account.compute_hash())),
            "account",
            "its hash is not the first sibling of path"
        );
        let root = self.head.compute_root(self.account.member, &self.path);
        check_root(root, &self.slot_proof)
    }
}

/// Every member's account after one slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AllAccountsProof {
    /// In ascending order of member, each with its statement head.
    pub accounts: Vec<(Account, StatementHead)>,
    /// The seed of the slot's salts.
    pub salt_seed: Option<Hash>,
    /// The proof of the slot.
    pub slot_proof: Arc<SlotProof>,
}

impl AllAccountsProof {
    /// Returns `None` unless `state`, whose slot has `slot_proof`, has accounts.
    pub fn new(state: &ChainState, slot_proof: Arc<SlotProof>) -> Option<Self> {
        let statements = state.get_statements();
        let heads = statements.get_heads().iter().map(|(_, head)| *head);
        Some(Self {
            accounts: state.get_settlement()?.iter_accounts().zip(heads).collect(),
            salt_seed: statements.get_salt_seed(),
            slot_proof,
        })
    }

    /// Verifies everything but the signatures of `slot_proof`. No account is then omitted.
    pub fn verify_inclusion(&self) -> Result<()> {
        (self.accounts.iter()).try_for_each(|(account, _)| account.validate_shape())?;
        let hash_account = |(account, head): &(Account, StatementHead)| {
            ((account.member, *head), account.compute_hash())
        };
        let (heads, hashes) = self.accounts.iter().map(hash_account).unzip();
        let tree = StatementTree::with_accounts(heads, self.salt_seed, Arc::new(hashes));
        check_root(tree.compute_root(), &self.slot_proof)
    }
}

/// The whole state after one slot, apart from the index, with that slot's proof.
#[derive(Clone, Debug)]
pub struct ProvedState {
    /// The state.
    pub state: ChainState,
    /// The proof of its slot.
    pub slot_proof: Arc<SlotProof>,
}

/// The decoded body of `GET /v1/settlement/state`, of which nothing is verified.
pub struct ReceivedState {
    /// The proof of the state's slot.
    pub slot_proof: Arc<SlotProof>,
    snapshot: ChainSnapshot,
}

impl ReceivedState {
    /// Decodes a slot proof, then the snapshot of the state after that slot.
    pub fn decode_body(bytes: &[u8]) -> Result<Self> {
        let (slot_proof, snapshot) = crate::codec::decode_value("state", bytes)?;
        Ok(Self {
            slot_proof,
            snapshot,
        })
    }

    /// Requires that `slot_proof`, whose signatures the caller has verified, commits to the state.
    pub fn restore_state(self, genesis: &Genesis) -> Result<ProvedState> {
        let Self {
            slot_proof,
            snapshot,
        } = self;
        let commitment = slot_proof.get_commitment().ok_or_else(|| {
            crate::Error::reject_field("slot_proof", "protocol version 1 commits to no state")
        })?;
        let state =
            ChainState::from_received_snapshot(genesis, &snapshot, &slot_proof.header, commitment)?;
        Ok(ProvedState { state, slot_proof })
    }
}
