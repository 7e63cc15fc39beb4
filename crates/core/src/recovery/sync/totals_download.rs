//! Fetches the totals of a state that came without them (R11). All parts come from the sender of that
//! state: only the whole state can be verified, and a false one must have one author.

use delmora_types::{PartialSnapshot, Slot, ValidatorIndex};

use super::state_refusal::StateRefusal;
use crate::context::Context;
use crate::message::{SyncContent, SyncPayload, SyncReply, SyncRequest};
use crate::outbox::Outbox;
use crate::timers::Timer;
use crate::{Message, timing};

/// The sender reads its whole state for each part.
const FIRST_PART_TIMEOUT_MS: u64 = 5_000;

pub(super) struct TotalsDownload {
    pub partial: PartialSnapshot,
    peer: ValidatorIndex,
    slot: Slot,
    timeout_ms: u64,
    /// The id and the deadline of the open request.
    request: Option<(u64, u64)>,
    refusal: Option<StateRefusal>,
}

impl TotalsDownload {
    /// The timeout doubles with `failure_count`, the number of earlier downloads that have failed.
    pub fn new(
        partial: PartialSnapshot,
        peer: ValidatorIndex,
        slot: Slot,
        failure_count: u32,
    ) -> Self {
        Self {
            partial,
            peer,
            slot,
            timeout_ms: timing::get_backoff_ms(FIRST_PART_TIMEOUT_MS, failure_count),
            request: None,
            refusal: None,
        }
    }

    pub fn has_request(&self, peer: ValidatorIndex, id: u64) -> bool {
        peer == self.peer && self.request.is_some_and(|(open_id, _)| open_id == id)
    }

    /// `reply` must satisfy [`Self::has_request`].
    pub fn handle_reply(&mut self, reply: SyncReply) {
        self.request = None;
        self.refusal = match reply.payload {
            SyncPayload::Totals(part) => self
                .partial
                .add_part(part)
                .err()
                .map(|_| StateRefusal::FalseState),
            _ => Some(StateRefusal::Unverifiable),
        };
    }

    /// Returns `None` until all parts have arrived or one has failed. A due request gets `id`.
    pub fn poll_result(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        id: u64,
    ) -> Option<Result<(), StateRefusal>> {
        let (None, Some(part_index)) = (self.refusal, self.partial.get_missing_index()) else {
            return Some(self.refusal.map_or(Ok(()), Err));
        };
        let now_ms = context.now.monotonic_ms;
        let (_, deadline_ms) = *self.request.get_or_insert_with(|| {
            let request = SyncRequest {
                id,
                content: SyncContent::Totals { part_index },
                last: self.slot,
                slot_count: 1,
            };
            outbox.send_message(vec![self.peer], Message::SyncRequest(request));
            (id, now_ms + self.timeout_ms)
        });
        if now_ms >= deadline_ms {
            return Some(Err(StateRefusal::Unverifiable));
        }
        outbox.timers.advance_timer(Timer::Download, deadline_ms);
        None
    }
}
