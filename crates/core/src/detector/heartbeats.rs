//! Sends heartbeats to this validator's watchers, and watches the peers that send it theirs.

use std::collections::BTreeMap;

use delmora_types::ValidatorIndex;

use super::rate_limit::RateLimit;
use crate::context::Context;
use crate::message::{Heartbeat, Liveness};
use crate::outbox::Outbox;
use crate::{Committee, Message, timing};

const WATCHER_COUNT: usize = 3;
/// Faulty peers can ask every validator to watch them, and then make it raise alarms.
const MAX_WATCHED_COUNT: usize = 2 * WATCHER_COUNT;
/// One silence raises this many alarms. The second replaces those of watchers that are down too.
const ALARMS_PER_SILENCE: u64 = 2;
/// A peer's longest gap falls by 1 ms with this many heartbeats.
const GAP_DECAY_HEARTBEATS: u32 = 4;
/// A duration of fsyncs grows by this much each time that it is passed on, so that old and distant ones fade.
const SYNC_HOP_MS: u64 = 10;
/// The same for a load.
const LOAD_HOP_PERCENT: u8 = 5;

#[derive(Default)]
struct Watch {
    /// `None` while the peer has not asked to be watched.
    interval_ms: Option<u64>,
    /// See [`Heartbeat::sync_ms`].
    sync_ms: u64,
    /// See [`Heartbeat::busy_percent`].
    busy_percent: u8,
    last_heartbeat_ms: u64,
    heartbeat_count: u32,
    /// The longest recent time between two heartbeats, which covers retransmissions and scheduling delays.
    max_gap_ms: u64,
    /// The alarms since the last heartbeat.
    alarm_count: u64,
    alarm_limit: RateLimit<{ 2 * ALARMS_PER_SILENCE }, 4_000>,
}

#[derive(Default)]
pub(super) struct Heartbeats {
    /// The other validators in the order in which they become watchers, and in which they are watched.
    successors: Vec<ValidatorIndex>,
    predecessors: Vec<ValidatorIndex>,
    watchers: Vec<ValidatorIndex>,
    next_send_ms: u64,
    watches: BTreeMap<ValidatorIndex, Watch>,
}

/// The result of [`Heartbeats::check_watches`].
pub(super) struct WatchResult {
    /// The peers to raise an alarm for.
    pub alarms: Vec<ValidatorIndex>,
    /// Every watched peer is overdue, so this validator may be the one that is cut off.
    pub are_all_overdue: bool,
    pub next_due_ms: u64,
}

/// Returns the validators after `own_index` in a ring in which the regions alternate, with whether
/// each is in its region.
fn list_ring(committee: &Committee, own_index: ValidatorIndex) -> Vec<(bool, ValidatorIndex)> {
    let mut ring = Vec::new();
    for (region, members) in committee.get_regions().iter().enumerate() {
        let is_own_region = members.contains(&own_index);
        ring.extend(members.iter().enumerate().map(|(index, member)| {
            let position = ((index as u64) << 32) / members.len() as u64;
            (position, region, is_own_region, *member)
        }));
    }
    ring.sort_unstable();
    let Some(own_position) = ring.iter().position(|entry| entry.3 == own_index) else {
        return Vec::new();
    };
    ring.rotate_left(own_position);
    (ring.into_iter().skip(1))
        .map(|(_, _, is_own_region, member)| (is_own_region, member))
        .collect()
}

impl Heartbeats {
    /// Other regions come first, because a validator's own region tends to fail with it.
    pub fn apply_membership(&mut self, context: &Context) {
        let sort_peers = |mut ring: Vec<(bool, ValidatorIndex)>| {
            ring.sort_by_key(|(is_own_region, _)| *is_own_region);
            Vec::from_iter(ring.into_iter().map(|(_, peer)| peer))
        };
        let ring = list_ring(&context.committee, context.own_index);
        self.predecessors = sort_peers(ring.iter().rev().copied().collect());
        self.successors = sort_peers(ring);
        (self.watches).retain(|peer, _| context.committee.has_validator(*peer));
    }

    /// Sends the heartbeats if they are due, and returns when the next ones are. Without a quorum no
    /// view depends on them, so they stop.
    pub fn send_due_heartbeats(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sync_ms: u64,
        busy_percent: u8,
    ) -> u64 {
        let (now_ms, peers) = (context.now.monotonic_ms, &context.peers);
        if now_ms < self.next_send_ms {
            return self.next_send_ms;
        }
        let watchers: Vec<_> = (self.successors.iter().copied())
            .filter(|peer| peers.is_responsive(*peer) && !peers.is_legacy(*peer))
            .take(WATCHER_COUNT * usize::from(peers.is_quorum_reachable()))
            .collect();
        self.watchers.retain(|peer| !watchers.contains(peer));
        let former = std::mem::replace(&mut self.watchers, watchers.clone());
        outbox.send_message(former, Message::Liveness(Liveness::Unwatch));
        let interval_ms = (peers.get_timing())
            .get_heartbeat_interval_ms(context.get_parameters().slot_interval_ms);
        self.next_send_ms = match watchers.is_empty() {
            true => now_ms + interval_ms.max(timing::SILENCE_SLACK_MS),
            false => now_ms + interval_ms,
        };
        // A validator whose watched peers all have slow disks thus learns of the fast ones beyond them.
        let sync_ms =
            (self.get_fastest_sync_ms()).map_or(sync_ms, |ms| sync_ms.min(ms + SYNC_HOP_MS));
        let [interval_ms, sync_ms] =
            [interval_ms, sync_ms].map(|ms| ms.try_into().unwrap_or(u16::MAX));
        let heartbeat = Liveness::Heartbeat(Heartbeat {
            interval_ms,
            sync_ms,
            busy_percent: (self.get_lowest_busy_percent()).map_or(busy_percent, |percent| {
                busy_percent.min(percent.saturating_add(LOAD_HOP_PERCENT))
            }),
        });
        outbox.send_message(watchers, Message::Liveness(heartbeat));
        self.next_send_ms
    }

