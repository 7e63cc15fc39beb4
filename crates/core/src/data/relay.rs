//! Batch dissemination (D2). An origin sends each batch to the proposer, and to a relay and a
//! standby in every region. A batch that both fail to forward is fetched when a block needs it.

use std::collections::VecDeque;

use delmora_types::{Batch, Slot, ValidatorIndex};

use super::pool::{OFFER_LIFETIME_SLOTS, get_charge_bytes};
use super::{DataStore, Pool, Verification};
use crate::budget::Budgets;
use crate::context::Context;
use crate::message::{BatchOffer, Envelope, Route};
use crate::outbox::Outbox;
use crate::timers::Timer;
use crate::{BatchRouting, Event, Message};

/// The origins of one region seal at the same moment and share this many relays in each region.
const RELAYS_PER_ORIGIN_REGION: usize = 3;
/// A smaller batch reaches the proposer only through its region's relay. A packet from every origin
/// would keep the proposer busy just when it should propose.
const MIN_DIRECT_BYTES: usize = 4_096;
/// A busy origin moves to the next relay after this many bytes for one slot.
const BYTES_PER_RELAY: usize = 96 * 1_024;
/// Relays change this rarely so that their connections keep a large congestion window.
const ROTATION_SLOTS: u64 = 64;

pub(crate) struct Relay {
    lingering: Vec<BatchOffer>,
    flush_ms: u64,
    standby: VecDeque<(u64, BatchOffer)>,
    budgets: Budgets,
}

/// Sends an own batch. `sent_bytes` were sent before it for the same target.
pub(super) fn disseminate_batch(
    context: &Context,
    outbox: &mut Outbox,
    batch: &Batch,
    target: Slot,
    proposer: Option<ValidatorIndex>,
    sent_bytes: usize,
    is_closing: bool,
) {
    let origin = context.own_index;
    let mut envelope = Envelope {
        origin,
        target,
        signature: delmora_types::Signature([0; 64]),
    };
    envelope.signature = context
        .signer
        .sign(&envelope.build_message(&context.network_id, batch));
    let (mut relays, mut standbys) = (Vec::new(), Vec::new());
    let finals = match context.config.batch_routing {
        BatchRouting::Direct => context.get_all_peers(),
        BatchRouting::Relays => {
            let (region, index) = context.committee.get_location(origin);
            let group_count = context.committee.get_regions().len() * RELAYS_PER_ORIGIN_REGION;
            let group = region * RELAYS_PER_ORIGIN_REGION + index % RELAYS_PER_ORIGIN_REGION;
            for members in context.committee.get_regions() {
                let offset = group * members.len() / group_count + sent_bytes / BYTES_PER_RELAY * 3;
                let offset = offset as u64 + target.0 / ROTATION_SLOTS;
                let [relay, standby] = context.peers.select_usable_pair(members, offset);
                relays.extend(relay);
                standbys.extend(standby.filter(|standby| context.peers.is_responsive(*standby)));
            }
            let is_reached = |peer: &ValidatorIndex| {
                *peer == origin || relays.contains(peer) || standbys.contains(peer)
            };
            let is_direct = batch.get_byte_size() >= MIN_DIRECT_BYTES;
            let finals = proposer
                .into_iter()
                .filter(|proposer| is_direct && !is_reached(proposer))
                .collect();
            // The proposer's region is served first.
            let get_region = |validator| context.committee.get_location(validator).0;
            relays.sort_by_key(|relay| Some(get_region(*relay)) != proposer.map(get_region));
            finals
        }
    };
    for (recipients, route) in [
        (finals, Route::Final),
        (relays, Route::Relay),
        (standbys, Route::Standby),
    ] {
        outbox.send_message(
            recipients,
            Message::BatchOffer(BatchOffer {
                route,
                is_closing,
                envelope,
                batch: batch.clone(),
            }),
        );
    }
}

impl Relay {
    pub fn new(validator_count: usize, pool: &Pool) -> Self {
        let budgets = Budgets::new(validator_count, 2 * pool.get_quota_bytes());
        Self {
            lingering: Vec::new(),
            flush_ms: 0,
            standby: VecDeque::new(),
            budgets,
        }
    }

    pub fn handle_offer(
        &mut self,
        context: &Context,
        store: &mut DataStore,
        outbox: &mut Outbox,
        sender: ValidatorIndex,
        offer: BatchOffer,
    ) {
        let (digest, target, now_ms) = (
            offer.batch.get_digest(),
            offer.envelope.target,
            context.now.monotonic_ms,
        );
        let is_timely = !outbox.bans.is_banned(offer.envelope.origin, now_ms)
            && target + OFFER_LIFETIME_SLOTS > context.chain.delivered
            && target <= context.chain.get_window_end() + OFFER_LIFETIME_SLOTS;
        let verify_by_ms = Verification::get_deadline_ms(context, target);
        if !is_timely {
            store.pool.insert_fetched(&offer.batch);
        }
        if !is_timely
            || !store
                .pool
                .insert_offered(sender, offer.envelope, &offer.batch, verify_by_ms)
        {
            return outbox.count_event(Event::BatchRefused);
        }
        store.arrivals.record_offer(&offer);
        match offer.route {
            Route::Final => store.pool.mark_relayed(&digest, target),
            _ if !self
                .budgets
                .try_spend(sender, get_charge_bytes(&offer.batch), now_ms) =>
            {
                outbox.count_event(Event::BatchRefused);
            }
            Route::Relay => {
                if self.lingering.is_empty() {
                    self.flush_ms = now_ms + context.get_timing().get_linger_ms();
                }
                self.lingering.push(offer);
            }
            Route::Standby => {
                let wait_ms = context.get_timing().get_standby_wait_ms();
                self.standby.push_back((now_ms + wait_ms, offer));
            }
        }
    }

    pub fn forward_due_offers(&mut self, context: &Context, pool: &Pool, outbox: &mut Outbox) {
        let now_ms = context.now.monotonic_ms;
        let mut due = Vec::new();
        if self.flush_ms <= now_ms {
            due.extend(
                self.lingering
                    .drain(..)
                    .map(|offer| (offer, Event::BatchRelayed)),
            );
        }
        self.standby.retain(|(_, offer)| {
            let digest = offer.batch.get_digest();
            !pool.is_relayed(&digest, offer.envelope.target) && !pool.is_finalized(&digest)
        });
        while let Some((_, offer)) = self
            .standby
            .pop_front_if(|(deadline_ms, _)| *deadline_ms <= now_ms)
        {
            due.push((offer, Event::BatchRelayedByStandby));
        }
        for (offer, event) in due {
            let mut recipients = context.get_region_peers();
            recipients
                .retain(|peer| *peer != offer.envelope.origin && context.peers.is_usable(*peer));
            let proposer = context.select_responsive_leader(offer.envelope.target);
            recipients.sort_by_key(|peer| Some(*peer) != proposer);
            outbox.count_event(event);
            outbox.send_message(
                recipients,
                Message::BatchOffer(BatchOffer {
                    route: Route::Final,
                    ..offer
                }),
            );
        }
        let linger_ms = (!self.lingering.is_empty()).then_some(self.flush_ms);
        match linger_ms
            .into_iter()
            .chain(self.standby.front().map(|(deadline_ms, _)| *deadline_ms))
            .min()
        {
            Some(deadline_ms) => outbox.timers.set_timer(Timer::Relay, deadline_ms),
            None => outbox.timers.cancel_timer(Timer::Relay),
        }
    }
}
