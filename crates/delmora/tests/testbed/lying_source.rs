//! A proxy of a validator's API that falsifies or withholds what an observer reads.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use delmora_core::Message;
use delmora_core::message::{SyncPayload, SyncReply};
use delmora_types::api::{BlockStreamItem, ConfigurationProofPage};
use delmora_types::{ChainStep, FinalizedBlock, Hash, Signature, SignatureSet};
use h2::RecvStream;
use h2::server::SendResponse;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The kinds of false content. Each is consistent in itself, apart from the forged signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::EnumCount)]
pub enum Lie {
    StreamedCertificate,
    StreamedResults,
    RangeCertificate,
    State,
    KeyLists,
    PermanentRecords,
    OldBlocks,
    Attestations,
}

struct Shared {
    validator: String,
    /// How often each lie is told.
    max_lie_count: usize,
    lie_counts: Mutex<BTreeMap<Lie, usize>>,
    is_withholding: AtomicBool,
    has_stalled_streams: AtomicBool,
    has_old_blocks: AtomicBool,
    is_truncating: AtomicBool,
    is_withholding_proofs: AtomicBool,
    max_signature_count: AtomicUsize,
    padding_bytes: AtomicUsize,
    paths: Mutex<Vec<String>>,
}

/// It serves until it is dropped.
pub struct LyingSource {
    pub address: String,
    shared: Arc<Shared>,
    _runtime: Runtime,
}

impl LyingSource {
    pub fn start(validator: &str, max_lie_count: usize) -> Self {
        let runtime = Runtime::new().unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let shared = Arc::new(Shared {
            validator: validator.to_owned(),
            max_lie_count,
            lie_counts: Mutex::default(),
            is_withholding: AtomicBool::new(false),
            has_stalled_streams: AtomicBool::new(false),
            has_old_blocks: AtomicBool::new(true),
            is_truncating: AtomicBool::new(false),
            is_withholding_proofs: AtomicBool::new(false),
            max_signature_count: AtomicUsize::new(usize::MAX),
            padding_bytes: AtomicUsize::new(0),
            paths: Mutex::default(),
        });
        let server = shared.clone();
        runtime.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(server.clone().serve_connection(stream));
            }
        });
        Self {
            address,
            shared,
            _runtime: runtime,
        }
    }

    /// While it is set, block streams stay open and carry nothing, and range sync gets no reply.
    pub fn set_withholding(&self, is_withholding: bool) {
        self.shared.is_withholding.store(is_withholding, Relaxed);
    }

    /// Without them, a sync request for blocks is answered with [`SyncPayload::Unavailable`].
    pub fn set_has_old_blocks(&self, has_old_blocks: bool) {
        self.shared.has_old_blocks.store(has_old_blocks, Relaxed);
    }

    /// From now on, a sync reply with key lists or blocks has a single slot.
    pub fn truncate_replies(&self) {
        self.shared.is_truncating.store(true, Relaxed);
    }

    /// From now on, every page of configuration proofs is empty.
    pub fn withhold_proofs(&self) {
        self.shared.is_withholding_proofs.store(true, Relaxed);
    }

    /// The certificate of a streamed or range-synced block keeps only its first `count` signatures.
    pub fn set_max_signature_count(&self, count: usize) {
        self.shared.max_signature_count.store(count, Relaxed);
    }

    /// From now on, this many zeros follow each sync reply.
    pub fn pad_replies(&self, byte_count: usize) {
        self.shared.padding_bytes.store(byte_count, Relaxed);
    }

    /// Block streams stay open and carry nothing from now on.
    pub fn stall_streams(&self) {
        self.shared.has_stalled_streams.store(true, Relaxed);
    }

    pub fn list_told_lies(&self) -> Vec<Lie> {
        Vec::from_iter(self.shared.lie_counts.lock().unwrap().keys().copied())
    }

    pub fn has_served(&self, path_part: &str) -> bool {
        (self.shared.paths.lock().unwrap().iter()).any(|path| path.contains(path_part))
    }
}

fn forge_signatures(signatures: &SignatureSet) -> SignatureSet {
    (signatures
        .iter()
        .map(|(signer, _)| (signer, Signature([1; 64]))))
    .collect()
}

/// Changes a result of `block`, and gives it the matching chain hash.
fn forge_results(block: &mut FinalizedBlock) {
    block
        .execution
        .as_mut()
        .unwrap()
        .summary
        .index_retain_until_ms += 1;
    block.link.chain_hash = ChainStep::from(&*block).compute_chain_hash(&block.parent_chain_hash);
}

fn replace_hash(bytes: &mut [u8], old: Hash, new: Hash) {
    while let Some(offset) = bytes
        .windows(old.0.len())
        .position(|window| window == old.0)
    {
        bytes[offset..][..new.0.len()].copy_from_slice(&new.0);
    }
}

impl Shared {
    fn should_tell(&self, lie: Lie) -> bool {
        let mut counts = self.lie_counts.lock().unwrap();
        let is_due = counts.get(&lie).unwrap_or(&0) < &self.max_lie_count;
        if is_due {
            *counts.entry(lie).or_default() += 1;
        }
        is_due
    }

    fn truncate_signatures(&self, signatures: &mut SignatureSet) {
        let kept = (signatures.iter()).take(self.max_signature_count.load(Relaxed));
        *signatures = kept
            .map(|(signer, signature)| (signer, *signature))
            .collect();
    }

    fn falsify_block(&self, block: &mut FinalizedBlock) {
        self.truncate_signatures(&mut block.certificate.signatures);
        if block.link.slot.0.is_multiple_of(2) && self.should_tell(Lie::StreamedCertificate) {
            block.certificate.signatures = forge_signatures(&block.certificate.signatures);
        } else if self.should_tell(Lie::StreamedResults) {
            forge_results(block);
        }
    }

