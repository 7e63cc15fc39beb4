//! Floods its region with statuses whose echoes suggest a long round trip (D6).

use std::collections::BTreeMap;

use delmora_core::Message;
use delmora_core::message::{Echo, Status};
use delmora_types::ValidatorIndex;

use super::{Actor, Behavior};
use crate::ValidatorSet;

const STATUS_INTERVAL_MS: u64 = 20;
const ECHO_DELAY_MS: u64 = 250;

#[derive(Default)]
pub(super) struct EchoDelayer {
    next_send_ms: u64,
    own_status: Option<Status>,
    /// The `monotonic_ms` of each regional peer's latest status, and when that arrived.
    peer_clocks: BTreeMap<ValidatorIndex, (u64, u64)>,
}

impl Behavior for EchoDelayer {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        mut recipients: ValidatorSet,
        message: Message,
    ) {
        if let Message::Status(status) = message {
            self.own_status = Some(status);
            recipients = recipients - self.peer_clocks.keys().copied().collect();
        }
        actor.send(recipients, message);
    }

    fn observe_message(
        &mut self,
        actor: &mut Actor<'_>,
        sender: ValidatorIndex,
        message: &Message,
    ) {
        if let Message::Status(status) = message
            && actor
                .committee
                .get_regions()
                .iter()
                .any(|members| members.contains(&actor.index) && members.contains(&sender))
        {
            self.peer_clocks
                .insert(sender, (status.monotonic_ms, actor.now_ms));
        }
    }

    fn handle_step(&mut self, actor: &mut Actor<'_>) {
        let Some(status) = self
            .own_status
            .filter(|_| actor.now_ms >= self.next_send_ms)
        else {
            return;
        };
        self.next_send_ms = actor.now_ms + STATUS_INTERVAL_MS;
        for (peer, (peer_ms, arrived_ms)) in &self.peer_clocks {
            let monotonic_ms = peer_ms
                .saturating_add(actor.now_ms - arrived_ms)
                .saturating_sub(ECHO_DELAY_MS);
            let echo = Some(Echo {
                monotonic_ms,
                held_ms: 0,
            });
            actor.send(
                (*peer).into(),
                Message::Status(Status {
                    echo,
                    is_probe: false,
                    ..status
                }),
            );
        }
    }
}
