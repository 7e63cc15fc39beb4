//! Rebuilds the core from the archive and the WAL.

use delmora_core::{Record, Replica, Restorer, Setup};
use delmora_storage::{DataDirectory, Ledger, StorageError, Wal, WalOptions};
use delmora_types::{ChainLink, Transfer};

use crate::Error;
use crate::clock::Clock;
use crate::wal_payload::Payload;

pub(crate) struct Recovered {
    pub replica: Replica,
    pub wal: Wal,
    /// The last link of the archive.
    pub tip: ChainLink,
    /// Accepted transfers that are not finalized. The core seals them again.
    pub pending_transfers: Vec<Transfer>,
}

pub(crate) fn recover_replica(
    setup: &Setup,
    directory: &DataDirectory,
    ledger: &Ledger,
    clock: Clock,
) -> Result<Recovered, Error> {
    let (reader, links) = (ledger.get_reader(), ledger.get_recent_links());
    let tip = *links.last().expect("the links include slot 0");
    let last_certificate = match reader.read_certified_header(tip.slot) {
        Ok((_, certificate)) => Some(certificate),
        // An empty chain has no certificate, and a corrupt block is repaired from peers.
        Err(StorageError::NotFound { .. } | StorageError::Corrupt { .. }) => None,
        Err(error) => return Err(error.into()),
    };
    let mut restorer = Restorer::new(setup.clone(), &links, last_certificate, clock.get_now());

    let wal_directory = directory.create_wal_directory()?;
    let path = wal_directory.get_path().to_owned();
    let stager = ledger.create_stager();
    let (mut record_count, mut lost_batch_count, mut failure) = (0_u64, 0_u64, None);
    let apply_record = |_, payload: &[u8]| {
        record_count += 1;
        match Payload::decode(payload) {
            Ok(Payload::Record(record)) => restorer.replay_record(record),
            Ok(Payload::StagedBatch(_, slot)) if slot <= tip.slot => {}
            Ok(Payload::StagedBatch(staged, slot)) => match stager.read_batch(&staged) {
                Ok(Some(batch)) => restorer.replay_record(Record::Batch(batch, slot)),
                Ok(None) => lost_batch_count += 1,
                Err(error) => failure = Some(error.into()),
            },
            Err(cause) => {
                let path = path.clone();
                failure = Some(Error::WalRecord { path, cause });
            }
        }
    };

    let (wal, recovery) =
        Wal::open(wal_directory, WalOptions::default(), apply_record).map_err(|cause| {
            Error::Wal {
                path: path.clone(),
                cause,
            }
        })?;
    if let Some(error) = failure {
        return Err(error);
    }
    let is_damaged = recovery.is_damaged || lost_batch_count > 0;
    if is_damaged {
        tracing::warn!(path = %path.display(), lost_batch_count, "the WAL is damaged, which counts as lost state");
    }

    // While the index is being rebuilt every transfer counts as pending; R7 skips the repeats.
    let is_pending = |transfer: &Transfer| {
        !reader
            .look_up_transfers(&[transfer.as_ref().get_key()])
            .is_ok_and(|entries| entries[0].is_some())
    };
    let (replica, pending_transfers) = restorer.finish(is_damaged, is_pending);
    tracing::info!(
        archived_slot = %tip.slot,
        record_count,
        pending_transfer_count = pending_transfers.len(),
        "recovered the data directory"
    );
    Ok(Recovered {
        replica,
        wal,
        tip,
        pending_transfers,
    })
}
