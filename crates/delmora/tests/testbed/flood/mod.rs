//! One of four validators floods the others with each kind of message (D8, D9). The other three are
//! exactly a quorum, so the chain halts if any of them stalls or is banned.

mod flooder;
mod messages;

use std::time::{Duration, Instant};

use delmora_core::Lane;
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
/// The time in which the chain must finalize `FLOOD_SLOT_COUNT` slots and be on schedule.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
/// What a message occupies of the receive window beyond its payload.
const WINDOW_OVERHEAD_BYTES: f64 = 128.0;

/// Returns the bytes per second of `lane`, its charge for each message and its receive window (D8).
fn get_lane_limits(lane: Lane) -> [f64; 3] {
    let limits = match lane {
        Lane::Consensus => [1 << 20, 512, 256 << 10],
        Lane::Batch => [32_000_000, 8 << 10, 1 << 20],
        Lane::Sync => [8 << 20, 4 << 10, 1 << 20],
    };
    limits.map(f64::from)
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
    let deadline = Instant::now() + PROGRESS_TIMEOUT;
    wait_until(
        &format!("the chain is on schedule under {description}"),
        || {
            assert!(
                Instant::now() < deadline,
                "the chain is behind after {PROGRESS_TIMEOUT:?} of {description}"
            );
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

/// Requires that `validator` has read no more of the flood on `lane` than D8 admits since `start_time`.
fn require_limited_flood(
    devnet: &Devnet,
    validator: ValidatorIndex,
    lane: Lane,
    start_time: Instant,
) {
    let [bytes_per_second, overhead_bytes, window_bytes] = get_lane_limits(lane);
    let fetch_traffic = |peer| {
        ["messages_received", "bytes_received"]
            .map(|name| fetch_peer_counter(devnet, validator, name, peer) as f64)
    };
    let [message_count, byte_count] = fetch_traffic(FLOODER);
    let payload_bytes = byte_count / message_count;
    let charge_bytes = payload_bytes + overhead_bytes;
    let baseline_bytes = (HONEST.map(fetch_traffic).into_iter())
        .map(|[message_count, byte_count]| byte_count + message_count * overhead_bytes)
        .fold(0.0, f64::max);
    // Usage starts at zero, which adds a second, and may exceed the rate by one message.
    let budget_bytes =
        (bytes_per_second + charge_bytes) * (start_time.elapsed().as_secs_f64() + 1.0);
    let max_count = (budget_bytes + baseline_bytes) / charge_bytes
        + (window_bytes / (payload_bytes + WINDOW_OVERHEAD_BYTES)).ceil();
    assert!(
        (10.0..=max_count).contains(&message_count),
        "validator {validator} read {message_count} messages of {payload_bytes:.0} bytes on the {lane:?} lane, expected 10 to {max_count:.0}"
    );
}

#[test]
fn valid_floods_are_limited_and_stall_nobody() {
    // A flood outlasts its burst in the queues, so each kind goes to a validator without a backlog.
    for kinds in MessageKind::VARIANTS.chunks(HONEST.len()) {
        let (devnet, mut flooder) = start_network();
        let start_time = Instant::now();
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
            let (lane, _) = flooder.builder.build_payload(*kind, true);
            require_limited_flood(&devnet, validator, lane, start_time);
        }
    }
}

/// Floods `validator`, which has not banned the flooder yet, with invalid messages until it does.
fn require_ban(
    devnet: &Devnet,
    flooder: &mut Flooder,
    validator: ValidatorIndex,
    kind: MessageKind,
) {
    assert_eq!(fetch_peer_counter(devnet, validator, "bans", FLOODER), 0);
    wait_until(&format!("an invalid {kind:?} bans its sender"), || {
        flooder.send_burst(&[validator], kind, false);
        (fetch_peer_counter(devnet, validator, "bans", FLOODER) > 0).then_some(())
    });
}

#[test]
fn only_a_forged_proposal_beyond_the_window_bans_its_sender() {
    let (devnet, mut flooder) = start_network();
    // The window does not reach these slots within any timeout of this test.
    flooder.builder.slot_offset = 1_000_000;
    require_progress(&devnet, "valid proposals beyond the window", || {
        flooder.send_burst(&HONEST[..1], MessageKind::Proposal, true)
    });
    require_ban(&devnet, &mut flooder, HONEST[0], MessageKind::Proposal);
}

#[test]
fn invalid_floods_ban_their_sender_and_stall_nobody() {
    for kinds in MessageKind::VARIANTS.chunks(HONEST.len()) {
        let (devnet, mut flooder) = start_network();
        // A forged batch is relayed and gets its origin banned everywhere, so each ban is awaited in turn.
        let mut floods: Vec<_> = HONEST.into_iter().zip(kinds).collect();
        floods.sort_by_key(|(_, kind)| **kind == MessageKind::BatchOffer);
        for (validator, kind) in floods {
            require_ban(&devnet, &mut flooder, validator, *kind);
        }
        require_progress(&devnet, &format!("invalid {kinds:?}"), || {
            kinds
                .iter()
                .for_each(|kind| flooder.send_burst(&HONEST, *kind, false))
        });
    }
}
