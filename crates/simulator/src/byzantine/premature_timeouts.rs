//! Times out every leader view of the window long before its slot starts.

use delmora_core::Message;
use delmora_core::message::Timeout;
use delmora_types::{Signature, Slot, View};

use super::{Actor, Behavior};
use crate::ValidatorSet;

/// Longer than it takes peers to count a silent validator as down.
const BURST_INTERVAL_MS: u64 = 8_000;

pub(super) struct PrematureTimeouts {
    /// It sends nothing else once a slot is finalized.
    is_silent: bool,
    next_burst_ms: u64,
    last_slot: Slot,
}

impl PrematureTimeouts {
    pub fn new(is_silent: bool) -> Self {
        Self {
            is_silent,
            next_burst_ms: 0,
            last_slot: Slot(0),
        }
    }
}

impl Behavior for PrematureTimeouts {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        if !self.is_silent || actor.tip == Slot(0) {
            actor.send(recipients, message);
        }
    }

    fn handle_step(&mut self, actor: &mut Actor<'_>) {
        if actor.tip == Slot(0) || actor.now_ms < self.next_burst_ms {
            return;
        }
        let parameters = actor.committee.get_parameters();
        let first_slot = self.last_slot.max(actor.tip).next();
        self.next_burst_ms = actor.now_ms + BURST_INTERVAL_MS;
        // Peers that are one slot behind would drop the timeouts of the window's last slot.
        self.last_slot = actor.tip + (parameters.window - 1);
        for slot in (first_slot.0..=self.last_slot.0).map(Slot) {
            for view in (0..=parameters.backup_views).map(View) {
                let timeout = Timeout {
                    slot,
                    view,
                    lock: None,
                    coin: None,
                    signature: Signature([0; 64]),
                };
                actor.broadcast(actor.sign_timeout(timeout));
            }
        }
    }
}
