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
use crate::recovery::request_window::has_small_batches;
use crate::recovery::sync::get_last_distant_slot;
use crate::timers::Timer;
use crate::timing::{self, Timing};
use crate::{Event, Message, Role};

/// Liveness must not depend on the failure detector, so one in this many attempts ignores it.
const ATTEMPTS_PER_PROBE: u32 = 4;

/// Returns the timing of requests for `item`. The window limits those for batches, so they need little
/// allowance for a chain that is behind.
fn get_fetch_timing(context: &Context, item: Item) -> Timing {
    match item {
        Item::Batch(_) => context
            .get_timing_with(timing::BEHIND_BATCH_ALLOWANCE_MS)
            .raise_allowance(context.batch_queue_ms),
        Item::Certificate | Item::Manifest(_) => context.get_timing(),
    }
}

/// Returns when a missing `item` of `slot` would have left the queues. None is on its way once peers
/// report the slot as finalized.
pub(crate) fn get_fetch_start_ms(context: &Context, slot: Slot, item: Item) -> u64 {
    let may_be_queued = slot > context.peers.get_honest_finalized();
    context.now.monotonic_ms
        + u64::from(may_be_queued) * get_fetch_timing(context, item).allowance_ms
}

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
                get_fetch_start_ms(context, slot, Item::Certificate),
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
    let is_probe = attempt % ATTEMPTS_PER_PROBE == ATTEMPTS_PER_PROBE - 1;
    candidates.retain(|peer| {
        (is_probe || context.peers.is_responsive(*peer)) && !context.peers.is_unheard_by(*peer)
    });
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
        let start_ms = get_fetch_start_ms(context, *slot, *item);
        fetch.due_ms = (fetch.due_ms).min(start_ms + timing::get_first_request_delay_ms(*item));
        store.fetcher.next_due_ms = store.fetcher.next_due_ms.min(fetch.due_ms);
    }
    store.fetcher.fetches = fetches;
}

/// Returns whether anything besides duplicates shows that batches wait in queues.
fn is_batch_lane_queued(context: &Context, reply_delay_ms: u64) -> bool {
    reply_delay_ms > timing::MAX_UNQUEUED_REPLY_DELAY_MS
        || context.batch_queue_ms > 0
        || context.peers.is_overloaded_relay(context.own_index)
}

/// Returns the peers for the next attempt of `fetch`, and the longest round trip to them or to the source.
fn select_recipients(
    context: &Context,
    store: &DataStore,
    (slot, item): (Slot, Item),
    fetch: &Fetch,
    is_congested: bool,
) -> (Vec<ValidatorIndex>, u64) {
    let (mut peers, is_source_asked) = match fetch.attempt {
        0 => {
            let repairer = select_repairer(context, slot, item);
            let remote_peers = select_remote_peers(context, slot);
            let peers = Vec::from_iter(repairer.into_iter().chain(remote_peers));
            (peers, repairer.is_none())
        }
        attempt => (
            select_peers(context, &store.fetcher.seed, slot, attempt),
            attempt % 2 == 1,
        ),
    };
    // No quorum waits for this validator once the slot is certified.
    if is_congested || store.blocks.get_certificate(slot).is_some() {
        peers.truncate(1);
    }
    let source = select_source(context, &store.pool, slot, item, fetch);
    let round_trip_ms = (peers.iter().chain(&source))
        .map(|peer| context.peers.get_round_trip_ms(*peer))
        .max();
    peers.extend(source.filter(|source| is_source_asked && !peers.contains(source)));
    peers.retain(|peer| !context.peers.is_unheard_by(*peer));
    (peers, round_trip_ms.unwrap_or(0))
}

