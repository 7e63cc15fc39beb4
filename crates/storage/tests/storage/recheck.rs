//! The data directory of a validator of release 0.2.0 that attested the expiry of a paid transfer.
//!
//! It had a window of 20 s, applied the transfer in slot 230, lost its only table after slot 340
//! and restored it from its peers' key lists. The sample omits the WAL.

use std::ops::RangeInclusive;
use std::path::Path;

use delmora_storage::{IndexOptions, Ledger, LedgerOptions, open_index};
use delmora_types::{AbsenceClaim, Assertion, Genesis, HistoryAnswer, MemberId, Slot};

use crate::chain::{build_block, open_data_directory};
use crate::simulated::run_tasks;
use crate::tarball::extract_sample;

const PAID_SLOT: Slot = Slot(230);

fn open_ledger(directory: &Path, genesis: &Genesis) -> Ledger {
    let data_directory = open_data_directory(&directory.join("data"), genesis);
    Ledger::open_without_threads(&data_directory, genesis, LedgerOptions::default(), None).unwrap()
}

fn append_empty_block(ledger: &mut Ledger) {
    let state = ledger.get_reader().get_state();
    let (slot, links) = (state.get_link().slot.next(), state.get_links());
    let window = state.get_configuration().get_parameters().window as usize;
    let anchor = links[links.len() - window].chain_hash;
    let block = build_block(slot, state.get_next_start_ms(), anchor, []);
    ledger.append_block(block).unwrap();
}

#[test]
fn index_that_release_0_2_0_damaged_confirms_no_absence_and_is_repaired() {
    let [directory, control_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    extract_sample("index-hole-v2", directory.path());
    extract_sample("index-hole-v2", control_directory.path());
    let genesis = Genesis::load(directory.path().join("genesis.json")).unwrap();
    let mut ledger = open_ledger(directory.path(), &genesis);
    let reader = ledger.get_reader();
    let finalized = reader.read_block(PAID_SLOT).unwrap();
    let paid = AbsenceClaim::from(finalized.iter_outcomes().next().unwrap().0);
    let mut unpaid = paid;
    unpaid.key.debtor_member = MemberId(1);
    let query = reader.get_state().find_history_query(&paid).unwrap();

    // Without the recheck, the sample gives the wrong answer.
    let data_directory = open_data_directory(&control_directory.path().join("data"), &genesis);
    let index = open_index(&data_directory, &genesis, IndexOptions::default(), None).unwrap();
    index.limit_recheck(RangeInclusive::new(1, 0));
    let answers = index.look_up_history(&[query], index.get_tip().link.slot);
    assert_eq!(answers.unwrap(), [HistoryAnswer::Absent]);

    let is_confirmed_absent = |ledger: &Ledger, claim| {
        let assertion = Assertion::Absences(vec![claim]);
        ledger.get_reader().check_assertion(&assertion).unwrap()
    };
    let is_rechecking =
        |ledger: &Ledger| (ledger.get_reader().get_index_statistics()).is_rechecking_recent_history;
    assert!(is_rechecking(&ledger) && !is_confirmed_absent(&ledger, unpaid));
    for _ in 0..2 * genesis.get_parameters().window {
        assert!(!is_confirmed_absent(&ledger, paid));
        assert_eq!(reader.list_missing_ranges(), []);
        append_empty_block(&mut ledger);
        run_tasks(&ledger, 1);
    }
    assert!(!is_rechecking(&ledger));
    drop((ledger, reader));

    let ledger = open_ledger(directory.path(), &genesis);
    assert!(!is_rechecking(&ledger) && is_confirmed_absent(&ledger, unpaid));
    let answers = ledger.get_reader().look_up_history(&[query]).unwrap();
    assert!(matches!(answers[0], HistoryAnswer::Applied(entry) if entry.slot == PAID_SLOT));
}
