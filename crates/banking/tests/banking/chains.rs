//! The ids of one payment: its renewal, its retries, and what validators state about them without a proof.

use std::time::Duration;

use delmora_banking::results::Summary;
use delmora_banking::row_result::RowStatus::*;
use delmora_banking::submit::{retry_rows, submit_rows, write_rows};
use delmora_client::mock::Behavior;
use delmora_client::{Error, Resolution, make_dated_id};
use delmora_types::api::TransferStatus;
use delmora_types::{
    Marker, Transfer, TransferBody, TransferKey, derive_renewal_id, derive_retry_id,
};
use uuid::Uuid;

use super::fixture::*;
use super::*;

const RENT: &str = "id,creditor_member,amount,currency\nRENT,1,5,EUR\n";
const ENDED: delmora_banking::row_result::RowStatus = Expired { is_final: true };

/// Starts a chain that refuses every payment until [`MockNetwork::set_cap_enforcement`].
pub async fn start_capped(validator_count: usize) -> Fixture {
    let mock = MockNetwork::start_with_cap(validator_count, 0, convert_age_to_ms(100)).await;
    mock.set_lag_ms(0).await;
    Fixture::connect_mock(mock)
}

fn format_file(id: [u8; 16]) -> String {
    format!("{HEADER}{},1,5,EUR\n", Uuid::from_bytes(id))
}

pub async fn retry_text(
    fixture: &Fixture,
    text: &str,
    previous_age: Option<u64>,
) -> anyhow::Result<Summary> {
    let (rows, batch_id) = (
        fixture.parse_rows(text, 0, previous_age),
        get_batch_id(text),
    );
    retry_rows(&fixture.network, &rows, batch_id, fixture.create_writer()).await
}

fn sign_body(fixture: &Fixture, body: &TransferBody) -> Transfer {
    let keys = &fixture.mock.keys;
    (body.sign(
        &keys.genesis.get_network_id(),
        &keys.member_keys[0].secret_key,
    ))
    .unwrap()
}

pub fn sign_id(fixture: &Fixture, id: [u8; 16]) -> Transfer {
    let rows = fixture.parse_rows(&format_file(id), 0, None);
    sign_body(fixture, &rows[0].unsigned.as_ref().to_body())
}

/// Returns a file whose payment is refused under its first id, and under the derived id that is returned too.
/// That is a renewal's if `is_dated`, and otherwise a retry's. The cap is lifted afterwards.
pub async fn start_with_refused_derived_id(is_dated: bool) -> (Fixture, String, [u8; 16]) {
    let fixture = start_capped(4).await;
    let id = match is_dated {
        true => make_dated_id(fixture.get_date_ms(50), "RENT"),
        false => [1; 16],
    };
    let text = format_file(id);
    let (summary, derived_id) = match is_dated {
        true => (
            fixture.renew_text(&text, 0, 50).await,
            derive_renewal_id(&id),
        ),
        false => (
            retry_text(&fixture, &text, None).await,
            derive_retry_id(&id, 1),
        ),
    };
    assert_counts(summary, &[(LimitExceeded, 1)]);
    fixture.mock.set_cap_enforcement(false).await;
    (fixture, text, derived_id)
}

