//! Repeats, renewals and cancellations of files with ids (I1 to I5).

use std::time::Duration;

use delmora_banking::range::Range;
use delmora_banking::reconcile::{Comparison, ComparisonCounts, reconcile_member, reconcile_range};
use delmora_banking::row_result::RowStatus::*;
use delmora_banking::status::{look_up_id, look_up_rows, read_lookup_rows};
use delmora_banking::submit::{cancel_id, submit_rows, write_rows};
use delmora_banking::time::TimeMs;
use delmora_banking::verify::{confirm_receipts, verify_receipts};
use delmora_client::make_dated_id;
use delmora_client::mock::Behavior;
use delmora_types::Slot;
use delmora_types::api::TransferStatus;
use uuid::Uuid;

use super::fixture::*;
use super::*;

const RENT: &str = "id,creditor_member,amount,currency\nRENT,1,5,EUR\n";
const RENT_AND_FEE: &str = "id,creditor_member,amount,currency\nRENT,1,5,EUR\nFEE,2,7,EUR\n";

fn format_dated_file(fixture: &Fixture, age: u64) -> String {
    let id = Uuid::from_bytes(make_dated_id(fixture.get_date_ms(age), "RENT"));
    format!("{HEADER}{id},1,5,EUR\n")
}

/// KB5. The chain is 5,100 windows old, and only the last row was paid.
#[tokio::test]
async fn a_paid_id_is_not_paid_again_under_a_new_date_at_any_age() {
    let fixture = Fixture::start_with_payments(RENT, 51_000).await;
    let text = format!("{HEADER}A,1,1,EUR\nRENT,1,5,EUR\n");
    let summary = assert_counts(
        fixture.submit_text(&text, 0).await,
        &[(Finalized, 1), (PaidBeforeDate, 1)],
    );
    assert!(
        !summary.has_open_rows() && summary.details[0].contains("under an earlier date"),
        "{summary}"
    );
    assert_counts(
        fixture.renew_text(RENT, 0, 20).await,
        &[(PaidBeforeDate, 1)],
    );
    assert_counts(
        fixture.submit_text(&RENT.replace('5', "6"), 0).await,
        &[(Conflict, 1)],
    );
    assert_counts(
        fixture.submit_text(RENT, 51_000).await,
        &[(AlreadyFinalized, 1)],
    );
    assert_counts(
        fixture.renew_text(RENT, 0, 51_000).await,
        &[(AlreadyFinalized, 1)],
    );
    assert_eq!(fixture.list_paid_amounts().await, [1, 5]);
}

#[tokio::test]
async fn the_requests_of_a_file_do_not_depend_on_the_age_of_the_chain() {
    const ROW_COUNT: usize = 500;
    let text = HEADER.to_owned()
        + &String::from_iter((0..ROW_COUNT).map(|index| format!("R{index},1,5,EUR\n")));
    for age in [100, 51_000] {
        let mut fixture = Fixture::start_with_payments("", age).await;
        fixture.network.client_config.endpoints.truncate(1);
        assert_counts(
            fixture.submit_text(&text, 0).await,
            &[(Finalized, ROW_COUNT as u64)],
        );
        let looked_up_count = fixture.mock.count_looked_up_keys(0);
        assert!(looked_up_count <= ROW_COUNT, "{looked_up_count}");
        assert_counts(
            fixture.submit_text(&text, 0).await,
            &[(AlreadyFinalized, ROW_COUNT as u64)],
        );
        // A paid row takes one lookup of its status, and one of its receipt.
        let repeat_count = fixture.mock.count_looked_up_keys(0) - looked_up_count;
        assert!(repeat_count <= 2 * ROW_COUNT, "{repeat_count}");
        assert_eq!(fixture.count_sent_transfers(), ROW_COUNT);
    }
}

#[tokio::test]
async fn a_renewal_pays_only_the_unpaid_rows_and_confirms_them_under_the_first_date() {
    let fixture = Fixture::start_with_payments(RENT, 50).await;
    let summary = assert_counts(
        fixture.submit_text(RENT_AND_FEE, 50).await,
        &[(AlreadyFinalized, 1), (OPEN_EXPIRED, 1)],
    );
    assert!(summary.has_open_rows());
    for advice in [
        "--previous-date",
        "`delmora transfer cancel` before paying in another way",
    ] {
        assert!(summary.details[0].contains(advice), "{summary}");
    }
    assert_counts(
        fixture.renew_text(RENT_AND_FEE, 20, 50).await,
        &[(AlreadyFinalized, 1), (OPEN_EXPIRED, 1)],
    );
    assert_counts(
        fixture.renew_text(RENT_AND_FEE, 1, 50).await,
        &[(AlreadyFinalized, 1), (Finalized, 1)],
    );
    assert_counts(
        fixture.renew_text(RENT_AND_FEE, 0, 50).await,
        &[(AlreadyFinalized, 2)],
    );
    assert_counts(
        fixture.look_up_text(RENT_AND_FEE, 50).await,
        &[(Finalized, 2)],
    );
    assert_eq!(fixture.list_paid_amounts().await, [5, 7]);
}

