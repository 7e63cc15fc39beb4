//! The transfer index within the ledger. `tests/index` has the tests of the index alone.

use delmora_storage::{
    BackgroundTask, HistoryAnswer, HistoryQuery, Ledger, MemoryFileSystem, StorageError,
};
use delmora_types::{AbsenceClaim, Assertion, Outcome};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::simulated::{CHAIN, Machine, ModelChain, OTHER_CHAIN, read_file, run_tasks, write_file};

/// Replaces the index of `target` by that of `source`.
fn copy_index(source: &Machine, target: &Machine) {
    let list_paths = |machine: &Machine| {
        let names = machine
            .disk
            .get_root()
            .get_subdirectory("index")
            .list_files();
        names
            .unwrap()
            .into_iter()
            .map(|name| format!("index/{name}"))
    };
    list_paths(target).for_each(|path| target.disk.get_root().remove_file(&path).unwrap());
    list_paths(source)
        .for_each(|path| write_file(&target.disk, &path, &read_file(&source.disk, &path)));
}

#[test]
fn index_that_is_missing_old_ahead_or_foreign_is_restored_before_it_answers() {
    for (chain, last_slot) in [(&CHAIN, 0), (&CHAIN, 30), (&CHAIN, 300), (&OTHER_CHAIN, 50)] {
        let source = Machine {
            chain,
            ..Machine::new(MemoryFileSystem::new(1), false)
        };
        let target = Machine::new(MemoryFileSystem::new(2), false);
        source.fill_ledger(last_slot);
        target.fill_ledger(150);
        copy_index(&source, &target);
        let mut ledger = target.open_ledger().unwrap();
        assert!(
            matches!(
                CHAIN.append_through(&mut ledger, 151),
                Err(StorageError::IndexUnavailable)
            ),
            "{last_slot}"
        );
        run_tasks(&ledger, 1);
        CHAIN.append_through(&mut ledger, 320).unwrap();
        CHAIN.check_reader(&ledger.get_reader());
    }
}

#[test]
fn absence_is_attested_from_history_and_not_across_its_gap() {
    let chain = Box::leak(Box::new(ModelChain::generate_version_3(1, 400, 2_000, 0)));
    let [complete, synced] = [1, 2].map(|seed| Machine {
        chain,
        ..Machine::new(MemoryFileSystem::new(seed), true)
    });
    let [complete, mut synced] = [complete.fill_ledger(400), synced.fill_ledger(0)];
    chain.install_state(&mut synced, 400).unwrap();
    while let Some(slots) = synced.get_reader().list_missing_ranges().pop() {
        let updates = chain
            .get_block(slots.end().0)
            .list_index_updates(chain.genesis.get_parameters());
        let live_from_ms = synced.get_reader().get_state().get_next_start_ms();
        synced
            .get_reader()
            .load_key_lists(*slots.end()..=*slots.end(), live_from_ms, &updates)
            .unwrap();
    }
    run_tasks(&complete, 100);
    assert!(
        complete
            .get_reader()
            .get_index_statistics()
            .history_entry_count
            > 1_000
    );

    // Slot 100 applies the first id of slot 50 again, because its window has passed.
    let transfer = chain.get_block(50).block.iter_transfers().next().unwrap();
    assert_eq!(chain.get_block(100).outcomes[3], Outcome::Applied);
    let check_absence = |ledger: &Ledger, offset_ms: i64| {
        let expires_at_ms = transfer.get_expires_at_ms().strict_add_signed(offset_ms);
        let assertion = Assertion::Absences(vec![AbsenceClaim {
            key: transfer.get_key(),
            expires_at_ms,
        }]);
        ledger.get_reader().check_assertion(&assertion).unwrap()
    };
    let cases = [
        (-1_001, true),
        (-1_000, false),
        (1_000, false),
        (8_000, true),
        (12_500, false),
        (30_000, true),
        (100_000, false),
    ];
    for (offset_ms, is_absent) in cases {
        assert_eq!(
            [&complete, &synced].map(|ledger| check_absence(ledger, offset_ms)),
            [is_absent, false],
            "{offset_ms}"
        );
    }
}

