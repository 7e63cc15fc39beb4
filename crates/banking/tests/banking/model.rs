//! Seeded sequences of dates, renewals, repeats, edits, halts and faulty validators, for payments that
//! share one id. The windows pass in real time, and no assertion depends on a command's speed.

mod advice;

use std::collections::HashMap;
use std::mem::replace;
use std::time::Duration;

use delmora_banking::error::OutcomeOpen;
use delmora_banking::input::Row;
use delmora_banking::results::{ResultPaths, ResultWriter, Summary};
use delmora_banking::status::{look_up_key, look_up_rows};
use delmora_banking::submit::{SubmitOptions, submit_rows};
use delmora_client::mock::Behavior;
use delmora_types::api::TransferStatus;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Outcome, Slot};
use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const WINDOW_MS: u64 = 1600;
const SEED_COUNT: u64 = 24;
const STEP_COUNT: usize = 30;
/// The bank lists 3 of 7 validators, and up to f = 2 of those are faulty.
const LISTED_COUNT: usize = 3;

/// One intended payment. All have the same id.
struct Payment {
    /// The first date, then those of its renewals.
    dates_ms: Vec<u64>,
    reuses_ids: bool,
}

/// A command that ended with the exit status 0 or 1.
struct Answer {
    step: usize,
    payment_index: usize,
    /// `None` for `status --id`, which compares no content.
    amount_minor: Option<u64>,
    is_confirmed: bool,
    description: String,
}

struct Model {
    mock: MockNetwork,
    network: Network,
    random: StdRng,
    payments: Vec<Payment>,
    answers: Vec<Answer>,
    /// The first step after which a validator had received each expiry and amount.
    sending_steps: HashMap<(u64, u64), usize>,
    _state_directory: tempfile::TempDir,
}

impl Model {
    async fn start(seed: u64) -> Self {
        let mock = MockNetwork::start_with_window(7, WINDOW_MS).await;
        let state_directory = tempfile::tempdir().unwrap();
        let mut network = Network {
            state_directory: state_directory.path().into(),
            ..connect_network(&mock)
        };
        network.client_config.endpoints.truncate(LISTED_COUNT);
        network.set_timeout(Duration::from_millis(250));
        Self {
            mock,
            network,
            random: StdRng::seed_from_u64(seed),
            payments: Vec::new(),
            answers: Vec::new(),
            sending_steps: HashMap::new(),
            _state_directory: state_directory,
        }
    }

    fn parse_rows(&self, amount_minor: u64, date_ms: u64) -> Vec<Row> {
        self.parse_reference_rows("A", amount_minor, date_ms)
    }

    fn parse_reference_rows(&self, reference: &str, amount_minor: u64, date_ms: u64) -> Vec<Row> {
        let text =
            format!("id,creditor_member,amount_minor,currency\n{reference},1,{amount_minor},EUR\n");
        let options = InputOptions {
            date_ms: Some(date_ms),
            ..get_default_options()
        };
        (TransferFile::parse(text.as_bytes(), &self.mock.keys.genesis, &options).unwrap()).rows
    }

    fn create_writer(&self) -> ResultWriter {
        ResultWriter::create(&self.network, &ResultPaths::default(), 0).unwrap()
    }

    fn record_sent_transfers(&mut self, step: usize) {
        for transfer in
            (0..LISTED_COUNT).flat_map(|index| self.mock.list_submitted_transfers(index))
        {
            let transfer = transfer.as_ref();
            let content = (transfer.get_expires_at_ms(), transfer.get_amount_minor());
            self.sending_steps.entry(content).or_insert(step);
        }
    }

    fn change_behaviors(&mut self) {
        let behaviors = [
            Behavior::Honest,
            Behavior::Unavailable,
            Behavior::CutOff(self.mock.get_finalized_slot()),
            Behavior::FirstUses,
            Behavior::HiddenLaterUses,
            Behavior::SkippedReceipts,
            Behavior::FixedStatus(TransferStatus::Pending),
            Behavior::FixedStatus(TransferStatus::Expired),
            Behavior::FixedStatus(TransferStatus::Unknown),
            Behavior::FixedStatus(TransferStatus::Indeterminate),
        ];
        let honest_index = self.random.random_range(0..LISTED_COUNT);
        for index in 0..LISTED_COUNT {
            let behavior = *behaviors.choose(&mut self.random).unwrap();
            let is_honest = index == honest_index;
            (self.mock).set_behavior(
                index,
                if is_honest {
                    Behavior::Honest
                } else {
                    behavior
                },
            );
        }
    }