/// KB10.
#[tokio::test]
async fn a_receipt_confirms_no_row_of_an_earlier_or_a_later_date() {
    let fixture = Fixture::start_with_payments(RENT, 30).await;
    assert_counts(
        fixture.renew_text(RENT, 30, 60).await,
        &[(Indeterminate, 1)],
    );
    for summary in [
        fixture.submit_text(RENT, 0).await,
        fixture.look_up_text(RENT, 0).await,
    ] {
        assert_eq!(
            assert_counts(summary, &[(PaidBeforeDate, 1)]).count_unfinalized(),
            1
        );
    }
    assert_eq!(fixture.list_paid_amounts().await, [5]);
}

#[tokio::test]
async fn a_file_that_was_paid_after_the_next_date_does_not_confirm_the_next_file() {
    let fixture = Fixture::start().await;
    // Ages 5 and 2 are 21.6 hours apart, so the receipt also fits a row whose stated expiry was removed.
    assert_counts(fixture.submit_text(RENT, 5).await, &[(Finalized, 1)]);
    assert_counts(fixture.submit_text(RENT, 2).await, &[(Indeterminate, 1)]);
    assert_counts(fixture.look_up_text(RENT, 2).await, &[(Indeterminate, 1)]);
    assert_counts(fixture.renew_text(RENT, 1, 2).await, &[(Indeterminate, 1)]);
    assert_counts(
        fixture.renew_text(RENT, 1, 5).await,
        &[(AlreadyFinalized, 1)],
    );
}

/// KB45. The reused id is in none of the samples of a large file, and the first validator hides it.
#[tokio::test(flavor = "multi_thread")]
async fn a_reused_id_with_other_content_stops_its_file() {
    let fixture = Fixture::start_with_payments(RENT_AND_FEE, 5).await;
    (fixture.mock).set_behavior(0, Behavior::FixedStatus(TransferStatus::Unknown));
    let new_rows = String::from_iter((0..1500).map(|index| format!("R{index},1,1,EUR\n")));
    let text = format!("{HEADER}FEE,2,7,EUR\n{new_rows}RENT,1,6,EUR\n");
    let summary = assert_counts(
        fixture.submit_text(&text, 5).await,
        &[(AlreadyFinalized, 1), (Conflict, 1), (NotSent, 1500)],
    );
    assert!(summary.details[1].contains("line 1503"), "{summary}");
    assert_eq!(fixture.count_sent_transfers(), 0);
    assert_counts(
        fixture
            .submit_text(&text.replace("RENT", "RENT-2"), 5)
            .await,
        &[(AlreadyFinalized, 1), (Finalized, 1501)],
    );
}

/// KB47. Validator 3 holds a renewal that it forwards only later.
#[tokio::test]
async fn an_expired_row_stays_open_until_it_is_renewed_or_cancelled() {
    let mut fixture = Fixture::start().await;
    fixture.mock.set_behavior(3, Behavior::Withholding);
    fixture.network.client_config.endpoints = fixture.mock.endpoints[3..].to_vec();
    fixture.network.client_config.submit_timeout = Duration::from_millis(300);
    assert_counts(fixture.renew_text(RENT, 0, 50).await, &[(Pending, 1)]);
    let renewal = fixture.mock.list_submitted_transfers(3).remove(0);

    fixture.network = connect_network(&fixture.mock);
    fixture.network.client_config.endpoints.truncate(3);
    assert!(
        assert_counts(fixture.look_up_text(RENT, 50).await, &[(OPEN_EXPIRED, 1)]).has_open_rows()
    );
    assert!(!assert_counts(fixture.cancel_text(RENT, 50).await, &[(Cancelled, 1)]).has_open_rows());
    fixture.mock.finalize_transfers(&[renewal]).await;
    assert_counts(fixture.renew_text(RENT, 0, 50).await, &[(Cancelled, 1)]);
    assert!(fixture.list_paid_amounts().await.is_empty());
}

