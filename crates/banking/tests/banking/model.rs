//! Seeded sequences of submissions, edits, renewals, cancellations, crashes, halts and faulty validators, by
//! machines without shared state. The windows pass in real time, and no assertion depends on a command's speed.

use std::collections::BTreeMap;
use std::time::Duration;

use delmora_banking::error::{InvalidInput, OutcomeOpen};
use delmora_banking::input::Row;
use delmora_banking::results::{ResultPaths, ResultWriter};
use delmora_banking::row_result::RowStatus;
use delmora_banking::status::look_up_rows;
use delmora_banking::submit::{cancel_rows, submit_rows};
use delmora_client::make_dated_id;
use delmora_client::mock::Behavior;
use delmora_types::TransferBody;
use delmora_types::api::TransferStatus;
use delmora_types::clock::get_unix_time_ms;
use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::fixture::list_applied_bodies;
use super::*;

const WINDOW_MS: u64 = 1600;
const SEED_COUNT: u64 = 24;
const STEP_COUNT: usize = 40;
/// The bank lists 3 of 7 validators, and up to f = 2 of those are faulty.
const LISTED_COUNT: usize = 3;
/// The amount of a row, and of its edit.
const AMOUNTS_MINOR: [u64; 2] = [5, 6];

/// One row, whose remittance names the debt that it settles.
struct Payment {
    debt_number: usize,
    /// Empty for a row of the batch `batch_id`.
    reference: String,
    batch_id: Option<String>,
    /// The first date, then those of its renewals.
    dates_ms: Vec<u64>,
    is_replaced: bool,
    /// Whether it was submitted under a later date without `--previous-date`, which has the bytes of a second payment.
    has_unlinked_date: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Operation {
    Submit,
    LookUp,
    Cancel,
}

#[derive(Clone, Copy, Debug)]
struct Command {
    operation: Operation,
    payment_index: usize,
    date_index: usize,
    /// Whether a later date comes with `--previous-date`.
    has_previous_date: bool,
    amount_minor: u64,
    /// The process is killed after this time.
    lifetime: Duration,
}

struct Model {
    mock: MockNetwork,
    random: StdRng,
    payments: Vec<Payment>,
    /// The commands that reported a final status.
    answers: Vec<(Command, RowStatus)>,
    timeout: Duration,
    has_unique_ids: bool,
}

impl Model {
    /// Returns a current date that no other payment has.
    async fn generate_date_ms() -> u64 {
        tokio::time::sleep(Duration::from_millis(2)).await;
        get_unix_time_ms()
    }

    async fn add_payment(&mut self, debt_number: usize) {
        let (date_ms, name) = (
            Self::generate_date_ms().await,
            format!("P{}", self.payments.len()),
        );
        let (reference, batch_id) = match self.random.random_range(0..3) {
            0 => (name, None),
            1 => (
                uuid::Uuid::from_bytes(make_dated_id(date_ms, &name)).to_string(),
                None,
            ),
            _ => (String::new(), Some(name)),
        };
        self.payments.push(Payment {
            debt_number,
            reference,
            batch_id,
            dates_ms: vec![date_ms],
            is_replaced: false,
            has_unlinked_date: false,
        });
    }

    fn parse_rows(&self, command: Command) -> Vec<Row> {
        let payment = &self.payments[command.payment_index];
        let text = format!(
            "id,creditor_member,amount_minor,currency,creditor_account,remittance\n{},1,{},EUR,P{},D{}\n",
            payment.reference, command.amount_minor, command.payment_index, payment.debt_number
        );
        let is_renewal = command.operation == Operation::Submit
            && command.date_index > 0
            && command.has_previous_date;
        let options = InputOptions {
            date_ms: Some(payment.dates_ms[command.date_index]),
            previous_date_ms: is_renewal.then_some(payment.dates_ms[0]),
            batch_id: payment.batch_id.clone(),
            ..get_default_options()
        };
        (TransferFile::parse(text.as_bytes(), &self.mock.keys.genesis, &options).unwrap()).rows
    }

