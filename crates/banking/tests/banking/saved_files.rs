//! Saved files that are altered, torn or empty.

use std::future::{pending, ready};
use std::path::{Path, PathBuf};

use delmora_banking::export::{ExportFormat, export_blocks};
use delmora_banking::input::Column;
use delmora_banking::output::OutputFile;
use delmora_banking::range::Range;
use delmora_banking::receipt_file::read_receipt_rows;
use delmora_banking::reconcile::{Comparison, reconcile_member};
use delmora_banking::statement::{CSV_STATEMENT_OUTPUT, export_statement};
use delmora_banking::status::read_lookup_rows;
use delmora_banking::time::TimeMs;
use delmora_banking::verify::{
    SavedFileKind, StatementReport, confirm_outcomes_roots, verify_receipts, verify_statement,
};
use delmora_client::mock::Behavior;
use delmora_types::governance::ConfigurationProof;
use delmora_types::{FinalizedBlock, Signature, Slot, TransferBody};
use tempfile::NamedTempFile;

use super::settlement::finalize_rows;
use super::*;

fn get_sample_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/samples")
        .join(name)
}

/// Returns the text of the sample `name`, and a verifier of its network.
fn load_sample(name: &str) -> (String, Arc<ProofVerifier>) {
    let path = get_sample_path(name);
    let genesis = Genesis::load(path.with_file_name("genesis.json")).unwrap();
    (
        std::fs::read_to_string(path).unwrap(),
        create_verifier(&genesis),
    )
}

fn write_file(content: impl AsRef<[u8]>) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, content).unwrap();
    file
}

fn verify_text(text: &str, verifier: &Arc<ProofVerifier>) -> anyhow::Result<()> {
    verify_file(&write_file(text), text, verifier)
}

/// `text` selects the kind of `file`.
fn verify_file(
    file: &NamedTempFile,
    text: &str,
    verifier: &Arc<ProofVerifier>,
) -> anyhow::Result<()> {
    let verifier = create_verifier(verifier.get_genesis());
    if text.starts_with("{\"start\"") {
        verify_statement(&verifier, open_saved_file(file), |_| Ok(Vec::new())).map(drop)
    } else if text.starts_with("{\"version\"") {
        verify_receipts(&verifier, file.path(), None).map(drop)
    } else {
        audit_export(&verifier, file, false).map(drop)
    }
}

#[test]
fn no_line_or_transfer_may_have_a_field_without_a_proof() {
    for name in [
        "v2/export.jsonl",
        "v2/receipts.jsonl",
        "receipts-v3/receipts.jsonl",
        "statement-v1/statement.jsonl",
    ] {
        let (text, verifier) = load_sample(name);
        verify_text(
            &text.replace("\":", "\": ").replace('\n', " \r\n"),
            &verifier,
        )
        .unwrap();
        let line_ends = Vec::from_iter(text.match_indices("}\n").map(|(offset, _)| offset));
        let currencies = text
            .match_indices(",\"currency\"")
            .map(|(offset, _)| offset);
        for offset in [line_ends[0], line_ends[line_ends.len() - 1]]
            .into_iter()
            .chain(currencies)
        {
            for field in ["entries", "transfer", "amount"] {
                let forged = format!("{},\"{field}\":9000000{}", &text[..offset], &text[offset..]);
                assert!(
                    verify_text(&forged, &verifier).is_err(),
                    "{name}: {field} at {offset}"
                );
            }
        }
    }
}

#[test]
fn no_object_at_any_depth_may_have_a_field_without_a_proof() {
    for name in [
        "v1/receipts.jsonl",
        "v2/receipts.jsonl",
        "v2/export.jsonl",
        "upgraded-v3/statement-0.2.0.jsonl",
        "upgraded-v3/statement-salted.jsonl",
    ] {
        let (text, verifier) = load_sample(name);
        verify_text(&text, &verifier).unwrap();
        for (offset, _) in text.match_indices('}') {
            let forged = format!("{},\"paid\":1{}", &text[..offset], &text[offset..]);
            assert!(
                verify_text(&forged, &verifier).is_err(),
                "{name} at {offset}"
            );
        }
        let escaped = text.replacen("}\n", ",\"configuration_pr\\u006fofs\":[1]}\n", 1);
        assert!(verify_text(&escaped, &verifier).is_err(), "{name}");
    }
}

