//! A four-validator genesis behind a link proxy, of which each test starts the validators it needs.

use std::collections::VecDeque;
use std::net::{SocketAddr, TcpListener};
use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use delmora_link_proxy::{Destination, LinkProxy, ProxyConfig, get_source_ip};
use delmora_types::dealer::{DealtNetwork, deal_network};
use delmora_types::{Parameters, ValidatorIndex};

use crate::{
    Config, Counters, Event, Handle, Lane, Network, Outgoing, StartError, Topology, Transport,
};

pub const TIMEOUT: Duration = Duration::from_secs(60);
/// How long a test waits to conclude that no event arrives.
pub const SILENCE: Duration = Duration::from_millis(400);
const VALIDATOR_COUNT: usize = 4;

pub const GREETING: &[u8] = b"\0\0\0\x0bprocess1\0\x01\x01";

/// Validators 0 and 1 share a region, and so do 2 and 3.
pub fn deal_test_network(seed: u64, addresses: &[impl ToString]) -> DealtNetwork {
    let entries = addresses.iter().enumerate();
    let validators: Vec<_> = entries
        .map(|(index, address)| (format!("region-{}", index / 2), address.to_string()))
        .collect();
    deal_network(seed, Parameters::new(0), &validators, 1).unwrap()
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timeout waiting until {description}"
        );
        thread::sleep(Duration::from_millis(5));
    }
}

/// Returns a payload of `byte_count` bytes (at least 4) that starts with `sequence`.
pub fn build_payload(sequence: u32, byte_count: usize) -> Bytes {
    let mut payload = vec![sequence as u8; byte_count];
    payload[..4].copy_from_slice(&sequence.to_be_bytes());
    payload.into()
}

pub struct Cluster {
    pub dealt: DealtNetwork,
    pub proxy: LinkProxy,
    pub spill_directory: tempfile::TempDir,
    pub listeners: Vec<TcpListener>,
}

impl Cluster {
    pub fn new() -> Self {
        Self::with_validator_count(VALIDATOR_COUNT)
    }

    pub fn with_validator_count(validator_count: usize) -> Self {
        let listeners: Vec<_> = (0..validator_count)
            .map(|_| TcpListener::bind("127.0.0.1:0").unwrap())
            .collect();
        let destinations = listeners
            .iter()
            .enumerate()
            .map(|(node, listener)| Destination {
                node,
                target: listener.local_addr().unwrap(),
                default_source: None,
            });
        let proxy = LinkProxy::start(&ProxyConfig {
            node_count: validator_count,
            destinations: destinations.collect(),
            connection_count: 36,
            worker_command: None,
            seed: 1,
        })
        .unwrap();
        Self {
            dealt: deal_test_network(1, proxy.get_listen_addresses()),
            proxy,
            spill_directory: tempfile::tempdir().unwrap(),
            listeners,
        }
    }

    /// Returns the address that bypasses the proxy.
    pub fn get_direct_address(&self, index: usize) -> SocketAddr {
        self.listeners[index].local_addr().unwrap()
    }

    pub fn build_config(&self, index: usize) -> Config {
        Config {
            listen: self.get_direct_address(index),
            transport: Transport::Tcp,
            source_ip: Some(get_source_ip(index)),
            peer_addresses: Default::default(),
            coalescing_interval_ms: 0,
        }
    }

    pub fn start_validator(&self, index: usize) -> Validator {
        self.start_with_config(index, &self.build_config(index), &self.dealt)
            .unwrap()
    }

    pub fn start_with_config(
        &self,
        index: usize,
        config: &Config,
        dealt: &DealtNetwork,
    ) -> Result<Validator, StartError> {
        let (sender, receiver) = channel();
        let network = Network::start_with_listener(
            self.listeners[index].try_clone()?,
            config,
            Topology::from_genesis(&dealt.genesis, ValidatorIndex(index as u16)),
            dealt.validator_keys[index].get_secret_key(),
            self.spill_directory.path(),
            move |events| drop(sender.send(events)),
        )?;
        let index = ValidatorIndex(index as u16);
        Ok(Validator {
            index,
            handle: network.get_handle(),
            _network: network,
            receiver,
            pending: VecDeque::new(),
        })
    }