    /// Runs `command` on a new machine. Returns `None` if it is killed, fails or refuses the file.
    async fn run_command(&self, command: Command) -> Option<RowStatus> {
        let mut network = connect_network(&self.mock);
        network.client_config.endpoints.truncate(LISTED_COUNT);
        network.set_timeout(self.timeout);
        network.client_config.has_unique_ids = self.has_unique_ids;
        let (rows, batch_id) = (
            self.parse_rows(command),
            self.payments[command.payment_index].batch_id.as_deref(),
        );
        let writer = ResultWriter::create(&network, &ResultPaths::default(), 0).unwrap();
        let run = async {
            match command.operation {
                Operation::Submit => submit_rows(&network, &rows, batch_id, writer).await,
                Operation::LookUp => look_up_rows(&network, &rows, writer).await,
                Operation::Cancel => cancel_rows(&network, &rows, batch_id, writer).await,
            }
        };
        match tokio::time::timeout(command.lifetime, run).await.ok()? {
            Ok(summary) => summary.counts.into_keys().next(),
            Err(error) => {
                let is_refusal = error.is::<InvalidInput>() && batch_id.is_some();
                assert!(
                    is_refusal
                        || error.is::<OutcomeOpen>()
                        || command.operation == Operation::LookUp,
                    "{error:#}"
                );
                None
            }
        }
    }

    fn generate_command(&mut self, payment_index: usize) -> Command {
        use Operation::*;
        let (random, date_count) = (
            &mut self.random,
            self.payments[payment_index].dates_ms.len(),
        );
        Command {
            operation: *[Submit, Submit, Submit, LookUp, LookUp, Cancel]
                .choose(random)
                .unwrap(),
            payment_index,
            date_index: random.random_range(0..=date_count).min(date_count - 1),
            has_previous_date: random.random_bool(0.8),
            amount_minor: AMOUNTS_MINOR[usize::from(random.random_bool(0.2))],
            lifetime: Duration::from_millis(if random.random_bool(0.2) {
                random.random_range(0..80)
            } else {
                60_000
            }),
        }
    }

    fn change_behaviors(&mut self) {
        let behaviors = [
            Behavior::Honest,
            Behavior::Unavailable,
            Behavior::CutOff(self.mock.get_finalized_slot()),
            Behavior::Withholding,
            Behavior::SkippedReceipts,
            Behavior::ShortAbsences,
            Behavior::FixedStatus(TransferStatus::Pending),
            Behavior::FixedStatus(TransferStatus::Expired),
            Behavior::FixedStatus(TransferStatus::Cancelled),
            Behavior::FixedStatus(TransferStatus::Unknown),
            Behavior::FixedStatus(TransferStatus::Indeterminate),
        ];
        let honest_index = self.random.random_range(0..LISTED_COUNT);
        for index in 0..LISTED_COUNT {
            let behavior = *behaviors.choose(&mut self.random).unwrap();
            self.mock.set_behavior(
                index,
                if index == honest_index {
                    Behavior::Honest
                } else {
                    behavior
                },
            );
        }
    }

    /// Runs one to three concurrent commands about one payment. A cancelled one is paid in another way.
    async fn run_commands(&mut self, index: usize) {
        let command_count = self.random.random_range(1..=3);
        let commands = Vec::from_iter((0..command_count).map(|_| self.generate_command(index)));
        self.payments[index].has_unlinked_date |= commands.iter().any(|command| {
            command.operation == Operation::Submit
                && command.date_index > 0
                && !command.has_previous_date
        });
        let statuses = join_all(commands.iter().map(|command| self.run_command(*command))).await;
        for (command, status) in commands.into_iter().zip(statuses) {
            let Some(status) = status.filter(|status| status.is_final()) else {
                continue;
            };
            self.answers.push((command, status));
            if status == RowStatus::Cancelled
                && !std::mem::replace(&mut self.payments[index].is_replaced, true)
            {
                self.add_payment(self.payments[index].debt_number).await;
            }
        }
    }

    async fn run_step(&mut self) {
        let index = self.random.random_range(0..self.payments.len());
        match self.random.random_range(0..20) {
            0..3 => self.add_payment(self.payments.len()).await,
            3..6 => {
                self.payments[index]
                    .dates_ms
                    .push(Self::generate_date_ms().await);
                self.run_commands(index).await;
            }
            6..14 => self.run_commands(index).await,
            14..16 => self.mock.set_halted(self.random.random_bool(0.4)),
            16 => self.change_behaviors(),
            _ => {
                let duration_ms = self.random.random_range(0..WINDOW_MS);
                tokio::time::sleep(Duration::from_millis(duration_ms)).await;
            }
        }
    }

