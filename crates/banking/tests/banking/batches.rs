//! Rule F2: files whose ids derive from `--batch-id`.

use std::time::Duration;

use delmora_banking::error::{InvalidInput, OutcomeOpen};
use delmora_banking::results::Summary;
use delmora_banking::row_result::RowStatus::*;
use delmora_banking::submit::{cancel_id, migrate_member, submit_rows, write_rows};
use delmora_client::mock::Behavior;
use delmora_types::api::TransferStatus;
use delmora_types::{Marker, Slot};
use futures_util::future::join_all;

use super::fixture::*;
use super::*;

/// Returns a file with one row for each amount.
fn format_batch(amounts: &[u64]) -> String {
    BATCH_HEADER.to_owned()
        + &String::from_iter(amounts.iter().map(|amount| format!("1,{amount},EUR\n")))
}

#[track_caller]
fn assert_refused(result: anyhow::Result<Summary>, expected: &str) {
    let error = result.unwrap_err();
    let message = format!("{error:#}");
    assert!(
        error.is::<InvalidInput>() && message.contains(expected),
        "{message}"
    );
    assert!(
        !["new --batch-id", "another --batch-id", "rename"]
            .iter()
            .any(|advice| message.contains(advice)),
        "{message}"
    );
}

/// KB6.
#[tokio::test]
async fn a_batch_can_be_repeated_reordered_and_extended_but_not_edited() {
    let fixture = Fixture::start().await;
    let submit_amounts =
        async |amounts: &[u64]| fixture.submit_text(&format_batch(amounts), 0).await;
    assert_counts(submit_amounts(&[1, 2, 2]).await, &[(Finalized, 3)]);
    assert_counts(submit_amounts(&[2, 1, 2]).await, &[(AlreadyFinalized, 3)]);
    let sent_count = fixture.count_sent_transfers();
    for amounts in [&[1, 2, 3][..], &[4, 5, 6], &[1, 2], &[9], &[1, 2, 3, 4]] {
        assert_refused(submit_amounts(amounts).await, "names a file of 3 rows");
        assert_refused(
            fixture.cancel_text(&format_batch(amounts), 0).await,
            "names a file of 3 rows",
        );
    }
    assert_eq!(fixture.count_sent_transfers(), sent_count);
    assert_counts(
        submit_amounts(&[1, 2, 2, 2]).await,
        &[(Finalized, 1), (AlreadyFinalized, 3)],
    );
    assert_counts(
        submit_amounts(&[2, 7, 2, 1, 2]).await,
        &[(Finalized, 1), (AlreadyFinalized, 4)],
    );
    assert_counts(submit_amounts(&[1, 2, 2]).await, &[(AlreadyFinalized, 3)]);
    assert_refused(
        submit_amounts(&[1, 2, 2, 8]).await,
        "names a file of 4 rows",
    );
    assert_refused(
        submit_amounts(&[1, 2, 2, 2, 8, 9]).await,
        "names a file of 5 rows",
    );
    assert_eq!(fixture.list_paid_amounts().await, [1, 2, 2, 2, 7]);
}

/// KB6. The marker is ten windows old, and its rows were never paid.
#[tokio::test]
async fn an_unpaid_batch_refuses_its_edit_at_any_age_and_can_be_renewed_and_extended() {
    let fixture = Fixture::start().await;
    assert_counts(
        fixture.submit_text(&format_batch(&[1, 2]), 90).await,
        &[(OPEN_EXPIRED, 2)],
    );
    assert_refused(
        fixture.submit_text(&format_batch(&[3, 4]), 0).await,
        "neither equals nor extends",
    );
    assert_refused(
        fixture.renew_text(&format_batch(&[1, 3]), 0, 90).await,
        "neither equals nor extends",
    );
    assert_refused(
        fixture.renew_text(&format_batch(&[3, 1, 2]), 0, 90).await,
        "New rows go after its last row",
    );

    // This follows the error's advice for replacing the row of amount 2.
    let query = fixture.build_query(&format_batch(&[1, 2]), 1, 90);
    assert_counts(
        cancel_id(&fixture.network, &query, fixture.create_writer()).await,
        &[(Cancelled, 1)],
    );
    assert_counts(
        fixture.renew_text(&format_batch(&[2, 1, 3]), 0, 90).await,
        &[(Finalized, 2), (Cancelled, 1)],
    );
    assert_eq!(fixture.list_paid_amounts().await, [1, 3]);
}

