//! Everything that honest validators signed, and the safety properties that follow from it.

use std::collections::{BTreeMap, BTreeSet};

use delmora_core::message::{Statement, VoteKind};
use delmora_core::{Message, Record};
use delmora_types::{Hash, SignatureSet, Slot, ValidatorIndex, View};

use crate::chain::Chain;
use crate::crypto::Keyring;
use crate::violation::require;
use crate::{Scenario, ValidatorSet, Verdict};

/// What a validator may sign once per slot and view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Proposal,
    Vote(VoteKind),
    Timeout,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Content {
    Block(Hash),
    LockView(Option<View>),
}

#[derive(Default)]
struct SlotHistory {
    /// Signatures that reached their signer's disk, and proposals that were sent under a reservation.
    signatures: BTreeMap<(ValidatorIndex, View, Kind), Content>,
    /// Reservations (V7) that reached their leader's disk.
    reservations: BTreeSet<(ValidatorIndex, View)>,
    timed_out_views: BTreeMap<ValidatorIndex, View>,
    voters: BTreeMap<(View, VoteKind, Hash), ValidatorSet>,
    prepared_blocks: BTreeSet<(View, Hash)>,
    /// The voters of each commit vote in a leader or sampled view, and of each lock vote for a coin's winner.
    lock_holders: BTreeMap<(View, Hash), ValidatorSet>,
    /// Decisions and commit certificates that exist.
    decisions: BTreeSet<(View, Hash)>,
    winners: BTreeMap<View, ValidatorIndex>,
    /// Coin views in which an honest validator released its share.
    revealed_views: BTreeSet<View>,
    view_starts: BTreeMap<View, ViewStart>,
}

#[derive(Clone, Copy, Default)]
struct SignerHistory {
    highest_signed: Slot,
    /// A disk loss may have erased the records and blocks through this slot.
    forgotten_through: Option<Slot>,
    /// R6.4: a validator that has not detected its loss may contradict what it forgot.
    is_loss_undetected: bool,
    /// R6.4: the slot of this signer's latest override, and the time of that override.
    floor_override: Option<(Slot, u64)>,
}

pub(crate) struct SigningHistory {
    pub byzantine: ValidatorSet,
    backup_views: u32,
    signers: Vec<SignerHistory>,
    slots: BTreeMap<Slot, SlotHistory>,
    pruned_through: Slot,
}

fn describe_signature(message: &Message) -> Option<(Kind, Content)> {
    match message {
        Message::Proposal(proposal) => Some((
            Kind::Proposal,
            Content::Block(proposal.manifest.get_block_hash()),
        )),
        Message::Vote(vote) => Some(describe_vote(&vote.statement)),
        Message::Timeout(timeout) => {
            Some((Kind::Timeout, Content::LockView(timeout.get_lock_view())))
        }
        _ => None,
    }
}

fn describe_vote(statement: &Statement) -> (Kind, Content) {
    (
        Kind::Vote(statement.kind),
        Content::Block(statement.block_hash),
    )
}

