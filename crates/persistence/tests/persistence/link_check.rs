//! An observer's comparison of its own execution with the proved one.

use delmora_persistence::{Finalizer, LedgerTask};
use delmora_storage::{MemoryFileSystem, StorageError};
use delmora_types::{CertifiedBlock, ChainLink, Hash, Slot};

use crate::support::{append_empty_block, create_genesis, open_ledger};

#[test]
fn a_block_is_appended_only_if_its_execution_yields_the_proved_link() {
    let genesis = create_genesis();
    let create_ledger = || open_ledger(&MemoryFileSystem::new(1), &genesis);
    let proved = append_empty_block(&mut create_ledger(), &genesis);
    let other_link = ChainLink {
        chain_hash: Hash([1; 32]),
        ..proved.link
    };
    for link in [proved.link, other_link] {
        let (mut ledger, mut finalizer) = (create_ledger(), Finalizer::new(Slot(0)));
        let (block, certificate) = (proved.block.clone(), proved.certificate.clone());
        finalizer.push_task(LedgerTask::CheckLink(block.clone(), link));
        finalizer.push_task(LedgerTask::Finalize {
            block: CertifiedBlock { block, certificate },
            is_logged: true,
        });
        for _ in 0..2 {
            match finalizer.run_step(&mut ledger) {
                Err(StorageError::Diverged { slot }) => {
                    assert_eq!((link, slot), (other_link, Slot(1)))
                }
                result => assert!(result.is_ok() && link == proved.link, "{result:?}"),
            }
        }
        let published = finalizer.take_progress(&ledger).blocks;
        assert_eq!(published.len(), usize::from(link == proved.link));
    }
}
