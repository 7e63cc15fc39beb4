//! One of four validators floods the others with each kind of message (D8, D9). The other three are
//! exactly a quorum, so the chain halts if any of them stalls or is banned.

mod flooder;
mod messages;

use std::time::Instant;

use delmora_core::message::MessageKind;
use delmora_types::ValidatorIndex;
use delmora_types::clock::get_unix_time_ms;
use strum::VariantArray;

use self::flooder::{Devnet, Flooder};
use crate::support::wait_until;

const HONEST: [ValidatorIndex; 3] = [ValidatorIndex(0), ValidatorIndex(1), ValidatorIndex(2)];
const FLOODER: ValidatorIndex = ValidatorIndex(3);
const FLOOD_SLOT_COUNT: u64 = 8;
const MAX_LAG_SLOTS: u64 = 4;

fn get_max_messages_per_second(kind: MessageKind) -> f64 {
    match kind {
        // Empty messages on the batch lane: 16 MiB a second at 4 KiB each.
        MessageKind::Proofs | MessageKind::Records => 4_096.0,
        // At most 32 MB a second, in batches of over 50 kB.
        MessageKind::BatchOffer | MessageKind::Batch => 640.0,
        // 1 MiB a second at 512 bytes each. The other messages of the other lanes are larger and fewer.
        _ => 2_048.0,
    }
}

fn start_network() -> (Devnet, Flooder) {
    let devnet = Devnet::start("--members 2");
    devnet.stop_validator(FLOODER);
    let flooder = devnet.start_flooder(FLOODER);
    (devnet, flooder)
}

fn fetch_peer_counter(
    devnet: &Devnet,
    validator: ValidatorIndex,
    name: &str,
    peer: ValidatorIndex,
) -> u64 {
    devnet.fetch_metric(
        validator,
        &format!("delmora_peer_{name}_total{{peer=\"{peer}\"}}"),
    )
}

/// Calls `flood` until every honest validator has finalized some more slots and is on schedule. A
/// chain that is slower than its slots falls further behind, and so never is.
fn require_progress(devnet: &Devnet, description: &str, mut flood: impl FnMut()) {
    let fetch_slots =
        || HONEST.map(|validator| devnet.fetch_metric(validator, "delmora_finalized_slot"));
    let end_slot = fetch_slots().into_iter().max().unwrap() + FLOOD_SLOT_COUNT;
    let parameters = devnet.load_genesis().get_parameters().clone();
    wait_until(
        &format!("the chain is on schedule under {description}"),
        || {
            (0..10).for_each(|_| flood());
            let elapsed_ms = get_unix_time_ms().saturating_sub(parameters.genesis_time_ms);
            let due_slot = (elapsed_ms / parameters.slot_interval_ms).saturating_sub(MAX_LAG_SLOTS);
            fetch_slots()
                .iter()
                .all(|slot| *slot >= end_slot.max(due_slot))
                .then_some(())
        },
    );
    for (validator, peer) in HONEST
        .into_iter()
        .flat_map(|validator| HONEST.map(|peer| (validator, peer)))
    {
        assert_eq!(
            fetch_peer_counter(devnet, validator, "bans", peer),
            0,
            "{validator} banned {peer} under {description}"
        );
    }
}

#[test]
fn valid_floods_are_limited_and_stall_nobody() {
    // A flood outlasts its burst in the queues, so each kind goes to a validator without a backlog.
    for kinds in MessageKind::VARIANTS.chunks(HONEST.len()) {
        let start_time = Instant::now();
        let (devnet, mut flooder) = start_network();
        let mut flood = || {
            HONEST
                .iter()
                .zip(kinds)
                .for_each(|(validator, kind)| flooder.send_burst(&[*validator], *kind, true))
        };
        (0..2).for_each(|_| require_progress(&devnet, &format!("valid {kinds:?}"), &mut flood));
        for (validator, kind) in HONEST.into_iter().zip(kinds) {
            assert_eq!(
                fetch_peer_counter(&devnet, validator, "bans", FLOODER),
                0,
                "{kind:?} is not valid"
            );
            let fetch_count =
                |peer| fetch_peer_counter(&devnet, validator, "messages_received", peer);
            let (flood_count, honest_count) = (
                fetch_count(FLOODER),
                HONEST.map(fetch_count).iter().sum::<u64>(),
            );
            // One more second each for the initial burst and for the receive window.
            let limit =
                get_max_messages_per_second(*kind) * (start_time.elapsed().as_secs_f64() + 2.0);
            assert!(
                (10..limit as u64 + honest_count).contains(&flood_count),
                "{flood_count} {kind:?} messages were read"
            );
        }
    }
}

#[test]
fn invalid_floods_ban_their_sender_and_stall_nobody() {
    for kinds in MessageKind::VARIANTS.chunks(HONEST.len()) {
        let (devnet, mut flooder) = start_network();
        // A forged batch is relayed and gets its origin banned everywhere, so each ban is awaited in turn.
        let mut floods: Vec<_> = HONEST.into_iter().zip(kinds).collect();
        floods.sort_by_key(|(_, kind)| **kind == MessageKind::BatchOffer);
        for (validator, kind) in floods {
            assert_eq!(fetch_peer_counter(&devnet, validator, "bans", FLOODER), 0);
            wait_until(&format!("an invalid {kind:?} bans its sender"), || {
                flooder.send_burst(&[validator], *kind, false);
                (fetch_peer_counter(&devnet, validator, "bans", FLOODER) > 0).then_some(())
            });
        }
        require_progress(&devnet, &format!("invalid {kinds:?}"), || {
            kinds
                .iter()
                .for_each(|kind| flooder.send_burst(&HONEST, *kind, false))
        });
    }
}
