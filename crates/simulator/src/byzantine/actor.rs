//! The interface between a mock and its validator.

use delmora_core::message::{
    BatchOffer, Envelope, Proposal, Route, Statement, Timeout, TimeoutCertificate, Vote,
    build_proposal_message, build_timeout_message,
};
use delmora_core::{Committee, Message};
use delmora_types::{
    Batch, CoinSecretShare, CoinShare, Hash, Header, LeaderSchedule, Manifest, Signature, Signer,
    Slot, Transfer, TransferBody, ValidatorIndex,
};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::chain::Chain;
use crate::crypto::Keyring;
use crate::{Scenario, ValidatorSet};

/// A mock's hooks. What one mock sends passes through the validator's later mocks.
pub(crate) trait Behavior {
    /// Replaces a message of the core.
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        actor.send(recipients, message);
    }

    fn observe_message(
        &mut self,
        _actor: &mut Actor<'_>,
        _sender: ValidatorIndex,
        _message: &Message,
    ) {
    }

    fn handle_step(&mut self, _actor: &mut Actor<'_>) {}
}

/// What a mock knows and can do.
pub(crate) struct Actor<'a> {
    pub index: ValidatorIndex,
    pub peers: ValidatorSet,
    pub honest_validators: ValidatorSet,
    pub scenario: &'a Scenario,
    /// For the transfers of a colluding member.
    pub keyring: &'a Keyring,
    pub committee: &'a Committee,
    pub signer: &'a dyn Signer,
    pub random: &'a mut SmallRng,
    pub now_ms: u64,
    /// The highest finalized slot in the network.
    pub tip: Slot,
    pub chain: &'a Chain,
    /// The leaders of the window after `tip`.
    pub leaders: &'a LeaderSchedule,
    /// Validly signed transfers that clients submitted recently.
    pub known_transfers: &'a [Transfer],
    /// The transfers that each origin has accepted. A mock reads only those of Byzantine ones.
    pub accepted_transfers: &'a [Vec<Transfer>],
    pub resigned_transfers: &'a [Transfer],
    pub sends: Vec<(ValidatorSet, Message)>,
}

impl Actor<'_> {
    pub(super) fn send(&mut self, recipients: ValidatorSet, message: Message) {
        self.sends.push((recipients - self.index.into(), message));
    }

    pub(super) fn broadcast(&mut self, message: Message) {
        self.send(self.peers, message);
    }

    pub(super) fn get_network_id(&self) -> Hash {
        self.committee.get_network_id()
    }

    pub(super) fn sign_vote(&self, statement: Statement) -> Message {
        Message::Vote(Vote {
            statement,
            signature: self
                .signer
                .sign(&statement.build_message(&self.get_network_id())),
        })
    }

    /// Replaces the signature of `timeout`.
    pub(super) fn sign_timeout(&self, timeout: Timeout) -> Message {
        let message = build_timeout_message(
            &self.get_network_id(),
            timeout.slot,
            timeout.view,
            timeout.get_lock_view(),
        );
        Message::Timeout(Timeout {
            signature: self.signer.sign(&message),
            ..timeout
        })
    }

    /// Signs a proposal of an own block with the slot, timestamp and anchor of `header`.
    pub(super) fn sign_proposal(
        &self,
        header: &Header,
        digests: Vec<Hash>,
        justification: Option<TimeoutCertificate>,
    ) -> Message {
        let manifest = Manifest::new(
            header.slot,
            self.index,
            header.timestamp_ms,
            header.anchor,
            digests,
        )
        .expect("digests are distinct");
        let mut proposal = Proposal {
            manifest,
            justification,
            signature: Signature([0; 64]),
        };
        proposal.signature = self.signer.sign(&build_proposal_message(
            &self.get_network_id(),
            proposal.get_view(),
            &proposal.manifest,
        ));
        Message::Proposal(proposal.into())
    }

    pub(super) fn sign_offer(&self, route: Route, target: Slot, batch: Batch) -> Message {
        let envelope = Envelope::sign(
            self.signer,
            &self.get_network_id(),
            self.index,
            target,
            false,
            &batch,
        );
        Message::BatchOffer(BatchOffer {
            is_closing: true,
            route,
            envelope,
            batch,
        })
    }

    /// Returns a batch of `transfer_count` replayed transfers, or `None` before the first submission.
    pub(super) fn sample_batch(&mut self, transfer_count: usize) -> Option<Batch> {
        let transfers: Option<Vec<_>> = (0..transfer_count)
            .map(|_| self.known_transfers.choose(self.random).cloned())
            .collect();
        Batch::from_transfers(&transfers?).ok()
    }

    /// Returns a well-formed share that fits no coin. A joining validator has no share of the genesis.
    pub(super) fn forge_coin_share(&self, message: &[u8]) -> CoinShare {
        let share = CoinSecretShare::try_from(Hash([1; 32])).expect("the scalar is in range");
        self.signer.sign_with_share(&share, message)
    }

    /// Returns a batch with a forged transfer.
    pub(super) fn forge_batch(&mut self) -> Batch {
        let body = TransferBody {
            id: self.random.random(),
            currency: "EUR".to_owned(),
            ..Default::default()
        };
        let transfer = body
            .with_signature(Signature([1; 64]))
            .expect("the body is well formed");
        Batch::from_transfers(&[transfer]).expect("the batch is not empty")
    }
}
