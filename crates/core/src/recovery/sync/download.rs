//! Fetches ranges of slots from many peers, in a sliding window of bounded size (R10).

use std::collections::{BTreeMap, VecDeque};

use delmora_types::{Slot, ValidatorIndex};

use super::sources::{Failure, Sources};
use crate::context::Context;
use crate::message::{SyncContent, SyncPayload, SyncReply, SyncRequest};
use crate::outbox::Outbox;
use crate::timers::Timer;
use crate::timing::{self, SyncAttempt};
use crate::{Event, Message};

/// The window starts at this many pieces and grows with each reply, since the link rate is unknown.
const INITIAL_PIECE_COUNT: usize = 16;
/// A reply beyond [`SyncReply::MAX_BYTES`] gets the time that this rate needs, on top of its timeout.
const MIN_REPLY_BYTES_PER_MS: usize = 32_000;
/// A request for the first piece is repeated early once this many later ones have been answered.
const OVERTAKING_REPLY_COUNT: u32 = 8;

/// The limits on the pieces that are requested or wait for their turn. One piece is always allowed.
#[derive(Clone, Copy)]
pub(super) struct WindowLimits {
    pub piece_count: usize,
    pub byte_count: usize,
}

impl WindowLimits {
    /// Returns the limits for `piece_count` pieces of [`SyncReply::MAX_BYTES`], or fewer larger ones.
    pub const fn from_piece_count(piece_count: usize) -> Self {
        Self {
            piece_count,
            byte_count: piece_count * SyncReply::MAX_BYTES,
        }
    }

    /// Splits push received pieces out of the window. They keep their payloads up to this total.
    pub const fn get_max_buffered_bytes(self) -> usize {
        self.byte_count * 3 / 2 + SyncReply::MAX_BYTES
    }
}

enum PieceState {
    Queued,
    Requested {
        id: u64,
    },
    Received {
        peer: ValidatorIndex,
        payload: SyncPayload,
        byte_count: usize,
    },
}

/// The `slot_count` slots through `last`.
struct Piece {
    last: Slot,
    slot_count: u64,
    attempt: u32,
    state: PieceState,
}

struct SentRequest {
    peer: ValidatorIndex,
    request: SyncRequest,
    attempt: u32,
    sent_ms: u64,
    expected_bytes: usize,
    /// The replies to later requests.
    overtaking_count: u32,
    /// Set at the timeout, when its piece goes to another peer. A late reply counts until then.
    retain_until_ms: Option<u64>,
}

pub(super) struct Download {
    /// In the order in which they are needed.
    pieces: VecDeque<Piece>,
    window_piece_count: usize,
    limits: WindowLimits,
    /// The expected size of a reply. It follows a larger one at once, and a smaller one gradually.
    piece_bytes: Option<usize>,
    /// The slots that are expected to fit in one reply.
    request_slot_count: u64,
    /// The pieces count records of the permanent log, not slots.
    pub has_record_numbers: bool,
    requests: BTreeMap<u64, SentRequest>,
    last_id: u64,
    timeout_count: u64,
    pub sources: Sources,
    /// The responsive peers that have let a request time out, and after how long, for the other downloads.
    pub new_timeouts: Vec<(ValidatorIndex, u64)>,
}

impl Download {
    /// `seed` is random, and differs between downloads.
    pub fn new(seed: u64, limits: WindowLimits) -> Self {
        Self {
            pieces: VecDeque::new(),
            window_piece_count: INITIAL_PIECE_COUNT.min(limits.piece_count),
            limits,
            piece_bytes: None,
            request_slot_count: 1,
            has_record_numbers: false,
            requests: BTreeMap::new(),
            last_id: seed,
            timeout_count: 0,
            sources: Sources::new(seed),
            new_timeouts: Vec::new(),
        }
    }

    pub fn set_limits(&mut self, limits: WindowLimits) {
        self.limits = limits;
        self.window_piece_count = self.window_piece_count.min(limits.piece_count);
    }

    pub fn create_request_id(&mut self) -> u64 {
        self.last_id = self.last_id.wrapping_add(1);
        self.last_id
    }

