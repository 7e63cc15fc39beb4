//! An immutable file of checksummed pages, with parity.
//!
//! A checksum covers the file's random id and the page's number, and no page ever changes. So a
//! torn, stale or misdirected page fails its checksum, and is then computed from its column.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Context;
use crate::archive::Source;
use crate::file_system::{File, OpenMode, ReadRequest};
use crate::{ColdStore, Result, StorageError};

pub(super) const PAGE_BYTES: usize = 4096;
/// The checksum follows the payload.
pub(super) const PAYLOAD_BYTES: usize = PAGE_BYTES - size_of::<u64>();
/// The size of a sequential read or write, and of the longest damage that parity always repairs.
pub(super) const MAX_ROW_PAGE_COUNT: u64 = 64;
const ROWS_PER_STRIPE: u64 = 32;
/// More reads overflow a device's queue, which delays the WAL and moves reads to kernel threads.
const MAX_PARALLEL_LOCAL_READ_COUNT: usize = 64;
/// Each takes a connection. At 30 ms a request, they stay below the 5,500 a second of an S3 prefix.
const MAX_PARALLEL_COLD_READ_COUNT: usize = 128;

pub(super) const TABLE_SUFFIX: &str = ".table";
/// A history file gets this suffix once the saved manifest lists it, and may then be uploaded.
pub(super) const HISTORY_SUFFIX: &str = ".history";

pub(super) fn format_file_name(id: u64, suffix: &str) -> String {
    format!("v2-{id:016x}{suffix}")
}

pub(super) fn xor_bytes(target: &mut [u8], source: &[u8]) {
    (target.iter_mut().zip(source)).for_each(|(target, source)| *target ^= source);
}

/// A file is a sequence of stripes: up to 32 rows of pages, then a row with each column's XOR.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Layout {
    pub id: u64,
    /// Without parity pages, which have no number.
    pub page_count: u64,
    pub row_page_count: u64,
}

impl Layout {
    /// Returns the layout of an empty file.
    pub fn new(id: u64, expected_page_count: u64) -> Self {
        let row_page_count = expected_page_count.div_ceil(ROWS_PER_STRIPE);
        Self {
            id,
            page_count: 0,
            row_page_count: row_page_count.clamp(1, MAX_ROW_PAGE_COUNT),
        }
    }

    pub fn get_stripe_page_count(&self) -> u64 {
        self.row_page_count * ROWS_PER_STRIPE
    }

    pub fn get_file_bytes(&self) -> u64 {
        let stripe_count = self.page_count.div_ceil(self.get_stripe_page_count());
        (self.page_count + stripe_count * self.row_page_count) * PAGE_BYTES as u64
    }

    pub fn compute_checksum(&self, number: u64, payload: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(payload, self.id.wrapping_add(number)).to_be_bytes()
    }

    fn is_page_valid(&self, number: u64, page: &[u8]) -> bool {
        page.len() == PAGE_BYTES
            && page[PAYLOAD_BYTES..] == self.compute_checksum(number, &page[..PAYLOAD_BYTES])
    }

    /// Returns whether `source` has the file's length and only valid pages, and calls `visit_page` with
    /// their payloads. It repairs nothing.
    pub fn check_pages(&self, source: &Source, mut visit_page: impl FnMut(&[u8])) -> Result<bool> {
        for start in (0..self.page_count).step_by(self.get_stripe_page_count() as usize) {
            let ((numbers, parity_offset), offset) =
                (self.get_stripe(start), self.get_offset(start));
            let end_offset = parity_offset + self.row_page_count * PAGE_BYTES as u64;
            let bytes = source.read_range(offset, end_offset)?;
            if bytes.len() as u64 != end_offset - offset {
                return Ok(false);
            }
            for (number, page) in numbers.zip(bytes.chunks(PAGE_BYTES)) {
                if !self.is_page_valid(number, page) {
                    return Ok(false);
                }
                visit_page(&page[..PAYLOAD_BYTES]);
            }
        }
        Ok(true)
    }

    fn get_offset(&self, number: u64) -> u64 {
        (number + number / self.get_stripe_page_count() * self.row_page_count) * PAGE_BYTES as u64
    }

    /// Returns the pages of the stripe that includes page `number`, and the offset of its parity.
    fn get_stripe(&self, number: u64) -> (Range<u64>, u64) {
        let start = number - number % self.get_stripe_page_count();
        let end = (start + self.get_stripe_page_count()).min(self.page_count);
        (start..end, self.get_offset(end - 1) + PAGE_BYTES as u64)
    }
}

