//! Statements, with a member's certificate.

use std::future::pending;

use delmora_banking::export::ExportFormat;
use delmora_banking::input::Row;
use delmora_banking::range::Range;
use delmora_banking::reconcile::{Comparison, ComparisonCounts, reconcile_member};
use delmora_banking::statement::export_statement;
use delmora_banking::time::TimeMs;
use delmora_banking::verify::PaymentStatus::*;
use delmora_banking::verify::{StatementReport, confirm_saved_slots, verify_statement};
use delmora_client::mock::Behavior;
use delmora_types::{Signature, Slot, derive_retry_id};

use super::chains::{sign_id, start_with_refused_derived_id};
use super::fixture::Fixture;
use super::settlement::{HEADER, finalize_rows};
use super::*;

/// Returns the slots of the three blocks with transfers too. Member 1 is in three transfers.
async fn start_chain() -> (MockNetwork, Network, [Slot; 3]) {
    let (mock, network) = start_network().await;
    (0..4).for_each(|index| mock.set_behavior(index, Behavior::ForbiddenBlocks));
    mock.wait_for_block(Slot(20)).await;
    let blocks = [
        finalize_rows(&mock, &["A,0,1,500,EUR,=SUM(A1)", "B,0,2,7,EUR,secret"]).await,
        finalize_rows(&mock, &["C,1,2,30,EUR,", "A,0,1,6,EUR,"]).await,
        finalize_rows(&mock, &["D,2,1,4,EUR,"]).await,
    ];
    mock.wait_for_block(blocks[2].link.slot + 20).await;
    (mock, network, blocks.map(|block| block.link.slot))
}

async fn export_text(network: &Network, range: Range, format: ExportFormat) -> String {
    let mut bytes = Vec::new();
    export_statement(
        network,
        MemberId(1),
        range,
        format,
        &mut bytes,
        pending::<()>(),
    )
    .await
    .unwrap();
    String::from_utf8(bytes).unwrap()
}

fn verify_text(mock: &MockNetwork, text: &str, rows: &[Row]) -> Result<StatementReport, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    verify_statement(
        &create_verifier(&mock.keys.genesis),
        open_saved_file(file),
        |_| Ok(rows.to_vec()),
    )
    .map_err(|error| format!("{error:#}"))
}

async fn get_time(mock: &MockNetwork, slot: Slot) -> TimeMs {
    TimeMs(
        mock.wait_for_block(slot)
            .await
            .block
            .get_header()
            .timestamp_ms,
    )
}

#[tokio::test]
async fn a_saved_statement_verifies_unless_it_is_altered_or_truncated() {
    let (mock, network, slots) = start_chain().await;
    let range = Range {
        from_slot: Some(slots[0]),
        to_slot: Some(slots[2]),
        ..Range::default()
    };
    let text = export_text(&network, range, ExportFormat::JsonLines).await;
    assert!(!text.contains("secret"));
    let coverage = verify_text(&mock, &text.replace('\n', "\r\n"), &[])
        .unwrap()
        .coverage;
    assert_eq!(
        (coverage.slots, coverage.applied_count),
        (Some((slots[0], slots[2])), 3)
    );
    let lines: Vec<_> = text.lines().collect();
    for (index, line) in lines.iter().enumerate().skip(1) {
        let error = verify_text(&mock, &lines[..index].join("\n"), &[]).unwrap_err();
        assert!(error.contains("truncated"), "{error}");
        if line.starts_with("{\"entries\"") {
            verify_text(&mock, &text.replace(line, ""), &[]).unwrap_err();
        }
    }
    for altered in [
        text.replace("\"500\"", "\"501\""),
        text.replace("\"member\":1", "\"member\":0"),
        text.repeat(2),
    ] {
        verify_text(&mock, &altered, &[]).unwrap_err();
    }
}