    pub fn has_request(&self, id: u64) -> bool {
        self.requests.contains_key(&id)
    }

    /// Returns whether `peer` has an open request whose timeout is doubled.
    pub fn has_backed_off_request(&self, peer: ValidatorIndex) -> bool {
        (self.requests.values())
            .any(|sent| sent.peer == peer && sent.attempt >= 2 && sent.retain_until_ms.is_none())
    }

    pub fn get_piece_count(&self) -> usize {
        self.pieces.len()
    }

    /// Adds a range, unless a piece ends at `last`. Lower ranges are fetched first, each from its end.
    pub fn add_range(&mut self, first: Slot, last: Slot) {
        if let Err(index) = self.pieces.binary_search_by_key(&last, |piece| piece.last) {
            self.insert_piece(index, last, last.0 - first.0 + 1);
        }
    }

    fn insert_piece(&mut self, index: usize, last: Slot, slot_count: u64) {
        self.pieces.insert(
            index,
            Piece {
                last,
                slot_count,
                attempt: 0,
                state: PieceState::Queued,
            },
        );
    }

    /// Removes the pieces whose last slot `is_needed` rejects.
    pub fn retain_pieces(&mut self, is_needed: impl Fn(Slot) -> bool) {
        self.pieces.retain(|piece| is_needed(piece.last));
        if self.pieces.is_empty() {
            self.pieces.shrink_to_fit();
        }
    }

    /// Returns the reply to the first piece. The caller accepts or rejects it.
    pub fn get_first_payload(&self) -> Option<&SyncPayload> {
        self.pieces.front()?.get_payload()
    }

    pub fn accept_first_payload(&mut self) {
        self.pieces.pop_front();
    }

    /// Returns who has supplied the first piece, which must have a payload.
    pub fn get_first_sender(&self) -> ValidatorIndex {
        let PieceState::Received { peer, .. } = self.pieces[0].state else {
            unreachable!("the first piece has a payload");
        };
        peer
    }

    /// Fetches the first piece again, and all others that its sender supplied.
    pub fn reject_first_payload(&mut self, context: &Context, outbox: &mut Outbox) {
        let sender = self.get_first_sender();
        outbox.count_event(Event::SyncReplyRejected);
        (self.sources).record_failure(sender, Failure::FalseReply, context.now.monotonic_ms);
        for piece in &mut self.pieces {
            if matches!(piece.state, PieceState::Received { peer, .. } if peer == sender) {
                piece.state = PieceState::Queued;
            }
        }
    }

    /// Shortens a piece to its newest `slot_count` slots, and queues the rest behind it.
    fn split_piece(&mut self, index: usize, slot_count: u64) {
        let piece = &mut self.pieces[index];
        let Some(rest_count @ 1..) = piece.slot_count.checked_sub(slot_count) else {
            return;
        };
        piece.slot_count = slot_count;
        let rest_last = piece.last.saturating_sub(slot_count);
        self.insert_piece(index + 1, rest_last, rest_count);
    }

    /// Queues the received pieces again that exceed the buffer, except the one that is needed first.
    fn discard_excess_payloads(&mut self) {
        let mut buffered_bytes = 0;
        for piece in &mut self.pieces {
            if let PieceState::Received { byte_count, .. } = piece.state {
                match buffered_bytes > 0
                    && buffered_bytes + byte_count > self.limits.get_max_buffered_bytes()
                {
                    true => piece.state = PieceState::Queued,
                    false => buffered_bytes += byte_count,
                }
            }
        }
    }

    fn requeue_piece(pieces: &mut VecDeque<Piece>, failed_id: u64) {
        for piece in pieces {
            if matches!(piece.state, PieceState::Requested { id } if id == failed_id) {
                piece.state = PieceState::Queued;
            }
        }
    }

