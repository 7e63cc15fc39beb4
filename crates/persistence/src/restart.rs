//! Rebuilds the core from the archive and the WAL.

use std::io;
use std::path::PathBuf;

use delmora_core::{LogEntry, Now, Record, Replica, Restorer, Setup};
use delmora_mempool::Run;
use delmora_storage::{DataDirectory, Ledger, StorageError, Wal, WalError, WalOptions};
use delmora_types::Slot;

use crate::GroupWriter;
use crate::undecided_filter::UndecidedFilter;
use crate::wal_payload::Payload;

/// Why a data directory cannot be recovered.
#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    /// The archive cannot be read.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// The WAL cannot be opened.
    #[error("cannot open the WAL in {}: {cause}", path.display())]
    Wal { path: PathBuf, cause: WalError },
    /// A WAL record has a valid checksum and an unknown encoding.
    #[error("a record of the WAL in {} was written by an incompatible version: {cause}", path.display())]
    WalRecord { path: PathBuf, cause: io::Error },
}

/// The result of [`recover_replica`].
pub struct Recovered {
    pub replica: Replica,
    pub wal: GroupWriter,
    /// Accepted transfers that are not finalized. The core seals them again.
    pub pending_runs: Vec<Run>,
    /// See [`recover_wal`].
    pub is_damaged: bool,
}

/// Opens the WAL of `directory`, and passes its entries to `visit_entry` in order. Also returns
/// whether a record or a staged batch is lost (R6.2). A loss that precedes a [`Record::Rejoin`] with
/// `is_state_lost` does not count: the floor or override that ends that state covers all earlier
/// records. `directory` sets the `owner_id` of `options`.
pub fn recover_wal(
    directory: &DataDirectory,
    ledger: &Ledger,
    options: WalOptions,
    mut visit_entry: impl FnMut(LogEntry),
) -> Result<(GroupWriter, bool), RecoveryError> {
    let wal_directory = directory.create_wal_directory()?;
    let path = wal_directory.get_path().to_owned();
    let (stager, archived_slot) = (ledger.create_stager(), ledger.get_reader().get_last_slot());
    let (mut lost_batch_count, mut result) = (0_u64, Ok(()));
    let mut records_after_logged_loss: Option<usize> = None;
    let mut decode_record = |payload: &[u8]| {
        records_after_logged_loss = records_after_logged_loss.map(|count| count + 1);
        match Payload::decode(payload) {
            Ok(Payload::Record(record)) => {
                if matches!(record, Record::Rejoin(state) if state.is_state_lost) {
                    (records_after_logged_loss, lost_batch_count) = (Some(0), 0);
                }
                Ok(Some(record))
            }
            Ok(Payload::StagedBatch(_, slot)) if slot <= archived_slot => Ok(None),
            Ok(Payload::StagedBatch(staged, slot)) => {
                let batch = stager.read_batch(&staged)?;
                lost_batch_count += u64::from(batch.is_none());
                Ok(batch.map(|batch| Record::Batch(batch, slot)))
            }
            Err(cause) => Err(RecoveryError::WalRecord {
                path: path.clone(),
                cause,
            }),
        }
    };
    let visit_payload = |slot, payload: &[u8]| match decode_record(payload) {
        Ok(Some(record)) => visit_entry(LogEntry {
            retain_through: Slot(slot),
            record,
        }),
        Ok(None) => {}
        Err(error) => result = Err(error),
    };
    let options = WalOptions {
        owner_id: directory.get_owner_id(),
        ..options
    };
    let (wal, recovery) =
        Wal::open(wal_directory, options, visit_payload).map_err(|cause| RecoveryError::Wal {
            path: path.clone(),
            cause,
        })?;
    result?;
    let is_damage_logged =
        records_after_logged_loss.is_some_and(|count| count < recovery.intact_suffix_count);
    let is_damaged = (recovery.is_damaged && !is_damage_logged) || lost_batch_count > 0;
    if is_damaged {
        tracing::warn!(path = %path.display(), lost_batch_count, "the WAL is damaged, which counts as lost state");
    }
    Ok((GroupWriter::new(wal, Some(stager)), is_damaged))
}

