//! One bank: its client, and the resends, lookups and conflicts that its own software adds.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use delmora_client::{Client, ClientConfig, Error, Lookup, LookupKey, ProofVerifier, Resolution};
use delmora_types::api::MAX_KEYS_PER_LOOKUP;
use delmora_types::{MemberId, SecretKey, Slot, TransferBody};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::completions::{CompletionQueue, SentBody, SentTransfer};
use super::signer::SignedTransfers;
use crate::workload::{Arrival, LoadPlan, Workload, build_bodies};

const RESEND_TICK: Duration = Duration::from_millis(100);

/// Transfers in order of arrival.
type TransferQueue = VecDeque<SentTransfer>;

pub(super) struct BankClients {
    pub client: Client,
    direct_clients: Vec<Client>,
}

impl BankClients {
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
            direct_clients,
        })
    }
}

pub(super) struct Bank {
    pub client: Client,
    /// One client for each known validator, without failover, starting with the second. Empty if none is needed.
    direct_clients: Vec<Client>,
    key: SecretKey,
    plan: Arc<LoadPlan>,
    pub queue: Arc<CompletionQueue>,
    last_sent: Mutex<Option<SentTransfer>>,
    /// Queue `i` holds the transfers that have been resent `i` times.
    resend_queues: Vec<Mutex<TransferQueue>>,
    /// The arrivals since the last poll.
    poll_queue: Mutex<TransferQueue>,
    resent_count: AtomicU64,
    polled_count: AtomicU64,
    conflicting_count: AtomicU64,
    /// The slot through which the statement is verified.
    pub statement_slot: AtomicU64,
}

impl Bank {
    pub fn new(
        clients: BankClients,
        key: SecretKey,
        plan: Arc<LoadPlan>,
        queue: CompletionQueue,
    ) -> Self {
        Self {
            client: clients.client,
            resend_queues: clients
                .direct_clients
                .iter()
                .map(|_| Mutex::default())
                .collect(),
            direct_clients: clients.direct_clients,
            key,
            plan,
            queue: Arc::new(queue),
            last_sent: Mutex::default(),
            poll_queue: Mutex::default(),
            resent_count: AtomicU64::default(),
            polled_count: AtomicU64::default(),
            conflicting_count: AtomicU64::default(),
            statement_slot: AtomicU64::default(),
        }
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

    /// Submits the bodies of `arrival`, as `signed` or else in a bundle, and returns their number.
    pub fn submit_arrival(&self, arrival: Arrival, signed: Option<SignedTransfers>) -> u64 {
        let submit_first = |signed, body: Option<&TransferBody>, is_conflicting| {
            let sent_body = SentBody {
                arrival,
                signed,
                is_conflicting,
                first_verdict: OnceLock::new(),
            };
            let mut last_sent = self.last_sent.lock();
            let sent = SentTransfer::new(sent_body, last_sent.as_ref(), &self.queue);
            *last_sent = Some(sent.clone());
            let client = if is_conflicting {
                &self.direct_clients[0]
            } else {
                &self.client
            };
            self.submit_transfer(&sent, body, client, SentTransfer::push_result);
            sent
        };
        let (sent, conflicting) = match signed {
            Some((transfer, conflicting)) => (
                submit_first(Some(transfer), None, false),
                conflicting.map(|transfer| submit_first(Some(transfer), None, true)),
            ),
            None => {
                let (body, conflicting) = build_bodies(&self.plan, arrival);
                (
                    submit_first(None, Some(&body), false),
                    conflicting.map(|body| submit_first(None, Some(&body), true)),
                )
            }
        };
        if conflicting.is_some() {
            self.conflicting_count.fetch_add(1, Relaxed);
        }
        if self.plan.workload.resend_after_ms.is_some() {
            self.resend_queues[0].lock().push_back(sent.clone());
        }
        if self.plan.workload.poll_interval_ms.is_some() {
            self.poll_queue.lock().push_back(sent);
        }
        1 + u64::from(conflicting.is_some())
    }

    /// Submits `sent` through `client`, which passes its result to `handle_result`. Without a
    /// signed transfer or `body`, the arrival's first body is built again.
    fn submit_transfer(
        &self,
        sent: &SentTransfer,
        body: Option<&TransferBody>,
        client: &Client,
        handle_result: impl FnOnce(&SentTransfer, Result<Resolution, Error>) + Send + 'static,
    ) {
        let recipient = sent.clone();
        let callback = move |result| handle_result(&recipient, result);
        match (&sent.signed, body) {
            (Some(transfer), _) => client.submit_with_callback(transfer.clone(), callback),
            (None, Some(body)) => client.submit_body_with_callback(body, &self.key, callback),
            (None, None) => {
                client.submit_body_with_callback(&self.build_body(sent), &self.key, callback)
            }
        }
    }

    fn build_body(&self, sent: &SentTransfer) -> TransferBody {
        build_bodies(&self.plan, sent.arrival).0
    }

    /// Queues what `member` receives in this run, until it is cancelled.
    pub async fn follow_statement(self: Arc<Self>, member: MemberId, first_slot: Slot) {
        let mut follower = self.client.follow_statement(member, first_slot, None);
        loop {
            match follower.next_part().await {
                Ok(Some(part)) => {
                    self.queue
                        .push_credits(self.plan.start_time_ms, member, &part);
                    self.statement_slot.store(part.get_last_slot().0, Relaxed);
                }
                // A statement that never resumes leaves its credits unfinished in the report.
                _ => tokio::time::sleep(RESEND_TICK).await,
            }
        }
    }

    /// Has `banks` resend and look up late transfers, as far as `workload` asks for that, until the result is dropped.
    pub fn spawn_retries(banks: Vec<Arc<Self>>, workload: &Workload) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        if let Some(interval_ms) = workload.poll_interval_ms {
            for bank in &banks {
                tasks.spawn(bank.clone().poll_transfers(interval_ms));
            }
        }
        if let Some(resend_after_ms) = workload.resend_after_ms {
            // A timer for each of 10,000 banks would take a core.
            let task_count = tokio::runtime::Handle::current().metrics().num_workers();
            for index in 0..task_count {
                let banks = Vec::from_iter(banks.iter().skip(index).step_by(task_count).cloned());
                tasks.spawn(async move {
                    loop {
                        tokio::time::sleep(RESEND_TICK).await;
                        (banks.iter()).for_each(|bank| bank.resend_transfers(resend_after_ms));
                    }
                });
            }
        }
        tasks
    }

