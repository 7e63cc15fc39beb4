//! Claims a configuration that it cannot prove, and pads the proofs that it has.

use delmora_core::Message;
use delmora_types::governance::{Amendment, ConfigurationProof};
use delmora_types::{MemberId, MemberInfo, PublicKey};

use super::{Actor, Behavior};
use crate::ValidatorSet;

const FALSE_MEMBER_COUNT: u32 = 200;

pub(super) struct ProofForger;

/// Returns a proof with a real commitment and anchor, whose amendment adds members in descending order.
fn forge_proof(actor: &Actor<'_>) -> Option<ConfigurationProof> {
    let parameters = actor.committee.get_parameters();
    let anchoring = actor.chain.get_block(actor.tip)?;
    let anchored = (actor.chain).get_block(actor.tip.saturating_sub(parameters.window))?;
    let build_member = |id| MemberInfo::new(MemberId(1_000_000 + id), PublicKey([0; 32]));
    Some(ConfigurationProof {
        amendment: Amendment {
            first_slot: actor.tip.next(),
            protocol_version: actor.committee.get_protocol_version(),
            max_block_bytes: parameters.max_block_bytes as u64,
            deduplication_window_ms: parameters.get_deduplication_window_ms(),
            members: (0..FALSE_MEMBER_COUNT).rev().map(build_member).collect(),
            validator_set: None,
        },
        block_hash: anchored.block.get_block_hash(),
        commitment: anchored.get_commitment()?,
        header: *anchoring.block.get_header(),
        certificate: anchoring.certificate.clone(),
    })
}

/// Puts a false entry before each true one, which leaves the resulting configuration unchanged.
fn pad_proof(proof: &mut ConfigurationProof) {
    let members = &mut proof.amendment.members;
    let build_false_entry = |member: &MemberInfo| MemberInfo::new(member.id, PublicKey([0; 32]));
    members.splice(..0, Vec::from_iter(members.iter().map(build_false_entry)));
}

impl Behavior for ProofForger {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        mut message: Message,
    ) {
        match &mut message {
            Message::Status(status) => status.proof_count = status.proof_count.saturating_add(1),
            Message::Proofs(proofs) if proofs.is_empty() => proofs.extend(forge_proof(actor)),
            Message::Proofs(proofs) => proofs.iter_mut().for_each(pad_proof),
            _ => {}
        }
        actor.send(recipients, message);
    }
}
