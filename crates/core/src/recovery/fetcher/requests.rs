//! Which missing items are requested, when, and from which peers (R4).

use std::collections::BTreeMap;

use delmora_types::{Hash, Slot, ValidatorIndex};

use super::Fetch;
use crate::chain::iter_slots;
use crate::context::Context;
use crate::data::RelayCandidates;
use crate::data::{DataStore, Pool};
use crate::message::{Item, MAX_BLOCK_BATCHES};
use crate::outbox::Outbox;
use crate::recovery::sync::get_last_distant_slot;
use crate::timers::Timer;
use crate::timing;
use crate::{Event, Message, Role};

/// Asks for the certificates near the tip that `peer`'s status claims.
pub(crate) fn fetch_certificates(context: &Context, store: &mut DataStore, peer: ValidatorIndex) {
    let Some(status) = context.peers.get_status(peer).copied() else {
        return;
    };
    if context.is_excluded() || context.membership.get_role(peer) != Some(Role::Active) {
        return;
    }
    let next = context.chain.delivered.next();
    let last_claimed = status.finalized + u64::from(64 - status.certified.leading_zeros());
    let first = next.max(get_last_distant_slot(context).next());
    for slot in iter_slots(first..=last_claimed.min(context.chain.get_window_end())) {
        // A false claim for a future slot would use up the quick first attempts.
        let has_started = context
            .chain
            .get_schedule(slot)
            .is_some_and(|schedule| schedule.start_ms <= context.get_clock_ms());
        if status.has_certificate(slot)
            && store.blocks.get_certificate(slot).is_none()
            && (has_started || slot == next)
        {
            store.fetcher.add_fetch(
                slot,
                Item::Certificate,
                Some(peer),
                store.get_fetch_start_ms(context, slot),
            );
        }
    }
}

fn is_needed(context: &Context, store: &DataStore, slot: Slot, item: Item) -> bool {
    match item {
        _ if slot <= context.chain.delivered || store.blocks.is_complete(slot) => false,
        Item::Certificate => store.blocks.get_certificate(slot).is_none(),
        Item::Manifest(block_hash) => store.blocks.get_manifest(slot, &block_hash).is_none(),
        Item::Batch(digest) => store.pool.get_quota_owner(&digest).is_some(),
    }
}

/// Returns the validator of the own region that is asked first for `item`. It asks the source and passes
/// the reply on, so an item that all lack leaves the source once for each region.
fn select_repairer(context: &Context, slot: Slot, item: Item) -> Option<ValidatorIndex> {
    let offset = match item {
        Item::Batch(Hash(digest)) => u16::from_be_bytes([digest[2], digest[3]]).into(),
        Item::Certificate | Item::Manifest(_) => slot.0,
    };
    let members = context.membership.get_region_members(context.own_index);
    RelayCandidates::new(context, members).select_pair(offset)[0]
        .filter(|repairer| *repairer != context.own_index)
}

/// Returns a peer of each of the two nearest other regions, which hold a batch that only the own region's
/// relays withheld. One region can be mostly faulty, but a second reply would add to a congestion.
fn select_remote_peers(context: &Context, slot: Slot) -> Vec<ValidatorIndex> {
    let offset = slot.0 + context.membership.get_location(context.own_index).1 as u64;
    let mut peers: Vec<_> = (context.committee.get_regions().iter())
        .filter(|members| !members.contains(&context.own_index))
        .filter_map(|members| RelayCandidates::new(context, members).select_pair(offset)[0])
        .collect();
    // A region that has just returned holds no recent batch.
    peers.sort_by_key(|peer| {
        (
            context.peers.is_slow_relay(*peer),
            context.peers.get_round_trip_ms(*peer),
        )
    });
    peers.truncate(if context.get_timing().is_congested() {
        1
    } else {
        2
    });
    peers
}

/// Picks the peers for a later attempt. Items of one slot and attempt get the same peers, so that they
/// share a request.
fn select_peers(context: &Context, seed: &[u8], slot: Slot, attempt: u32) -> Vec<ValidatorIndex> {
    let mut candidates = context.get_all_peers();
    // Liveness must not depend on the failure detector, so some attempts ignore it.
    candidates.retain(|peer| attempt % 4 == 3 || context.peers.is_responsive(*peer));
    let Hash(random) = Hash::compute(&[seed, &slot.0.to_be_bytes(), &attempt.to_be_bytes()]);
    let offset = usize::from(u16::from_be_bytes([random[0], random[1]]));
    (0..candidates.len().min(2))
        .map(|index| candidates[(offset + index) % candidates.len()])
        .collect()
}

/// Returns a peer that claims to hold `item`. Repeated requests for a batch spread over all its
/// proposers.
fn select_source(
    context: &Context,
    pool: &Pool,
    slot: Slot,
    item: Item,
    fetch: &Fetch,
) -> Option<ValidatorIndex> {
    let offset = context.own_index.to_usize() + slot.0 as usize + fetch.attempt as usize / 2;
    let source = match item {
        Item::Batch(digest) if fetch.attempt > 1 => pool.select_source(&digest, offset),
        _ => fetch.source,
    };
    source.filter(|source| *source != context.own_index)
}

