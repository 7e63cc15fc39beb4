//! The HTTP API of one mock validator.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use delmora_types::api::{
    BlockStreamItem, ConfigurationProofPage, Health, LookupRequest, StatementRange, Status,
    SubmitResponse, TransferResult, ValidatorState,
};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{ChainProof, MemberId, PostDatedTimes, Slot, ValidatorIndex};
use futures_util::stream;
use http::{Request, Response, StatusCode};
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::validator::{Behavior, Body, POLL_INTERVAL, Validator};

impl Validator {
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
        let encode_results = |mut results: Vec<TransferResult>| {
            if behavior == Behavior::PaddedSlotProofs {
                for receipt in results.iter_mut().flat_map(|result| &mut result.receipt) {
                    (self.chain).pad_slot_proof(Arc::make_mut(&mut receipt.slot_proof));
                }
            }
            SubmitResponse { results }.encode_partially(|proofs| {
                proofs.retain(|_| behavior != Behavior::OmittedSlotProofs);
            })
        };
        let response = match parts.uri.path() {
            _ if behavior == Behavior::Unavailable => Err(StatusCode::SERVICE_UNAVAILABLE),
            path if behavior == Behavior::ForbiddenBlocks && path.starts_with("/v1/blocks") => {
                Err(StatusCode::FORBIDDEN)
            }
            path if let Behavior::MissingHistory(first_slot) = behavior
                && (path.strip_prefix("/v1/checkpoints/"))
                    .map_or(get_parameter("from"), |slot| slot.parse().ok())
                    .is_some_and(|slot| slot < first_slot.0) =>
            {
                Err(StatusCode::SERVICE_UNAVAILABLE)
            }
            "/v1/transfers" if matches!(behavior, Behavior::UnprovedCoverage { .. }) => {
                Err(StatusCode::TOO_MANY_REQUESTS)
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
            "/v1/identity-usage" => {
                let member = MemberId(get_parameter("member").unwrap_or(0) as u32);
                let until_ms = match behavior {
                    Behavior::SkippedSlots => Some(PostDatedTimes::MAX_TIME_MS),
                    Behavior::HiddenPostDating => None,
                    Behavior::FalsePostDating => Some(PostDatedTimes::MAX_TIME_MS - 1),
                    _ => (self.chain.state.lock().ledger.get_post_dated_times().times)
                        .get_time_ms(member),
                };
                let usage = serde_json::json!({"slot": 0, "protocol_version": 3, "period_ms": 0, "members": [{
                    "member": member, "count": 0, "quota": 0, "import_count": 0, "import_allowance": 0,
                    "is_migrated": false, "recent_count": 0, "post_dated_until_ms": until_ms,
                }]});
                Ok(usage.to_string().into())
            }
            "/v1/configuration/proofs" => {
                *self.configuration_request_count.lock() += 1;
                let known_count = get_parameter("after").unwrap_or(0) as usize;
                let page = ConfigurationProofPage {
                    proofs: Vec::from_iter(
                        self.chain
                            .state
                            .lock()
                            .proofs
                            .iter()
                            .skip(known_count)
                            .filter(|_| behavior != Behavior::WithheldConfigurations)
                            .cloned(),
                    ),
                    has_more: false,
                };
                Ok(serde_json::json!(page).to_string().into())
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
                    .map(|block| match behavior {
                        Behavior::QuorumSlotProofs => self.chain.sign_slot_proof(&block, true),
                        _ => self.chain.prove_slot(&block),
                    })
                    .and_then(|proof| borsh::to_vec(&proof).ok())
                    .ok_or(StatusCode::NOT_FOUND)
            }
            "/v1/blocks" => {
                return Ok(Response::new(
                    self.stream_blocks(Slot(get_parameter("from").unwrap_or(1))),
                ));
            }
            "/v1/slots" => {
                let timestamp_ms = get_parameter("timestamp_ms").unwrap_or(0);
                let mut headers = (1..)
                    .map_while(|slot| Some(*self.chain.get_block(Slot(slot))?.block.get_header()));
                let header = headers.find(|header| header.timestamp_ms >= timestamp_ms);
                let body = header.map(|header| serde_json::json!({"slot": header.slot, "timestamp_ms": header.timestamp_ms}));
                body.map(|body| body.to_string().into())
                    .ok_or(StatusCode::NOT_FOUND)
            }
            "/v1/members/0/coverage" => {
                let values =
                    ["first_id_ms", "after", "to"].map(|name| get_parameter(name).unwrap_or(0));
                let certificate = self.attest_coverage(values, behavior);
                let body = certificate.map(|certificate| serde_json::json!(certificate));
                body.map(|body| body.to_string().into())
                    .ok_or(StatusCode::NOT_FOUND)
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
        if let Behavior::DelayedProofs(delay) = behavior {
            sleep(delay).await;
        }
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
            Behavior::CutOff(slot) | Behavior::DeniedLag(slot) => slot,
            Behavior::InflatedSlot => Slot(get_unix_time_ms()),
            _ => self.chain.get_finalized_slot(),
        };
        let chain_hash = match self.chain.get_block(finalized_slot) {
            Some(block) if behavior != Behavior::FalseOutcomes => block.link.chain_hash,
            _ => self.chain.keys.genesis.get_network_id(),
        };
        let is_cut_off = matches!(behavior, Behavior::CutOff(_));
        let peers = (0..self.chain.keys.genesis.get_validator_count() as u16).map(ValidatorIndex);
        let health = Health {
            network_slot: finalized_slot,
            time_ms: get_unix_time_ms() - self.chain.lag_ms.load(Ordering::Relaxed),
            stall_ms: 60_000
                * u64::from(
                    is_cut_off
                        || matches!(behavior, Behavior::DeniedLag(_))
                        || self.chain.state.lock().is_halted,
                ),
            unresponsive: Vec::from_iter(peers.filter(|peer| is_cut_off && *peer != self.index)),
            ..Health::default()
        };
        let status = Status {
            observer: None,
            health: Some(health),
            state: ValidatorState::Ready,
            validator: self.index,
            finalized_slot,
            chain_hash,
            signing_floor: Slot(0),
            peers: Vec::new(),
        };
        serde_json::to_vec(&status).expect("a status is serializable")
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