#[test]
fn a_carried_proof_of_a_known_configuration_is_verified() {
    let (text, verifier) = load_sample("v2/receipts.jsonl");
    verify_receipts(&verifier, write_file(&text).path(), None).unwrap();
    let proofs = verifier.list_proofs(0);
    verifier.add_carried_proofs(&proofs).unwrap();

    // The block of slot 1 has the index 0, so these follow the known proof's by one slot.
    let (export, header_slot) = (load_sample("v2/export.jsonl").0, proofs[0].header.slot.0);
    let window = verifier.get_genesis().get_parameters().window;
    let [block, anchor]: [FinalizedBlock; 2] = [header_slot - window, header_slot]
        .map(|index| serde_json::from_str(export.lines().nth(index as usize).unwrap()).unwrap());
    let later = ConfigurationProof {
        amendment: proofs[0].amendment.clone(),
        block_hash: block.certificate.block_hash,
        commitment: block.get_commitment().unwrap(),
        header: *anchor.block.get_header(),
        certificate: anchor.certificate,
    };
    verifier.add_carried_proofs(&[later]).unwrap();

    let alterations: [fn(&mut ConfigurationProof); 4] = [
        |proof| proof.amendment.max_block_bytes += 1,
        |proof| proof.amendment.first_slot.0 -= 1,
        |proof| proof.commitment.window_start_ms += 1,
        |proof| proof.header.timestamp_ms += 1,
    ];
    for alter_proof in alterations {
        for index in 0..proofs.len() {
            let mut forged = proofs.clone();
            alter_proof(&mut forged[index]);
            let mut line: serde_json::Value =
                serde_json::from_str(text.lines().last().unwrap()).unwrap();
            line["configuration_proofs"] = serde_json::to_value(forged).unwrap();
            verify_receipts(&verifier, write_file(line.to_string()).path(), None).unwrap_err();
        }
    }
}

#[test]
fn a_line_that_was_appended_to_a_torn_one_is_read() {
    let (text, verifier) = load_sample("receipts-v3/receipts.jsonl");
    for (head, repeat_count) in [(&text[..5], 0), (&text[..500], 0), (text.trim_end(), 5)] {
        let file = write_file(format!("{text}{head}{text}"));
        let report = verify_receipts(&verifier, file.path(), None).unwrap();
        assert_eq!(
            (report.transfer_count, report.repeat_count),
            (5, 5 + repeat_count)
        );
        assert_eq!(
            read_receipt_rows(std::fs::File::open(file.path()).unwrap())
                .unwrap()
                .len() as u64,
            10 + repeat_count
        );
    }
}

#[test]
fn an_attestation_of_an_ended_set_awaits_confirmation_unless_the_file_has_a_later_one() {
    let (text, verifier) = load_sample("attested-v1/receipts.jsonl");
    let state_path = get_sample_path("attested-v1/state");
    let stored = ProofVerifier::open(verifier.get_genesis().clone(), &state_path).unwrap();
    for (line_count, unconfirmed_count) in [(2, 1), (3, 0)] {
        let file = write_file(String::from_iter(
            text.split_inclusive('\n').take(line_count),
        ));
        verify_receipts(&stored, file.path(), None).unwrap_err();
        let verifier = stored.create_file_verifier();
        let report = verify_receipts(&verifier, file.path(), None).unwrap();
        assert_eq!((report.transfer_count, report.inclusion_only_count), (1, 0));
        assert_eq!(verifier.take_unconfirmed_roots().len(), unconfirmed_count);
    }
}

#[tokio::test]
async fn validators_confirm_only_the_true_outcomes_root() {
    let (mock, network) = start_network().await;
    let block = mock.wait_for_block(Slot(2)).await;
    let confirm_root = |root| confirm_outcomes_roots(&network, [(Slot(2), root)].into());
    confirm_root(block.compute_outcomes_root()).await.unwrap();
    let error = confirm_root(block.link.chain_hash).await.unwrap_err();
    assert!(error.to_string().contains("FALSE"), "{error}");
}

