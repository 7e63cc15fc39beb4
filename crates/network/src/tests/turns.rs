//! When the network thread runs its handler.

use std::sync::mpsc::{Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use delmora_types::ValidatorIndex;

use super::harness::*;
use crate::{Config, Event, Handler, Lane, Network, Topology};

/// Reports the number of messages of each turn that has any.
struct TurnCounter {
    message_count: usize,
    sender: Sender<usize>,
}

impl Handler for TurnCounter {
    fn handle_events(&mut self, events: Vec<Event>) {
        let is_message = |event: &&Event| matches!(event, Event::Message { .. });
        self.message_count += events.iter().filter(is_message).count();
    }

    fn finish_turn(&mut self) -> Option<Instant> {
        if self.message_count > 0 {
            let _ = self.sender.send(std::mem::take(&mut self.message_count));
        }
        None
    }
}

#[test]
fn messages_within_the_coalescing_interval_share_a_turn() {
    const MESSAGE_COUNT: u32 = 200;
    const INTERVAL_MS: u8 = 100;
    let (cluster, index) = (Cluster::with_validator_count(2), ValidatorIndex(1));
    let (sender, turns) = channel();
    let config = Config {
        coalescing_interval_ms: INTERVAL_MS,
        ..cluster.build_config(1)
    };
    let _receiver = Network::start_with_listener(
        cluster.listeners[1].try_clone().unwrap(),
        &config,
        Topology::from_genesis(&cluster.dealt.genesis, index),
        cluster.dealt.validator_keys[1].get_secret_key(),
        cluster.spill_directory.path(),
        TurnCounter {
            message_count: 0,
            sender,
        },
    )
    .unwrap();
    let peer = cluster.start_validator(0);
    // A simultaneous dial can lose the first messages.
    wait_until("all lanes are up", || {
        peer.handle.get_peer_counters()[1].connection_count >= Lane::ALL.len() as u64
    });
    thread::sleep(2 * SILENCE);

    let started_at = Instant::now();
    for sequence in 0..MESSAGE_COUNT {
        peer.send_messages(index, Lane::Consensus, [build_payload(sequence, 4)]);
        thread::sleep(Duration::from_millis(2));
    }
    let (mut message_count, mut turn_count) = (0, 0);
    while message_count < MESSAGE_COUNT as usize {
        message_count += turns.recv_timeout(TIMEOUT).unwrap();
        turn_count += 1;
    }
    // The network's own timers start turns too.
    let max_turn_count = 2 + 4 * started_at.elapsed().as_millis() / u128::from(INTERVAL_MS);
    assert!(turn_count <= max_turn_count, "{turn_count} turns");
}
