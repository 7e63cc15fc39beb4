//! Temporary files for received messages that do not fit their lane's memory.
//!
//! One thread performs all file operations, so the network thread never waits for the disk.
//! Permits bound its queue.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use crate::Permit;

enum Operation {
    Append(Vec<u8>, Permit),
    Read(usize, Sender<io::Result<Vec<u8>>>),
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
        // Without the thread, `read_content` fails.
        drop(self.sender.send((self.id, operation)));
    }

    /// Returns at once, and releases `permit` after the write.
    pub fn append_bytes(&self, bytes: &[u8], permit: Permit) {
        self.send_operation(Operation::Append(bytes.to_vec(), permit));
    }

    /// Waits for the disk. Also reports the failure of an earlier write.
    pub fn read_content(self, byte_count: usize) -> io::Result<Vec<u8>> {
        let (sender, receiver) = mpsc::channel();
        self.send_operation(Operation::Read(byte_count, sender));
        receiver.recv().map_err(io::Error::other)?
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
            Operation::Read(byte_count, sender) => {
                let mut content = vec![0; byte_count];
                let result = open_file().and_then(|file| file.read_exact_at(&mut content, 0));
                drop(sender.send(result.map(|()| content)));
            }
            Operation::Remove => {}
        }
    }
}