    /// Starts validators `0..COUNT` and returns once all lanes work and no event is pending. Only
    /// the higher index of a pair can dial, so no late simultaneous dial replaces a connection.
    pub fn start_connected<const COUNT: usize>(&self) -> [Validator; COUNT] {
        let mut validators: [_; COUNT] = std::array::from_fn(|index| {
            let mut config = self.build_config(index);
            // The last validator is never started, so dials to its listener hang.
            let idle_address = self.get_direct_address(VALIDATOR_COUNT - 1).to_string();
            config.peer_addresses = (index + 1..COUNT)
                .map(|peer| (peer.to_string(), idle_address.clone()))
                .collect();
            self.start_with_config(index, &config, &self.dealt).unwrap()
        });
        for left in 0..COUNT {
            for right in 0..left {
                let [left, right] = validators.get_disjoint_mut([left, right]).unwrap();
                exchange_on_all_lanes(left, right, b"connected");
            }
        }
        for validator in &mut validators {
            while validator.receive_event(SILENCE).is_some() {}
        }
        validators
    }
}

pub struct Validator {
    pub index: ValidatorIndex,
    pub handle: Handle,
    _network: Network,
    receiver: Receiver<Vec<Event>>,
    pending: VecDeque<Event>,
}

impl Validator {
    pub fn send_messages(
        &self,
        peer: ValidatorIndex,
        lane: Lane,
        payloads: impl IntoIterator<Item = Bytes>,
    ) {
        let build_message = |payload| Outgoing {
            recipients: vec![peer],
            lane,
            payload,
        };
        self.handle
            .send_messages(payloads.into_iter().map(build_message))
            .unwrap();
    }

    pub fn receive_event(&mut self, timeout: Duration) -> Option<Event> {
        if self.pending.is_empty() {
            self.pending = self.receiver.recv_timeout(timeout).ok()?.into();
        }
        self.pending.pop_front()
    }

    /// Asserts that the next event is this message.
    pub fn expect_message(
        &mut self,
        expected_peer: ValidatorIndex,
        expected_lane: Lane,
        expected: &[u8],
    ) {
        let Some(Event::Message {
            peer,
            lane,
            payload,
            mut permit,
        }) = self.receive_event(TIMEOUT)
        else {
            panic!("the next event is not a message");
        };
        let payload = payload.load_bytes(&mut permit).unwrap();
        assert_eq!(
            (peer, lane, payload.len()),
            (expected_peer, expected_lane, expected.len())
        );
        assert!(payload == expected, "the payload differs");
    }

    /// Discards events until one satisfies `is_expected`.
    pub fn wait_for_event(&mut self, is_expected: impl Fn(&Event) -> bool) {
        while !is_expected(
            &self
                .receive_event(TIMEOUT)
                .expect("timeout waiting for an event"),
        ) {}
    }

    pub fn assert_no_event(&mut self) {
        let event = self.receive_event(SILENCE);
        assert!(event.is_none(), "unexpected {event:?}");
    }

    pub fn sum_counter(&self, get_value: impl Fn(&Counters) -> u64) -> u64 {
        self.handle.get_counters().iter().map(get_value).sum()
    }
}

/// Delivers `state` in both directions on every lane as the core does (R5): it is sent once, and
/// again only after a `Reset`.
pub fn exchange_on_all_lanes(left: &mut Validator, right: &mut Validator, state: &'static [u8]) {
    let send_state = |validator: &Validator, peer| {
        Lane::ALL
            .into_iter()
            .for_each(|lane| validator.send_messages(peer, lane, [state.into()]));
    };
    let peers = [right.index, left.index];
    send_state(left, peers[0]);
    send_state(right, peers[1]);
    let mut is_received = [[false; 3]; 2];
    wait_until("the state arrives on all lanes", || {
        for (side, validator) in [&mut *left, &mut *right].into_iter().enumerate() {
            while let Some(event) = validator.receive_event(Duration::ZERO) {
                match event {
                    Event::Reset { peer } if peer == peers[side] => send_state(validator, peer),
                    Event::Message {
                        peer,
                        lane,
                        payload,
                        mut permit,
                    } if peer == peers[side] => {
                        is_received[side][lane as usize] |=
                            payload.load_bytes(&mut permit).unwrap() == state;
                    }
                    _ => {}
                }
            }
        }
        is_received == [[true; 3]; 2]
    });
}
