//! Clients that submit over JSON, which every release serves, while a network is upgraded.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use delmora_types::clock::get_unix_time_ms;
use delmora_types::{MemberId, TransferBody};
use serde_json::{Value, json};
use uuid::Uuid;

use crate::local_network::LocalNetwork;
use crate::support::*;

/// It pays with permanent ids, and migrates.
pub const MIGRATING_MEMBER: u32 = 0;
/// It pays with dated ids, and never migrates.
const DATED_MEMBER: u32 = 1;
/// The number of clients for each kind of id.
pub const CLIENT_COUNT: usize = 4;
const TRANSFERS_PER_REQUEST: usize = 20;

pub struct Load<'a> {
    network: &'a LocalNetwork,
    is_stopped: AtomicBool,
    /// The slot of each finalized transfer, by id.
    pub slots: Mutex<BTreeMap<String, u64>>,
    /// The longest time from a dated transfer's first submission to its receipt.
    pub max_latency_ms: AtomicU64,
}

/// Ends the load, also if the test fails.
pub struct StopGuard<'a>(pub &'a Load<'a>);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, Ordering::Relaxed);
    }
}

impl<'a> Load<'a> {
    pub fn new(network: &'a LocalNetwork) -> Self {
        Self {
            network,
            is_stopped: AtomicBool::new(false),
            slots: Mutex::default(),
            max_latency_ms: AtomicU64::new(0),
        }
    }

    /// Signs a new attempt of each id, and sends them to one validator after another from
    /// `host_index` on. Returns false once a result is `unmigrated`, and true once all are finalized.
    pub fn submit_ids(&self, member: u32, ids: &[Uuid], host_index: usize) -> bool {
        let (keys, hosts) = (&self.network.keys, &self.network.hosts);
        let window_ms = keys.genesis.get_parameters().get_deduplication_window_ms();
        let sign_transfer = |id: &Uuid| {
            let body = TransferBody {
                id: id.into_bytes(),
                debtor_member: MemberId(member),
                creditor_member: MemberId(member),
                amount_minor: 1,
                currency: "EUR".into(),
                expires_at_ms: match member {
                    DATED_MEMBER => 0,
                    _ => get_unix_time_ms() + window_ms * 7 / 8,
                },
                ..TransferBody::default()
            };
            let key = &keys.member_keys[member as usize].secret_key;
            body.sign(&keys.genesis.get_network_id(), key).unwrap()
        };
        let request = json!({"transfers": Vec::from_iter(ids.iter().map(sign_transfer))});
        let mut hosts = hosts.iter().cycle().skip(host_index);
        wait_until("a validator decides the transfers", || {
            let path = "POST /v1/transfers?timeout_ms=2000&receipts=false";
            let response = send_request(&hosts.next()?.api_address, path, &request.to_string())?;
            let response: Value = serde_json::from_str(response.split_once("\r\n\r\n")?.1).ok()?;
            let mut is_complete = true;
            for result in response["results"].as_array()? {
                match result["status"].as_str().unwrap() {
                    "finalized" => self.record_slot(result),
                    "pending" | "overloaded" => is_complete = false,
                    "unmigrated" => return Some(false),
                    _ => panic!("unexpected result {result}"),
                }
            }
            is_complete.then_some(true)
        })
    }

    fn record_slot(&self, result: &Value) {
        let (id, slot) = (result["id"].as_str().unwrap(), result["slot"].as_u64());
        let previous = self.slots.lock().unwrap().insert(id.into(), slot.unwrap());
        assert_eq!(previous.or(slot), slot, "{id} has two receipts");
    }

    /// Pays dated ids until the load stops, and repeats each request at another validator.
    pub fn pay_dated_ids(&self, host_index: usize) {
        while !self.is_stopped.load(Ordering::Relaxed) {
            let ids = [(); TRANSFERS_PER_REQUEST].map(|()| Uuid::now_v7());
            let start_ms = get_unix_time_ms();
            assert!(self.submit_ids(DATED_MEMBER, &ids, host_index));
            (self.max_latency_ms).fetch_max(get_unix_time_ms() - start_ms, Ordering::Relaxed);
            assert!(self.submit_ids(DATED_MEMBER, &ids, host_index + 1));
        }
    }

    /// Pays permanent ids until the switch refuses them, and returns all that it sent.
    pub fn pay_permanent_ids(&self, host_index: usize) -> Vec<Uuid> {
        let mut sent_ids = Vec::new();
        while !self.is_stopped.load(Ordering::Relaxed) {
            let ids =
                [(); 2].map(|()| uuid::Builder::from_random_bytes(rand::random()).into_uuid());
            sent_ids.extend(ids);
            if !self.submit_ids(MIGRATING_MEMBER, &ids, host_index) {
                break;
            }
        }
        sent_ids
    }

    /// Waits until more requests are finalized than were in flight.
    pub fn wait_for_progress(&self) {
        let count_finalized = || self.slots.lock().unwrap().len();
        let min_count = count_finalized() + 2 * CLIENT_COUNT * TRANSFERS_PER_REQUEST;
        wait_until("further transfers are finalized", || {
            (count_finalized() >= min_count).then_some(())
        });
    }
}
