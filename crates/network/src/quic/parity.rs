//! Forward error correction below QUIC.
//!
//! A retransmission across regions makes a batch miss its slot. So while packets are being lost,
//! each group of datagrams is followed by Reed-Solomon parity. Parity is not authenticated: QUIC
//! authenticates a recovered datagram like any other, and retransmits what was not recovered.

use bytes::{Buf, BufMut};

use super::config::MAX_DATAGRAM_BYTES;

/// The first byte of a shard. That of a QUIC packet has one of its two highest bits set.
const SHARD_MARKER: u8 = 0;
const HEADER_BYTES: usize = 9;
/// The header, and one byte that makes the length of a parity shard even.
pub(super) const OVERHEAD_BYTES: u16 = HEADER_BYTES as u16 + 1;
/// The most datagrams in a group. With their headers they fit into one 64 KiB system call.
pub(super) const MAX_GROUP_SIZE: usize = 44;

/// At 1% independent loss, at most 0.12% of the groups of any size cannot be recovered.
fn get_parity_count(data_count: usize) -> usize {
    if data_count <= 3 {
        1
    } else {
        2 + data_count / 20
    }
}

/// The header fields that all shards of a group share.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Group {
    sequence: u16,
    /// The length of every datagram but the last.
    segment_bytes: usize,
    total_bytes: usize,
    parity_count: usize,
}

impl Group {
    fn get_data_count(self) -> usize {
        self.total_bytes.div_ceil(self.segment_bytes)
    }

    fn pad_datagram(self, datagram: &[u8]) -> Vec<u8> {
        let mut shard = datagram.to_vec();
        shard.resize(self.segment_bytes.next_multiple_of(2), 0);
        shard
    }

    fn build_shards<'a>(
        self,
        first_index: usize,
        payloads: impl Iterator<Item = &'a [u8]>,
    ) -> Shards {
        let mut shards = Shards::default();
        for (index, payload) in (first_index..).zip(payloads) {
            shards.segment_bytes = shards.segment_bytes.max(HEADER_BYTES + payload.len());
            let output = &mut shards.contents;
            output.put_slice(&[SHARD_MARKER, index as u8, self.parity_count as u8]);
            output.put_u16(self.sequence);
            output.put_u16(self.segment_bytes as u16);
            output.put_u16(self.total_bytes as u16);
            output.put_slice(payload);
        }
        shards
    }
}

/// Consecutive datagrams of `segment_bytes` each, except that the last may be shorter.
#[derive(Default)]
pub(super) struct Shards {
    pub contents: Vec<u8>,
    pub segment_bytes: usize,
}

/// Returns the data shards and the parity shards of the datagrams in `contents`.
pub(super) fn encode_group(sequence: u16, contents: &[u8], segment_bytes: usize) -> [Shards; 2] {
    let datagrams = contents.chunks(segment_bytes);
    let data_count = datagrams.len();
    let group = Group {
        sequence,
        segment_bytes,
        total_bytes: contents.len(),
        parity_count: get_parity_count(data_count),
    };
    let padded = datagrams.clone().map(|data| group.pad_datagram(data));
    // Most groups are one datagram, whose copy needs no decoding.
    let parity = match data_count {
        1 => padded.collect(),
        _ => reed_solomon_simd::encode(data_count, group.parity_count, padded)
            .expect("the shards have one even length"),
    };
    [
        group.build_shards(0, datagrams),
        group.build_shards(data_count, parity.iter().map(Vec::as_slice)),
    ]
}

/// A received datagram of a group.
pub(super) struct Shard<'a> {
    group: Group,
    index: usize,
    payload: &'a [u8],
}

impl<'a> Shard<'a> {
    /// Returns `None` if `datagram` is not a well-formed shard.
    pub fn parse_datagram(datagram: &'a [u8]) -> Option<Self> {
        let (header, payload) = datagram.split_at_checked(HEADER_BYTES)?;
        let (&[SHARD_MARKER, index, parity_count], mut fields) = header.split_first_chunk()? else {
            return None;
        };
        let group = Group {
            sequence: fields.get_u16(),
            segment_bytes: fields.get_u16().into(),
            total_bytes: fields.get_u16().into(),
            parity_count: parity_count.into(),
        };
        let index = index.into();
        let is_valid = (1..=MAX_DATAGRAM_BYTES.into()).contains(&group.segment_bytes)
            && (1..=MAX_GROUP_SIZE).contains(&group.get_data_count())
            && group.parity_count <= group.get_data_count()
            && index < group.get_data_count() + group.parity_count
            && payload.len() <= group.segment_bytes + 1;
        is_valid.then_some(Self {
            group,
            index,
            payload,
        })
    }

    /// Returns the QUIC datagram, unless this is a parity shard.
    pub fn get_data(&self) -> Option<&'a [u8]> {
        (self.index < self.group.get_data_count()).then_some(self.payload)
    }
}

/// The latest group of one sender, which sends the shards of a group consecutively.
#[derive(Default)]
pub(super) struct GroupDecoder {
    group: Group,
    /// Padded shards with their indexes, or `None` once the group is complete.
    shards: Option<Vec<(usize, Vec<u8>)>>,
    decode_count: u32,
}