/// KB610.
#[tokio::test]
async fn a_refused_derived_id_is_neither_retried_nor_cancelled_nor_reported_unpaid() {
    for is_dated in [true, false] {
        let (fixture, text, derived_id) = start_with_refused_derived_id(is_dated).await;
        let derived_text = format_file(derived_id);
        for is_paid in [false, true] {
            for summary in [
                retry_text(&fixture, &derived_text, None).await,
                fixture.cancel_text(&derived_text, 0).await,
                fixture.look_up_text(&derived_text, 0).await,
            ] {
                let summary = assert_counts(summary, &[(Indeterminate, 1)]);
                assert!(summary.details[0].contains("first id"), "{summary}");
                assert_eq!(
                    summary.details[0].contains(&text[HEADER.len()..][..36]),
                    is_paid
                );
            }
            let expected = if is_paid { AlreadyFinalized } else { Finalized };
            assert_counts(retry_text(&fixture, &text, None).await, &[(expected, 1)]);
        }
        let client = fixture.network.start_client().unwrap();
        let result = client.submit_transfer(sign_id(&fixture, derived_id)).await;
        assert!(
            matches!(result, Err(Error::Indeterminate { .. })),
            "{result:?}"
        );
        // Release 0.5.0 retries it under the derived id.
        let retry = sign_id(&fixture, derive_retry_id(&derived_id, 1));
        fixture.mock.finalize_transfers(&[retry]).await;
        assert_eq!(fixture.list_paid_amounts().await, [5]);
    }
}

/// KB610.
#[tokio::test]
async fn a_retry_of_release_0_5_0_under_a_derived_id_is_found_under_the_first_id() {
    for is_dated in [true, false] {
        let (fixture, text, derived_id) = start_with_refused_derived_id(is_dated).await;
        let retry = sign_id(&fixture, derive_retry_id(&derived_id, 1));
        fixture.mock.finalize_transfers(&[retry]).await;
        assert_counts(fixture.look_up_text(&text, 0).await, &[(Finalized, 1)]);
        assert_counts(fixture.cancel_text(&text, 0).await, &[(Finalized, 1)]);
        assert_counts(
            retry_text(&fixture, &text, None).await,
            &[(AlreadyFinalized, 1)],
        );
        assert_eq!(fixture.list_paid_amounts().await, [5]);
    }
}

/// KB610.
#[tokio::test]
async fn a_cancellation_of_release_0_5_0_under_a_derived_id_is_completed_and_not_retried() {
    let (fixture, text, derived_id) = start_with_refused_derived_id(true).await;
    let key = TransferKey {
        debtor_member: MemberId(0),
        id: derive_retry_id(&derived_id, 1),
    };
    let marker = Marker::Cancel.to_body(key, fixture.get_date_ms(0) + 600_000);
    (fixture
        .mock
        .finalize_transfers(&[sign_body(&fixture, &marker)]))
    .await;
    assert_counts(fixture.look_up_text(&text, 50).await, &[(LimitExceeded, 1)]);
    assert_counts(
        retry_text(&fixture, &text, Some(50)).await,
        &[(Cancelled, 1)],
    );
    assert!(fixture.list_paid_amounts().await.is_empty());
}

#[tokio::test]
async fn a_payment_whose_retries_are_all_refused_can_be_cancelled() {
    let fixture = start_capped(4).await;
    let ids = (1..=u8::MAX).map(|number| derive_retry_id(&[1; 16], number));
    let transfers = Vec::from_iter(ids.chain([[1; 16]]).map(|id| sign_id(&fixture, id)));
    // Each branch is closed, as by the retry that followed it.
    let close_branch = |transfer: &Transfer| {
        let key = TransferKey {
            debtor_member: MemberId(0),
            id: derive_retry_id(&transfer.as_ref().get_id(), 1),
        };
        let marker = Marker::Batch {
            row_count: 0,
            digest: delmora_types::Hash([1; 32]),
        };
        sign_body(
            &fixture,
            &marker.to_body(key, fixture.get_date_ms(0) + 600_000),
        )
    };
    let markers = Vec::from_iter(transfers[..255].iter().map(close_branch));
    fixture
        .mock
        .finalize_transfers(&[transfers, markers].concat())
        .await;
    let text = format_file([1; 16]);
    let summary = assert_counts(
        retry_text(&fixture, &text, None).await,
        &[(LimitExceeded, 1)],
    );
    assert!(summary.details[0].contains("all 255 retries"), "{summary}");
    assert_counts(fixture.cancel_text(&text, 0).await, &[(Cancelled, 1)]);
}