/// Returns the items to request now from each peer, and schedules the next attempts.
fn take_due_requests(
    context: &Context,
    store: &mut DataStore,
    outbox: &mut Outbox,
) -> BTreeMap<(ValidatorIndex, Slot), Vec<Item>> {
    let now_ms = context.now.monotonic_ms;
    let mut fetches = std::mem::take(&mut store.fetcher.fetches);
    fetches.retain(|(slot, item), _| is_needed(context, store, *slot, *item));
    let reply_delay_ms = store.fetcher.reply_delays.get_common_delay_ms(
        context.committee.iter_validators(),
        context.committee.get_max_faults(),
        now_ms,
    );
    let is_queued = is_batch_lane_queued(context, reply_delay_ms);
    // Peers no longer cache the items of earlier slots, and range sync fetches those whole.
    let near_items = (get_last_distant_slot(context).next(), Item::Certificate)..;
    let open_count = (fetches.range(near_items.clone()))
        .filter(|(_, fetch)| fetch.expiry_ms > now_ms)
        .count();
    let block_bytes = context.get_parameters().max_block_bytes;
    let mut free_count =
        (store.fetcher.window.get_size(is_queued, block_bytes)).saturating_sub(open_count);
    let slots = Vec::from_iter(fetches.keys().map(|(slot, _)| *slot));
    let exempt_slots =
        (slots.chunk_by(Slot::eq)).filter(|chunk| has_small_batches(chunk.len(), block_bytes));
    let exempt_slots = Vec::from_iter(exempt_slots.map(|chunk| chunk[0]));
    let mut due = Vec::from_iter(
        (fetches.range_mut(near_items.clone())).filter(|(_, fetch)| fetch.due_ms <= now_ms),
    );
    // The oldest slot goes first, but batches that no peer supplies must not hold the window.
    due.sort_by_key(|(_, fetch)| fetch.attempt / 2);
    let mut requests: BTreeMap<_, Vec<Item>> = BTreeMap::new();
    let mut is_blocked = false;
    for (&(slot, item), fetch) in due {
        let is_batch = matches!(item, Item::Batch(_));
        let is_counted = is_batch && !exempt_slots.contains(&slot);
        if is_counted && free_count == 0 {
            is_blocked = true;
            continue;
        }
        let is_congested = is_batch && store.fetcher.window.is_congested(is_queued);
        let (peers, round_trip_ms) =
            select_recipients(context, store, (slot, item), fetch, is_congested);
        if peers.is_empty() {
            // No request was sent, so the backoff must not grow.
            fetch.attempt = fetch.attempt.wrapping_add(1) % ATTEMPTS_PER_PROBE;
            fetch.due_ms = now_ms + timing::BLOCKED_REQUEST_RECHECK_MS;
            continue;
        }
        let timing = get_fetch_timing(context, item);
        fetch.due_ms = now_ms + timing.get_retry_delay_ms(round_trip_ms, fetch.attempt);
        fetch.attempt = fetch.attempt.wrapping_add(1);
        if let Item::Batch(digest) = item {
            let queue_ms = timing::get_congestion_wait_ms(reply_delay_ms);
            fetch.due_ms += queue_ms;
            if is_counted {
                fetch.expiry_ms = now_ms + timing.get_retry_delay_ms(round_trip_ms, 0) + queue_ms;
                free_count -= 1;
            }
            store.fetcher.window.record_request(digest, now_ms);
            for peer in &peers {
                (store.fetcher.reply_delays).record_request(*peer, digest, now_ms);
            }
        }
        for peer in peers {
            requests.entry((peer, slot)).or_default().push(item);
        }
        outbox.count_event(match item {
            Item::Certificate => Event::CertificateRequested,
            Item::Manifest(_) => Event::ManifestRequested,
            Item::Batch(_) => Event::BatchRequested,
        });
    }
    let due_times_ms = fetches.range(near_items).map(|(_, fetch)| fetch.due_ms);
    store.fetcher.next_due_ms = (due_times_ms.filter(|due_ms| *due_ms > now_ms))
        .chain(is_blocked.then_some(now_ms + timing::BLOCKED_REQUEST_RECHECK_MS))
        .min()
        .unwrap_or(u64::MAX);
    (store.fetcher.fetches, store.fetcher.is_blocked) = (fetches, is_blocked);
    requests
}

pub(crate) fn send_due_requests(context: &Context, store: &mut DataStore, outbox: &mut Outbox) {
    advance_first_requests(context, store);
    if store.fetcher.next_due_ms <= context.now.monotonic_ms {
        for ((peer, slot), items) in take_due_requests(context, store, outbox) {
            for items in items.chunks(MAX_BLOCK_BATCHES) {
                let items = items.to_vec();
                outbox.send_message(vec![peer], Message::Request { slot, items });
            }
        }
    }
    if store.fetcher.next_due_ms < u64::MAX {
        outbox
            .timers
            .set_timer(Timer::Fetch, store.fetcher.next_due_ms);
    }
}
