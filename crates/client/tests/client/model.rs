//! Machines without shared state submit, edit, renew, look up and cancel the same payments, and crash.
//! The chain has a tiny window and quota, halts, steps its clock, replays signed bodies, and switches
//! to protocol version 4. No payment takes effect twice, and no final answer changes.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use delmora_client::{PaymentResult, make_dated_id};
use delmora_types::{SecretKey, derive_renewal_id};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::*;

const WINDOW_MS: u64 = 2400;
const MACHINE_COUNT: u64 = 6;
const STEP_COUNT: u64 = 56;
const STEP_DURATION: Duration = Duration::from_millis(300);

/// A payment as the bank's records have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Record {
    id: [u8; 16],
    date_ms: u64,
}

/// What determines a final answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Question {
    record: Record,
    amount_minor: u64,
    first_date_ms: u64,
}

#[derive(Default)]
struct Log {
    records: Mutex<Vec<Record>>,
    answers: Mutex<Vec<(Question, PaymentStatus)>>,
    is_stopped: AtomicBool,
}

fn choose_payment(random: &mut StdRng, records: &[Record]) -> (Question, Payment) {
    let recent_count = *[4, 16, usize::MAX].choose(random).unwrap();
    let record = *records[records.len().saturating_sub(recent_count)..]
        .choose(random)
        .unwrap();
    let now_ms = get_unix_time_ms();
    let (date_ms, previous_date_ms) = match random.random_range(0..5) {
        0 | 1 => (record.date_ms, None),
        2 | 3 => (now_ms, Some(record.date_ms)),
        _ => (now_ms, None),
    };
    let question = Question {
        record,
        amount_minor: 100 + u64::from(random.random_bool(0.2)),
        first_date_ms: previous_date_ms.unwrap_or(date_ms),
    };
    let body = TransferBody {
        id: record.id,
        amount_minor: question.amount_minor,
        ..build_body()
    };
    let payment = Payment {
        date_ms: Some(date_ms),
        previous_date_ms,
        ..body.into()
    };
    (question, payment)
}

async fn run_operations(client: Client, secret_key: &SecretKey, random: &mut StdRng, log: &Log) {
    loop {
        let records = log.records.lock().clone();
        let (questions, payments): (Vec<_>, Vec<_>) =
            (0..3).map(|_| choose_payment(random, &records)).unzip();
        let record_answer = |index: usize, result: PaymentResult| {
            log.answers.lock().push((questions[index], result.status));
            Ok::<_, Error>(())
        };
        // A failed call has no answers to check.
        _ = match random.random_range(0..6) {
            0..3 => {
                client
                    .submit_payments(payments, |_| secret_key, record_answer)
                    .await
            }
            3 | 4 => client.look_up_payments(payments, record_answer).await,
            _ => {
                client
                    .cancel_payments(payments, |_| secret_key, record_answer)
                    .await
            }
        };
        sleep(Duration::from_millis(100)).await;
    }
}

/// Each life of a machine has a runtime of its own, so that a crash also ends the client's tasks.
fn run_machine(network: &MockNetwork, seed: u64, log: &Log) {
    let mut random = StdRng::seed_from_u64(seed);
    while !log.is_stopped.load(Relaxed) {
        let lifetime = Duration::from_millis(random.random_range(20..2500));
        run_until_crash(lifetime, async {
            let client = start_client_with(network, |config| {
                config.endpoints.rotate_left(seed as usize % 4)
            });
            run_operations(client, get_secret_key(network), &mut random, log).await;
        });
    }
}

fn add_records(random: &mut StdRng, log: &Log) {
    for is_dated in [false, true] {
        // Some payments are first sent after their deadline.
        let date_ms = get_unix_time_ms() - u64::from(random.random_bool(0.3)) * WINDOW_MS;
        let reference = random.random::<u64>();
        let id = match is_dated {
            true => make_dated_id(date_ms, reference.to_string()),
            false => u128::from(reference).to_le_bytes().map(|byte| byte & 0x3f),
        };
        log.records.lock().push(Record { id, date_ms });
    }
}

async fn run_faults(network: &MockNetwork, seed: u64, log: &Log) {
    let (mut random, mut lag_ms) = (StdRng::seed_from_u64(seed), WINDOW_MS / 4);
    for step in 0..STEP_COUNT {
        add_records(&mut random, log);
        match step {
            24 => network.switch_to_version_4().await,
            28 => network.set_id_quota(MemberId(0), 8).await,
            40 => network.set_id_quota(MemberId(0), 10_000).await,
            _ if step % 8 == 2 => {
                lag_ms /= 3;
                network.step_clock(lag_ms);
            }
            _ if step % 32 == 13 => {
                network.set_halted(true);
                sleep(Duration::from_millis(
                    random.random_range(0..WINDOW_MS * 5 / 4),
                ))
                .await;
                network.set_halted(false);
            }
            _ => {}
        }
        let behaviors = [
            Behavior::Honest,
            Behavior::Withholding,
            Behavior::FirstUses,
            Behavior::HiddenLaterUses,
        ];
        network.set_behavior(0, *behaviors.choose(&mut random).unwrap());
        // A faulty validator can keep any signed body, and propose it at any time.
        let signed = network.list_submitted_transfers(random.random_range(0..4));
        network.add_transfers(&Vec::from_iter(
            signed.choose_multiple(&mut random, 8).cloned(),
        ));
        sleep(STEP_DURATION).await;
    }
}

