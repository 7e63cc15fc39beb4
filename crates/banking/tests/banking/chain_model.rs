//! Seeded histories of payments with several ids and dates: caps, renewals, retries and cancellations under
//! every id of a chain, recurring references, the actions of release 0.5.0, and validators that lag or lie.
//!
//! A case is one id. The commands of a seed run one after another on files with many cases, so the ledger
//! shows which debt each payment settled. `CHAIN_MODEL_SEEDS=100..600` selects other seeds.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;

use delmora_banking::input::Row;
use delmora_banking::results::{ResultPaths, ResultWriter};
use delmora_banking::row_result::RowStatus::{AlreadyFinalized, Cancelled, Finalized};
use delmora_banking::status::look_up_rows;
use delmora_banking::submit::{cancel_id, cancel_rows, retry_rows, submit_rows};
use delmora_banking::time::TimeMs;
use delmora_client::mock::Behavior;
use delmora_client::reference::derive_reference_id;
use delmora_client::{Renewal, Resolution, compute_dated_deadline_ms, make_dated_id};
use delmora_types::api::TransferStatus;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Outcome, Slot, Transfer, TransferBody, derive_renewal_id, derive_retry_id};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use uuid::Uuid;

use super::fixture::{BATCH_HEADER, Fixture};
use super::*;