    /// Returns when the next heartbeat is overdue at the earliest.
    pub fn record_heartbeat(
        &mut self,
        context: &Context,
        sender: ValidatorIndex,
        heartbeat: Heartbeat,
    ) -> u64 {
        let (now_ms, interval_ms) = (context.now.monotonic_ms, heartbeat.interval_ms.into());
        let watch = self.watches.entry(sender).or_default();
        (watch.sync_ms, watch.busy_percent) = (heartbeat.sync_ms.into(), heartbeat.busy_percent);
        watch.heartbeat_count = watch.heartbeat_count.wrapping_add(1);
        if watch.heartbeat_count.is_multiple_of(GAP_DECAY_HEARTBEATS) {
            watch.max_gap_ms = watch.max_gap_ms.saturating_sub(1);
        }
        let gap_ms = now_ms - watch.last_heartbeat_ms;
        if watch.interval_ms.is_some() && gap_ms <= timing::MAX_HEARTBEAT_GAP_MS {
            watch.max_gap_ms = watch.max_gap_ms.max(gap_ms);
        }
        (watch.interval_ms, watch.last_heartbeat_ms) = (Some(interval_ms), now_ms);
        watch.alarm_count = 0;
        now_ms
            + (context.peers.get_timing()).get_heartbeat_timeout_ms(interval_ms, watch.max_gap_ms)
    }

    fn iter_current_watches(&self) -> impl Iterator<Item = &Watch> {
        let watches = self.watches.values();
        watches.filter(|watch| watch.interval_ms.is_some() && watch.alarm_count == 0)
    }

    /// Returns the lowest typical load that a watched peer reports.
    pub fn get_lowest_busy_percent(&self) -> Option<u8> {
        self.iter_current_watches()
            .map(|watch| watch.busy_percent)
            .min()
    }

    /// Returns the lowest typical duration of an fsync that a watched peer reports.
    pub fn get_fastest_sync_ms(&self) -> Option<u64> {
        self.iter_current_watches().map(|watch| watch.sync_ms).min()
    }

    pub fn stop_watching(&mut self, peer: ValidatorIndex) {
        if let Some(watch) = self.watches.get_mut(&peer) {
            watch.interval_ms = None;
        }
    }

    /// No heartbeat is overdue before `earliest_ms`.
    pub fn check_watches(&mut self, context: &Context, earliest_ms: u64) -> WatchResult {
        let (now_ms, timing) = (context.now.monotonic_ms, context.peers.get_timing());
        let (mut alarms, mut next_due_ms) = (Vec::new(), u64::MAX);
        let own_interval_ms =
            timing.get_heartbeat_interval_ms(context.get_parameters().slot_interval_ms);
        let (mut watched_count, mut has_timely_peer, mut has_new_silence) = (0, false, false);
        for peer in &self.predecessors {
            let Some(watch) = self.watches.get_mut(peer) else {
                continue;
            };
            let (Some(interval_ms), Some(last_message_ms)) =
                (watch.interval_ms, context.peers.get_last_message_ms(*peer))
            else {
                continue;
            };
            if watch.alarm_count == ALARMS_PER_SILENCE {
                continue;
            }
            let timeout_ms = timing.get_heartbeat_timeout_ms(interval_ms, watch.max_gap_ms);
            let get_due_ms = |alarm_count| {
                (last_message_ms + timeout_ms).max(earliest_ms)
                    + alarm_count * timing::ALARM_REPEAT_DELAY_MS
            };
            if get_due_ms(watch.alarm_count) <= now_ms {
                has_new_silence |= watch.alarm_count == 0;
                watch.alarm_count += 1;
                if context.peers.is_heard(*peer) && watch.alarm_limit.try_acquire(now_ms) {
                    alarms.push(*peer);
                }
            }
            if watch.alarm_count < ALARMS_PER_SILENCE {
                next_due_ms = next_due_ms.min(get_due_ms(watch.alarm_count));
            }
            // A faulty peer could ask for an interval that never ends.
            has_timely_peer |= watch.alarm_count == 0 && interval_ms <= 2 * own_interval_ms;
            watched_count += 1;
            if watched_count == MAX_WATCHED_COUNT {
                break;
            }
        }
        WatchResult {
            alarms,
            are_all_overdue: has_new_silence && !has_timely_peer,
            next_due_ms,
        }
    }
}