/// KB514.
#[tokio::test]
async fn a_signed_transfer_that_was_refused_reports_its_paid_retry() {
    let fixture = start_capped(4).await;
    let (client, transfer) = (
        fixture.network.start_client().unwrap(),
        sign_id(&fixture, [1; 16]),
    );
    let result = client.submit_transfer(transfer.clone()).await;
    assert!(
        matches!(result, Ok(Resolution::LimitExceeded(_))),
        "{result:?}"
    );
    fixture.mock.set_cap_enforcement(false).await;
    assert_counts(
        retry_text(&fixture, &format_file([1; 16]), None).await,
        &[(Finalized, 1)],
    );
    let result = client.submit_transfer(transfer).await;
    assert!(matches!(result, Ok(Resolution::Finalized(_))), "{result:?}");
}

/// KB514. Only validator 3 holds the retry, and no proof can exclude it.
#[tokio::test]
#[should_panic = "a retry is in progress"]
async fn a_refusal_is_open_while_an_unlisted_validator_holds_a_retry() {
    let mut fixture = start_capped(4).await;
    assert_counts(fixture.submit_text(RENT, 0).await, &[(LimitExceeded, 1)]);
    fixture.mock.set_behavior(3, Behavior::Withholding);
    fixture.network.client_config.endpoints.drain(..3);
    fixture.network.client_config.submit_timeout = Duration::from_millis(300);
    assert_counts(retry_text(&fixture, RENT, None).await, &[(Pending, 1)]);
    fixture.network.client_config.endpoints = fixture.mock.endpoints[..3].to_vec();
    let summary = fixture.look_up_text(RENT, 0).await.unwrap();
    assert!(summary.has_open_rows(), "a retry is in progress");
}

/// Returns a file with a row that its retry has paid and one that its renewal has paid, and a slot
/// between the refusal and those payments.
async fn pay_by_derived_ids(fixture: &Fixture) -> (String, delmora_types::Slot) {
    let dated_text = format_file(make_dated_id(fixture.get_date_ms(50), "FEE"));
    assert_counts(fixture.submit_text(RENT, 0).await, &[(LimitExceeded, 1)]);
    fixture.mock.set_cap_enforcement(false).await;
    let slot = fixture.mock.get_finalized_slot();
    assert_counts(retry_text(fixture, RENT, None).await, &[(Finalized, 1)]);
    assert_counts(
        fixture.renew_text(&dated_text, 0, 50).await,
        &[(Finalized, 1)],
    );
    (dated_text + &RENT[HEADER.len()..], slot)
}

/// KB612.
#[tokio::test]
async fn validators_that_lag_do_not_make_a_paid_retry_refused() {
    let mut fixture = start_capped(7).await;
    fixture.network.client_config.endpoints.drain(..3);
    let (_, slot) = pay_by_derived_ids(&fixture).await;
    fixture.network.client_config.endpoints = fixture.mock.endpoints[..3].to_vec();
    (0..2).for_each(|index| fixture.mock.set_behavior(index, Behavior::CutOff(slot)));
    for behavior in [Behavior::Unavailable, Behavior::CutOff(slot)] {
        fixture.mock.set_behavior(2, behavior);
        for summary in [
            fixture.look_up_text(RENT, 0).await,
            fixture.submit_text(RENT, 0).await,
        ] {
            assert!(assert_counts(summary, &[(Indeterminate, 1)]).has_open_rows());
        }
    }
}

/// KB718.
#[tokio::test]
async fn one_false_unknown_does_not_hide_a_retry_or_a_renewal_at_slow_validators() {
    let fixture = start_capped(4).await;
    let (text, _) = pay_by_derived_ids(&fixture).await;
    fixture
        .mock
        .set_behavior(0, Behavior::DerivedStatus(TransferStatus::Unknown));
    for behavior in [
        Behavior::Unavailable,
        Behavior::Delayed(Duration::from_millis(2500)),
    ] {
        (1..4).for_each(|index| fixture.mock.set_behavior(index, behavior));
        let summary = fixture.look_up_text(&text, 0).await.unwrap();
        let is_true = |status: &_| matches!(status, Finalized | Indeterminate);
        assert!(summary.counts.keys().all(is_true), "{summary}");
    }
}