#[tokio::test]
async fn a_row_is_proved_unpaid_only_if_the_statement_covers_its_validity() {
    let (mock, network, slots) = start_chain().await;
    let expires_at_ms = get_time(&mock, slots[2]).await.0;
    let text = format!("{HEADER}A,0,1,500,EUR,\nX,0,1,1,EUR,\nY,0,2,1,EUR,\nZ,0,1,1,EUR,");
    let mut rows = parse_text(&mock.keys.genesis, &text).rows;
    for row in &mut rows[..3] {
        let mut body = row.unsigned.as_ref().to_body();
        body.expires_at_ms = expires_at_ms;
        row.unsigned = body.with_signature(Signature([0; 64])).unwrap();
    }
    for (range, expected) in [
        (Range::default(), NotPaidInPeriod),
        (
            Range {
                to_time: Some(TimeMs(expires_at_ms + 1)),
                ..Range::default()
            },
            NotPaidInPeriod,
        ),
        (
            Range {
                from_slot: Some(Slot(2)),
                ..Range::default()
            },
            NotCovered,
        ),
        (
            Range {
                to_slot: Some(slots[0]),
                ..Range::default()
            },
            NotCovered,
        ),
    ] {
        let text = export_text(&network, range, ExportFormat::JsonLines).await;
        let statuses = Vec::from_iter(
            verify_text(&mock, &text, &rows)
                .unwrap()
                .rows
                .iter()
                .map(|row| row.1),
        );
        assert_eq!(
            statuses,
            [Paid, expected, NotCovered, NotCovered],
            "{range:?}"
        );
    }
}

#[tokio::test]
async fn a_member_reconciles_a_time_range_and_its_csv_statement_without_blocks() {
    let (mock, network, slots) = start_chain().await;
    let range = Range {
        from_time: Some(get_time(&mock, slots[0]).await),
        to_time: Some(get_time(&mock, slots[2]).await),
        ..Range::default()
    };
    let csv = export_text(&network, range, ExportFormat::Csv).await;
    assert!(
        csv.contains(",'=SUM(A1),1\n") && csv.ends_with(",,,2\n"),
        "{csv}"
    );
    let options = InputOptions {
        is_lookup: true,
        ..get_default_options()
    };
    let file = TransferFile::parse(csv.as_bytes(), &mock.keys.genesis, &options).unwrap();
    for (range, extra, expected) in [
        (range, 0, "1,EUR,1,30,1,500,470,4.70\n"),
        (Range::default(), 1, "1,EUR,1,30,2,504,474,4.74\n"),
    ] {
        let (mut differences, mut positions) = (Vec::new(), Vec::new());
        let comparison = Comparison::new(
            &network.get_configuration(),
            &file,
            MemberId(1),
            true,
            &mut differences,
        )
        .unwrap();
        let result = reconcile_member(&network, MemberId(1), range, Some(comparison))
            .await
            .unwrap();
        assert_eq!(
            result.comparison,
            Some(ComparisonCounts {
                matched: 2,
                extra,
                ..Default::default()
            })
        );
        result
            .positions
            .write_csv(Some(MemberId(1)), &mut positions)
            .unwrap();
        assert!(positions.ends_with(expected.as_bytes()));
    }
}

#[tokio::test]
async fn adjacent_time_ranges_list_each_transfer_once_and_verify() {
    let (mock, network, slots) = start_chain().await;
    let boundary = get_time(&mock, slots[1]).await;
    for (from_time, to_time, expected_count) in
        [(None, Some(boundary), 1), (Some(boundary), None, 2)]
    {
        let range = Range {
            from_time,
            to_time,
            ..Range::default()
        };
        let text = export_text(&network, range, ExportFormat::JsonLines).await;
        assert_eq!(
            text.matches("\"amount_minor\"").count(),
            expected_count,
            "{text}"
        );
        let report = verify_text(&mock, &text, &[]).unwrap();
        assert_eq!(report.coverage.applied_count, expected_count as u64);
        assert!([report.times.start, report.times.end].contains(&boundary));
        // Neither a wider nor a narrower range may be claimed for the same lines.
        let name = if from_time.is_some() {
            "from_ms"
        } else {
            "to_ms"
        };
        for claimed_ms in [1, boundary.0 + 3_600_000] {
            let [stated, claimed] =
                [boundary.0, claimed_ms].map(|time_ms| format!("\"{name}\":{time_ms}"));
            verify_text(&mock, &text.replace(&stated, &claimed), &[]).unwrap_err();
        }
    }
}

