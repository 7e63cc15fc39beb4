//! Counts votes, timeouts and coin shares. Each sender counts once.

use std::collections::{BTreeMap, BTreeSet};

use delmora_types::{Coin, CoinShare, Hash, Signature, ValidatorIndex, View};

use crate::message::{Certificate, Lock, Timeout, TimeoutCertificate, Vote};
use crate::{Config, Mutation};

/// Votes of one view and kind.
#[derive(Default)]
pub(super) struct VoteTally {
    senders: BTreeSet<ValidatorIndex>,
    signatures: BTreeMap<Hash, Vec<(ValidatorIndex, Signature)>>,
}

impl VoteTally {
    /// Returns a certificate for the vote that completes a quorum.
    pub fn add_vote(
        &mut self,
        sender: ValidatorIndex,
        vote: Vote,
        quorum: usize,
    ) -> Option<Certificate> {
        if !self.senders.insert(sender) {
            return None;
        }
        let signatures = self
            .signatures
            .entry(vote.statement.block_hash)
            .or_default();
        signatures.push((sender, vote.signature));
        (signatures.len() == quorum).then(|| Certificate {
            statement: vote.statement,
            signatures: signatures.iter().copied().collect(),
        })
    }
}

/// Timeouts of one view.
#[derive(Default)]
pub(super) struct TimeoutTally {
    senders: BTreeSet<ValidatorIndex>,
    groups: BTreeMap<Option<View>, Vec<(ValidatorIndex, Signature)>>,
    highest_lock: Option<Lock>,
}

impl TimeoutTally {
    pub fn get_count(&self) -> usize {
        self.senders.len()
    }

    pub fn iter_senders(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.senders.iter().copied()
    }

    pub fn add_timeout(&mut self, config: &Config, sender: ValidatorIndex, timeout: &Timeout) {
        if !self.senders.insert(sender) {
            return;
        }
        let lock_view = timeout.get_lock_view();
        self.groups
            .entry(lock_view)
            .or_default()
            .push((sender, timeout.signature));
        let highest_view = self.highest_lock.as_ref().map(Lock::get_view);
        if rank_lock_view(config, lock_view) > rank_lock_view(config, highest_view) {
            self.highest_lock.clone_from(&timeout.lock);
        }
    }

    /// V6. `timeout` is any of the counted timeouts.
    pub fn build_certificate(&self, timeout: &Timeout, coins: Vec<Coin>) -> TimeoutCertificate {
        let groups = self.groups.iter();
        TimeoutCertificate {
            slot: timeout.slot,
            view: timeout.view,
            groups: groups
                .map(|(lock_view, group)| (*lock_view, group.iter().copied().collect()))
                .collect(),
            lock: self.highest_lock.clone(),
            coins,
        }
    }
}

/// Coin shares of one view. They are checked only as a combination, by a job.
#[derive(Default)]
pub(super) struct ShareTally {
    /// `None` marks a sender whose share was invalid.
    shares: BTreeMap<ValidatorIndex, Option<CoinShare>>,
    is_combining: bool,
}

impl ShareTally {
    pub fn add_share(&mut self, sender: ValidatorIndex, share: CoinShare) {
        self.shares.entry(sender).or_insert(Some(share));
    }

    /// Returns the shares for a job, if there are `threshold` of them and no job is running.
    pub fn start_combining(
        &mut self,
        threshold: usize,
    ) -> Option<Vec<(ValidatorIndex, CoinShare)>> {
        if self.is_combining || self.shares.len() < threshold {
            return None;
        }
        let shares = self
            .shares
            .iter()
            .filter_map(|(sender, share)| Some((*sender, (*share)?)));
        let shares: Vec<_> = shares.take(threshold).collect();
        self.is_combining = shares.len() == threshold;
        self.is_combining.then_some(shares)
    }

    pub fn reject_shares(&mut self, senders: &[ValidatorIndex]) {
        self.shares
            .extend(senders.iter().map(|sender| (*sender, None)));
        self.is_combining = false;
    }
}

/// Orders locks by view, with "no lock" below a lock in view 0.
pub(crate) fn rank_lock_view(config: &Config, lock_view: Option<View>) -> Option<View> {
    lock_view.or(config
        .is_mutated(Mutation::RankNoLockAsViewZero)
        .then_some(View(0)))
}
