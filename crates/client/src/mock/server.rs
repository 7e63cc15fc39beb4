//! The HTTP API of one mock validator.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use delmora_execution::MemoryLedger;
use delmora_types::api::{
    BlockStreamItem, ConfigurationProofPage, LookupRequest, StatementRange, Status, SubmitResponse,
    TransferResult, TransferStatus, ValidatorState,
};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{
    AbsenceClaim, Batch, ChainProof, ChainStep, FinalizedBlock, GenesisVerifier, MemberId, Outcome,
    Slot, Transfer, ValidatorIndex, Verifier,
};
use futures_util::stream;
use http::{Request, Response, StatusCode};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::chain::{Chain, build_results};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) type Body = UnsyncBoxBody<Bytes, Infallible>;

/// How a mock validator answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    /// Follows the API.
    Honest,
    /// Follows the API as it is for a member's certificate, which cannot read blocks.
    ForbiddenBlocks,
    /// Follows the API as it is for a certificate that may not submit.
    ForbiddenSubmissions,
    /// Follows the API, but never answers a lookup of more than this many keys.
    SlowLookups(usize),
    /// Follows the API, and answers each request after this delay.
    Delayed(Duration),
    /// Streams blocks that commit to another configuration, and no chain proof.
    FalseConfigurations,
    /// Follows the API as if earlier responses had carried every slot proof.
    OmittedSlotProofs,
    /// Answers each request for a slot's proof with that of slot 1.
    FirstSlotProofs,
    /// Keeps its sockets open and answers nothing.
    Silent,
    /// Answers every request with 503.
    Unavailable,
    /// Answers, but finalizes nothing after this slot and forwards no transfer.
    CutOff(Slot),
    /// Follows the chain, but forwards no transfer.
    Withholding,
    /// Gives every transfer this status, without a receipt.
    FixedStatus(TransferStatus),
    /// Invents blocks and receipts, with one signature short of a quorum.
    ShortCertificates,
    /// Reports a transfer that a block skipped as finalized, with the receipt of that occurrence.
    SkippedReceipts,
    /// Answers with the receipt of an id's first use, whatever the deadline.
    FirstUses,
    /// Proves that a transfer expired, and omits the uses of its id after the deadline.
    HiddenLaterUses,
    /// Answers `indeterminate` for each id that took effect, and follows the API for the others.
    UnreadableUses,
    /// Reports every transfer as expired, with the signatures of f validators.
    ShortAbsences,
    /// Marks every transfer in the block stream with another outcome.
    FalseOutcomes,
    /// Omits every third block from the stream, and its transfers from statements.
    OmittedBlocks,
    /// Changes the amounts in statements.
    FalseAmounts,
    /// Replaces the transfers of statements by their steps.
    WithheldEntries,
    /// Sends statements without their proofs.
    WithheldProofs,
    /// States an ever increasing finalized slot far beyond the chain.
    InflatedSlot,
}

pub(super) struct Validator {
    index: ValidatorIndex,
    pub chain: Arc<Chain>,
    pub behavior: Mutex<Behavior>,
    pub submission_counts: Mutex<(usize, usize)>,
    pub submitted_transfers: Mutex<Vec<Transfer>>,
    pub looked_up_key_count: Mutex<usize>,
    pub configuration_request_count: Mutex<usize>,
}

impl Validator {
    pub fn new(index: ValidatorIndex, chain: Arc<Chain>) -> Self {
        Self {
            index,
            chain,
            behavior: Mutex::new(Behavior::Honest),
            submission_counts: Mutex::default(),
            submitted_transfers: Mutex::default(),
            looked_up_key_count: Mutex::default(),
            configuration_request_count: Mutex::default(),
        }
    }

