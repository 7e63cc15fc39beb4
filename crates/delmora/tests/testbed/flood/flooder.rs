//! A local network, some of whose validators are replaced by flooders that use their keys.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::Stdio;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{fs, thread};

use delmora_core::Message;
use delmora_core::message::{MessageKind, SyncPayload};
use delmora_network::{Event, Network, Outgoing};
use delmora_node::{Config, convert_lane};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Genesis, MemberKey, Slot, TransferBody, ValidatorIndex, ValidatorKeys};
use nix::sys::signal::Signal;
use serde_json::Value;
use strum::VariantArray;
use tempfile::TempDir;

use super::messages::{MessageBuilder, build_block_request};
use crate::support::*;

/// A burst ends at this many messages or bytes, and is followed by a pause. That is up to 20,000
/// messages or 25 MB a second for each recipient.
const BURST_MESSAGE_COUNT: usize = 200;
const BURST_BYTES: usize = 256 << 10;
const BURST_PAUSE: Duration = Duration::from_millis(10);
/// A burst repeats this many messages, which keeps the flooder's own CPU time low.
const DISTINCT_MESSAGE_COUNT: usize = 20;
const COLLUDING_TRANSFER_COUNT: usize = 1_000;

pub struct Devnet {
    _process: BackgroundProcess,
    #[allow(dead_code, reason = "only the benchmark runs commands in it")]
    pub directory: TempDir,
    description: Value,
}

impl Devnet {
    pub fn start(arguments: &str) -> Self {
        let directory = create_test_directory();
        let mut command = build_command(directory.path(), &format!("devnet {arguments}"));
        let process =
            BackgroundProcess::spawn_command(command.stdout(Stdio::null()).stderr(Stdio::null()));
        let description = wait_until("devnet.json is written", || {
            serde_json::from_slice(&fs::read(directory.path().join("devnet/devnet.json")).ok()?)
                .ok()
        });
        Self {
            _process: process,
            directory,
            description,
        }
    }

    /// Returns the value of one series of a validator's metrics.
    pub fn fetch_metric(&self, validator: ValidatorIndex, series: &str) -> u64 {
        let url = self.description["validators"][validator.to_usize()]["api_url"]
            .as_str()
            .unwrap();
        let (address, mut response) = (url.trim_start_matches("http://"), String::new());
        let mut stream = TcpStream::connect(address).unwrap();
        write!(stream, "GET /metrics HTTP/1.0\r\nhost: {address}\r\n\r\n").unwrap();
        stream.read_to_string(&mut response).unwrap();
        let value = response
            .lines()
            .find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
        value
            .unwrap_or_else(|| panic!("no series {series}"))
            .parse::<f64>()
            .unwrap() as u64
    }

    /// Kills a validator.
    pub fn stop_validator(&self, index: ValidatorIndex) {
        let pid = self.description["validators"][index.to_usize()]["pid"]
            .as_u64()
            .unwrap();
        send_signal(pid, Signal::SIGKILL);
        wait_until("the validator exits", || (!is_running(pid)).then_some(()));
    }

    fn load_config(&self, index: usize) -> Config {
        let command = self.description["validators"][index]["command"]
            .as_array()
            .unwrap();
        Config::load(Path::new(command.last().unwrap().as_str().unwrap())).unwrap()
    }

    #[allow(dead_code, reason = "only the test reads the schedule")]
    pub fn load_genesis(&self) -> Genesis {
        Genesis::load(&self.load_config(0).genesis_file).unwrap()
    }

    /// Connects with the key of a stopped validator. The last member colludes with it.
    pub fn start_flooder(&self, index: ValidatorIndex) -> Flooder {
        let member = self.description["members"]
            .as_array()
            .unwrap()
            .last()
            .unwrap();
        let load_keys = |index| ValidatorKeys::load(self.load_config(index).key_file).unwrap();
        Flooder::start(
            &self.load_config(index.to_usize()),
            &serde_json::from_value(member.clone()).unwrap(),
            load_keys,
        )
    }
}

pub struct Flooder {
    network: Network,
    messages: Receiver<Message>,
    pub builder: MessageBuilder,
}

