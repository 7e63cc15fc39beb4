//! Rows that may be paid under another id than their own.

use delmora_banking::error::InvalidInput;
use delmora_banking::range::Range;
use delmora_banking::reconcile::{Comparison, reconcile_range};
use delmora_banking::results::Summary;
use delmora_banking::row_result::RowStatus::{AlreadyFinalized, Cancelled, Finalized, Rejected};
use delmora_banking::submit::cancel_id;
use delmora_client::mock::Behavior;
use delmora_types::api::TransferStatus;
use delmora_types::directory::EncryptionKey;
use delmora_types::governance::Operation;
use delmora_types::make_dated_id;
use uuid::Uuid;

use super::chains::{retry_text, start_capped};
use super::fixture::{Fixture, HEADER, assert_counts};
use super::*;

/// An MD5 digest that reads as a UUIDv7 of the year 7327.
const DIGEST: &str = "99c5e07b4d5d7b1e9f103d2a5b6c7d8e";

fn format_file(reference: impl std::fmt::Display) -> String {
    format!("{HEADER}{reference},1,5,EUR\n")
}

#[track_caller]
fn assert_invalid(result: anyhow::Result<Summary>, expected: &str) {
    let error = result.expect_err("the file is accepted");
    assert!(error.is::<InvalidInput>(), "{error:#}");
    assert!(error.to_string().contains(expected), "{error:#}");
}

/// KB44 and KB890.
#[tokio::test]
async fn a_paid_reference_is_not_paid_again_without_its_currency_or_with_a_comment_marker() {
    for (original, changed) in [("R100", "100"), ("EUR100", "100"), ("INV-1", "#INV-1")] {
        let fixture = Fixture::start_with_payments(&format_file(original), 0).await;
        let result = fixture.submit_text(&format_file(changed), 0).await;
        assert_invalid(result, &format!("changed form of {original:?}"));
        assert_eq!(fixture.count_sent_transfers(), 0);

        let other_amount = format!("{HEADER}{changed},1,6,EUR\n");
        assert_counts(
            fixture.submit_text(&other_amount, 0).await,
            &[(Finalized, 1)],
        );
    }
}

/// KB44.
#[tokio::test]
async fn a_large_converted_file_is_refused_and_a_paid_one_is_repeated() {
    let format_rows = |prefix| {
        let rows = (1..=200).map(|number| format!("{prefix}{number},1,5,EUR\n"));
        format!("{HEADER}{}", String::from_iter(rows))
    };
    let fixture = Fixture::start_with_payments(&format_rows("R"), 0).await;
    assert_invalid(
        fixture.submit_text(&format_rows(""), 0).await,
        "changed form",
    );
    fixture.pay_text(&format_rows(""), 0).await;
    let result = fixture.submit_text(&format_rows(""), 0).await;
    assert_counts(result, &[(AlreadyFinalized, 200)]);
}

/// KB44. No list has all the references from which a tool can derive a given one.
#[tokio::test]
#[should_panic = "the file is accepted"]
async fn a_paid_reference_is_not_paid_again_after_a_transliteration() {
    let id = delmora_client::reference::derive_reference_id("Müller-1");
    let fixture = Fixture::start_with_payments(&format_file(Uuid::from_bytes(id)), 0).await;
    assert_invalid(
        fixture.submit_text(&format_file("Mueller-1"), 0).await,
        "changed form",
    );
}

/// KB637.
#[tokio::test]
async fn a_digest_that_reads_as_a_distant_dated_id_stops_its_file() {
    let (fixture, text) = (Fixture::start().await, format_file(DIGEST) + "B,1,6,EUR\n");
    let advice = format!("Replace it with uuid:{DIGEST}");
    assert_invalid(fixture.submit_text(&text, 0).await, &advice);
    assert_invalid(fixture.cancel_text(&text, 0).await, &advice);
    assert_eq!(fixture.count_sent_transfers(), 0);
    let edited = text.replace(DIGEST, &format!("uuid:{DIGEST}"));
    assert_counts(fixture.submit_text(&edited, 0).await, &[(Finalized, 2)]);
}

/// KB637.
#[tokio::test]
async fn a_digest_that_protocol_version_3_paid_is_not_paid_again() {
    let window_ms = delmora_types::Parameters::DEFAULT_DEDUPLICATION_WINDOW_MS;
    let fixture = Fixture::connect_mock(MockNetwork::start_version_3(4, window_ms, 0).await);
    let text = format_file(DIGEST);
    let body = fixture.parse_rows(&text, 0, None)[0]
        .unsigned
        .as_ref()
        .to_body();
    let keys = &fixture.mock.keys;
    let transfer = body.sign(
        &keys.genesis.get_network_id(),
        &keys.member_keys[0].secret_key,
    );
    fixture.mock.finalize_transfers(&[transfer.unwrap()]).await;
    fixture.mock.switch_to_version_4().await;
    let edited = format_file(format!("uuid:{DIGEST}"));
    assert_invalid(fixture.submit_text(&edited, 0).await, "changed form");
    assert_counts(
        fixture.submit_text(&text, 0).await,
        &[(AlreadyFinalized, 1)],
    );
}

