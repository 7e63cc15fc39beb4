//! Finds the dated ids that protocol version 3 may have paid and forgotten (KB405). Version 4 refuses those
//! itself, once its validators have agreed on them.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use delmora_types::api::{EvidenceVerifier, IdentityUsage};
use delmora_types::{IdKind, MemberId, PostDatedTimes, TransferKey};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::Instant;

use super::context::{Identity, PostDatedBound};
use crate::Error;
use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::timing::REQUEST_TIMEOUT;

/// While no listed validator knows the time, every dated id costs a check of the statement.
const UNKNOWN_TIME_LIFETIME: Duration = Duration::from_secs(60);

impl Identity {
    /// Returns whether the ledger of protocol version 4 may still pay the id of `key` if it is post-dated.
    pub(super) fn may_precede_agreement(&self, key: TransferKey) -> bool {
        self.is_switch_recent.load(Relaxed)
            && key.get_kind() == IdKind::Dated
            && !self.is_known_migrated(key.debtor_member)
    }

    /// Returns whether the time in `key` is at most its member's `post_dated_until_ms`, as far as that is known.
    pub(super) fn may_be_post_dated(&self, key: TransferKey) -> bool {
        let member_state = self.get_member(key.debtor_member);
        let bound = *member_state.post_dated.lock();
        let is_within = |until_ms: Option<u64>| until_ms.is_some() && key.get_time_ms() <= until_ms;
        match member_state.is_history_too_long.load(Relaxed) {
            // No check can follow, so one validator's false time would stop the member's payments.
            true => is_within(bound.majority_until_ms),
            false => bound.is_unknown || is_within(bound.until_ms),
        }
    }

    /// Returns whether [`Self::may_be_post_dated`] is current for `member`. An id that was paid after
    /// the fetch is remembered for a window.
    pub(super) fn has_post_dated_time(&self, member: MemberId) -> bool {
        let window_ms = (self.pool.verifier.get_parameters()).get_deduplication_window_ms();
        let bound = *self.get_member(member).post_dated.lock();
        (bound.fetched_at.map(|time| time.elapsed())).is_some_and(|age| {
            age < Duration::from_millis(window_ms / 4)
                && (!bound.is_unknown || age < UNKNOWN_TIME_LIFETIME)
        })
    }

    /// Asks all listed validators, until `f + 1` have given the only answer. Release 0.4.0 refuses the request.
    pub(super) async fn fetch_post_dated_time(&self, member: MemberId) -> Result<(), Error> {
        let (started_at, pool) = (Instant::now(), &self.pool);
        let path = &format!("/v1/identity-usage?member={member}");
        let fetch_usage = |endpoint: usize| async move {
            let request = pool.connections[endpoint].get_json::<IdentityUsage>(path);
            let timeout = pool.scale_timeout(REQUEST_TIMEOUT);
            (endpoint, apply_timeout(timeout, request).await)
        };
        let mut responses =
            FuturesUnordered::from_iter((0..pool.connections.len()).map(fetch_usage));
        let (mut times_ms, mut known_times_ms) = (Vec::new(), Vec::new());
        let required_count = pool.count_required_refusals();
        while let Some((endpoint, response)) = responses.next().await {
            match response {
                Ok(usage) => {
                    let until_ms = (usage.members.first()).and_then(|row| row.post_dated_until_ms);
                    times_ms.push(until_ms);
                    if until_ms != Some(PostDatedTimes::MAX_TIME_MS) {
                        known_times_ms.push(until_ms);
                    }
                }
                Err(RequestError::Http { status, .. })
                    if matches!(u16::from(status), 403 | 404) =>
                {
                    times_ms.push(None);
                }
                Err(error) => pool.record_failure(endpoint, &error),
            }
            if known_times_ms.len() >= required_count
                && times_ms.iter().all(|time_ms| *time_ms == times_ms[0])
            {
                break;
            }
        }
        if times_ms.is_empty() {
            return Err(Error::Unavailable {
                last_failure: pool.describe_last_failure(started_at),
            });
        }
        times_ms.sort_unstable();
        let member_state = self.get_member(member);
        let mut bound = member_state.post_dated.lock();
        *bound = PostDatedBound {
            fetched_at: Some(started_at),
            is_unknown: known_times_ms.is_empty()
                && times_ms.contains(&Some(PostDatedTimes::MAX_TIME_MS)),
            until_ms: known_times_ms.into_iter().fold(bound.until_ms, Option::max),
            majority_until_ms: times_ms
                [times_ms.len() - required_count.min(times_ms.len().div_ceil(2))],
        };
        Ok(())
    }
}