    /// Delivers every transfer that a validator received, and cancels each payment on an honest network.
    async fn close_payments(&mut self) {
        self.mock.set_halted(false);
        let received = Vec::from_iter(
            (0..LISTED_COUNT).flat_map(|index| self.mock.list_submitted_transfers(index)),
        );
        (0..LISTED_COUNT).for_each(|index| self.mock.set_behavior(index, Behavior::Honest));
        self.mock.finalize_transfers(&received).await;
        self.timeout = Duration::from_secs(60);
        for payment_index in 0..self.payments.len() {
            self.has_unique_ids = self.payments[payment_index].has_unlinked_date;
            let answer_count = self.answers.len();
            for amount_minor in AMOUNTS_MINOR {
                let command = Command {
                    operation: Operation::Cancel,
                    payment_index,
                    date_index: 0,
                    has_previous_date: false,
                    amount_minor,
                    lifetime: self.timeout,
                };
                if let Some(status) = self.run_command(command).await {
                    assert!(status.is_final(), "{command:?}: {status:?}");
                    self.answers.push((command, status));
                }
            }
            assert!(
                self.answers.len() > answer_count,
                "payment {payment_index} has no final status"
            );
        }
    }

    /// Returns whether `status` is true of `paid`, the transfer that took effect for the payment of `command`.
    fn is_true(&self, command: Command, status: RowStatus, paid: Option<&TransferBody>) -> bool {
        let has_same_amount = paid.map(|body| body.amount_minor == command.amount_minor);
        match status {
            RowStatus::Finalized | RowStatus::AlreadyFinalized => has_same_amount == Some(true),
            RowStatus::PaidBeforeDate => has_same_amount == Some(true) && command.date_index > 0,
            RowStatus::Conflict => has_same_amount == Some(false),
            RowStatus::Cancelled => paid.is_none(),
            // Only an explicit renewal follows, under the derived id.
            RowStatus::Expired { .. } => {
                let key = self.parse_rows(command)[0].get_key();
                key.get_time_ms().is_some() && paid.is_none_or(|body| body.id != key.id)
            }
            _ => false,
        }
    }
}

/// Returns the final statuses that the commands reported before the payments were closed.
async fn check_seed(seed: u64) -> Vec<RowStatus> {
    let mut model = Model {
        mock: MockNetwork::start_with_window(7, WINDOW_MS).await,
        random: StdRng::seed_from_u64(seed),
        payments: Vec::new(),
        answers: Vec::new(),
        timeout: Duration::from_millis(250),
        has_unique_ids: false,
    };
    model.add_payment(0).await;
    for _ in 0..STEP_COUNT {
        model.run_step().await;
    }
    let statuses = Vec::from_iter(model.answers.iter().map(|(_, status)| *status));
    model.close_payments().await;
    let mut bodies_by_debt = BTreeMap::new();
    for body in list_applied_bodies(&model.mock).await {
        let other = bodies_by_debt.insert(body.remittance.clone(), body);
        assert_eq!(other, None, "seed {seed}: a debt is paid twice");
    }
    for (command, status) in &model.answers {
        let account = format!("P{}", command.payment_index);
        let paid = bodies_by_debt
            .values()
            .find(|body| body.creditor_account == account);
        assert!(
            model.is_true(*command, *status, paid),
            "seed {seed}: {command:?} gave {status:?}, and {paid:?} took effect"
        );
    }
    statuses
}

#[tokio::test(flavor = "multi_thread")]
async fn no_debt_is_paid_twice_and_every_final_status_stays_true() {
    let mut counts = BTreeMap::<_, usize>::new();
    for status in join_all((0..SEED_COUNT).map(check_seed)).await.concat() {
        *counts.entry(status).or_default() += 1;
    }
    println!("{counts:?}");
    use RowStatus::*;
    let expected = [
        Finalized,
        AlreadyFinalized,
        Cancelled,
        PaidBeforeDate,
        Conflict,
        Expired { is_final: true },
    ];
    assert_eq!(Vec::from_iter(counts.into_keys()), expected);
}
