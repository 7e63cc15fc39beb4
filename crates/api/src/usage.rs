//! The members' use of ids that are not dated: the chain's counts, and a locally measured rate.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::{Arc, Weak};

use delmora_types::api::{IdentityUsage, MemberUsage};
use delmora_types::{FinalizedBlock, IdKind, IdLimits, MemberId, PostDatedTimes, Slot};
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;

use crate::backend::ChainReader;

const BUCKET_MS: u64 = 3_600_000;
/// A day covers the members' daily cycles.
const MAX_PERIOD_MS: u64 = 24 * BUCKET_MS;
/// Bounds the cardinality of each metric.
const MAX_EXPORTED_MEMBERS: usize = 10;

/// The ids of consecutive slots, by the timestamps of their blocks.
#[derive(Default)]
struct RecentIds {
    last_slot: Slot,
    last_timestamp_ms: u64,
    /// Each with its start, oldest first.
    buckets: VecDeque<(u64, BTreeMap<MemberId, u64>)>,
}

pub(crate) struct UsageTracker {
    reader: Arc<dyn ChainReader>,
    recent_ids: Mutex<RecentIds>,
}

impl UsageTracker {
    pub fn new(reader: Arc<dyn ChainReader>) -> Self {
        Self {
            reader,
            recent_ids: Mutex::default(),
        }
    }

    pub fn record_block(&self, finalized: &FinalizedBlock) {
        let mut counts = BTreeMap::<_, u64>::new();
        for (batch, outcomes) in finalized.block.iter_batch_items(&finalized.outcomes) {
            let mut transfers = batch.iter().zip(outcomes);
            for (member, positions) in batch.iter_member_ranges() {
                let uses =
                    (transfers.by_ref().take(positions.len())).filter(|(transfer, outcome)| {
                        outcome.uses_id() && transfer.get_key().get_kind() != IdKind::Dated
                    });
                if let count @ 1.. = uses.count() {
                    *counts.entry(member).or_default() += count as u64;
                }
            }
        }
        let recent = &mut *self.recent_ids.lock();
        if std::mem::replace(&mut recent.last_slot, finalized.link.slot).next()
            != finalized.link.slot
        {
            recent.buckets.clear();
        }
        let now_ms = (recent.last_timestamp_ms).max(finalized.block.get_header().timestamp_ms);
        recent.last_timestamp_ms = now_ms;
        recent
            .buckets
            .retain(|(start_ms, _)| now_ms - start_ms <= MAX_PERIOD_MS);
        match recent.buckets.back_mut() {
            Some((start_ms, bucket)) if now_ms - *start_ms < BUCKET_MS => {
                for (member, count) in counts {
                    *bucket.entry(member).or_default() += count;
                }
            }
            _ => recent.buckets.push_back((now_ms, counts)),
        }
    }

    /// Returns the usage of the members that `is_listed` selects.
    pub fn build_report(&self, is_listed: impl Fn(MemberId) -> bool) -> IdentityUsage {
        let tip = self.reader.get_chain_state();
        let (local, recent) = (self.reader.get_post_dated_times(), self.recent_ids.lock());
        let find_post_dated_time_ms = |member| match tip.get_post_dated_times() {
            Some(agreed) => agreed.get_time_ms(member),
            None => (local.unknown_through_ms)
                .filter(|time_ms| *time_ms == PostDatedTimes::MAX_TIME_MS)
                .or(local.times.get_time_ms(member)),
        };
        let configuration = tip.get_configuration();
        let period_ms =
            (recent.buckets.front()).map_or(0, |(start_ms, _)| recent.last_timestamp_ms - start_ms);
        let build_row = |member: MemberId| {
            let counts = recent
                .buckets
                .iter()
                .filter_map(|(_, bucket)| bucket.get(&member));
            let identity = tip.get_identity();
            let limits = identity.map_or(IdLimits::DEFAULT, |identity| identity.get_limits(member));
            let used = identity.map(|identity| identity.get_member(member));
            let mut row = MemberUsage {
                member,
                count: used.map_or(0, |used| used.count),
                quota: limits.quota,
                import_count: used.map_or(0, |used| used.import_count),
                import_allowance: limits.import_allowance,
                is_migrated: used.is_some_and(|used| used.is_migrated),
                recent_count: counts.sum(),
                remaining_seconds: None,
                post_dated_until_ms: find_post_dated_time_ms(member),
            };
            if row.recent_count > 0 && period_ms > 0 {
                let free_count = limits.get_payment_limit().saturating_sub(row.count);
                let remaining_ms = free_count as f64 * period_ms as f64 / row.recent_count as f64;
                row.remaining_seconds = Some((remaining_ms / 1000.0) as u64);
            }
            row
        };
        let members = configuration.get_members().iter().map(|member| member.id);
        IdentityUsage {
            slot: tip.get_link().slot,
            protocol_version: configuration.get_protocol_version(),
            period_ms,
            members: members
                .filter(|member| is_listed(*member))
                .map(build_row)
                .collect(),
        }
    }
}

fn get_payment_limit(row: &MemberUsage) -> u64 {
    let limits = IdLimits {
        quota: row.quota,
        import_allowance: row.import_allowance,
    };
    limits.get_payment_limit()
}

/// Exports the members that are nearest to their limits. The reference is weak, because the tracker's
/// reader can own the registry.
#[derive(Debug)]
pub(crate) struct UsageMetrics(pub Weak<UsageTracker>);

impl Collector for UsageMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let Some(tracker) = self.0.upgrade() else {
            return Ok(());
        };
        let usage = tracker.build_report(|_| true);
        let mut encode_gauge = |name, help, values: &[(MemberId, f64)]| {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (member, value) in values.iter().take(MAX_EXPORTED_MEMBERS) {
                family
                    .encode_family(&[("member", member.0)])?
                    .encode_gauge(value)?;
            }
            Ok(())
        };
        let compute_ratio =
            |row: &MemberUsage| row.count as f64 / get_payment_limit(row).max(1) as f64;
        let mut ratios = Vec::from_iter(
            usage
                .members
                .iter()
                .map(|row| (row.member, compute_ratio(row))),
        );
        ratios.sort_by(|left, right| right.1.total_cmp(&left.1));
        encode_gauge(
            "delmora_api_id_quota_ratio",
            "The used fraction of a member's permanent ids for payments, for the highest ones",
            &ratios,
        )?;
        // One file soon after a start would look like a lasting rate.
        let rows = usage
            .members
            .iter()
            .filter(|_| usage.period_ms >= BUCKET_MS);
        let mut durations = Vec::from_iter(
            rows.filter_map(|row| Some((row.member, row.remaining_seconds? as f64))),
        );
        durations.sort_by(|left, right| left.1.total_cmp(&right.1));
        encode_gauge(
            "delmora_api_id_quota_remaining_seconds",
            "How long a member's permanent ids last at its recent rate, for the shortest times",
            &durations,
        )
    }
}
