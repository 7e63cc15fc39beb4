//! Serves the real last block with a small snapshot whose amendments would yield large configurations.

use delmora_core::Message;
use delmora_core::message::SyncPayload;
use delmora_types::governance::Amendment;
use delmora_types::{ChainSnapshot, MemberId, MemberInfo, PublicKey, Slot};

use super::{Actor, Behavior};
use crate::ValidatorSet;

const FALSE_MEMBER_COUNT: u32 = 200;
/// The governance state of a chain without changes, with which its snapshot ends.
const EMPTY_GOVERNANCE_BYTES: usize = 26;
/// Of those, the absent anchored configuration and the length of the scheduled amendments.
const EMPTY_SCHEDULE: [u8; 5] = [0; 5];

pub(super) struct StateInflater;

/// Returns `None` once the chain has had a change.
fn inflate_snapshot(actor: &Actor<'_>, snapshot: &ChainSnapshot) -> Option<ChainSnapshot> {
    let parameters = actor.committee.get_parameters();
    let build_member = |id| MemberInfo::new(MemberId(1_000_000 + id), PublicKey([0; 32]));
    let build_scheduled = |index| {
        let member_count = if index == 0 { FALSE_MEMBER_COUNT } else { 0 };
        let amendment = Amendment {
            first_slot: actor.tip + index,
            protocol_version: actor.committee.get_protocol_version(),
            max_block_bytes: parameters.max_block_bytes as u64,
            deduplication_window_ms: parameters.get_deduplication_window_ms(),
            members: (0..member_count).map(build_member).collect(),
            validator_set: None,
        };
        (Slot(0), amendment, None::<u8>)
    };
    let scheduled = Vec::from_iter((0..parameters.window).map(build_scheduled));
    let mut bytes = borsh::to_vec(snapshot).ok()?;
    let governance = bytes.split_off(bytes.len() - EMPTY_GOVERNANCE_BYTES);
    bytes.extend(borsh::to_vec(&(None::<u8>, scheduled)).ok()?);
    bytes.extend(governance.strip_prefix(&EMPTY_SCHEDULE)?);
    borsh::from_slice(&bytes).ok()
}

impl Behavior for StateInflater {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        mut message: Message,
    ) {
        if let Message::SyncReply(reply) = &mut message
            && let SyncPayload::State(snapshot, _) = &mut reply.payload
            && let Some(inflated) = inflate_snapshot(actor, snapshot)
        {
            *snapshot = inflated;
        }
        actor.send(recipients, message);
    }
}
