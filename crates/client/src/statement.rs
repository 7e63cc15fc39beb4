//! Follows a member's statement across validator failures, releasing only what is proved complete.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::{
    EvidenceVerifier, HeadProof, StatementFrame, StatementPart, StatementRange, StatementStart,
    StatementVerifier,
};
use delmora_types::size_limits::MAX_FRAME_BYTES;
use http::StatusCode;

use crate::Error;
use crate::attempts::Attempts;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::STATEMENT_TIMEOUT;
use crate::frame_stream::{Resumable, StreamSource, UnprovedLimit};
use crate::pool::Pool;

/// Yields the verified parts of a statement in order, with no gap or repeat.
pub struct StatementFollower {
    reader: Resumable<StatementReader, Option<StatementPart>>,
}

struct StatementReader {
    pool: Arc<Pool>,
    verifier: StatementVerifier,
    source: StreamSource,
    /// Whether the stream has delivered transfers or steps since the last part.
    has_unproved_frames: bool,
    unproved_limit: UnprovedLimit,
}

impl StatementFollower {
    pub(crate) fn new(pool: Arc<Pool>, range: StatementRange) -> Self {
        Self {
            reader: Resumable::new(StatementReader {
                pool,
                verifier: StatementVerifier::new(range),
                source: StreamSource::default(),
                has_unproved_frames: false,
                unproved_limit: UnprovedLimit::default(),
            }),
        }
    }

    /// Returns the next part, or `None` after the last slot of the range. While the member has no
    /// transfers, an empty part arrives about every second. It is cancel safe: the next call
    /// continues the same wait, with its timeouts.
    ///
    /// # Errors
    /// [`Error::Unavailable`] after `read_timeout` without a part, also in a halt. Calling again resumes.
    pub async fn next_part(&mut self) -> Result<Option<StatementPart>, Error> {
        let start_call = async |mut reader: StatementReader| {
            let result = reader.wait_for_part().await;
            (reader, result)
        };
        self.reader.run_call(start_call).await
    }
}

impl StatementReader {
    async fn wait_for_part(&mut self) -> Result<Option<StatementPart>, Error> {
        let StatementRange { from, to, .. } = self.verifier.get_remaining_range();
        if to.is_some_and(|to| to < from) {
            return Ok(None);
        }
        let (pool, mut attempts) = (self.pool.clone(), Attempts::start());
        let mut refusing_endpoints = HashSet::new();
        loop {
            let endpoint = self.source.select_endpoint(&pool, &attempts);
            let known_number = pool.verifier.get_configuration().get_number();
            let timeout = attempts.get_timeout(&pool, STATEMENT_TIMEOUT);
            self.has_unproved_frames = false;
            let error = match self.receive_part(endpoint, timeout).await {
                Ok(part) => {
                    let timestamp_ms = part.last_slot_proof.header.timestamp_ms;
                    if (self.source).record_proof(&pool, timestamp_ms, STATEMENT_TIMEOUT) {
                        self.verifier.restart_stream();
                    }
                    return Ok(Some(part));
                }
                Err(error) => error,
            };
            self.verifier.restart_stream();
            if pool.explain_failure(endpoint, &error, known_number).await {
                self.source.close_stream();
                continue;
            }
            if let RequestError::Http {
                status: StatusCode::NOT_FOUND,
                detail,
            } = &error
            {
                refusing_endpoints.insert(endpoint);
                if refusing_endpoints.len() >= pool.count_required_refusals() {
                    self.source.close_stream();
                    return Err(Error::NoStatement {
                        reason: detail.escape_debug().to_string(),
                    });
                }
            }
            (self.source)
                .handle_failure(
                    &pool,
                    &mut attempts,
                    (endpoint, error),
                    self.has_unproved_frames,
                )
                .await?;
        }
    }

    async fn receive_part(
        &mut self,
        endpoint: EndpointIndex,
        timeout: Duration,
    ) -> Result<StatementPart, RequestError> {
        let StatementRange { member, from, to } = self.verifier.get_remaining_range();
        self.pool.update_if_outdated(endpoint).await?;
        let to = to.map(|slot| format!("&to={slot}")).unwrap_or_default();
        let path = format!("/v1/members/{member}/statement?from={from}{to}");
        let stream = (self
            .source
            .open_stream(&self.pool, endpoint, &path, timeout))
        .await?;
        let proof_verifier = &*self.pool.verifier;
        let max_block_bytes = proof_verifier.get_highest_max_block_bytes();
        let max_bytes = self.unproved_limit.get_max_bytes(max_block_bytes);
        loop {
            let (parameters, unproved_bytes) = (
                proof_verifier.get_parameters(),
                self.verifier.get_unproved_bytes(),
            );
            if unproved_bytes > max_bytes {
                self.unproved_limit.record_excess();
                let cause =
                    format!("more than {max_bytes} bytes of its statement have no proof yet");
                return Err(RequestError::Transport(cause));
            }
            let mut frame: StatementFrame =
                stream.read_item(MAX_FRAME_BYTES.min(max_bytes)).await?;
            // A saved statement is complete only for the times after the slot of this proof.
            if let StatementFrame::Start(start) = &frame
                && start.slot_proof.header.slot >= from
                && from.saturating_sub(1)
                    > (proof_verifier.get_configuration()).get_last_version_1_slot()
            {
                return Err(RequestError::Invalid(format!(
                    "the start frame does not prove the slot before {from}"
                )));
            }
            if let StatementFrame::Start(StatementStart { slot_proof, .. })
            | StatementFrame::Proof(HeadProof { slot_proof, .. })
            | StatementFrame::End(slot_proof) = &mut frame
            {
                proof_verifier
                    .accept_slot_proof(slot_proof)
                    .map_err(RequestError::from_invalid)?;
            } else {
                self.has_unproved_frames = true;
            }
            let part = self
                .verifier
                .accept_frame(frame, proof_verifier)
                .map_err(RequestError::from_invalid)?;
            // Each proved slot earns its interval, so a validator cannot lag by more than the timeout.
            let slot_count = self.verifier.get_remaining_range().from.0 - from.0;
            stream.credit = stream.max_credit.min(
                stream.credit + Duration::from_millis(slot_count * parameters.slot_interval_ms),
            );
            if let Some(part) = part {
                self.unproved_limit.record_proof(unproved_bytes);
                return Ok(part);
            }
        }
    }
}