#[tokio::test]
async fn an_unpaid_row_names_the_period_of_its_proof() {
    let (mock, network, slots) = start_chain().await;
    let end = get_time(&mock, slots[2]).await;
    let text = format!(
        "id,creditor_member,amount,currency,expires_at_ms\nX,1,1,EUR,{}",
        end.0 - 1
    );
    let range = Range {
        to_time: Some(end),
        ..Range::default()
    };
    let statement = export_text(&network, range, ExportFormat::JsonLines).await;
    let report = verify_text(
        &mock,
        &statement,
        &parse_text(&mock.keys.genesis, &text).rows,
    );
    let mut csv = Vec::new();
    report.unwrap().write_csv(&mut csv).unwrap();
    assert!(csv.ends_with(format!(",not_paid_in_period,,X,{},{end}\n", TimeMs(0)).as_bytes()));
}

#[tokio::test]
async fn a_later_date_and_statement_do_not_prove_a_paid_row_unpaid() {
    let window_ms = delmora_types::Parameters::new(0).get_deduplication_window_ms();
    let mock = MockNetwork::start_in_past(4, 10 * window_ms).await;
    let network = connect_network(&mock);
    let mut first_slots = Vec::new();
    for lag_ms in [6 * window_ms, 2 * window_ms, 0] {
        mock.set_lag_ms(lag_ms).await;
        first_slots.push(mock.finalize_transfers(&[]).await.link.slot + 20);
        mock.wait_for_block(first_slots[first_slots.len() - 1] + 2)
            .await;
    }
    let options = InputOptions {
        date_ms: Some(*DATE_MS - window_ms),
        ..get_default_options()
    };
    let text = "id,creditor_member,amount,currency\nA,1,5,EUR";
    let rows = TransferFile::parse(text.as_bytes(), &mock.keys.genesis, &options)
        .unwrap()
        .rows;
    for (from_slot, expected) in first_slots.into_iter().zip([NotPaidInPeriod, NotCovered]) {
        let range = Range {
            from_slot: Some(from_slot),
            ..Range::default()
        };
        let text = export_text(&network, range, ExportFormat::JsonLines).await;
        let report = verify_text(&mock, &text, &rows).unwrap();
        assert!(report.times.start.0 < *DATE_MS - window_ms * 9 / 8);
        assert_eq!(report.rows[0].1, expected, "from slot {from_slot}");
    }
}

#[tokio::test]
async fn a_date_beyond_the_horizon_does_not_prove_a_paid_row_unpaid() {
    let window_ms = delmora_types::Parameters::new(0).get_deduplication_window_ms();
    let mock = MockNetwork::start_in_past(4, 10 * window_ms).await;
    let parse_rows = |age_ms: u64| {
        let options = InputOptions {
            member: Some(MemberId(1)),
            date_ms: Some(*DATE_MS - age_ms),
            ..InputOptions::default()
        };
        let text = b"id,creditor_member,amount,currency\nA,0,5,EUR";
        TransferFile::parse(text, &mock.keys.genesis, &options)
            .unwrap()
            .rows
    };
    mock.set_lag_ms(8 * window_ms).await;
    let paid = [parse_rows(8 * window_ms).remove(0).unsigned];
    mock.finalize_transfers(&paid).await;
    mock.set_lag_ms(6 * window_ms).await;
    let from_slot = mock.finalize_transfers(&[]).await.link.slot + 20;
    mock.wait_for_block(from_slot + 2).await;
    mock.set_lag_ms(0).await;
    let last_slot = mock.finalize_transfers(&[]).await.link.slot;
    mock.wait_for_block(last_slot + 22).await;

    let network = connect_network(&mock);
    let get_status = async |from_slot, age_ms| {
        let range = Range {
            from_slot,
            ..Range::default()
        };
        let text = export_text(&network, range, ExportFormat::JsonLines).await;
        verify_text(&mock, &text, &parse_rows(age_ms)).unwrap().rows[0].1
    };
    assert_eq!(get_status(None, 8 * window_ms).await, Paid);
    let status = get_status(Some(from_slot), window_ms).await;
    assert_eq!(status, NotPaidInPeriod);

    // The network extends only a statement's end, so the payment before `from_slot` stays uncovered.
    let range = Range {
        from_slot: Some(from_slot),
        ..Range::default()
    };
    let text = export_text(&network, range, ExportFormat::JsonLines).await;
    let mut report = verify_text(&mock, &text, &parse_rows(window_ms)).unwrap();
    report.extend_to_current_slot(&network).await.unwrap();
    assert_eq!(report.rows[0].1, NotPaidInPeriod);
}

