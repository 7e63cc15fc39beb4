//! Tells peers and the API when this validator is impaired, and a silent peer that it is not heard (L8).

use delmora_types::api::Impairment;
use delmora_types::{Slot, ValidatorIndex};

use crate::context::Context;
use crate::message::{Health, Liveness};
use crate::outbox::Outbox;
use crate::validator_table::ValidatorTable;
use crate::{Action, Event, Message};

/// The chain counts as halted once a block is overdue by this much, whatever the cause.
const HALT_THRESHOLD_MS: u64 = 5_000;
/// The same while the reports show no quorum that can sign with fast disks.
const EXPLAINED_HALT_THRESHOLD_MS: u64 = 2_000;

#[derive(Default)]
pub(crate) struct HealthReporter {
    impairment: Option<Impairment>,
    /// The finalized slot, and since when this process has had it.
    progress: Option<(Slot, u64)>,
    is_halted: bool,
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

    fn detect_halt(&mut self, context: &Context) -> bool {
        let (peers, now_ms) = (&context.peers, context.now.monotonic_ms);
        let finalized = context.chain.get_finalized();
        self.progress.take_if(|(slot, _)| *slot != finalized);
        let (_, since_ms) = *self.progress.get_or_insert((finalized, now_ms));
        // Neither a pause of this process nor the wait for the next slot's start is a halt.
        let overdue_ms = (now_ms.saturating_sub(since_ms.max(peers.get_silence_counted_from_ms())))
            .min(context.get_slot_age_ms(finalized.next()).unwrap_or(0));
        let can_vote = |validator: &ValidatorIndex| {
            !peers.get_health(*validator).is_disk_slow
                && match *validator == context.own_index {
                    true => context.may_sign(finalized.next()),
                    false => {
                        peers.is_heard(*validator)
                            && (peers.get_status(*validator))
                                .is_some_and(|status| status.may_sign(finalized.next()))
                    }
                }
        };
        let committee = &context.committee;
        overdue_ms > HALT_THRESHOLD_MS
            || (overdue_ms > EXPLAINED_HALT_THRESHOLD_MS
                && committee.iter_validators().filter(can_vote).count() < committee.get_quorum())
    }

    /// Sends the reports that have changed or are about to expire.
    pub fn send_reports(&mut self, context: &Context, outbox: &mut Outbox, is_catching_up: bool) {
        let (peers, now_ms) = (&context.peers, context.now.monotonic_ms);
        // A halt lasts until the next block, also if a report changes before it.
        let previous_progress = self.progress;
        let is_halted =
            self.detect_halt(context) || (self.is_halted && self.progress == previous_progress);
        if (self.revision, self.is_halted) == (peers.revision, is_halted) {
            return;
        }
        (self.revision, self.is_halted) = (peers.revision, is_halted);
        let own = peers.get_health(context.own_index);
        let impairment = if own.is_isolated {
            Some(Impairment::Isolated)
        } else if peers.has_slow_disk(context.own_index) || (is_halted && own.is_disk_slow) {
            Some(Impairment::SlowDisk)
        } else if is_catching_up {
            Some(Impairment::CatchingUp)
        } else {
            is_halted.then_some(Impairment::Isolated)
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
