//! Where a segment holds each member's transfers of one slot.

use ahash::AHashMap;
use delmora_types::{FinalizedBlock, MemberId, Outcome, Slot};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The encoded [`Run`] of each member with a transfer in one slot.
pub(crate) struct SlotLocations {
    pub timestamp_ms: u64,
    /// Ascending, with the end of each member's run in `runs`.
    members: Box<[(MemberId, u32)]>,
    runs: Box<[u8]>,
}

/// A [`Run`] while the block is read. One pass in block order reads adjacent memory.
#[derive(Default)]
struct RunEncoder {
    checksum: u64,
    count: u64,
    /// The offset and the length of the last body.
    previous: (u64, u64),
    ranges: Vec<u8>,
}

#[inline]
fn write_integer(output: &mut Vec<u8>, value: u64) {
    leb128::write::signed(output, value as i64).expect("writing to a Vec succeeds");
}

impl RunEncoder {
    #[inline]
    fn add_body(&mut self, offset: u64, body: &[u8]) {
        let length = body.len() as u64;
        self.checksum = extend_checksum(self.checksum, body);
        self.count += 1;
        write_integer(&mut self.ranges, offset.wrapping_sub(self.previous.0));
        write_integer(&mut self.ranges, length.wrapping_sub(self.previous.1));
        self.previous = (offset, length);
    }

    fn encode_into(&self, slot: Slot, output: &mut Vec<u8>) {
        output.push(slot.0 as u8);
        output.extend((self.checksum as u32).to_le_bytes());
        write_integer(output, self.count);
        output.extend_from_slice(&self.ranges);
    }
}

impl SlotLocations {
    /// Lists the transfers of [`delmora_types::BodyLocation::list_all`].
    pub fn new(finalized: &FinalizedBlock, batch_offsets: &[u64]) -> Self {
        let mut encoders = AHashMap::<MemberId, RunEncoder>::new();
        let batches = finalized.block.iter_batch_items(&finalized.outcomes);
        let batches = batches.take_while(|_| finalized.execution.is_some());
        for ((batch, outcomes), batch_offset) in batches.zip(batch_offsets) {
            for (transfer, outcome) in batch.iter().zip(outcomes) {
                if *outcome != Outcome::Applied {
                    continue;
                }
                let offset = batch_offset + batch.locate_body(transfer).start as u64;
                let (debtor, creditor) =
                    (transfer.get_debtor_member(), transfer.get_creditor_member());
                (encoders.entry(debtor).or_default()).add_body(offset, transfer.get_body());
                if creditor != debtor {
                    (encoders.entry(creditor).or_default()).add_body(offset, transfer.get_body());
                }
            }
        }
        let mut encoders = Vec::from_iter(encoders);
        encoders.sort_unstable_by_key(|(member, _)| *member);
        let mut runs = Vec::new();
        let members = encoders.into_iter().map(|(member, encoder)| {
            encoder.encode_into(finalized.link.slot, &mut runs);
            (member, runs.len() as u32)
        });
        Self {
            timestamp_ms: finalized.block.get_header().timestamp_ms,
            members: members.collect(),
            runs: runs.into(),
        }
    }

    /// Returns no bytes if `member` has no transfer.
    pub fn get_run(&self, member: MemberId) -> &[u8] {
        let Ok(index) = self.members.binary_search_by_key(&member, |entry| entry.0) else {
            return &[];
        };
        self.get_run_at(index)
    }

    /// Like [`Self::get_run`], without a search, for ascending members. `next_index` starts at 0.
    pub fn get_next_run(&self, member: MemberId, next_index: &mut usize) -> &[u8] {
        let lower = self.members[*next_index..]
            .iter()
            .take_while(|entry| entry.0 < member);
        *next_index += lower.count();
        match self.members.get(*next_index) {
            Some(entry) if entry.0 == member => self.get_run_at(*next_index),
            _ => &[],
        }
    }

    fn get_run_at(&self, index: usize) -> &[u8] {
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

#[inline]
fn extend_checksum(checksum: u64, body: &[u8]) -> u64 {
    xxh3_64_with_seed(body, checksum)
}

pub(super) fn compute_checksum<'a>(bodies: impl Iterator<Item = &'a [u8]>) -> u32 {
    bodies.fold(0, extend_checksum) as u32
}

impl Run {
    pub fn count_bytes(&self) -> usize {
        self.ranges
            .iter()
            .map(|range| (range.1 - range.0) as usize)
            .sum()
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

#[cfg(test)]
mod tests {
    use super::*;

    /// After a rollback, release 0.4.0 reads these bytes.
    #[test]
    fn a_run_has_the_released_encoding() {
        let (mut encoder, mut encoding) = (RunEncoder::default(), Vec::new());
        encoder.add_body(10, b"first");
        encoder.add_body(20, b"second");
        encoder.encode_into(Slot(3), &mut encoding);
        let checksum = xxh3_64_with_seed(b"second", xxh3_64_with_seed(b"first", 0));
        let expected = [&[3], &checksum.to_le_bytes()[..4], &[2, 10, 5, 10, 1]].concat();
        assert_eq!(encoding, expected);
    }
}