#[tokio::test]
async fn an_earlier_date_and_statement_do_not_prove_a_paid_row_unpaid() {
    let (mock, network, slots) = start_chain().await;
    let end = get_time(&mock, slots[1]).await;
    let paid_slot = finalize_rows(&mock, &["L,0,1,5,EUR,"]).await.link.slot;
    let expiry_ms = end.0 - 1;
    let text = format!(
        "id,creditor_member,amount,currency,expires_at_ms\nL,1,5,EUR,{expiry_ms}\nX,1,5,EUR,{expiry_ms}\n"
    );
    let rows = parse_text(&mock.keys.genesis, &text).rows;
    let ranges = [(Some(end), None), (None, Some(slots[2] + 20))].map(|(to_time, to_slot)| Range {
        to_time,
        to_slot,
        ..Range::default()
    });
    for range in ranges {
        let statement = export_text(&network, range, ExportFormat::JsonLines).await;
        let mut report = verify_text(&mock, &statement, &rows).unwrap();
        let list_statuses =
            |report: &StatementReport| Vec::from_iter(report.rows.iter().map(|row| (row.1, row.2)));
        assert_eq!(list_statuses(&report), [(NotPaidInPeriod, None); 2]);
        report.extend_to_current_slot(&network).await.unwrap();
        assert_eq!(
            list_statuses(&report),
            [(Paid, Some(paid_slot)), (NotPaidYet, None)]
        );
    }
}

#[tokio::test]
async fn only_a_cancelled_row_is_unpaid_for_ever_and_a_renewal_pays_its_row() {
    let fixture = Fixture::start().await;
    let dated_id = delmora_client::make_dated_id(fixture.get_date_ms(50), "A");
    let lines = [
        &uuid::Uuid::from_bytes(dated_id).to_string(),
        "CANCELLED",
        "OPEN",
    ]
    .map(|reference| format!("{reference},1,5,EUR\n"));
    let format_file = |lines: &[String]| fixture::HEADER.to_owned() + &lines.concat();
    let (network, mock) = (&fixture.network, &fixture.mock);
    let statement = export_text(network, Range::default(), ExportFormat::JsonLines).await;
    fixture
        .renew_text(&format_file(&lines[..1]), 0, 50)
        .await
        .unwrap();
    fixture
        .cancel_text(&format_file(&lines[1..2]), 50)
        .await
        .unwrap();
    for (age, expected) in [
        (50, [Paid, NotPaid, NotPaidYet]),
        (0, [Paid, NotPaid, NotCovered]),
    ] {
        let rows = fixture.parse_rows(&format_file(&lines), age, None);
        let mut report = verify_text(mock, &statement, &rows).unwrap();
        report.extend_to_current_slot(network).await.unwrap();
        assert_eq!(
            Vec::from_iter(report.rows.iter().map(|row| row.1)),
            expected
        );
    }
}

#[tokio::test]
async fn a_slot_above_the_tip_is_void_only_if_the_tip_is_stamped_later() {
    let start_halted_network = async || {
        let (mock, mut network) = start_network().await;
        mock.wait_for_block(Slot(2)).await;
        mock.set_halted(true);
        network.set_timeout(std::time::Duration::from_secs(1));
        (mock, network)
    };
    let earlier = start_halted_network().await;
    let (mock, network, _) = start_chain().await;
    let text = export_text(&network, Range::default(), ExportFormat::JsonLines).await;
    let last_slot = verify_text(&mock, &text, &[]).unwrap().boundary_slots.pop();
    let later = start_halted_network().await;
    for ((_mock, network), expected) in [(earlier, "did not confirm"), (later, "VOID")] {
        let error = confirm_saved_slots(&network, last_slot.as_slice())
            .await
            .unwrap_err();
        assert!(error.to_string().contains(expected), "{error:#}");
    }
}