    pub async fn serve_connections(self: Arc<Self>, listener: TcpListener) {
        let mut connections = JoinSet::new();
        while let Ok((stream, _)) = listener.accept().await {
            let validator = self.clone();
            let service = hyper::service::service_fn(move |request| {
                validator.clone().handle_request(request)
            });
            let mut builder = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
            stream.set_nodelay(true).expect("the socket is open");
            connections.spawn(
                builder
                    .max_concurrent_streams(4096)
                    .serve_connection(TokioIo::new(stream), service),
            );
        }
    }

    /// Returns the behavior once it is not `Silent`.
    async fn wait_until_responsive(&self) -> Behavior {
        loop {
            let behavior = *self.behavior.lock();
            if let Behavior::Delayed(delay) = behavior {
                sleep(delay).await;
                return Behavior::Honest;
            }
            if behavior != Behavior::Silent {
                return behavior;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn handle_request(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Result<Response<Body>, hyper::Error> {
        let behavior = self.wait_until_responsive().await;
        let (parts, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        let get_parameter = |name: &str| {
            parts
                .uri
                .query()?
                .split('&')
                .find_map(|pair| pair.strip_prefix(name)?.strip_prefix('=')?.parse().ok())
        };
        let encode_results = |results| {
            SubmitResponse { results }.encode_partially(|proofs| {
                proofs.retain(|_| behavior != Behavior::OmittedSlotProofs);
            })
        };
        let response = match parts.uri.path() {
            _ if behavior == Behavior::Unavailable => Err(StatusCode::SERVICE_UNAVAILABLE),
            path if behavior == Behavior::ForbiddenBlocks && path.starts_with("/v1/blocks") => {
                Err(StatusCode::FORBIDDEN)
            }
            "/v1/transfers" if behavior == Behavior::ForbiddenSubmissions => {
                Err(StatusCode::FORBIDDEN)
            }
            "/v1/lookups"
                if let Behavior::SlowLookups(max_count) = behavior
                    && LookupRequest::decode_claims(&body, true)
                        .is_ok_and(|claims| claims.len() > max_count) =>
            {
                std::future::pending().await
            }
            "/v1/status" => Ok(self.encode_status(behavior)),
            "/v1/configuration/proofs" => {
                *self.configuration_request_count.lock() += 1;
                Ok(serde_json::json!(ConfigurationProofPage::default())
                    .to_string()
                    .into())
            }
            "/v1/transfers" => {
                let timeout = Duration::from_millis(get_parameter("timeout_ms").unwrap_or(0));
                Ok(encode_results(
                    self.submit_transfers(body, timeout, behavior).await,
                ))
            }
            "/v1/lookups" => Ok(encode_results(self.look_up_keys(&body, behavior))),
            path if let Some(slot) = path.strip_prefix("/v1/slots/") => {
                let slot = match behavior {
                    Behavior::FirstSlotProofs => Ok(Slot(1)),
                    _ => slot.trim_end_matches("/proof").parse().map(Slot),
                };
                self.get_block(slot.expect("the client sends a slot"), behavior)
                    .and_then(|block| borsh::to_vec(&self.chain.keys.prove_slot(&block)).ok())
                    .ok_or(StatusCode::NOT_FOUND)
            }
            "/v1/blocks" => {
                return Ok(Response::new(
                    self.stream_blocks(Slot(get_parameter("from").unwrap_or(1))),
                ));
            }
            path if let Some(member) = path.strip_prefix("/v1/members/") => {
                let member = member.trim_end_matches("/statement").parse();
                let range = StatementRange {
                    member: MemberId(member.expect("the client sends a member")),
                    from: Slot(get_parameter("from").unwrap_or(1)),
                    to: get_parameter("to").map(Slot),
                };
                match self.chain.keys.genesis.find_member(range.member) {
                    Some(_) => return Ok(Response::new(self.stream_statement(range))),
                    None => Err(StatusCode::NOT_FOUND),
                }
            }
            path if let Some(slot) = path.strip_prefix("/v1/checkpoints/") => {
                let timeout = Duration::from_millis(get_parameter("timeout_ms").unwrap_or(0));
                let slot = Slot(slot.parse().expect("the client sends a slot"));
                tokio::time::timeout(timeout, self.encode_checkpoint(slot, behavior))
                    .await
                    .map_err(|_| StatusCode::NOT_FOUND)
            }
            path => {
                let slot = path
                    .strip_prefix("/v1/blocks/")
                    .and_then(|slot| slot.parse().ok())
                    .map(Slot);
                slot.and_then(|slot| self.get_block(slot, behavior))
                    .map(|block| block.encode())
                    .ok_or(StatusCode::NOT_FOUND)
            }
        };
        let status = response
            .as_ref()
            .map_or_else(|status| *status, |_| StatusCode::OK);
        let mut response = Response::new(Full::from(response.unwrap_or_default()).boxed_unsync());
        *response.status_mut() = status;
        Ok(response)
    }

    async fn encode_checkpoint(&self, slot: Slot, behavior: Behavior) -> Vec<u8> {
        loop {
            if let Some(block) = self.get_block(slot, behavior) {
                let genesis = &self.chain.keys.genesis;
                let proof = match self.get_block(slot + genesis.get_parameters().window, behavior) {
                    Some(anchoring) => ChainProof::Anchor {
                        header: *anchoring.block.get_header(),
                        certificate: anchoring.certificate,
                    },
                    None => self
                        .chain
                        .build_checkpoint(block.link, genesis.get_max_faults() + 1),
                };
                return serde_json::to_vec(&proof).expect("a proof is serializable");
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn encode_status(&self, behavior: Behavior) -> Vec<u8> {
        let finalized_slot = match behavior {
            Behavior::CutOff(slot) => slot,
            Behavior::InflatedSlot => Slot(get_unix_time_ms()),
            _ => self.chain.get_finalized_slot(),
        };
        let chain_hash = match self.chain.get_block(finalized_slot) {
            Some(block) if behavior != Behavior::FalseOutcomes => block.link.chain_hash,
            _ => self.chain.keys.genesis.get_network_id(),
        };
        let status = Status {
            health: None,
            state: ValidatorState::Ready,
            validator: self.index,
            finalized_slot,
            chain_hash,
            signing_floor: Slot(0),
            peers: Vec::new(),
        };
        serde_json::to_vec(&status).expect("a status is serializable")
    }

    async fn submit_transfers(
        &self,
        body: Bytes,
        timeout: Duration,
        behavior: Behavior,
    ) -> Vec<TransferResult> {
        let transfers: Vec<_> = Transfer::decode_all(body).unwrap_or_default();
        self.submitted_transfers
            .lock()
            .extend_from_slice(&transfers);
        {
            let (request_count, transfer_count) = &mut *self.submission_counts.lock();
            (*request_count, *transfer_count) =
                (*request_count + 1, *transfer_count + transfers.len());
        }
        let build_uniform_results = |status| {
            transfers
                .iter()
                .map(|transfer| TransferResult::new(transfer.as_ref().get_key(), status))
                .collect()
        };
        let genesis = &self.chain.keys.genesis;
        match behavior {
            Behavior::FixedStatus(status) => return build_uniform_results(status),
            Behavior::CutOff(_) | Behavior::Withholding => {
                sleep(timeout).await;
                return build_uniform_results(TransferStatus::Pending);
            }
            Behavior::ShortCertificates => {
                let batches = Batch::from_transfers(&transfers).into_iter().collect();
                let forged = self.chain.certify_block(
                    Slot(1),
                    genesis.get_network_id(),
                    batches,
                    genesis.get_quorum() - 1,
                );
                let forged = MemoryLedger::new(genesis).append_block(forged);
                return build_results(&self.chain.keys, &forged);
            }
            _ => {}
        }
        let (verifier, deadline) = (GenesisVerifier::new(genesis), Instant::now() + timeout);
        let is_valid: Vec<_> = transfers
            .iter()
            .map(|transfer| verifier.verify_batch(&[], &[transfer.as_ref()]))
            .collect();
        let build_results = || {
            transfers
                .iter()
                .zip(&is_valid)
                .map(|(transfer, is_valid)| self.build_result(transfer, *is_valid, behavior))
                .collect::<Vec<_>>()
        };
        let is_pending = |result: &TransferResult| result.status == TransferStatus::Pending;
        let mut results = build_results();
        let admitted = transfers
            .iter()
            .zip(&results)
            .filter(|(_, result)| is_pending(result));
        self.chain.add_transfers(
            &admitted
                .map(|(transfer, _)| transfer.clone())
                .collect::<Vec<_>>(),
        );
        while results.iter().any(is_pending) && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
            self.wait_until_responsive().await;
            results = build_results();
        }
        results
    }

    fn build_result(
        &self,
        transfer: &Transfer,
        is_valid: bool,
        behavior: Behavior,
    ) -> TransferResult {
        let key = transfer.as_ref().get_key();
        if !is_valid {
            return TransferResult::new(key, TransferStatus::Rejected);
        }
        let parameters = self.chain.keys.genesis.get_parameters();
        let is_retained = |result: &TransferResult| {
            behavior != Behavior::Honest
                || (result.receipt.iter())
                    .all(|receipt| receipt.covers_deadline(transfer.as_ref(), parameters))
        };
        let result = self.find_result(transfer.as_ref().into(), behavior);
        let Some(mut result) = result.filter(is_retained) else {
            return TransferResult::new(key, TransferStatus::Pending);
        };
        if result
            .transfer
            .as_ref()
            .is_some_and(|other| !other.as_ref().is_same_payment(transfer.as_ref()))
        {
            result.status = TransferStatus::Conflict;
        }
        result
    }

    fn find_result(&self, claim: AbsenceClaim, behavior: Behavior) -> Option<TransferResult> {
        // The time is read before the chain, so that no block in between contradicts an absence.
        let (genesis, now_ms) = (&self.chain.keys.genesis, get_unix_time_ms());
        match behavior {
            Behavior::CutOff(last_slot) => (self.chain.find_applied_result(claim, true))
                .filter(|result| result.slot <= Some(last_slot)),
            Behavior::FixedStatus(status) => Some(TransferResult::new(claim.key, status)),
            Behavior::ShortAbsences => {
                Some(self.chain.attest_absence(claim, genesis.get_max_faults()))
            }
            Behavior::SkippedReceipts => self.chain.find_result(claim.key, false),
            Behavior::FirstUses => self.chain.find_result(claim.key, true),
            Behavior::UnreadableUses if self.chain.find_result(claim.key, true).is_some() => Some(
                TransferResult::new(claim.key, TransferStatus::Indeterminate),
            ),
            Behavior::HiddenLaterUses if claim.expires_at_ms == AbsenceClaim::UNKNOWN_EXPIRY => {
                None
            }
            _ => {
                let parameters = genesis.get_parameters();
                let applied =
                    (self.chain).find_applied_result(claim, behavior != Behavior::HiddenLaterUses);
                let is_absent = (claim.get_deadline_ms(parameters))
                    .is_some_and(|time_ms| time_ms < now_ms)
                    && (applied.iter().flat_map(|result| &result.receipt))
                        .all(|receipt| !receipt.precedes_deadline(claim, parameters));
                let expired = is_absent
                    .then(|| (self.chain).attest_absence(claim, genesis.get_max_faults() + 1));
                match applied {
                    Some(applied) => Some(TransferResult {
                        absence: expired.and_then(|result| result.absence),
                        ..applied
                    }),
                    None => expired,
                }
            }
        }
    }

    fn look_up_keys(&self, body: &[u8], behavior: Behavior) -> Vec<TransferResult> {
        let look_up_claim = |claim: AbsenceClaim| {
            let result = self.find_result(claim, behavior);
            let is_open = |transfer: &Transfer| {
                transfer.as_ref().get_key() == claim.key
                    && transfer.as_ref().get_expires_at_ms() > get_unix_time_ms()
            };
            result.unwrap_or_else(|| {
                let is_pending = claim.expires_at_ms == AbsenceClaim::UNKNOWN_EXPIRY
                    && self.submitted_transfers.lock().iter().any(is_open);
                let status = if is_pending {
                    TransferStatus::Pending
                } else {
                    TransferStatus::Unknown
                };
                TransferResult::new(claim.key, status)
            })
        };
        let claims =
            LookupRequest::decode_claims(body, true).expect("the client sends whole claims");
        *self.looked_up_key_count.lock() += claims.len();
        claims.into_iter().map(look_up_claim).collect()
    }

    pub async fn wait_for_block(&self, slot: Slot) -> (FinalizedBlock, Behavior) {
        loop {
            let behavior = self.wait_until_responsive().await;
            match self.get_block(slot, behavior) {
                Some(block) => return (block, behavior),
                None => sleep(POLL_INTERVAL).await,
            }
        }
    }

    fn get_block(&self, slot: Slot, behavior: Behavior) -> Option<FinalizedBlock> {
        let mut block = self.chain.get_block(slot)?;
        match behavior {
            Behavior::CutOff(last_slot) if slot > last_slot => return None,
            Behavior::ShortCertificates => {
                let signatures = block
                    .certificate
                    .signatures
                    .iter()
                    .skip(1)
                    .map(|(signer, signature)| (signer, *signature));
                block.certificate.signatures = signatures.collect();
            }
            Behavior::FalseOutcomes => {
                block.outcomes.iter_mut().for_each(|outcome| {
                    *outcome = if *outcome == Outcome::Applied {
                        Outcome::Duplicate
                    } else {
                        Outcome::Applied
                    }
                });
                let outcomes_root = block.compute_outcomes_root();
                if let Some(execution) = &mut block.execution {
                    execution.summary.outcomes_root = outcomes_root;
                }
                block.link.chain_hash =
                    ChainStep::from(&block).compute_chain_hash(&block.parent_chain_hash);
            }
            Behavior::FalseConfigurations => {
                block.execution.as_mut()?.summary.configuration_hash = block.link.chain_hash;
                if let Some(parent) = self.get_block(slot.saturating_sub(1), behavior) {
                    block.parent_chain_hash = parent.link.chain_hash;
                }
                block.link.chain_hash =
                    ChainStep::from(&block).compute_chain_hash(&block.parent_chain_hash);
            }
            _ => {}
        }
        Some(block)
    }

    /// Streams the blocks from `first_slot`, with a checkpoint after every second one.
    fn stream_blocks(self: Arc<Self>, first_slot: Slot) -> Body {
        let encode_slot =
            async |(validator, slot): (Arc<Self>, Slot)| {
                let (block, behavior) = validator.wait_for_block(slot).await;
                let link = validator.chain.get_block(slot)?.link;
                let is_omitted = behavior == Behavior::OmittedBlocks && slot.0.is_multiple_of(3);
                let mut bytes = if is_omitted {
                    Vec::new()
                } else {
                    BlockStreamItem::Block(block).encode()
                };
                if slot.0.is_multiple_of(2) && behavior != Behavior::FalseConfigurations {
                    bytes.extend(
                        BlockStreamItem::Proof(validator.chain.build_checkpoint(
                            link,
                            validator.chain.keys.genesis.get_max_faults() + 1,
                        ))
                        .encode(),
                    );
                }
                Some((
                    Ok(Frame::data(Bytes::from(bytes))),
                    (validator, slot.next()),
                ))
            };
        StreamBody::new(stream::unfold((self, first_slot), encode_slot)).boxed_unsync()
    }
}
