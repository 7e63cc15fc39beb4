//! The files of a small network whose validators a test starts by itself.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::Command;

use delmora_types::dealer::{DealtNetwork, deal_network};
use delmora_types::{Configuration, Parameters};
use tempfile::TempDir;

use crate::operators::write_client_config;
use crate::support::*;

pub struct LocalNetwork {
    pub keys: DealtNetwork,
    pub hosts: Vec<Host>,
    _root: TempDir,
}

/// One validator's working directory.
pub struct Host {
    pub directory: PathBuf,
    pub api_address: String,
}

impl LocalNetwork {
    /// `validator_count` is at most 8.
    pub fn create(validator_count: u16, parameters: Parameters, has_cold_store: bool) -> Self {
        let version = Configuration::MAX_PROTOCOL_VERSION;
        Self::with_version(version, validator_count, parameters, has_cold_store)
    }

    /// Like [`Self::create`], with the protocol version of the genesis.
    pub fn with_version(
        version: u32,
        validator_count: u16,
        parameters: Parameters,
        has_cold_store: bool,
    ) -> Self {
        let (root, first_port) = (create_test_directory(), find_free_ports());
        // Its own address keeps a concurrent test that drew the same ports from taking them.
        let ip = Ipv4Addr::new(127, rand::random_range(64..128), rand::random(), 1);
        let get_address = |offset| format!("{ip}:{}", first_port + offset);
        let locations: Vec<_> = (0..validator_count)
            .map(|index| ("region", get_address(index)))
            .collect();
        let keys = deal_network(rand::random(), parameters, &locations, 2).unwrap();
        let keys = keys.with_protocol_version(version).unwrap();
        let create_host = |index: u16| {
            let (directory, api_address) = (
                root.path().join(index.to_string()),
                get_address(validator_count + index),
            );
            let cold_directory = directory.join("cold");
            fs::create_dir_all(&cold_directory).unwrap();
            keys.genesis.save(directory.join("genesis.json")).unwrap();
            (keys.validator_keys[usize::from(index)].save(directory.join("key.json"))).unwrap();
            let mut config = format!(
                "genesis_file = 'genesis.json'\nkey_file = 'key.json'\ndata_dir = 'data'\n\
                 network.listen = '{}'\napi.listen = '{api_address}'\n",
                get_address(index)
            );
            if has_cold_store {
                config += &format!(
                    "cold_store = {{ url = 'file://{}', local_budget_bytes = 0 }}",
                    cold_directory.display()
                );
            }
            fs::write(directory.join("validator.toml"), config).unwrap();
            run_successfully(&directory, "init --config validator.toml");
            Host {
                directory,
                api_address,
            }
        };
        Self {
            hosts: (0..validator_count).map(create_host).collect(),
            keys,
            _root: root,
        }
    }

    /// Deletes the runtime record of the stopped validator `index`, as a boot of its host does.
    pub fn reboot_host(&self, index: usize) {
        let key = self.keys.validator_keys[index].get_public_key();
        remove_runtime_record(&self.keys.genesis, &key);
    }

    /// Returns a directory with the genesis, each `key-INDEX.json`, and `member.toml` of member 0,
    /// whose endpoint is validator 0.
    pub fn create_operator_directory(&self) -> TempDir {
        let directory = create_test_directory();
        let path = directory.path();
        self.keys.genesis.save(path.join("genesis.json")).unwrap();
        (self.keys.member_keys[0].save(path.join("member-key.json"))).unwrap();
        for (index, keys) in self.keys.validator_keys.iter().enumerate() {
            keys.save(path.join(format!("key-{index}.json"))).unwrap();
        }
        write_client_config(path, "member", &[(0, &self.hosts[0].api_address)]);
        directory
    }
}

impl Host {
    pub fn build_command(&self) -> Command {
        let mut command = build_command(&self.directory, "validator --config validator.toml");
        command.stderr(File::create(self.directory.join("log")).unwrap());
        command
    }

    pub fn spawn_validator(&self) -> BackgroundProcess {
        BackgroundProcess::spawn_command(&mut self.build_command())
    }

    pub fn wait_for_text(&self, path: &str, expected: &str) {
        wait_for_response_text(&self.api_address, path, expected);
    }

    pub fn wait_until_ready(&self) {
        self.wait_for_text("/readyz", "200 OK");
    }

    pub fn wait_for_slot(&self, slot: u64) {
        wait_until(&format!("slot {slot} is finalized"), || {
            (self.fetch_metric("delmora_finalized_slot") >= slot).then_some(())
        });
    }

    pub fn wait_for_new_blocks(&self) {
        self.wait_for_slot(self.fetch_metric("delmora_finalized_slot") + 4);
    }

    /// Returns the log since the last start.
    pub fn read_log(&self) -> String {
        fs::read_to_string(self.directory.join("log")).unwrap()
    }

    pub fn fetch_metric(&self, series: &str) -> u64 {
        let metrics = fetch_response(&self.api_address, "/metrics").unwrap();
        let value = metrics.lines().find_map(|line| line.strip_prefix(series));
        value.unwrap().trim().parse::<f64>().unwrap() as u64
    }
}

impl Drop for LocalNetwork {
    fn drop(&mut self) {
        (0..self.hosts.len()).for_each(|index| self.reboot_host(index));
        for host in self.hosts.iter().filter(|_| std::thread::panicking()) {
            let log = fs::read_to_string(host.directory.join("log"));
            eprintln!("log of {}:\n{}", host.api_address, log.unwrap_or_default());
        }
    }
}