/// KB717.
#[tokio::test]
async fn a_start_frame_with_the_proof_of_a_later_slot_is_refused() {
    let (mock, network, slots) = start_chain().await;
    let range = Range {
        from_time: Some(get_time(&mock, slots[0]).await),
        to_slot: Some(slots[2]),
        ..Range::default()
    };
    let read_times = async || {
        let text = export_text(&network, range, ExportFormat::JsonLines).await;
        verify_text(&mock, &text, &[])
            .map(|report| (report.covers_time_range(), report.boundary_slots))
    };
    let expected = read_times().await.unwrap();
    mock.set_behavior(0, Behavior::LateStartProofs);
    assert_eq!(read_times().await, Ok(expected));
}

/// KB1060 and KB610. Release 0.5.0 has paid the first row under a retry of its refused retry.
#[tokio::test]
async fn a_row_that_was_paid_under_the_retry_of_a_retry_is_neither_unpaid_nor_missing() {
    let (fixture, text, retry_id) = start_with_refused_derived_id(false).await;
    let (network, mock, text) = (&fixture.network, &fixture.mock, text + "OTHER,1,6,EUR\n");
    let earlier = export_text(network, Range::default(), ExportFormat::JsonLines).await;
    // Ordinary payments with the row's amount do not displace it in a comparison.
    let ids = [[2; 16], [3; 16], derive_retry_id(&retry_id, 1), [4; 16]];
    for id in ids {
        mock.finalize_transfers(&[sign_id(&fixture, id)]).await;
    }
    let later = export_text(network, Range::default(), ExportFormat::JsonLines).await;
    let rows = fixture.parse_rows(&text, 50, None);
    let list_statuses =
        |report: &StatementReport| Vec::from_iter(report.rows.iter().map(|row| row.1));
    let report = verify_text(mock, &later, &rows).unwrap();
    assert_eq!(list_statuses(&report), [NotCovered, NotPaidInPeriod]);
    for statement in [earlier, later] {
        // Only under the retry's date does a lookup confirm the row.
        for (age, expected) in [(50, [NotCovered, NotPaidYet]), (0, [Paid, NotCovered])] {
            let rows = fixture.parse_rows(&text, age, None);
            let mut report = verify_text(mock, &statement, &rows).unwrap();
            report.extend_to_current_slot(network).await.unwrap();
            assert_eq!(list_statuses(&report), expected);
        }
    }

    let (file, mut output) = (fixture.parse_file(&text, 0, None), Vec::new());
    let configuration = network.get_configuration();
    let comparison = Comparison::new(&configuration, &file, MemberId(0), false, &mut output);
    let result = reconcile_member(network, MemberId(0), Range::default(), comparison.ok()).await;
    let counts = result.unwrap().comparison.unwrap();
    assert_eq!((counts.different, counts.missing, counts.extra), (1, 1, 3));
    let output = String::from_utf8(output).unwrap();
    let line = output.lines().find(|line| line.starts_with("different"));
    assert!(
        line.unwrap()
            .contains(&uuid::Uuid::from_bytes(ids[2]).to_string())
    );
}

/// KB1082.
#[tokio::test]
async fn a_retry_with_other_content_is_not_taken_for_an_unpaid_row_of_its_amount() {
    let (fixture, text, retry_id) = start_with_refused_derived_id(false).await;
    let retry = sign_id(&fixture, derive_retry_id(&retry_id, 1));
    fixture.mock.finalize_transfers(&[retry]).await;
    let lines = text.lines().zip(["remittance", "salary"]);
    let text = String::from_iter(lines.map(|(line, value)| format!("{line},{value}\n")));
    let (file, mut output) = (fixture.parse_file(&text, 0, None), Vec::new());
    let (network, member) = (&fixture.network, MemberId(0));
    let configuration = network.get_configuration();
    let comparison = Comparison::new(&configuration, &file, member, false, &mut output);
    let result = reconcile_member(network, member, Range::default(), comparison.ok()).await;
    let counts = result.unwrap().comparison.unwrap();
    assert_eq!((counts.different, counts.missing, counts.extra), (0, 1, 1));
}
