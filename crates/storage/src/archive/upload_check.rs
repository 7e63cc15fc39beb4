//! Verifies a segment file from the bytes of its upload, so that an eviction reads the file once.

use std::collections::VecDeque;

use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::extent::Extent;

/// Compares consecutive parts of a file with the checksums of its extents.
pub(super) struct UploadCheck {
    /// The extents that have not begun, by offset.
    waiting: VecDeque<Extent>,
    /// The extents that continue in the next part, with the hash of their bytes so far.
    started: Vec<(Extent, Xxh3Default)>,
    offset: u64,
}

impl UploadCheck {
    /// Returns `None` if one of `extents` ends after `file_length`.
    pub fn new(mut extents: Vec<Extent>, file_length: u64) -> Option<Self> {
        extents.sort_unstable_by_key(|extent| extent.offset);
        (extents
            .iter()
            .all(|extent| extent.get_end_offset() <= file_length))
        .then(|| Self {
            waiting: extents.into(),
            started: Vec::new(),
            offset: 0,
        })
    }

    /// Returns whether every extent that ends in `part`, the next bytes of the file, is intact.
    pub fn check_part(&mut self, part: &[u8]) -> bool {
        let (start, end) = (self.offset, self.offset + part.len() as u64);
        self.offset = end;
        let select_bytes = |extent: &Extent| {
            &part[extent.offset.saturating_sub(start) as usize
                ..(extent.get_end_offset().min(end) - start) as usize]
        };
        let mut is_intact = true;
        while let Some(extent) = self.waiting.pop_front_if(|extent| extent.offset < end) {
            if extent.get_end_offset() <= end {
                is_intact &= xxh3_64(select_bytes(&extent)) == extent.checksum;
            } else {
                self.started.push((extent, Xxh3Default::new()));
            }
        }
        self.started.retain_mut(|(extent, hasher)| {
            hasher.update(select_bytes(extent));
            let continues = extent.get_end_offset() > end;
            is_intact &= continues || hasher.digest() == extent.checksum;
            continues
        });
        is_intact
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_is_found_in_exactly_the_extents_for_every_part_size() {
        let content = Vec::from_iter((0..700u32).map(|index| (index * 7) as u8));
        let ranges = [400..700, 0..10, 10..300, 320..321];
        let extents = ranges.clone().map(|range| Extent {
            offset: range.start as u64,
            length: range.len() as u32,
            checksum: xxh3_64(&content[range]),
        });
        assert!(UploadCheck::new(extents.to_vec(), 699).is_none());
        for part_bytes in [1, 10, 64, 299, 700] {
            for damaged_index in 0..content.len() {
                let mut damaged = content.clone();
                damaged[damaged_index] ^= 1;
                let mut check = UploadCheck::new(extents.to_vec(), 700).unwrap();
                assert_eq!(
                    damaged
                        .chunks(part_bytes)
                        .all(|part| check.check_part(part)),
                    !ranges.iter().any(|range| range.contains(&damaged_index)),
                    "byte {damaged_index} in parts of {part_bytes}"
                );
            }
        }
    }
}