#[test]
fn a_statement_reports_only_its_proved_period() {
    let (text, verifier) = load_sample("upgraded-v3/statement-0.3.0.jsonl");
    let verify_report = |text: &str| {
        verify_statement(&verifier, open_saved_file(write_file(text)), |_| {
            Ok(Vec::new())
        })
        .unwrap()
    };
    let genuine = verify_report(&text);
    let to_ms = genuine.coverage.time_range.unwrap().to_ms.unwrap();
    assert!(genuine.covers_time_range());
    let StatementReport { coverage, .. } = genuine;
    let (first_slot, last_slot) = coverage.slots.unwrap();
    let description = coverage.to_string();
    assert!(
        description.contains(&format!("slots {first_slot} to {last_slot}")),
        "{description}"
    );
    assert!(
        !description.contains(&TimeMs(to_ms).to_string()),
        "{description}"
    );

    let (text, verifier) = load_sample("statement-v1/statement.jsonl");
    let label = format!(
        ",\"time_range\":{{\"from_ms\":null,\"to_ms\":{}}}}}\n",
        u64::MAX / 2
    );
    let forged = write_file(text.replacen("}\n", &label, 1));
    assert!(
        !verify_statement(&verifier, open_saved_file(&forged), |_| Ok(Vec::new()))
            .unwrap()
            .covers_time_range()
    );
}

#[test]
fn a_byte_order_mark_changes_no_result() {
    for name in [
        "v2/export.jsonl",
        "receipts-v3/receipts.jsonl",
        "statement-v1/statement.jsonl",
    ] {
        let (text, verifier) = load_sample(name);
        let file = write_file(format!("\u{feff}{text}"));
        let expected_kind = open_saved_file(write_file(&text)).get_kind();
        assert_eq!(open_saved_file(&file).get_kind(), expected_kind, "{name}");
        verify_file(&file, &text, &verifier).unwrap();
    }
    let (text, verifier) = load_sample("receipts-v3/receipts.jsonl");
    let (file, history) = (
        write_file(format!("\u{feff}{text}")),
        verifier.get_history(),
    );
    let rows = read_lookup_rows(file.path(), history.get_latest(), &get_default_options());
    assert_eq!(rows.unwrap().len(), 5);
}

#[test]
fn a_torn_last_line_hides_no_other_receipt() {
    let (text, verifier) = load_sample("receipts-v3/receipts.jsonl");
    for tail in [
        &text[..5],
        &text[..500],
        "\0\0\0",
        &format!("{}\0\0", &text[..50]),
    ] {
        let file = write_file(format!("{text}{tail}"));
        assert_eq!(
            verify_receipts(&verifier, file.path(), None)
                .unwrap()
                .transfer_count,
            5
        );
        assert_eq!(
            read_receipt_rows(std::fs::File::open(file.path()).unwrap())
                .unwrap()
                .len(),
            5
        );
    }
    verify_text(&format!("{}\n{text}", &text[..500]), &verifier).unwrap_err();
}

#[test]
fn a_csv_statement_is_replaced_only_by_another() {
    let names = Vec::from_iter(Column::iter_body_fields().map(Column::get_name)).join(",");
    let export_kind = ExportFormat::Csv.get_output_kind();
    assert_eq!(export_kind.prefix, format!("slot,timestamp,{names}\n"));
    let statement = write_file(format!("slot,timestamp,{names},statement_number\n"));
    assert!(OutputFile::create(statement.path(), export_kind).is_err());
    assert!(OutputFile::create(statement.path(), CSV_STATEMENT_OUTPUT).is_ok());
}