/// KB6.
#[tokio::test]
async fn only_one_of_the_files_that_race_under_a_name_is_paid() {
    let fixture = Fixture::start().await;
    let mut paid_amounts = Vec::new();
    for round in 0..2 {
        let files = [1, 2, 3].map(|amount| [&paid_amounts[..], &[10 * round + amount]].concat());
        let texts = files.each_ref().map(|amounts| format_batch(amounts));
        fixture.mock.set_halted(true);
        let resume_chain = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            fixture.mock.set_halted(false);
        };
        let (results, ()) = tokio::join!(
            join_all(texts.iter().map(|text| fixture.submit_text(text, 0))),
            resume_chain
        );
        let winner = results.iter().position(Result::is_ok).unwrap();
        for (_, result) in results
            .into_iter()
            .enumerate()
            .filter(|(index, _)| *index != winner)
        {
            assert_refused(result, "neither equals nor extends");
        }
        paid_amounts = files[winner].clone();
        assert_eq!(fixture.list_paid_amounts().await, paid_amounts);
    }
}

#[tokio::test]
async fn no_row_is_signed_without_the_receipt_of_its_marker() {
    let mut fixture = Fixture::start().await;
    fixture.network.set_timeout(Duration::from_millis(300));
    for behavior in [
        Behavior::Withholding,
        Behavior::FixedStatus(TransferStatus::Finalized),
    ] {
        (0..4).for_each(|index| fixture.mock.set_behavior(index, behavior));
        let error = fixture
            .submit_text(&format_batch(&[1]), 0)
            .await
            .unwrap_err();
        assert!(error.is::<OutcomeOpen>(), "{error:#}");
    }
    let sent =
        Vec::from_iter((0..4).flat_map(|index| fixture.mock.list_submitted_transfers(index)));
    assert!(!sent.is_empty() && sent.iter().all(|transfer| transfer.as_ref().is_marker()));
}

/// A change of these values would let an edited file pass as the first under its name.
#[tokio::test]
async fn the_marker_of_a_file_is_pinned() {
    let fixture = Fixture::start().await;
    fixture
        .submit_text(&format_batch(&[2, 1]), 0)
        .await
        .unwrap();
    let mut markers = Vec::new();
    for slot in 1..=fixture.mock.get_finalized_slot().0 {
        for (transfer, _) in fixture
            .mock
            .wait_for_block(Slot(slot))
            .await
            .iter_outcomes()
        {
            if let Some(Marker::Batch { row_count, digest }) = transfer.get_marker() {
                markers.push(format!(
                    "{} {row_count} {digest}",
                    uuid::Uuid::from_bytes(transfer.get_id())
                ));
            }
        }
    }
    assert_eq!(
        markers[0],
        "de104a04-e40f-8aac-b3cf-808871136a39 2 276a43d09cc71620331ced51e459c9f4b1f27880ca2417bcb5b955fb57d980ec"
    );
}

#[tokio::test]
async fn an_empty_name_is_refused() {
    let fixture = Fixture::start().await;
    let rows = fixture.parse_rows(&format_batch(&[1]), 0, None);
    assert_refused(
        submit_rows(&fixture.network, &rows, Some(" "), fixture.create_writer()).await,
        "an empty --batch-id",
    );
}

#[tokio::test]
async fn a_name_that_version_4_paid_without_a_marker_refuses_an_edit() {
    let fixture = Fixture::start().await;
    let (text, mut output) = (format_batch(&[1, 2]), Vec::new());
    write_rows(&fixture.parse_rows(&text, 0, None), &mut output).unwrap();
    let summary = fixture
        .submit_text(str::from_utf8(&output).unwrap(), 0)
        .await;
    assert_counts(summary, &[(Finalized, 2)]);
    assert_counts(
        fixture.submit_text(&text, 0).await,
        &[(AlreadyFinalized, 2)],
    );
    assert_refused(
        fixture.submit_text(&format_batch(&[1, 3]), 0).await,
        "line 2 is paid",
    );
    assert_eq!(fixture.list_paid_amounts().await, [1, 2]);
}

/// KB6.
#[tokio::test]
#[should_panic = "the edited file is paid"]
async fn a_name_that_was_paid_without_a_marker_refuses_a_file_whose_rows_are_all_edited() {
    let fixture = Fixture::start_with_payments(&format_batch(&[1, 2]), 100).await;
    let result = fixture.submit_text(&format_batch(&[3, 4]), 0).await;
    assert!(result.is_err(), "the edited file is paid");
}