    /// Returns the payload if it supplies a piece that was still missing.
    pub fn handle_reply(
        &mut self,
        context: &Context,
        peer: ValidatorIndex,
        reply: SyncReply,
    ) -> Option<&SyncPayload> {
        let (SyncReply { id, payload }, now_ms) = (reply, context.now.monotonic_ms);
        self.requests.get(&id).filter(|sent| sent.peer == peer)?;
        let SentRequest {
            request,
            sent_ms,
            retain_until_ms,
            ..
        } = self.requests.remove(&id)?;
        if retain_until_ms.is_none() {
            self.sources.release_peer(peer, now_ms);
        }
        Self::requeue_piece(&mut self.pieces, id);
        let Some(slot_count) = payload.count_supplied_slots(&request) else {
            let failure = match payload {
                SyncPayload::Unavailable => Failure::NotSupplied,
                _ => Failure::FalseReply,
            };
            self.sources.record_failure(peer, failure, now_ms);
            return None;
        };

        for earlier in (self.requests.values_mut()).filter(|other| other.sent_ms <= sent_ms) {
            earlier.overtaking_count += 1;
        }
        let latency_ms = now_ms - sent_ms;
        let byte_count = borsh::object_length(&payload).expect("counting bytes cannot fail");
        let max_bytes = SyncReply::get_max_bytes(context.get_parameters()) as u64;
        let fitting_count = (max_bytes * 7 / 8 * slot_count / byte_count as u64)
            .clamp(1, SyncRequest::MAX_SLOT_COUNT);
        self.piece_bytes = Some(byte_count.max(byte_count.midpoint(self.piece_bytes.unwrap_or(0))));
        // A reply that could have been longer counts as slower.
        let possible_count = fitting_count.clamp(slot_count, request.slot_count);
        self.sources
            .record_latency(peer, latency_ms * possible_count / slot_count, now_ms);
        self.sources.record_reply(peer, latency_ms, now_ms);
        if timing::is_sync_reply_fast(latency_ms, context.peers.get_round_trip_ms(peer)) {
            self.request_slot_count = self.request_slot_count.max(4 * slot_count);
        }
        self.request_slot_count = self.request_slot_count.min(fitting_count);
        self.window_piece_count = (self.limits.piece_count).min(self.window_piece_count + 1);

        let has_same_numbers =
            (request.content == SyncContent::PermanentRecords) == self.has_record_numbers;
        let index = self.pieces.iter().position(|piece| {
            has_same_numbers
                && piece.last == request.last
                && piece.slot_count >= slot_count
                && !matches!(piece.state, PieceState::Received { .. })
        })?;
        self.split_piece(index, slot_count);
        self.pieces[index].state = PieceState::Received {
            peer,
            payload,
            byte_count,
        };
        self.discard_excess_payloads();
        self.pieces[index].get_payload()
    }

    /// Queues the pieces that `peer` was asked for again. Its replies still count.
    pub fn record_link_reset(&mut self, peer: ValidatorIndex, now_ms: u64) {
        let previous_count = self.timeout_count;
        for (id, sent) in &mut self.requests {
            if sent.peer == peer && sent.retain_until_ms.is_none() {
                self.timeout_count += 1;
                sent.retain_until_ms =
                    Some(now_ms + timing::get_request_retention_ms(self.timeout_count));
                self.sources.release_peer(peer, now_ms);
                Self::requeue_piece(&mut self.pieces, *id);
            }
        }
        if self.timeout_count > previous_count {
            self.sources.record_reset(peer, now_ms);
        }
    }

