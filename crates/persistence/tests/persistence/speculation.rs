//! The result of an undecided block is kept for its decision.

use delmora_persistence::BlockExecutor;
use delmora_storage::{DataDirectory, Ledger, LedgerOptions};

use crate::support::{build_empty_block, create_genesis};

#[test]
fn speculation_is_used_only_for_its_own_block() {
    let (genesis, root) = (create_genesis(), tempfile::tempdir().unwrap());
    let (network_id, public_key) = (
        genesis.get_network_id(),
        genesis.get_validators()[0].public_key,
    );
    let directory = DataDirectory::open(root.path(), &network_id, &public_key).unwrap();
    let mut ledger =
        Ledger::open_without_threads(&directory, &genesis, LedgerOptions::default(), None).unwrap();
    let mut executor = BlockExecutor::default();
    for (slot, speculates_other_block) in [(1, false), (2, true)] {
        let [next, other, later] = [(slot, 0), (slot, 1), (slot + 1, 0)]
            .map(|(slot, timestamp_ms)| build_empty_block(&genesis, slot, timestamp_ms));
        assert_eq!(executor.speculate_block(&ledger, &later.block), None);
        let link = executor.speculate_block(&ledger, &next.block).unwrap();
        if speculates_other_block {
            assert_ne!(
                executor.speculate_block(&ledger, &other.block).unwrap(),
                link
            );
        }
        assert_eq!(ledger.get_reader().get_last_slot().0, slot - 1);
        assert_eq!(executor.append_block(&mut ledger, next).unwrap().link, link);
    }
}
