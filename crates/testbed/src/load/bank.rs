//! One bank: its client, and the resends, lookups and conflicts that its own software adds.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use delmora_client::{Client, ClientConfig, Lookup, LookupKey, ProofVerifier, Resolution};
use delmora_types::api::MAX_KEYS_PER_LOOKUP;
use delmora_types::{MemberId, Slot};
use parking_lot::Mutex;

use super::completions::{CompletionQueue, SentTransfer};
use crate::workload::{GeneratedTransfer, Workload};

const RESEND_TICK: Duration = Duration::from_millis(100);

/// Transfers in order of arrival.
type TransferQueue = VecDeque<Arc<SentTransfer>>;

pub(super) struct Bank {
    pub client: Client,
    /// One client for each known validator, without failover, starting with the second. Empty if none is needed.
    direct_clients: Vec<Client>,
    resend_after_ms: Option<u64>,
    poll_interval_ms: Option<u64>,
    /// Queue `i` holds the transfers that have been resent `i` times.
    resend_queues: Mutex<Vec<TransferQueue>>,
    poll_queue: Mutex<TransferQueue>,
    resent_count: AtomicU64,
    polled_count: AtomicU64,
    conflicting_count: AtomicU64,
    /// The slot through which the statement is verified.
    pub statement_slot: AtomicU64,
}

impl Bank {
    pub fn start_clients(
        config: ClientConfig,
        workload: &Workload,
        verifier: &Arc<ProofVerifier>,
    ) -> Result<Self> {
        let mut direct_clients = Vec::new();
        if workload.resend_after_ms.is_some() || workload.conflict_percent > 0.0 {
            for endpoint in &config.endpoints {
                let config = ClientConfig {
                    endpoints: vec![endpoint.clone()],
                    ..config.clone()
                };
                direct_clients.push(Client::new(config, verifier.clone())?);
            }
            direct_clients.rotate_left(1);
        }
        Ok(Self {
            client: Client::new(config, verifier.clone())?,
            resend_queues: Mutex::new(vec![TransferQueue::new(); direct_clients.len()]),
            direct_clients,
            resend_after_ms: workload.resend_after_ms,
            poll_interval_ms: workload.poll_interval_ms,
            poll_queue: Mutex::default(),
            resent_count: AtomicU64::default(),
            polled_count: AtomicU64::default(),
            conflicting_count: AtomicU64::default(),
            statement_slot: AtomicU64::default(),
        })
    }

    pub fn list_counters(&self) -> [(&'static str, u64); 5] {
        let statistics = self.client.get_statistics();
        [
            ("probes", statistics.probe_count),
            ("overloaded_answers", statistics.overloaded_transfer_count),
            ("resent_transfers", self.resent_count.load(Relaxed)),
            ("polled_transfers", self.polled_count.load(Relaxed)),
            ("conflicting_bodies", self.conflicting_count.load(Relaxed)),
        ]
    }

    pub fn submit_transfer(&self, generated: GeneratedTransfer, queue: &Arc<CompletionQueue>) {
        let submit_body = |client: &Client, transfer, is_conflicting| {
            let sent = Arc::new(SentTransfer {
                arrival: generated.arrival,
                transfer,
                is_conflicting,
                first_verdict: OnceLock::new(),
                queue: queue.clone(),
            });
            sent.submit_body(client, SentTransfer::push_result);
            sent
        };
        let sent = submit_body(&self.client, generated.transfer, false);
        if let Some(transfer) = generated.conflicting {
            self.conflicting_count.fetch_add(1, Relaxed);
            submit_body(&self.direct_clients[0], transfer, true);
        }
        if self.resend_after_ms.is_some() {
            self.resend_queues.lock()[0].push_back(sent.clone());
        }
        if self.poll_interval_ms.is_some() {
            self.poll_queue.lock().push_back(sent);
        }
    }

    /// Queues what `member` receives in the run `run_id`, until it is cancelled.
    pub async fn follow_statement(
        self: Arc<Self>,
        member: MemberId,
        first_slot: Slot,
        run_id: u64,
        queue: Arc<CompletionQueue>,
    ) {
        let mut follower = self.client.follow_statement(member, first_slot, None);
        loop {
            match follower.next_part().await {
                Ok(Some(part)) => {
                    queue.push_credits(run_id, member, &part);
                    self.statement_slot.store(part.get_last_slot().0, Relaxed);
                }
                // A statement that never resumes leaves its credits unfinished in the report.
                _ => tokio::time::sleep(RESEND_TICK).await,
            }
        }
    }

    /// Resends and looks up late transfers, as far as the workload asks for that, until it is cancelled.
    pub async fn retry_late_transfers(self: Arc<Self>) {
        tokio::join!(self.resend_transfers(), self.poll_transfers());
    }

    async fn resend_transfers(&self) {
        let Some(resend_after_ms) = self.resend_after_ms else {
            return;
        };
        loop {
            tokio::time::sleep(RESEND_TICK).await;
            let (mut queues, mut resent) = (self.resend_queues.lock(), Vec::new());
            for ((queue, client), attempt) in queues.iter_mut().zip(&self.direct_clients).zip(1..) {
                queue.extend(resent.drain(..));
                while let Some(sent) = queue.pop_front_if(|sent| {
                    sent.is_completed() || sent.get_age_ms() >= attempt * resend_after_ms
                }) {
                    if sent.is_completed() {
                        continue;
                    }
                    self.resent_count.fetch_add(1, Relaxed);
                    resent.push(sent.clone());
                    sent.submit_body(client, |sent, result| {
                        // The first client is still retrying, so a failure of this one ends nothing.
                        if result.is_ok() {
                            sent.push_result(result);
                        }
                    });
                }
            }
        }
    }

    async fn poll_transfers(&self) {
        let Some(interval_ms) = self.poll_interval_ms else {
            return;
        };
        loop {
            tokio::time::sleep(
                Duration::from_millis(interval_ms).mul_f64(rand::random_range(0.5..1.5)),
            )
            .await;
            let oldest: Vec<_> = {
                let mut queue = self.poll_queue.lock();
                queue.retain(|sent| !sent.is_completed());
                let late = queue
                    .iter()
                    .take_while(|sent| sent.get_age_ms() >= interval_ms);
                late.take(MAX_KEYS_PER_LOOKUP).cloned().collect()
            };
            self.polled_count.fetch_add(oldest.len() as u64, Relaxed);
            let keys: Vec<_> = oldest
                .iter()
                .map(|sent| LookupKey::from(&sent.transfer.to_body()))
                .collect();
            // A failed lookup is repeated at the next interval.
            let lookups = self
                .client
                .look_up_transfers(&keys)
                .await
                .unwrap_or_default();
            for (sent, lookup) in oldest.iter().zip(lookups) {
                match lookup {
                    Lookup::Finalized { transfer, finality }
                        if transfer.as_ref().to_body() == sent.transfer.to_body() =>
                    {
                        sent.push_result(Ok(Resolution::Finalized(*finality)))
                    }
                    Lookup::Expired { is_final } => {
                        sent.push_result(Ok(Resolution::Expired { is_final }))
                    }
                    _ => {}
                }
            }
        }
    }
}
