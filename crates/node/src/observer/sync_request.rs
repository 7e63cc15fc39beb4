//! One sync request to the sources (R10), and the checks of its reply that need no chain hash.

use std::sync::Arc;

use delmora_client::{Error, ProofVerifier, SourceIndex};
use delmora_core::message::{SyncContent, SyncPayload, SyncRequest};
use delmora_core::{Lane, Message};
use tokio::task::JoinSet;

use super::state::ObserverState;

/// A reply that answers its request. Its blocks are certified.
pub(super) struct Reply {
    pub source: SourceIndex,
    pub payload: SyncPayload,
    pub slot_count: u64,
    pub byte_count: usize,
}

/// Returns the payload and its slot count, or `None` if it is [`SyncPayload::Unavailable`].
fn verify_reply(
    verifier: &ProofVerifier,
    request: &SyncRequest,
    bytes: &[u8],
) -> delmora_types::Result<Option<(SyncPayload, u64)>> {
    let reject_reply = |reason: &str| delmora_types::Error::reject_field("sync reply", reason);
    let payload = match Lane::Sync.decode_message(bytes) {
        Ok(Message::SyncReply(reply)) => reply.payload,
        Ok(_) => return Err(reject_reply("it is another message")),
        Err(error) => return Err(reject_reply(&error.to_string())),
    };
    if payload == SyncPayload::Unavailable {
        return Ok(None);
    }
    let slot_count = (payload.count_supplied_slots(request))
        .ok_or_else(|| reject_reply("it does not answer the request"))?;
    match &payload {
        SyncPayload::FinalizedBlocks(blocks) => {
            (blocks.iter()).try_for_each(|block| verifier.verify_block(block))?
        }
        SyncPayload::CertifiedBlocks(blocks) => {
            let history = verifier.get_history();
            history.check_trusted_number()?;
            blocks.iter().try_for_each(|certified| {
                let (configuration, verifier) = history.get_signers(certified.certificate.slot);
                certified.verify(configuration, verifier)
            })?
        }
        SyncPayload::State(_, tip) => verifier.verify_block(tip)?,
        _ => payload.check_hashes().map_err(reject_reply)?,
    }
    Ok(Some((payload, slot_count)))
}

pub(super) async fn fetch_reply(
    state: &ObserverState,
    request: SyncRequest,
) -> Result<Reply, Error> {
    let body = borsh::to_vec(&request).expect("a request has no sequence");
    let verify = |bytes: &[u8]| {
        let verified = verify_reply(&state.verifier, &request, bytes)?;
        Ok(verified.map(|verified| (verified, bytes.len())))
    };
    let sources = &state.history_sources;
    let (source, ((payload, slot_count), byte_count)) = match request.content {
        SyncContent::CertifiedBlocks => sources.fetch_urgent_sync_reply(body, verify).await?,
        _ => sources.fetch_sync_reply(body, verify).await?,
    };
    Ok(Reply {
        source,
        payload,
        slot_count,
        byte_count,
    })
}

/// A [`fetch_reply`] in a task of its own. Dropping it cancels the request.
pub(super) struct PendingReply(JoinSet<Result<Reply, Error>>);

impl PendingReply {
    pub fn send_request(state: &Arc<ObserverState>, request: SyncRequest) -> Self {
        let (state, mut task) = (Arc::clone(state), JoinSet::new());
        task.spawn(async move { fetch_reply(&state, request).await });
        Self(task)
    }

    pub async fn wait_for_reply(mut self) -> Result<Reply, Error> {
        (self.0.join_next().await.and_then(Result::ok)).ok_or(Error::Closed)?
    }
}
