//! Chooses the peer for each request of a download, from the latencies and failures so far (R10).

use std::collections::{BTreeMap, VecDeque};

use delmora_types::{Slot, ValidatorIndex};

use crate::context::Context;
use crate::message::SyncReply;
use crate::timing;

/// A peer's send queue holds this many full blocks.
const QUEUED_BLOCK_COUNT: usize = 6;
/// It gets up to this many requests whose replies fit there. Three peers then fill 1 Gbit/s.
const MAX_REQUESTS_PER_PEER: usize = 12;
/// A peer that has not failed gets this many until its first reply.
const INITIAL_REQUEST_COUNT: u64 = 2;
/// A reconnection resets a link once for each lane, and requests can be open at all but the first.
const TOLERATED_RESET_COUNT: u32 = 2;
const LATENCY_SAMPLE_COUNT: usize = 15;
/// Liveness must not depend on the failure detector, so one in this many attempts ignores it.
const ATTEMPTS_PER_PROBE: u32 = 4;

/// Why a request yielded nothing. The value is added to the peer's failure count.
#[derive(Clone, Copy)]
pub(super) enum Failure {
    /// The peer is silent altogether, perhaps because this validator is cut off.
    Unreachable = 0,
    NotSupplied = 1,
    FalseReply = 16,
}

#[derive(Clone, Copy, Default)]
struct Source {
    request_count: u64,
    /// Each reply since the last failure allows one more concurrent request.
    reply_count: u64,
    /// Follows a higher sample at once, and a lower one gradually.
    latency_ms: Option<u64>,
    failure_count: u32,
    /// The link resets that met open requests.
    reset_count: u32,
    /// The time of the last failure, until the next reply.
    failed_ms: Option<u64>,
    updated_ms: u64,
    /// The peer has finalized this slot, whatever its last status says.
    claimed_slot: Slot,
}

impl Source {
    fn get_request_limit(&self, max_count: u64) -> u64 {
        let initial_count = match self.failed_ms.is_some() || self.failure_count > 0 {
            true => 1,
            false => INITIAL_REQUEST_COUNT,
        };
        max_count.min(initial_count + self.reply_count)
    }
}

pub(super) struct Sources {
    seed: u64,
    sources: BTreeMap<ValidatorIndex, Source>,
    recent_latencies_ms: VecDeque<u64>,
    pub median_latency_ms: u64,
}