/// KB712.
#[tokio::test]
async fn one_false_indeterminate_prevents_no_command() {
    let fixture = start_capped(4).await;
    let [retried, cancelled] = [[1; 16], [2; 16]].map(format_file);
    for text in [&retried, &cancelled, RENT] {
        assert_counts(fixture.submit_text(text, 0).await, &[(LimitExceeded, 1)]);
    }
    fixture.mock.set_cap_enforcement(false).await;
    fixture
        .mock
        .set_behavior(0, Behavior::FixedStatus(TransferStatus::Indeterminate));
    let ended = format_file(make_dated_id(fixture.get_date_ms(50), "FEE"));
    let batch = format!("{BATCH_HEADER}1,7,EUR\n");
    assert_counts(fixture.submit_text(&batch, 0).await, &[(Finalized, 1)]);
    assert_counts(
        retry_text(&fixture, &retried, None).await,
        &[(Finalized, 1)],
    );
    assert_counts(fixture.cancel_text(&cancelled, 0).await, &[(Cancelled, 1)]);
    assert_counts(fixture.look_up_text(RENT, 0).await, &[(LimitExceeded, 1)]);
    assert_counts(fixture.look_up_text(&ended, 50).await, &[(ENDED, 1)]);
}

/// KB712. The ledger decides these submissions, although no lookup outranks the false answer.
#[tokio::test]
async fn a_retry_and_a_cancellation_are_sent_after_any_unproved_answer() {
    let mut fixture = start_capped(4).await;
    let [retried, cancelled] = [[1; 16], [2; 16]].map(format_file);
    for text in [&retried, &cancelled] {
        assert_counts(fixture.submit_text(text, 0).await, &[(LimitExceeded, 1)]);
    }
    fixture.mock.set_cap_enforcement(false).await;
    fixture.network.client_config.endpoints.truncate(2);
    fixture
        .mock
        .set_behavior(1, Behavior::FixedStatus(TransferStatus::Indeterminate));
    assert_counts(
        retry_text(&fixture, &retried, None).await,
        &[(Finalized, 1)],
    );
    assert_counts(fixture.cancel_text(&cancelled, 0).await, &[(Cancelled, 1)]);
}

/// KB721.
#[tokio::test]
async fn the_absence_of_an_attempt_prevents_no_renewal_or_cancellation_of_an_ended_id() {
    let fixture = Fixture::start().await;
    fixture.mock.set_behavior(0, Behavior::AttemptAbsences);
    let [renewed, cancelled, submitted] =
        ["A", "B", "C"].map(|name| format_file(make_dated_id(fixture.get_date_ms(50), name)));
    assert_counts(fixture.renew_text(&renewed, 0, 50).await, &[(Finalized, 1)]);
    assert_counts(fixture.cancel_text(&cancelled, 50).await, &[(Cancelled, 1)]);
    assert_counts(fixture.submit_text(&submitted, 50).await, &[(ENDED, 1)]);
}

#[tokio::test]
async fn a_refused_row_of_a_batch_without_a_marker_can_be_retried() {
    let (fixture, mut output) = (start_capped(4).await, Vec::new());
    let text = format!("{BATCH_HEADER}1,7,EUR\n");
    write_rows(&fixture.parse_rows(&text, 0, None), &mut output).unwrap();
    let summary = fixture
        .submit_text(str::from_utf8(&output).unwrap(), 0)
        .await;
    assert_counts(summary, &[(LimitExceeded, 1)]);
    fixture.mock.set_cap_enforcement(false).await;
    assert_counts(retry_text(&fixture, &text, None).await, &[(Finalized, 1)]);
}