/// Checks each answer against the chain, and returns the statuses that occurred.
fn check_answers(network: &MockNetwork, log: &Log) -> HashSet<PaymentStatus> {
    let mut uses = HashMap::new();
    for (transfer, timestamp_ms) in network.list_id_uses() {
        let previous = uses.insert(transfer.as_ref().get_id(), (transfer.clone(), timestamp_ms));
        assert!(previous.is_none(), "the id of {transfer:?} is used twice");
    }
    let find_use = |record: Record| {
        let (own, renewal) = (
            uses.get(&record.id),
            uses.get(&derive_renewal_id(&record.id)),
        );
        assert!(
            own.is_none() || renewal.is_none(),
            "{record:?} and its renewal are both used"
        );
        own.or(renewal)
    };
    log.records
        .lock()
        .iter()
        .for_each(|record| _ = find_use(*record));

    let mut final_answers = HashMap::new();
    for (question, status) in log
        .answers
        .lock()
        .iter()
        .filter(|(_, status)| status.is_final())
    {
        if *status == (PaymentStatus::Expired { is_final: true }) {
            assert!(
                !uses.contains_key(&question.record.id),
                "{question:?} took effect after a final expiry"
            );
            continue;
        }
        let (transfer, timestamp_ms) = find_use(question.record).expect("a final answer has a use");
        let transfer = transfer.as_ref();
        let is_true = match status {
            PaymentStatus::Cancelled => transfer.is_marker(),
            _ if transfer.is_marker() => false,
            PaymentStatus::Conflict => transfer.get_amount_minor() != question.amount_minor,
            _ if transfer.get_amount_minor() != question.amount_minor => false,
            PaymentStatus::PaidBeforeDate => {
                *timestamp_ms < question.first_date_ms
                    || transfer.get_expires_at_ms() < question.first_date_ms + WINDOW_MS * 7 / 8
            }
            _ => true,
        };
        assert!(is_true, "{question:?} is not {status:?}");
        let first = *final_answers.entry(*question).or_insert(*status);
        assert_eq!(first, *status, "the final answer of {question:?} changed");
    }
    log.answers
        .lock()
        .iter()
        .map(|(_, status)| *status)
        .collect()
}

fn run_model(seed: u64) -> HashSet<PaymentStatus> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()
        .unwrap();
    let network = runtime.block_on(MockNetwork::start_version_3(4, WINDOW_MS, WINDOW_MS / 4));
    let log = Log::default();
    add_records(&mut StdRng::seed_from_u64(!seed), &log);
    std::thread::scope(|scope| {
        for machine in 0..MACHINE_COUNT {
            let (network, log) = (&network, &log);
            scope.spawn(move || run_machine(network, seed * MACHINE_COUNT + machine, log));
        }
        runtime.block_on(run_faults(&network, seed, &log));
        log.is_stopped.store(true, Relaxed);
    });

    // Once the faults have ended, a cancellation gives every payment a final answer.
    runtime.block_on(async {
        network.set_behavior(0, Behavior::Honest);
        let records = log.records.lock().clone();
        let keys = Vec::from_iter(records.iter().map(|record| build_key(record.id)));
        let results = start_client(&network)
            .cancel_transfers(&keys, |_| get_secret_key(&network))
            .await;
        for (record, result) in records.iter().zip(results.unwrap()) {
            let is_closed = matches!(
                result.status,
                PaymentStatus::Finalized | PaymentStatus::Cancelled
            );
            assert!(
                is_closed,
                "{record:?} stays {:?}: {}",
                result.status, result.reason
            );
        }
    });
    check_answers(&network, &log)
}

#[test]
fn no_id_is_paid_twice_and_no_final_answer_changes() {
    let statuses: HashSet<_> = std::thread::scope(|scope| {
        let runs = Vec::from_iter((0..3).map(|seed| scope.spawn(move || run_model(seed))));
        runs.into_iter()
            .flat_map(|run| run.join().unwrap())
            .collect()
    });
    for status in [
        PaymentStatus::Finalized,
        PaymentStatus::Conflict,
        PaymentStatus::Cancelled,
        PaymentStatus::PaidBeforeDate,
        PaymentStatus::Expired { is_final: true },
        PaymentStatus::Expired { is_final: false },
        PaymentStatus::OverQuota,
    ] {
        assert!(statuses.contains(&status), "no answer was {status:?}");
    }
}
