//! A batch record lacks what other machines paid, and may list rows that were never sent.

use super::*;

/// Writes the record of a run with the date at `age` that was killed before it sent `text`.
pub(super) fn write_record(fixture: &mut Fixture, text: &str, age: u64) {
    fixture.options.batch_id = Some("payroll".into());
    let network_id = fixture.mock.keys.genesis.get_network_id();
    let name = Hash::compute(&[&network_id.0, &0_u32.to_be_bytes(), b"payroll"]);
    let date = fixture.get_date_ms(age).to_be_bytes();
    let rows = fixture.parse_rows(text, age);
    let bytes = (rows.iter()).flat_map(|row| row.get_key().id.into_iter().chain(date));
    let directory = fixture.state_directory.path().join("batches");
    std::fs::create_dir(&directory).unwrap();
    std::fs::write(directory.join(format!("{name}.v2")), Vec::from_iter(bytes)).unwrap();
}

/// Submits `rows` after `1,5,EUR` and `1,7,EUR` were recorded and `paid_rows` were paid.
async fn submit_recorded_rows(
    paid_rows: &str,
    rows: &str,
    is_renewal: bool,
) -> anyhow::Result<Summary> {
    let age = if is_renewal { 20 } else { 1 };
    let mut fixture = Fixture::start_empty(4, age).await;
    write_record(
        &mut fixture,
        &format!("{BATCH_HEADER}1,5,EUR\n1,7,EUR"),
        age,
    );
    (fixture.pay_text(&format!("{BATCH_HEADER}{paid_rows}"), age)).await;
    fixture.mock.set_lag_ms(0).await;
    fixture.options.previous_date_ms = is_renewal.then(|| fixture.get_date_ms(age));
    (fixture.submit_text(&format!("{BATCH_HEADER}{rows}"), 1)).await
}

#[tokio::test]
async fn a_recorded_row_is_not_sent_after_another_machine_paid_its_edit() {
    let result = submit_recorded_rows("1,6,EUR\n1,7,EUR", "1,5,EUR\n1,7,EUR", false).await;
    let error = result.unwrap_err();
    assert!(error.to_string().contains("an edited row"), "{error:#}");
}

#[tokio::test]
async fn a_recorded_row_is_not_renewed_after_another_machine_paid_its_edit() {
    let result = submit_recorded_rows("1,6,EUR\n1,7,EUR", "1,5,EUR\n1,7,EUR", true).await;
    let error = result.unwrap_err();
    assert!(error.to_string().contains("an edited row"), "{error:#}");
}

#[tokio::test]
async fn a_recorded_batch_is_resumed_and_renewed_with_or_without_its_paid_rows() {
    for is_renewal in [false, true] {
        for rows in ["1,5,EUR\n1,7,EUR", "1,5,EUR"] {
            let summary = (submit_recorded_rows("1,7,EUR", rows, is_renewal).await).unwrap();
            assert_eq!(summary.counts[&Finalized], 1, "{summary}");
            assert_eq!(summary.count_unfinalized(), 0, "{summary}");
        }
    }
}

#[tokio::test]
async fn a_paid_row_is_not_new_on_a_machine_that_recorded_only_an_extension() {
    let original = format!("{BATCH_HEADER}1,5,EUR");
    let fixture = Fixture::start(&original, 1).await;
    let summary = (fixture.submit_text(&format!("{original}\n1,7,EUR"), 1)).await;
    let expected = [(AlreadyFinalized, 1), (Finalized, 1)];
    assert_counts(&summary.unwrap(), &expected, false);
    let summary = fixture.submit_text(&original, 1).await.unwrap();
    assert_counts(&summary, &[(AlreadyFinalized, 1)], false);
    let result = (fixture.submit_text(&format!("{original}\n1,8,EUR"), 1)).await;
    let error = result.unwrap_err();
    assert!(error.to_string().starts_with("line 3 is new"), "{error:#}");
}
