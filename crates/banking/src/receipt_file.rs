//! Receipts files: JSON Lines with transfers and their receipts. They only ever grow.

mod appender;
mod line;
mod reader;

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result};

pub(crate) use self::appender::ReceiptAppender;
use self::line::StoredLine;
pub(crate) use self::line::{ReceiptParser, StoredReceipt};
use self::reader::LINE_PREFIX;
pub(crate) use self::reader::{iter_complete_lines, iter_lines};
use crate::input::Row;
use crate::output::read_prefix;

/// Returns the transfers of `path` as rows, or `None` if it is not a receipts file.
pub fn read_receipt_rows(path: &Path) -> Result<Option<Vec<Row>>> {
    // Reading the prefix of a pipe would consume it.
    if !path.is_file() || read_prefix(path, LINE_PREFIX.len())? != LINE_PREFIX {
        return Ok(None);
    }
    let mut rows = Vec::new();
    for item in iter_complete_lines(&File::open(path)?) {
        let (line, text) = item?;
        let parse_line = || serde_json::from_slice::<StoredLine>(&text)?.into_transfers();
        let transfers = parse_line().with_context(|| format!("{}: line {line}", path.display()))?;
        rows.extend(transfers.into_iter().map(|unsigned| Row {
            line,
            reference: "".into(),
            date_ms: None,
            unsigned,
        }));
    }
    Ok(Some(rows))
}
