//! What a change of the configuration does to the components (G3, G5, G6).

use delmora_types::governance::{GovernanceRecord, ProvedConfiguration, TrustedConfiguration};
use delmora_types::{Configuration, Slot, ValidatorIndex};

use super::Replica;
use crate::coin_shares::CoinShares;
use crate::job::{Task, VerifiedProofs};
use crate::message::SyncContent;
use crate::{Action, Membership, Message, Mutation, Retirement, Role, StopReason};

impl Replica {
    /// The driver passes it to the ingress, and links with its peers, before it performs an output.
    pub fn get_membership(&self) -> &Membership {
        &self.context.membership
    }

    /// Stores the proofs that a job has verified, and has the rest of their reply verified.
    pub(super) fn handle_verified_proofs(
        &mut self,
        sender: ValidatorIndex,
        mut result: VerifiedProofs,
    ) {
        (self.proof_chain).finish_job(&self.context, &mut self.outbox, sender, &result);
        self.truncate_at_contradiction(&mut result);
        for ProvedConfiguration {
            proof,
            configuration,
        } in &result.proved
        {
            let number = configuration.get_number();
            (self.outbox).emit_action(Action::StoreProof(number, proof.clone().into()));
        }
        self.add_proofs(result.proved);
        self.apply_membership();
        (self.proof_chain).start_job(&self.context, &mut self.outbox, sender, result.unverified);
    }

    /// Adds those of `proved` that are new.
    pub(super) fn add_proofs(&mut self, mut proved: Vec<ProvedConfiguration>) {
        let chain = &mut self.proof_chain.proofs;
        let next_number = chain.len() as u64 + 1;
        proved.retain(|proved| proved.configuration.get_number() >= next_number);
        if (proved.first()).is_some_and(|first| first.configuration.get_number() == next_number) {
            let configurations = proved.iter().map(|proved| proved.configuration.clone());
            self.context.membership.add_proved(configurations);
            chain.extend(proved.into_iter().map(|proved| proved.proof));
        }
    }

    /// G6: removes the first proof of `result` that the finalized chain contradicts, and all later ones.
    fn truncate_at_contradiction(&mut self, result: &mut VerifiedProofs) {
        let state = &self.context.chain.state;
        if let Some(index) = (result.proved.iter()).position(|proved| {
            state.contradicts_proof(proved.configuration.get_number(), &proved.proof)
        }) {
            let number = result.proved[index].configuration.get_number();
            self.proof_chain.contradicted_number = Some(number);
            self.proof_chain.has_seen_other_chain = true;
            result.proved.truncate(index);
            result.unverified.clear();
        }
    }

    /// G6: like [`Self::truncate_at_contradiction`], for the proofs that were added ahead of the chain.
    pub(super) fn discard_contradicted_proofs(&mut self) {
        let (context, proofs) = (&mut self.context, &mut self.proof_chain.proofs);
        let state = &context.chain.state;
        let Some(index) = (proofs.iter().zip(1..))
            .position(|(proof, number)| state.contradicts_proof(number, proof))
        else {
            return;
        };
        let mut latest = Configuration::clone(&context.genesis);
        let configurations = proofs[..index].iter().map_while(|proof| {
            latest = proof.build_configuration(&latest).ok()?;
            Some(latest.clone())
        });
        context.membership.set_proved(configurations);
        proofs.truncate(latest.get_number() as usize);
        self.proof_chain.has_seen_other_chain = true;
    }

    /// See [`crate::Report::contradicted_configuration`].
    pub(super) fn get_contradicted_configuration(&self) -> Option<u64> {
        let number = self.proof_chain.contradicted_number?;
        let mut statuses = self.context.peers.iter_statuses();
        (number > self.proof_chain.proofs.len() as u64
            && statuses.any(|(_, status)| status.proof_count >= number))
        .then_some(number)
    }

    /// Call it after each update of the membership.
    pub(super) fn apply_membership(&mut self) {
        let context = &mut self.context;
        let previous = self.applied_membership.replace(context.membership.clone());
        if (previous.as_ref()).is_some_and(|previous| previous.is_same_roster(&context.membership))
        {
            return;
        }
        context.committee = context.membership.get_current().clone();
        context.coin_shares = CoinShares::recover(context);
        context.peers.set_membership(&context.membership);
        self.store.pool.apply_membership(context);
        self.verification.apply_membership();
        self.relay.apply_membership(context);
        self.detector.apply_membership(context);
        self.server.apply_membership(context);
        self.mark_all_slots_dirty();
        if let Some(previous) = previous {
            self.recover_dropped_messages(&previous);
        }
        if let Some(reason) = self.find_stop_reason() {
            self.stop_replica(reason);
        }
    }

    /// R5: a peer that was not active got no messages, and its own were dropped. Under another set,
    /// false statuses may have made this validator skip slots that are still open.
    fn recover_dropped_messages(&mut self, previous: &Membership) {
        if self
            .context
            .config
            .is_mutated(Mutation::SkipResetOnRoleChange)
        {
            return;
        }
        let has_set_changed = previous.get_current().get_coin_public_key()
            != self.context.committee.get_coin_public_key();
        let was_awaiting_trust = (self.trusted_configuration)
            .is_some_and(|trusted| previous.get_current().get_number() < trusted.number);
        // The peers know of no loss. Their state above the window is dropped again, and then recorded.
        let last = Slot(u64::MAX);
        for peer in self.context.get_all_peers() {
            if previous.get_role(peer) != Some(Role::Active) || was_awaiting_trust {
                self.reset_peer(peer, last);
            } else if has_set_changed {
                (self.state_exchange).exchange_state(&self.context, &mut self.outbox, peer, last);
            }
        }
    }

