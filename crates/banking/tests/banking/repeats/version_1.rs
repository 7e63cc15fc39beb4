//! Repeats on a chain of protocol version 1, which has no statements.

use super::batch_records::write_record;
use super::other_uses::assert_edit_is_refused_after_halt;
use super::*;

/// Starts a chain of protocol version 1 whose blocks are stamped at `age`.
async fn start_version_1(age: u64) -> Fixture {
    let (now_ms, lag_ms) = (get_unix_time_ms(), convert_age_to_ms(age));
    let parameters = Parameters {
        deduplication_window_ms: None,
        ..Parameters::new(now_ms - lag_ms)
    };
    let mock = MockNetwork::start_with_parameters(4, parameters, lag_ms).await;
    Fixture::connect_mock(mock, now_ms)
}

/// Starts a chain on which another machine paid `paid_rows` as `paid_batch_id`.
async fn start_with_unrecorded_payment(paid_rows: &str, paid_batch_id: &str, age: u64) -> Fixture {
    let mut fixture = start_version_1(age).await;
    fixture.options.batch_id = Some(paid_batch_id.into());
    (fixture.pay_text(&format!("{BATCH_HEADER}{paid_rows}"), age)).await;
    fixture.mock.set_lag_ms(0).await;
    fixture.options.batch_id = Some("payroll".into());
    fixture
}

/// Like [`start_with_unrecorded_payment`], after `text` was recorded.
async fn start_with_record(text: &str, paid_rows: &str, paid_batch_id: &str, age: u64) -> Fixture {
    let mut fixture = start_with_unrecorded_payment(paid_rows, paid_batch_id, age).await;
    write_record(&mut fixture, text, age);
    fixture
}

#[tokio::test]
async fn a_recorded_row_is_not_sent_after_version_1_paid_its_edit() {
    let text = format!("{BATCH_HEADER}1,5,EUR\n1,7,EUR");
    for age in [1, 20] {
        let mut fixture = start_with_record(&text, "1,6,EUR\n1,7,EUR", "payroll", age).await;
        fixture.options.previous_date_ms = (age > 1).then(|| fixture.get_date_ms(age));
        let error = fixture.submit_text(&text, 1).await.unwrap_err();
        assert!(error.to_string().contains("--dry-run"), "{error:#}");
        assert!(error.is::<OutcomeOpen>(), "{error:#}");
        assert_eq!(fixture.count_sent_transfers(), 0);
    }
}

#[tokio::test]
async fn the_output_of_a_dry_run_resumes_and_renews_a_batch_of_version_1() {
    let text = format!("{BATCH_HEADER}1,5,EUR\n1,7,EUR");
    for age in [1, 20] {
        let mut fixture = start_with_record(&text, "1,7,EUR", "payroll", age).await;
        let mut output = Vec::new();
        write_rows(&fixture.parse_rows(&text, age), &mut output).unwrap();
        fixture.options.previous_date_ms = (age > 1).then(|| fixture.get_date_ms(age));
        let batch_id = fixture.options.batch_id.take();
        let summary = (fixture.submit_text(str::from_utf8(&output).unwrap(), 1)).await;
        let expected = [(AlreadyFinalized, 1), (Finalized, 1)];
        assert_counts(&summary.unwrap(), &expected, false);
        fixture.options.batch_id = batch_id;
        let summary = fixture.submit_text(&text, 1).await.unwrap();
        assert_counts(&summary, &[(AlreadyFinalized, 2)], false);
    }
}

#[tokio::test]
async fn an_edited_batch_is_refused_if_version_1_decides_its_original_after_a_halt() {
    assert_edit_is_refused_after_halt(start_version_1(1).await, "\n1,7,EUR").await;
}

/// A limit: `journal/bugs/kb239-recorded-batch-skips-the-statement.md`.
#[tokio::test]
#[should_panic = "the original is paid beside its edit"]
async fn a_recorded_batch_is_not_sent_after_version_1_paid_an_edit_of_every_row() {
    let text = format!("{BATCH_HEADER}1,5,EUR");
    let fixture = start_with_record(&text, "1,6,EUR", "payroll", 1).await;
    let result = fixture.submit_text(&text, 1).await;
    assert!(
        !result.is_ok_and(|summary| summary.counts.contains_key(&Finalized)),
        "the original is paid beside its edit"
    );
}

