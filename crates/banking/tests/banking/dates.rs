//! Which receipts confirm a row whose reference recurs, or whose expiry has changed.

use delmora_banking::range::Range;
use delmora_banking::reconcile::{Comparison, ComparisonCounts, reconcile_member};
use delmora_banking::results::Summary;
use delmora_banking::row_result::RowStatus::*;
use delmora_banking::status::look_up_rows;
use delmora_banking::submit::submit_rows;
use delmora_banking::time::TimeMs;
use delmora_client::{Error, Resolution, compute_dated_deadline_ms, sign_transfer};
use delmora_types::{Slot, TransferBody};

use super::fixture::*;
use super::*;

const SWEEP: &str = "id,creditor_member,amount,currency\nSWEEP,1,5,EUR\n";
const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;

fn parse_file(
    fixture: &Fixture,
    text: &str,
    date_ms: Option<u64>,
    previous_date_ms: Option<u64>,
) -> TransferFile {
    let options = InputOptions {
        date_ms,
        previous_date_ms,
        ..get_default_options()
    };
    TransferFile::parse(text.as_bytes(), &fixture.mock.keys.genesis, &options).unwrap()
}

async fn submit_text(
    fixture: &Fixture,
    text: &str,
    date_ms: u64,
    previous_date_ms: Option<u64>,
) -> anyhow::Result<Summary> {
    let rows = parse_file(fixture, text, Some(date_ms), previous_date_ms).rows;
    submit_rows(&fixture.network, &rows, None, fixture.create_writer()).await
}

fn build_sweep_body(fixture: &Fixture, date_ms: u64) -> TransferBody {
    let rows = parse_file(fixture, SWEEP, Some(date_ms), None).rows;
    rows[0].unsigned.as_ref().to_body()
}

fn format_expiry_file(reference: &str, expires_at_ms: impl std::fmt::Display) -> String {
    format!(
        "id,creditor_member,expires_at_ms,amount,currency\n{reference},1,{expires_at_ms},5,EUR\n"
    )
}

async fn compare_file(
    fixture: &Fixture,
    file: &TransferFile,
    has_unique_ids: bool,
) -> ComparisonCounts {
    let (configuration, mut output) = (fixture.network.get_configuration(), Vec::new());
    let mut comparison =
        Comparison::new(&configuration, file, MemberId(0), false, &mut output).unwrap();
    comparison.has_unique_ids = has_unique_ids;
    let range = Range {
        from_slot: Some(Slot(1)),
        ..Range::default()
    };
    let result = reconcile_member(&fixture.network, MemberId(0), range, Some(comparison)).await;
    result.unwrap().comparison.unwrap()
}

/// KB611.
#[tokio::test]
async fn a_renewal_does_not_confirm_a_row_of_its_new_date() {
    let fixture = Fixture::start().await;
    let today_ms = fixture.get_date_ms(0) - HOUR_MS;
    let old_ms = today_ms - 4 * DAY_MS;
    assert_counts(
        submit_text(&fixture, SWEEP, today_ms - DAY_MS, None).await,
        &[(Finalized, 1)],
    );
    let text = format!(
        "id,date,creditor_member,amount,currency\nINV-1,{},1,7,EUR\nSWEEP,{},1,5,EUR\n",
        TimeMs(old_ms),
        TimeMs(today_ms)
    );
    assert_counts(
        submit_text(&fixture, &text, today_ms, Some(old_ms)).await,
        &[(Finalized, 1), (PaidBeforeDate, 1)],
    );
}

/// KB10.
#[tokio::test]
async fn a_payment_of_a_later_date_confirms_neither_an_earlier_row_nor_its_renewal() {
    let mut fixture = Fixture::start().await;
    let today_ms = fixture.get_date_ms(0) - HOUR_MS;
    let old_ms = today_ms - DAY_MS;
    assert_counts(
        submit_text(&fixture, SWEEP, today_ms, None).await,
        &[(Finalized, 1)],
    );
    for (date_ms, previous_date_ms) in [(old_ms, None), (today_ms, Some(old_ms))] {
        let summary = submit_text(&fixture, SWEEP, date_ms, previous_date_ms).await;
        let summary = assert_counts(summary, &[(Indeterminate, 1)]);
        for expected in ["If that was this row", "If it was another payment"] {
            assert!(summary.details[0].contains(expected), "{summary}");
        }
    }
    let file = parse_file(&fixture, SWEEP, Some(old_ms), None);
    assert_eq!(compare_file(&fixture, &file, false).await.different, 1);

    // A renewal of release 0.5.0 has the same bytes.
    fixture.network.client_config.has_unique_ids = true;
    let summary = submit_text(&fixture, SWEEP, today_ms, Some(old_ms)).await;
    assert_counts(summary, &[(AlreadyFinalized, 1)]);
    assert_eq!(compare_file(&fixture, &file, true).await.matched, 1);
}

