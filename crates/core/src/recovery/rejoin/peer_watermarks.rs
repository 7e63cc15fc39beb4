//! What this validator keeps for its peers' rejoins (R6): their watermarks, and its highest certificate.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use delmora_types::{CommitCertificate, Slot, ValidatorIndex};

use crate::context::Context;
use crate::message::{RejoinAnswer, Watermark};
use crate::outbox::Outbox;
use crate::{Message, Record};

#[derive(Default)]
pub(crate) struct PeerWatermarks {
    /// The highest watermark of each peer, and the peers whose one is not logged yet.
    watermarks: BTreeMap<ValidatorIndex, Watermark>,
    unlogged: BTreeSet<ValidatorIndex>,
    highest_certificate: Option<CommitCertificate>,
}

impl PeerWatermarks {
    pub fn record_certificate(&mut self, certificate: &CommitCertificate) {
        if (self.highest_certificate.as_ref()).is_none_or(|highest| highest.slot < certificate.slot)
        {
            self.highest_certificate = Some(certificate.clone());
        }
    }

    /// The signature is not checked: a peer that sends a false watermark misleads only itself.
    pub fn record_watermark(&mut self, peer: ValidatorIndex, watermark: Watermark) {
        if (self.watermarks.get(&peer)).is_none_or(|highest| highest.position < watermark.position)
        {
            self.watermarks.insert(peer, watermark);
            self.unlogged.insert(peer);
        }
    }

    pub fn has_unlogged_watermarks(&self) -> bool {
        !self.unlogged.is_empty()
    }

    pub fn log_new_watermarks(&mut self, context: &Context, outbox: &mut Outbox) {
        let watermarks: Vec<_> = (mem::take(&mut self.unlogged).into_iter())
            .map(|peer| (peer, self.watermarks[&peer]))
            .collect();
        if !watermarks.is_empty() {
            let record = Record::PeerWatermarks(watermarks);
            outbox.log_record(context.get_retention_slot(), record);
        }
    }

    pub fn log_all_watermarks(&mut self, context: &Context, outbox: &mut Outbox) {
        self.unlogged.extend(self.watermarks.keys());
        self.log_new_watermarks(context, outbox);
    }

    /// Answers the request of `peer`. The WAL certified every slot through `restored_through`.
    /// A validator that has lost state reports slot 0, because its answer cannot exclude a rollback.
    pub fn build_answer(
        &self,
        context: &Context,
        peer: ValidatorIndex,
        nonce: [u8; 32],
        restored_through: Slot,
        has_lost_state: bool,
    ) -> Message {
        Message::RejoinAnswer(Box::new(RejoinAnswer {
            nonce,
            watermark: self.watermarks.get(&peer).copied(),
            finalized: match has_lost_state {
                true => Slot(0),
                false => context.chain.get_finalized().max(restored_through),
            },
            highest_certificate: self.highest_certificate.clone(),
            is_active: context.can_sign(),
        }))
    }
}
