//! Which records the log has, and which of its files belong to this chain. It does no I/O.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;

use delmora_types::{Hash, PermanentLog, PermanentRecord};

use super::file::LogFile;

/// The newest missing records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LogGap {
    pub first_number: u64,
    pub last_number: u64,
    /// The log's hash after the last of them, which the chain state proves.
    pub last_hash: Hash,
}

pub(super) struct Contents {
    /// That of the ledger's last state.
    pub log: PermanentLog,
    /// The last records, which are in no file yet.
    pub unflushed: VecDeque<Arc<PermanentRecord>>,
    /// The files that hashes link to `log`, newest first and without a gap.
    pub linked_files: VecDeque<LogFile>,
    /// The files below the gap, oldest first. They may be of another chain, so they are not read.
    pub unlinked_files: Vec<LogFile>,
    /// Files that are damaged, replaced or of another chain.
    pub retired_names: Vec<String>,
}

impl Contents {
    pub fn new(log: PermanentLog, files: Vec<LogFile>, retired_names: Vec<String>) -> Self {
        let mut contents = Self {
            log,
            unflushed: VecDeque::new(),
            linked_files: VecDeque::new(),
            unlinked_files: files,
            retired_names,
        };
        // After a crash, a file can exist beside a wider one that replaces it.
        (contents.unlinked_files)
            .sort_by_key(|file| (file.last_number, Reverse(file.first_number)));
        contents.link_files();
        contents
    }

    /// Returns the number of the last record before `unflushed`.
    pub fn get_flushed_number(&self) -> u64 {
        self.log.record_count - self.unflushed.len() as u64
    }

    /// Returns the number of the record before the linked ones, and the log's hash after it.
    fn get_linked_start(&self) -> (u64, Hash) {
        match (self.linked_files.back(), self.unflushed.front()) {
            (Some(file), _) => (file.first_number - 1, file.previous_hash),
            (None, Some(record)) => (self.get_flushed_number(), record.previous.head),
            (None, None) => (self.log.record_count, self.log.head),
        }
    }

    pub fn find_gap(&self) -> Option<LogGap> {
        let (last_number, last_hash) = self.get_linked_start();
        (last_number > 0).then(|| LogGap {
            first_number: self
                .unlinked_files
                .last()
                .map_or(0, |file| file.last_number)
                + 1,
            last_number,
            last_hash,
        })
    }

    /// Links each file that precedes the linked records, and retires those that contradict or overlap them.
    pub fn link_files(&mut self) {
        while let (number, hash) = self.get_linked_start()
            && let Some(file) = self
                .unlinked_files
                .pop_if(|file| file.last_number >= number)
        {
            match (file.last_number, file.last_hash) == (number, hash) {
                true => self.linked_files.push_back(file),
                false => self.retired_names.push(file.format_name()),
            }
        }
    }

    /// Unlinks the files from `index` of `linked_files` on.
    fn unlink_files(&mut self, index: usize) {
        self.unlinked_files
            .extend(self.linked_files.drain(index..).rev());
    }

    /// Continues at the later `log`, without the records in between.
    pub fn skip_to(&mut self, log: PermanentLog) {
        self.unlink_files(0);
        self.unflushed.clear();
        self.log = log;
        self.link_files();
    }

    /// Adds the written `file`, in place of any that it includes.
    pub fn insert_file(&mut self, file: LogFile) {
        let name = file.format_name();
        self.retired_names.retain(|retired| *retired != name);
        let flushed_count = file.last_number.saturating_sub(self.get_flushed_number());
        self.unflushed.drain(..flushed_count as usize);
        self.unlink_files(
            self.linked_files
                .partition_point(|other| other.first_number > file.last_number),
        );
        let start =
            (self.unlinked_files).partition_point(|other| other.last_number < file.first_number);
        let end =
            (self.unlinked_files).partition_point(|other| other.last_number <= file.last_number);
        let replaced = self.unlinked_files.splice(start..end, [file]);
        (self.retired_names).extend(
            replaced
                .filter(|other| *other != file)
                .map(|other| other.format_name()),
        );
        self.link_files();
    }

    /// Makes a gap of the linked `file`. Returns `false` if it is not linked any more.
    pub fn discard_file(&mut self, file: &LogFile) -> bool {
        let Some(index) = self.linked_files.iter().position(|other| other == file) else {
            return false;
        };
        self.unlink_files(index + 1);
        self.linked_files.pop_back();
        self.retired_names.push(file.format_name());
        true
    }

    /// Returns the newest linked file that is not too recent.
    pub fn find_linked_file(&self, is_too_recent: impl Fn(&LogFile) -> bool) -> Option<LogFile> {
        (self
            .linked_files
            .get(self.linked_files.partition_point(is_too_recent)))
        .copied()
    }
}
