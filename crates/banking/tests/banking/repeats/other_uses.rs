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

#[tokio::test]
async fn an_edited_batch_is_refused_if_its_original_is_decided_a_few_blocks_after_a_halt() {
    assert_edit_is_refused_after_halt(Fixture::start_empty(4, 1).await, "").await;
}

/// The original and the edit both end with `shared_rows`.
pub(super) async fn assert_edit_is_refused_after_halt(mut fixture: Fixture, shared_rows: &str) {
    fixture.options.batch_id = Some("payroll".into());
    fixture.mock.set_lag_ms(0).await;
    fixture.mock.set_halted(true);
    let rows = fixture.parse_rows(&format!("{BATCH_HEADER}1,5,EUR{shared_rows}"), 0);
    let bodies = rows.iter().map(|row| row.unsigned.as_ref().to_body());
    let keys = &fixture.mock.keys;
    let original = sign_transfers(bodies, &keys.genesis, |_| &keys.member_keys[0].secret_key);
    let original = Vec::from_iter(original.into_iter().map(Result::unwrap));
    let resume_chain = async {
        for _ in 0..6 {
            tokio::time::sleep(Duration::from_millis(200)).await;
            fixture.mock.finalize_with_lags(&[0]);
        }
        let resume = async { fixture.mock.set_halted(false) };
        tokio::join!(fixture.mock.finalize_transfers(&original), resume);
    };
    let edited = format!("{BATCH_HEADER}1,6,EUR{shared_rows}");
    let (result, ()) = tokio::join!(fixture.submit_text(&edited, 0), resume_chain);
    let error = result.unwrap_err();
    assert!(error.to_string().contains("an edited row"), "{error:#}");
}

/// Only protocol version 1 applied such an expiry under the row's own date.
#[tokio::test]
async fn a_stated_expiry_beyond_the_window_of_its_date_does_not_confirm_the_row() {
    let expiry_ms = get_unix_time_ms() + 600_000;
    let text = format!("{},expires_at_ms\nA,1,5,EUR,{expiry_ms}", HEADER.trim());
    let fixture = Fixture::start(&text, 1).await;
    let summary = fixture.submit_text(&text, 30).await.unwrap();
    assert_counts(&summary, &[(PaidAfterDate, 1)], false);
    assert_counts(
        &fixture.look_up_text(&text, 30).await,
        &[(PaidAfterDate, 1)],
        false,
    );
    let key = (&fixture.parse_rows(&text, 1)[0].unsigned).into();
    let (date_ms, writer) = (Some(fixture.get_date_ms(30)), fixture.create_writer());
    let summary = look_up_key(&fixture.network, "A", key, date_ms, writer).await;
    assert_counts(&summary.unwrap(), &[(PaidAfterDate, 1)], false);
}

#[tokio::test]
async fn a_sent_row_is_a_conflict_only_if_the_other_content_has_its_date() {
    for (age, expected, reason) in [(4, IdInUse, "another date"), (1, Conflict, "in the ledger")] {
        let fixture = Fixture::start(&format!("{HEADER}A,1,5,EUR"), 60).await;
        fixture.mock.set_halted(true);
        let wait_for_transfers = async |sent_count| {
            while fixture.count_sent_transfers() < sent_count {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        let submit_after = async |sent_count, amount, age| {
            wait_for_transfers(sent_count).await;
            (fixture.submit_text(&format_file(amount), age).await).unwrap()
        };
        let resume_chain = async {
            while !(0..4)
                .flat_map(|index| fixture.mock.list_submitted_transfers(index))
                .any(|transfer| transfer.as_ref().get_amount_minor() == 600)
            {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            fixture.mock.set_halted(false);
        };
        let (first, second, ()) =
            tokio::join!(submit_after(0, 5, age), submit_after(1, 6, 1), resume_chain);
        assert_counts(&first, &[(Finalized, 1)], false);
        assert_counts(&second, &[(expected, 1)], false);
        assert!(second.details[0].contains(reason), "{second}");
    }
}

#[tokio::test]
async fn a_submission_that_outlasts_its_deadline_finds_the_renewal_of_another_machine() {
    let check_case = async |uses: &[(u64, u64)], expected| {
        let mut fixture = Fixture::start_empty(4, 18).await;
        fixture.network.client_config.submit_timeout = Duration::from_secs(600);
        let set_behaviors =
            |behavior| (0..4).for_each(|index| fixture.mock.set_behavior(index, behavior));
        // The row is sent, because nothing proves its expiry and no earlier window is searched.
        set_behaviors(Behavior::FixedStatus(TransferStatus::Pending));
        fixture.mock.set_halted(true);
        fixture.options.reuses_ids = true;
        let pay_during_outage = async {
            while fixture.count_sent_transfers() == 0 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            fixture.mock.set_halted(false);
            for (amount, age) in uses {
                fixture.pay_text(&format_file(*amount), *age).await;
            }
            fixture.mock.set_lag_ms(0).await;
            set_behaviors(Behavior::Honest);
            std::future::pending().await
        };
        let text = format_file(950);
        let summary = tokio::select! {
            result = fixture.submit_text(&text, 18) => result.unwrap(),
            summary = pay_during_outage => summary,
        };
        assert_counts(&summary, &[(expected, 1)], false);
    };
    tokio::join!(
        check_case(&[], Expired),
        check_case(&[(950, 1)], PaidAfterDate),
        check_case(&[(100, 17), (950, 1)], PaidAfterDate),
    );
}

#[tokio::test]
async fn an_expired_row_is_open_if_the_search_after_its_submission_fails() {
    let mut fixture = Fixture::start_empty(4, 18).await;
    fixture.network.client_config.submit_timeout = Duration::from_secs(600);
    let set_behaviors =
        |behavior| (0..4).for_each(|index| fixture.mock.set_behavior(index, behavior));
    let paid_text = format!("{HEADER}A,1,5,EUR\n");
    fixture.pay_text(&paid_text, 18).await;
    set_behaviors(Behavior::FixedStatus(TransferStatus::Pending));
    fixture.mock.set_halted(true);
    fixture.options.reuses_ids = true;
    let corrupt_state_after_sending = async {
        while fixture.count_sent_transfers() == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        // The search cannot read a date record that is a directory.
        let network_id = fixture.mock.keys.genesis.get_network_id();
        let dates_directory = (fixture.state_directory.path()).join(format!("dates/{network_id}"));
        let entry = std::fs::read_dir(dates_directory).unwrap().next().unwrap();
        let record_path = entry.unwrap().path();
        std::fs::remove_file(&record_path).unwrap();
        std::fs::create_dir(record_path).unwrap();
        fixture.mock.set_halted(false);
        fixture.mock.set_lag_ms(0).await;
        set_behaviors(Behavior::Honest);
        std::future::pending().await
    };
    let text = format!("{paid_text}B,1,7,EUR\n");
    let summary = tokio::select! {
        result = fixture.submit_text(&text, 18) => result.unwrap(),
        summary = corrupt_state_after_sending => summary,
    };
    assert_counts(&summary, &[(AlreadyFinalized, 1), (Indeterminate, 1)], true);
    assert!(
        summary.details[0].contains("paid under a later date"),
        "{summary}"
    );
}
