//! Structural rules for peer messages, and the signatures and coins that each message must prove.

use std::collections::BTreeSet;

use delmora_types::{
    AbsenceClaim, Assertion, Batch, Block, Coin, CommitCertificate, FinalizedBlock, Hash, Manifest,
    Signature, SignatureSet, Slot, ValidatorIndex, View, build_attestation_message,
    build_checkpoint_message, build_execution_message,
};

use super::cache::SignatureCache;
use super::rejection::Rejection;
use crate::agreement::rank_lock_view;
use crate::message::{
    BatchOffer, Certificate, Lock, MAX_BATCH_BYTES, MAX_BLOCK_BATCHES, Proposal, Route, Statement,
    SyncPayload, SyncRequest, Timeout, TimeoutCertificate, VoteKind, build_coin_message,
    build_proposal_message, build_timeout_message,
};
use crate::{Committee, Membership, Message, Mutation, Setup};

/// Slots and floors above this are malformed, which keeps slot arithmetic from overflowing.
const MAX_SLOT: Slot = Slot(1 << 62);

type Outcome = Result<(), Rejection>;

/// A signature that is not in the cache.
pub(super) struct Signed {
    pub cache_key: Hash,
    pub signer: ValidatorIndex,
    pub message_index: usize,
    pub signature: Signature,
}

