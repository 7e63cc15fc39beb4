//! Looks up payments without sending or signing anything.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result};
use delmora_types::Configuration;

use crate::error::InvalidInput;
use crate::input::{InputOptions, Row, TransferFile, check_totals};
use crate::network::Network;
use crate::receipt_file::{LINE_PREFIX, read_receipt_rows};
use crate::results::{ResultWriter, Summary};
use crate::row_result::{IdQuery, RowResult, RowStatus, Subjects};
use crate::text::{BYTE_ORDER_MARK, strip_byte_order_mark};

/// Returns the rows of `path`, which is a transfer file or a receipts file, and may be a pipe.
pub fn read_lookup_rows(
    path: &Path,
    configuration: &Configuration,
    options: &InputOptions,
) -> Result<Vec<Row>> {
    let read_rows = || {
        let (mut file, mut prefix) = (File::open(path)?, Vec::new());
        let prefix_bytes = BYTE_ORDER_MARK.len() + LINE_PREFIX.len();
        (file.by_ref().take(prefix_bytes as u64)).read_to_end(&mut prefix)?;
        let reader = prefix.as_slice().chain(file);
        if !strip_byte_order_mark(&prefix).starts_with(LINE_PREFIX) {
            return Ok(TransferFile::read_from(reader, configuration, options)?.rows);
        }
        let rows = read_receipt_rows(reader)?;
        check_totals(&rows, options).map_err(InvalidInput::mark_error)?;
        anyhow::Ok(rows)
    };
    read_rows().with_context(|| path.display().to_string())
}

/// Looks up one id, and describes the content that took effect.
pub async fn look_up_id(
    network: &Network,
    query: &IdQuery,
    writer: ResultWriter,
) -> Result<Summary> {
    look_up_subjects(network, &Subjects::Id(query), writer).await
}

/// Looks up `rows`.
pub async fn look_up_rows(
    network: &Network,
    rows: &[Row],
    writer: ResultWriter,
) -> Result<Summary> {
    look_up_subjects(network, &Subjects::from_rows(&rows), writer).await
}

async fn look_up_subjects(
    network: &Network,
    subjects: &Subjects<'_>,
    mut writer: ResultWriter,
) -> Result<Summary> {
    let client = network.start_client()?;
    // It verifies a proof, because the validators of another network would answer `unknown`.
    client.get_finalized_slot().await?;
    let write_result = |index: usize, result| {
        subjects.visit_subject(index, |subject| {
            let mut result = RowResult::from_payment(subject, result, network);
            result.add_id_scope(subject, network);
            writer.write_result(subject, result)
        })
    };
    let payments = subjects.iter_payments();
    client.look_up_payments(payments, write_result).await?;
    writer.append_quorum_votes(&client).await?;
    writer.finish(RowStatus::is_finalized)
}