/// Restores the core at the last slot of the newly opened `ledger`. `observe_entry` sees each WAL entry.
pub fn recover_replica(
    setup: &Setup,
    directory: &DataDirectory,
    ledger: &Ledger,
    wal_options: WalOptions,
    now: Now,
    mut observe_entry: impl FnMut(&LogEntry),
) -> Result<Recovered, RecoveryError> {
    let reader = ledger.get_reader();
    let last_certificate = match reader.read_summary(reader.get_last_slot()) {
        Ok(summary) => Some(summary.certificate),
        // An empty chain has no certificate, and a corrupt block is restored from peers.
        Err(StorageError::NotFound { .. } | StorageError::Corrupt { .. }) => None,
        Err(error) => return Err(error.into()),
    };
    let mut restorer = Restorer::new(setup.clone(), &reader.get_state(), last_certificate, now);
    restorer.restore_proofs(reader.list_configuration_proofs(0, usize::MAX));
    // The WAL can be far larger than the memory, so decided transfers are dropped as it is read.
    let (mut record_count, mut filter) = (0_u64, UndecidedFilter::new(reader.clone()));
    let (wal, is_damaged) = recover_wal(directory, ledger, wal_options, |entry| {
        record_count += 1;
        observe_entry(&entry);
        match entry.record {
            Record::Submitted(runs) => filter.add_runs(runs, entry.retain_through),
            record => restorer.replay_record(record),
        }
        if filter.is_group_full() {
            filter.flush_runs(|run, undecided| restorer.restore_run(run, undecided));
        }
    })?;
    filter.flush_runs(|run, undecided| restorer.restore_run(run, undecided));
    let (replica, pending_runs) = restorer.finish(is_damaged);
    tracing::info!(
        archived_slot = %reader.get_last_slot(),
        record_count,
        pending_transfer_count = pending_runs.iter().map(Run::get_transfer_count).sum::<usize>(),
        "recovered the data directory"
    );
    Ok(Recovered {
        replica,
        wal,
        pending_runs,
        is_damaged,
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use delmora_core::Config;
    use delmora_storage::{BackgroundTask, IndexOptions, LedgerOptions};
    use delmora_types::dealer::{DealtNetwork, deal_network};
    use delmora_types::{
        Batch, Block, CertifiedBlock, CommitCertificate, GenesisVerifier, Manifest, Parameters,
        Transfer, TransferBody, ValidatorIndex, View,
    };

    use super::*;
    use crate::BlockStore;
    use crate::WalGroup;

    const GENESIS_TIME_MS: u64 = 1_000_000;
    const WINDOW_MS: u64 = 4_000_000;

    #[test]
    fn restored_transfers_are_pending_unless_they_are_already_final() {
        assert_only_undecided_transfers_are_restored(3, false, 2);
        // A permanent entry decides every later attempt.
        assert_only_undecided_transfers_are_restored(4, false, 1);
    }

    #[test]
    fn a_lost_index_table_restores_no_paid_transfer() {
        assert_only_undecided_transfers_are_restored(3, true, 2);
        assert_only_undecided_transfers_are_restored(4, true, 2);
    }

    fn assert_only_undecided_transfers_are_restored(
        protocol_version: u32,
        loses_index_table: bool,
        expected_count: usize,
    ) {
        let parameters = Parameters {
            deduplication_window_ms: Some(WINDOW_MS),
            ..Parameters::new(GENESIS_TIME_MS)
        };
        let network = deal_network(1, parameters, &[("region", "127.0.0.1:0"); 4], 1).unwrap();
        let network = network.with_protocol_version(protocol_version).unwrap();
        let (genesis, network_id) = (&network.genesis, network.genesis.get_network_id());
        // The last one outlives the index entry of the first, so a block must skip it.
        let transfers = [(1, WINDOW_MS), (2, WINDOW_MS), (1, WINDOW_MS + 1)]
            .map(|(id, lifetime_ms)| sign_transfer(&network, id, lifetime_ms));

        let root = tempfile::tempdir().unwrap();
        let public_key = &genesis.get_validators()[0].public_key;
        let directory = DataDirectory::open(root.path(), &network_id, public_key).unwrap();
        let open_ledger = || {
            let index = IndexOptions {
                flush_slot_count: 1,
                ..IndexOptions::SMALL
            };
            let options = LedgerOptions {
                index,
                ..LedgerOptions::default()
            };
            Ledger::open_without_threads(&directory, genesis, options, None).unwrap()
        };
        let mut ledger = open_ledger();
        log_transfers(&directory, &ledger, &transfers);
        append_block(&network, &mut ledger, &transfers[..1]);
        if loses_index_table {
            ledger.sync_archive().unwrap();
            while ledger.run_step(BackgroundTask::IndexMaintain).unwrap() {}
            drop(ledger);
            for entry in std::fs::read_dir(root.path().join("index")).unwrap() {
                let path = entry.unwrap().path();
                if path
                    .extension()
                    .is_some_and(|extension| extension == "table")
                {
                    std::fs::remove_file(path).unwrap();
                }
            }
            ledger = open_ledger();
            let keys = [transfers[0].as_ref().get_key()];
            ledger.get_reader().look_up_transfers(&keys).unwrap_err();
        }

        assert_eq!(
            recover_pending_runs(&network, &directory, &ledger),
            Run::from_transfers(&transfers[1..=expected_count])
        );
    }

    /// The quota permits seven payments.
    fn deal_network_with_quota() -> DealtNetwork {
        let parameters = Parameters {
            permanent_id_quota: Some(8),
            ..Parameters::new(GENESIS_TIME_MS)
        };
        deal_network(1, parameters, &[("region", "127.0.0.1:0"); 4], 1).unwrap()
    }

    fn open_manual_ledger(network: &DealtNetwork) -> (tempfile::TempDir, DataDirectory, Ledger) {
        let (genesis, root) = (&network.genesis, tempfile::tempdir().unwrap());
        let public_key = &genesis.get_validators()[0].public_key;
        let directory =
            DataDirectory::open(root.path(), &genesis.get_network_id(), public_key).unwrap();
        let ledger =
            Ledger::open_without_threads(&directory, genesis, LedgerOptions::default(), None);
        (root, directory, ledger.unwrap())
    }

    /// KB1035.
    #[test]
    #[should_panic = "the refused transfer is restored"]
    fn a_transfer_that_a_skipped_slot_has_refused_is_not_restored() {
        let network = deal_network_with_quota();
        let [(_root, directory, mut ledger), (_peer_root, _, mut peer)] =
            [(); 2].map(|()| open_manual_ledger(&network));
        let transfers = Vec::from_iter((1..=9).map(|id| sign_transfer(&network, id, WINDOW_MS)));
        log_transfers(&directory, &ledger, &transfers[8..]);
        append_block(&network, &mut peer, &transfers);
        append_block(&network, &mut peer, &transfers[..1]);
        let reader = peer.get_reader();
        let (state, tip) = (reader.get_state(), reader.read_block(Slot(2)).unwrap());
        (ledger.install_state(state.as_ref().clone(), &tip)).unwrap();
        let runs = recover_pending_runs(&network, &directory, &ledger);
        assert!(runs.is_empty(), "the refused transfer is restored");
    }

    /// KB1035.
    #[test]
    fn a_refused_transfer_is_restored_only_from_a_later_submission() {
        let network = deal_network_with_quota();
        let (_root, directory, mut ledger) = open_manual_ledger(&network);
        let transfers = Vec::from_iter((1..=10).map(|id| sign_transfer(&network, id, WINDOW_MS)));
        let assert_pending = |ledger: &mut Ledger, indexes: &[usize]| {
            ledger.sync_archive().unwrap();
            let runs = recover_pending_runs(&network, &directory, ledger);
            let ids = runs
                .iter()
                .flat_map(Run::iter)
                .map(|transfer| transfer.get_key().id[0]);
            assert_eq!(Vec::from_iter(ids.map(|id| usize::from(id) - 1)), indexes);
        };
        log_transfers(&directory, &ledger, &transfers);
        append_block(&network, &mut ledger, &transfers[..9]);
        assert_pending(&mut ledger, &[9]);
        log_transfers(&directory, &ledger, &transfers[8..9]);
        assert_pending(&mut ledger, &[9, 8]);
        append_block(&network, &mut ledger, &transfers[8..9]);
        append_block(&network, &mut ledger, &transfers[..1]);
        assert_pending(&mut ledger, &[9]);
    }

    fn sign_transfer(network: &DealtNetwork, id: u8, lifetime_ms: u64) -> Transfer {
        let body = TransferBody {
            id: [id; 16],
            amount_minor: 1,
            currency: "EUR".to_owned(),
            expires_at_ms: GENESIS_TIME_MS + lifetime_ms,
            ..TransferBody::default()
        };
        (body.sign(
            &network.genesis.get_network_id(),
            &network.member_keys[0].secret_key,
        ))
        .unwrap()
    }

    fn log_transfers(directory: &DataDirectory, ledger: &Ledger, transfers: &[Transfer]) {
        let (mut wal, _) = recover_wal(directory, ledger, WalOptions::default(), drop).unwrap();
        let entry = LogEntry {
            retain_through: ledger.get_reader().get_last_slot() + delmora_core::RETENTION_SLOTS,
            record: Record::Submitted(Run::from_transfers(transfers)),
        };
        wal.start_group(WalGroup::new(vec![entry], None, None));
        wal.sync_records().unwrap();
    }

    /// The chain must be shorter than a window.
    fn append_block(network: &DealtNetwork, ledger: &mut Ledger, transfers: &[Transfer]) {
        let state = ledger.get_reader().get_state();
        let (slot, anchor) = (
            state.get_link().slot.next(),
            network.genesis.get_network_id(),
        );
        let batch = Batch::from_transfers(transfers).unwrap();
        let digests = vec![batch.get_digest()];
        let manifest = Manifest::new(
            slot,
            ValidatorIndex(0),
            state.get_next_start_ms(),
            anchor,
            digests,
        )
        .unwrap();
        let certificate = CommitCertificate {
            slot,
            view: View(0),
            block_hash: manifest.get_block_hash(),
            signatures: network.sign_message(b"storage verifies no signature", 3),
        };
        let block = Block::new(manifest, vec![batch]).unwrap();
        (ledger.append_block(CertifiedBlock { block, certificate })).unwrap();
    }

    fn recover_pending_runs(
        network: &DealtNetwork,
        directory: &DataDirectory,
        ledger: &Ledger,
    ) -> Vec<Run> {
        let (genesis, keys) = (&network.genesis, &network.validator_keys[0]);
        let setup = Setup {
            genesis: Arc::new(genesis.clone()),
            index: ValidatorIndex(0),
            signer: Arc::new(keys.clone()),
            verifier: Arc::new(GenesisVerifier::new(genesis)),
            secret_key: Arc::new(keys.get_secret_key().clone()),
            bootstrap_peers: Vec::new(),
            trusted_configuration: None,
            config: Config::default(),
            nonce: [0; 32],
            runtime_record: None,
        };
        let now = Now {
            monotonic_ms: 0,
            wall_ms: GENESIS_TIME_MS,
        };
        let recovered = recover_replica(
            &setup,
            directory,
            ledger,
            WalOptions::default(),
            now,
            |_| {},
        );
        recovered.unwrap().pending_runs
    }
}
