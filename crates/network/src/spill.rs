//! Temporary files for messages that do not fit the memory budgets.
//!
//! One thread performs all file operations, so the network thread never waits for the disk.
//! The data of each write stays charged to a receive window or to the send memory until it ends.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use bytes::Bytes;

use crate::Permit;

enum Operation {
    Append(Bytes, Option<Permit>),
    Read(Range<usize>, Box<dyn FnOnce(io::Result<Vec<u8>>) + Send>),
    Remove,
}

/// Creates files. The thread exits once this and all files are dropped.
#[derive(Debug)]
pub(crate) struct SpillStore {
    sender: Sender<(u64, Operation)>,
    next_id: AtomicU64,
}

impl SpillStore {
    pub fn start(directory: PathBuf) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        thread::Builder::new()
            .name("network-spill".into())
            .spawn(move || run_operations(&directory, receiver))?;
        Ok(Self {
            sender,
            next_id: AtomicU64::new(0),
        })
    }

    pub fn create_file(&self) -> SpillFile {
        SpillFile {
            id: self.next_id.fetch_add(1, Ordering::Relaxed),
            sender: self.sender.clone(),
        }
    }
}

/// A file without a name, so a crash leaves nothing behind. Dropping it frees its space.
#[derive(Debug)]
pub(crate) struct SpillFile {
    id: u64,
    sender: Sender<(u64, Operation)>,
}

impl SpillFile {
    fn send_operation(&self, operation: Operation) {
        (self.sender.send((self.id, operation))).expect("the thread outlives its files");
    }

    /// Returns at once, and releases `permit` after the write.
    pub fn append_bytes(&self, bytes: Bytes, permit: Option<Permit>) {
        self.send_operation(Operation::Append(bytes, permit));
    }

    /// Returns at once, and calls `notify` when the result is available. That also reports the
    /// failure of an earlier write.
    pub fn start_read(
        &self,
        range: Range<usize>,
        notify: impl FnOnce() + Send + 'static,
    ) -> Receiver<io::Result<Vec<u8>>> {
        let (sender, receiver) = mpsc::channel();
        let deliver = move |result| {
            drop(sender.send(result));
            notify();
        };
        self.send_operation(Operation::Read(range, Box::new(deliver)));
        receiver
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        self.send_operation(Operation::Remove);
    }
}

fn run_operations(directory: &Path, operations: Receiver<(u64, Operation)>) {
    let mut files = HashMap::<u64, io::Result<File>>::new();
    for (id, operation) in operations {
        let previous = files.remove(&id);
        let open_file = || previous.unwrap_or_else(|| tempfile::tempfile_in(directory));
        match operation {
            Operation::Append(bytes, _permit) => {
                files.insert(
                    id,
                    open_file().and_then(|mut file| file.write_all(&bytes).map(|()| file)),
                );
            }
            Operation::Read(range, deliver) => {
                let mut content = vec![0; range.len()];
                let result = open_file().and_then(|file| {
                    file.read_exact_at(&mut content, range.start as u64)?;
                    files.insert(id, Ok(file));
                    Ok(content)
                });
                if let Err(error) = &result {
                    tracing::warn!(?directory, %error, "cannot store a message in a temporary file");
                }
                // The kind of a disk error must not count as that of a failed path.
                deliver(result.map_err(io::Error::other));
            }
            Operation::Remove => {}
        }
    }
}