#[tokio::test]
async fn a_recorded_row_is_not_sent_after_it_was_paid_without_a_batch_id() {
    let text = format!("{BATCH_HEADER}1,5,EUR");
    let mut fixture = start_with_record(&text, "1,5,EUR", "", 1).await;
    let error = fixture.submit_text(&text, 1).await.unwrap_err();
    assert!(
        error.to_string().contains("paid without a --batch-id"),
        "{error:#}"
    );
    for (reuses_ids, expected) in [(true, Finalized), (false, AlreadyFinalized)] {
        fixture.options.reuses_ids = reuses_ids;
        let summary = fixture.submit_text(&text, 1).await.unwrap();
        assert_counts(&summary, &[(expected, 1)], false);
    }
}

#[tokio::test]
async fn only_a_file_with_an_unpaid_row_waits_in_a_halt_of_version_1() {
    let (mut fixture, text) = (start_version_1(1).await, format!("{HEADER}A,1,5,EUR"));
    fixture.pay_text(&text, 1).await;
    fixture.mock.set_lag_ms(0).await;
    fixture.mock.set_halted(true);
    fixture.network.set_timeout(Duration::from_secs(3600));
    let result = tokio::time::timeout(Duration::from_secs(60), fixture.submit_text(&text, 1));
    let summary = result.await.unwrap().unwrap();
    assert_counts(&summary, &[(AlreadyFinalized, 1)], false);

    fixture.network.set_timeout(Duration::from_secs(1));
    let result = fixture.submit_text(&format!("{text}\nB,1,7,EUR"), 1).await;
    assert!(result.unwrap_err().is::<OutcomeOpen>());
    assert_eq!(fixture.count_sent_transfers(), 0);
}

/// KB281. An unknown currency fails the same check as a distant expiry does after the switch.
#[tokio::test]
async fn a_row_that_cannot_be_signed_is_open_if_a_validator_holds_it_or_lacks_the_history() {
    let fixture = start_version_1(0).await;
    let mut rows = fixture.parse_rows(&format!("{HEADER}A,1,5,EUR"), 0);
    let mut body = rows[0].unsigned.as_ref().to_body();
    body.currency = "ZZZ".into();
    rows[0].unsigned = body.with_signature(Signature([0; 64])).unwrap();
    for (status, expected) in [
        (TransferStatus::Pending, Pending),
        (TransferStatus::Indeterminate, Indeterminate),
        (TransferStatus::Unknown, Rejected),
    ] {
        (0..4).for_each(|index| (fixture.mock).set_behavior(index, Behavior::FixedStatus(status)));
        let writer = fixture.create_writer();
        let summary = submit_rows(&fixture.network, &rows, &fixture.options, writer).await;
        assert_counts(&summary.unwrap(), &[(expected, 1)], expected != Rejected);
    }
    assert_eq!(fixture.count_sent_transfers(), 0);
}

#[tokio::test]
async fn a_renewal_finds_a_payment_without_a_batch_id_since_the_horizon_of_its_previous_date() {
    let text = format!("{BATCH_HEADER}1,5,EUR\n1,7,EUR");
    for (previous_age, is_refused) in [(80, true), (20, false)] {
        let mut fixture = start_with_unrecorded_payment("1,7,EUR", "", 80).await;
        fixture.options.previous_date_ms = Some(fixture.get_date_ms(previous_age));
        let result = fixture.submit_text(&text, 1).await;
        if is_refused {
            let error = result.unwrap_err().to_string();
            assert!(error.contains("paid without a --batch-id"), "{error}");
            assert_eq!(fixture.count_sent_transfers(), 0);
        } else {
            assert_counts(&result.unwrap(), &[(Finalized, 2)], false);
        }
    }
}

#[tokio::test]
async fn a_lookup_names_the_payment_of_an_equal_row_without_a_batch_id() {
    let text = format!("{BATCH_HEADER}1,7,EUR\n1,7,EUR");
    for (age, unpaid_status) in [(1, Unknown), (80, Expired)] {
        let mut fixture = start_with_unrecorded_payment("1,7,EUR", "", age).await;
        let summary = fixture.look_up_text(&text, age).await;
        assert_counts(&summary, &[(Indeterminate, 1), (unpaid_status, 1)], true);
        assert!(summary.details[0].contains("--batch-id ''"), "{summary}");

        let is_open = unpaid_status == Unknown;
        fixture.options.batch_id = Some(String::new());
        let summary = fixture.look_up_text(&text, age).await;
        assert_counts(&summary, &[(Finalized, 1), (unpaid_status, 1)], is_open);
        fixture.options.batch_id = None;
        let summary = (fixture.look_up_text(&format!("{HEADER}A,1,7,EUR"), age)).await;
        assert_counts(&summary, &[(unpaid_status, 1)], is_open);
    }
}

