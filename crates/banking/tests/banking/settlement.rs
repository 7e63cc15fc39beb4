use std::future::pending;

use delmora_banking::export::{ExportFormat, export_blocks};
use delmora_banking::range::Range;
use delmora_banking::reconcile::{Comparison, ComparisonCounts, reconcile_range};
use delmora_banking::time::TimeMs;
use delmora_banking::verify::{ChainSource, ValidatorCheck, audit_chains, compare_validators};
use delmora_client::mock::Behavior;
use delmora_execution::MemoryLedger;
use delmora_types::{ChainStep, FinalizedBlock, IndexUpdate, Outcome, Slot, ValidatorIndex};

use super::*;

pub const HEADER: &str = "id,debtor_member,creditor_member,amount_minor,currency,remittance\n";

pub async fn finalize_rows(mock: &MockNetwork, rows: &[&str]) -> FinalizedBlock {
    let sign_row = |row: &&str| {
        let body = parse_text(&mock.keys.genesis, &format!("{HEADER}{row}")).rows[0]
            .unsigned
            .as_ref()
            .to_body();
        body.sign(
            &mock.keys.genesis.get_network_id(),
            &mock.keys.member_keys[body.debtor_member.0 as usize].secret_key,
        )
        .unwrap()
    };
    mock.finalize_transfers(&rows.iter().map(sign_row).collect::<Vec<_>>())
        .await
}

async fn export_text(network: &Network, range: Range, format: ExportFormat) -> String {
    let mut bytes = Vec::new();
    export_blocks(network, range, format, &mut bytes, pending::<()>())
        .await
        .unwrap();
    String::from_utf8(bytes).unwrap()
}

#[tokio::test]
async fn positions_are_exact_and_count_each_transfer_once_despite_a_byzantine_validator() {
    let (mock, network) = start_network().await;
    let largest = [
        "A,0,1,18446744073709551615,EUR,",
        "B,0,1,18446744073709551615,EUR,",
    ];
    finalize_rows(&mock, &largest).await;
    finalize_rows(
        &mock,
        &[largest[0], "B,0,1,1,EUR,", "C,1,0,31,EUR,", "D,1,2,7,JPY,"],
    )
    .await;
    mock.set_behavior(0, Behavior::FalseOutcomes);
    let result = reconcile_range(&network, Range::default(), None)
        .await
        .unwrap();
    assert_eq!(
        (result.coverage.applied_count, result.coverage.skipped_count),
        (4, 2)
    );
    let mut csv = Vec::new();
    result.positions.write_csv(None, &mut csv).unwrap();
    let expected = [
        "0,EUR,2,36893488147419103230,1,31,-36893488147419103199,-368934881474191031.99",
        "1,EUR,1,31,2,36893488147419103230,36893488147419103199,368934881474191031.99",
        "1,JPY,1,7,0,0,-7,-7",
        "2,JPY,0,0,1,7,7,7",
    ];
    assert_eq!(
        str::from_utf8(&csv)
            .unwrap()
            .lines()
            .skip(1)
            .collect::<Vec<_>>(),
        expected
    );
    assert_eq!(
        result.positions.describe_gross_totals()[1],
        "gross JPY 7 in 1 transfers"
    );
}

#[tokio::test]
async fn adjacent_time_ranges_partition_the_blocks() {
    let (mock, network) = start_network().await;
    let get_time = |block: FinalizedBlock| Some(TimeMs(block.block.get_header().timestamp_ms));
    let (first, second) = (
        get_time(mock.wait_for_block(Slot(12)).await),
        get_time(mock.wait_for_block(Slot(30)).await),
    );
    for (from_time, to_time, expected) in [(None, first, (1, 11)), (first, second, (12, 29))] {
        let coverage = reconcile_range(
            &network,
            Range {
                from_time,
                to_time,
                ..Range::default()
            },
            None,
        )
        .await
        .unwrap()
        .coverage;
        assert_eq!(coverage.slots, Some((Slot(expected.0), Slot(expected.1))));
    }
    let error = reconcile_range(
        &network,
        Range {
            to_slot: Some(Slot(1 << 40)),
            ..Range::default()
        },
        None,
    )
    .await
    .err()
    .unwrap();
    assert!(
        error.to_string().contains("is after the finalized slot"),
        "{error}"
    );
}