/// KB610. Release 0.5.0 left the renewal's branch open, and nothing leads from that id to the first.
#[tokio::test]
async fn a_signed_renewal_reports_a_retry_of_release_0_5_0() {
    let (fixture, text, renewal_id) = start_with_refused_derived_id(true).await;
    let first_id = fixture.parse_rows(&text, 0, None)[0].get_key().id;
    let retry = sign_id(&fixture, derive_retry_id(&first_id, 1));
    fixture.mock.finalize_transfers(&[retry]).await;
    assert_eq!(fixture.list_paid_amounts().await, [5]);
    let client = fixture.network.start_client().unwrap();
    let result = client.submit_transfer(sign_id(&fixture, renewal_id)).await;
    assert!(
        matches!(result, Err(Error::Indeterminate { .. })),
        "a paid payment is not open: {result:?}"
    );
}

/// KB610. No retry can precede a refusal that the call itself has caused.
#[tokio::test]
async fn only_the_first_submission_of_a_refused_signed_renewal_is_final() {
    let fixture = start_capped(4).await;
    let id = derive_renewal_id(&make_dated_id(fixture.get_date_ms(50), "RENT"));
    let client = fixture.network.start_client().unwrap();
    let result = client.submit_transfer(sign_id(&fixture, id)).await;
    assert!(
        matches!(result, Ok(Resolution::LimitExceeded(_))),
        "{result:?}"
    );
    let result = client.submit_transfer(sign_id(&fixture, id)).await;
    assert!(
        matches!(result, Err(Error::Indeterminate { .. })),
        "{result:?}"
    );
}

/// KB612. A validator that has just been cut off states the same as one in a halt.
#[tokio::test]
async fn a_validator_that_states_a_halt_does_not_make_a_refusal_final() {
    let mut fixture = start_capped(4).await;
    assert_counts(fixture.submit_text(RENT, 0).await, &[(LimitExceeded, 1)]);
    fixture.mock.set_halted(true);
    fixture.network.set_timeout(Duration::from_secs(2));
    assert_counts(fixture.look_up_text(RENT, 0).await, &[(Indeterminate, 1)]);
}

#[tokio::test]
async fn an_undecided_branch_hides_no_payment_under_the_first_id() {
    let (mut fixture, text, _) = start_with_refused_derived_id(false).await;
    let retry = sign_id(&fixture, derive_retry_id(&[1; 16], 2));
    fixture.mock.finalize_transfers(&[retry]).await;
    fixture.network.client_config.endpoints.truncate(2);
    for behavior in [
        Behavior::Unavailable,
        Behavior::DerivedStatus(TransferStatus::Pending),
    ] {
        fixture.mock.set_behavior(1, behavior);
        assert_counts(fixture.look_up_text(&text, 0).await, &[(Finalized, 1)]);
    }
}

#[tokio::test]
async fn one_listed_validator_does_not_prevent_the_signing_of_a_renewal() {
    let mut fixture = Fixture::start().await;
    fixture.network.client_config.endpoints.truncate(2);
    let text = format_file(make_dated_id(fixture.get_date_ms(50), "RENT"));
    let bodies = [fixture.parse_rows(&text, 50, None)[0]
        .unsigned
        .as_ref()
        .to_body()];
    for behavior in [
        Behavior::Unavailable,
        Behavior::DerivedStatus(TransferStatus::Pending),
    ] {
        fixture.mock.set_behavior(1, behavior);
        let (client, secret_key) = (
            fixture.network.start_client().unwrap(),
            &fixture.network.member_keys[0].secret_key,
        );
        let renewals = client
            .renew_transfers(&bodies, fixture.get_date_ms(0) + 600_000, |_| secret_key)
            .await;
        assert!(
            matches!(
                renewals.as_deref(),
                Ok([delmora_client::Renewal::Signed(_)])
            ),
            "{renewals:?}"
        );
    }
}

