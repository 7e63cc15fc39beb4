//! Data directories whose index an earlier release may have damaged.

use std::fs;
use std::path::Path;

use delmora_storage::{BackgroundTask, Ledger, LedgerOptions, StorageError};
use delmora_types::{AbsenceClaim, Assertion, Genesis, HistoryAnswer, MemberId, Slot};

use crate::chain::open_data_directory;
use crate::fixture::Fixture;
use crate::samples::{load_sample, open_sample};
use crate::simulated::run_tasks;
use crate::tarball::extract_sample;

const PAID_SLOT: Slot = Slot(230);

fn open_ledger(directory: &Path, genesis: &Genesis) -> Ledger {
    let data_directory = open_data_directory(&directory.join("data"), genesis);
    Ledger::open_without_threads(&data_directory, genesis, LedgerOptions::default(), None).unwrap()
}

/// This validator attested the expiry of a paid transfer. It had a window of 20 s, applied the
/// transfer in slot 230, lost its only table after slot 340 and restored it from its peers' key lists.
#[test]
fn index_that_release_0_2_0_damaged_confirms_no_absence_and_is_rebuilt() {
    let directory = tempfile::tempdir().unwrap();
    extract_sample("index-hole-v2", directory.path());
    let genesis = Genesis::load(directory.path().join("genesis.json")).unwrap();
    for _ in 0..2 {
        let ledger = open_ledger(directory.path(), &genesis);
        let reader = ledger.get_reader();
        let finalized = reader.read_block(PAID_SLOT).unwrap();
        let paid = AbsenceClaim::from(finalized.iter_outcomes().next().unwrap().0);
        let mut unpaid = paid;
        unpaid.key.debtor_member = MemberId(1);
        let is_confirmed_absent = |claim| {
            matches!(
                reader.check_assertion(&Assertion::Absences(vec![claim])),
                Ok(true)
            )
        };
        for _ in 0..10 {
            assert!(!is_confirmed_absent(paid));
            run_tasks(&ledger, 1);
        }
        assert!(is_confirmed_absent(unpaid));
        let query = reader.get_state().find_history_query(&paid).unwrap();
        let answers = reader.look_up_history(&[query]).unwrap();
        assert!(matches!(answers[0], HistoryAnswer::Applied(entry) if entry.slot == PAID_SLOT));
    }
}

#[track_caller]
fn assert_index_unavailable(fixture: &Fixture, ledger: &Ledger) {
    let result = fixture.is_index_correct(&ledger.get_reader());
    assert!(
        matches!(result, Err(StorageError::IndexUnavailable)),
        "{result:?}"
    );
}

#[test]
fn uncompared_index_of_version_1_answers_nothing_until_all_its_blocks_are_read() {
    for name in ["ledger-v1", "ledger-v1-release-0.4.0"] {
        let (fixture, config) = load_sample(name, None);
        let index_path = fixture.get_data_path().join("index");
        if name != "ledger-v1" {
            fs::remove_file(index_path.join("v2-migration.progress")).unwrap();
        }
        let (cold_path, moved_path) = (
            fixture.get_cold_path(),
            fixture.directory.path().join("moved"),
        );
        fs::rename(&cold_path, &moved_path).unwrap();
        for _ in 0..2 {
            let ledger = open_sample(&fixture, &config).unwrap();
            while ledger
                .run_step(BackgroundTask::IndexRefill)
                .unwrap_or(false)
            {}
            ledger.run_step(BackgroundTask::IndexMaintain).unwrap();
            assert_index_unavailable(&fixture, &ledger);
        }
        fs::rename(&moved_path, &cold_path).unwrap();
        let ledger = open_sample(&fixture, &config).unwrap();
        run_tasks(&ledger, 1);
        fixture.check_reader(&ledger.get_reader());
        assert!(!index_path.join("v1.sqlite").exists() && !index_path.join("v1.pages").exists());
    }
}

#[test]
fn index_that_release_0_4_0_has_compared_needs_no_old_block() {
    let (fixture, _) = load_sample("ledger-v1-release-0.4.0", None);
    let reader = fixture.open_manual_ledger().get_reader();
    assert!(fixture.is_index_correct(&reader).unwrap());
}
