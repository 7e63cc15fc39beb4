//! The reports by which this validator ranks its region for the leader schedule, and suspends that ranking (S9).

use delmora_types::governance::GovernanceRecord;
use delmora_types::{LeaderObservation, LeaderReport, Slot};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::{Event, timing};

/// A validator reports its round trip at most once in this many slots.
const ROUND_TRIP_INTERVAL_SLOTS: u64 = 240;
/// A round trip is reported again once it has changed by this fraction.
const ROUND_TRIP_CHANGE_DIVISOR: u16 = 4;

#[derive(Default)]
pub(crate) struct LeaderReporter {
    next_round_trip_slot: Slot,
    next_omission_slot: Slot,
}

/// Returns the round trip that the chain should hold for this validator, if that differs from the one it holds.
fn find_changed_round_trip(context: &Context, reported_ms: Option<u16>) -> Option<Option<u16>> {
    if !context.config.central_leaders {
        return reported_ms.map(|_| None);
    }
    let peers = &context.peers;
    if context.now.monotonic_ms < peers.first_quorum_ms? + timing::REJOIN_MS {
        return None;
    }
    let round_trips_ms = peers.list_base_round_trips_ms();
    let measured_ms = *round_trips_ms.get(context.committee.get_quorum() - 1)? as u16;
    let min_difference_ms = LeaderReport::MIN_DIFFERENCE_MS;
    let has_changed = match reported_ms {
        Some(reported_ms) => {
            reported_ms.abs_diff(measured_ms)
                > (reported_ms / ROUND_TRIP_CHANGE_DIVISOR).max(min_difference_ms / 2)
        }
        // No ranking could result in a single region, or if all peers are near.
        None => {
            context.committee.get_regions().len() > 1
                && *round_trips_ms.last()? >= u64::from(min_difference_ms)
        }
    };
    has_changed.then_some(Some(measured_ms))
}

impl LeaderReporter {
    /// Returns the report that is due after a finalized block, which `is_omission` if an own batch was overdue in it.
    pub fn poll_report(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        is_omission: bool,
    ) -> Option<GovernanceRecord> {
        let (slot, state) = (context.chain.get_finalized(), &context.chain.state);
        let (configuration, preference) = (
            state.get_configuration(),
            state.get_leaders().get_preference(),
        );
        if !configuration.get_rules().has_leader_reports()
            || configuration.get_max_faults() as u64 > configuration.get_parameters().window
            || configuration.find_validator(context.own_index).is_none()
            || !context.can_sign()
            || context.is_behind()
        {
            return None;
        }
        let observation =
            if is_omission && preference.is_suspendable(slot) && slot >= self.next_omission_slot {
                self.next_omission_slot = slot + context.get_parameters().window;
                outbox.count_event(Event::ReportedOmission);
                LeaderObservation::Omission
            } else if slot >= self.next_round_trip_slot {
                let reported_ms = preference.get_round_trip_ms(context.own_index);
                let round_trip_ms = find_changed_round_trip(context, reported_ms)?;
                self.next_round_trip_slot = slot + ROUND_TRIP_INTERVAL_SLOTS;
                outbox.count_event(Event::ReportedRoundTrip);
                LeaderObservation::RoundTrip(round_trip_ms)
            } else {
                return None;
            };
        let report = LeaderReport {
            validator: context.own_index,
            slot,
            observation,
        };
        Some(report.sign(&context.network_id, &context.secret_key))
    }
}