#[tokio::test]
async fn a_batch_that_version_1_paid_in_part_is_open_without_a_record() {
    let fixture = start_with_unrecorded_payment("1,7,EUR", "payroll", 1).await;
    let text = format!("{BATCH_HEADER}1,5,EUR\n1,7,EUR");
    let error = fixture.submit_text(&text, 1).await.unwrap_err();
    assert!(error.is::<OutcomeOpen>(), "{error:#}");
    assert_eq!(fixture.count_sent_transfers(), 0);
}

#[tokio::test]
async fn a_batch_is_open_while_its_payment_without_a_batch_id_is_unreadable() {
    let text = format!("{BATCH_HEADER}1,5,EUR\n1,7,EUR");
    for (age, is_renewal) in [(20, false), (80, true)] {
        let mut fixture = start_with_unrecorded_payment("1,7,EUR", "", age).await;
        (0..4).for_each(|index| fixture.mock.set_behavior(index, Behavior::UnreadableUses));
        fixture.options.previous_date_ms = is_renewal.then(|| fixture.get_date_ms(age));
        let result = fixture.submit_text(&text, 1).await;
        assert_eq!(fixture.count_sent_transfers(), 0);
        let error = result.unwrap_err();
        assert!(error.is::<OutcomeOpen>(), "{error:#}");
        assert!(format!("{error:#}").contains("line 3"), "{error:#}");

        fixture.options.previous_date_ms = None;
        let summary = fixture.look_up_text(&text, age).await;
        assert_counts(&summary, &[(Indeterminate, 1), (Expired, 1)], true);
    }
}

#[tokio::test]
async fn a_new_batch_is_sent_at_any_chain_age_despite_one_indeterminate_validator() {
    for age in [1, 5, 20, 80, 1200] {
        let fixture = start_with_unrecorded_payment("1,7,EUR", "", age).await;
        let behavior = Behavior::FixedStatus(TransferStatus::Indeterminate);
        fixture.mock.set_behavior(1, behavior);
        let mut rows = fixture.parse_rows(&format!("{BATCH_HEADER}1,5,EUR\n1,6,EUR"), 0);
        // No validator can answer for the windows before a future date.
        let future_date = TimeMs(fixture.now_ms + convert_age_to_ms(20));
        let future_text = format!("date,{BATCH_HEADER}{future_date},1,6,EUR\n");
        let options = InputOptions {
            date_ms: None,
            batch_id: fixture.options.batch_id.clone(),
            ..get_default_options()
        };
        let file =
            TransferFile::parse(future_text.as_bytes(), &fixture.mock.keys.genesis, &options);
        rows[1] = file.unwrap().rows.remove(0);
        let writer = fixture.create_writer();
        let summary = submit_rows(&fixture.network, &rows, &fixture.options, writer).await;
        assert_eq!(summary.unwrap().counts[&NotSent], 1);
        assert!(fixture.count_sent_transfers() > 0);
    }
}

#[tokio::test]
async fn a_due_row_beside_an_expired_one_does_not_wait_for_the_windows_of_a_future_one() {
    let mut fixture = start_with_unrecorded_payment("1,7,EUR", "", 80).await;
    let read_timeout = std::time::Duration::from_secs(100);
    fixture.network.client_config.read_timeout = read_timeout;
    let offset_ms = convert_age_to_ms(20);
    let [expired, due, future] = [
        fixture.now_ms - offset_ms,
        fixture.now_ms,
        fixture.now_ms + offset_ms,
    ]
    .map(TimeMs);
    let text = format!("date,{BATCH_HEADER}{expired},1,4,EUR\n{due},1,5,EUR\n{future},1,6,EUR\n");
    let options = InputOptions {
        date_ms: None,
        batch_id: fixture.options.batch_id.clone(),
        ..get_default_options()
    };
    let file = TransferFile::parse(text.as_bytes(), &fixture.mock.keys.genesis, &options).unwrap();
    let writer = fixture.create_writer();
    let submission = submit_rows(&fixture.network, &file.rows, &fixture.options, writer);
    let result = tokio::time::timeout(read_timeout / 2, submission).await;
    let summary = result.expect("the search waits for read_timeout").unwrap();
    for status in [Expired, Finalized, NotSent] {
        assert_eq!(summary.counts.get(&status), Some(&1), "{summary}");
    }
}
