//! Stores times, slots, sequence numbers and counters as differences from their previous values.
//! Most then take one varint byte and compress well (journal/testbed-records.md).

use std::collections::HashMap;

use super::record::{Record, Verdict};

/// The direction of a [`DeltaCoder`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Direction {
    Encode,
    Decode,
}

/// Transforms the records of one file, in order.
pub(super) struct DeltaCoder {
    direction: Direction,
    /// The expected next value of each field, by field name and by bank or validator.
    predictions: HashMap<(&'static str, usize), u64>,
}

impl DeltaCoder {
    pub fn new(direction: Direction) -> Self {
        Self {
            direction,
            predictions: HashMap::new(),
        }
    }

    /// Exchanges `field` with its zigzag-coded difference from the prediction, and predicts that the
    /// next value is `step` higher.
    fn transform_field(&mut self, key: (&'static str, usize), field: &mut u64, step: u64) {
        let prediction = self.predictions.entry(key).or_default();
        let plain = match self.direction {
            Direction::Encode => {
                let difference = field.wrapping_sub(*prediction).cast_signed();
                std::mem::replace(
                    field,
                    ((difference << 1) ^ (difference >> 63)).cast_unsigned(),
                )
            }
            Direction::Decode => {
                *field = prediction.wrapping_add((*field >> 1) ^ (*field & 1).wrapping_neg());
                *field
            }
        };
        *prediction = plain.wrapping_add(step);
    }

    /// Encodes or decodes the next record in place.
    pub fn transform_record(&mut self, record: &mut Record) {
        match record {
            Record::Completed(range) | Record::Credited(range) => {
                let (bank, count) = (range.bank as usize, range.transfer_count.into());
                self.transform_field(("sequence", bank), &mut range.first_sequence, count);
                if let Verdict::Finalized(slot) = &mut range.verdict {
                    self.transform_field(("receipt_slot", 0), slot, 0);
                }
                if matches!(
                    range.verdict,
                    Verdict::Finalized(_)
                        | Verdict::Conflict
                        | Verdict::LimitExceeded
                        | Verdict::Expired
                        | Verdict::IdExpired
                ) {
                    self.transform_field(("elapsed_ms", 0), &mut range.elapsed_ms, 0);
                }
            }
            Record::Audited(block) => {
                for range in &mut block.inclusions {
                    let (bank, count) = (range.bank as usize, range.transfer_count.into());
                    self.transform_field(("run_id", 0), &mut range.run_id, 0);
                    self.transform_field(
                        ("included_sequence", bank),
                        &mut range.first_sequence,
                        count,
                    );
                }
            }
            Record::Finalized {
                validator,
                finalization,
            } => {
                self.transform_field(("slot", *validator), &mut finalization.slot, 1);
                self.transform_field(("time_ms", 0), &mut finalization.time_ms, 0);
            }
            Record::Sampled(sample) => {
                self.transform_field(("time_ms", 0), &mut sample.time_ms, 0);
                for (name, field) in [
                    ("cpu_ms", &mut sample.cpu_ms),
                    ("rss_bytes", &mut sample.rss_bytes),
                    ("wal_bytes", &mut sample.wal_bytes),
                    ("frames_sent", &mut sample.frames_sent),
                    ("messages_sent", &mut sample.messages_sent),
                    ("bytes_sent", &mut sample.bytes_sent),
                    (
                        "cross_region_bytes_sent",
                        &mut sample.cross_region_bytes_sent,
                    ),
                ] {
                    self.transform_field((name, sample.validator), field, 0);
                }
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::record::Sample;
    use super::*;

    #[test]
    fn extreme_and_decreasing_values_round_trip() {
        let (mut encoder, mut decoder) = (
            DeltaCoder::new(Direction::Encode),
            DeltaCoder::new(Direction::Decode),
        );
        for value in [5, 3, u64::MAX, 0, 1 << 63, 7] {
            let original = Record::Sampled(Sample {
                time_ms: value,
                cpu_ms: !value,
                ..Sample::default()
            });
            let mut record = original.clone();
            encoder.transform_record(&mut record);
            decoder.transform_record(&mut record);
            assert_eq!(record, original);
        }
    }
}