impl SigningHistory {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            byzantine: scenario.get_byzantine_validators(),
            backup_views: scenario.parameters.backup_views,
            signers: vec![SignerHistory::default(); scenario.validator_count],
            slots: BTreeMap::new(),
            pruned_through: Slot(0),
        }
    }

    pub fn get_highest_signed(&self, validator: ValidatorIndex) -> Slot {
        self.signers[validator.to_usize()].highest_signed
    }

    pub fn get_forgotten_through(&self, validator: ValidatorIndex) -> Slot {
        self.signers[validator.to_usize()]
            .forgotten_through
            .unwrap_or_default()
    }

    pub fn has_lost_disk(&self, validator: ValidatorIndex) -> bool {
        self.signers[validator.to_usize()]
            .forgotten_through
            .is_some()
    }

    pub fn has_detected_loss(&self, validator: ValidatorIndex) -> bool {
        !self.signers[validator.to_usize()].is_loss_undetected
    }

    /// Returns whether no disk loss can have affected what `validator` stored for `slot`.
    pub fn is_intact(&self, validator: ValidatorIndex, slot: Slot) -> bool {
        slot > self.get_forgotten_through(validator)
    }

    pub fn record_disk_loss(&mut self, validator: ValidatorIndex, tip: Slot) {
        let signer = &mut self.signers[validator.to_usize()];
        (signer.forgotten_through, signer.is_loss_undetected) =
            (Some(signer.highest_signed.max(tip)), true);
    }

    pub fn record_override(&mut self, validator: ValidatorIndex, slot: Slot, now_ms: u64) {
        self.signers[validator.to_usize()].floor_override = Some((slot, now_ms));
    }

    pub fn prune(&mut self, through: Slot) {
        if through > self.pruned_through {
            self.pruned_through = through;
            self.slots = self.slots.split_off(&through.next());
        }
    }

    /// Returns the number of coin views through the first one that yielded a decision.
    pub fn get_coin_view_count(&self, slot: Slot) -> u32 {
        let first = self
            .slots
            .get(&slot)
            .and_then(|history| history.decisions.first());
        first
            .filter(|(view, _)| *view != View::DECISION)
            .map_or(0, |(view, _)| view.0.saturating_sub(self.backup_views))
    }

    /// Checks a record that reached the disk of the honest `signer`. Recovery repeats records.
    pub fn check_record(
        &mut self,
        keyring: &Keyring,
        chain: &Chain,
        signer: ValidatorIndex,
        record: &Record,
    ) -> Verdict {
        match record {
            Record::Proposal(proposal) => {
                let content = Content::Block(proposal.manifest.get_block_hash());
                self.check_signature(
                    chain,
                    signer,
                    proposal.get_slot(),
                    proposal.get_view(),
                    (Kind::Proposal, content),
                )
            }
            Record::Reservation { slot, view } if *slot > self.pruned_through => {
                let history = self.slots.entry(*slot).or_default();
                history.reservations.insert((signer, *view));
                Ok(())
            }
            Record::Timeout(timeout) => self.check_signature(
                chain,
                signer,
                timeout.slot,
                timeout.view,
                (Kind::Timeout, Content::LockView(timeout.get_lock_view())),
            ),
            Record::Vote(vote) => {
                self.check_signature(
                    chain,
                    signer,
                    vote.statement.slot,
                    vote.statement.view,
                    describe_vote(&vote.statement),
                )?;
                self.count_vote(keyring, chain, signer, vote.statement)
            }
            Record::Decision(decision) => {
                let Statement {
                    slot,
                    view,
                    block_hash,
                    ..
                } = decision.certificate.statement;
                self.check_decision(chain, slot, view, block_hash)
            }
            Record::Commit(certificate) => self.check_decision(
                chain,
                certificate.slot,
                certificate.view,
                certificate.block_hash,
            ),
            _ => Ok(()),
        }
    }

    /// Notes that `validator` knows of its disk loss, so it is again bound by what it signed before.
    pub fn record_loss_detection(&mut self, validator: ValidatorIndex) {
        self.signers[validator.to_usize()].is_loss_undetected = false;
    }

    fn check_signature(
        &mut self,
        chain: &Chain,
        signer: ValidatorIndex,
        slot: Slot,
        view: View,
        (kind, content): (Kind, Content),
    ) -> Verdict {
        if slot <= self.pruned_through {
            return Ok(());
        }
        require!(
            chain.get_committee(slot).has_validator(signer),
            SigningRule,
            "validator {signer} signed for slot {slot}, whose configuration omits it"
        );
        require!(
            chain.get_committee(slot).is_supported(),
            SigningRule,
            "validator {signer} signed for slot {slot}, whose protocol version it does not implement"
        );
        let is_exempt = !self.has_detected_loss(signer) && !self.is_intact(signer, slot);
        let highest_signed = &mut self.signers[signer.to_usize()].highest_signed;
        *highest_signed = slot.max(*highest_signed);
        let history = self.slots.entry(slot).or_default();
        let previous = history.signatures.insert((signer, view, kind), content);
        if kind == Kind::Timeout {
            let timed_out_view = history.timed_out_views.entry(signer).or_default();
            *timed_out_view = view.max(*timed_out_view);
        }
        if is_exempt || previous == Some(content) {
            return Ok(());
        }
        require!(
            previous.is_none(),
            SingleSignature,
            "validator {signer} signed {previous:?} and {content:?} as {kind:?} of slot {slot}, view {view}"
        );
        let is_open =
            !matches!(kind, Kind::Vote(_)) || history.timed_out_views.get(&signer) < Some(&view);
        require!(
            is_open,
            SigningRule,
            "validator {signer} signed {kind:?} in slot {slot} after timing out view {view}"
        );
        Ok(())
    }

    fn count_vote(
        &mut self,
        keyring: &Keyring,
        chain: &Chain,
        voter: ValidatorIndex,
        statement: Statement,
    ) -> Verdict {
        let Statement {
            slot,
            view,
            kind,
            block_hash,
        } = statement;
        let Some(history) = self.slots.get_mut(&slot) else {
            return Ok(());
        };
        history
            .voters
            .entry((view, kind, block_hash))
            .or_default()
            .insert(voter);
        let elect_winner = || chain.elect_winner(keyring, slot, view);
        let is_changed = match kind {
            VoteKind::Prepare(_) => history.prepared_blocks.insert((view, block_hash)),
            VoteKind::Commit if view == View::DECISION => {
                history.decisions.insert((view, block_hash))
            }
            VoteKind::Lock(proposer)
                if proposer != *history.winners.entry(view).or_insert_with(elect_winner) =>
            {
                false
            }
            VoteKind::Lock(_) | VoteKind::Commit => {
                history
                    .lock_holders
                    .entry((view, block_hash))
                    .or_default()
                    .insert(voter);
                true
            }
        };
        if is_changed {
            self.check_agreement(chain, slot)
        } else {
            Ok(())
        }
    }

    /// Checks a decision or a commit certificate.
    pub fn check_decision(
        &mut self,
        chain: &Chain,
        slot: Slot,
        view: View,
        block_hash: Hash,
    ) -> Verdict {
        let is_new = slot > self.pruned_through
            && self
                .slots
                .entry(slot)
                .or_default()
                .decisions
                .insert((view, block_hash));
        if is_new {
            self.check_agreement(chain, slot)
        } else {
            Ok(())
        }
    }

    /// P1 and the lemma behind it. A block counts as decided once `q - f` intact honest validators
    /// voted for it, because `f` Byzantine votes could complete a certificate that nobody has seen.
    /// From then on no other block is decided, or prepared in a later view.
    fn check_agreement(&self, chain: &Chain, slot: Slot) -> Verdict {
        let history = &self.slots[&slot];
        let is_decidable = |holders: &ValidatorSet| {
            holders
                .iter()
                .filter(|holder| self.is_intact(*holder, slot))
                .count()
                + chain.get_committee(slot).get_max_faults()
                >= chain.get_committee(slot).get_quorum()
        };
        let decidable = history
            .lock_holders
            .iter()
            .filter(|(_, holders)| is_decidable(holders))
            .map(|(key, _)| key);
        let decided = decidable.chain(&history.decisions);
        let Some(&(view, block_hash)) = decided.clone().min() else {
            return Ok(());
        };
        let prepared_later = history
            .prepared_blocks
            .iter()
            .filter(|(later_view, _)| *later_view > view);
        let conflict = decided
            .chain(prepared_later)
            .find(|(_, other_hash)| *other_hash != block_hash);
        require!(
            conflict.is_none(),
            Agreement,
            "slot {slot} decided {block_hash} in view {view}, and has {conflict:?}"
        );
        Ok(())
    }

    /// V1 and C3 for a message that the honest `sender` sends.
    pub fn check_message(
        &mut self,
        chain: &Chain,
        sender: ValidatorIndex,
        message: &Message,
        now_ms: u64,
    ) -> Verdict {
        let Some((slot, view)) = message
            .get_slot_and_view()
            .filter(|(slot, _)| *slot > self.pruned_through)
        else {
            return Ok(());
        };
        if matches!(
            message,
            Message::Timeout(_) | Message::TimeoutCertificate(_)
        ) {
            let committee = chain.get_committee(slot);
            // A certificate can hold a timeout that its collector never sent.
            let required_count = match message {
                Message::Timeout(_) => committee.get_quorum() - committee.get_max_faults(),
                _ => 1,
            };
            let history = self.slots.entry(slot).or_default();
            (history.view_starts.entry(view.next()).or_default()).record_timeout(
                sender,
                required_count,
                now_ms,
            );
        }
        let has_sender =
            |signatures: &SignatureSet| signatures.iter().any(|(signer, _)| signer == sender);
        let signature = match message {
            Message::CoinShare { .. }
                if self.may_release_early(chain, sender, (slot, view), now_ms) =>
            {
                None
            }
            Message::CoinShare { .. } => return self.check_coin_share(chain, sender, slot, view),
            Message::Certificate(certificate) => {
                has_sender(&certificate.signatures).then(|| describe_vote(&certificate.statement))
            }
            Message::TimeoutCertificate(certificate) => (certificate.groups.iter())
                .find(|(_, signatures)| has_sender(signatures))
                .map(|(lock_view, _)| (Kind::Timeout, Content::LockView(*lock_view))),
            _ => describe_signature(message),
        };
        if let Some(signature @ (Kind::Proposal, _)) = signature
            && (self.slots.get(&slot))
                .is_some_and(|history| history.reservations.contains(&(sender, view)))
        {
            return self.check_signature(chain, sender, slot, view, signature);
        }
        let Some((kind, content)) = signature.filter(|_| self.is_intact(sender, slot)) else {
            return Ok(());
        };
        let stored = self
            .slots
            .get(&slot)
            .and_then(|history| history.signatures.get(&(sender, view, kind)));
        require!(
            stored == Some(&content),
            PersistBeforeSend,
            "validator {sender} sends {kind:?} {content:?} of slot {slot}, view {view}, with {stored:?} on disk"
        );
        Ok(())
    }

    /// R6.4, G9: returns whether an override or the switch to version 4 exempts a coin share of `sender` from C3.
    fn may_release_early(
        &self,
        chain: &Chain,
        sender: ValidatorIndex,
        (slot, view): (Slot, View),
        now_ms: u64,
    ) -> bool {
        let window = chain.get_committee(slot).get_parameters().window;
        let follows_switch = (chain.get_state(chain.get_tip()).find_switch_slot())
            .is_some_and(|first| (first.saturating_sub(1)..first + 2 * window).contains(&slot));
        let has_waited = (self.slots.get(&slot))
            .and_then(|history| history.view_starts.get(&view))
            .is_some_and(|start| start.has_waited(now_ms));
        (follows_switch && has_waited)
            || (self.signers[sender.to_usize()].floor_override).is_some_and(
                |(halted_slot, override_ms)| {
                    slot <= halted_slot + window && override_ms + MIN_WAIT_MS <= now_ms
                },
            )
    }

    /// C3: when the first honest share of a full view leaves, `q` proposers can have a lock certificate.
    fn check_coin_share(
        &mut self,
        chain: &Chain,
        sender: ValidatorIndex,
        slot: Slot,
        view: View,
    ) -> Verdict {
        let history = self.slots.entry(slot).or_default();
        let is_full_view = chain.get_committee(slot).is_full_view(view);
        if is_full_view && history.revealed_views.insert(view) {
            let finished_count = (history.voters.iter())
                .filter(|((vote_view, kind, _), _)| {
                    *vote_view == view && matches!(kind, VoteKind::Lock(_))
                })
                .filter(|(_, voters)| {
                    voters.len()
                        + chain
                            .get_committee(slot)
                            .iter_validators()
                            .filter(|voter| self.byzantine.contains(*voter))
                            .count()
                        >= chain.get_committee(slot).get_quorum()
                })
                .count();
            require!(
                finished_count >= chain.get_committee(slot).get_quorum(),
                SigningRule,
                "validator {sender} released its share of slot {slot}, view {view}, with {finished_count} finished proposers"
            );
        }
        Ok(())
    }
}