#[test]
fn an_output_that_a_spreadsheet_saved_is_replaced() {
    let header = CSV_STATEMENT_OUTPUT.prefix;
    let quoted = format!("\"{}\"\n", header.trim_end().replace(',', "\",\""));
    let tabbed = format!("\u{feff}{}", quoted.replace(',', "\t"));
    for content in [
        format!("\u{feff}{}", header.replace('\n', "\r\n")).into_bytes(),
        header.replace(',', ";").into_bytes(),
        quoted.into_bytes(),
        Vec::from_iter(tabbed.encode_utf16().flat_map(u16::to_le_bytes)),
    ] {
        let file = write_file(content);
        OutputFile::create(file.path(), CSV_STATEMENT_OUTPUT).unwrap();
        assert!(OutputFile::create(file.path(), ExportFormat::Csv.get_output_kind()).is_err());
    }
}

#[tokio::test]
async fn a_range_without_slots_gives_a_file_that_says_so() {
    let (mock, network) = start_network().await;
    mock.wait_for_block(Slot(2)).await;
    let range = Range {
        follow: true,
        ..Range::default()
    };
    let (mut blocks, mut statement) =
        (NamedTempFile::new().unwrap(), NamedTempFile::new().unwrap());
    export_blocks(
        &network,
        range,
        ExportFormat::JsonLines,
        &mut blocks,
        ready(()),
    )
    .await
    .unwrap();
    export_statement(
        &network,
        MemberId(0),
        range,
        ExportFormat::JsonLines,
        &mut statement,
        ready(()),
    )
    .await
    .unwrap();
    let is_empty_export =
        |path: &std::path::Path| open_saved_file(path).get_kind() == SavedFileKind::Empty;
    assert!(is_empty_export(blocks.path()) && is_empty_export(statement.path()));
    for content in ["", "{\"slot\":null}\n\n\n\n\n{\"slot\":1}"] {
        assert!(!is_empty_export(write_file(content).path()));
    }
}

#[tokio::test]
async fn a_csv_statement_matches_whatever_text_it_escapes() {
    let (mock, network) = start_network().await;
    let texts = [
        format!("-{}", "a".repeat(4095)),
        "\0".repeat(4096),
        ";=".repeat(2048),
        "'=a\u{fffd}\r\n\t+1 ".into(),
        "\t-1".into(),
        " \"=1".into(),
    ];
    let sign_transfer = |(index, remittance): (usize, String)| {
        let body = TransferBody {
            id: [index as u8; 16],
            currency: "EUR".into(),
            expires_at_ms: *DATE_MS + 3_600_000,
            remittance,
            ..TransferBody::default()
        };
        body.with_signature(Signature([0; 64])).unwrap()
    };
    let transfers = Vec::from_iter(texts.into_iter().enumerate().map(sign_transfer));
    let slot = mock.finalize_transfers(&transfers).await.link.slot;
    mock.wait_for_block(slot + 20).await;
    let (range, mut csv) = (
        Range {
            to_slot: Some(slot),
            ..Range::default()
        },
        Vec::new(),
    );
    export_statement(
        &network,
        MemberId(0),
        range,
        ExportFormat::Csv,
        &mut csv,
        pending::<()>(),
    )
    .await
    .unwrap();
    let options = InputOptions {
        is_lookup: true,
        ..InputOptions::default()
    };
    let file = TransferFile::parse(&csv, &mock.keys.genesis, &options).unwrap();
    let mut differences = Vec::new();
    let comparison = Comparison::new(
        &network.get_configuration(),
        &file,
        MemberId(0),
        true,
        &mut differences,
    )
    .unwrap();
    let result = reconcile_member(&network, MemberId(0), range, Some(comparison))
        .await
        .unwrap();
    assert_eq!(
        result.comparison.unwrap().matched,
        transfers.len() as u64,
        "{}",
        String::from_utf8_lossy(&differences)
    );
}