/// A copy of a running validator has each file from another moment.
#[test]
fn any_mix_of_stale_index_files_yields_the_right_outcomes() {
    let chain = Box::leak(Box::new(ModelChain::generate_version_3(1, 260, 20_000, 0)));
    let source = Machine {
        chain,
        ..Machine::new(MemoryFileSystem::new(1), false)
    };
    let snapshots = [60, 90, 100, 104, 130, 180].map(|slot| {
        source.fill_ledger(slot);
        source.disk.create_snapshot()
    });
    for seed in 0..40 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let target = Machine {
            disk: snapshots.choose(random).unwrap().create_snapshot(),
            cold_disk: None,
            chain,
        };
        for snapshot in snapshots.choose_multiple(random, 2) {
            let directory = snapshot.get_root().get_subdirectory("index");
            for name in directory.list_files().unwrap() {
                let path = format!("index/{name}");
                match random.random_range(0..8) {
                    0 => target.disk.get_root().remove_file(&path).unwrap(),
                    1..6 => write_file(&target.disk, &path, &read_file(snapshot, &path)),
                    _ => {}
                }
            }
        }
        // Each append compares its outcomes with the model's.
        let mut ledger = target.open_ledger().unwrap();
        let has_finished = (0..100).any(|_| {
            run_tasks(&ledger, 1);
            chain.append_through(&mut ledger, 260).is_ok()
        });
        assert!(has_finished, "seed {seed}");
    }
}

#[test]
fn index_of_a_fork_that_is_ahead_of_the_archive_is_discarded() {
    let window_ms = delmora_types::Parameters::DEFAULT_DEDUPLICATION_WINDOW_MS;
    let source = Machine {
        chain: Box::leak(Box::new(ModelChain::generate_fork(1, 300, window_ms, 1))),
        ..Machine::new(MemoryFileSystem::new(1), false)
    };
    let target = Machine::new(MemoryFileSystem::new(2), false);
    let transfers = (1..=299).flat_map(|slot| CHAIN.get_block(slot).block.iter_transfers());
    let keys = Vec::from_iter(transfers.map(|transfer| transfer.get_key()));
    let read_entries = |ledger: Ledger| {
        run_tasks(&ledger, 1);
        ledger.get_reader().look_up_transfers(&keys).unwrap()
    };
    source.fill_ledger(300);
    let expected = read_entries(target.fill_ledger(299));
    copy_index(&source, &target);
    let entries = read_entries(target.open_ledger().unwrap());
    assert!(entries == expected, "the index keeps entries of the fork");
}

/// Returns a machine of a chain with a short window, and one of its fork.
fn create_forked_machines(has_cold_store: bool) -> [Machine; 2] {
    [0, 1].map(|offset_ms| Machine {
        chain: Box::leak(Box::new(ModelChain::generate_version_3(
            1, 300, 2_000, offset_ms,
        ))),
        ..Machine::new(MemoryFileSystem::new(offset_ms), has_cold_store)
    })
}

/// Requires the history of a ledger that has executed all of `chain`.
fn check_history(chain: &'static ModelChain, ledger: &Ledger) {
    assert_eq!(ledger.get_reader().list_gaps(), []);
    let control = Machine {
        chain,
        ..Machine::new(MemoryFileSystem::new(9), false)
    };
    let transfers = (chain.blocks.iter()).flat_map(|finalized| finalized.block.iter_transfers());
    let queries = Vec::from_iter(transfers.map(|transfer| HistoryQuery {
        key: transfer.get_key(),
        deadline_ms: Some(transfer.get_expires_at_ms()),
    }));
    let [expected, answers] = [&control.fill_ledger(300), ledger]
        .map(|ledger| ledger.get_reader().look_up_history(&queries).unwrap());
    assert!(!expected.contains(&HistoryAnswer::Indeterminate));
    for (answer, expected) in answers.iter().zip(&expected) {
        assert_eq!(answer, expected);
    }
}

#[test]
fn empty_disk_does_not_adopt_the_history_of_a_fork() {
    let [mut machine, fork] = create_forked_machines(true);
    run_tasks(&fork.fill_ledger(200), 20);
    // The operator removes the fork's segments, and leaves its history and statement files.
    let cold_root = fork.cold_disk.as_ref().unwrap().get_root();
    for name in cold_root.list_files().unwrap() {
        if name.ends_with(".segment") {
            cold_root.remove_file(&name).unwrap();
        }
    }
    machine.cold_disk = fork.cold_disk;
    let mut ledger = machine.open_ledger().unwrap();
    machine.chain.install_state(&mut ledger, 300).unwrap();
    for _ in 0..200 {
        ledger.run_step(BackgroundTask::IndexHistory).unwrap();
        run_tasks(&ledger, 1);
        machine.chain.serve_gaps(&ledger.get_reader()).unwrap();
    }
    check_history(machine.chain, &ledger);
}

#[test]
fn index_of_a_fork_is_discarded_with_its_history() {
    let [machine, fork] = create_forked_machines(false);
    run_tasks(&fork.fill_ledger(200), 20);
    machine.fill_ledger(300);
    copy_index(&fork, &machine);
    let ledger = machine.open_ledger().unwrap();
    run_tasks(&ledger, 200);
    check_history(machine.chain, &ledger);
}
