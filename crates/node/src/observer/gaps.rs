//! Fetches what the stores lack from the sources, and hands it to the repair thread (R12).

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use delmora_client::Error;
use delmora_core::message::{SyncContent, SyncReply, SyncRequest};
use delmora_core::{GapReport, GapRules, GapVerifier, Restoration, get_restoration_pause_ms};
use delmora_types::{Gap, GapContent, Hash, Slot};
use tokio::sync::{Mutex, mpsc};
use tokio::time::{Instant, sleep, sleep_until};

use super::retry::pause_after_error;
use super::state::{MAX_LAG, ObserverState};
use super::sync_request::{PendingReply, Reply};
use crate::log_throttle::LogThrottle;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The open requests for the index, which execution waits for. Each reply has about a megabyte, or one slot.
const INDEX_REQUEST_COUNT: usize = 8;
const BLOCK_REQUEST_COUNT: usize = 2;

/// The channels to and from the repair thread, which has one restoration at a time.
pub(super) type RepairChannels = Mutex<(Sender<Restoration>, mpsc::UnboundedReceiver<GapReport>)>;

/// The gaps that one task fills, so that old blocks do not delay the index.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Store {
    Index,
    Archive,
}

pub(super) async fn fill_gaps(
    state: Arc<ObserverState>,
    repair: Arc<RepairChannels>,
    store: Store,
) {
    let (mut throttle, mut failure_count) = (LogThrottle::default(), 0_usize);
    loop {
        let mut gaps = state.node.reader.list_gaps();
        match store {
            Store::Index => gaps = apply_rules(&state, |rules| rules.select_index_gaps(&gaps)),
            Store::Archive => gaps.retain(|gap| gap.content == GapContent::Blocks),
        }
        // A gap that no source can supply does not block the others.
        let Some(index) = failure_count.checked_rem(gaps.len()) else {
            sleep(POLL_INTERVAL).await;
            continue;
        };
        if let Err(error) = fill_gap(&state, &repair, gaps[index]).await {
            failure_count += 1;
            pause_after_error("restore missing history", error, &mut throttle).await;
        }
    }
}