    /// Moves overdue requests to other peers, and fills the window with requests for `content`.
    pub fn send_requests(&mut self, context: &Context, outbox: &mut Outbox, content: SyncContent) {
        self.time_out_requests(context, outbox);
        let now_ms = context.now.monotonic_ms;
        let expected_bytes = (self.piece_bytes).unwrap_or(context.get_parameters().max_block_bytes);
        let piece_count = (self.limits.byte_count / expected_bytes).max(1);
        for index in 0..piece_count.min(self.window_piece_count) {
            let (last, attempt) = match self.pieces.get(index) {
                Some(&Piece {
                    last,
                    attempt,
                    state: PieceState::Queued,
                    ..
                }) => (last, attempt),
                Some(_) => continue,
                None => break,
            };
            let Some(peer) = self
                .sources
                .acquire_peer(context, last, attempt, expected_bytes)
            else {
                outbox
                    .timers
                    .advance_timer(Timer::Download, now_ms + timing::get_sync_backoff_ms(0));
                break;
            };
            self.split_piece(index, self.request_slot_count);
            let id = self.create_request_id();
            let piece = &mut self.pieces[index];
            (piece.state, piece.attempt) = (PieceState::Requested { id }, attempt + 1);
            let request = SyncRequest {
                id,
                content,
                last,
                slot_count: piece.slot_count,
            };
            let sent = SentRequest {
                peer,
                request,
                attempt,
                sent_ms: now_ms,
                expected_bytes,
                overtaking_count: 0,
                retain_until_ms: None,
            };
            outbox.timers.advance_timer(
                Timer::Download,
                sent.get_deadline_ms(context, &self.sources),
            );
            self.requests.insert(id, sent);
            outbox.count_event(match content {
                SyncContent::CertifiedBlocks => Event::BlockRequested,
                _ => Event::HistoryRequested,
            });
            outbox.send_message(vec![peer], Message::SyncRequest(request));
        }
    }

    fn time_out_requests(&mut self, context: &Context, outbox: &mut Outbox) {
        let now_ms = context.now.monotonic_ms;
        let first_id = (self.pieces.front()).and_then(|piece| match piece.state {
            PieceState::Requested { id } => Some(id),
            _ => None,
        });
        self.requests.retain(|id, sent| {
            if let Some(retain_until_ms) = sent.retain_until_ms {
                return now_ms < retain_until_ms;
            }
            let deadline_ms = sent.get_deadline_ms(context, &self.sources);
            let is_connected = context.peers.get_status(sent.peer).is_some();
            // All later pieces wait for the first, and one slow peer would leave the link idle.
            let is_overtaken =
                first_id == Some(*id) && sent.overtaking_count >= OVERTAKING_REPLY_COUNT;
            let repeat_ms = match is_overtaken {
                true => deadline_ms.min(
                    sent.sent_ms
                        + timing::get_overtaken_timeout_ms(
                            context.peers.get_round_trip_ms(sent.peer),
                            self.sources.median_latency_ms,
                        ),
                ),
                false => deadline_ms,
            };
            if now_ms < repeat_ms && is_connected {
                outbox.timers.advance_timer(Timer::Download, repeat_ms);
                return true;
            }
            let is_early = now_ms < deadline_ms && is_connected;
            outbox.count_event(match is_early {
                true => Event::SyncRequestOvertaken,
                false => Event::SyncRequestTimedOut,
            });
            self.timeout_count += 1;
            sent.retain_until_ms =
                Some(now_ms + timing::get_request_retention_ms(self.timeout_count));
            self.sources.release_peer(sent.peer, now_ms);
            let failure = if context.peers.is_responsive(sent.peer) {
                let timeout_ms = repeat_ms - sent.sent_ms;
                self.sources.record_latency(sent.peer, timeout_ms, now_ms);
                self.new_timeouts.push((sent.peer, timeout_ms));
                Failure::NotSupplied
            } else {
                Failure::Unreachable
            };
            self.sources.record_failure(sent.peer, failure, now_ms);
            Self::requeue_piece(&mut self.pieces, *id);
            true
        });
    }
}

impl Piece {
    fn get_payload(&self) -> Option<&SyncPayload> {
        match &self.state {
            PieceState::Received { payload, .. } => Some(payload),
            _ => None,
        }
    }
}

impl SentRequest {
    fn get_deadline_ms(&self, context: &Context, sources: &Sources) -> u64 {
        let timeout_ms = context.get_timing().get_sync_timeout_ms(SyncAttempt {
            attempt: self.attempt,
            round_trip_ms: context.peers.get_round_trip_ms(self.peer),
            median_latency_ms: sources.median_latency_ms,
        });
        let excess_bytes = self.expected_bytes.saturating_sub(SyncReply::MAX_BYTES);
        self.sent_ms + timeout_ms + (excess_bytes / MIN_REPLY_BYTES_PER_MS) as u64
    }
}