/// Pays `reference` under its dated id of now, as a program or a gateway does.
async fn pay_under_dated_id(fixture: &Fixture, reference: &str) {
    let id = Uuid::from_bytes(make_dated_id(fixture.get_date_ms(0), reference));
    assert_counts(
        fixture.submit_text(&format_file(id), 0).await,
        &[(Finalized, 1)],
    );
}

/// KB515.
#[tokio::test]
async fn a_reference_that_is_paid_under_its_dated_id_is_not_cancelled() {
    let (fixture, text) = (
        Fixture::start().await,
        format_file("INV-1") + "INV-2,1,5,EUR\n",
    );
    pay_under_dated_id(&fixture, "INV-1").await;
    assert_counts(
        fixture.cancel_text(&text, 0).await,
        &[(Rejected, 1), (Cancelled, 1)],
    );
    let query = fixture.build_query(&text, 0, 0);
    let result = cancel_id(&fixture.network, &query, fixture.create_writer()).await;
    assert_counts(result, &[(Rejected, 1)]);
}

/// Returns whether `cancel` reports a reference as cancelled that is paid under the dated id of another date.
async fn is_paid_reference_cancelled(has_history: bool) -> bool {
    let mut fixture = Fixture::start().await;
    pay_under_dated_id(&fixture, "INV-1").await;
    if has_history {
        fixture.network.client_config.read_timeout *= 20;
    } else {
        let behavior = Behavior::MissingHistory(fixture.mock.get_finalized_slot());
        (0..4).for_each(|index| fixture.mock.set_behavior(index, behavior));
    }
    let summary = fixture.cancel_text(&format_file("INV-1"), 1).await.unwrap();
    summary.counts.contains_key(&Cancelled)
}

/// KB515.
#[tokio::test]
async fn a_reference_that_is_paid_under_the_dated_id_of_another_date_is_not_cancelled() {
    assert!(!is_paid_reference_cancelled(true).await);
}

/// KB515. The id depends on a time that only the program and the statement know.
#[tokio::test]
#[should_panic = "the paid reference is cancelled"]
async fn a_paid_reference_is_not_cancelled_while_the_statement_is_unreadable() {
    assert!(
        !is_paid_reference_cancelled(false).await,
        "the paid reference is cancelled"
    );
}

/// KB1063. The other id is paid by a retry or a renewal, or the first validator does not know it.
#[tokio::test]
async fn a_payment_under_another_id_is_found_through_its_chain_and_at_any_validator() {
    for (is_retried, age) in [(true, 0), (false, 50), (false, 0)] {
        let fixture = start_capped(4).await;
        let dated_id = Uuid::from_bytes(make_dated_id(fixture.get_date_ms(age), "INV-9"));
        let text = format_file(dated_id) + "R100,1,5,EUR\n";
        if is_retried {
            fixture.submit_text(&text, 0).await.unwrap();
        }
        fixture.mock.set_cap_enforcement(false).await;
        let summary = retry_text(&fixture, &text, Some(age).filter(|age| *age > 0)).await;
        assert_counts(summary, &[(Finalized, 2)]);
        if !is_retried && age == 0 {
            (fixture.mock).set_behavior(0, Behavior::FixedStatus(TransferStatus::Unknown));
        }
        let result = fixture.cancel_text(&format_file("INV-9"), age).await;
        assert_counts(result, &[(Rejected, 1)]);
        assert_invalid(
            fixture.submit_text(&format_file("100"), 0).await,
            "changed form",
        );
    }
}

/// KB516.
#[tokio::test]
async fn a_row_that_a_gateway_may_have_paid_under_another_id_is_not_missing() {
    let fixture = Fixture::start().await;
    pay_under_dated_id(&fixture, "UETR-1").await;
    let text = format!("{HEADER}UETR-2,1,5,EUR\nUETR-1,1,5,EUR\nUETR-3,1,6,EUR\n");
    let (file, network) = (fixture.parse_file(&text, 0, None), &fixture.network);
    let count_differences = async || {
        let mut output = Vec::new();
        let comparison = Comparison::new(
            &network.get_configuration(),
            &file,
            MemberId(0),
            false,
            &mut output,
        );
        let result = reconcile_range(network, Range::default(), comparison.ok()).await;
        let counts = result.unwrap().comparison.unwrap();
        (counts.missing, counts.extra, counts.different)
    };
    assert_eq!(count_differences().await, (3, 1, 0));

    let operation = Operation::SetDirectoryEntry {
        id: MemberId(0),
        encryption_key: EncryptionKey([9; 32]),
        agent_ids: Vec::new(),
    };
    fixture.mock.execute_change(vec![operation]).await;
    let client = network.start_client().unwrap();
    while !(client.fetch_configuration().await.unwrap()).has_gateway(MemberId(0)) {
        fixture
            .mock
            .wait_for_block(fixture.mock.get_finalized_slot().next())
            .await;
    }
    assert_eq!(count_differences().await, (1, 0, 2));
}

/// KB1074.
#[tokio::test]
async fn a_changed_form_of_a_paid_reference_is_not_cancelled() {
    let fixture = Fixture::start_with_payments(&format_file("R100"), 0).await;
    assert_invalid(
        fixture.cancel_text(&format_file("100"), 0).await,
        "changed form",
    );
    assert_eq!(fixture.count_sent_transfers(), 0);
}