/// KB10.
#[tokio::test]
async fn a_renewal_confirms_its_own_row_and_no_row_of_its_new_date() {
    let fixture = Fixture::start().await;
    let today_ms = fixture.get_date_ms(0) - HOUR_MS;
    let old_ms = today_ms - 4 * DAY_MS;
    assert_counts(
        submit_text(&fixture, SWEEP, today_ms, Some(old_ms)).await,
        &[(Finalized, 1)],
    );
    for (date_ms, expected) in [
        (old_ms, AlreadyFinalized),
        (old_ms - DAY_MS, Indeterminate),
        (today_ms, Indeterminate),
    ] {
        assert_counts(
            submit_text(&fixture, SWEEP, date_ms, None).await,
            &[(expected, 1)],
        );
    }
}

/// KB509.
#[tokio::test]
async fn a_late_payment_of_yesterday_does_not_finalize_a_plain_submission_of_today() {
    let fixture = Fixture::start().await;
    let (client, today_ms) = (
        fixture.network.start_client().unwrap(),
        fixture.get_date_ms(0) - HOUR_MS,
    );
    let submit_date = async |date_ms| {
        let rows = parse_file(&fixture, SWEEP, Some(date_ms), None).rows;
        let secret_key = &fixture.network.member_keys[0].secret_key;
        (client.submit_body(&rows[0].unsigned.as_ref().to_body(), secret_key)).await
    };
    let result = submit_date(today_ms - DAY_MS).await;
    assert!(matches!(result, Ok(Resolution::Finalized(_))), "{result:?}");
    let result = submit_date(today_ms).await;
    assert!(
        matches!(result, Err(Error::Indeterminate { .. })),
        "{result:?}"
    );
}

/// KB510. The second expiry is the deadline of the previous day.
#[tokio::test]
async fn a_paid_row_whose_expiry_is_removed_or_raised_is_not_reported_unpaid() {
    let fixture = Fixture::start().await;
    let today_ms = fixture.get_date_ms(0) - HOUR_MS;
    let parameters = fixture.mock.keys.genesis.get_parameters();
    let earlier_deadline_ms = compute_dated_deadline_ms(today_ms - DAY_MS, parameters);
    for (reference, expiry_ms) in [("A", today_ms + 2 * HOUR_MS), ("B", earlier_deadline_ms)] {
        for (expiry, expected) in [
            (expiry_ms.to_string(), Finalized),
            (expiry_ms.to_string(), AlreadyFinalized),
            (String::new(), Indeterminate),
            ((expiry_ms + 60_000).to_string(), Indeterminate),
        ] {
            let text = format_expiry_file(reference, expiry);
            assert_counts(
                submit_text(&fixture, &text, today_ms, None).await,
                &[(expected, 1)],
            );
        }
    }
}

/// KB510. Release 0.5.0 signed such an expiry unchanged.
#[tokio::test]
#[should_panic = "the paid row is reported unpaid"]
async fn a_row_that_release_0_5_0_paid_until_an_earlier_deadline_is_not_reported_unpaid() {
    let fixture = Fixture::start().await;
    let today_ms = fixture.get_date_ms(0) - HOUR_MS;
    let genesis = &fixture.mock.keys.genesis;
    let body = TransferBody {
        expires_at_ms: compute_dated_deadline_ms(today_ms - DAY_MS, genesis.get_parameters()),
        ..build_sweep_body(&fixture, today_ms)
    };
    let secret_key = &fixture.network.member_keys[0].secret_key;
    let transfer = sign_transfer(body, genesis, secret_key).unwrap();
    fixture.mock.finalize_transfers(&[transfer]).await;
    let summary = submit_text(&fixture, SWEEP, today_ms, None).await.unwrap();
    assert_eq!(
        summary.counts.get(&PaidBeforeDate),
        None,
        "the paid row is reported unpaid"
    );
}

/// KB10. The dates are one step of a renewal's deadline apart.
#[tokio::test]
#[should_panic = "another date's payment confirms the row"]
async fn a_payment_that_is_dated_a_renewal_step_later_confirms_no_earlier_row() {
    let fixture = Fixture::start().await;
    let date_ms = fixture.get_date_ms(0) - HOUR_MS;
    assert_counts(
        submit_text(&fixture, SWEEP, date_ms + 9_973, None).await,
        &[(Finalized, 1)],
    );
    let summary = submit_text(&fixture, SWEEP, date_ms, None).await.unwrap();
    assert_eq!(
        summary.counts.get(&AlreadyFinalized),
        None,
        "another date's payment confirms the row"
    );
}

