//! Repeated and re-dated files on a mock chain whose timestamps cross deduplication windows.

mod batch_records;
mod other_uses;
mod version_1;

use std::collections::BTreeMap;
use std::time::Duration;

use delmora_banking::error::OutcomeOpen;
use delmora_banking::input::Row;
use delmora_banking::results::RowStatus::{self, *};
use delmora_banking::results::{ResultPaths, ResultWriter, Summary};
use delmora_banking::status::{look_up_key, look_up_rows};
use delmora_banking::submit::{SubmitOptions, submit_rows, write_rows};
use delmora_banking::time::TimeMs;
use delmora_client::mock::Behavior;
use delmora_client::sign_transfers;
use delmora_types::api::{MAX_KEYS_PER_LOOKUP, TransferStatus};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Hash, Parameters, Signature, Slot};

use super::*;

const HEADER: &str = "id,creditor_member,amount,currency\n";
const BATCH_HEADER: &str = "creditor_member,amount,currency\n";
/// On a chain of this age, only the first of two rows is searched beyond the horizon.
const SAMPLED_CHAIN_AGE: u64 = 51_000;

/// Ages are in tenths of a deduplication window before `now_ms`.
struct Fixture {
    mock: MockNetwork,
    network: Network,
    now_ms: u64,
    options: SubmitOptions,
    state_directory: tempfile::TempDir,
}

fn convert_age_to_ms(age: u64) -> u64 {
    age * Parameters::new(0).get_deduplication_window_ms() / 10
}

impl Fixture {
    /// Starts a chain on which `text` was paid at `age`, with that time as its date.
    async fn start(text: &str, age: u64) -> Self {
        Self::start_validators(4, text, age).await
    }

    async fn start_validators(validator_count: usize, text: &str, age: u64) -> Self {
        let mut fixture = Self::start_empty(validator_count, age.max(100)).await;
        fixture.options.batch_id = text.starts_with(BATCH_HEADER).then(|| "payroll".into());
        fixture.pay_text(text, age).await;
        fixture.mock.set_lag_ms(0).await;
        fixture
    }

    /// Starts a chain whose blocks are stamped at `age`.
    async fn start_empty(validator_count: usize, age: u64) -> Self {
        let now_ms = get_unix_time_ms();
        let mock = MockNetwork::start_in_past(validator_count, convert_age_to_ms(age)).await;
        Self::connect_mock(mock, now_ms)
    }

    fn connect_mock(mock: MockNetwork, now_ms: u64) -> Self {
        let state_directory = tempfile::tempdir().unwrap();
        Self {
            network: Network {
                state_directory: state_directory.path().into(),
                ..connect_network(&mock)
            },
            mock,
            now_ms,
            options: SubmitOptions::default(),
            state_directory,
        }
    }

    /// Advances the chain to `age`, and pays `text` with that time as its date.
    async fn pay_text(&self, text: &str, age: u64) {
        self.mock.set_lag_ms(convert_age_to_ms(age)).await;
        let rows = self.parse_rows(text, age);
        let bodies = rows.iter().map(|row| row.unsigned.as_ref().to_body());
        let keys = &self.mock.keys;
        let transfers = sign_transfers(bodies, &keys.genesis, |_| &keys.member_keys[0].secret_key);
        let transfers: Vec<_> = transfers.into_iter().map(Result::unwrap).collect();
        self.mock.finalize_transfers(&transfers).await;
    }

    fn get_date_ms(&self, age: u64) -> u64 {
        self.now_ms - convert_age_to_ms(age)
    }

    fn parse_rows(&self, text: &str, age: u64) -> Vec<Row> {
        let options = InputOptions {
            date_ms: Some(self.get_date_ms(age)),
            previous_date_ms: self.options.previous_date_ms,
            batch_id: self.options.batch_id.clone(),
            ..get_default_options()
        };
        TransferFile::parse(text.as_bytes(), &self.mock.keys.genesis, &options)
            .unwrap()
            .rows
    }

    /// Returns a time that is over two windows of slots after every block so far.
    async fn wait_for_later_time(&self) -> u64 {
        self.mock.set_lag_ms(0).await;
        self.mock.set_lag_ms(0).await;
        get_unix_time_ms()
    }

    fn create_writer(&self) -> ResultWriter {
        ResultWriter::create(&self.network, &ResultPaths::default(), 0).unwrap()
    }

    async fn submit_text(&self, text: &str, age: u64) -> anyhow::Result<Summary> {
        let rows = self.parse_rows(text, age);
        submit_rows(&self.network, &rows, &self.options, self.create_writer()).await
    }

    async fn look_up_text(&self, text: &str, age: u64) -> Summary {
        look_up_rows(
            &self.network,
            &self.parse_rows(text, age),
            self.create_writer(),
        )
        .await
        .unwrap()
    }

    /// Looks up the first row of `text` as `status --id` does.
    async fn look_up_id(&self, text: &str, age: u64) -> Summary {
        let row = self.parse_rows(text, age).remove(0);
        let (key, writer) = ((&row.unsigned).into(), self.create_writer());
        (look_up_key(&self.network, "", key, row.date_ms, writer).await).unwrap()
    }

    fn count_sent_transfers(&self) -> usize {
        (0..4)
            .map(|index| self.mock.count_submissions(index).1)
            .sum()
    }
}

/// Asserts that `row_count` rows are open, and that each names the use under the date at `age`.
#[track_caller]
fn assert_open_beside_use(fixture: &Fixture, summary: &Summary, row_count: u64, age: u64) {
    assert_counts(summary, &[(Indeterminate, row_count)], true);
    let expected = format!("under another date, {};", TimeMs(fixture.get_date_ms(age)));
    let named_count = (summary.details.iter())
        .filter(|detail| detail.contains(&expected))
        .count();
    assert_eq!(named_count as u64, row_count, "{summary}");
}

