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
        let bound = *self.get_member(key.debtor_member).post_dated.lock();
        bound.is_unknown || bound.until_ms.is_some() && key.get_time_ms() <= bound.until_ms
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

    /// Takes the latest time among `f + 1` listed validators that know it, or all that answer. Release 0.4.0 refuses the request.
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
        let (mut answer, mut is_unknown, mut known_count) = (None, false, 0);
        while let Some((endpoint, response)) = responses.next().await {
            match response {
                Ok(usage) => {
                    let until_ms = (usage.members.first()).and_then(|row| row.post_dated_until_ms);
                    let is_known = until_ms != Some(PostDatedTimes::MAX_TIME_MS);
                    answer = answer.max(Some(until_ms.filter(|_| is_known)));
                    is_unknown |= !is_known;
                    known_count += usize::from(is_known);
                    if known_count >= pool.count_required_refusals() {
                        break;
                    }
                }
                Err(RequestError::Http { status, .. })
                    if matches!(u16::from(status), 403 | 404) =>
                {
                    answer.get_or_insert(None);
                }
                Err(error) => pool.record_failure(endpoint, &error),
            }
        }
        let until_ms = answer.ok_or_else(|| Error::Unavailable {
            last_failure: pool.describe_last_failure(started_at),
        })?;
        let member_state = self.get_member(member);
        let mut bound = member_state.post_dated.lock();
        *bound = PostDatedBound {
            fetched_at: Some(started_at),
            until_ms: bound.until_ms.max(until_ms),
            is_unknown: is_unknown && known_count == 0,
        };
        Ok(())
    }
}