impl Flooder {
    fn start(
        config: &Config,
        member: &MemberKey,
        load_keys: impl Fn(usize) -> ValidatorKeys,
    ) -> Self {
        let genesis = Genesis::load(&config.genesis_file).unwrap();
        let addresses = genesis.get_validators().iter().map(|info| &info.address);
        for address in addresses.chain(config.network.peer_addresses.values()) {
            assert!(
                address.parse::<SocketAddr>().unwrap().ip().is_loopback(),
                "{address} is not a loopback address"
            );
        }
        let keys = ValidatorKeys::load(&config.key_file).unwrap();
        let (sender, messages) = mpsc::sync_channel(1_024);
        let mut has_block = false;
        let handler = move |events: Vec<Event>| {
            for event in events {
                // Bulk replies are read and discarded.
                if let Event::Message {
                    lane,
                    payload,
                    mut permit,
                    ..
                } = event
                    && (lane == delmora_network::Lane::Consensus || !has_block)
                {
                    let payload = payload.load_bytes(&mut permit).unwrap();
                    let message = borsh::from_slice(&payload).unwrap();
                    has_block |= find_block(&message).is_some();
                    drop(sender.try_send(message));
                }
            }
        };
        let network = wait_until("the peer port is free", || {
            Network::start(
                &config.network,
                delmora_network::Topology::from_genesis(
                    &genesis,
                    keys.find_index(&genesis).unwrap(),
                ),
                keys.get_secret_key(),
                &std::env::temp_dir(),
                handler.clone(),
            )
            .ok()
        });
        let block = wait_until("a peer serves a block", || {
            let request = build_block_request(Slot(1));
            let outgoing = Outgoing {
                recipients: genesis
                    .get_validators()
                    .iter()
                    .map(|info| info.index)
                    .collect(),
                lane: convert_lane(request.get_lane()),
                payload: borsh::to_vec(&request).unwrap().into(),
            };
            network.get_handle().send_messages([outgoing]).unwrap();
            messages
                .try_iter()
                .find_map(|message| find_block(&message).cloned())
        });
        let sign_transfer = |_| {
            let body = TransferBody {
                debtor_member: member.id,
                id: rand::random(),
                amount_minor: 1,
                currency: "EUR".to_owned(),
                expires_at_ms: get_unix_time_ms() + 3_600_000,
                ..TransferBody::default()
            };
            body.sign(&genesis.get_network_id(), &member.secret_key)
                .unwrap()
        };
        let builder = MessageBuilder {
            transfers: (0..COLLUDING_TRANSFER_COUNT).map(sign_transfer).collect(),
            index: keys.find_index(&genesis).unwrap(),
            proof_keys: (0..=genesis.get_max_faults()).map(load_keys).collect(),
            tip: Slot(1),
            slot_offset: 0,
            observed: vec![None; MessageKind::VARIANTS.len()],
            genesis,
            keys,
            block,
        };
        Self {
            network,
            messages,
            builder,
        }
    }

    /// Sends one burst and pauses.
    pub fn send_burst(&mut self, recipients: &[ValidatorIndex], kind: MessageKind, is_valid: bool) {
        for message in self.messages.try_iter() {
            if let Message::Status(status) = &message {
                self.builder.tip = self.builder.tip.max(status.finalized);
            }
            let index = MessageKind::from(&message) as usize;
            self.builder.observed[index] = Some(message);
        }
        let (mut burst, mut byte_count) = (Vec::<Outgoing>::new(), 0);
        while burst.len() < BURST_MESSAGE_COUNT && byte_count < BURST_BYTES {
            let outgoing = match burst.len().checked_sub(DISTINCT_MESSAGE_COUNT) {
                Some(index) => burst[index].clone(),
                None => {
                    let (lane, payload) = self.builder.build_payload(kind, is_valid);
                    Outgoing {
                        recipients: recipients.to_vec(),
                        lane: convert_lane(lane),
                        payload: payload.into(),
                    }
                }
            };
            byte_count += outgoing.payload.len();
            burst.push(outgoing);
        }
        self.network.get_handle().send_messages(burst).unwrap();
        thread::sleep(BURST_PAUSE * (byte_count / BURST_BYTES).max(1) as u32);
    }
}

fn find_block(message: &Message) -> Option<&delmora_types::CertifiedBlock> {
    match message {
        Message::SyncReply(reply) => match &reply.payload {
            SyncPayload::CertifiedBlocks(blocks) => blocks.first(),
            _ => None,
        },
        _ => None,
    }
}
