//! A state sync on a disk that fails (R11).

use delmora_core::{Input, VerifiedState};
use delmora_persistence::{Finalizer, LedgerTask};
use delmora_storage::{DiskFault, MemoryFileSystem};
use delmora_types::Slot;

use crate::support::{append_empty_block, create_genesis, open_ledger};

/// The core aborts on an `Input::Archived` above its finalized slot.
#[test]
fn a_partly_installed_state_is_not_reported_and_its_retry_succeeds() {
    let genesis = create_genesis();
    let mut source = open_ledger(&MemoryFileSystem::new(1), &genesis);
    let blocks = [(); 3].map(|()| append_empty_block(&mut source, &genesis));
    let verified = VerifiedState {
        state: source.get_reader().get_state(),
        tip: (*blocks[2]).clone(),
    };
    for fault in [DiskFault::FailedWrite, DiskFault::FailedSync] {
        for path in ["archive", "archive/v2-0.catalog", "archive/v2-1.catalog"] {
            let disk = MemoryFileSystem::new(1);
            let (mut ledger, mut finalizer) =
                (open_ledger(&disk, &genesis), Finalizer::new(Slot(0)));
            finalizer.push_task(LedgerTask::InstallState(verified.clone().into()));
            disk.inject_fault(fault, path);
            assert!(
                finalizer.run_step(&mut ledger).is_err(),
                "{fault:?} in {path}"
            );
            // The background task may run before the retry.
            assert_eq!(ledger.sync_archive().unwrap(), Slot(0));
            assert!(finalizer.take_progress(&ledger).inputs.is_empty());

            finalizer.run_step(&mut ledger).unwrap();
            let inputs = finalizer.take_progress(&ledger).inputs;
            assert!(matches!(
                inputs[..],
                [Input::StateInstalled(_), Input::Archived(Slot(3))]
            ));
            drop(ledger);
            disk.lose_power();
            let state = open_ledger(&disk, &genesis).get_reader().get_state();
            assert_eq!(state.get_link(), verified.tip.link);
        }
    }
}