    fn find_stop_reason(&self) -> Option<StopReason> {
        let context = &self.context;
        let (own_index, own_key) = (context.own_index, context.secret_key.get_public_key());
        let next = context.get_committee(context.chain.get_finalized().next());
        let mut peers = context.membership.iter_peers().map(|(peer, _)| peer);
        if let Some(index) = context.membership.find_false_bootstrap_peer() {
            Some(StopReason::FalseBootstrapPeer(index))
        } else if let Some(number) = self.find_contradicted_trust() {
            Some(StopReason::UntrustedConfiguration(number))
        } else if peers.any(|peer| {
            peer.index >= own_index && (peer.index == own_index) != (peer.public_key == own_key)
        }) {
            Some(StopReason::WrongIndex(own_index))
        } else {
            (!next.is_supported()).then(|| StopReason::UnsupportedVersion {
                version: next.get_protocol_version(),
                slot: next.get_first_slot(),
            })
        }
    }

    /// Returns whether the newest set that lists the own key gives it another index. Call it only
    /// once caught up: a key that was removed and added again syncs past its earlier index.
    pub(super) fn has_other_index(&self) -> bool {
        let context = &self.context;
        if context.committee.has_validator(context.own_index)
            || context.is_participant(context.own_index)
        {
            return false;
        }
        let own_key = context.secret_key.get_public_key();
        let governance = context.chain.state.get_governance();
        let participants = (governance.get_validator_change().into_iter())
            .flat_map(|change| change.get_participants())
            .map(|participant| (participant.index, participant.public_key));
        let validators = (governance.get_latest().get_validators().iter())
            .map(|validator| (validator.index, validator.public_key));
        (participants.chain(validators))
            .find(|(_, key)| *key == own_key)
            .is_some_and(|(index, _)| index != context.own_index)
    }

    /// Returns the number of `trusted_configuration` if the genesis or its proof has another hash.
    fn find_contradicted_trust(&self) -> Option<u64> {
        let TrustedConfiguration { number, hash } = self.trusted_configuration?;
        let proved = (self.proof_chain.proofs.iter())
            .map(|proof| proof.commitment.summary.configuration_hash);
        let mut hashes = std::iter::once(self.context.network_id).chain(proved);
        (hashes.nth(number as usize)? != hash).then_some(number)
    }

    /// See [`crate::Report::awaited_configuration`].
    pub(super) fn get_awaited_configuration(&self) -> Option<u64> {
        let number = self.trusted_configuration?.number;
        (self.context.committee.get_number() < number
            && !(self.context.config).is_mutated(Mutation::SkipTrustedConfiguration))
        .then_some(number)
    }

    /// G5, G7: returns whether the role of `sender` permits `message`.
    pub(super) fn is_permitted(&self, sender: ValidatorIndex, message: &Message) -> bool {
        match (self.context.membership.get_role(sender), message) {
            (Some(_), Message::Status(_) | Message::ProofRequest { .. } | Message::Proofs(_)) => {
                true
            }
            _ if self.get_awaited_configuration().is_some() => false,
            (Some(Role::Active), _) | (Some(_), Message::SyncReply(_)) => true,
            (Some(Role::Retired { last_readable }), Message::SyncRequest(request)) => {
                request.last <= last_readable
                    && !matches!(
                        request.content,
                        SyncContent::State
                            | SyncContent::Totals { .. }
                            | SyncContent::PermanentRecords
                    )
            }
            _ => false,
        }
    }

    /// G4: checks the records of a participant, one message at a time, before it seals them.
    pub(super) fn handle_records(
        &mut self,
        sender: ValidatorIndex,
        records: Vec<GovernanceRecord>,
    ) {
        let context = &self.context;
        if context.is_participant(sender) && self.origin.records.start_check(sender) {
            context.start_job(
                &mut self.outbox,
                Task::CheckRecords {
                    state: context.chain.state.clone(),
                    sender,
                    records,
                },
            );
        }
    }

    /// G5.
    pub(super) fn get_retirement(&self) -> Option<Retirement> {
        let (context, current) = (&self.context, &self.context.committee);
        if !context.membership.has_retired(context.own_index) {
            return None;
        }
        let statuses = current
            .iter_validators()
            .filter(|peer| self.verified_successors.contains(peer))
            .filter_map(|peer| context.peers.get_status(peer));
        let successors = statuses.filter(|status| {
            status.finalized.next() >= current.get_first_slot()
                && status.is_active()
                && status.has_all_history
                && status.proof_count >= current.get_number()
        });
        let is_replaced = successors.count() >= current.get_quorum()
            || context.config.is_mutated(Mutation::RetireAtOnce);
        let has_transfers = self.origin.get_pending_bytes() > 0
            && context.membership.get_role(context.own_index) == Some(Role::Active);
        Some(if is_replaced && !has_transfers {
            Retirement::Complete
        } else {
            Retirement::HandingOver
        })
    }
}
