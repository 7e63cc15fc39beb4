//! Under protocol version 3, finds the dated ids that the ledger may have paid and forgotten (KB405).
//! Version 4 refuses those at admission.

use std::time::Duration;

use delmora_types::api::{EvidenceVerifier, IdentityUsage};
use delmora_types::{MemberId, TransferKey};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::Instant;

use super::context::Identity;
use crate::Error;
use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::timing::REQUEST_TIMEOUT;

impl Identity {
    /// Returns whether the time in `key` is at most its member's `post_dated_until_ms`, as far as that is known.
    pub(super) fn may_be_post_dated(&self, key: TransferKey) -> bool {
        let (_, until_ms) = *self.get_member(key.debtor_member).post_dated.lock();
        until_ms.is_some() && key.get_time_ms() <= until_ms
    }

    /// Returns whether [`Self::may_be_post_dated`] is current for `member`. An id that was paid after
    /// the fetch is remembered for a window.
    pub(super) fn has_post_dated_time(&self, member: MemberId) -> bool {
        let window_ms = (self.pool.verifier.get_parameters()).get_deduplication_window_ms();
        let (fetched_at, _) = *self.get_member(member).post_dated.lock();
        fetched_at.is_some_and(|time| time.elapsed() < Duration::from_millis(window_ms / 4))
    }

    /// Takes the first answer of the listed validators. Release 0.4.0 refuses the request.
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
        let mut answer = None;
        while let Some((endpoint, response)) = responses.next().await {
            match response {
                Ok(usage) => {
                    answer = Some(
                        usage
                            .members
                            .first()
                            .and_then(|row| row.post_dated_until_ms),
                    );
                    break;
                }
                Err(RequestError::Http { status, .. })
                    if matches!(u16::from(status), 403 | 404) =>
                {
                    answer = Some(None)
                }
                Err(error) => pool.record_failure(endpoint, &error),
            }
        }
        let until_ms = answer.ok_or_else(|| Error::Unavailable {
            last_failure: pool.describe_last_failure(started_at),
        })?;
        let member_state = self.get_member(member);
        let mut post_dated = member_state.post_dated.lock();
        *post_dated = (Some(started_at), post_dated.1.max(until_ms));
        Ok(())
    }
}
