//! Remembers which rows were submitted under each batch id.
//!
//! A row without an id gets one from its content, so the ledger cannot tell an edited row from a
//! new payment. The record can: an edit removes one id and adds another.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{Read, Write};

use anyhow::{Context, Result, bail, ensure};
use delmora_types::Hash;

use crate::input::Row;
use crate::network::Network;

const ID_BYTES: usize = 16;

/// Durably adds `rows` to the record of `batch_id`, unless they replace recorded rows.
pub fn record_batch(network: &Network, batch_id: &str, rows: &[Row]) -> Result<()> {
    ensure!(
        !batch_id.trim().is_empty(),
        "an empty --batch-id only looks up a file that was paid without one; to pay the rest of that file, submit its --dry-run output"
    );
    let directory = network.state_directory.join("batches");
    let lowest_debtor = rows.iter().map(|row| row.get_key().debtor_member.0).min();
    let name = Hash::compute(&[
        &network.get_configuration().get_network_id().0,
        &lowest_debtor.unwrap_or_default().to_be_bytes(),
        batch_id.as_bytes(),
    ]);
    let path = directory.join(format!("{name}.v1"));
    let describe_failure = || format!("cannot update {} in state_directory", path.display());
    let read_record = || {
        fs::create_dir_all(&directory)?;
        let mut file = File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(&path)?;
        file.lock()?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        anyhow::Ok((file, bytes))
    };
    let (mut file, bytes) = read_record().with_context(describe_failure)?;
    let (stored_ids, _torn_id) = bytes.as_chunks::<ID_BYTES>();
    let mut missing_ids: HashSet<_> = stored_ids.iter().collect();
    let new_rows: Vec<_> = rows
        .iter()
        .filter(|row| !missing_ids.remove(&row.get_key().id))
        .collect();
    if let Some(row) = new_rows.first()
        && !missing_ids.is_empty()
    {
        bail!(
            "line {} is new, and {} rows that were submitted under --batch-id {batch_id:?} are missing: an edited row would be paid beside its original. Nothing was sent; put only the rows that are still to be paid into a file with a new --batch-id",
            row.line,
            missing_ids.len()
        );
    }
    let new_ids: Vec<_> = new_rows.iter().flat_map(|row| row.get_key().id).collect();
    let mut append_ids = || {
        file.set_len(size_of_val(stored_ids) as u64)?;
        file.write_all(&new_ids)?;
        file.sync_all()?;
        File::open(&directory)?.sync_all()
    };
    append_ids().with_context(describe_failure)
}
