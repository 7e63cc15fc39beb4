//! Where a segment holds each member's transfers of one slot.

use delmora_types::{BodyLocation, FinalizedBlock, MemberId, Slot};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The encoded [`Run`] of each member with a transfer in one slot.
pub(crate) struct SlotLocations {
    pub timestamp_ms: u64,
    /// Ascending, with the end of each member's run in `runs`.
    members: Box<[(MemberId, u32)]>,
    runs: Box<[u8]>,
}

impl SlotLocations {
    pub fn new(finalized: &FinalizedBlock, batch_offsets: &[u64]) -> Self {
        let (mut members, mut runs) = (Vec::new(), Vec::new());
        let get_range = |location: &BodyLocation| {
            let offset = batch_offsets[location.batch_index as usize] + u64::from(location.offset);
            (offset, offset + u64::from(location.length))
        };
        let get_body = |location: &BodyLocation| {
            let batch = &finalized.block.get_batches()[location.batch_index as usize];
            &batch.as_bytes()[location.offset as usize..][..location.length as usize]
        };
        for locations in
            BodyLocation::list_all(finalized).chunk_by(|left, right| left.member == right.member)
        {
            let run = Run {
                slot: finalized.link.slot,
                checksum: compute_checksum(locations.iter().map(get_body)),
                ranges: locations.iter().map(get_range).collect(),
            };
            run.encode_into(&mut runs);
            members.push((locations[0].member, runs.len() as u32));
        }
        Self {
            timestamp_ms: finalized.block.get_header().timestamp_ms,
            members: members.into(),
            runs: runs.into(),
        }
    }

    /// Returns no bytes if `member` has no transfer.
    pub fn get_run(&self, member: MemberId) -> &[u8] {
        let Ok(index) = self.members.binary_search_by_key(&member, |entry| entry.0) else {
            return &[];
        };
        let start = index
            .checked_sub(1)
            .map_or(0, |index| self.members[index].1);
        &self.runs[start as usize..self.members[index].1 as usize]
    }
}

/// One member's transfers in one slot.
pub(super) struct Run {
    pub slot: Slot,
    /// Of the bodies. It also fails if a repair has moved them.
    pub checksum: u32,
    /// The start and end offset of each body, in block order.
    pub ranges: Vec<(u64, u64)>,
}

pub(super) fn compute_checksum<'a>(bodies: impl Iterator<Item = &'a [u8]>) -> u32 {
    bodies.fold(0, |seed, body| xxh3_64_with_seed(body, seed)) as u32
}

impl Run {
    pub fn count_bytes(&self) -> usize {
        self.ranges
            .iter()
            .map(|range| (range.1 - range.0) as usize)
            .sum()
    }

    fn encode_into(&self, output: &mut Vec<u8>) {
        output.push(self.slot.0 as u8);
        output.extend(self.checksum.to_le_bytes());
        let mut write_integer = |value: u64| {
            leb128::write::signed(output, value as i64).expect("writing to a Vec succeeds")
        };
        write_integer(self.ranges.len() as u64);
        let mut previous = (0, 0);
        for &(offset, end_offset) in &self.ranges {
            let length = end_offset - offset;
            write_integer(offset.wrapping_sub(previous.0));
            write_integer(length.wrapping_sub(previous.1));
            previous = (offset, length);
        }
    }

    /// Removes one run from the front of `input`. Its slot is one of the 256 from `first_slot` on.
    pub fn decode_prefix(input: &mut &[u8], first_slot: Slot) -> Option<Self> {
        let slot =
            first_slot + u64::from(input.split_off_first()?.wrapping_sub(first_slot.0 as u8));
        let checksum = u32::from_le_bytes(*input.split_off(..size_of::<u32>())?.first_chunk()?);
        let mut read_integer = || leb128::read::signed(input).ok();
        let (mut offset, mut length) = (0u64, 0u64);
        let ranges = (0..read_integer()?).map(|_| {
            offset = offset.checked_add_signed(read_integer()?)?;
            length = length.checked_add_signed(read_integer()?)?;
            Some((offset, offset + length))
        });
        Some(Self {
            slot,
            checksum,
            ranges: ranges.collect::<Option<_>>()?,
        })
    }
}