#[test]
fn a_time_without_an_offset_is_refused() {
    assert_eq!("1970-01-02".parse(), Ok(TimeMs(86_400_000)));
    assert_eq!("1970-01-01T02:00:00+01:00".parse(), Ok(TimeMs(3_600_000)));
    assert!("2027-01-06T09:00:00".parse::<TimeMs>().is_err());
}

#[tokio::test]
async fn a_comparison_finds_missing_extra_and_different_transfers() {
    let (mock, network) = start_network().await;
    finalize_rows(
        &mock,
        &[
            "A,0,1,5,EUR,x",
            "B,0,1,5,EUR,=1+1",
            "C,0,1,5,EUR,",
            "D,1,0,5,EUR,",
            "E,1,2,5,EUR,",
        ],
    )
    .await;
    for (text, includes_incoming, expected_counts, expected_text) in [
        (
            format!("{HEADER}A,0,1,5,EUR,x\nB,0,1,5,EUR,y\nF,0,1,5,EUR,"),
            false,
            (1, 1, 1, 1),
            ",remittance,y,'=1+1,B\n",
        ),
        (
            "id,creditor_member,amount,currency\nA,1,0.05,EUR\nB,1,0.05,EUR\nC,1,0.06,EUR".into(),
            true,
            (2, 0, 1, 1),
            ",amount_minor,6,5,C\n",
        ),
    ] {
        let (file, mut csv) = (
            parse_text(network.verifier.get_genesis(), &text),
            Vec::new(),
        );
        let comparison = Comparison::new(
            &network.get_configuration(),
            &file,
            MemberId(0),
            includes_incoming,
            &mut csv,
        )
        .unwrap();
        let ComparisonCounts {
            matched,
            missing,
            extra,
            different,
        } = reconcile_range(&network, Range::default(), Some(comparison))
            .await
            .unwrap()
            .comparison
            .unwrap();
        assert_eq!((matched, missing, extra, different), expected_counts);
        assert!(str::from_utf8(&csv).unwrap().contains(expected_text));
    }
}

#[tokio::test]
async fn the_date_option_of_a_comparison_does_not_apply_to_incoming_rows() {
    let (mock, network) = start_network().await;
    finalize_rows(&mock, &["A,0,1,5,EUR,", "D,1,0,5,EUR,"]).await;
    let options = InputOptions {
        date_ms: Some(*DATE_MS + 3_600_000),
        is_lookup: true,
        includes_incoming: true,
        ..get_default_options()
    };
    let text = format!("{HEADER}A,0,1,5,EUR,\nD,1,0,5,EUR,\n").replace("remittance", "date");
    let file = TransferFile::parse(text.as_bytes(), &mock.keys.genesis, &options).unwrap();
    let mut csv = Vec::new();
    let comparison = Comparison::new(
        &network.get_configuration(),
        &file,
        MemberId(0),
        true,
        &mut csv,
    )
    .unwrap();
    let result = reconcile_range(&network, Range::default(), Some(comparison)).await;
    let counts = result.unwrap().comparison.unwrap();
    assert_eq!((counts.matched, counts.missing, counts.extra), (1, 1, 1));
    assert!(str::from_utf8(&csv).unwrap().contains("missing,2,"));
}

