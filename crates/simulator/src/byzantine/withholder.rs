//! Sends some classes of messages only to a subset of the peers, which changes from time to time.

use delmora_core::Message;
use rand::Rng;

use super::{Actor, Behavior};
use crate::{MessageClass, Selector, ValidatorSet};

const MAX_SUBSET_LIFETIME_MS: u64 = 4_000;

pub(super) struct Withholder {
    selector: Selector,
    excluded: ValidatorSet,
    next_change_ms: u64,
}

impl Withholder {
    pub fn new(classes: &[MessageClass]) -> Self {
        Self {
            selector: Selector::new(classes),
            excluded: ValidatorSet::default(),
            next_change_ms: 0,
        }
    }
}

impl Behavior for Withholder {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        if actor.now_ms >= self.next_change_ms {
            self.excluded = actor.peers.sample_subset(actor.random);
            self.next_change_ms =
                actor.now_ms + actor.random.random_range(0..MAX_SUBSET_LIFETIME_MS);
        }
        actor.send(
            if self.selector.matches(&message) {
                recipients - self.excluded
            } else {
                recipients
            },
            message,
        );
    }
}