impl Sources {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            sources: BTreeMap::new(),
            recent_latencies_ms: VecDeque::new(),
            median_latency_ms: 0,
        }
    }

    fn update_source(&mut self, peer: ValidatorIndex, now_ms: u64) -> &mut Source {
        let source = self.sources.entry(peer).or_default();
        source.updated_ms = now_ms;
        source
    }

    pub fn record_claim(&mut self, peer: ValidatorIndex, slot: Slot, now_ms: u64) {
        let source = self.update_source(peer, now_ms);
        source.claimed_slot = source.claimed_slot.max(slot);
    }

    /// Undoes [`Self::acquire_peer`].
    pub fn release_peer(&mut self, peer: ValidatorIndex, now_ms: u64) {
        self.update_source(peer, now_ms).request_count -= 1;
    }

    /// `latency_ms` is that of a reply, or a lower bound from a timeout.
    pub fn record_latency(&mut self, peer: ValidatorIndex, latency_ms: u64, now_ms: u64) {
        let source = self.update_source(peer, now_ms);
        let previous_ms = source.latency_ms.unwrap_or(0);
        source.latency_ms = Some(latency_ms.max(latency_ms.midpoint(previous_ms)));
    }

    pub fn record_reply(&mut self, peer: ValidatorIndex, latency_ms: u64, now_ms: u64) {
        let source = self.update_source(peer, now_ms);
        (source.reply_count, source.failed_ms) = (source.reply_count + 1, None);
        self.recent_latencies_ms.push_front(latency_ms);
        self.recent_latencies_ms.truncate(LATENCY_SAMPLE_COUNT);
        let mut samples_ms = Vec::from(self.recent_latencies_ms.clone());
        samples_ms.sort_unstable();
        self.median_latency_ms = samples_ms[samples_ms.len() / 2];
    }

    pub fn record_failure(&mut self, peer: ValidatorIndex, failure: Failure, now_ms: u64) {
        let source = self.update_source(peer, now_ms);
        source.failure_count = source.failure_count.saturating_add(failure as u32);
        (source.reply_count, source.failed_ms) = (0, Some(now_ms));
    }

    /// Repeated resets are failures, or a faulty peer could hold a request for ever.
    pub fn record_reset(&mut self, peer: ValidatorIndex, now_ms: u64) {
        let source = self.update_source(peer, now_ms);
        source.reset_count = source.reset_count.saturating_add(1);
        if source.reset_count > TOLERATED_RESET_COUNT {
            self.record_failure(peer, Failure::Unreachable, now_ms);
        }
    }

    /// Takes over another download's timeout of `peer`, unless this one has its own experience of it.
    pub fn adopt_timeout(&mut self, peer: ValidatorIndex, latency_ms: u64, now_ms: u64) {
        if !self.sources.contains_key(&peer) {
            self.record_latency(peer, latency_ms, now_ms);
            self.record_failure(peer, Failure::NotSupplied, now_ms);
        }
    }

    /// Picks the holder of `slot` whose reply is expected first, and counts a request to it. If all
    /// holders are avoided, they take turns. Returns `None` if the request should wait.
    pub fn acquire_peer(
        &mut self,
        context: &Context,
        slot: Slot,
        attempt: u32,
        expected_bytes: usize,
    ) -> Option<ValidatorIndex> {
        let parameters = context.get_parameters();
        let queue_bytes = QUEUED_BLOCK_COUNT * parameters.max_block_bytes + SyncReply::MAX_BYTES;
        let reply_bytes = expected_bytes.max(SyncReply::get_max_bytes(parameters));
        let max_count =
            (queue_bytes / reply_bytes).clamp(QUEUED_BLOCK_COUNT, MAX_REQUESTS_PER_PEER) as u64;
        let is_reply_large = expected_bytes > SyncReply::MAX_BYTES;
        // Otherwise each untried peer would seem faster than all that have sent a large reply.
        let transfer_ms = u64::from(is_reply_large) * self.median_latency_ms;
        let now_ms = context.now.monotonic_ms;
        self.sources.retain(|_, source| {
            source.request_count > 0
                || now_ms < source.updated_ms + timing::SOURCE_RECORD_LIFETIME_MS
        });
        let holders = context.peers.iter_statuses().filter_map(|(peer, status)| {
            let source = self.sources.get(&peer).copied().unwrap_or_default();
            let finalized = status.finalized;
            let is_usable = context.peers.is_responsive(peer)
                || (attempt + 1).is_multiple_of(ATTEMPTS_PER_PROBE);
            (finalized.max(source.claimed_slot) >= slot && !context.peers.is_unheard_by(peer))
                .then_some((peer, source, is_usable))
        });
        let mut failed_counts = BTreeMap::new();
        for (peer, _) in self
            .sources
            .iter()
            .filter(|(_, source)| source.failed_ms.is_some())
        {
            *failed_counts
                .entry(context.membership.get_location(*peer).0)
                .or_default() += 1;
        }
        let rank_holder = |&(peer, source, is_usable): &(ValidatorIndex, Source, bool)| {
            let failed_ms = (source.failed_ms).filter(|failed_ms| {
                now_ms < failed_ms + timing::get_source_avoidance_ms(source.failure_count)
            });
            let latency_ms = source.latency_ms.unwrap_or_else(|| {
                let failed_count = failed_counts.get(&context.membership.get_location(peer).0);
                transfer_ms
                    + timing::estimate_first_reply_ms(
                        context.peers.get_round_trip_ms(peer),
                        *failed_count.unwrap_or(&0),
                    )
            });
            // Validators with equal measurements must not all choose the same peers.
            let weight = 1_024 + (self.seed.wrapping_mul(2 * u64::from(peer.0) + 1) >> 56);
            // No request waits for a first reply, which may never come.
            let is_unproven = source.reply_count == 0
                && source.request_count >= source.get_request_limit(max_count);
            (
                !is_usable,
                failed_ms,
                is_unproven,
                (latency_ms + 1) * (source.request_count + 1) * weight,
            )
        };
        let (peer, source, _) = holders.min_by_key(rank_holder)?;
        let is_backing_off = (source.failed_ms).is_some_and(|failed_ms| {
            now_ms < failed_ms + timing::get_sync_backoff_ms(source.failure_count)
        });
        if is_backing_off || source.request_count >= source.get_request_limit(max_count) {
            return None;
        }
        self.update_source(peer, now_ms).request_count += 1;
        Some(peer)
    }
}