#[tokio::test]
async fn a_csv_export_lists_applied_transfers_without_formulas() {
    let (mock, network) = start_network().await;
    finalize_rows(&mock, &["A,0,1,5,EUR,=SUM(A1)", "A,0,1,6,EUR,"]).await;
    let csv = export_text(&network, Range::default(), ExportFormat::Csv).await;
    assert_eq!(csv.lines().count(), 2);
    assert!(
        csv.contains(",1,5,EUR,") && csv.ends_with(",,,'=SUM(A1)\n"),
        "{csv}"
    );
    let options = InputOptions {
        is_lookup: true,
        ..get_default_options()
    };
    let file =
        TransferFile::parse(csv.as_bytes(), network.verifier.get_genesis(), &options).unwrap();
    let mut differences = Vec::new();
    let comparison = Comparison::new(
        &network.get_configuration(),
        &file,
        MemberId(0),
        false,
        &mut differences,
    )
    .unwrap();
    let result = reconcile_range(&network, Range::default(), Some(comparison))
        .await
        .unwrap();
    assert_eq!(
        result.comparison,
        Some(ComparisonCounts {
            matched: 1,
            ..Default::default()
        })
    );
}

#[tokio::test]
async fn an_export_verifies_offline_and_any_alteration_fails() {
    let (mock, network) = start_network().await;
    mock.wait_for_block(Slot(10)).await;
    let block = finalize_rows(&mock, &["A,0,1,500,EUR,"]).await;
    let export = export_text(
        &network,
        Range {
            to_slot: Some(block.link.slot),
            ..Range::default()
        },
        ExportFormat::JsonLines,
    )
    .await;
    let directory = tempfile::tempdir().unwrap();
    let audit_text = |text: &str, replay| {
        let path = directory.path().join("export.jsonl");
        std::fs::write(&path, text).unwrap();
        audit_export(
            &create_verifier(network.verifier.get_genesis()),
            path,
            replay,
        )
        .map_err(|error| format!("{error:#}"))
    };
    let report = audit_text(&export, true).unwrap().remove(0);
    assert_eq!(
        (
            report.proved_slot,
            report.chain_hash,
            report.coverage.applied_count
        ),
        (block.link.slot, Some(block.link.chain_hash), 1)
    );

    let lines: Vec<_> = export.lines().collect();
    let replace_line = |index: usize, replacement: &[&str]| {
        [&lines[..index], replacement, &lines[index + 1..]]
            .concat()
            .join("\n")
    };
    assert_eq!(
        audit_text(&replace_line(0, &[]), false).unwrap()[0].proved_slot,
        block.link.slot
    );
    let mut hidden = FinalizedBlock {
        outcomes: vec![Outcome::Duplicate],
        ..block
    };
    hidden.execution.as_mut().unwrap().summary.outcomes_root = hidden.compute_outcomes_root();
    hidden.execution.as_mut().unwrap().summary.index_hash =
        IndexUpdate::compute_list_hash(&[], None);
    hidden.link.chain_hash = ChainStep::from(&hidden).compute_chain_hash(&hidden.parent_chain_hash);
    for (text, expected) in [
        (export.replace("\"500\"", "\"501\""), "batches_root"),
        (replace_line(3, &[]), "expected 4, found 5"),
        (replace_line(lines.len() - 1, &[]), "truncated"),
        (replace_line(lines.len() - 2, &[]), "evidence"),
        (
            replace_line(lines.len() - 2, &[&serde_json::to_string(&hidden).unwrap()]),
            "evidence",
        ),
        (export.repeat(2), "data follows the trailer"),
    ] {
        let error = audit_text(&text, false).unwrap_err();
        assert!(
            error.contains(expected),
            "expected {expected:?} in {error:?}"
        );
    }
}

#[tokio::test]
async fn data_directories_are_verified_and_a_fork_between_them_is_found() {
    let (mock, network) = start_network().await;
    let genesis = network.verifier.get_genesis();
    let create_archive = |blocks: &[FinalizedBlock]| {
        let (blocks, last_slot) = (blocks.to_vec(), Slot(blocks.len() as u64));
        let read_block = move |slot: Slot| Ok(blocks[slot.0 as usize - 1].clone());
        ChainSource::from_archive("data".as_ref(), last_slot, read_block)
    };
    let mut blocks = Vec::new();
    for slot in (1..=12).map(Slot) {
        blocks.push(mock.wait_for_block(slot).await);
    }
    let audit_with = |other: &[FinalizedBlock]| {
        let sources = vec![create_archive(&blocks), create_archive(other)];
        audit_chains(&create_verifier(genesis), sources, None)
    };
    let reports = audit_with(&blocks[..5]).unwrap();
    assert_eq!(
        (
            reports[0].coverage.block_count,
            reports[0].proved_slot,
            reports[1].coverage.block_count
        ),
        (12, Slot(4), 5)
    );

    let forked = MemoryLedger::new(genesis).append_block(mock.certify_fork_of_first_slot());
    let error = audit_with(&[forked]).unwrap_err();
    assert!(error.to_string().starts_with("slot 1:"), "{error}");
}

