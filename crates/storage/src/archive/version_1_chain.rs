//! Binds version 1 segments to this chain. Their checksums do not cover the network, so a segment
//! counts only if chain hashes connect it to the last version 1 slot or to the genesis.

use delmora_types::{ChainLink, Hash, Slot};
use parking_lot::Mutex;

use super::layout::{Layout, Version};
use super::segment::Segment;
use crate::checksum::{decode_seeded, encode_seeded};
use crate::{Directory, OpenMode, Result, StorageError};

/// A cache of [`Version1Chain::last_hashes`]. If it is lost, the segments are read again.
const CACHE_FILE: &str = "v1-chain-hashes";

/// The local and the cold copies of the segments.
pub(super) trait SegmentCopies {
    fn get_layout(&self) -> &Layout;

    /// Opens the copies of segment `number`, which may be of another chain.
    fn iter_all_copies(&self, number: u64) -> impl Iterator<Item = Result<Segment>>;

    /// Returns the chain hash before `slot`, from a copy of this chain.
    fn read_parent_hash(&self, slot: Slot) -> Result<Option<Hash>>;
}

pub(super) struct Version1Chain {
    pub last_link: ChainLink,
    /// For each segment, the chain hash of its last slot through `last_link`, once it is known.
    last_hashes: Mutex<Vec<Option<Hash>>>,
    saved_hash_count: Mutex<usize>,
}

/// Returns the links in the two newest segments of a version 1 archive, and the last slot before its
/// oldest local segment.
pub(super) fn read_version_1_ends(
    directory: &Directory,
    layout: &Layout,
) -> Result<(Vec<ChainLink>, Slot)> {
    let names = directory.list_files()?;
    let numbers: Vec<_> = (names.iter())
        .filter_map(|name| layout.parse_name(Version::One, name))
        .collect();
    let (Some(&first_number), Some(&last_number)) = (numbers.first(), numbers.last()) else {
        return Ok((Vec::new(), Slot(0)));
    };
    let mut links = Vec::new();
    for number in last_number.saturating_sub(1)..=last_number {
        let has_all_slots = |segment: &Segment| {
            let slots = segment.get_table().entries.keys().copied();
            let expected_count = if number == last_number {
                slots.len()
            } else {
                usize::MAX
            };
            slots.eq(layout
                .iter_slots(number, Slot(u64::MAX))
                .take(expected_count))
        };
        let segment = Segment::open_local(directory, layout, Version::One, number)?;
        let segment =
            segment
                .filter(has_all_slots)
                .ok_or_else(|| StorageError::UnreadableSegment {
                    path: directory.get_file_path(&layout.format_name(Version::One, number)),
                })?;
        links.extend(
            segment
                .get_table()
                .entries
                .values()
                .filter_map(|entry| entry.version_1_link),
        );
    }
    Ok((links, layout.get_first_slot(first_number).saturating_sub(1)))
}

impl Version1Chain {
    pub fn load(directory: &Directory, layout: &Layout, last_link: ChainLink) -> Result<Self> {
        let file = directory.find_file(CACHE_FILE, OpenMode::Read)?;
        let bytes = file
            .map(|file| file.read_all())
            .transpose()?
            .unwrap_or_default();
        let mut hashes: Vec<_> =
            decode_seeded(&bytes, layout.compute_seed(CACHE_FILE)).unwrap_or_default();
        hashes.resize(layout.get_segment_number(last_link.slot) as usize, None);
        hashes.push(Some(last_link.chain_hash));
        Ok(Self {
            last_link,
            saved_hash_count: Mutex::new(hashes.iter().flatten().count()),
            last_hashes: Mutex::new(hashes),
        })
    }

    /// Writes the cache if it lacks a hash.
    pub fn save_hashes(&self, directory: &Directory, layout: &Layout) -> Result<()> {
        let mut saved_count = self.saved_hash_count.lock();
        let count = self.last_hashes.lock().iter().flatten().count();
        if count > *saved_count {
            let bytes = encode_seeded(&*self.last_hashes.lock(), layout.compute_seed(CACHE_FILE));
            directory.create_file(CACHE_FILE)?.write_at(0, &bytes)?;
            *saved_count = count;
        }
        Ok(())
    }

    /// Returns whether `link` is in this chain.
    pub fn contains_link(&self, reader: &impl SegmentCopies, link: ChainLink) -> Result<bool> {
        let number = reader.get_layout().get_segment_number(link.slot);
        let expected = match link
            .slot
            .cmp(&self.get_last_slot(reader.get_layout(), number))
        {
            std::cmp::Ordering::Less => reader.read_parent_hash(link.slot.next())?,
            std::cmp::Ordering::Equal => match self.search_downward(reader, number as usize)? {
                None => self.search_upward(reader, number as usize)?,
                hash => hash,
            },
            std::cmp::Ordering::Greater => None,
        };
        Ok(expected == Some(link.chain_hash))
    }

    fn get_last_slot(&self, layout: &Layout, number: u64) -> Slot {
        layout.get_last_slot(number).min(self.last_link.slot)
    }

    /// Derives the last hash of segment `number` from the nearest known one above it.
    fn search_downward(&self, reader: &impl SegmentCopies, number: usize) -> Result<Option<Hash>> {
        let distance = self.last_hashes.lock()[number..]
            .iter()
            .position(Option::is_some);
        for index in (number..number + distance.expect("the last hash is known")).rev() {
            let next_slot = reader.get_layout().get_first_slot(index as u64 + 1);
            let Some(hash) = reader.read_parent_hash(next_slot)? else {
                break;
            };
            self.last_hashes.lock()[index] = Some(hash);
        }
        Ok(self.last_hashes.lock()[number])
    }

    /// Derives it from below, so that a lost segment does not hide the older ones.
    fn search_upward(&self, reader: &impl SegmentCopies, number: usize) -> Result<Option<Hash>> {
        let layout = reader.get_layout();
        let known = (self.last_hashes.lock()[..number].iter().enumerate().rev())
            .find_map(|(index, hash)| Some((index + 1, (*hash)?)));
        let (first_index, mut hash) = known.unwrap_or((0, layout.network_id));
        for index in first_index..=number {
            let Some(last_hash) = self.follow_segment(reader, index as u64, hash)? else {
                return Ok(None);
            };
            hash = last_hash;
            self.last_hashes.lock()[index] = Some(hash);
        }
        Ok(Some(hash))
    }

    /// Returns the last hash in a copy of segment `number` whose first slot follows `parent_hash`.
    fn follow_segment(
        &self,
        reader: &impl SegmentCopies,
        number: u64,
        parent_hash: Hash,
    ) -> Result<Option<Hash>> {
        for segment in reader.iter_all_copies(number) {
            let segment = segment?;
            let first = segment.read_summary(reader.get_layout().get_first_slot(number))?;
            if first.is_some_and(|first| first.parent_chain_hash == parent_hash)
                && let Some(last) =
                    segment.read_summary(self.get_last_slot(reader.get_layout(), number))?
            {
                return Ok(Some(last.link.chain_hash));
            }
        }
        Ok(None)
    }
}