#[tokio::test]
async fn a_cancellation_reports_the_paid_rows_and_saves_receipts_that_verify() {
    let mut fixture = Fixture::start_with_payments(RENT, 5).await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("receipts.jsonl");
    fixture.paths.receipts = Some(path.clone());
    for _ in 0..2 {
        let summary = assert_counts(
            fixture.cancel_text(RENT_AND_FEE, 5).await,
            &[(Finalized, 1), (Cancelled, 1)],
        );
        assert_eq!(
            (summary.count_uncancelled(), summary.has_open_rows()),
            (1, false)
        );
        assert!(
            summary.details.len() == 1 && summary.details[0].contains("RENT"),
            "{summary}"
        );
    }
    assert_counts(
        fixture.submit_text(RENT_AND_FEE, 5).await,
        &[(AlreadyFinalized, 1), (Cancelled, 1)],
    );
    let (network, query) = (&fixture.network, fixture.build_query(RENT, 0, 5));
    for summary in [
        cancel_id(network, &query, fixture.create_writer()).await,
        look_up_id(network, &query, fixture.create_writer()).await,
    ] {
        assert!(
            assert_counts(summary, &[(Finalized, 1)]).details[0].contains("EUR 5.00 to member 1")
        );
    }

    let mut listing = Vec::new();
    let report = verify_receipts(
        &create_verifier(&fixture.mock.keys.genesis),
        &path,
        Some(&mut listing),
    )
    .unwrap();
    assert_eq!(
        (
            report.transfer_count,
            report.marker_count,
            report.repeat_count
        ),
        (1, 1, 0)
    );
    assert_eq!(
        (
            report.totals.to_string(),
            listing.split(|byte| *byte == b'\n').count()
        ),
        ("EUR 5.00".into(), 3)
    );
    assert_eq!(
        confirm_receipts(network, &path, None).await.unwrap(),
        report
    );
    let rows =
        read_lookup_rows(&path, &network.get_configuration(), &get_default_options()).unwrap();
    assert_counts(
        look_up_rows(network, &rows, fixture.create_writer()).await,
        &[(Finalized, 1), (Cancelled, 1)],
    );
}

#[tokio::test]
async fn markers_are_in_no_total() {
    let fixture = Fixture::start().await;
    assert_counts(fixture.cancel_text(RENT, 0).await, &[(Cancelled, 1)]);
    assert_counts(
        fixture
            .submit_text(&format!("{BATCH_HEADER}1,7,EUR\n"), 0)
            .await,
        &[(Finalized, 1)],
    );
    for result in [
        reconcile_range(&fixture.network, Range::default(), None)
            .await
            .unwrap(),
        reconcile_member(&fixture.network, MemberId(0), Range::default(), None)
            .await
            .unwrap(),
    ] {
        assert_eq!(
            (result.coverage.applied_count, result.coverage.skipped_count),
            (1, 0)
        );
        assert_eq!(
            result.positions.describe_gross_totals(),
            ["gross EUR 7.00 in 1 transfers"]
        );
    }
}

#[tokio::test]
async fn an_ended_dated_id_is_final_and_its_renewal_is_paid_once_under_the_derived_id() {
    let fixture = Fixture::start().await;
    let text = format_dated_file(&fixture, 50);
    for summary in [
        fixture.submit_text(&text, 50).await,
        fixture.submit_text(&text, 0).await,
        fixture.look_up_text(&text, 50).await,
    ] {
        assert!(!assert_counts(summary, &[(Expired { is_final: true }, 1)]).has_open_rows());
    }
    assert_counts(fixture.renew_text(&text, 1, 50).await, &[(Finalized, 1)]);
    assert_counts(
        fixture.renew_text(&text, 0, 50).await,
        &[(AlreadyFinalized, 1)],
    );
    let summary = assert_counts(fixture.look_up_text(&text, 50).await, &[(Finalized, 1)]);
    assert!(summary.details[0].contains("by its renewal"), "{summary}");
    assert_counts(fixture.cancel_text(&text, 50).await, &[(Finalized, 1)]);

    let text = format_dated_file(&fixture, 40);
    assert_counts(fixture.cancel_text(&text, 40).await, &[(Cancelled, 1)]);
    assert_counts(fixture.renew_text(&text, 0, 40).await, &[(Cancelled, 1)]);
    assert_eq!(fixture.list_paid_amounts().await, [5]);
}

#[tokio::test]
async fn a_comparison_matches_a_renewal_but_no_payment_before_the_date() {
    let fixture = Fixture::start_with_payments(RENT, 60).await;
    let text = format_dated_file(&fixture, 50) + "FEE,2,7,EUR\n";
    assert_counts(fixture.renew_text(&text, 0, 50).await, &[(Finalized, 2)]);
    let (file, mut output) = (
        fixture.parse_file(&(text + "RENT,1,5,EUR\n"), 50, None),
        Vec::new(),
    );
    let comparison = Comparison::new(
        &fixture.network.get_configuration(),
        &file,
        MemberId(0),
        false,
        &mut output,
    )
    .unwrap();
    let range = Range {
        from_slot: Some(Slot(1)),
        ..Range::default()
    };
    let result = reconcile_member(&fixture.network, MemberId(0), range, Some(comparison))
        .await
        .unwrap();
    let expected = ComparisonCounts {
        matched: 2,
        missing: 1,
        extra: 1,
        different: 0,
    };
    assert_eq!(result.comparison, Some(expected));
}