#[tokio::test]
async fn running_validators_are_compared_with_the_proved_chain() {
    let (mock, network) = start_network().await;
    mock.wait_for_block(Slot(2)).await;
    for (index, behavior) in [
        (0, Behavior::FalseOutcomes),
        (1, Behavior::InflatedSlot),
        (2, Behavior::Unavailable),
    ] {
        mock.set_behavior(index, behavior);
    }
    let checks = compare_validators(&network).await.unwrap();
    let checks = [0, 1, 2, 3].map(|index| &checks[&ValidatorIndex(index)]);
    assert!(
        matches!(
            checks,
            [
                ValidatorCheck::Disagrees(_),
                ValidatorCheck::Unproved(_),
                ValidatorCheck::Unreachable(_),
                ValidatorCheck::Agrees(_)
            ]
        ),
        "{checks:?}"
    );
}

#[tokio::test]
async fn a_validator_that_did_not_answer_itself_is_not_compared() {
    let (mock, mut network) = start_network().await;
    mock.wait_for_block(Slot(2)).await;
    let endpoints = &mut network.client_config.endpoints;
    endpoints[1].url = endpoints[0].url.clone();
    endpoints[2].validator = ValidatorIndex(9);
    let checks = Vec::from_iter(compare_validators(&network).await.unwrap());
    assert!(
        matches!(
            checks[..],
            [
                (ValidatorIndex(0), ValidatorCheck::Agrees(_)),
                (
                    ValidatorIndex(1),
                    ValidatorCheck::AnsweredBy(ValidatorIndex(0))
                ),
                (ValidatorIndex(2), ValidatorCheck::NotListed),
                (ValidatorIndex(3), ValidatorCheck::Agrees(_)),
                (ValidatorIndex(9), ValidatorCheck::NotInSet),
            ]
        ),
        "{checks:?}"
    );
}

#[tokio::test]
async fn an_export_of_a_time_range_has_exactly_its_blocks_also_if_timestamps_decrease() {
    let mock = MockNetwork::start_in_past(4, 600_000).await;
    let network = connect_network(&mock);
    mock.wait_for_block(Slot(12)).await;
    // Within one window of slots, a block can be stamped before its predecessor.
    let slots = mock.finalize_with_lags(&[100_000, 500_000, 100_000]);
    mock.set_lag_ms(0).await;
    let now_ms = delmora_types::clock::get_unix_time_ms();
    let range = Range {
        from_time: Some(TimeMs(now_ms - 200_000)),
        to_time: Some(TimeMs(now_ms - 90_000)),
        ..Range::default()
    };
    let text = export_text(&network, range, ExportFormat::JsonLines).await;
    let audit_text = |text: &str| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        audit_export(&create_verifier(&mock.keys.genesis), file, false)
    };
    let coverage = audit_text(&text).unwrap()[0].coverage;
    assert_eq!(
        (coverage.slots, coverage.block_count),
        (Some((slots[0], slots[2])), 2)
    );
    assert_eq!(text.lines().count(), 3);
    let omitted_ms = mock
        .wait_for_block(slots[1])
        .await
        .block
        .get_header()
        .timestamp_ms;
    audit_text(&text.replace(&omitted_ms.to_string(), "1")).unwrap_err();
    audit_text(&text.replace("omitted_blocks", "other_field")).unwrap_err();
}
