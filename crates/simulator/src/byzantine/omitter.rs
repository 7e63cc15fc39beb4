//! Never sends some classes of messages to a fixed share of the peers, and stays responsive.

use delmora_core::Message;

use super::{Actor, Behavior};
use crate::{MessageClass, Selector, ValidatorSet};

pub(super) struct Omitter {
    selector: Selector,
    omitted_percent: usize,
}

impl Omitter {
    pub fn new(classes: &[MessageClass], omitted_percent: usize) -> Self {
        Self {
            selector: Selector::new(classes),
            omitted_percent,
        }
    }
}

impl Behavior for Omitter {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        mut recipients: ValidatorSet,
        message: Message,
    ) {
        if self.selector.matches(&message) {
            let served_count = actor.peers.len() - actor.peers.len() * self.omitted_percent / 100;
            recipients = recipients - actor.peers.iter().skip(served_count).collect();
        }
        actor.send(recipients, message);
    }
}