impl GroupDecoder {
    /// Decoding has a fixed cost far above that of two small datagrams, so it is rate-limited.
    const DECODE_BUDGET: u32 = 16;

    pub fn renew_budget(&mut self) {
        self.decode_count = 0;
    }

    /// Returns the missing datagrams of the group if `shard` completes it.
    pub fn add_shard(&mut self, shard: &Shard<'_>) -> Vec<Vec<u8>> {
        let (group, data_count) = (shard.group, shard.group.get_data_count());
        if self.group != group {
            (self.group, self.shards) = (group, Some(Vec::new()));
        }
        if let Some(shards) = &mut self.shards
            && shards.iter().all(|(index, _)| *index != shard.index)
        {
            shards.push((shard.index, group.pad_datagram(shard.payload)));
        }
        let Some(shards) = self.shards.take_if(|shards| shards.len() == data_count) else {
            return Vec::new();
        };
        let (data, parity): (Vec<_>, Vec<_>) =
            (shards.into_iter()).partition(|(index, _)| *index < data_count);
        if parity.is_empty() || self.decode_count == Self::DECODE_BUDGET {
            return Vec::new();
        }
        self.decode_count += 1;
        let parity = (parity.into_iter()).map(|(index, shard)| (index - data_count, shard));
        let recovered = match data_count {
            1 => parity.collect(),
            _ => reed_solomon_simd::decode(data_count, group.parity_count, data, parity)
                .unwrap_or_default(),
        };
        let remove_padding = |(index, mut datagram): (usize, Vec<u8>)| {
            let remaining_bytes = group.total_bytes - index * group.segment_bytes;
            datagram.truncate(remaining_bytes.min(group.segment_bytes));
            datagram
        };
        recovered.into_iter().map(remove_padding).collect()
    }
}

/// The loss rate over all links. One link carries too few packets for a timely estimate.
#[derive(Default)]
pub(super) struct LossEstimate {
    packet_count: f64,
    lost_count: f64,
}

impl LossEstimate {
    /// At this rate, 1% of the 32 KiB batches need a retransmission.
    const PARITY_THRESHOLD: f64 = 0.0004;

    pub fn record_packets(&mut self, packet_count: u64, lost_count: u64) {
        self.packet_count += packet_count as f64;
        self.lost_count += lost_count as f64;
    }

    /// Discounts the past with a time constant of 20 calls.
    pub fn decay_counts(&mut self) {
        self.packet_count *= 0.95;
        self.lost_count *= 0.95;
    }

    pub fn needs_parity(&self) -> bool {
        self.lost_count > self.packet_count * Self::PARITY_THRESHOLD
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn any_losses_up_to_the_parity_count_are_recovered(
            mut contents in vec(any::<u8>(), 1..2000),
            segment_bytes in 1..200usize,
            losses in vec(any::<Index>(), 0..5),
        ) {
            contents.truncate(segment_bytes * MAX_GROUP_SIZE);
            let mut expected: Vec<_> = contents.chunks(segment_bytes).collect();
            let encoded = encode_group(7, &contents, segment_bytes);
            let mut datagrams: Vec<_> =
                encoded.iter().flat_map(|shards| shards.contents.chunks(shards.segment_bytes)).collect();
            for loss in losses.iter().take(get_parity_count(expected.len())) {
                datagrams.remove(loss.index(datagrams.len()));
            }
            let (mut decoder, mut received) = (GroupDecoder::default(), Vec::new());
            for datagram in datagrams {
                let shard = Shard::parse_datagram(datagram).unwrap();
                received.extend(shard.get_data().map(<[u8]>::to_vec));
                received.extend(decoder.add_shard(&shard));
                prop_assert!(decoder.add_shard(&shard).is_empty());
            }
            received.sort();
            expected.sort();
            prop_assert_eq!(received, expected);
        }

        #[test]
        fn arbitrary_shards_yield_no_oversized_datagram(
            (parity_count, segment_bytes, total_bytes) in (0..6u8, 0..6u8, 0..20u8),
            shards in vec((0..10u8, vec(any::<u8>(), 0..8)), 0..30),
        ) {
            let mut decoder = GroupDecoder::default();
            for (index, payload) in shards {
                let header = [SHARD_MARKER, index, parity_count, 0, 0, 0, segment_bytes, 0, total_bytes];
                let datagram = [&header[..], &payload].concat();
                let recovered = Shard::parse_datagram(&datagram).map(|shard| decoder.add_shard(&shard));
                prop_assert!(recovered.iter().flatten().all(|data| data.len() <= segment_bytes.into()));
            }
        }
    }

    #[test]
    fn parity_starts_with_loss_and_ends_after_it() {
        let mut estimate = LossEstimate::default();
        assert!(!estimate.needs_parity());
        estimate.record_packets(1000, 10);
        assert!(estimate.needs_parity());
        for _ in 0..40 {
            estimate.decay_counts();
            estimate.record_packets(1000, 0);
        }
        assert!(!estimate.needs_parity());
    }
}