/// The cryptographic checks that remain for one well-formed message.
#[derive(Default)]
pub(super) struct PendingChecks<'a> {
    pub messages: Vec<(Vec<u8>, &'a Committee)>,
    pub signatures: Vec<Signed>,
    pub coins: Vec<(Vec<u8>, Coin, &'a Committee)>,
}

pub(super) struct Validator<'a, 'b> {
    membership: &'a Membership,
    /// The validators of the part that is being checked.
    committee: &'a Committee,
    network_id: Hash,
    setup: &'b Setup,
    cache: &'b SignatureCache,
    checks: PendingChecks<'a>,
}

fn require_condition(condition: bool, reason: &'static str) -> Outcome {
    if condition {
        Ok(())
    } else {
        Err(Rejection::Malformed(reason))
    }
}

fn check_batch_size(batch: &Batch) -> Outcome {
    require_condition(
        batch.get_byte_size() <= MAX_BATCH_BYTES,
        "batch exceeds MAX_BATCH_BYTES",
    )
}

fn check_manifest(manifest: &Manifest) -> Outcome {
    require_condition(
        manifest.get_digests().len() <= MAX_BLOCK_BATCHES,
        "block exceeds MAX_BLOCK_BATCHES",
    )
}

impl<'a, 'b> Validator<'a, 'b> {
    pub fn new(membership: &'a Membership, setup: &'b Setup, cache: &'b SignatureCache) -> Self {
        Self {
            membership,
            committee: membership.get_current(),
            network_id: setup.genesis.get_network_id(),
            setup,
            cache,
            checks: PendingChecks::default(),
        }
    }

    pub fn validate_message(
        mut self,
        sender: ValidatorIndex,
        message: &Message,
    ) -> Result<PendingChecks<'a>, Rejection> {
        require_condition(sender != self.setup.index, "sender is the recipient")?;
        let slot = message
            .get_slot_and_view()
            .map_or(Slot(0), |(slot, _)| slot);
        require_condition(slot <= MAX_SLOT, "slot is out of range")?;
        match message {
            Message::CheckpointVote(vote) => self.select_committee(vote.slot)?,
            Message::Checkpoint(checkpoint) => self.select_committee(checkpoint.slot)?,
            Message::ExecutionVote(vote) => self.select_committee(vote.slot)?,
            Message::ExecutionCertificate(certificate) => {
                self.select_committee(certificate.slot)?
            }
            Message::BatchOffer(offer) => self.select_committee_of(offer.envelope.origin)?,
            Message::Attestation { .. } => self.select_committee_of(sender)?,
            _ => self.select_committee(slot)?,
        }
        match message {
            Message::Proposal(proposal) => self.check_proposal(sender, proposal),
            Message::Vote(vote) => {
                self.check_statement(&vote.statement)?;
                self.require_signature(
                    vote.statement.build_message(&self.network_id),
                    sender,
                    &vote.signature,
                )
            }
            Message::Certificate(certificate) => self.check_certificate(certificate),
            Message::Timeout(timeout) => self.check_timeout(sender, timeout),
            Message::TimeoutCertificate(certificate) => self.check_timeout_certificate(certificate),
            Message::CoinShare { view, .. } => {
                self.check_index(sender).and(self.check_coin_view(*view))
            }
            Message::Unverifiable(slot) => {
                require_condition(*slot <= MAX_SLOT, "slot is out of range")
            }
            Message::SupportedVersion(_) => Ok(()),
            Message::Records(records) => require_condition(
                records.len() <= 2,
                "a participant has at most two due actions",
            ),
            Message::Coin { slot, view, coin } => self.check_coin(*slot, *view, coin),
            Message::Decision(decision) => {
                let Statement {
                    slot, view, kind, ..
                } = decision.certificate.statement;
                let winner = self.committee.elect_winner(slot, view, &decision.coin);
                require_condition(
                    kind == VoteKind::Lock(winner),
                    "decision is not the winner's lock certificate",
                )?;
                self.check_coin(slot, view, &decision.coin)?;
                self.check_certificate(&decision.certificate)
            }
            Message::SyncReply(reply) => self.check_sync_payload(&reply.payload),
            Message::SyncRequest(request) => require_condition(
                (1..=SyncRequest::MAX_SLOT_COUNT).contains(&request.slot_count),
                "slot_count is out of range",
            ),
            Message::BatchOffer(offer) => self.check_offer(sender, offer),
            Message::Batch(batch) => self.check_batch(batch),
            Message::Manifest(manifest) => check_manifest(manifest),
            Message::Request { items, .. } => require_condition(
                items.len() <= MAX_BLOCK_BATCHES,
                "request exceeds MAX_BLOCK_BATCHES",
            ),
            Message::Status(status) => {
                require_condition(status.finalized <= MAX_SLOT, "slot is out of range")
            }
            Message::RejoinAnswer(answer) => {
                if let Some(watermark) = &answer.watermark {
                    let message = watermark.position.build_message(&self.network_id);
                    // Signatures are deterministic, and no configuration has the key of a joining validator.
                    if self.setup.signer.sign(&message) != watermark.signature {
                        return Err(Rejection::InvalidSignature);
                    }
                }
                answer
                    .highest_certificate
                    .iter()
                    .try_for_each(|certificate| self.check_commit_certificate(certificate))
            }
            Message::CheckpointVote(vote) => {
                let message =
                    build_checkpoint_message(&self.network_id, vote.slot, &vote.chain_hash);
                self.require_signature(message, sender, &vote.signature)
            }
            Message::Checkpoint(checkpoint) => {
                let max_faults = self.committee.get_max_faults();
                require_condition(
                    checkpoint.signatures.len() > max_faults,
                    "checkpoint has under f + 1 signers",
                )?;
                let message = build_checkpoint_message(
                    &self.network_id,
                    checkpoint.slot,
                    &checkpoint.chain_hash,
                );
                self.require_signatures(message, checkpoint.signatures.iter())
            }
            Message::ExecutionVote(vote) => {
                let message = build_execution_message(
                    &self.network_id,
                    vote.slot,
                    &vote.block_hash,
                    &vote.chain_hash,
                );
                self.require_signature(message, sender, &vote.signature)
            }
            Message::ExecutionCertificate(certificate) => {
                let max_faults = self.committee.get_max_faults();
                require_condition(
                    certificate.signatures.len() > max_faults,
                    "execution certificate has under f + 1 signers",
                )?;
                let message = build_execution_message(
                    &self.network_id,
                    certificate.slot,
                    &certificate.block_hash,
                    &certificate.chain_hash,
                );
                self.require_signatures(message, certificate.signatures.iter())
            }
            Message::AttestationRequest(Assertion::Absences(claims)) => require_condition(
                claims.len() <= AbsenceClaim::MAX_COUNT,
                "assertion exceeds AbsenceClaim::MAX_COUNT",
            ),
            Message::Attestation { digest, signature } => {
                let message = build_attestation_message(&self.network_id, digest);
                self.require_signature(message, sender, signature)
            }
            Message::AttestationRequest(Assertion::Outcomes { .. } | Assertion::Coverage(_))
            | Message::StateRequest { .. }
            | Message::Archived(_)
            | Message::ProofRequest { .. }
            | Message::Proofs(_)
            | Message::Watermark(_)
            | Message::Demand { .. }
            | Message::Liveness(_)
            | Message::RejoinRequest { .. } => Ok(()),
        }?;
        Ok(self.checks)
    }

    /// Checks an agreement message of a `slot` whose validators are unknown. An index never changes
    /// its key, so a known sender's signature on a proposal can still be checked.
    pub fn validate_unscheduled_message(
        mut self,
        sender: ValidatorIndex,
        slot: Slot,
        message: &Message,
    ) -> Result<PendingChecks<'a>, Rejection> {
        require_condition(sender != self.setup.index, "sender is the recipient")?;
        require_condition(slot <= MAX_SLOT, "slot is out of range")?;
        if let Message::Proposal(proposal) = message
            && self.select_committee_of(sender).is_ok()
        {
            self.check_proposal_signature(sender, proposal)?;
        }
        Ok(self.checks)
    }

    /// Checks what needs no chain hash. The requester checks the rest (R11, R12).
    fn check_sync_payload(&mut self, payload: &SyncPayload) -> Outcome {
        match payload {
            SyncPayload::CertifiedBlocks(blocks) => (blocks.iter()).try_for_each(|certified| {
                self.check_certified_block(&certified.block, &certified.certificate)
            }),
            SyncPayload::FinalizedBlocks(blocks) => blocks
                .iter()
                .try_for_each(|block| self.check_finalized_block(block)),
            SyncPayload::State(_, tip) => self.check_finalized_block(tip),
            _ => payload.check_hashes().map_err(Rejection::Malformed),
        }
    }

    fn check_certified_block(&mut self, block: &Block, certificate: &CommitCertificate) -> Outcome {
        require_condition(
            (block.get_header().slot, block.get_block_hash())
                == (certificate.slot, certificate.block_hash),
            "certificate is for another block",
        )?;
        self.check_commit_certificate(certificate)
    }

    fn select_committee(&mut self, slot: Slot) -> Outcome {
        self.committee = self.membership.get_committee(slot);
        self.membership
            .is_known(slot)
            .then_some(())
            .ok_or(Rejection::UnknownSigners)
    }

    fn select_committee_of(&mut self, signer: ValidatorIndex) -> Outcome {
        self.committee = self
            .membership
            .find_committee_of(signer)
            .ok_or(Rejection::UnknownSigners)?;
        Ok(())
    }

    /// Beyond the known slots it needs a quorum of the last known set, and a failure may be due to a
    /// later set. An index never changes its key, so an invalid signature is misbehavior there too.
    fn check_commit_certificate(&mut self, certificate: &CommitCertificate) -> Outcome {
        let selection = self.select_committee(certificate.slot);
        // Any view is accepted, because an unknown later version may have sampled views (C7).
        self.check_certificate_signers(&certificate.clone().into())
            .or_else(|rejection| selection.and(Err(rejection)))
    }

    fn check_finalized_block(&mut self, finalized: &FinalizedBlock) -> Outcome {
        let parameters = self.membership.get_current().get_parameters();
        if finalized.execution.is_some() && parameters.deduplication_window_ms.is_none() {
            return Err(Rejection::UnknownSigners);
        }
        require_condition(
            finalized.check_index_updates(parameters).is_ok(),
            "block does not match its index_hash",
        )?;
        self.check_certified_block(&finalized.block, &finalized.certificate)
    }

    fn check_index(&self, index: ValidatorIndex) -> Outcome {
        require_condition(
            self.committee.has_validator(index),
            "validator index is not in the configuration",
        )
    }

    fn require_signature(
        &mut self,
        message: Vec<u8>,
        signer: ValidatorIndex,
        signature: &Signature,
    ) -> Outcome {
        self.require_signatures(message, [(signer, signature)].into_iter())
    }

    fn require_signatures<'s>(
        &mut self,
        message: Vec<u8>,
        signatures: impl Iterator<Item = (ValidatorIndex, &'s Signature)>,
    ) -> Outcome {
        let (message_hash, message_index) =
            (Hash::compute(&[&message]), self.checks.messages.len());
        self.checks.messages.push((message, self.committee));
        for (signer, signature) in signatures {
            self.check_index(signer)?;
            let cache_key =
                Hash::compute(&[&message_hash.0, &signer.0.to_be_bytes(), &signature.0]);
            if !self.cache.contains(&cache_key) {
                self.checks.signatures.push(Signed {
                    cache_key,
                    signer,
                    message_index,
                    signature: *signature,
                });
            }
        }
        Ok(())
    }

    fn check_coin_view(&self, view: View) -> Outcome {
        require_condition(
            !self.committee.is_leader_view(view) && view != View::DECISION,
            "view is not a coin view",
        )
    }

    fn check_coin(&mut self, slot: Slot, view: View, coin: &Coin) -> Outcome {
        self.check_coin_view(view)?;
        self.checks.coins.push((
            build_coin_message(&self.network_id, slot, view),
            *coin,
            self.committee,
        ));
        Ok(())
    }

    /// Requires a coin exactly in a coin view, and returns the proposer that it elects.
    fn check_winner(
        &mut self,
        slot: Slot,
        view: View,
        coin: Option<&Coin>,
    ) -> Result<Option<ValidatorIndex>, Rejection> {
        match coin {
            Some(coin) => self.check_coin(slot, view, coin)?,
            None => require_condition(self.committee.is_leader_view(view), "coin is missing")?,
        }
        Ok(coin.map(|coin| self.committee.elect_winner(slot, view, coin)))
    }

    fn check_statement(&self, statement: &Statement) -> Outcome {
        let is_full_view = self.committee.is_full_view(statement.view);
        match statement.kind {
            VoteKind::Prepare(proposer) => {
                require_condition(
                    statement.view != View::DECISION,
                    "prepare vote for View::DECISION",
                )?;
                self.check_index(proposer)
            }
            VoteKind::Lock(proposer) => {
                require_condition(is_full_view, "lock vote outside a full view")?;
                self.check_index(proposer)
            }
            VoteKind::Commit => require_condition(!is_full_view, "commit vote in a full view"),
        }
    }

    fn check_quorum(&self, signer_count: usize) -> Outcome {
        require_condition(
            signer_count >= self.committee.get_quorum(),
            "certificate is short of a quorum",
        )
    }

    fn check_certificate(&mut self, certificate: &Certificate) -> Outcome {
        self.check_statement(&certificate.statement)?;
        self.check_certificate_signers(certificate)
    }

    fn check_certificate_signers(&mut self, certificate: &Certificate) -> Outcome {
        self.check_quorum(certificate.signatures.len())?;
        let message = certificate.statement.build_message(&self.network_id);
        self.require_signatures(message, certificate.signatures.iter())
    }

    /// V6: a lock of `slot`, from a view no later than `max_view`.
    fn check_lock(&mut self, slot: Slot, max_view: View, lock: Option<&Lock>) -> Outcome {
        let Some(lock) = lock else { return Ok(()) };
        let statement = lock.certificate.statement;
        require_condition(
            statement.slot == slot && statement.view <= max_view,
            "lock is for another slot or a later view",
        )?;
        let winner = self.check_winner(slot, statement.view, lock.coin.as_ref())?;
        require_condition(
            matches!(statement.kind, VoteKind::Prepare(proposer) if winner.unwrap_or(proposer) == proposer)
                || self.setup.config.is_mutated(Mutation::LockNonWinner),
            "lock is not the winner's prepare certificate",
        )?;
        self.check_certificate(&lock.certificate)
    }

    fn check_timeout(&mut self, sender: ValidatorIndex, timeout: &Timeout) -> Outcome {
        let (slot, view) = (timeout.slot, timeout.view);
        self.check_winner(slot, view, timeout.coin.as_ref())?;
        self.check_lock(slot, view, timeout.lock.as_ref())?;
        let message = build_timeout_message(&self.network_id, slot, view, timeout.get_lock_view());
        self.require_signature(message, sender, &timeout.signature)
    }

    fn check_timeout_certificate(&mut self, certificate: &TimeoutCertificate) -> Outcome {
        let TimeoutCertificate {
            slot,
            view,
            ref groups,
            ref lock,
            ref coins,
        } = *certificate;
        let coin_count = view
            .0
            .saturating_sub(self.committee.get_parameters().backup_views);
        require_condition(
            coins.len() == coin_count as usize,
            "timeout certificate lacks one coin per coin view",
        )?;
        for (coin_view, coin) in self.committee.iter_coin_views(view).zip(coins) {
            self.check_coin(slot, coin_view, coin)?;
        }
        let mut signers = BTreeSet::new();
        for (lock_view, signatures) in groups {
            let is_disjoint = signatures.iter().all(|(signer, _)| signers.insert(signer));
            require_condition(
                is_disjoint && !SignatureSet::is_empty(signatures),
                "signer groups overlap or are empty",
            )?;
            let message = build_timeout_message(&self.network_id, slot, view, *lock_view);
            self.require_signatures(message, signatures.iter())?;
        }
        self.check_quorum(signers.len())?;
        let highest_rank = groups
            .iter()
            .map(|(lock_view, _)| rank_lock_view(&self.setup.config, *lock_view))
            .max();
        let lock_rank = rank_lock_view(&self.setup.config, lock.as_ref().map(Lock::get_view));
        require_condition(
            highest_rank == Some(lock_rank),
            "lock is not the highest reported one",
        )?;
        self.check_lock(slot, view, lock.as_ref())
    }

    /// V2.
    fn check_proposal(&mut self, sender: ValidatorIndex, proposal: &Proposal) -> Outcome {
        let (slot, view, manifest) = (proposal.get_slot(), proposal.get_view(), &proposal.manifest);
        check_manifest(manifest)?;
        require_condition(
            self.committee.is_coin_view_proposer(slot, view, sender),
            "proposer is not in the view's sample",
        )?;
        if let Some(justification) = &proposal.justification {
            require_condition(
                justification.slot == slot,
                "justification is for another slot",
            )?;
            self.check_timeout_certificate(justification)?;
        }
        match proposal
            .get_lock()
            .filter(|_| !self.setup.config.is_mutated(Mutation::IgnoreHighestLock))
        {
            Some(lock) => require_condition(
                lock.get_block_hash() == manifest.get_block_hash(),
                "block is not the highest lock's",
            )?,
            None => require_condition(
                manifest.get_header().proposer == sender,
                "header names another proposer",
            )?,
        }
        self.check_proposal_signature(sender, proposal)
    }

    fn check_proposal_signature(&mut self, sender: ValidatorIndex, proposal: &Proposal) -> Outcome {
        self.require_signature(
            build_proposal_message(&self.network_id, proposal.get_view(), &proposal.manifest),
            sender,
            &proposal.signature,
        )
    }

    /// Release 0.4.0 cannot decode a marker, and would ban the validator that relays one. So none is
    /// taken until version 4 is scheduled. A validator that is behind fetches the batch later.
    fn check_batch(&self, batch: &Batch) -> Outcome {
        check_batch_size(batch)?;
        let latest = (self.membership.get_window().last()).expect("a window has a configuration");
        match latest.get_rules().has_permanent_ids()
            || batch.iter().all(|transfer| latest.can_decode(transfer))
        {
            true => Ok(()),
            false => Err(Rejection::UnknownType),
        }
    }

    /// A relay verifies the envelope before it forwards, so a forged one is its deliverer's fault.
    fn check_offer(&mut self, sender: ValidatorIndex, offer: &BatchOffer) -> Outcome {
        let BatchOffer {
            route,
            envelope,
            batch,
            ..
        } = offer;
        self.check_batch(batch)?;
        self.check_index(envelope.origin)?;
        require_condition(envelope.target <= MAX_SLOT, "slot is out of range")?;
        require_condition(
            matches!(route, Route::Final | Route::Reply) || envelope.origin == sender,
            "only the origin may ask for relaying",
        )?;
        self.require_signature(
            envelope.build_message(&self.network_id, batch),
            envelope.origin,
            &envelope.signature,
        )
    }
}