/// KB10.
#[tokio::test]
#[should_panic = "two payments share a receipt"]
async fn plain_submissions_that_are_dated_a_minute_apart_do_not_share_a_receipt() {
    let fixture = Fixture::start().await;
    let client = fixture.network.start_client().unwrap();
    let (date_ms, secret_key) = (
        fixture.get_date_ms(0) - HOUR_MS,
        &fixture.network.member_keys[0].secret_key,
    );
    let bodies = [date_ms, date_ms + 60_000].map(|date_ms| build_sweep_body(&fixture, date_ms));
    let result = client.submit_body(&bodies[0], secret_key).await;
    assert!(matches!(result, Ok(Resolution::Finalized(_))), "{result:?}");
    let result = client.submit_body(&bodies[1], secret_key).await;
    assert!(
        !matches!(result, Ok(Resolution::Finalized(_))),
        "two payments share a receipt"
    );
}

/// KB613.
#[tokio::test]
async fn an_expiry_beyond_the_window_is_refused_and_does_not_make_a_paid_row_unpaid() {
    let fixture = Fixture::start().await;
    let date_ms = fixture.get_date_ms(0);
    let text = format_expiry_file("A", date_ms + 7 * DAY_MS);
    let options = InputOptions {
        is_submission: true,
        ..get_default_options()
    };
    let error = TransferFile::parse(text.as_bytes(), &fixture.mock.keys.genesis, &options);
    assert!(
        error
            .unwrap_err()
            .to_string()
            .contains("line 2: expires_at_ms")
    );

    // Release 0.5.0 paid it under the deadline of its date.
    assert_counts(
        submit_text(&fixture, &text, date_ms, None).await,
        &[(Finalized, 1)],
    );
    for (date_ms, expected) in [(Some(date_ms), Finalized), (None, Indeterminate)] {
        let file = parse_file(&fixture, &text, date_ms, None);
        let summary = look_up_rows(&fixture.network, &file.rows, fixture.create_writer()).await;
        assert_counts(summary, &[(expected, 1)]);
        let counts = compare_file(&fixture, &file, false).await;
        assert_eq!((counts.missing, counts.extra), (0, 0));
    }
}

#[tokio::test]
async fn an_expiry_at_the_deadline_of_yesterday_matches_its_own_payment_and_not_that_of_yesterday()
{
    let fixture = Fixture::start().await;
    let today_ms = fixture.get_date_ms(0) - HOUR_MS;
    let expiry_ms = compute_dated_deadline_ms(
        today_ms - DAY_MS,
        fixture.mock.keys.genesis.get_parameters(),
    );
    let text = format_expiry_file("A", expiry_ms);
    assert_counts(
        submit_text(&fixture, &text, today_ms, None).await,
        &[(Finalized, 1)],
    );
    let rows = parse_file(&fixture, &text, None, None).rows;
    assert_counts(
        look_up_rows(&fixture.network, &rows, fixture.create_writer()).await,
        &[(Finalized, 1)],
    );

    assert_counts(
        submit_text(&fixture, SWEEP, today_ms - DAY_MS, None).await,
        &[(Finalized, 1)],
    );
    let text = format_expiry_file("SWEEP", expiry_ms);
    assert_counts(
        submit_text(&fixture, &text, today_ms, None).await,
        &[(Indeterminate, 1)],
    );
}

/// KB10.
#[tokio::test]
async fn two_dates_that_are_renewed_to_one_expiry_do_not_share_a_receipt() {
    let fixture = Fixture::start().await;
    let (client, secret_key) = (
        fixture.network.start_client().unwrap(),
        &fixture.network.member_keys[0].secret_key,
    );
    let now_ms = fixture.get_date_ms(0);
    let bodies = [4, 5].map(|day_count| {
        let rows = parse_file(&fixture, SWEEP, Some(now_ms - day_count * DAY_MS), None).rows;
        rows[0].unsigned.as_ref().to_body()
    });
    let renewals = client
        .renew_transfers(&bodies, now_ms + HOUR_MS, |_| secret_key)
        .await;
    let get_transfer = |renewal| match renewal {
        delmora_client::Renewal::Signed(transfer) => transfer,
        other => panic!("{other:?}"),
    };
    let mut transfers = Vec::from_iter(renewals.unwrap().into_iter().map(get_transfer));
    transfers.sort_by_key(|transfer| transfer.as_ref().get_expires_at_ms());
    let result = client.submit_transfer(transfers.remove(0)).await;
    assert!(matches!(result, Ok(Resolution::Finalized(_))), "{result:?}");
    let result = client.submit_transfer(transfers.remove(0)).await;
    assert!(
        matches!(result, Err(Error::Indeterminate { .. })),
        "{result:?}"
    );
}