/// KB6.
#[tokio::test]
async fn a_row_that_its_retry_paid_without_a_marker_refuses_its_edit_after_the_switch() {
    let fixture = Fixture::connect_mock(
        MockNetwork::start_version_3(4, convert_age_to_ms(10), convert_age_to_ms(1)).await,
    );
    fixture.mock.set_lag_ms(0).await;
    switch_to_version_4(&fixture).await;
    let id = fixture.parse_rows(&format_batch(&[1]), 0, None)[0]
        .get_key()
        .id;
    let retry_id = uuid::Uuid::from_bytes(delmora_types::derive_retry_id(&id, 1));
    (fixture.pay_text(&format!("{HEADER}{retry_id},1,1,EUR\n"), 0)).await;
    assert_refused(
        fixture.submit_text(&format_batch(&[2]), 0).await,
        "which this file lacks",
    );
}

/// KB614.
#[tokio::test]
async fn a_row_that_is_cancelled_before_the_first_submission_can_be_replaced() {
    let fixture = Fixture::start().await;
    let query = fixture.build_query(&format_batch(&[1, 2]), 1, 0);
    assert_counts(
        cancel_id(&fixture.network, &query, fixture.create_writer()).await,
        &[(Cancelled, 1)],
    );
    assert_counts(
        fixture.submit_text(&format_batch(&[1, 2, 3]), 0).await,
        &[(Finalized, 2), (Cancelled, 1)],
    );
    assert_eq!(fixture.list_paid_amounts().await, [1, 3]);
}

/// Starts a chain of protocol version 3 that paid `amounts` at `age`.
async fn start_version_3(amounts: &[u64], age: u64) -> Fixture {
    let fixture = Fixture::connect_mock(
        MockNetwork::start_version_3(4, convert_age_to_ms(10), convert_age_to_ms(100)).await,
    );
    fixture.pay_text(&format_batch(amounts), age).await;
    fixture.mock.set_lag_ms(0).await;
    fixture
}

async fn switch_to_version_4(fixture: &Fixture) {
    fixture.mock.switch_to_version_4().await;
    fixture
        .network
        .start_client()
        .unwrap()
        .fetch_configuration()
        .await
        .unwrap();
}

#[tokio::test]
async fn version_3_reports_a_paid_batch_and_refuses_one_with_unpaid_rows() {
    let fixture = start_version_3(&[1, 2], 5).await;
    assert_counts(
        fixture.submit_text(&format_batch(&[2, 1]), 5).await,
        &[(AlreadyFinalized, 2)],
    );
    for amounts in [&[1, 2, 3][..], &[3]] {
        let error = fixture
            .submit_text(&format_batch(amounts), 5)
            .await
            .unwrap_err();
        assert!(
            error.is::<OutcomeOpen>() && format!("{error:#}").contains("needs protocol version 4"),
            "{error:#}"
        );
    }
    assert_eq!(fixture.count_sent_transfers(), 0);
}

#[tokio::test]
async fn a_name_that_version_3_paid_is_reported_whole_and_refused_in_part() {
    let fixture = start_version_3(&[1, 2], 80).await;
    switch_to_version_4(&fixture).await;
    for is_migrated in [false, true] {
        if is_migrated {
            migrate_member(&fixture.network, MemberId(0)).await.unwrap();
        }
        assert_counts(
            fixture.submit_text(&format_batch(&[2, 1]), 80).await,
            &[(AlreadyFinalized, 2)],
        );
        assert_counts(
            fixture.submit_text(&format_batch(&[2, 1]), 0).await,
            &[(PaidBeforeDate, 2)],
        );
        assert_refused(
            fixture.submit_text(&format_batch(&[1, 2, 3]), 0).await,
            "line 2 is paid",
        );
        assert_refused(
            fixture.renew_text(&format_batch(&[1, 3]), 0, 80).await,
            "with --dry-run",
        );
        assert_refused(
            fixture.renew_text(&format_batch(&[3, 4]), 0, 80).await,
            "which this file lacks",
        );
    }

    let (text, mut output) = (format_batch(&[1, 2, 3]), Vec::new());
    write_rows(&fixture.parse_rows(&text, 80, None), &mut output).unwrap();
    let summary = fixture
        .renew_text(str::from_utf8(&output).unwrap(), 0, 80)
        .await;
    assert_counts(summary, &[(Finalized, 1), (AlreadyFinalized, 2)]);
    assert_counts(
        fixture.submit_text(&text, 80).await,
        &[(AlreadyFinalized, 3)],
    );
    assert_counts(
        fixture.cancel_text(&format_batch(&[1, 2, 3, 4]), 80).await,
        &[(Finalized, 3), (Cancelled, 1)],
    );
    assert_eq!(fixture.list_paid_amounts().await, [1, 2, 3]);
}

