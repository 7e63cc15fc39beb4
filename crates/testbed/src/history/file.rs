//! Record files: a version line, then a zstd stream of delta-coded postcard values.

use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use delmora_types::View;
use parking_lot::Mutex;

use super::delta::{DeltaCoder, Direction};
use super::record::{NetworkSummary, Record};

/// File name extension of record files.
pub const RECORD_EXTENSION: &str = "records";
const VERSION_LINE: &[u8] = b"delmora-records 6\n";
/// Earlier versions have a subset of the record kinds.
const READABLE_VERSION_LINES: [&[u8]; 5] = [
    b"delmora-records 2\n",
    b"delmora-records 3\n",
    b"delmora-records 4\n",
    b"delmora-records 5\n",
    VERSION_LINE,
];
const FLUSH_INTERVAL: Duration = Duration::from_secs(2);
const COMPRESSION_LEVEL: i32 = 3;

/// Appends records to a new file. Clones share the file.
#[derive(Clone)]
pub struct Recorder(Arc<Mutex<RecordWriter>>);

struct RecordWriter {
    path: PathBuf,
    encoder: zstd::Encoder<'static, File>,
    delta_coder: DeltaCoder,
    last_flush: Instant,
    first_error: Option<anyhow::Error>,
}

impl RecordWriter {
    fn write_value(&mut self, value: &impl serde::Serialize) -> Result<()> {
        self.encoder.write_all(&postcard::to_stdvec(value)?)?;
        if self.last_flush.elapsed() >= FLUSH_INTERVAL {
            self.encoder.flush()?;
            self.last_flush = Instant::now();
        }
        Ok(())
    }
}

impl Recorder {
    /// Creates the file at `path`, which must not exist.
    pub fn create_file(path: &Path, network: &NetworkSummary) -> Result<Self> {
        let mut file = File::create_new(path)
            .with_context(|| format!("cannot create record file {}", path.display()))?;
        file.write_all(VERSION_LINE)?;
        let mut writer = RecordWriter {
            path: path.to_owned(),
            encoder: zstd::Encoder::new(file, COMPRESSION_LEVEL)?,
            delta_coder: DeltaCoder::new(Direction::Encode),
            last_flush: Instant::now(),
            first_error: None,
        };
        writer.write_value(&(network, network.backup_views))?;
        writer.encoder.flush()?;
        Ok(Self(Arc::new(Mutex::new(writer))))
    }

    /// Appends `record`. [`Recorder::finish_file`] reports a failed write.
    pub fn append_record(&self, mut record: Record) {
        let mut writer = self.0.lock();
        if writer.first_error.is_none() {
            writer.delta_coder.transform_record(&mut record);
            writer.first_error = writer.write_value(&record).err();
        }
    }

    /// Completes the file, and returns the first write error if there was one.
    pub fn finish_file(&self) -> Result<()> {
        let mut writer = self.0.lock();
        let result = match writer.first_error.take() {
            Some(error) => Err(error),
            None => writer.encoder.do_finish().map_err(Into::into),
        };
        result.with_context(|| format!("cannot write record file {}", writer.path.display()))
    }
}

/// Reads a record file. If its writer was killed, the records up to the last flush are returned.
pub fn read_record_file(
    path: &Path,
) -> Result<(NetworkSummary, impl Iterator<Item = Result<Record>> + use<>)> {
    let file_bytes = std::fs::read(path)?;
    let compressed = READABLE_VERSION_LINES
        .iter()
        .find_map(|line| file_bytes.strip_prefix(*line))
        .context("the first line is not \"delmora-records\" with a version from 2 to 6")?;
    let mut bytes = Vec::new();
    let is_truncated = match zstd::Decoder::new(compressed)?.read_to_end(&mut bytes) {
        Ok(_) => false,
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => true,
        Err(error) => return Err(error.into()),
    };
    let (mut network, mut remaining): (NetworkSummary, _) = postcard::take_from_bytes(&bytes)?;
    (network.backup_views, remaining) = match READABLE_VERSION_LINES[3..]
        .iter()
        .any(|line| file_bytes.starts_with(line))
    {
        true => postcard::take_from_bytes(remaining)?,
        // Every coin view of those runs has a certificate of `View::DECISION`.
        false => (View::DECISION.0 - 1, remaining),
    };
    let (mut offset, mut delta_coder) = (
        bytes.len() - remaining.len(),
        DeltaCoder::new(Direction::Decode),
    );
    let decode_record = move || match postcard::take_from_bytes(&bytes[offset..]) {
        Ok((mut record, remaining)) => {
            delta_coder.transform_record(&mut record);
            offset = bytes.len() - remaining.len();
            Some(Ok(record))
        }
        Err(postcard::Error::DeserializeUnexpectedEnd) if is_truncated || offset == bytes.len() => {
            None
        }
        Err(error) => Some(Err(error.into())),
    };
    Ok((network, std::iter::from_fn(decode_record)))
}