/// KB45.
#[tokio::test]
#[should_panic = "a row beside the conflict is paid"]
async fn a_false_unknown_beside_slow_validators_does_not_let_a_file_with_a_conflict_pay() {
    let fixture = Fixture::start_with_payments(RENT, 5).await;
    let text = format!("{HEADER}RENT,1,6,EUR\nFEE,1,7,EUR\n");
    (fixture.mock).set_behavior(0, Behavior::FixedStatus(TransferStatus::Unknown));
    (1..4).for_each(|index| fixture.mock.set_behavior(index, Behavior::SlowLookups(0)));
    fixture.submit_text(&text, 5).await.unwrap();
    assert!(
        fixture.list_paid_amounts().await == [5],
        "a row beside the conflict is paid"
    );
}

/// KB45. To the command, this equals the case above without its conflict, and the failover promise covers it.
#[tokio::test]
async fn a_file_is_paid_while_only_one_listed_validator_answers() {
    let fixture = Fixture::start().await;
    (1..4).for_each(|index| fixture.mock.set_behavior(index, Behavior::SlowLookups(0)));
    let text = format!("{HEADER}RENT,1,6,EUR\nFEE,1,7,EUR\n");
    assert_counts(fixture.submit_text(&text, 5).await, &[(Finalized, 2)]);
}

/// KB1075.
#[tokio::test]
async fn a_reused_id_in_a_row_whose_date_has_not_come_stops_its_file() {
    let fixture = Fixture::start_with_payments(RENT, 5).await;
    let text = format!("{HEADER}RENT,1,6,EUR\nLATER,1,8,EUR\nFEE,1,7,EUR\n");
    let mut rows = fixture.parse_rows(&text, 0, None);
    for row in &mut rows[..2] {
        row.date_ms = Some(fixture.get_date_ms(0) + convert_age_to_ms(1));
    }
    let summary = submit_rows(&fixture.network, &rows, None, fixture.create_writer()).await;
    assert_counts(summary, &[(Conflict, 1), (NotSent, 2)]);
    assert_eq!(fixture.list_paid_amounts().await, [5]);
}

/// KB1080.
#[tokio::test]
async fn an_absence_needs_a_validator_that_is_not_cut_off() {
    let mut fixture = Fixture::start().await;
    let cut_off = Behavior::CutOff(fixture.mock.get_finalized_slot());
    let transfer = sign_id(&fixture, [1; 16]);
    let key = transfer.as_ref().get_key();
    fixture.mock.finalize_transfers(&[transfer]).await;
    let keys = [key, TransferKey { id: [2; 16], ..key }];
    for behavior in [Behavior::Honest, cut_off] {
        fixture.mock.set_behavior(0, behavior);
        (1..4).for_each(|index| fixture.mock.set_behavior(index, Behavior::Unavailable));
        if behavior == cut_off {
            fixture.network.set_timeout(Duration::from_secs(1));
        }
        let client = fixture.network.start_client().unwrap();
        let result = client.confirm_markers(&keys).await;
        let are_used = result.map(|uses| Vec::from_iter(uses.iter().map(Option::is_some)));
        assert_eq!(
            are_used.ok(),
            (behavior != cut_off).then(|| vec![true, false])
        );
    }
}

/// KB1080.
#[tokio::test]
async fn a_false_absence_does_not_count_during_a_short_outage_of_the_others() {
    let fixture = Fixture::start().await;
    let transfer = sign_id(&fixture, [1; 16]);
    let keys = [transfer.as_ref().get_key()];
    fixture.mock.finalize_transfers(&[transfer]).await;
    (fixture.mock).set_behavior(0, Behavior::FixedStatus(TransferStatus::Unknown));
    let set_others = |behavior| (1..4).for_each(|index| fixture.mock.set_behavior(index, behavior));
    set_others(Behavior::Unavailable);
    let end_outage = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        set_others(Behavior::Honest);
    };
    let client = fixture.network.start_client().unwrap();
    let (uses, ()) = tokio::join!(client.confirm_markers(&keys), end_outage);
    assert!(uses.unwrap()[0].is_some());
}