enum Location {
    Local(File),
    Cold(ColdStore),
    Missing,
}

pub(super) struct PagedFile {
    context: Arc<Context>,
    pub layout: Layout,
    location: Location,
    is_damaged: AtomicBool,
    is_lost: AtomicBool,
}

impl PagedFile {
    /// Looks for the file in the order in which a history file moves.
    pub fn open(
        context: &Arc<Context>,
        layout: Layout,
        cold_store: Option<&ColdStore>,
    ) -> Result<Self> {
        let mut location = cold_store
            .cloned()
            .map_or(Location::Missing, Location::Cold);
        for suffix in [TABLE_SUFFIX, HISTORY_SUFFIX] {
            let name = format_file_name(layout.id, suffix);
            if let Some(file) = context.directory.find_file(&name, OpenMode::Write)? {
                location = Location::Local(file);
                break;
            }
        }
        Ok(Self {
            context: context.clone(),
            layout,
            is_damaged: AtomicBool::new(false),
            is_lost: AtomicBool::new(matches!(location, Location::Missing)),
            location,
        })
    }

    /// Returns whether the file is missing, or a read has found damage that parity cannot repair.
    pub fn is_lost(&self) -> bool {
        self.is_lost.load(Ordering::Relaxed)
    }

    /// Returns whether a read has found damage in an object, which cannot be repaired in place.
    pub fn is_damaged_object(&self) -> bool {
        self.is_cold() && self.is_damaged.load(Ordering::Relaxed)
    }

    fn is_cold(&self) -> bool {
        matches!(self.location, Location::Cold(_))
    }

    /// Reads numbered pages in parallel. Calls `visit_page` with each index in `pages` and its payload.
    pub fn read_pages(
        pages: &[(&Self, u64)],
        mut visit_page: impl FnMut(usize, &[u8]),
    ) -> Result<()> {
        let group_length = match pages.iter().any(|(file, _)| file.is_cold()) {
            true => MAX_PARALLEL_COLD_READ_COUNT,
            false => MAX_PARALLEL_LOCAL_READ_COUNT,
        };
        let mut index = 0;
        for group in pages.chunks(group_length) {
            let requests: Vec<_> = (group.iter())
                .map(|(file, number)| (*file, file.layout.get_offset(*number)))
                .collect();
            let results = Self::read_unverified(&requests, PAGE_BYTES)?;
            for ((file, number), page) in group.iter().zip(results) {
                visit_page(index, &file.verify_page(*number, page)?);
                index += 1;
            }
        }
        Ok(())
    }

    /// Reads the payloads of a non-empty prefix of the pages `numbers`, with one request.
    pub fn read_consecutive_pages(&self, numbers: Range<u64>) -> Result<Vec<Bytes>> {
        let (stripe, _) = self.layout.get_stripe(numbers.start);
        let end = numbers
            .end
            .min(stripe.end)
            .min(numbers.start + MAX_ROW_PAGE_COUNT);
        let mut bytes =
            self.read_row(self.layout.get_offset(numbers.start), end - numbers.start)?;
        (numbers.start..end)
            .map(|number| self.verify_page(number, bytes.split_to(PAGE_BYTES.min(bytes.len()))))
            .collect()
    }