fn apply_rules<T>(state: &ObserverState, apply: impl FnOnce(GapRules<'_>) -> T) -> T {
    let chain_state = state.node.reader.get_state();
    apply(GapRules {
        config: &state.sync_config,
        configuration: chain_state.get_configuration(),
        state: &chain_state,
    })
}

/// Succeeds once the proofs show the validators through `slot`, which is finalized. Until then a quorum
/// of an earlier set would pass for the certificate of a block.
async fn fetch_missing_proofs(state: &ObserverState, slot: Slot) -> Result<(), Error> {
    let chain_state = state.node.reader.get_state();
    let number = chain_state.get_governance().get_configurations()[0].get_number();
    let has_proofs = || {
        let history = state.verifier.get_history();
        history.get_latest().get_number() >= number || history.find_proved_signers(slot).is_some()
    };
    if !has_proofs() {
        state.history_sources.update_configuration().await?;
    }
    has_proofs()
        .then_some(())
        .ok_or_else(|| Error::Unavailable {
            last_failure: format!("no source proves configuration {number}"),
        })
}

/// Returns when `gap` is filled, or storage lists it differently.
async fn fill_gap(
    state: &Arc<ObserverState>,
    repair: &RepairChannels,
    mut gap: Gap,
) -> Result<(), Error> {
    if gap.content == GapContent::Blocks {
        fetch_missing_proofs(state, gap.last).await?;
    }
    let mut chain_hash = match gap.last_chain_hash {
        Some(chain_hash) => chain_hash,
        None => state.history_sources.fetch_chain_hash(gap.last).await?,
    };
    let mut download = Download::new(state, gap);
    loop {
        let reply = download.fetch_next_reply().await?;
        let restoration =
            verify_payload(state, &reply, &mut gap, &mut chain_hash).ok_or_else(|| {
                let reason = format!("the history before {} is not on the chain", gap.last.next());
                state.history_sources.reject_source(reply.source, &reason)
            })?;
        drop(reply);
        let pause_ms = match &restoration {
            Restoration::Blocks(blocks) => {
                let progress = state.get_progress();
                let is_catching_up = !state.is_index_complete()
                    || progress.get_lag() > MAX_LAG
                        && progress.published_slot < progress.network_slot;
                get_restoration_pause_ms(blocks, is_catching_up)
            }
            _ => 0,
        };
        let resume_time = Instant::now() + Duration::from_millis(pause_ms);
        let report = {
            let (sender, reports) = &mut *repair.lock().await;
            // The repair thread exits first only when the observer stops.
            drop(sender.send(restoration));
            reports.recv().await.ok_or(Error::Closed)?
        };
        sleep_until(resume_time).await;
        let is_remainder = |listed: &Gap| (listed.content, listed.last) == (gap.content, gap.last);
        if gap.last < gap.first || !report.gaps.iter().any(is_remainder) {
            return Ok(());
        }
    }
}

/// Removes the slots of `reply` from `gap` and returns their content, if `chain_hash` proves them.
fn verify_payload(
    state: &ObserverState,
    reply: &Reply,
    gap: &mut Gap,
    chain_hash: &mut Hash,
) -> Option<Restoration> {
    apply_rules(state, |rules| {
        let mut verifier = GapVerifier::new(rules, *gap, *chain_hash);
        verifier.accept_payload(&reply.payload).then_some(())?;
        (*gap, *chain_hash) = (verifier.remainder, verifier.chain_hash);
        verifier.into_restoration()
    })
}

/// The pipelined requests for one gap, newest slot first. Dropping it cancels them.
struct Download {
    state: Arc<ObserverState>,
    content: SyncContent,
    first: Slot,
    /// The newest slot that is not requested.
    last: Slot,
    max_request_count: usize,
    /// The slots that are expected to fit in one reply.
    slot_count: u64,
    /// Below the length of the last incomplete reply. It grows by one with each complete one.
    max_slot_count: u64,
    requests: VecDeque<(SyncRequest, PendingReply)>,
}

impl Download {
    fn new(state: &Arc<ObserverState>, gap: Gap) -> Self {
        Self {
            state: Arc::clone(state),
            content: apply_rules(state, |rules| rules.select_content(&gap)),
            first: gap.first,
            last: gap.last,
            max_request_count: match gap.content {
                GapContent::Blocks => BLOCK_REQUEST_COUNT,
                _ => INDEX_REQUEST_COUNT,
            },
            slot_count: 1,
            max_slot_count: SyncRequest::MAX_SLOT_COUNT,
            requests: VecDeque::new(),
        }
    }

    /// Returns the slots before those of the last reply. Some must remain.
    async fn fetch_next_reply(&mut self) -> Result<Reply, Error> {
        while self.requests.len() < self.max_request_count && self.first <= self.last {
            let request = SyncRequest {
                id: 0,
                content: self.content,
                last: self.last,
                slot_count: self.slot_count.min(self.last.0 - self.first.0 + 1),
            };
            self.last = self.last.saturating_sub(request.slot_count);
            self.requests
                .push_back((request, PendingReply::send_request(&self.state, request)));
        }
        let (request, pending) = self.requests.pop_front().expect("slots remain");
        let reply = pending.wait_for_reply().await?;
        let max_bytes =
            SyncReply::get_max_bytes(self.state.verifier.get_configuration().get_parameters());
        if reply.slot_count < request.slot_count {
            // A source could otherwise prolong the download with needlessly short replies.
            if reply.byte_count < max_bytes / 4 {
                self.state.history_sources.avoid_source(reply.source);
            }
            // The later requests would leave a hole.
            self.requests.clear();
            self.last = request.last.saturating_sub(reply.slot_count);
            self.max_slot_count = (reply.slot_count * 3 / 4).max(1);
            self.slot_count = self.max_slot_count;
        } else {
            let fitting_count =
                (max_bytes * 3 / 4) as u64 * reply.slot_count / reply.byte_count as u64;
            self.max_slot_count = (self.max_slot_count + 1).min(SyncRequest::MAX_SLOT_COUNT);
            self.slot_count = fitting_count.clamp(1, self.max_slot_count);
        }
        Ok(reply)
    }
}