/// R6.4, G9: how long a validator waits before it releases a coin share early.
const MIN_WAIT_MS: u64 = 10_000;

/// The earliest time at which a view can have begun.
#[derive(Default)]
struct ViewStart {
    /// The honest validators that have sent a timeout of the view before.
    senders: BTreeSet<ValidatorIndex>,
    begin_ms: Option<u64>,
}

impl ViewStart {
    /// Records a timeout of `sender`. A certificate needs those of `required_count` honest validators.
    fn record_timeout(&mut self, sender: ValidatorIndex, required_count: usize, now_ms: u64) {
        self.senders.insert(sender);
        if self.senders.len() >= required_count {
            self.begin_ms.get_or_insert(now_ms);
        }
    }

    fn has_waited(&self, now_ms: u64) -> bool {
        (self.begin_ms).is_some_and(|begin_ms| begin_ms + MIN_WAIT_MS <= now_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_for_an_early_coin_share_starts_at_the_last_required_timeout() {
        let mut start = ViewStart::default();
        start.record_timeout(ValidatorIndex(0), 2, 0);
        start.record_timeout(ValidatorIndex(0), 2, 1_000);
        assert!(!start.has_waited(20_000));
        start.record_timeout(ValidatorIndex(1), 2, 20_000);
        start.record_timeout(ValidatorIndex(2), 2, 25_000);
        assert!(!start.has_waited(29_999) && start.has_waited(30_000));
    }
}