    /// Calls `visit_page` with the number and the payload of each of the pages `numbers`.
    pub fn scan_pages(
        &self,
        mut numbers: Range<u64>,
        mut visit_page: impl FnMut(u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        while !numbers.is_empty() {
            for payload in self.read_consecutive_pages(numbers.clone())? {
                visit_page(numbers.start, &payload)?;
                numbers.start += 1;
            }
        }
        Ok(())
    }

    /// Verifies and repairs the stripe that includes page `number`, with its parity.
    pub fn scrub_stripe(&self, number: u64) -> Result<()> {
        let (layout, (stripe, parity_offset)) = (&self.layout, self.layout.get_stripe(number));
        let mut parity = vec![0; layout.row_page_count as usize * PAGE_BYTES];
        self.scan_pages(stripe, |number, payload| {
            let page = &mut parity[(number % layout.row_page_count) as usize * PAGE_BYTES..];
            xor_bytes(page, payload);
            xor_bytes(
                &mut page[PAYLOAD_BYTES..],
                &layout.compute_checksum(number, payload),
            );
            Ok(())
        })?;
        if self.read_row(parity_offset, layout.row_page_count)? != parity {
            self.write_repair(parity_offset, &parity);
        }
        Ok(())
    }

    fn read_row(&self, offset: u64, page_count: u64) -> Result<Bytes> {
        let mut results =
            Self::read_unverified(&[(self, offset)], page_count as usize * PAGE_BYTES)?;
        Ok(results.pop().unwrap_or_default())
    }

    fn read_unverified(requests: &[(&Self, u64)], length: usize) -> Result<Vec<Bytes>> {
        let Some((first, _)) = requests.first() else {
            return Ok(Vec::new());
        };
        let (mut local_requests, mut cold_starts, mut cold_store) = (Vec::new(), Vec::new(), None);
        for &(file, offset) in requests {
            match &file.location {
                Location::Local(file) => local_requests.push(ReadRequest {
                    file,
                    offset,
                    length,
                }),
                Location::Cold(store) => {
                    cold_store = Some(store);
                    cold_starts.push((format_file_name(file.layout.id, HISTORY_SUFFIX), offset));
                }
                Location::Missing => return Err(StorageError::IndexUnavailable),
            }
        }
        let local_pages = first.context.directory.read_ranges(&local_requests)?;
        let Some(store) = cold_store else {
            return Ok(local_pages);
        };
        let cold_pages = store.read_ranges(&cold_starts, length)?;
        let mut pages = [local_pages.into_iter(), cold_pages.into_iter()];
        Ok((requests.iter())
            .filter_map(|(file, _)| pages[usize::from(file.is_cold())].next())
            .collect())
    }

    fn verify_page(&self, number: u64, mut page: Bytes) -> Result<Bytes> {
        if !self.layout.is_page_valid(number, &page) {
            page = self.repair_page(number)?;
        }
        page.truncate(PAYLOAD_BYTES);
        Ok(page)
    }

    #[cold]
    fn repair_page(&self, number: u64) -> Result<Bytes> {
        let (layout, (stripe, parity_offset)) = (&self.layout, self.layout.get_stripe(number));
        let column = number % layout.row_page_count;
        let requests: Vec<_> = (stripe.start + column..stripe.end)
            .step_by(layout.row_page_count as usize)
            .filter(|other| *other != number)
            .map(|other| (self, layout.get_offset(other)))
            .chain([(self, parity_offset + column * PAGE_BYTES as u64)])
            .collect();
        let compute_page = |others: Vec<Bytes>| {
            let mut page = vec![0; PAGE_BYTES];
            others.iter().for_each(|other| xor_bytes(&mut page, other));
            layout.is_page_valid(number, &page).then_some(page)
        };
        let mut page = compute_page(Self::read_unverified(&requests, PAGE_BYTES)?);
        if page.is_none() && !self.is_lost() {
            // An outage of the device must not discard the file.
            let original = self.read_confirmed_page(layout.get_offset(number))?;
            if layout.is_page_valid(number, &original) {
                return Ok(original);
            }
            let others = (requests.iter()).map(|(_, offset)| self.read_confirmed_page(*offset));
            page = compute_page(others.collect::<Result<_>>()?);
        }
        let Some(page) = page else {
            self.is_lost.store(true, Ordering::Relaxed);
            return Err(StorageError::IndexUnavailable);
        };
        self.write_repair(layout.get_offset(number), &page);
        Ok(page.into())
    }

    fn read_confirmed_page(&self, offset: u64) -> Result<Bytes> {
        match &self.location {
            Location::Local(file) => file.read_confirmed(offset, PAGE_BYTES),
            Location::Cold(store) => {
                let name = format_file_name(self.layout.id, HISTORY_SUFFIX);
                store.read_confirmed(&name, offset, PAGE_BYTES)
            }
            Location::Missing => Err(StorageError::IndexUnavailable),
        }
    }

    /// It needs no fsync: if the write is lost, the next read repairs the page again.
    fn write_repair(&self, offset: u64, bytes: &[u8]) {
        self.context.counters.repaired_page_count.add(1);
        let error = match &self.location {
            Location::Local(file) => file.write_at(offset, bytes).err(),
            _ => None,
        };
        if !self.is_damaged.swap(true, Ordering::Relaxed) {
            let file = format_file_name(self.layout.id, "");
            tracing::warn!(
                file,
                offset,
                ?error,
                "repaired a damaged page of the transfer index"
            );
        }
    }
}
