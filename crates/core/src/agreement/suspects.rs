//! Leaders that failed in the latest slots (L6). The schedule passes over a leader only a window
//! after its failure, and only if the block's header shows it. Until then its views are timed out.

use std::collections::VecDeque;

use delmora_types::{CertifiedBlock, FailedLeaders, ValidatorIndex, View};

use crate::order_statistics::select_nth_highest;

/// A block is compared with this many blocks on each side, so that no block is undersized at a step in the load.
const NEIGHBOR_COUNT: usize = 4;
/// A block is undersized if the median around it is more than this multiple of it.
const UNDERSIZE_FACTOR: usize = 3;
/// Below this median the number of batches in a block is too random to compare.
const MIN_MEDIAN_BATCH_COUNT: usize = 8;

#[derive(Clone, Copy)]
struct BlockSize {
    /// `None` unless view 0 decided the block. Later slots may have taken a backup's batches (D3).
    leader: Option<ValidatorIndex>,
    batch_count: usize,
    byte_count: usize,
}

#[derive(Default)]
pub(crate) struct Suspects {
    leaders: FailedLeaders,
    recent_sizes: VecDeque<BlockSize>,
}

impl Suspects {
    pub fn contains(&self, leader: ValidatorIndex) -> bool {
        self.leaders.contains(leader)
    }

    /// Passes over the next slot of the chain.
    pub fn skip_block(&mut self) {
        self.recent_sizes.clear();
    }

    /// Records which `leaders` of the next slot of the chain have failed.
    pub fn record_block(
        &mut self,
        certified: &CertifiedBlock,
        leaders: &[ValidatorIndex],
        max_faults: usize,
    ) {
        let CertifiedBlock { block, certificate } = certified;
        let mut failed: Vec<_> = leaders
            .iter()
            .copied()
            .take(certificate.view.0 as usize)
            .collect();
        failed.extend(self.add_size(BlockSize {
            leader: (certificate.view == View(0)).then_some(block.get_header().proposer),
            batch_count: block.get_batches().len(),
            byte_count: block.get_byte_size(),
        }));
        self.leaders
            .record_failures(certificate.slot, &failed, max_faults);
    }

    /// Returns the leader of the block `NEIGHBOR_COUNT` before this one, if that is undersized.
    fn add_size(&mut self, size: BlockSize) -> Option<ValidatorIndex> {
        self.recent_sizes.push_front(size);
        self.recent_sizes.truncate(2 * NEIGHBOR_COUNT + 1);
        let middle = self.recent_sizes.get(NEIGHBOR_COUNT)?;
        let get_median = |get_count: fn(&BlockSize) -> usize| {
            select_nth_highest(self.recent_sizes.iter().map(get_count), NEIGHBOR_COUNT)
        };
        let (batch_count, byte_count) = (
            get_median(|size| size.batch_count),
            get_median(|size| size.byte_count),
        );
        let is_undersized = middle.batch_count * UNDERSIZE_FACTOR < batch_count
            || middle.byte_count * UNDERSIZE_FACTOR < byte_count;
        middle
            .leader
            .filter(|_| is_undersized && batch_count >= MIN_MEDIAN_BATCH_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the indexes of the undersized blocks among those with `batch_counts`.
    fn list_undersized(batch_counts: &[usize]) -> Vec<u16> {
        let mut suspects = Suspects::default();
        let sizes = (0..).zip(batch_counts).map(|(index, count)| BlockSize {
            leader: Some(ValidatorIndex(index)),
            batch_count: *count,
            byte_count: count * 1_000,
        });
        sizes
            .filter_map(|size| suspects.add_size(size))
            .map(|leader| leader.0)
            .collect()
    }

    #[test]
    fn a_block_is_undersized_only_between_larger_ones() {
        assert_eq!(
            list_undersized(&[90, 90, 90, 0, 1, 270, 90, 40, 140, 90, 90, 90]),
            [3, 4]
        );
        assert_eq!(list_undersized(&[[0; 6], [90; 6], [0; 6]].concat()), [0; 0]);
        assert_eq!(list_undersized(&[4, 4, 4, 4, 0, 4, 4, 4, 4]), [0; 0]);
    }
}
