//! Floods its peers with future slots, future views, batches and requests.

use delmora_core::Message;
use delmora_core::message::{Item, Route, Statement, SyncContent, SyncRequest, VoteKind};
use delmora_types::{Hash, Slot, View};
use rand::Rng;

use super::{Actor, Behavior};
use crate::random::sample_choice;

const FLOOD_INTERVAL_MS: u64 = 50;
const MESSAGES_PER_INTERVAL: usize = 4;

#[derive(Default)]
pub(super) struct Flooder {
    next_flood_ms: u64,
}

fn sample_message(actor: &mut Actor<'_>) -> Option<Message> {
    let slot_range = sample_choice(actor.random, &[4, 80, 1 << 40]);
    let slot = actor.tip + actor.random.random_range(1..slot_range);
    let view_range = sample_choice(actor.random, &[6, u32::MAX]);
    let view = View(actor.random.random_range(0..view_range));
    let block_hash = Hash(actor.random.random());
    let route = sample_choice(actor.random, &[Route::Final, Route::Relay, Route::Standby]);
    Some(match actor.random.random_range(0..9) {
        0 => {
            let leader = *actor
                .leaders
                .get_leaders(slot)
                .get(view.0 as usize)
                .unwrap_or(&actor.index);
            let proposer = sample_choice(actor.random, &[leader, actor.index]);
            actor.sign_vote(Statement {
                slot,
                view,
                kind: VoteKind::Prepare(proposer),
                block_hash,
            })
        }
        1 => Message::CoinShare {
            slot,
            view,
            share: actor.forge_coin_share(&block_hash.0),
        },
        2 => {
            let batch = actor.forge_batch();
            actor.sign_offer(route, slot, batch)
        }
        3 => {
            let batch = actor.sample_batch(4)?;
            actor.sign_offer(route, slot, batch)
        }
        4 => {
            let items = vec![
                Item::Certificate,
                Item::Manifest(block_hash),
                Item::Batch(block_hash),
            ];
            Message::Request {
                slot: Slot(actor.random.random_range(0..=actor.tip.0 + 1)),
                items,
            }
        }
        5 => Message::StateRequest {
            first: Slot(0),
            last: slot,
        },
        6 => Message::RejoinRequest {
            nonce: block_hash.0,
        },
        7 => Message::SyncRequest(SyncRequest {
            id: 0,
            content: sample_choice(
                actor.random,
                &[
                    SyncContent::FinalizedBlocks,
                    SyncContent::KeyLists { live_from_ms: 0 },
                    SyncContent::State,
                ],
            ),
            last: Slot(actor.random.random_range(0..=actor.tip.0 + 1)),
            slot_count: actor.random.random_range(1..4),
        }),
        _ => Message::Batch(actor.forge_batch()),
    })
}

impl Behavior for Flooder {
    fn handle_step(&mut self, actor: &mut Actor<'_>) {
        if actor.now_ms >= self.next_flood_ms {
            self.next_flood_ms = actor.now_ms + FLOOD_INTERVAL_MS;
            for _ in 0..MESSAGES_PER_INTERVAL {
                if let Some(message) = sample_message(actor) {
                    actor.broadcast(message);
                }
            }
        }
    }
}
