//! A row is reported as unpaid only after a complete search for the other uses of its id.

use super::*;

fn format_file(amount: u64) -> String {
    format!("{HEADER}RENT,1,{amount},EUR")
}

/// A payment of 100 at age 18 excludes the row of 950 at age 17, which is then paid at age 3.
async fn start_with_redated_row() -> (Fixture, Slot) {
    let fixture = Fixture::start_empty(4, 18).await;
    fixture.pay_text(&format_file(100), 18).await;
    let slot = fixture.mock.get_finalized_slot();
    fixture.pay_text(&format_file(950), 3).await;
    fixture.mock.set_lag_ms(0).await;
    (fixture, slot)
}

#[tokio::test]
async fn a_row_that_an_older_use_excludes_names_its_payment_in_the_current_window() {
    let (fixture, slot) = start_with_redated_row().await;
    for behavior in [
        Behavior::Honest,
        Behavior::CutOff(slot),
        Behavior::FirstUses,
    ] {
        fixture.mock.set_behavior(0, behavior);
        let summary = fixture.submit_text(&format_file(950), 17).await.unwrap();
        assert_counts(&summary, &[(PaidAfterDate, 1)], false);
        let expected = format!("a later date, {};", TimeMs(fixture.get_date_ms(3)));
        assert!(summary.details[0].contains(&expected), "{summary}");
    }
}

#[tokio::test]
async fn a_window_without_a_proof_keeps_a_row_open_and_without_advice_to_pay() {
    let (fixture, _) = start_with_redated_row().await;
    (0..4).for_each(|index| fixture.mock.set_behavior(index, Behavior::FirstUses));
    let summary = fixture.look_up_text(&format_file(950), 17).await;
    assert_counts(&summary, &[(Indeterminate, 1)], true);
    assert!(!summary.details[0].contains("new id"), "{summary}");
}

#[tokio::test]
async fn a_row_is_open_while_this_machine_has_its_id_pending_under_a_later_date() {
    let mut fixture = Fixture::start(&format_file(100), 18).await;
    fixture.options.reuses_ids = true;
    fixture.network.client_config.submit_timeout = Duration::from_millis(300);
    (0..4).for_each(|index| fixture.mock.set_behavior(index, Behavior::Withholding));
    let summary = fixture.submit_text(&format_file(950), 0).await.unwrap();
    assert_counts(&summary, &[(Pending, 1)], true);
    let summary = fixture.look_up_text(&format_file(950), 17).await;
    assert_counts(&summary, &[(Indeterminate, 1)], true);
    assert!(!summary.details[0].contains("new id"), "{summary}");
}
