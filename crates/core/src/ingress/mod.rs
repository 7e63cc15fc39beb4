//! The trust boundary for peer messages. It runs off the consensus thread, checks everything that
//! the configurations decide, and verifies all signatures of a group of messages in one batch.

mod bans;
mod cache;
mod lanes;
mod rejection;
mod validation;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Deref;

use delmora_types::{Claim, Hash, ValidatorIndex, find_invalid};

pub(crate) use self::bans::Bans;
use self::cache::{RecentCertificates, SignatureCache};
pub use self::lanes::ReplyCredits;
pub use self::rejection::Rejection;
use self::validation::{PendingChecks, Validator};
use crate::{Membership, Message, Setup};

/// A value whose structure and signatures are checked. Only [`Ingress`] constructs one.
#[derive(Clone, Debug)]
pub struct Verified<T>(T);

impl<T> Verified<T> {
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// Keeps only the batch of an offer whose origin has no known key.
fn remove_unverifiable_envelope(message: &mut Message, membership: &Membership) {
    if let Message::BatchOffer(offer) = message
        && membership
            .find_committee_of(offer.envelope.origin)
            .is_none()
    {
        *message = Message::Batch(offer.batch.clone());
    }
}

/// Verifies messages for one validator. Each lane may have its own instance.
pub struct Ingress {
    setup: Setup,
    cache: SignatureCache,
    certificates: RecentCertificates,
}

impl Ingress {
    pub fn new(setup: &Setup) -> Self {
        Self {
            setup: setup.clone(),
            cache: SignatureCache::new(setup.genesis.get_validator_count()),
            certificates: RecentCertificates::default(),
        }
    }

    /// Returns one result per `(sender, message)`, in order. `membership` may be outdated.
    /// Agreement messages through its finalized slot are refused without verification.
    pub fn verify(
        &mut self,
        mut messages: Vec<(ValidatorIndex, Message)>,
        membership: &Membership,
    ) -> Vec<(ValidatorIndex, Result<Verified<Message>, Rejection>)> {
        self.certificates.apply_membership(membership);
        let validate = |(sender, message): &mut (ValidatorIndex, Message)| {
            remove_unverifiable_envelope(message, membership);
            let validator = Validator::new(membership, &self.setup, &self.cache);
            match message.get_slot_and_view() {
                Some((slot, _)) if slot <= membership.get_finalized() => Err(Rejection::Stale),
                // The replica asks for it again once it knows the validators of `slot` (R5).
                Some((slot, _)) if membership.find_scheduled(slot).is_none() => {
                    let received = mem::replace(message, Message::Unverifiable(slot));
                    validator.validate_unscheduled_message(*sender, slot, &received)
                }
                _ => match self.certificates.find_equivalent(message) {
                    Some(verified) if *sender != self.setup.index => {
                        *message = verified.clone();
                        Ok(PendingChecks::default())
                    }
                    _ => validator.validate_message(*sender, message),
                },
            }
        };
        let mut results: Vec<_> = messages.iter_mut().map(validate).collect();
        let pending: Vec<_> = (results.iter().enumerate())
            .filter_map(|(index, result)| Some((index, result.as_ref().ok()?)))
            .filter(|(_, checks)| !checks.signatures.is_empty())
            .collect();
        let failed = find_invalid(&pending, |pending| self.verify_signatures(pending));
        let failed: Vec<_> = failed.into_iter().map(|index| pending[index].0).collect();
        for index in failed {
            results[index] = Err(Rejection::InvalidSignature);
        }
        // A sender's first invalid message spares the pairings of its later ones.
        let mut misbehaviors = BTreeMap::new();
        let finish = |((sender, message), result): (_, Result<PendingChecks<'_>, Rejection>)| {
            let result = result.and_then(|checks| match misbehaviors.get(&sender) {
                Some(rejection) if !checks.coins.is_empty() => Err(*rejection),
                _ => self.finish_verification(checks),
            });
            if let Err(rejection) = result
                && rejection.is_misbehavior()
            {
                misbehaviors.insert(sender, rejection);
            }
            if result.is_ok() {
                self.certificates.record_message(&message);
            }
            (sender, result.map(|()| Verified(message)))
        };
        messages.into_iter().zip(results).map(finish).collect()
    }

    fn verify_signatures(&self, pending: &[(usize, &PendingChecks<'_>)]) -> bool {
        let mut cache_keys: BTreeSet<Hash> = BTreeSet::new();
        let mut groups = BTreeMap::new();
        for (_, checks) in pending {
            for signed in checks
                .signatures
                .iter()
                .filter(|signed| cache_keys.insert(signed.cache_key))
            {
                let (message, committee) = &checks.messages[signed.message_index];
                let (_, claims) = groups
                    .entry(committee.get_number())
                    .or_insert_with(|| (committee, Vec::new()));
                claims.push(Claim {
                    signer: signed.signer,
                    message,
                    signature: &signed.signature,
                });
            }
        }
        groups
            .values()
            .all(|(committee, claims)| committee.verifier.verify_batch(claims, &[]))
    }

    /// Caches the verified signatures of one message, then verifies its coins.
    fn finish_verification(&mut self, checks: PendingChecks<'_>) -> Result<(), Rejection> {
        checks
            .signatures
            .iter()
            .for_each(|signed| self.cache.insert(signed.cache_key));
        for (message, coin, committee) in checks.coins {
            let cache_key = Hash::compute(&[&message, &coin.0]);
            if !self.cache.contains(&cache_key) && !committee.verifier.verify_coin(&message, &coin)
            {
                return Err(Rejection::InvalidCoin);
            }
            self.cache.insert(cache_key);
        }
        Ok(())
    }
}
