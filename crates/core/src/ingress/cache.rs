//! Remembers verified signatures, so that overlapping certificates cost one verification each.

use std::collections::{HashSet, VecDeque};
use std::mem;

use delmora_types::Hash;

use crate::{Membership, Message};

/// Keys per validator in one generation: about one coin view's certificates.
const GENERATION_KEYS_PER_VALIDATOR: usize = 128;

/// A bounded set of hashes of verified signatures and coins. When the current generation is full,
/// the previous one is dropped.
pub(super) struct SignatureCache {
    generation_size: usize,
    current: HashSet<Hash>,
    previous: HashSet<Hash>,
}

impl SignatureCache {
    pub fn new(validator_count: usize) -> Self {
        Self {
            generation_size: validator_count * GENERATION_KEYS_PER_VALIDATOR,
            current: HashSet::new(),
            previous: HashSet::new(),
        }
    }

    pub fn contains(&self, cache_key: &Hash) -> bool {
        self.current.contains(cache_key) || self.previous.contains(cache_key)
    }

    pub fn insert(&mut self, cache_key: Hash) {
        if self.current.len() >= self.generation_size {
            mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
        }
        self.current.insert(cache_key);
    }
}

/// The latest verified certificates. Each collector assembles its own for a statement, with other
/// signers, and any one of them serves as well.
#[derive(Default)]
pub(super) struct RecentCertificates {
    messages: VecDeque<Message>,
    /// The membership under which `messages` are valid.
    membership: Option<Membership>,
}

impl RecentCertificates {
    /// The prepare, commit and execution certificates of five slots.
    const CAPACITY: usize = 15;

    /// Drops all certificates if the roster has changed. One could be invalid now, and the sender of
    /// the message that it replaces would be banned.
    pub fn apply_membership(&mut self, membership: &Membership) {
        if !(self.membership.as_ref()).is_some_and(|known| known.is_same_roster(membership)) {
            self.messages.clear();
            self.membership = Some(membership.clone());
        }
    }

    /// Returns a verified certificate that differs from `message` at most in its signatures.
    /// An execution certificate must have as many, since a quorum proves more than `f + 1` (G7).
    pub fn find_equivalent(&self, message: &Message) -> Option<&Message> {
        self.messages.iter().find(|known| match (message, known) {
            (Message::Certificate(new), Message::Certificate(known)) => {
                new.statement == known.statement
            }
            (Message::ExecutionCertificate(new), Message::ExecutionCertificate(known)) => {
                (new.slot, new.block_hash, new.chain_hash)
                    == (known.slot, known.block_hash, known.chain_hash)
                    && new.signatures.len() <= known.signatures.len()
            }
            _ => false,
        })
    }

    /// Retains the verified `message` if it is a certificate for a new statement.
    pub fn record_message(&mut self, message: &Message) {
        if matches!(
            message,
            Message::Certificate(_) | Message::ExecutionCertificate(_)
        ) && self.find_equivalent(message).is_none()
        {
            self.messages.truncate(Self::CAPACITY - 1);
            self.messages.push_front(message.clone());
        }
    }
}
