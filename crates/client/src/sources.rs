//! The reads of an observer from its sources, with a client's verification and failover.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{
    Assertion, ChainProof, ExecutionCertificate, ExecutionProof, Hash, SignatureSet, Slot,
};
use http::StatusCode;
use tokio::time::Instant;

use crate::attempts::HEDGE_DELAY;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::REQUEST_TIMEOUT;
use crate::pool::Pool;
use crate::{BlockFollower, ClientConfig, Endpoint, Error, ProofVerifier, TlsConfig, slots, tip};

/// A sync reply can hold a full block, and waits behind those of earlier requests.
const SYNC_TIMEOUT: Duration = Duration::from_secs(8);

/// The source that supplied a reply.
#[derive(Clone, Copy, Debug)]
pub struct SourceIndex(EndpointIndex);

/// The connections to each source: a validator or an observer, neither of which is trusted. Clones
/// share the connections. A read fails after 30 s without a verified answer.
#[derive(Clone)]
pub struct Sources(Arc<Pool>);

impl Sources {
    /// `urls` are in the order of preference. `tls` needs the role auditor.
    pub fn new(
        urls: &[String],
        tls: Option<TlsConfig>,
        verifier: Arc<ProofVerifier>,
    ) -> Result<Self, Error> {
        let endpoints = urls.iter().enumerate().map(|(position, url)| Endpoint {
            validator: Endpoint::make_placeholder_index(position),
            url: url.clone(),
        });
        let config = ClientConfig {
            tls,
            ..ClientConfig::new(endpoints.collect())
        };
        Ok(Self(Arc::new(Pool::new(&config, verifier)?)))
    }

    /// Follows the proved blocks from `first_slot` on. It leaves a stream with many large blocks that
    /// lack a proof, since range sync supplies those.
    pub fn follow_blocks(&self, first_slot: Slot) -> BlockFollower {
        BlockFollower::for_observer(self.0.clone(), first_slot)
    }

    /// Adds the configurations that any source proves to the verifier.
    pub async fn update_configuration(&self) -> Result<(), Error> {
        self.0.fetch_configuration().await.map(drop)
    }

    /// Returns the highest slot that a source proves to be decided.
    pub async fn fetch_finalized_slot(&self) -> Result<Slot, Error> {
        Ok(tip::find_tip(&self.0, get_unix_time_ms(), None).await?.slot)
    }

    /// Returns a proof of the chain hash of `slot` or a later one.
    pub async fn fetch_chain_proof(&self, slot: Slot) -> Result<ChainProof, Error> {
        let request_proof = async |endpoint| {
            let proof = slots::request_chain_proof(&self.0, endpoint, slot).await?;
            proof.ok_or_else(|| RequestError::Transport(format!("no proof of slot {slot}")))
        };
        let (_, (_, proof)) = (self.0.read_with_failover(REQUEST_TIMEOUT, request_proof)).await?;
        Ok(proof)
    }

    /// Returns the chain hash of `slot` from the certified header one window later.
    pub async fn fetch_chain_hash(&self, slot: Slot) -> Result<Hash, Error> {
        let request_header = |endpoint| slots::request_anchor_header(&self.0, endpoint, slot);
        let (_, header) = (self.0.read_with_failover(REQUEST_TIMEOUT, request_header)).await?;
        Ok(header.anchor)
    }

    /// Returns the execution votes of `slot`, unless the source proves its results in another way.
    pub async fn fetch_execution_votes(
        &self,
        slot: Slot,
    ) -> Result<Option<ExecutionCertificate>, Error> {
        let request_proof = |endpoint| slots::request_slot_proof(&self.0, endpoint, slot);
        let (_, proof) = (self.0.read_with_failover(REQUEST_TIMEOUT, request_proof)).await?;
        let (
            block_hash,
            ExecutionProof::Votes {
                commitment,
                signatures,
            },
        ) = (proof.certificate.block_hash, &proof.execution)
        else {
            return Ok(None);
        };
        Ok(Some(ExecutionCertificate {
            slot,
            block_hash,
            chain_hash: commitment.compute_chain_hash(block_hash),
            signatures: signatures.clone(),
        }))
    }