#[tokio::test]
async fn a_row_beyond_the_quota_is_open_and_can_be_cancelled() {
    let fixture = Fixture::start().await;
    fixture.mock.set_id_quota(MemberId(0), 8).await;
    let text =
        HEADER.to_owned() + &String::from_iter((0..7).map(|index| format!("R{index},1,5,EUR\n")));
    assert_counts(fixture.submit_text(&text, 0).await, &[(Finalized, 7)]);
    assert!(assert_counts(fixture.submit_text(RENT, 0).await, &[(OverQuota, 1)]).has_open_rows());
    assert_counts(
        fixture
            .submit_text(&format_dated_file(&fixture, 0), 0)
            .await,
        &[(Finalized, 1)],
    );
    // The dated id derives from `RENT`, so only the UUID of that reference names the open row alone (KB515).
    assert_counts(fixture.cancel_text(RENT, 0).await, &[(Rejected, 1)]);
    let id = uuid::Uuid::from_bytes(fixture.parse_rows(RENT, 0, None)[0].get_key().id);
    let text = RENT.replace("RENT", &id.to_string());
    assert_counts(fixture.cancel_text(&text, 0).await, &[(Cancelled, 1)]);
}

#[tokio::test]
async fn a_status_without_a_proof_is_open() {
    let mut fixture = Fixture::start().await;
    fixture.network.set_timeout(Duration::from_millis(300));
    for behavior in [
        Behavior::FixedStatus(TransferStatus::Expired),
        Behavior::FixedStatus(TransferStatus::Finalized),
        Behavior::FixedStatus(TransferStatus::Cancelled),
        Behavior::FixedStatus(TransferStatus::Rejected),
        Behavior::FixedStatus(TransferStatus::Indeterminate),
        Behavior::ShortAbsences,
    ] {
        (0..4).for_each(|index| fixture.mock.set_behavior(index, behavior));
        for text in [RENT, &format_dated_file(&fixture, 50)] {
            let results = [
                fixture.submit_text(text, 50).await,
                fixture.look_up_text(text, 50).await,
            ];
            for summary in results.into_iter().flatten() {
                assert!(summary.has_open_rows(), "{behavior:?}: {summary}");
            }
        }
    }
}

#[tokio::test]
async fn a_row_is_not_sent_before_its_date() {
    let fixture = Fixture::start().await;
    let text = "id,creditor_member,amount,currency,date\nA,1,5,EUR,2999-01-01\n";
    let options = InputOptions {
        date_ms: None,
        ..get_default_options()
    };
    let rows = TransferFile::parse(text.as_bytes(), &fixture.mock.keys.genesis, &options)
        .unwrap()
        .rows;
    let summary = submit_rows(
        &fixture.network,
        &rows,
        Some("future"),
        fixture.create_writer(),
    )
    .await;
    assert!(assert_counts(summary, &[(NotSent, 1)]).has_open_rows());
    assert_eq!(fixture.count_sent_transfers(), 0);
}

#[tokio::test]
async fn previous_date_renews_the_output_of_a_dry_run() {
    let (fixture, mut output) = (Fixture::start().await, Vec::new());
    write_rows(&fixture.parse_rows(RENT, 50, None), &mut output).unwrap();
    assert_counts(
        fixture
            .renew_text(str::from_utf8(&output).unwrap(), 0, 50)
            .await,
        &[(Finalized, 1)],
    );
    assert_counts(fixture.look_up_text(RENT, 50).await, &[(Finalized, 1)]);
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
        (
            "2027-01-11",
            Some("2027-01-07"),
            "no row has --previous-date",
        ),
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

#[test]
fn previous_date_leaves_the_rows_of_other_dates_unchanged() {
    let [old_ms, other_ms, new_ms] = ["2027-01-06", "2027-01-07", "2027-01-11"]
        .map(|text| Some(text.parse::<TimeMs>().unwrap().0));
    let options = InputOptions {
        date_ms: new_ms,
        previous_date_ms: old_ms,
        ..get_default_options()
    };
    let text =
        b"id,date,creditor_member,amount,currency\nA,2027-01-06,1,5,EUR\nB,2027-01-07,1,5,EUR";
    let rows = TransferFile::parse(text, &crate::files::GENESIS, &options)
        .unwrap()
        .rows;
    let dates_ms = Vec::from_iter(rows.iter().map(|row| (row.date_ms, row.previous_date_ms)));
    assert_eq!(dates_ms, [(new_ms, old_ms), (other_ms, None)]);
}
