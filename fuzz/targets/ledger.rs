//! A data directory and its cold store after arbitrary damage: every read returns the stored value
//! or an error.
#![no_main]

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use delmora_fuzz::{Patch, apply_patch, extract_sample};
use delmora_storage::{ColdStoreConfig, DataDirectory, Ledger, LedgerOptions};
use delmora_types::{FinalizedBlock, Genesis, Outcome, Slot};

struct Sample {
    genesis: Genesis,
    /// The relative path and content of each file.
    files: Vec<(PathBuf, Vec<u8>)>,
    /// The blocks that have transfers.
    blocks: Vec<Arc<FinalizedBlock>>,
}

static SAMPLES: LazyLock<[Sample; 2]> = LazyLock::new(|| [1, 4].map(load_sample));

fn load_sample(protocol_version: u32) -> Sample {
    let path = format!("storage/tests/samples/ledger-v{protocol_version}.tar.gz");
    let directory = extract_sample(&path);
    let genesis = Genesis::load(directory.path().join("genesis.json")).unwrap();
    let mut files = Vec::new();
    let mut paths = Vec::from(["data", "cold store"].map(|name| directory.path().join(name)));
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
        } else {
            let name = path.strip_prefix(&directory).unwrap().to_owned();
            files.push((name, fs::read(path).unwrap()));
        }
    }
    files.sort();
    let ledger = open_ledger(directory.path(), &genesis).unwrap();
    let reader = ledger.get_reader();
    let blocks = (1..=reader.get_last_slot().0)
        .map(|slot| reader.read_block(Slot(slot)).unwrap())
        .filter(|finalized| !finalized.outcomes.is_empty())
        .collect();
    Sample {
        genesis,
        files,
        blocks,
    }
}

fn open_ledger(path: &Path, genesis: &Genesis) -> delmora_storage::Result<Ledger> {
    let public_key = &genesis.get_validators()[0].public_key;
    let directory = DataDirectory::open(&path.join("data"), &genesis.get_network_id(), public_key)?;
    let options = LedgerOptions {
        sync_interval: Duration::from_secs(60),
        cold_store: Some(ColdStoreConfig {
            url: format!("file://{}/cold store", path.display())
                .parse()
                .unwrap(),
            local_budget_bytes: u64::MAX,
            options: Default::default(),
        }),
        ..LedgerOptions::default()
    };
    Ledger::open(&directory, genesis, options)
}

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Patch>)| {
    let (sample, patches) = (&SAMPLES[usize::from(input.0)], input.1);
    let (directory, mut files) = (tempfile::tempdir().unwrap(), sample.files.clone());
    patches
        .iter()
        .for_each(|patch| apply_patch(&mut files, patch));
    for (name, content) in files {
        let path = directory.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }
    let Ok(ledger) = open_ledger(directory.path(), &sample.genesis) else {
        return assert!(!patches.is_empty());
    };
    let reader = ledger.get_reader();
    for expected in &sample.blocks {
        let slot = expected.link.slot;
        match reader.read_block(slot) {
            Ok(block) => assert_eq!(block, *expected),
            Err(error) => assert!(!patches.is_empty(), "{error}"),
        }
        if let Ok(summary) = reader.read_summary(slot) {
            assert_eq!(summary, expected.as_ref().into());
        }
        let keys: Vec<_> = expected
            .iter_outcomes()
            .filter(|(_, outcome)| *outcome == Outcome::Applied)
            .map(|(transfer, _)| transfer.get_key())
            .collect();
        let expected_slot = Some(slot).filter(|slot| *slot <= reader.get_last_slot());
        for entry in reader.look_up_transfers(&keys).unwrap_or_default() {
            assert_eq!(entry.map(|entry| entry.slot), expected_slot);
        }
    }
});