#[tokio::test]
async fn a_file_that_was_paid_without_a_name_is_refused_under_one() {
    let fixture = Fixture::connect_mock(
        MockNetwork::start_version_3(4, convert_age_to_ms(10), convert_age_to_ms(100)).await,
    );
    let (text, mut output) = (format_batch(&[1, 2]), Vec::new());
    let options = InputOptions {
        batch_id: Some(String::new()),
        date_ms: Some(fixture.get_date_ms(80)),
        ..get_default_options()
    };
    let file = TransferFile::parse(text.as_bytes(), &fixture.mock.keys.genesis, &options);
    write_rows(&file.unwrap().rows, &mut output).unwrap();
    fixture.pay_text(str::from_utf8(&output).unwrap(), 80).await;
    fixture.mock.set_lag_ms(0).await;
    switch_to_version_4(&fixture).await;
    assert_refused(
        fixture.renew_text(&text, 0, 80).await,
        "paid without a --batch-id",
    );
    assert_eq!(fixture.list_paid_amounts().await, [1, 2]);
}

#[tokio::test]
async fn an_extension_that_was_paid_without_a_marker_refuses_its_edit() {
    let fixture = Fixture::connect_mock(
        MockNetwork::start_version_3(4, convert_age_to_ms(10), convert_age_to_ms(1)).await,
    );
    fixture.mock.set_lag_ms(0).await;
    switch_to_version_4(&fixture).await;
    assert_counts(
        fixture.submit_text(&format_batch(&[1]), 0).await,
        &[(Finalized, 1)],
    );
    fixture.pay_text(&format_batch(&[1, 2]), 0).await;
    assert_refused(
        fixture.submit_text(&format_batch(&[1, 3]), 0).await,
        "which this file lacks",
    );
    let summary = fixture.submit_text(&format_batch(&[1, 2, 3]), 0).await;
    assert_counts(summary, &[(Finalized, 1), (AlreadyFinalized, 2)]);
}

#[tokio::test]
async fn a_new_name_is_paid_after_the_switch_without_an_explicit_migration() {
    let fixture = start_version_3(&[1], 5).await;
    switch_to_version_4(&fixture).await;
    let options = get_batch_options("february");
    let rows = TransferFile::parse(
        format_batch(&[1]).as_bytes(),
        &fixture.mock.keys.genesis,
        &options,
    )
    .unwrap()
    .rows;
    assert_counts(
        submit_rows(
            &fixture.network,
            &rows,
            Some("february"),
            fixture.create_writer(),
        )
        .await,
        &[(Finalized, 1)],
    );
}

/// KB1061. The switch is nine windows old, and the validators have only the last of them.
#[tokio::test]
async fn a_new_name_needs_no_history_long_after_the_switch() {
    let fixture = Fixture::connect_mock(
        MockNetwork::start_version_3(4, convert_age_to_ms(10), convert_age_to_ms(90)).await,
    );
    fixture.pay_text(&format!("{HEADER}A,1,1,EUR\n"), 90).await;
    switch_to_version_4(&fixture).await;
    fixture.mock.set_lag_ms(convert_age_to_ms(10)).await;
    let first_slot = fixture.mock.get_finalized_slot();
    fixture.mock.set_lag_ms(0).await;
    migrate_member(&fixture.network, MemberId(0)).await.unwrap();
    (0..4)
        .for_each(|index| (fixture.mock).set_behavior(index, Behavior::MissingHistory(first_slot)));
    assert_counts(
        fixture.submit_text(&format_batch(&[2]), 0).await,
        &[(Finalized, 1)],
    );
}

/// KB1062. Only the migration lets the validators answer for these rows.
#[tokio::test]
async fn a_new_name_migrates_a_member_whose_statement_is_too_long_to_search() {
    let mut fixture = Fixture::connect_mock(
        MockNetwork::start_version_3(4, convert_age_to_ms(10), convert_age_to_ms(1)).await,
    );
    fixture.pay_text(&format!("{HEADER}A,1,1,EUR\n"), 0).await;
    fixture.network.client_config.max_history_transfer_count = 0;
    switch_to_version_4(&fixture).await;
    assert_counts(
        fixture.submit_text(&format_batch(&[2]), 0).await,
        &[(Finalized, 1)],
    );
}