    fn resend_transfers(&self, resend_after_ms: u64) {
        let (mut resent, now) = (Vec::new(), Instant::now());
        for ((queue, client), attempt) in (self.resend_queues.iter())
            .zip(&self.direct_clients)
            .zip(1..)
        {
            queue.lock().extend(resent.drain(..));
            let is_due = |sent: &mut SentTransfer| {
                sent.is_completed() || sent.get_age_ms(now) >= attempt * resend_after_ms
            };
            // The lock is held for one removal at a time, because the dispatcher needs it too.
            for sent in std::iter::from_fn(|| queue.lock().pop_front_if(is_due)) {
                if sent.is_completed() {
                    continue;
                }
                self.resent_count.fetch_add(1, Relaxed);
                self.submit_transfer(&sent, None, client, |sent, result| {
                    // The first client is still retrying, so a failure of this one ends nothing.
                    if result.is_ok() {
                        sent.push_result(result);
                    }
                });
                resent.push(sent);
            }
        }
    }

    async fn poll_transfers(self: Arc<Self>, interval_ms: u64) {
        let mut pending = TransferQueue::new();
        loop {
            tokio::time::sleep(
                Duration::from_millis(interval_ms).mul_f64(rand::random_range(0.5..1.5)),
            )
            .await;
            let arrived = std::mem::take(&mut *self.poll_queue.lock());
            pending.extend(arrived);
            // Only the front of a backlog is examined, since a pass over millions would block the thread.
            let (mut oldest, now) = (Vec::new(), Instant::now());
            while oldest.len() < MAX_KEYS_PER_LOOKUP
                && let Some(sent) = pending
                    .pop_front_if(|sent| sent.is_completed() || sent.get_age_ms(now) >= interval_ms)
            {
                oldest
                    .extend((!sent.is_completed()).then(|| (sent.clone(), self.build_body(&sent))));
            }
            (oldest.iter().rev()).for_each(|(sent, _)| pending.push_front(sent.clone()));
            self.polled_count.fetch_add(oldest.len() as u64, Relaxed);
            let keys: Vec<_> = oldest
                .iter()
                .map(|(_, body)| LookupKey::from(body))
                .collect();
            // A failed lookup is repeated at the next interval.
            let lookups = self
                .client
                .look_up_transfers(&keys)
                .await
                .unwrap_or_default();
            for ((sent, body), lookup) in oldest.iter().zip(lookups) {
                match lookup {
                    Lookup::Finalized { transfer, finality }
                        if transfer.as_ref().to_body() == *body =>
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