const CASE_COUNT: usize = 200;
const STEP_COUNT: usize = 24;
const DEFAULT_SEEDS: Range<u64> = 0..8;
const CONCURRENT_SEED_COUNT: usize = 8;
const MINUTE_MS: u64 = 60_000;
const HOUR_MS: u64 = 60 * MINUTE_MS;
/// The ages of the first dates. Only the oldest has expired.
const AGES_MS: [u64; 4] = [120 * HOUR_MS, 30 * HOUR_MS, 24 * HOUR_MS, 0];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Operation {
    Submit,
    Retry,
    Cancel,
    LookUp,
    /// `status` of a file with expiries and no dates.
    LookUpUndated,
    /// `Client::submit_body`.
    SubmitBody,
    /// `Client::renew_transfers`, and the submission of its transfers.
    RenewBody,
    /// A renewal of release 0.5.0, whose deadline does not show the first date.
    LegacyRenewal,
    /// A retry of release 0.5.0 under the id of a refused renewal or retry.
    LegacyRetry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    None,
    /// The validator with this index has this behavior.
    Liar(usize, Behavior),
    /// Two validators lag, and the others are unavailable.
    Lag,
    /// The only available validator answers `unknown` for derived ids.
    LoneLiar,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Expiry {
    None,
    Short,
    /// More than a window after the date.
    Long,
}

/// What a command or a call is asked about one case.
#[derive(Clone, Copy, Debug)]
struct Question {
    case_index: usize,
    /// The first date, which names one debt of the case.
    date_ms: u64,
    expiry: Expiry,
    /// The id of a refused renewal or retry, in place of the case's.
    derived_id: Option<[u8; 16]>,
    is_edited: bool,
}

#[derive(Debug)]
struct Case {
    id: [u8; 16],
    dates_ms: Vec<u64>,
    refused_ids: Vec<[u8; 16]>,
    /// The question that paid it, and whether that attempt's deadline shows its first date.
    payment: Option<(Question, bool)>,
    is_cancelled: bool,
}

struct Model {
    seed: u64,
    fixture: Fixture,
    random: StdRng,
    today_ms: u64,
    cases: Vec<Case>,
    /// The last slot that `cases` reflects.
    last_slot: Slot,
    counts: BTreeMap<String, usize>,
}

impl Model {
    async fn start(seed: u64) -> Self {
        let mock = MockNetwork::start_with_cap(4, 0, 200 * HOUR_MS).await;
        mock.set_lag_ms(0).await;
        let (mut random, today_ms) = (StdRng::seed_from_u64(seed), get_unix_time_ms() - HOUR_MS);
        let build_case = |index: usize| {
            let (reference, is_dated) = (format!("R{index}"), random.random_bool(0.4));
            let debt_count = if is_dated {
                1
            } else {
                random.random_range(1..=2)
            };
            let ages_ms = AGES_MS.choose_multiple(&mut random, debt_count);
            let dates_ms = Vec::from_iter(ages_ms.map(|age_ms| today_ms - age_ms));
            Case {
                id: match is_dated {
                    true => make_dated_id(dates_ms[0], &reference),
                    false => derive_reference_id(&reference),
                },
                dates_ms,
                refused_ids: Vec::new(),
                payment: None,
                is_cancelled: false,
            }
        };
        Self {
            seed,
            cases: Vec::from_iter((0..CASE_COUNT).map(build_case)),
            last_slot: mock.get_finalized_slot(),
            fixture: Fixture::connect_mock(mock),
            random,
            today_ms,
            counts: BTreeMap::new(),
        }
    }

    fn compute_deadline_ms(&self, date_ms: u64) -> u64 {
        compute_dated_deadline_ms(date_ms, self.fixture.mock.keys.genesis.get_parameters())
    }

    fn generate_questions(&mut self, operation: Operation) -> Vec<Question> {
        use Operation::*;
        let (random, mut questions) = (&mut self.random, Vec::new());
        let is_command = matches!(operation, Submit | Retry | Cancel | LookUp);
        let probability = if matches!(operation, Cancel | LegacyRenewal) {
            0.1
        } else {
            0.4
        };
        for (case_index, case) in self.cases.iter().enumerate() {
            let expiries: &[_] = match operation {
                LookUpUndated => &[Expiry::Short, Expiry::Long],
                _ if is_command => &[Expiry::None, Expiry::None, Expiry::Short, Expiry::Long],
                _ => &[Expiry::None],
            };
            let derived_id = case.refused_ids.last().filter(|id| **id != case.id);
            let question = Question {
                case_index,
                date_ms: *case.dates_ms.choose(random).unwrap(),
                expiry: *expiries.choose(random).unwrap(),
                derived_id: derived_id
                    .copied()
                    .filter(|_| operation == LegacyRetry || is_command && random.random_bool(0.4)),
                is_edited: false,
            };
            if random.random_bool(probability) {
                questions.push(question);
            }
        }
        let is_paid = |question: &&mut Question| {
            question.derived_id.is_none() && self.cases[question.case_index].payment.is_some()
        };
        if matches!(operation, Submit | Retry)
            && random.random_bool(0.15)
            && let Some(question) = questions.iter_mut().rfind(is_paid)
        {
            question.is_edited = true;
        }
        questions
    }

    /// Returns the body with the deadline of the first date. Its remittance names the case.
    fn build_body(&self, question: &Question) -> TransferBody {
        TransferBody {
            id: (question.derived_id).unwrap_or(self.cases[question.case_index].id),
            creditor_member: MemberId(1),
            amount_minor: 100 + u64::from(question.is_edited),
            currency: "EUR".into(),
            expires_at_ms: self.compute_deadline_ms(question.date_ms),
            remittance: format!("C{}", question.case_index),
            ..TransferBody::default()
        }
    }

    fn parse_rows(
        &self,
        questions: &[Question],
        is_dated: bool,
        options: &InputOptions,
    ) -> Vec<Row> {
        let mut text =
            "id,date,expires_at_ms,creditor_member,amount_minor,remittance,currency\n".to_owned();
        for question in questions {
            let body = self.build_body(question);
            // Each debt has expiries of its own.
            let offset_ms = (self.today_ms - question.date_ms) / 8;
            let expiry = match question.expiry {
                Expiry::None => String::new(),
                Expiry::Short => (self.today_ms + 2 * HOUR_MS + offset_ms + 7).to_string(),
                Expiry::Long => (self.today_ms + 168 * HOUR_MS + offset_ms).to_string(),
            };
            let date_ms = question
                .derived_id
                .map_or(question.date_ms, |_| self.today_ms);
            let date = match is_dated {
                true => TimeMs(date_ms).to_string(),
                false => String::new(),
            };
            text += &format!(
                "{},{date},{expiry},1,{},{},EUR\n",
                Uuid::from_bytes(body.id),
                body.amount_minor,
                body.remittance
            );
        }
        let file = TransferFile::parse(text.as_bytes(), &self.fixture.mock.keys.genesis, options);
        file.unwrap().rows
    }

    /// Returns the status of each question. An `expired` that is final is `ended`.
    async fn run_command(&mut self, operation: Operation, questions: &[Question]) -> Vec<String> {
        let mut options = InputOptions {
            date_ms: None,
            ..get_default_options()
        };
        let previous_ms = self.today_ms - AGES_MS[..3].choose(&mut self.random).unwrap();
        let is_renewed =
            |question: &Question| question.date_ms == previous_ms && question.derived_id.is_none();
        if matches!(operation, Operation::Submit | Operation::Retry)
            && self.random.random_bool(0.6)
            && questions.iter().any(is_renewed)
        {
            options.date_ms = Some(self.today_ms + self.random.random_range(0..2) * MINUTE_MS);
            options.previous_date_ms = Some(previous_ms);
        }
        let rows = self.parse_rows(questions, operation != Operation::LookUpUndated, &options);
        let (network, directory) = (&self.fixture.network, tempfile::tempdir().unwrap());
        let path = directory.path().join("results.csv");
        let paths = ResultPaths {
            results: Some(path.clone()),
            receipts: None,
        };
        let writer = ResultWriter::create(network, &paths, 0).unwrap();
        match operation {
            Operation::Submit => submit_rows(network, &rows, None, writer).await,
            Operation::Retry => retry_rows(network, &rows, None, writer).await,
            Operation::Cancel => cancel_rows(network, &rows, None, writer).await,
            _ => look_up_rows(network, &rows, writer).await,
        }
        .unwrap();
        let read_status = |record: csv::StringRecord| match &record[3] {
            "expired" if record[5].contains("range has ended") => "ended".to_owned(),
            status => status.trim_start_matches("already_").to_owned(),
        };
        let records = csv::Reader::from_path(path).unwrap().into_records();
        records.map(Result::unwrap).map(read_status).collect()
    }

    async fn call_client(&self, operation: Operation, questions: &[Question]) -> Vec<String> {
        let client = self.fixture.network.start_client().unwrap();
        let secret_key = &self.fixture.mock.keys.member_keys[0].secret_key;
        let bodies = Vec::from_iter(questions.iter().map(|question| self.build_body(question)));
        let mut transfers = Vec::from_iter(bodies.iter().map(|body| self.sign_body(body)));
        if operation == Operation::RenewBody {
            let expires_at_ms = self.compute_deadline_ms(self.today_ms);
            let renewals = client.renew_transfers(&bodies, expires_at_ms, |_| secret_key);
            for (transfer, renewal) in transfers.iter_mut().zip(renewals.await.unwrap()) {
                if let Renewal::Signed(renewal) = renewal {
                    *transfer = renewal;
                }
            }
        }
        let describe_result = |result| match result {
            Ok(Resolution::Finalized(_)) => "finalized",
            Ok(Resolution::Duplicate(_)) => "paid_before_date",
            Ok(Resolution::Conflict(_)) => "conflict",
            Ok(Resolution::Cancelled(_)) => "cancelled",
            Ok(Resolution::LimitExceeded(_)) => "limit_exceeded",
            Ok(Resolution::Expired { is_final: true }) => "ended",
            Ok(Resolution::Expired { is_final: false }) => "expired",
            Err(_) => "indeterminate",
        };
        let results = join_all(
            transfers
                .into_iter()
                .map(|item| client.submit_transfer(item)),
        )
        .await;
        results
            .into_iter()
            .map(describe_result)
            .map(Into::into)
            .collect()
    }

    fn sign_body(&self, body: &TransferBody) -> Transfer {
        let keys = &self.fixture.mock.keys;
        (body.sign(
            &keys.genesis.get_network_id(),
            &keys.member_keys[0].secret_key,
        ))
        .unwrap()
    }

    async fn send_legacy_bodies(&self, operation: Operation, questions: &[Question]) {
        let build_transfer = |question: &Question| {
            let (case, mut body) = (&self.cases[question.case_index], self.build_body(question));
            body.expires_at_ms = self.compute_deadline_ms(self.today_ms + 30 * MINUTE_MS);
            if operation == Operation::LegacyRetry {
                let mut ids = (1..).map(|number| derive_retry_id(&body.id, number));
                question.derived_id?;
                // Two branches of 0.5.0 would both be paid, whatever this release does.
                let is_legacy_payment =
                    |(payment, _): (Question, bool)| payment.derived_id.is_some();
                if case.payment.is_some_and(is_legacy_payment) {
                    return None;
                }
                body.id = ids.find(|id| !case.refused_ids.contains(id))?;
            } else if Uuid::from_bytes(case.id).get_version_num() == 7 {
                (self.today_ms - question.date_ms == AGES_MS[0]).then_some(())?;
                body.id = derive_renewal_id(&case.id);
            }
            Some(self.sign_body(&body))
        };
        let transfers = Vec::from_iter(questions.iter().filter_map(build_transfer));
        self.fixture.mock.finalize_transfers(&transfers).await;
    }

    fn set_fault(&self, fault: Fault, lagging_slot: Slot) {
        for index in 0..4 {
            let behavior = match fault {
                Fault::Liar(liar_index, behavior) if index == liar_index => behavior,
                Fault::None | Fault::Liar(..) => Behavior::Honest,
                Fault::Lag if index >= 2 => Behavior::CutOff(lagging_slot),
                Fault::LoneLiar if index == 0 => Behavior::DerivedStatus(TransferStatus::Unknown),
                Fault::Lag | Fault::LoneLiar => Behavior::Unavailable,
            };
            self.fixture.mock.set_behavior(index, behavior);
        }
    }

    fn generate_liar(&mut self) -> Fault {
        let behaviors = [
            Behavior::Honest,
            Behavior::AttemptAbsences,
            Behavior::DerivedStatus(TransferStatus::Unknown),
            Behavior::DerivedStatus(TransferStatus::Indeterminate),
            Behavior::FixedStatus(TransferStatus::Unknown),
            Behavior::FixedStatus(TransferStatus::Indeterminate),
        ];
        let behavior = *behaviors.choose(&mut self.random).unwrap();
        Fault::Liar(self.random.random_range(0..2), behavior)
    }

    /// Applies the new blocks to the cases, and returns how many payments they have.
    async fn read_blocks(&mut self, operation: Operation, questions: &[Question]) -> usize {
        let mock = &self.fixture.mock;
        let questions: HashMap<_, _> = (questions
            .iter()
            .map(|question| (question.case_index, *question)))
        .collect();
        let (end_slot, mut payment_count) = (mock.get_finalized_slot().next(), 0);
        while self.last_slot < end_slot {
            self.last_slot = self.last_slot.next();
            let block = mock.wait_for_block(self.last_slot).await;
            for (transfer, outcome) in block.iter_outcomes() {
                if ![Outcome::Applied, Outcome::LimitExceeded].contains(&outcome) {
                    continue;
                }
                let index: usize = transfer.get_remittance()[1..].parse().unwrap();
                let (case, question) = (&mut self.cases[index], questions[&index]);
                if outcome == Outcome::LimitExceeded {
                    case.refused_ids.push(transfer.get_id());
                    continue;
                }
                assert!(
                    case.payment.is_none() && !case.is_cancelled,
                    "seed {}: {operation:?} of {question:?} paid {case:?}, which is paid or cancelled",
                    self.seed
                );
                let is_legacy =
                    matches!(operation, Operation::LegacyRenewal | Operation::LegacyRetry);
                case.payment = Some((question, !is_legacy && question.expiry != Expiry::Short));
                payment_count += 1;
            }
        }
        payment_count
    }

    /// Returns whether `status` is true of the ledger, and is definite where it has to be.
    fn is_valid(
        &self,
        (operation, fault): (Operation, Fault),
        question: &Question,
        status: &str,
    ) -> bool {
        let payment = self.cases[question.case_index].payment;
        let is_own = |(paid, _): (Question, bool)| {
            paid.date_ms == question.date_ms || question.derived_id.is_some()
        };
        let has_answer = matches!(fault, Fault::None | Fault::Liar(..))
            && question.derived_id.is_none()
            && operation != Operation::LookUpUndated;
        match status {
            "finalized" => payment.is_some_and(is_own) && !question.is_edited,
            "paid_before_date" => payment.is_some_and(|payment| !is_own(payment)),
            "conflict" => question.is_edited,
            "cancelled" | "limit_exceeded" | "ended" => payment.is_none(),
            _ if !has_answer => true,
            _ => match payment {
                Some(payment @ (_, shows_date)) => !(is_own(payment) && shows_date),
                None => operation != Operation::Cancel,
            },
        }
    }

    async fn run_step(&mut self) {
        use Operation::*;
        let operations = [
            Submit,
            Submit,
            Retry,
            Retry,
            Retry,
            Cancel,
            LookUp,
            LookUp,
            LookUpUndated,
            SubmitBody,
            RenewBody,
            LegacyRenewal,
            LegacyRetry,
        ];
        let operation = *operations.choose(&mut self.random).unwrap();
        let fault = match (operation, self.random.random_range(0..3)) {
            (LookUp, 0) => Fault::Lag,
            (LookUp, 1) => Fault::LoneLiar,
            _ => self.generate_liar(),
        };
        let lagging_slot = Slot(self.random.random_range(1..=self.last_slot.0));
        self.set_fault(fault, lagging_slot);
        let questions = self.generate_questions(operation);
        let statuses = match operation {
            LegacyRenewal | LegacyRetry => {
                self.send_legacy_bodies(operation, &questions).await;
                Vec::new()
            }
            SubmitBody | RenewBody => self.call_client(operation, &questions).await,
            _ => self.run_command(operation, &questions).await,
        };
        self.set_fault(Fault::None, Slot(0));
        let payment_count = self.read_blocks(operation, &questions).await;
        assert!(
            payment_count == 0 || questions.iter().all(|question| !question.is_edited),
            "seed {}: a file with a reused id paid {payment_count} rows",
            self.seed
        );
        for (question, status) in questions.iter().zip(statuses) {
            assert!(
                self.is_valid((operation, fault), question, &status),
                "seed {}: {operation:?} with {fault:?} gave {status} for {question:?} of {:?}",
                self.seed,
                self.cases[question.case_index]
            );
            self.cases[question.case_index].is_cancelled |= status == "cancelled";
            *self.counts.entry(status).or_default() += 1;
        }
    }

    /// Cancels some rows of a `--batch-id` file before its first submission, which then pays the others.
    async fn check_batch(&mut self) {
        let text = format!("{BATCH_HEADER}1,1,EUR\n1,2,EUR\n1,3,EUR\n");
        let cancelled_count = self.random.random_range(0..3);
        let fault = self.generate_liar();
        self.set_fault(fault, Slot(0));
        let fixture = &self.fixture;
        fixture.mock.set_cap_enforcement(false).await;
        for index in 0..cancelled_count {
            let query = fixture.build_query(&text, index, 0);
            (cancel_id(&fixture.network, &query, fixture.create_writer()).await).unwrap();
        }
        let counts = (fixture.submit_text(&text, 0).await)
            .unwrap_or_else(|error| panic!("seed {}: {fault:?}: {error:#}", self.seed))
            .counts;
        let count_rows = |status| counts.get(&status).copied().unwrap_or(0) as usize;
        assert_eq!(
            (
                count_rows(Cancelled),
                count_rows(Finalized) + count_rows(AlreadyFinalized)
            ),
            (cancelled_count, 3 - cancelled_count)
        );
    }
}

/// Returns how often each status occurred.
async fn check_seed(seed: u64) -> BTreeMap<String, usize> {
    let mut model = Model::start(seed).await;
    for step in 0..STEP_COUNT {
        // While the cap of 0 is enforced, every payment is refused.
        if step % 4 == 0 && step > 0 {
            let is_enforced = model.random.random_bool(0.4);
            model.fixture.mock.set_cap_enforcement(is_enforced).await;
        }
        model.run_step().await;
    }
    model.check_batch().await;
    model.counts
}

fn get_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("CHAIN_MODEL_SEEDS") else {
        return DEFAULT_SEEDS;
    };
    let (start, end) = text.split_once("..").expect("a range such as 100..600");
    start.parse().unwrap()..end.parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_chain_of_ids_pays_twice_and_no_final_status_is_false() {
    let mut runs =
        stream::iter(get_seeds().map(check_seed)).buffer_unordered(CONCURRENT_SEED_COUNT);
    let mut totals = BTreeMap::<_, usize>::new();
    while let Some(counts) = runs.next().await {
        for (status, count) in counts {
            *totals.entry(status).or_default() += count;
        }
    }
    println!("{totals:?}");
    let expected = HashSet::from([
        "finalized",
        "paid_before_date",
        "conflict",
        "cancelled",
        "limit_exceeded",
        "ended",
        "expired",
        "indeterminate",
        "not_sent",
    ]);
    assert!(
        expected.iter().all(|status| totals.contains_key(*status)),
        "{totals:?}"
    );
}