    /// Returns the signatures that prove `assertion`.
    pub async fn fetch_attestations(&self, assertion: &Assertion) -> Result<SignatureSet, Error> {
        let body = borsh::to_vec(assertion).expect("sequence lengths fit their prefixes");
        let (pool, body) = (&self.0, &Bytes::from(body));
        let request_signatures = async |endpoint: EndpointIndex| {
            let request = pool.connections[endpoint].post_binary("/v1/attestations", body.clone());
            let signatures: SignatureSet =
                borsh::from_slice(&request.await?).map_err(RequestError::from_invalid)?;
            let verify = || (pool.verifier.get_history()).verify_assertion(assertion, &signatures);
            pool.verify_response(endpoint, verify).await?;
            Ok(signatures)
        };
        let reading = pool.read_with_failover(REQUEST_TIMEOUT, request_signatures);
        Ok(reading.await?.1)
    }

    /// Sends an encoded sync request until `verify` accepts a reply. That returns `None` if the
    /// source states that it lacks the content.
    pub async fn fetch_sync_reply<T>(
        &self,
        request: Vec<u8>,
        verify: impl Fn(&[u8]) -> delmora_types::Result<Option<T>>,
    ) -> Result<(SourceIndex, T), Error> {
        // Sources serve history at a low priority, and a state takes time to build.
        (self.fetch_hedged_reply(request, REQUEST_TIMEOUT, verify)).await
    }

    /// Like [`Self::fetch_sync_reply`], and asks a second source sooner. It is for blocks near the tip,
    /// which a slow source would keep the observer from reaching.
    pub async fn fetch_urgent_sync_reply<T>(
        &self,
        request: Vec<u8>,
        verify: impl Fn(&[u8]) -> delmora_types::Result<Option<T>>,
    ) -> Result<(SourceIndex, T), Error> {
        self.fetch_hedged_reply(request, HEDGE_DELAY, verify).await
    }

    async fn fetch_hedged_reply<T>(
        &self,
        request: Vec<u8>,
        hedge_delay: Duration,
        verify: impl Fn(&[u8]) -> delmora_types::Result<Option<T>>,
    ) -> Result<(SourceIndex, T), Error> {
        let (pool, request) = (&self.0, &Bytes::from(request));
        let request_reply = async |endpoint: EndpointIndex, _| {
            let reply = loop {
                let history = pool.verifier.get_history();
                let max_bytes = history.get_message_limits().max_sync_bytes;
                let (bulk, sent_at) = (&pool.bulk_connections[endpoint], Instant::now());
                let connection = bulk.select_connection();
                let result =
                    (connection.post_with_limit("/v1/sync", request.clone(), max_bytes)).await;
                let byte_count = result.as_ref().map_or(0, Bytes::len);
                bulk.record_download(&connection, byte_count, sent_at.elapsed());
                // A later configuration can have a higher limit.
                let number = history.get_latest().get_number();
                match result {
                    Err(error) if pool.explain_failure(endpoint, &error, number).await => {}
                    result => break result?,
                }
            };
            (pool.verify_response(endpoint, || verify(&reply)).await?).ok_or(RequestError::Http {
                status: StatusCode::SERVICE_UNAVAILABLE,
                detail: "the source lacks the requested history".into(),
            })
        };
        let (endpoint, value) = pool
            .read_with_hedging(SYNC_TIMEOUT, hedge_delay, request_reply)
            .await?;
        Ok((SourceIndex(endpoint), value))
    }

    /// Moves reads away from a source whose reply turned out to be false, and returns the failure.
    pub fn reject_source(&self, source: SourceIndex, reason: &str) -> Error {
        let error = RequestError::from_invalid(reason);
        self.0.avoid_endpoint(source.0, &error);
        Error::Unavailable {
            last_failure: self.0.describe_failure(source.0, error),
        }
    }

    /// Moves reads away from a source whose valid replies are short.
    pub fn avoid_source(&self, source: SourceIndex) {
        self.0.move_reads(source.0);
    }

    /// Describes the latest failure of a source within the last `period`, or returns `"none"`.
    pub fn describe_last_failure(&self, period: Duration) -> String {
        let now = Instant::now();
        self.0
            .describe_last_failure(now.checked_sub(period).unwrap_or(now))
    }
}
