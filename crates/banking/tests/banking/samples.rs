//! Files that earlier releases wrote, in one directory per format version.

use std::path::{Path, PathBuf};

use base64::prelude::{BASE64_STANDARD, Engine};
use delmora_banking::receipt_file::read_receipt_rows;
use delmora_banking::verify::{verify_receipts, verify_statement};
use uuid::Uuid;

use super::*;

fn load_sample(version: &str) -> (PathBuf, Genesis) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/samples")
        .join(version);
    let genesis = Genesis::load(directory.join("genesis.json")).unwrap();
    (directory, genesis)
}

/// Returns the number of applied transfers in the export of `directory`.
fn replay_export(directory: &Path, genesis: &Genesis) -> u64 {
    let reports = audit_export(
        &create_verifier(genesis),
        directory.join("export.jsonl"),
        true,
    )
    .unwrap();
    reports[0].coverage.applied_count
}

#[test]
fn a_version_1_export_verifies() {
    let (directory, genesis) = load_sample("v1");
    assert_eq!(replay_export(&directory, &genesis), 6);
}

#[test]
fn a_version_1_receipts_file_proves_only_inclusion() {
    let (directory, genesis) = load_sample("v1");
    let report = verify_receipts(
        &create_verifier(&genesis),
        &directory.join("receipts.jsonl"),
        None,
    )
    .unwrap();
    assert_eq!((report.transfer_count, report.inclusion_only_count), (0, 2));
}

#[test]
fn files_that_version_1_paid_keep_their_ids() {
    let (directory, genesis) = load_sample("v1");
    let read_ids = |name: &str, options| {
        let file = TransferFile::read(&directory.join(name), &genesis, &options).unwrap();
        Vec::from_iter(
            file.rows
                .iter()
                .map(|row| Uuid::from_bytes(row.get_key().id)),
        )
    };
    let ids = [
        read_ids(
            "references.csv",
            InputOptions {
                ignores_leading_zeros: true,
                ..get_default_options()
            },
        ),
        read_ids("without-ids.csv", get_batch_options("")),
        read_ids("without-ids.csv", get_batch_options("january")),
    ];
    let paid_ids = read_ids(
        "export.csv",
        InputOptions {
            is_lookup: true,
            ..get_default_options()
        },
    );
    assert_eq!(ids.concat(), paid_ids);
}

#[test]
fn a_version_1_statement_verifies() {
    let (directory, genesis) = load_sample("statement-v1");
    let path = directory.join("statement.jsonl");
    let report = verify_statement(&create_verifier(&genesis), open_saved_file(&path), |_| {
        Ok(Vec::new())
    })
    .unwrap();
    assert_eq!(report.coverage.applied_count, 2);
}

#[test]
fn version_2_files_verify_across_a_change_of_the_validators() {
    let (directory, genesis) = load_sample("v2");
    assert_eq!(replay_export(&directory, &genesis), 2);
    let report = verify_receipts(
        &create_verifier(&genesis),
        &directory.join("receipts.jsonl"),
        None,
    )
    .unwrap();
    assert_eq!((report.transfer_count, report.inclusion_only_count), (2, 0));
}

#[test]
fn a_receipt_without_its_configuration_proofs_needs_the_stored_ones() {
    let (directory, genesis) = load_sample("v2");
    let text = std::fs::read_to_string(directory.join("receipts.jsonl")).unwrap();
    let mut line: serde_json::Value = serde_json::from_str(text.lines().last().unwrap()).unwrap();
    line.as_object_mut()
        .unwrap()
        .remove("configuration_proofs")
        .unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, line.to_string()).unwrap();
    let result = verify_receipts(&create_verifier(&genesis), file.path(), None);
    let message = format!("{:#}", result.err().unwrap());
    for expected in [
        "configuration proofs are missing",
        "`delmora configuration show`",
    ] {
        assert!(message.contains(expected), "{message}");
    }
    let verifier = ProofVerifier::open(genesis, &directory.join("state")).unwrap();
    assert_eq!(
        verify_receipts(&verifier, file.path(), None)
            .unwrap()
            .transfer_count,
        1
    );
}

#[test]
fn a_version_3_receipts_file_verifies_and_no_amount_can_change() {
    let (directory, genesis) = load_sample("receipts-v3");
    let path = directory.join("receipts.jsonl");
    let report = verify_receipts(&create_verifier(&genesis), &path, None).unwrap();
    assert_eq!(report.transfer_count, 5);
    assert_eq!(report.totals.to_string(), "EUR 15.00");
    assert_eq!(
        read_receipt_rows(std::fs::File::open(&path).unwrap())
            .unwrap()
            .len(),
        5
    );

    let line: serde_json::Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let bytes = BASE64_STANDARD
        .decode(line["receipts"].as_str().unwrap())
        .unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    let offsets =
        Vec::from_iter((0..bytes.len()).filter(|offset| bytes[*offset..].starts_with(b"EUR")));
    assert_eq!(offsets.len(), 5);
    for offset in offsets {
        let (mut line, mut bytes) = (line.clone(), bytes.clone());
        bytes[offset - 1] ^= 1;
        line["receipts"] = BASE64_STANDARD.encode(bytes).into();
        std::fs::write(&file, line.to_string()).unwrap();
        assert!(verify_receipts(&create_verifier(&genesis), file.path(), None).is_err());
    }
}

/// The first two cover the same time range, which release 0.2.0 began one window early.
#[test]
fn statements_of_a_time_range_verify_before_and_after_the_switch_to_version_3() {
    let (directory, genesis) = load_sample("upgraded-v3");
    for (name, expected_count) in [("0.2.0", 5), ("0.3.0", 2), ("salted", 5)] {
        let path = directory.join(format!("statement-{name}.jsonl"));
        let report = verify_statement(&create_verifier(&genesis), open_saved_file(&path), |_| {
            Ok(Vec::new())
        });
        assert_eq!(
            report.unwrap().coverage.applied_count,
            expected_count,
            "{name}"
        );
    }
}

#[test]
fn stored_proofs_lead_across_the_switch_to_version_3() {
    let (directory, genesis) = load_sample("upgraded-v3");
    let verifier = ProofVerifier::open(genesis, &directory.join("state")).unwrap();
    let configuration = verifier.get_configuration();
    assert_eq!(configuration.get_protocol_version(), 3);
    assert_eq!(configuration.get_parameters().max_block_bytes, 3_000_000);
}

#[test]
fn a_version_3_export_verifies_with_its_omitted_block() {
    let (directory, genesis) = load_sample("export-v3");
    let paths = [directory.join("export.jsonl")];
    let reports = audit_export(&create_verifier(&genesis), &paths[0], false);
    let coverage = reports.unwrap()[0].coverage;
    let (first_slot, last_slot) = coverage.slots.unwrap();
    assert_eq!(coverage.block_count, last_slot.0 - first_slot.0);
    assert_eq!(coverage.applied_count, 2);
}

/// Release 0.3.1 could store a proof with a later header of the previous set, and copy it into files.
#[test]
fn a_known_configuration_is_recognized_whichever_header_proves_it() {
    let (directory, genesis) = load_sample("v2");
    let verifier = ProofVerifier::open(genesis, &directory.join("state")).unwrap();
    let mut proofs = verifier.list_proofs(0);
    let last = proofs.last_mut().unwrap();
    last.header.slot = last.header.slot + 4;
    assert_eq!(verifier.add_proofs(&proofs), Ok(()));
}
