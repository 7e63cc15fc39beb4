//! Withholds its configuration proofs, and serves history whose certificates have only a quorum of the genesis.

use delmora_core::Message;
use delmora_core::message::SyncPayload;
use delmora_types::{CommitCertificate, Configuration};

use super::{Actor, Behavior};
use crate::ValidatorSet;

pub(super) struct CertificateTruncator;

fn truncate_certificate(certificate: &mut CommitCertificate, genesis: &Configuration) {
    let signatures = (certificate.signatures.iter())
        .filter(|(signer, _)| genesis.has_validator(*signer))
        .take(genesis.get_quorum());
    certificate.signatures = signatures
        .map(|(signer, signature)| (signer, *signature))
        .collect();
}

impl Behavior for CertificateTruncator {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        mut message: Message,
    ) {
        let truncate = |certificate| truncate_certificate(certificate, &actor.keyring.genesis);
        match &mut message {
            Message::Proofs(_) => return,
            Message::SyncReply(reply) => match &mut reply.payload {
                SyncPayload::State(_, tip) => truncate(&mut tip.certificate),
                SyncPayload::FinalizedBlocks(blocks) => {
                    (blocks.iter_mut()).for_each(|block| truncate(&mut block.certificate))
                }
                SyncPayload::CertifiedBlocks(blocks) => {
                    (blocks.iter_mut()).for_each(|block| truncate(&mut block.certificate))
                }
                _ => {}
            },
            _ => {}
        }
        actor.send(recipients, message);
    }
}