#[tokio::test]
async fn an_anchored_export_and_statement_rest_only_on_quorum_signatures() {
    let (mock, network) = start_network().await;
    let slot = mock.finalize_transfers(&[]).await.link.slot + 1;
    mock.wait_for_block(slot).await;
    let range = Range {
        to_slot: Some(slot),
        waits_for_anchors: true,
        ..Range::default()
    };
    let (mut blocks, mut statement) = (Vec::new(), Vec::new());
    let (first, second) = tokio::join!(
        export_blocks(
            &network,
            range,
            ExportFormat::JsonLines,
            &mut blocks,
            pending::<()>()
        ),
        export_statement(
            &network,
            MemberId(0),
            range,
            ExportFormat::JsonLines,
            &mut statement,
            pending::<()>()
        )
    );
    first.and(second).unwrap();
    for text in [blocks, statement].map(|bytes| String::from_utf8(bytes).unwrap()) {
        assert!(
            !text.contains("\"votes\"") && !text.contains("\"checkpoint\""),
            "{text}"
        );
        verify_text(&text, &network.verifier).unwrap();
    }
}

#[tokio::test]
async fn a_follower_stops_before_any_validator_has_answered() {
    let (_mock, mut network) = start_network().await;
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    network.client_config.endpoints.truncate(1);
    network.client_config.endpoints[0].url = format!("http://{}", silent.local_addr().unwrap());
    let range = Range {
        follow: true,
        ..Range::default()
    };
    let (format, mut output) = (ExportFormat::JsonLines, Vec::new());
    export_blocks(&network, range, format, &mut output, ready(()))
        .await
        .unwrap();
    export_statement(&network, MemberId(0), range, format, &mut output, ready(()))
        .await
        .unwrap();
    assert_eq!(output, b"{\"slot\":null}\n{\"start\":null}\n");
}

/// Returns the receipt of a new payment, which has `f + 1` signatures, as a file without anchors.
async fn write_provisional_receipt(mock: &MockNetwork) -> NamedTempFile {
    let block = finalize_rows(mock, &["A,0,1,5,EUR,"]).await;
    let paths = delmora_types::ReceiptBuilder::new(&block)
        .build_paths(0)
        .unwrap();
    let receipt = paths.into_receipt(mock.keys.prove_slot(&block));
    let transfer = block.iter_outcomes().next().unwrap().0.to_transfer();
    let line = serde_json::json!({"version": 2, "transfer": transfer, "receipt": receipt});
    write_file(format!("{line}\n"))
}

/// KB12.
#[tokio::test]
async fn a_receipt_is_reported_as_provisional_until_its_file_has_an_anchor() {
    let (mock, network) = start_network().await;
    let file = write_provisional_receipt(&mock).await;
    let verify_file = || verify_receipts(&network.verifier, file.path(), None).unwrap();
    assert_eq!(verify_file().provisional_count, 1);
    let text = std::fs::read_to_string(&file).unwrap();
    let line: serde_json::Value = serde_json::from_str(&text).unwrap();
    let slot = Slot(line["receipt"]["header"]["slot"].as_u64().unwrap());
    (delmora_banking::receipt_file::anchor_receipts(&network, file.path(), &[slot].into()).await)
        .unwrap();
    assert_eq!(verify_file().provisional_count, 0);
}

/// Pays a row, and returns how many receipts are provisional when the command reports it.
async fn count_provisional_receipts(behavior: Behavior) -> u64 {
    let mut fixture = super::fixture::Fixture::connect_mock(MockNetwork::start(4).await);
    (0..4).for_each(|index| fixture.mock.set_behavior(index, behavior));
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("receipts.jsonl");
    fixture.paths.receipts = Some(path.clone());
    let text = format!("{}A,1,5,EUR\n", super::fixture::HEADER);
    fixture.submit_text(&text, 0).await.unwrap();
    let report = verify_receipts(&fixture.network.verifier, &path, None).unwrap();
    assert_eq!(report.transfer_count, 1);
    report.provisional_count
}

/// KB12.
#[tokio::test]
async fn a_row_is_reported_only_once_its_receipt_has_the_votes_of_a_quorum() {
    assert_eq!(
        count_provisional_receipts(Behavior::QuorumSlotProofs).await,
        0
    );
}

/// KB12. No quorum's votes follow the receipt, as in a halt, so there is no other proof to save.
#[tokio::test]
#[should_panic = "a change of the set voids the receipt"]
async fn the_first_receipt_of_a_payment_outlasts_its_validator_set() {
    assert!(
        count_provisional_receipts(Behavior::Honest).await == 0,
        "a change of the set voids the receipt"
    );
}
