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
use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::{STATEMENT_TIMEOUT, get_read_timeout};
use crate::frame_stream::FrameStream;
use crate::pool::Pool;

/// Yields the verified parts of a statement in order, with no gap or repeat.
pub struct StatementFollower {
    pool: Arc<Pool>,
    verifier: StatementVerifier,
    stream: Option<(EndpointIndex, FrameStream)>,
    /// Streams that timed out since the last part.
    timeout_count: u32,
}

impl StatementFollower {
    pub(crate) fn new(pool: Arc<Pool>, range: StatementRange) -> Self {
        Self {
            pool,
            verifier: StatementVerifier::new(range),
            stream: None,
            timeout_count: 0,
        }
    }

    /// Returns the next part, or `None` after the last slot of the range. While the member has no
    /// transfers, an empty part arrives about every second. It is cancel safe.
    ///
    /// # Errors
    /// [`Error::Unavailable`] after `read_timeout` without a part, also in a halt. Calling again resumes.
    pub async fn next_part(&mut self) -> Result<Option<StatementPart>, Error> {
        let StatementRange { from, to, .. } = self.verifier.get_remaining_range();
        if to.is_some_and(|to| to < from) {
            return Ok(None);
        }
        let mut attempts = Attempts::start();
        let mut refusing_endpoints = HashSet::new();
        loop {
            let endpoint = (self.stream.as_ref())
                .map_or_else(|| self.pool.get_read_endpoint(), |stream| stream.0);
            let known_number = self.pool.verifier.get_configuration().get_number();
            let error = match self.receive_part(endpoint).await {
                Ok(part) => return Ok(Some(part)),
                Err(error) => error,
            };
            self.stream = None;
            self.verifier.restart_stream();
            if self
                .pool
                .explain_failure(endpoint, &error, known_number)
                .await
            {
                continue;
            }
            self.timeout_count += u32::from(matches!(error, RequestError::Timeout(_)));
            if let RequestError::Http {
                status: StatusCode::NOT_FOUND,
                detail,
            } = &error
            {
                refusing_endpoints.insert(endpoint);
                let max_faults = self.pool.verifier.get_configuration().get_max_faults();
                if refusing_endpoints.len() == self.pool.connections.len().min(max_faults + 1) {
                    return Err(Error::NoStatement {
                        reason: detail.escape_debug().to_string(),
                    });
                }
            }
            attempts
                .handle_failures(&self.pool, &[(endpoint, error)])
                .await?;
        }
    }

    async fn receive_part(
        &mut self,
        endpoint: EndpointIndex,
    ) -> Result<StatementPart, RequestError> {
        let StatementRange { member, from, to } = self.verifier.get_remaining_range();
        self.pool.update_if_outdated(endpoint).await?;
        let timeout = get_read_timeout(STATEMENT_TIMEOUT, self.timeout_count);
        let (_, stream) = match &mut self.stream {
            Some(stream) => stream,
            None => {
                let to = to.map(|slot| format!("&to={slot}")).unwrap_or_default();
                let path = format!("/v1/members/{member}/statement?from={from}{to}");
                let body =
                    apply_timeout(timeout, self.pool.connections[endpoint].open_stream(&path))
                        .await?;
                self.stream
                    .insert((endpoint, FrameStream::new(body, timeout)))
            }
        };
        let proof_verifier = &*self.pool.verifier;
        loop {
            let parameters = proof_verifier.get_parameters();
            let mut frame: StatementFrame = stream.read_item(MAX_FRAME_BYTES).await?;
            if let StatementFrame::Start(StatementStart { slot_proof, .. })
            | StatementFrame::Proof(HeadProof { slot_proof, .. })
            | StatementFrame::End(slot_proof) = &mut frame
            {
                proof_verifier
                    .accept_slot_proof(slot_proof)
                    .map_err(RequestError::from_invalid)?;
            }
            let part = self
                .verifier
                .accept_frame(frame, proof_verifier)
                .map_err(RequestError::from_invalid)?;
            // Each proved slot earns its interval, so a validator cannot lag by more than the timeout.
            let slot_count = self.verifier.get_remaining_range().from.0 - from.0;
            stream.credit = timeout.min(
                stream.credit + Duration::from_millis(slot_count * parameters.slot_interval_ms),
            );
            if let Some(part) = part {
                self.timeout_count = 0;
                return Ok(part);
            }
        }
    }
}