/// Ends the wait of first requests early, once peers have finalized their slots or the allowance has
/// fallen. After a cut or a pause, the allowance is at its maximum for one round trip.
fn advance_first_requests(context: &Context, store: &mut DataStore) {
    let inputs = (
        context.peers.get_honest_finalized(),
        context.get_timing().allowance_ms,
    );
    let previous = std::mem::replace(&mut store.fetcher.wait_inputs, inputs);
    if previous == inputs {
        return;
    }
    // Slots that were left to range sync may be open again (R6.4).
    if inputs.0 < previous.0 {
        store.fetcher.next_due_ms = 0;
    }
    let mut fetches = std::mem::take(&mut store.fetcher.fetches);
    for ((slot, item), fetch) in fetches.iter_mut().filter(|(_, fetch)| fetch.attempt == 0) {
        let start_ms = store.get_fetch_start_ms(context, *slot);
        fetch.due_ms = (fetch.due_ms).min(start_ms + timing::get_first_request_delay_ms(*item));
        store.fetcher.next_due_ms = store.fetcher.next_due_ms.min(fetch.due_ms);
    }
    store.fetcher.fetches = fetches;
}

pub(crate) fn send_due_requests(context: &Context, store: &mut DataStore, outbox: &mut Outbox) {
    advance_first_requests(context, store);
    let now_ms = context.now.monotonic_ms;
    if store.fetcher.next_due_ms <= now_ms {
        let mut fetches = std::mem::take(&mut store.fetcher.fetches);
        fetches.retain(|(slot, item), _| is_needed(context, store, *slot, *item));
        let timing = store.get_fetch_timing(context);
        let (reply_delays, pushed_ms) = (&mut store.fetcher.reply_delays, &store.fetcher.pushed_ms);
        let reply_delay_ms = reply_delays.get_common_delay_ms(
            context.committee.iter_validators(),
            context.committee.get_max_faults(),
            now_ms,
        );
        // Peers no longer cache the items of earlier slots, and range sync fetches those whole.
        let near_items = (get_last_distant_slot(context).next(), Item::Certificate)..;
        let mut selections = BTreeMap::new();
        let mut requests: BTreeMap<(ValidatorIndex, Slot), Vec<Item>> = BTreeMap::new();
        for (&(slot, item), fetch) in fetches
            .range_mut(near_items.clone())
            .filter(|(_, fetch)| fetch.due_ms <= now_ms)
        {
            // The batch is probably in this validator's own queues, and a reply would only lengthen them.
            let is_overloaded =
                matches!(item, Item::Batch(_)) && context.peers.is_overloaded(context.own_index);
            if is_overloaded
                && let Some(pushed_ms) = pushed_ms.range(..=slot).map(|(_, time_ms)| *time_ms).max()
            {
                fetch.due_ms =
                    (pushed_ms + timing::PUSH_GAP_MS).min(fetch.added_ms + timing::MAX_DEFERRAL_MS);
                if fetch.due_ms > now_ms {
                    continue;
                }
            }
            let (mut peers, is_source_asked) = match fetch.attempt {
                0 => {
                    let repairer = select_repairer(context, slot, item);
                    let peers = repairer
                        .into_iter()
                        .chain(select_remote_peers(context, slot));
                    (peers.collect(), repairer.is_none())
                }
                attempt => {
                    let select = || select_peers(context, &store.fetcher.seed, slot, attempt);
                    let peers = selections.entry((slot, attempt)).or_insert_with(select);
                    (peers.clone(), attempt % 2 == 1)
                }
            };
            let is_congested =
                matches!(item, Item::Batch(_)) && timing::are_replies_congested(reply_delay_ms);
            // No quorum waits for this validator once the slot is certified.
            if is_congested || is_overloaded || store.blocks.get_certificate(slot).is_some() {
                peers.truncate(1);
            }
            let source = select_source(context, &store.pool, slot, item, fetch);
            let round_trip_ms = (peers.iter().chain(&source))
                .map(|peer| context.peers.get_round_trip_ms(*peer))
                .max();
            peers.extend(source.filter(|source| is_source_asked && !peers.contains(source)));
            fetch.due_ms =
                now_ms + timing.get_retry_delay_ms(round_trip_ms.unwrap_or(0), fetch.attempt);
            if let Item::Batch(digest) = item {
                fetch.due_ms += timing::get_congestion_wait_ms(reply_delay_ms);
                for peer in &peers {
                    reply_delays.record_request(*peer, digest, now_ms);
                }
            }
            fetch.attempt = fetch.attempt.wrapping_add(1);
            peers
                .into_iter()
                .for_each(|peer| requests.entry((peer, slot)).or_default().push(item));
            outbox.count_event(match item {
                Item::Certificate => Event::CertificateRequested,
                Item::Manifest(_) => Event::ManifestRequested,
                Item::Batch(_) => Event::BatchRequested,
            });
        }
        for ((peer, slot), items) in requests {
            for items in items.chunks(MAX_BLOCK_BATCHES) {
                outbox.send_message(
                    vec![peer],
                    Message::Request {
                        slot,
                        items: items.to_vec(),
                    },
                );
            }
        }
        store.fetcher.next_due_ms = fetches
            .range(near_items)
            .map(|(_, fetch)| fetch.due_ms)
            .min()
            .unwrap_or(u64::MAX);
        store.fetcher.fetches = fetches;
    }
    if store.fetcher.next_due_ms < u64::MAX {
        outbox
            .timers
            .set_timer(Timer::Fetch, store.fetcher.next_due_ms);
    }
}