    /// Returns a current date that no other payment has.
    async fn generate_date_ms() -> u64 {
        tokio::time::sleep(Duration::from_millis(2)).await;
        get_unix_time_ms()
    }

    fn record_answer(
        &mut self,
        step: usize,
        payment_index: usize,
        amount_minor: Option<u64>,
        summary: Summary,
    ) {
        if !summary.has_open_rows() {
            self.answers.push(Answer {
                step,
                payment_index,
                amount_minor,
                is_confirmed: summary.count_unfinalized() == 0,
                description: summary.to_string(),
            });
        }
    }

    /// Submits the payment at `index` under its date at `date_index`.
    async fn submit_payment(
        &mut self,
        step: usize,
        index: usize,
        date_index: usize,
        amount_minor: u64,
    ) {
        let Payment {
            dates_ms,
            reuses_ids,
        } = &self.payments[index];
        let rows = self.parse_rows(amount_minor, dates_ms[date_index]);
        let options = SubmitOptions {
            previous_date_ms: (date_index > 0).then_some(dates_ms[0]),
            reuses_ids: *reuses_ids,
            batch_id: None,
        };
        let result = submit_rows(&self.network, &rows, &options, self.create_writer()).await;
        match result {
            Ok(summary) => self.record_answer(step, index, Some(amount_minor), summary),
            Err(error) => assert!(error.is::<OutcomeOpen>(), "{error:#}"),
        }
    }

    /// Sends a new payment after the id's retention, and looks it up from a machine without records
    /// while the chain is halted or every listed validator lags.
    async fn look_up_reused_id(&mut self, step: usize) {
        self.mock.set_halted(false);
        tokio::time::sleep(Duration::from_millis(WINDOW_MS)).await;
        let (date_ms, slot) = (
            Self::generate_date_ms().await,
            self.mock.get_finalized_slot(),
        );
        self.payments.push(Payment {
            dates_ms: vec![date_ms],
            reuses_ids: true,
        });
        let (index, is_halted) = (self.payments.len() - 1, self.random.random_bool(0.5));
        self.mock.set_halted(is_halted);
        self.submit_payment(step, index, 0, 5).await;
        for listed_index in (0..LISTED_COUNT).filter(|_| !is_halted) {
            self.mock.set_behavior(listed_index, Behavior::CutOff(slot));
        }
        let other_directory = tempfile::tempdir().unwrap();
        let own_path = replace(
            &mut self.network.state_directory,
            other_directory.path().into(),
        );
        let rows = self.parse_rows(5, date_ms);
        if let Ok(summary) = look_up_rows(&self.network, &rows, self.create_writer()).await {
            self.record_answer(step, index, Some(5), summary);
        }
        self.network.state_directory = own_path;
        self.mock.set_halted(false);
        self.change_behaviors();
    }

    async fn run_step(&mut self, step: usize) {
        let action = self.random.random_range(0..21);
        let amount_minor = if self.random.random_bool(0.15) { 6 } else { 5 };
        if self.payments.is_empty() || action < 2 {
            self.payments.push(Payment {
                dates_ms: vec![Self::generate_date_ms().await],
                reuses_ids: self.random.random_bool(0.5),
            });
            // Other files are first submitted late, or after their deadline.
            if self.random.random_bool(0.5) {
                (self.submit_payment(step, self.payments.len() - 1, 0, amount_minor)).await;
            }
            return;
        }
        let index = self.random.random_range(0..self.payments.len());
        let date_count = self.payments[index].dates_ms.len();
        match action {
            2..6 => {
                let date_index = self.random.random_range(0..date_count);
                self.submit_payment(step, index, date_index, amount_minor)
                    .await;
            }
            6..9 => {
                self.payments[index]
                    .dates_ms
                    .push(Self::generate_date_ms().await);
                self.submit_payment(step, index, date_count, amount_minor)
                    .await;
            }
            9..13 => {
                let rows = self.parse_rows(amount_minor, self.payments[index].dates_ms[0]);
                let (network, writer, key) = (
                    &self.network,
                    self.create_writer(),
                    (&rows[0].unsigned).into(),
                );
                let (result, amount_minor) = match action {
                    9 => (
                        look_up_key(network, "A", key, rows[0].date_ms, writer).await,
                        None,
                    ),
                    _ => (
                        look_up_rows(network, &rows, writer).await,
                        Some(amount_minor),
                    ),
                };
                if let Ok(summary) = result {
                    self.record_answer(step, index, amount_minor, summary);
                }
            }
            13..15 => self.mock.set_halted(self.random.random_bool(0.4)),
            15 => self.change_behaviors(),
            20 => self.look_up_reused_id(step).await,
            _ => {
                let duration_ms = self.random.random_range(0..WINDOW_MS);
                tokio::time::sleep(Duration::from_millis(duration_ms)).await;
            }
        }
    }

