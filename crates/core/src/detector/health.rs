//! Tells peers and the API when this validator is impaired, and a silent peer that it is not heard (L8).

use delmora_types::api::Impairment;

use crate::context::Context;
use crate::message::{Health, Liveness};
use crate::outbox::Outbox;
use crate::validator_table::ValidatorTable;
use crate::{Action, Event, Message};

#[derive(Default)]
pub(crate) struct HealthReporter {
    impairment: Option<Impairment>,
    /// What each peer was last sent.
    sent: ValidatorTable<Health>,
    /// When a report that is not the default is sent again, so that it does not expire.
    renewal_ms: u64,
    /// The [`crate::peers::Peers::revision`] that the reports reflect.
    revision: u64,
}

impl HealthReporter {
    pub fn get_impairment(&self) -> Option<Impairment> {
        self.impairment
    }

    /// Sends the reports that have changed or are about to expire.
    pub fn send_reports(&mut self, context: &Context, outbox: &mut Outbox, is_catching_up: bool) {
        let (peers, now_ms) = (&context.peers, context.now.monotonic_ms);
        if std::mem::replace(&mut self.revision, peers.revision) == peers.revision {
            return;
        }
        let own = peers.get_health(context.own_index);
        let impairment = if own.is_isolated {
            Some(Impairment::Isolated)
        } else if peers.has_slow_disk(context.own_index) {
            Some(Impairment::SlowDisk)
        } else {
            is_catching_up.then_some(Impairment::CatchingUp)
        };
        if std::mem::replace(&mut self.impairment, impairment) != impairment {
            match impairment {
                Some(Impairment::Isolated) => outbox.count_event(Event::ReportedIsolation),
                Some(Impairment::SlowDisk) => outbox.count_event(Event::ReportedSlowDisk),
                Some(Impairment::CatchingUp) => outbox.count_event(Event::ReportedCatchUp),
                None => {}
            }
            outbox.emit_action(Action::ReportImpairment(impairment));
        }
        let is_renewal_due = self.renewal_ms <= now_ms;
        if is_renewal_due {
            self.renewal_ms = now_ms + peers.get_status_period_ms();
        }
        // By `is_recipient_silent`.
        let mut recipients = [Vec::new(), Vec::new()];
        for &peer in context.membership.get_active() {
            if peer == context.own_index
                || peers.is_legacy(peer)
                || peers.get_last_message_ms(peer).is_none()
            {
                self.sent[peer] = Health::default();
                continue;
            }
            // Without a quorum the fault is probably this validator's.
            let is_recipient_silent = !peers.is_heard(peer) && peers.is_quorum_reachable();
            let health = Health {
                is_recipient_silent,
                ..own
            };
            if std::mem::replace(&mut self.sent[peer], health) != health
                || (is_renewal_due && health != Health::default())
            {
                recipients[usize::from(is_recipient_silent)].push(peer);
            }
        }
        for (is_recipient_silent, recipients) in [false, true].into_iter().zip(recipients) {
            let health = Health {
                is_recipient_silent,
                ..own
            };
            outbox.send_message(recipients, Message::Liveness(Liveness::Health(health)));
        }
    }
}