#[track_caller]
fn assert_counts(summary: &Summary, expected: &[(RowStatus, u64)], has_open_rows: bool) {
    assert_eq!(
        summary.counts,
        BTreeMap::from_iter(expected.iter().copied()),
        "{summary}"
    );
    assert_eq!(summary.has_open_rows(), has_open_rows, "{summary}");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_paid_row_of_a_large_file_with_a_new_date_stops_it_at_any_age_within_the_horizon() {
    let new_rows: String = (0..1001)
        .map(|index| format!("N{index},1,5,EUR\n"))
        .collect();
    let text = format!("{HEADER}{new_rows}A,1,5,EUR");
    for age in [1, 5, 11, 16, 21, 26, 31] {
        let fixture = Fixture::start(&format!("{HEADER}A,1,5,EUR"), age).await;
        let summary = fixture.submit_text(&text, 0).await.unwrap();
        // Only the use at age 1 is retained through the new deadline.
        let expected = if age == 1 {
            PaidBeforeDate
        } else {
            Indeterminate
        };
        assert_counts(&summary, &[(expected, 1), (NotSent, 1001)], true);
        assert!(summary.details[0].contains("--previous-date"), "{summary}");
        assert!(summary.details[0].starts_with("line 1003"), "{summary}");
        assert_eq!(fixture.count_sent_transfers(), 0);
    }
}

#[tokio::test]
async fn one_validator_cannot_clear_a_row() {
    let text = format!("{HEADER}A,1,5,EUR");
    for status in [
        TransferStatus::Unknown,
        TransferStatus::Expired,
        TransferStatus::Pending,
    ] {
        let mut fixture = Fixture::start(&text, 25).await;
        fixture.mock.set_behavior(0, Behavior::FixedStatus(status));
        assert_eq!(
            fixture
                .submit_text(&text, 0)
                .await
                .unwrap()
                .count_unfinalized(),
            1
        );
        fixture.network.client_config.endpoints.truncate(1);
        let summary = fixture.submit_text(&text, 0).await.unwrap();
        assert_counts(&summary, &[(Indeterminate, 1)], true);
        assert_eq!(fixture.count_sent_transfers(), 0);
    }
}

#[tokio::test]
async fn an_unused_id_is_cleared_by_two_statuses_or_by_the_proofs_of_one_validator() {
    let mut fixture = Fixture::start(&format!("{HEADER}A,1,5,EUR"), 25).await;
    fixture.network.client_config.endpoints.truncate(2);
    // These statuses have no certificate, so only the two together clear the row.
    (0..2).for_each(|index| {
        fixture
            .mock
            .set_behavior(index, Behavior::FixedStatus(TransferStatus::Expired))
    });
    let text = format!("{HEADER}B,1,5,EUR");
    assert_counts(&fixture.look_up_text(&text, 0).await, &[(Unknown, 1)], true);
    fixture.mock.set_behavior(1, Behavior::Unavailable);
    assert_counts(
        &fixture.look_up_text(&text, 0).await,
        &[(Indeterminate, 1)],
        true,
    );
    fixture.mock.set_behavior(0, Behavior::Honest);
    assert_counts(
        &fixture.submit_text(&text, 0).await.unwrap(),
        &[(Finalized, 1)],
        false,
    );
}

#[tokio::test]
async fn the_statuses_of_f_listed_validators_clear_no_id() {
    let text = format!("{HEADER}A,1,5,EUR");
    let mut fixture = Fixture::start_validators(7, &text, 25).await;
    fixture.network.client_config.endpoints.truncate(2);
    (0..2).for_each(|index| {
        fixture
            .mock
            .set_behavior(index, Behavior::FixedStatus(TransferStatus::Expired))
    });
    assert_counts(
        &fixture.submit_text(&text, 0).await.unwrap(),
        &[(Indeterminate, 1)],
        true,
    );
    assert_eq!(fixture.count_sent_transfers(), 0);
    fixture.mock.set_behavior(1, Behavior::Honest);
    let summary = fixture.submit_text(&format!("{HEADER}B,1,5,EUR"), 0).await;
    assert_counts(&summary.unwrap(), &[(Finalized, 1)], false);
}

#[tokio::test]
async fn a_file_that_this_machine_paid_is_refused_under_a_new_date_beyond_the_horizon() {
    let text = format!("{HEADER}A,1,5,EUR\nB,1,7,EUR");
    let mut fixture = Fixture::start_empty(4, SAMPLED_CHAIN_AGE).await;
    fixture.pay_text(&text, 60).await;
    fixture.mock.set_lag_ms(0).await;
    let key = |row: &Row| [&0_u32.to_be_bytes()[..], &row.get_key().id].concat();
    let rows = fixture.parse_rows(&text, 60);
    let mut keys = Vec::from_iter(rows.iter().map(key));
    keys.sort();
    let digest = Hash::compute(&[&keys.concat()]).0;
    let network_id = fixture.mock.keys.genesis.get_network_id();
    let path =
        (fixture.state_directory.path()).join(format!("dates/{network_id}/{:02x}.v1", digest[0]));
    let build_entry = |row: &Row| {
        [
            &digest[..16],
            &row.unsigned.as_ref().get_expires_at_ms().to_be_bytes(),
        ]
        .concat()
    };
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    std::fs::write(&path, build_entry(&rows[0])).unwrap();

    let reordered = format!("{HEADER}B,1,7,EUR\nA,1,5,EUR");
    for previous_age in [None, Some(10)] {
        fixture.options.previous_date_ms = previous_age.map(|age| fixture.get_date_ms(age));
        assert_open_beside_use(
            &fixture,
            &fixture.submit_text(&reordered, 0).await.unwrap(),
            2,
            60,
        );
    }
    assert_open_beside_use(&fixture, &fixture.look_up_text(&reordered, 0).await, 2, 60);

    // A new submission is recorded in the same format.
    std::fs::remove_file(&path).unwrap();
    fixture.options.reuses_ids = true;
    fixture.options.previous_date_ms = None;
    assert_counts(
        &fixture.submit_text(&text, 0).await.unwrap(),
        &[(Finalized, 2)],
        false,
    );
    for row in fixture.parse_rows(&text, 0) {
        let digest = Hash::compute(&[&key(&row)]).0;
        let bytes = std::fs::read(path.with_file_name(format!("{:02x}.v1", digest[0]))).unwrap();
        let expiry = row.unsigned.as_ref().get_expires_at_ms().to_be_bytes();
        assert_eq!(bytes, [&digest[..16], &expiry].concat());
    }
}

#[tokio::test]
async fn an_id_that_this_machine_paid_is_refused_in_another_file_beyond_the_horizon() {
    let window_ms = 1600;
    let mock = MockNetwork::start_with_window(4, window_ms).await;
    let state_directory = tempfile::tempdir().unwrap();
    let mut fixture = Fixture {
        network: Network {
            state_directory: state_directory.path().into(),
            ..connect_network(&mock)
        },
        mock,
        now_ms: get_unix_time_ms(),
        options: SubmitOptions::default(),
        state_directory,
    };
    // A stalled machine lets the short deadline pass, so the row may need a renewal.
    let (text, first_date_ms) = (format!("{HEADER}A,1,5,EUR\nB,1,7,EUR"), fixture.now_ms);
    while fixture
        .submit_text(&text, 0)
        .await
        .unwrap()
        .count_unfinalized()
        > 0
    {
        fixture.now_ms = get_unix_time_ms();
        fixture.options.previous_date_ms = Some(first_date_ms);
    }
    tokio::time::sleep(Duration::from_millis(6 * window_ms)).await;
    (fixture.now_ms, fixture.options.previous_date_ms) = (get_unix_time_ms(), None);
    let sent_count = fixture.count_sent_transfers();
    // The sample for the search beyond the horizon omits the second of so many rows.
    let new_rows = String::from_iter((0..5000).map(|index| format!("N{index},1,5,EUR\n")));
    let summary = fixture
        .submit_text(&format!("{HEADER}C,1,9,EUR\nB,1,7,EUR\n{new_rows}"), 0)
        .await
        .unwrap();
    assert_eq!(summary.count_unfinalized(), 5002, "{summary}");
    assert!(summary.to_string().contains(" in slot "), "{summary}");
    assert_eq!(fixture.count_sent_transfers(), sent_count);
}

#[tokio::test]
async fn an_id_that_another_machine_paid_is_refused_beyond_the_horizon() {
    for (row_count, age) in [(1, 60), (200, 1220)] {
        let rows = String::from_iter((0..row_count).map(|index| format!("N{index},1,5,EUR\n")));
        let text = format!("{HEADER}{rows}");
        let fixture = Fixture::start(&text, age).await;
        let summary = fixture.submit_text(&text, 0).await.unwrap();
        assert_eq!(summary.count_unfinalized(), row_count, "{summary}");
        assert_eq!(fixture.count_sent_transfers(), 0);
    }
}

#[tokio::test]
async fn an_unanswered_search_beyond_the_horizon_does_not_prevent_a_payment() {
    let fixture = Fixture::start_empty(4, SAMPLED_CHAIN_AGE).await;
    fixture.mock.set_lag_ms(0).await;
    // Only that search looks up more than 3 keys at once.
    (0..4).for_each(|index| fixture.mock.set_behavior(index, Behavior::SlowLookups(3)));
    let text = format!("{HEADER}A,1,5,EUR");
    let result =
        tokio::time::timeout(Duration::from_secs(120), fixture.submit_text(&text, 0)).await;
    assert_counts(&result.unwrap().unwrap(), &[(Finalized, 1)], false);
}

/// A limit: `journal/bugs/kb5-new-date-beyond-the-horizon.md`.
#[tokio::test]
#[should_panic = "the id is paid again"]
async fn a_paid_id_outside_the_sample_is_refused_beyond_the_horizon() {
    let fixture = Fixture::start_empty(4, SAMPLED_CHAIN_AGE).await;
    fixture.pay_text(&format!("{HEADER}A,1,5,EUR"), 60).await;
    fixture.mock.set_lag_ms(0).await;
    let text = format!("{HEADER}B,1,5,EUR\nA,1,5,EUR");
    let summary = fixture.submit_text(&text, 0).await.unwrap();
    assert_eq!(summary.count_unfinalized(), 2, "the id is paid again");
}

#[tokio::test]
async fn an_unedited_row_reveals_an_edited_batch_beyond_the_horizon() {
    let fixture = Fixture::start(&format!("{BATCH_HEADER}1,5,EUR\n1,7,EUR"), 60).await;
    let edited = format!("{BATCH_HEADER}1,6,EUR\n1,7,EUR");
    let summary = fixture.submit_text(&edited, 0).await.unwrap();
    assert_counts(&summary, &[(Indeterminate, 1), (NotSent, 1)], true);
}

#[tokio::test]
async fn an_edited_batch_with_a_new_date_is_refused_without_a_local_record() {
    let fixture = Fixture::start(&format!("{BATCH_HEADER}1,5,EUR"), 25).await;
    // The search also reads one window of slots before its first time.
    let fixture = Fixture {
        now_ms: fixture.wait_for_later_time().await,
        ..fixture
    };
    let error = (fixture
        .submit_text(&format!("{BATCH_HEADER}1,6,EUR"), 0)
        .await)
        .unwrap_err();
    assert!(error.to_string().contains("an edited row"), "{error:#}");
}

/// An open bug: `journal/bugs/kb6-edited-batch-on-another-machine.md`.
#[tokio::test]
#[should_panic = "the edited row is paid again"]
async fn an_edited_batch_that_another_machine_paid_is_refused_beyond_the_horizon() {
    let fixture = Fixture::start(&format!("{BATCH_HEADER}1,5,EUR"), 60).await;
    // The search also reads one window of slots before the horizon.
    for age in [56, 55] {
        fixture.mock.set_lag_ms(convert_age_to_ms(age)).await;
    }
    let fixture = Fixture {
        now_ms: fixture.wait_for_later_time().await,
        ..fixture
    };
    let result = (fixture.submit_text(&format!("{BATCH_HEADER}1,6,EUR"), 0)).await;
    assert!(result.is_err(), "the edited row is paid again");
}

#[tokio::test]
async fn nothing_is_sent_while_the_validators_lack_the_history() {
    let fixture = Fixture::start(&format!("{HEADER}A,1,5,EUR"), 25).await;
    let set_behaviors =
        |behavior| (0..4).for_each(|index| fixture.mock.set_behavior(index, behavior));
    set_behaviors(Behavior::FixedStatus(TransferStatus::Indeterminate));
    let text = format!("{HEADER}B,1,5,EUR");
    assert_counts(
        &fixture.submit_text(&text, 0).await.unwrap(),
        &[(Indeterminate, 1)],
        true,
    );
    assert_eq!(fixture.count_sent_transfers(), 0);
    set_behaviors(Behavior::Honest);
    assert_counts(
        &fixture.submit_text(&text, 0).await.unwrap(),
        &[(Finalized, 1)],
        false,
    );
}

#[tokio::test]
async fn previous_date_pays_only_the_expired_rows_and_only_once() {
    for (age, endpoint_count) in [(10, 4), (20, 1), (60, 4)] {
        let mut fixture = Fixture::start(&format!("{HEADER}A,1,5,EUR"), age).await;
        fixture
            .network
            .client_config
            .endpoints
            .truncate(endpoint_count);
        let text = format!("{HEADER}A,1,5,EUR\nB,1,7,EUR");
        let summary = fixture.submit_text(&text, age).await.unwrap();
        assert_counts(&summary, &[(AlreadyFinalized, 1), (Expired, 1)], false);
        fixture.options.previous_date_ms = Some(fixture.get_date_ms(age));
        let summary = fixture.submit_text(&text, 0).await.unwrap();
        assert_counts(&summary, &[(AlreadyFinalized, 1), (Finalized, 1)], false);
        let sent_count = fixture.count_sent_transfers();
        assert_counts(
            &fixture.submit_text(&text, 0).await.unwrap(),
            &[(AlreadyFinalized, 2)],
            false,
        );
        assert_eq!(fixture.count_sent_transfers(), sent_count);
    }
}

#[tokio::test]
async fn previous_date_signs_nothing_before_the_old_deadline_or_after_a_wrong_old_date() {
    let mut fixture = Fixture::start(&format!("{HEADER}A,1,5,EUR"), 25).await;
    fixture.options.previous_date_ms = Some(fixture.get_date_ms(5));
    let summary = fixture
        .submit_text(&format!("{HEADER}B,1,5,EUR"), 0)
        .await
        .unwrap();
    assert_counts(&summary, &[(NotSent, 1)], true);
    fixture.options.previous_date_ms = Some(fixture.get_date_ms(10));
    let summary = fixture
        .submit_text(&format!("{HEADER}A,1,5,EUR"), 0)
        .await
        .unwrap();
    assert_open_beside_use(&fixture, &summary, 1, 25);
    assert_eq!(fixture.count_sent_transfers(), 0);
}

#[tokio::test]
async fn a_later_use_is_found_at_any_age_and_is_not_taken_for_the_row() {
    let text = format!("{HEADER}A,1,5,EUR");
    for (age, behavior) in [
        (5, Behavior::HiddenLaterUses),
        (45, Behavior::Honest),
        (65, Behavior::HiddenLaterUses),
    ] {
        let mut fixture = Fixture::start(&text, age).await;
        fixture.mock.set_behavior(0, behavior);
        let summary = fixture.look_up_text(&text, 95).await;
        assert_counts(&summary, &[(PaidAfterDate, 1)], false);
        let date = TimeMs(fixture.get_date_ms(age));
        assert!(
            summary.details[0].contains(&format!("a later date, {date}")),
            "{summary}"
        );
        assert_counts(
            &fixture.look_up_id(&text, 95).await,
            &[(PaidAfterDate, 1)],
            false,
        );

        fixture.options.previous_date_ms = Some(fixture.get_date_ms(95));
        for reuses_ids in [false, true] {
            fixture.options.reuses_ids = reuses_ids;
            let summary = fixture.submit_text(&text, 0).await.unwrap();
            // The new deadline is open, and beyond the retention of each use.
            assert_counts(&summary, &[(Indeterminate, 1)], true);
            let advice = format!("a later date, {date}; if that renewed this row, it is paid");
            assert!(summary.details[0].contains(&advice), "{summary}");
            if age > 20 {
                let summary = fixture.submit_text(&text, age - 6).await.unwrap();
                assert_counts(&summary, &[(PaidAfterDate, 1)], false);
            }
        }
        assert_eq!(fixture.count_sent_transfers(), 0);
    }
}

#[tokio::test]
async fn a_recorded_renewal_does_not_confirm_a_separate_payment_with_its_date() {
    let mut fixture = Fixture::start(&format!("{HEADER}A,1,5,EUR"), 60).await;
    let (text, first_date_ms) = (format!("{HEADER}RENT,1,900,EUR"), fixture.get_date_ms(60));
    // The first renewal is recorded and never takes effect.
    for (behavior, timeout_ms, expected) in [
        (Behavior::Withholding, 300, Pending),
        (Behavior::Honest, 60_000, Finalized),
    ] {
        (0..4).for_each(|index| fixture.mock.set_behavior(index, behavior));
        fixture.network.client_config.submit_timeout = Duration::from_millis(timeout_ms);
        fixture.options.previous_date_ms = Some(first_date_ms);
        let summary = fixture.submit_text(&text, 1).await.unwrap();
        assert_counts(&summary, &[(expected, 1)], expected == Pending);

        fixture.options.previous_date_ms = None;
        let summary = fixture.submit_text(&text, 1).await.unwrap();
        assert_counts(&summary, &[(Indeterminate, 1)], true);
        let advice = format!("--previous-date {};", TimeMs(first_date_ms));
        assert!(summary.details[0].contains(&advice), "{summary}");
    }
    let summary = fixture.submit_text(&format!("{text}\nB,1,7,EUR"), 1).await;
    assert_counts(
        &summary.unwrap(),
        &[(Finalized, 1), (Indeterminate, 1)],
        true,
    );
}

/// An open bug: `journal/bugs/kb10-renewal-takes-a-later-payment.md`.
#[tokio::test]
#[should_panic = "one payment confirms two rows"]
async fn a_separate_payment_with_the_date_of_a_renewal_does_not_confirm_it() {
    let text = format!("{HEADER}RENT,1,900,EUR");
    let mut fixture = Fixture::start(&text, 1).await;
    fixture.options.previous_date_ms = Some(fixture.get_date_ms(60));
    let summary = fixture.submit_text(&text, 1).await.unwrap();
    assert!(
        !summary.counts.contains_key(&AlreadyFinalized),
        "one payment confirms two rows"
    );
}

#[tokio::test]
async fn a_false_pending_status_does_not_keep_an_expired_row_open() {
    let fixture = Fixture::start(&format!("{HEADER}A,1,5,EUR"), 60).await;
    (fixture.mock).set_behavior(3, Behavior::FixedStatus(TransferStatus::Pending));
    let summary = fixture
        .look_up_text(&format!("{HEADER}B,1,5,EUR"), 60)
        .await;
    assert_eq!(summary.counts, BTreeMap::from([(Expired, 1)]));
}

#[tokio::test]
async fn a_pending_renewal_from_another_machine_keeps_its_row_open() {
    require_pending_renewal(true, true).await;
}

#[tokio::test]
async fn a_pending_renewal_at_an_unlisted_validator_keeps_its_row_open() {
    require_pending_renewal(false, true).await;
}

/// A limit: `journal/bugs/kb47-pending-renewal-is-expired.md`.
#[tokio::test]
#[should_panic = "the pending renewal is not reported"]
async fn a_renewal_that_stays_pending_while_the_chain_advances_keeps_its_row_open() {
    require_pending_renewal(false, false).await;
}

async fn require_pending_renewal(is_holder_listed: bool, is_halted: bool) {
    let mut fixture = Fixture::start(&format!("{HEADER}A,1,5,EUR"), 60).await;
    let text = format!("{HEADER}B,1,5,EUR");
    fixture.options.previous_date_ms = Some(fixture.get_date_ms(60));
    fixture.mock.set_halted(is_halted);
    if !is_halted {
        (0..4).for_each(|index| fixture.mock.set_behavior(index, Behavior::Withholding));
    }
    let renewal = fixture.submit_text(&text, 1);
    let wait_for_submission = async {
        while fixture.count_sent_transfers() == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        result = renewal => panic!("the renewal ended: {result:?}"),
        () = wait_for_submission => {}
    }

    let other_directory = tempfile::tempdir().unwrap();
    fixture.network.state_directory = other_directory.path().into();
    fixture.options.previous_date_ms = None;
    // The validator that holds the renewal is asked last.
    fixture.network.client_config.endpoints.reverse();
    if !is_holder_listed {
        fixture.network.client_config.endpoints.truncate(2);
    }
    let summary = fixture.look_up_text(&text, 60).await;
    assert_eq!(
        summary.counts,
        BTreeMap::from([(Pending, 1)]),
        "the pending renewal is not reported"
    );
}

#[tokio::test]
async fn a_recorded_renewal_is_pending_and_then_finalized_under_the_first_date() {
    let mut fixture = Fixture::start(&format!("{HEADER}A,1,5,EUR"), 60).await;
    let text = format!("{HEADER}B,1,5,EUR");
    assert_counts(
        &fixture.look_up_text(&text, 60).await,
        &[(Expired, 1)],
        false,
    );
    fixture.options.previous_date_ms = Some(fixture.get_date_ms(60));
    fixture.network.client_config.submit_timeout = Duration::from_millis(300);
    fixture.mock.set_halted(true);
    assert_counts(
        &fixture.submit_text(&text, 1).await.unwrap(),
        &[(Pending, 1)],
        true,
    );
    fixture.options.previous_date_ms = None;
    assert_counts(
        &fixture.look_up_text(&text, 60).await,
        &[(Pending, 1)],
        true,
    );
    assert_counts(
        &fixture.submit_text(&text, 60).await.unwrap(),
        &[(Pending, 1)],
        true,
    );

    fixture.mock.set_halted(false);
    fixture.mock.finalize_transfers(&[]).await;
    let summary = fixture.look_up_text(&text, 60).await;
    assert_counts(&summary, &[(Finalized, 1)], false);
    assert!(summary.details[0].contains("a later date"), "{summary}");
    assert_counts(
        &fixture.look_up_id(&text, 60).await,
        &[(Finalized, 1)],
        false,
    );
    fixture.options.previous_date_ms = Some(fixture.get_date_ms(60));
    assert_counts(
        &fixture.submit_text(&text, 0).await.unwrap(),
        &[(AlreadyFinalized, 1)],
        false,
    );
}

#[tokio::test]
async fn a_file_that_was_paid_after_the_next_date_does_not_confirm_the_next_file() {
    let mut fixture = Fixture::start(&format!("{HEADER}A,1,5,EUR"), 60).await;
    let sweep = format!("{HEADER}SWEEP,1,5,EUR");
    assert_counts(
        &fixture.submit_text(&sweep, 4).await.unwrap(),
        &[(Finalized, 1)],
        false,
    );
    for (amount, expected) in [(5, PaidBeforeDate), (6, IdInUse)] {
        let text = format!("{HEADER}SWEEP,1,{amount},EUR\nB,1,7,EUR");
        let summary = fixture.submit_text(&text, 1).await.unwrap();
        assert_counts(&summary, &[(expected, 1), (NotSent, 1)], true);
    }
    assert_counts(
        &fixture.look_up_text(&sweep, 1).await,
        &[(PaidBeforeDate, 1)],
        false,
    );
    assert_counts(
        &fixture.look_up_id(&sweep, 1).await,
        &[(PaidBeforeDate, 1)],
        false,
    );
    fixture.options.reuses_ids = true;
    assert_counts(
        &fixture.submit_text(&sweep, 1).await.unwrap(),
        &[(PaidBeforeDate, 1)],
        false,
    );
    assert_eq!(fixture.count_sent_transfers(), 1);
}

#[tokio::test]
async fn one_payment_confirms_only_one_of_two_dates_that_are_pending_together() {
    let fixture = Fixture::start(&format!("{HEADER}A,1,5,EUR"), 60).await;
    let text = format!("{HEADER}SWEEP,1,5,EUR");
    fixture.mock.set_halted(true);
    let submit_after = async |age, sent_count| {
        while fixture.count_sent_transfers() < sent_count {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        fixture.submit_text(&text, age).await.unwrap()
    };
    let resume_chain = async {
        while fixture.count_sent_transfers() < 2 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        fixture.mock.set_halted(false);
    };
    let (first, second, ()) = tokio::join!(submit_after(4, 0), submit_after(1, 1), resume_chain);
    assert_counts(&first, &[(Finalized, 1)], false);
    assert_counts(&second, &[(PaidBeforeDate, 1)], false);
}

#[tokio::test]
async fn a_sent_row_with_a_reused_id_is_open_although_no_listed_validator_holds_it() {
    let text = format!("{HEADER}A,1,5,EUR");
    let mut fixture = Fixture::start(&text, 25).await;
    assert_counts(
        &fixture.look_up_text(&text, 0).await,
        &[(Indeterminate, 1)],
        true,
    );
    fixture.options.reuses_ids = true;
    fixture.network.client_config.submit_timeout = Duration::from_millis(300);
    fixture.mock.set_halted(true);
    assert_counts(
        &fixture.submit_text(&text, 0).await.unwrap(),
        &[(Pending, 1)],
        true,
    );
    assert_counts(
        &fixture.look_up_text(&text, 0).await,
        &[(Indeterminate, 1)],
        true,
    );
}

#[tokio::test]
async fn an_expired_uuid_v7_needs_no_date() {
    let fixture = Fixture::start(&format!("{HEADER}A,1,5,EUR"), 60).await;
    for (age, expected) in [(20, Expired), (1, Unknown)] {
        let id = uuid::Builder::from_unix_timestamp_millis(fixture.get_date_ms(age), &[1; 10]);
        let key =
            fixture.parse_rows(&format!("{HEADER}{},1,5,EUR", id.into_uuid()), 0)[0].get_key();
        let summary = look_up_key(
            &fixture.network,
            "",
            key.into(),
            None,
            fixture.create_writer(),
        );
        assert_counts(
            &summary.await.unwrap(),
            &[(expected, 1)],
            expected == Unknown,
        );
    }
}

#[tokio::test]
async fn a_batch_is_not_sent_while_every_listed_validator_lags() {
    let mut fixture = Fixture::start(&format!("{BATCH_HEADER}1,5,EUR"), 2).await;
    (0..3).for_each(|index| fixture.mock.set_behavior(index, Behavior::CutOff(Slot(3))));
    let edited = format!("{BATCH_HEADER}1,6,EUR");
    let error = fixture.submit_text(&edited, 2).await.unwrap_err();
    assert!(error.to_string().contains("an edited row"), "{error:#}");
    // Without the search for earlier uses, which these validators cannot complete either.
    fixture.options.reuses_ids = true;
    fixture.network.client_config.endpoints.truncate(3);
    fixture.network.set_timeout(Duration::from_millis(200));
    let error = fixture.submit_text(&edited, 2).await.unwrap_err();
    assert!(error.is::<OutcomeOpen>(), "{error:#}");
    assert_eq!(fixture.count_sent_transfers(), 0);
}

#[tokio::test]
async fn a_uuid_v7_that_was_paid_at_its_own_time_is_found_beyond_the_horizon() {
    let time_ms = get_unix_time_ms() - convert_age_to_ms(80);
    let id = uuid::Builder::from_unix_timestamp_millis(time_ms, &[1; 10]).into_uuid();
    let text = format!("{HEADER}{id},1,5,EUR");
    let fixture = Fixture::start(&text, 80).await;
    let summary = fixture.submit_text(&text, 0).await.unwrap();
    assert_open_beside_use(&fixture, &summary, 1, 80);
}

#[tokio::test]
async fn the_first_date_of_a_recorded_batch_renews_it_again() {
    let mut fixture = Fixture::start(&format!("{BATCH_HEADER}1,5,EUR"), 60).await;
    let text = format!("{BATCH_HEADER}1,5,EUR\n1,7,EUR");
    fixture.options.previous_date_ms = Some(fixture.get_date_ms(60));
    for (age, expected) in [
        (1, &[(AlreadyFinalized, 1), (Finalized, 1)][..]),
        (0, &[(AlreadyFinalized, 2)]),
    ] {
        let summary = fixture.submit_text(&text, age).await.unwrap();
        assert_counts(&summary, expected, false);
    }
}

#[tokio::test]
async fn the_search_for_a_renewal_spans_more_windows_than_a_request_has_keys() {
    let age = 25 * MAX_KEYS_PER_LOOKUP as u64 / 2;
    let fixture = Fixture::start(&format!("{HEADER}A,1,5,EUR"), age).await;
    let text = format!("{HEADER}A,1,5,EUR\nB,1,5,EUR");
    let summary = fixture.look_up_text(&text, age + 50).await;
    assert_counts(&summary, &[(PaidAfterDate, 1), (Expired, 1)], false);
}

#[tokio::test]
async fn previous_date_renews_the_output_of_a_dry_run() {
    let mut fixture = Fixture::start(&format!("{HEADER}A,1,5,EUR"), 20).await;
    let (text, mut output) = (format!("{HEADER}A,1,5,EUR\nB,1,7,EUR"), Vec::new());
    write_rows(&fixture.parse_rows(&text, 20), &mut output).unwrap();
    fixture.options.previous_date_ms = Some(fixture.get_date_ms(20));
    let summary = (fixture.submit_text(str::from_utf8(&output).unwrap(), 0)).await;
    assert_counts(
        &summary.unwrap(),
        &[(AlreadyFinalized, 1), (Finalized, 1)],
        false,
    );
}

#[tokio::test]
async fn a_replayed_receipt_of_an_earlier_use_is_no_conflict() {
    let mut fixture = Fixture::start(&format!("{HEADER}RENT,1,900,EUR"), 25).await;
    let text = format!("{HEADER}RENT,1,950,EUR");
    assert_counts(
        &fixture.submit_text(&text, 0).await.unwrap(),
        &[(Indeterminate, 1)],
        true,
    );
    fixture.options.reuses_ids = true;
    assert_counts(
        &fixture.submit_text(&text, 0).await.unwrap(),
        &[(Finalized, 1)],
        false,
    );
    fixture.options.reuses_ids = false;
    fixture.mock.set_behavior(0, Behavior::FirstUses);
    assert_counts(
        &fixture.look_up_text(&text, 0).await,
        &[(Finalized, 1)],
        false,
    );
    assert_counts(
        &fixture.submit_text(&text, 0).await.unwrap(),
        &[(AlreadyFinalized, 1)],
        false,
    );
    fixture.network.client_config.endpoints.truncate(1);
    assert_counts(
        &fixture.look_up_text(&text, 0).await,
        &[(Indeterminate, 1)],
        true,
    );
}

#[tokio::test]
async fn status_with_a_wrong_date_finds_the_payment_and_an_expired_row_names_its_period() {
    let text = format!("{HEADER}A,1,5,EUR");
    let fixture = Fixture::start(&text, 25).await;
    assert_counts(
        &fixture.look_up_text(&text, 10).await,
        &[(PaidBeforeDate, 1)],
        false,
    );
    assert_counts(
        &fixture.look_up_text(&text, 70).await,
        &[(PaidAfterDate, 1)],
        false,
    );
    let summary = fixture
        .look_up_text(&format!("{HEADER}B,1,5,EUR"), 10)
        .await;
    assert_counts(&summary, &[(Expired, 1)], false);
    let deadline_ms =
        delmora_client::compute_dated_deadline_ms(fixture.get_date_ms(10), &Parameters::new(0));
    let [start, deadline] = [deadline_ms - convert_age_to_ms(10), deadline_ms].map(TimeMs);
    assert!(
        summary.details[0].contains(&format!("from {start} through its deadline, {deadline}")),
        "{summary}"
    );
}

#[tokio::test]
async fn a_row_with_only_an_expiry_is_checked_like_a_dated_one() {
    let text = format!("{HEADER}A,1,5,EUR");
    let fixture = Fixture::start(&text, 25).await;
    for (added_ms, expected) in [(0, Indeterminate), (convert_age_to_ms(2), Rejected)] {
        let mut rows = fixture.parse_rows(&text, 0);
        let mut body = rows[0].unsigned.as_ref().to_body();
        body.expires_at_ms += added_ms;
        (rows[0].date_ms, rows[0].unsigned) =
            (None, body.with_signature(Signature([0; 64])).unwrap());
        let summary = submit_rows(
            &fixture.network,
            &rows,
            &fixture.options,
            fixture.create_writer(),
        );
        let summary = summary.await.unwrap();
        match expected {
            Indeterminate => assert_open_beside_use(&fixture, &summary, 1, 25),
            _ => assert_counts(&summary, &[(expected, 1)], false),
        }
    }
    assert_eq!(fixture.count_sent_transfers(), 0);
}

#[tokio::test]
async fn a_row_without_a_proof_is_open() {
    let text = format!("{HEADER}B,1,5,EUR");
    let mut fixture = Fixture::start(&format!("{HEADER}A,1,5,EUR"), 1).await;
    assert_counts(&fixture.look_up_text(&text, 0).await, &[(Unknown, 1)], true);
    (0..4).for_each(|index| fixture.mock.set_behavior(index, Behavior::Unavailable));
    fixture.network.set_timeout(Duration::from_millis(100));
    assert!(
        fixture
            .submit_text(&text, 0)
            .await
            .unwrap_err()
            .is::<OutcomeOpen>()
    );
}

#[tokio::test]
async fn an_edited_row_of_a_batch_is_refused_without_a_local_record() {
    let fixture = Fixture::start(&format!("{BATCH_HEADER}1,5,EUR\n1,5,EUR\n2,7,EUR"), 2).await;
    for rows in [
        "1,5,EUR\n1,5,EUR\n2,8,EUR",
        "1,5,EUR\n1,6,EUR\n2,7,EUR",
        "2,8,EUR",
    ] {
        let error = fixture
            .submit_text(&format!("{BATCH_HEADER}{rows}"), 2)
            .await
            .unwrap_err();
        assert!(
            error.to_string().contains("an edited row") && !error.is::<OutcomeOpen>(),
            "{error}"
        );
    }
    assert_eq!(fixture.count_sent_transfers(), 0);
    let extended = format!("{BATCH_HEADER}1,5,EUR\n2,8,EUR\n1,5,EUR\n2,7,EUR");
    let summary = fixture.submit_text(&extended, 2).await.unwrap();
    assert_counts(&summary, &[(AlreadyFinalized, 3), (Finalized, 1)], false);
}

#[tokio::test]
async fn a_recorded_batch_with_a_new_date_is_refused_beyond_the_horizon() {
    let text = format!("{BATCH_HEADER}1,5,EUR");
    let mut fixture = Fixture::start(&text, 60).await;
    let network_id = fixture.mock.keys.genesis.get_network_id();
    let name = Hash::compute(&[&network_id.0, &0_u32.to_be_bytes(), b"payroll"]);
    let directory = fixture.state_directory.path().join("batches");
    let (id, date_ms) = (
        fixture.parse_rows(&text, 60)[0].get_key().id,
        fixture.get_date_ms(60),
    );
    let contents = [
        ("v1", id.to_vec()),
        ("v2", [&id[..], &date_ms.to_be_bytes()].concat()),
    ];
    for (extension, content) in contents {
        std::fs::create_dir_all(&directory).unwrap();
        let path = directory.join(format!("{name}.{extension}"));
        std::fs::write(&path, content).unwrap();
        let modified = std::time::UNIX_EPOCH + Duration::from_millis(date_ms);
        std::fs::File::open(&path)
            .unwrap()
            .set_modified(modified)
            .unwrap();
        for previous_age in [None, Some(10)] {
            fixture.options.previous_date_ms = previous_age.map(|age| fixture.get_date_ms(age));
            let error = fixture.submit_text(&text, 0).await.unwrap_err();
            assert!(
                error.to_string().starts_with("line 2 was submitted"),
                "{error}"
            );
        }
        for (age, previous_date_ms) in [(60, None), (0, Some(date_ms))] {
            fixture.options.previous_date_ms = previous_date_ms;
            assert_counts(
                &fixture.submit_text(&text, age).await.unwrap(),
                &[(AlreadyFinalized, 1)],
                false,
            );
        }
        std::fs::remove_dir_all(&directory).unwrap();
    }
    assert_eq!(fixture.count_sent_transfers(), 0);
}

#[test]
fn a_date_option_that_contradicts_a_date_column_is_an_error() {
    let date_ms = |text: &str| Some(text.parse::<TimeMs>().unwrap().0);
    let parse_date = |date: &str, previous_date: Option<&str>| {
        let options = InputOptions {
            date_ms: date_ms(date),
            previous_date_ms: previous_date.and_then(date_ms),
            ..get_default_options()
        };
        let text = b"id,date,creditor_member,amount,currency\nA,2027-01-06,1,5,EUR";
        TransferFile::parse(text, &crate::files::GENESIS, &options).map(|file| file.rows[0].date_ms)
    };
    assert_eq!(
        parse_date("2027-01-06", None).unwrap(),
        date_ms("2027-01-06")
    );
    assert_eq!(
        parse_date("2027-01-11", Some("2027-01-06")).unwrap(),
        date_ms("2027-01-11")
    );
    for (date, previous_date, expected) in [
        ("2027-01-11", None, "but --date is"),
        ("2027-01-11", Some("2027-01-07"), "a file of their own"),
        ("2027-01-06", Some("2027-01-06"), "needs a later --date"),
    ] {
        let error = parse_date(date, previous_date).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_row_count_and_a_control_sum_reveal_a_truncated_file() {
    let text = format!("{HEADER}A,1,300,JPY\nB,1,0.125,KWD\nC,1,1250.50,EUR");
    let parse_prefix = |removed_bytes: usize, expected_row_count, control_sum: Option<&str>| {
        let options = InputOptions {
            expected_row_count,
            control_sum: control_sum.map(Into::into),
            ..get_default_options()
        };
        let text = text.replace(
            "1250.50,EUR",
            &format!("{},EUR", &"1250.50"[..7 - removed_bytes]),
        );
        TransferFile::parse(text.as_bytes(), &crate::files::GENESIS, &options)
            .map_err(|error| format!("{error:#}"))
    };
    for control_sum in ["1550.625", "1,550.625"] {
        parse_prefix(0, Some(3), Some(control_sum)).unwrap();
    }
    assert!(
        parse_prefix(0, Some(4), None)
            .unwrap_err()
            .contains("the file has 3 rows")
    );
    assert!(
        parse_prefix(5, Some(3), Some("1550.625"))
            .unwrap_err()
            .contains("add up to 312.125")
    );
    assert!(
        parse_prefix(0, None, Some("-1"))
            .unwrap_err()
            .starts_with("--control-sum")
    );
}

#[tokio::test]
async fn a_row_with_a_forgotten_use_is_open_until_its_deadline() {
    let text = format!("{HEADER}A,1,5,EUR");
    let fixture = Fixture::start(&text, 25).await;
    let summary = fixture.submit_text(&text, 0).await.unwrap();
    assert_counts(&summary, &[(Indeterminate, 1)], true);
    let date = TimeMs(fixture.get_date_ms(25));
    let advice = format!("under another date, {date}; if the row is that payment, it is paid");
    assert!(summary.details[0].contains(&advice), "{summary}");
    assert_eq!(fixture.count_sent_transfers(), 0);
}

/// The deadline at age 19 is in the second window after the use, for which no validator attests an absence.
#[tokio::test]
async fn an_expired_row_with_a_forgotten_use_is_proved_unpaid_and_can_be_renewed() {
    let text = format!("{HEADER}A,1,5,EUR");
    for (use_age, age) in [(25, 19), (25, 15), (45, 15)] {
        let mut fixture = Fixture::start(&text, use_age).await;
        fixture.wait_for_later_time().await;
        let summary = fixture.look_up_text(&text, age).await;
        assert_counts(&summary, &[(PaidBeforeDate, 1)], false);
        assert!(!summary.details[0].contains("new id"), "{summary}");

        fixture.options.reuses_ids = true;
        assert_counts(
            &fixture.submit_text(&text, age).await.unwrap(),
            &[(Expired, 1)],
            false,
        );
        fixture.options.previous_date_ms = Some(fixture.get_date_ms(age));
        for expected in [Finalized, AlreadyFinalized] {
            assert_counts(
                &fixture.submit_text(&text, 0).await.unwrap(),
                &[(expected, 1)],
                false,
            );
        }
        fixture.options.previous_date_ms = None;
        assert_counts(
            &fixture.look_up_text(&text, age).await,
            &[(Finalized, 1)],
            false,
        );
    }
}

#[tokio::test]
async fn a_paid_row_with_a_reused_id_is_open_while_the_listed_validators_lag() {
    let text = format!("{HEADER}A,1,5,EUR");
    let mut fixture = Fixture::start(&text, 25).await;
    let slot = fixture.mock.get_finalized_slot();
    fixture.options.reuses_ids = true;
    assert_counts(
        &fixture.submit_text(&text, 0).await.unwrap(),
        &[(Finalized, 1)],
        false,
    );
    let other_directory = tempfile::tempdir().unwrap();
    fixture.network.state_directory = other_directory.path().into();
    (0..4).for_each(|index| fixture.mock.set_behavior(index, Behavior::CutOff(slot)));
    assert_counts(
        &fixture.look_up_text(&text, 0).await,
        &[(Indeterminate, 1)],
        true,
    );
}

#[tokio::test]
async fn the_reason_names_every_use_and_first_one_with_equal_content() {
    let format_file = |amount| format!("{HEADER}RENT,1,{amount},EUR");
    let fixture = Fixture::start_empty(4, 100).await;
    for (amount, age) in [(100, 30), (950, 18), (200, 6)] {
        fixture.pay_text(&format_file(amount), age).await;
    }
    fixture.mock.set_lag_ms(0).await;
    let summary = fixture.submit_text(&format_file(950), 0).await.unwrap();
    assert_open_beside_use(&fixture, &summary, 1, 18);
    for age in [30, 6] {
        let expected = format!("under the date {};", TimeMs(fixture.get_date_ms(age)));
        assert!(summary.details[0].contains(&expected), "{summary}");
    }
}

#[tokio::test]
async fn an_expired_row_is_open_while_the_listed_validators_produce_only_old_blocks() {
    let mut fixture = Fixture::start(&format!("{HEADER}A,1,5,EUR"), 60).await;
    fixture.network.client_config.read_timeout = Duration::from_secs(5);
    fixture.mock.set_lag_ms(600_000).await;
    let summary = fixture
        .look_up_text(&format!("{HEADER}B,1,5,EUR"), 60)
        .await;
    assert_counts(&summary, &[(Indeterminate, 1)], true);
    assert!(summary.details[0].contains("halted"), "{summary}");
    fixture.mock.set_lag_ms(0).await;
    // This client has seen a recent block, so it accepts the absence.
    let summary = fixture
        .look_up_text(&format!("{HEADER}C,1,5,EUR"), 60)
        .await;
    assert_counts(&summary, &[(Expired, 1)], false);
    fixture.mock.set_lag_ms(600_000).await;
    let summary = fixture
        .look_up_text(&format!("{HEADER}B,1,5,EUR"), 60)
        .await;
    assert_counts(&summary, &[(Pending, 1)], true);
}
