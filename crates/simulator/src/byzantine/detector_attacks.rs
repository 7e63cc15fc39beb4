//! Attacks on the failure detector (L7, L8).

use delmora_core::Message;
use delmora_core::message::{Health, Heartbeat, Liveness};
use rand::Rng;

use super::{Actor, Behavior};
use crate::ValidatorSet;

const ALARM_INTERVAL_MS: u64 = 50;
/// Longer than a gap that a watcher adapts to.
const HEARTBEAT_INTERVAL_MS: u64 = 1_100;
/// Longer than a leader's deadline and a probe.
const CRASH_DURATION_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct FalseAlarms {
    next_alarm_ms: u64,
    next_heartbeat_ms: u64,
}

impl Behavior for FalseAlarms {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        if !matches!(message, Message::Liveness(_)) {
            actor.send(recipients, message);
        }
    }

    fn handle_step(&mut self, actor: &mut Actor<'_>) {
        if self.next_alarm_ms <= actor.now_ms {
            self.next_alarm_ms = actor.now_ms + ALARM_INTERVAL_MS;
            // All attackers name the same validator, so that their alarms confirm each other.
            let honest = actor.honest_validators;
            let round = (actor.now_ms / ALARM_INTERVAL_MS) as usize;
            if let Some(target) = honest.iter().nth(round % honest.len().max(1)) {
                actor.broadcast(Message::Liveness(Liveness::Alarm(target)));
            }
        }
        if self.next_heartbeat_ms <= actor.now_ms {
            self.next_heartbeat_ms = actor.now_ms + HEARTBEAT_INTERVAL_MS;
            let health = Health {
                is_isolated: false,
                is_disk_slow: actor.random.random(),
                is_lagging: actor.now_ms % 2_000 < 1_000,
                is_overloaded: actor.now_ms % 3_000 < 1_500,
                is_recipient_silent: true,
            };
            actor.broadcast(Message::Liveness(Liveness::Health(health)));
            actor.broadcast(Message::Liveness(Liveness::Heartbeat(Heartbeat::default())));
        }
    }
}

#[derive(Default)]
pub(super) struct FeignedCrash {
    silent_until_ms: u64,
}

impl Behavior for FeignedCrash {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        if matches!(message, Message::Proposal(_)) {
            self.silent_until_ms = actor.now_ms + CRASH_DURATION_MS;
        }
        if self.silent_until_ms <= actor.now_ms {
            actor.send(recipients, message);
        }
    }
}
