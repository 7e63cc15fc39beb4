//! Receipts files: JSON Lines with transfers and their receipts. They only ever grow.

mod appender;
mod encoder;
mod line;
mod line_verifier;
mod reader;

use std::collections::BTreeSet;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result};
use delmora_types::Slot;

pub(crate) use self::appender::ReceiptAppender;
pub use self::encoder::ReceiptEncoder;
use self::line::StoredLine;
pub use self::line_verifier::{LineVerifier, VerifiedLine};
pub(crate) use self::reader::{
    LINE_PREFIX, LinePosition, iter_complete_lines, iter_lines, iter_located_lines,
};
pub use self::reader::{count_torn_bytes, is_torn_line, iter_receipt_lines};
use crate::anchors::AnchorSource;
use crate::input::Row;
use crate::network::Network;

/// Returns the transfers of a receipts file as rows.
pub fn read_receipt_rows(file: impl Read) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for item in iter_complete_lines(file) {
        let (line, text) = item?;
        let parse_line = || StoredLine::parse_line(&text)?.into_receipts();
        let receipts = parse_line().with_context(|| format!("line {line}"))?;
        rows.extend((receipts.into_iter()).map(|(unsigned, _)| Row::from_transfer(line, unsigned)));
    }
    Ok(rows)
}

/// Waits for the anchors of `slots` and appends them to the receipts file `path`, so that it
/// verifies offline after the validator set has changed. It does not hold the file's lock while it waits.
pub async fn anchor_receipts(network: &Network, path: &Path, slots: &BTreeSet<Slot>) -> Result<()> {
    let client = network.start_client()?;
    let (mut source, mut anchors) = (AnchorSource::new(&client, &network.verifier), Vec::new());
    for slot in slots {
        anchors.extend(source.fetch_anchor(*slot).await);
    }
    let (path, verifier) = (path.to_owned(), network.verifier.clone());
    let append_anchors = move || {
        let mut appender = ReceiptAppender::open(&path, verifier)?;
        appender.append_anchors(&anchors)?;
        appender.sync_file().map(drop)
    };
    tokio::task::spawn_blocking(append_anchors).await?
}
