//! An append-only list that keeps all but its last megabytes in a temporary file.

use std::fs::File;
use std::marker::PhantomData;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;

use borsh::{BorshDeserialize, BorshSerialize};

/// A smaller list needs no file.
const MAX_TAIL_BYTES: usize = 8 << 20;
const READ_BYTES: usize = 16 << 10;

/// The file has no name, and only its owner can read it. If it cannot be written, the items stay in memory.
#[derive(Debug)]
pub struct Spool<T> {
    file: Option<File>,
    /// The end of each item in the file followed by `tail`.
    end_offsets: Vec<u64>,
    file_bytes: u64,
    tail: Vec<u8>,
    /// The size of `tail` at which it is written.
    flush_bytes: usize,
    /// The offset and the result of the last read.
    cache: Mutex<(u64, Vec<u8>)>,
    item_type: PhantomData<fn() -> T>,
}

impl<T> Default for Spool<T> {
    fn default() -> Self {
        Self {
            file: None,
            end_offsets: Vec::new(),
            file_bytes: 0,
            tail: Vec::new(),
            flush_bytes: MAX_TAIL_BYTES,
            cache: Mutex::default(),
            item_type: PhantomData,
        }
    }
}

impl<T: BorshSerialize + BorshDeserialize> Spool<T> {
    pub(crate) fn push_item(&mut self, item: &T) {
        (item.serialize(&mut self.tail)).expect("a vector accepts all bytes");
        (self.end_offsets).push(self.file_bytes + self.tail.len() as u64);
        if self.tail.len() >= self.flush_bytes && self.flush_tail().is_err() {
            self.flush_bytes = usize::MAX;
        }
    }

    fn flush_tail(&mut self) -> std::io::Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile()?),
        };
        file.write_all_at(&self.tail, self.file_bytes)?;
        self.file_bytes += self.tail.len() as u64;
        self.tail.clear();
        Ok(())
    }

    pub(crate) fn count_items(&self) -> usize {
        self.end_offsets.len()
    }

    /// # Panics
    /// If the file is unreadable, since a caller must not continue with only some of the items.
    pub(crate) fn read_item(&self, index: usize) -> T {
        let start = (index.checked_sub(1)).map_or(0, |previous| self.end_offsets[previous]);
        let end = self.end_offsets[index];
        let decode_item = |offset: u64, bytes: &[u8]| {
            let bytes = &bytes[(start - offset) as usize..(end - offset) as usize];
            borsh::from_slice(bytes).expect("the temporary file in TMPDIR is unchanged")
        };
        let Some(file) = self.file.as_ref().filter(|_| start < self.file_bytes) else {
            return decode_item(self.file_bytes, &self.tail);
        };
        let (offset, bytes) = &mut *self.cache.lock().expect("no reader has panicked");
        if start < *offset || end > *offset + bytes.len() as u64 {
            let read_end = end.max(start + READ_BYTES as u64).min(self.file_bytes);
            bytes.resize((read_end - start) as usize, 0);
            (file.read_exact_at(bytes, start)).expect("the temporary file in TMPDIR is readable");
            *offset = start;
        }
        decode_item(*offset, bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_are_read_back_in_any_order_with_or_without_a_file() {
        let build_item = |index: usize| vec![index as u8; [10, 300, 20_000][index % 3]];
        for is_writable in [true, false] {
            let mut spool = Spool::default();
            if !is_writable {
                spool.file = Some(File::open(std::env::current_exe().unwrap()).unwrap());
            }
            (0..3000).for_each(|index| spool.push_item(&build_item(index)));
            assert_eq!(spool.tail.len() < MAX_TAIL_BYTES, is_writable);
            for index in (0..3000).chain((0..3000).map(|index| index * 701 % 3000)) {
                assert_eq!(spool.read_item(index), build_item(index), "{index}");
            }
        }
    }
}