    async fn falsify_sync_reply(&self, bytes: &[u8]) -> Vec<u8> {
        let Ok(Message::SyncReply(SyncReply { id, mut payload })) = borsh::from_slice(bytes) else {
            panic!("expected a sync reply");
        };
        while matches!(payload, SyncPayload::CertifiedBlocks(_))
            && self.is_withholding.load(Relaxed)
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let mut hashes = None;
        let is_truncating = self.is_truncating.load(Relaxed);
        match &mut payload {
            SyncPayload::KeyLists(lists) if is_truncating => lists.truncate(1),
            SyncPayload::FinalizedBlocks(blocks) if is_truncating => blocks.truncate(1),
            SyncPayload::CertifiedBlocks(blocks) if self.should_tell(Lie::RangeCertificate) => {
                let certificate = &mut blocks[0].certificate;
                certificate.signatures = forge_signatures(&certificate.signatures);
            }
            SyncPayload::CertifiedBlocks(blocks) => {
                self.truncate_signatures(&mut blocks[0].certificate.signatures)
            }
            SyncPayload::State(_, tip) if self.should_tell(Lie::State) => {
                let old = tip.link.chain_hash;
                forge_results(tip);
                hashes = Some((old, tip.link.chain_hash));
            }
            SyncPayload::KeyLists(lists)
                if lists.iter().any(|list| !list.updates.is_empty())
                    && self.should_tell(Lie::KeyLists) =>
            {
                lists.iter_mut().for_each(|list| list.updates.clear())
            }
            SyncPayload::PermanentRecords(records) if self.should_tell(Lie::PermanentRecords) => {
                records[0].updates[0].key.id[0] ^= 1
            }
            SyncPayload::FinalizedBlocks(_) if !self.has_old_blocks.load(Relaxed) => {
                payload = SyncPayload::Unavailable
            }
            SyncPayload::FinalizedBlocks(blocks) if self.should_tell(Lie::OldBlocks) => {
                forge_results(&mut blocks[0])
            }
            _ => {}
        }
        let mut bytes = borsh::to_vec(&Message::SyncReply(SyncReply { id, payload })).unwrap();
        if let Some((old, new)) = hashes {
            replace_hash(&mut bytes, old, new);
        }
        bytes.resize(bytes.len() + self.padding_bytes.load(Relaxed), 0);
        bytes
    }

    async fn serve_connection(self: Arc<Self>, stream: TcpStream) -> Option<()> {
        let upstream = TcpStream::connect(&self.validator).await.ok()?;
        let (sender, upstream) = h2::client::handshake(upstream).await.ok()?;
        tokio::spawn(upstream);
        let mut connection = h2::server::handshake(stream).await.ok()?;
        while let Ok((request, responder)) = connection.accept().await? {
            tokio::spawn((self.clone()).forward_request(sender.clone(), request, responder));
        }
        Some(())
    }

    async fn forward_request(
        self: Arc<Self>,
        sender: h2::client::SendRequest<Bytes>,
        request: http::Request<RecvStream>,
        mut responder: SendResponse<Bytes>,
    ) -> Option<()> {
        let (parts, mut body) = request.into_parts();
        let path = parts.uri.path().to_owned();
        self.paths.lock().unwrap().push(path.clone());
        let request = http::Request::from_parts(parts, ());
        let (response, mut upload) =
            (sender.ready().await.ok()?.send_request(request, false)).ok()?;
        upload.send_data(read_body(&mut body).await?, true).ok()?;
        let (mut parts, mut body) = response.await.ok()?.into_parts();
        parts.headers.remove(http::header::CONTENT_LENGTH);
        let path = if parts.status.is_success() { &path } else { "" };
        let response = http::Response::from_parts(parts, ());
        let mut output = responder.send_response(response, false).ok()?;
        if path == "/v1/blocks" {
            let mut buffer = BytesMut::new();
            while let Some(chunk) = read_chunk(&mut body).await {
                buffer.extend_from_slice(&chunk.ok()?);
                while let Some(mut item) =
                    BlockStreamItem::decode_next(&mut buffer, usize::MAX).unwrap()
                {
                    while self.is_withholding.load(Relaxed)
                        || self.has_stalled_streams.load(Relaxed)
                    {
                        tokio::time::sleep(POLL_INTERVAL).await;
                    }
                    if let BlockStreamItem::Block(block) = &mut item {
                        self.falsify_block(block);
                    }
                    output.send_data(item.encode().into(), false).ok()?;
                }
            }
        }
        let bytes = read_body(&mut body).await?;
        let bytes = match path {
            "/v1/sync" => self.falsify_sync_reply(&bytes).await.into(),
            "/v1/configuration/proofs" if self.is_withholding_proofs.load(Relaxed) => {
                serde_json::to_vec(&ConfigurationProofPage::default())
                    .unwrap()
                    .into()
            }
            "/v1/attestations" if self.should_tell(Lie::Attestations) => {
                let signatures = forge_signatures(&borsh::from_slice(&bytes).unwrap());
                borsh::to_vec(&signatures).unwrap().into()
            }
            _ => bytes,
        };
        output.send_data(bytes, true).ok()
    }
}

async fn read_chunk(body: &mut RecvStream) -> Option<Result<Bytes, h2::Error>> {
    let chunk = body.data().await?;
    Some(chunk.inspect(|chunk| _ = body.flow_control().release_capacity(chunk.len())))
}

async fn read_body(body: &mut RecvStream) -> Option<Bytes> {
    let mut bytes = BytesMut::new();
    while let Some(chunk) = read_chunk(body).await {
        bytes.extend_from_slice(&chunk.ok()?);
    }
    Some(bytes.freeze())
}