    /// Returns the expiry and amount of each transfer that took effect, once no other can.
    async fn list_final_transfers(&self) -> Vec<(u64, u64)> {
        self.mock.set_halted(false);
        tokio::time::sleep(Duration::from_millis(WINDOW_MS)).await;
        // The slots' start times pass every deadline.
        self.mock.set_lag_ms(0).await;
        let mut applied = Vec::new();
        for slot in 1..=self.mock.get_finalized_slot().0 {
            let block = self.mock.wait_for_block(Slot(slot)).await;
            let transfers = block
                .iter_outcomes()
                .filter(|(_, outcome)| *outcome == Outcome::Applied);
            applied.extend(
                transfers.map(|(transfer, _)| {
                    (transfer.get_expires_at_ms(), transfer.get_amount_minor())
                }),
            );
        }
        applied
    }
}

/// Returns how many commands confirmed a payment, and how many refused one.
async fn check_seed(seed: u64) -> (usize, usize) {
    let mut model = Model::start(seed).await;
    for step in 0..STEP_COUNT {
        model.run_step(step).await;
        model.record_sent_transfers(step);
    }
    let applied = model.list_final_transfers().await;
    model.record_sent_transfers(STEP_COUNT);
    (0..LISTED_COUNT).for_each(|index| model.mock.set_behavior(index, Behavior::Honest));
    model.network.set_timeout(Duration::from_secs(60));
    for index in 0..model.payments.len() {
        let get_expiry_ms = |date_ms: &u64| {
            model.parse_rows(5, *date_ms)[0]
                .unsigned
                .as_ref()
                .get_expires_at_ms()
        };
        let expiries_ms = Vec::from_iter(model.payments[index].dates_ms.iter().map(get_expiry_ms));
        let paid = Vec::from_iter(
            applied
                .iter()
                .filter(|(expiry_ms, _)| expiries_ms.contains(expiry_ms)),
        );
        assert!(
            paid.len() <= 1,
            "seed {seed}: payment {index} took effect twice"
        );

        let amount_minor = paid.first().map_or(5, |transfer| transfer.1);
        let rows = model.parse_rows(amount_minor, model.payments[index].dates_ms[0]);
        let summary = look_up_rows(&model.network, &rows, model.create_writer())
            .await
            .unwrap();
        assert!(!summary.has_open_rows(), "seed {seed}: {summary}");
        assert_eq!(
            summary.count_unfinalized() == 0,
            paid.len() == 1,
            "seed {seed}: {summary}"
        );

        // A separate payment with the date of a paid renewal is not confirmed by it.
        for date_ms in &model.payments[index].dates_ms[1..] {
            if paid
                .iter()
                .any(|transfer| transfer.0 == get_expiry_ms(date_ms))
            {
                let (rows, options) = (
                    model.parse_rows(amount_minor, *date_ms),
                    SubmitOptions::default(),
                );
                let summary = submit_rows(&model.network, &rows, &options, model.create_writer())
                    .await
                    .unwrap();
                assert_eq!(summary.count_unfinalized(), 1, "seed {seed}: {summary}");
            }
        }

        for answer in model
            .answers
            .iter()
            .filter(|answer| answer.payment_index == index)
        {
            let own = (paid.first()).filter(|transfer| {
                answer
                    .amount_minor
                    .is_none_or(|amount| amount == transfer.1)
            });
            let was_sent =
                own.is_some_and(|transfer| model.sending_steps[*transfer] <= answer.step);
            assert_eq!(
                answer.is_confirmed, was_sent,
                "seed {seed}, step {}, payment {index}: {}",
                answer.step, answer.description
            );
        }
    }
    let confirmed_count = model
        .answers
        .iter()
        .filter(|answer| answer.is_confirmed)
        .count();
    (confirmed_count, model.answers.len() - confirmed_count)
}

#[tokio::test(flavor = "multi_thread")]
async fn exit_status_0_means_paid_once_and_1_that_nothing_sent_takes_effect() {
    let counts = join_all((0..SEED_COUNT).map(check_seed)).await;
    let (confirmed, refused): (Vec<_>, Vec<_>) = counts.into_iter().unzip();
    let [confirmed_count, refused_count] =
        [confirmed, refused].map(|counts| counts.into_iter().sum::<usize>());
    println!("confirmed: {confirmed_count}, refused: {refused_count}");
    assert!(confirmed_count > 0 && refused_count > 0);
}
