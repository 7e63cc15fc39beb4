//! Selects messages by class, slot and view, for faults that target one step of the protocol.

use std::ops::RangeInclusive;

use delmora_core::Message;
use delmora_core::message::{Liveness, Route, VoteKind};
use delmora_types::{Slot, View};
use strum::{EnumCount, VariantArray};

/// The role of a message. Statuses, watermarks and rejoin messages have none: R6 relies on a
/// watermark arriving before the votes behind it, so no fault may drop only the watermark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum MessageClass {
    Proposal,
    PrepareVote,
    LockVote,
    CommitVote,
    PrepareCertificate,
    LockCertificate,
    CommitCertificate,
    Timeout,
    TimeoutCertificate,
    CoinShare,
    Coin,
    Decision,
    /// Batches, manifests and finalized blocks.
    Data,
    /// The reports of L8.
    Health,
}

impl MessageClass {
    /// All classes but [`Self::Health`], which is last.
    pub const AGREEMENT_AND_DATA: &[Self] = Self::VARIANTS.split_last().unwrap().1;

    pub(crate) fn classify_message(message: &Message) -> Option<Self> {
        Some(match message {
            Message::Proposal(_) => Self::Proposal,
            Message::Vote(vote) => match vote.statement.kind {
                VoteKind::Prepare(_) => Self::PrepareVote,
                VoteKind::Lock(_) => Self::LockVote,
                VoteKind::Commit => Self::CommitVote,
            },
            Message::Certificate(certificate) => match certificate.statement.kind {
                VoteKind::Prepare(_) => Self::PrepareCertificate,
                VoteKind::Lock(_) => Self::LockCertificate,
                VoteKind::Commit => Self::CommitCertificate,
            },
            Message::Timeout(_) => Self::Timeout,
            Message::TimeoutCertificate(_) => Self::TimeoutCertificate,
            Message::CoinShare { .. } => Self::CoinShare,
            Message::Coin { .. } => Self::Coin,
            Message::Decision(_) => Self::Decision,
            Message::BatchOffer(_)
            | Message::Batch(_)
            | Message::Manifest(_)
            | Message::SyncReply(_) => Self::Data,
            Message::Liveness(Liveness::Health(_)) => Self::Health,
            _ => return None,
        })
    }
}

/// Matches messages of `classes`. `slots` and `views` restrict agreement messages only.
#[derive(Clone, Debug)]
pub struct Selector {
    pub classes: Vec<MessageClass>,
    pub slots: RangeInclusive<u64>,
    pub views: RangeInclusive<u32>,
}

impl Selector {
    /// Matches `classes` in every slot and view.
    pub fn new(classes: &[MessageClass]) -> Self {
        Self {
            classes: classes.to_vec(),
            slots: 0..=u64::MAX,
            views: 0..=u32::MAX,
        }
    }

    /// Matches `classes` in one view of one slot.
    pub fn for_view(classes: &[MessageClass], slot: Slot, view: View) -> Self {
        Self {
            slots: slot.0..=slot.0,
            views: view.0..=view.0,
            ..Self::new(classes)
        }
    }

    pub(crate) fn matches(&self, message: &Message) -> bool {
        MessageClass::classify_message(message).is_some_and(|class| self.classes.contains(&class))
            && (message.get_slot_and_view()).is_none_or(|(slot, view)| {
                self.slots.contains(&slot.0) && self.views.contains(&view.0)
            })
    }
}

/// What the bytes of a message are for.
#[derive(Clone, Copy, EnumCount, VariantArray, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum TrafficClass {
    Push,
    Reply,
    Sync,
    Other,
}

impl TrafficClass {
    pub fn classify_message(message: &Message) -> Self {
        match message {
            Message::BatchOffer(offer) if !matches!(offer.route, Route::Reply) => Self::Push,
            Message::BatchOffer(_) | Message::Batch(_) => Self::Reply,
            Message::SyncReply(_) => Self::Sync,
            _ => Self::Other,
        }
    }
}
