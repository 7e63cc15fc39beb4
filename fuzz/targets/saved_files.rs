//! Receipts, statements, exports and positions after arbitrary edits: a file that verifies states
//! nothing that the original does not.
#![no_main]

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use anyhow::Result;
use delmora_banking::positions::CyclePositions;
use delmora_banking::verify::*;
use delmora_client::ProofVerifier;
use delmora_fuzz::{PAYMENTS_SAMPLE, SAVED_FILE_NAMES, extract_sample};
use delmora_types::Genesis;
use serde_json::Value;

/// The genesis, and what the unedited files state.
static SAMPLE: LazyLock<(Genesis, BTreeSet<String>)> = LazyLock::new(|| {
    let directory = extract_sample(PAYMENTS_SAMPLE);
    let genesis = Genesis::load(directory.path().join("genesis.json")).unwrap();
    let list_file = |name| list_verified_facts(&genesis, &directory.path().join(name)).unwrap();
    let facts = SAVED_FILE_NAMES.into_iter().flat_map(list_file).collect();
    (genesis, facts)
});

/// Appends what each payment in `value` moves, as a program that reads the JSON sees it.
fn collect_payments(value: &Value, facts: &mut Vec<String>) {
    if value.get("amount_minor").is_some() {
        let names = ["debtor_member", "creditor_member", "currency", "remittance"];
        let amount_minor = value["amount_minor"].to_string().replace('"', "");
        let amount_minor = amount_minor.parse::<u64>();
        facts.push(format!(
            "{:?} {amount_minor:?}",
            names.map(|name| &value[name])
        ));
    }
    let fields = value.as_object().into_iter().flat_map(|map| map.values());
    (fields.chain(value.as_array().into_iter().flatten()))
        .for_each(|child| collect_payments(child, facts));
}

fn list_verified_facts(genesis: &Genesis, path: &Path) -> Result<Vec<String>> {
    let verifier = Arc::new(ProofVerifier::new(genesis.clone()));
    let (file, mut listing) = (SavedFile::open(path)?, Vec::new());
    let text = std::fs::read(path)?;
    match file.get_kind() {
        SavedFileKind::Empty => {}
        SavedFileKind::Statement => _ = verify_statement(&verifier, file, |_| Ok(Vec::new()))?,
        SavedFileKind::Positions => {
            let positions = CyclePositions::verify_file(&verifier, file)?;
            // The proof covers every cycle, and the sample selects the first.
            if positions.describe_coverage()?.starts_with("cycle 1") {
                positions.build_positions()?.write_csv(None, &mut listing)?;
            }
        }
        SavedFileKind::Export if verify_receipts(&verifier, path, Some(&mut listing)).is_ok() => {}
        SavedFileKind::Export => {
            listing.clear();
            audit_chains(&verifier, vec![ChainSource::from_export(file)], None)?;
        }
    }
    let mut facts = Vec::from_iter(String::from_utf8(listing)?.lines().map(str::to_owned));
    for line in text.split(|byte| *byte == b'\n') {
        collect_payments(
            &serde_json::from_slice(line).unwrap_or_default(),
            &mut facts,
        );
    }
    Ok(facts)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let ((genesis, expected), file) = (&*SAMPLE, tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, input).unwrap();
    for fact in list_verified_facts(genesis, file.path()).unwrap_or_default() {
        assert!(expected.contains(&fact), "{fact}");
    }
});
