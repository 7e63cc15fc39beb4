//! All members' totals in one currency and cycle, packed in memory.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::totals::Totals;

/// Follows the last row, so that every field is read with one load of a `u128`.
const PADDING_BYTES: usize = size_of::<u128>();

/// An immutable list of [`Totals`] that is cheap to clone, and is encoded like a `Vec<Totals>`.
///
/// Each field takes as many bytes as its largest value in the column. So a row takes about 12 bytes
/// instead of 48, and none in a cycle without payments.
#[derive(Clone, Debug)]
pub(crate) struct TotalsColumn {
    row_count: usize,
    /// The bytes of each element of [`list_fields`].
    field_widths: [usize; 4],
    /// The rows apart from `inserted_indexes`, with little-endian fields.
    bytes: Arc<[u8]>,
    /// The rows of zeros that were inserted after `bytes` was packed, in ascending order.
    inserted_indexes: Arc<[u32]>,
}

impl PartialEq for TotalsColumn {
    fn eq(&self, other: &Self) -> bool {
        self.iter_rows().eq(other.iter_rows())
    }
}

impl Eq for TotalsColumn {}

#[inline]
fn list_fields(totals: &Totals) -> [u128; 4] {
    [
        totals.sent_count.into(),
        totals.sent_minor,
        totals.received_count.into(),
        totals.received_minor,
    ]
}

impl TotalsColumn {
    pub fn from_zeros(row_count: usize) -> Self {
        Self {
            row_count,
            ..Self::from_rows(&[])
        }
    }

    pub fn from_rows(rows: &[Totals]) -> Self {
        let field_unions = rows.iter().map(list_fields).fold([0; 4], |unions, fields| {
            std::array::from_fn(|index| unions[index] | fields[index])
        });
        let field_widths =
            field_unions.map(|bits: u128| size_of::<u128>() - bits.leading_zeros() as usize / 8);
        let mut bytes = vec![0; rows.len() * field_widths.iter().sum::<usize>() + PADDING_BYTES];
        let mut offset = 0;
        for fields in rows.iter().map(list_fields) {
            for (field, width) in fields.into_iter().zip(field_widths) {
                bytes[offset..][..PADDING_BYTES].copy_from_slice(&field.to_le_bytes());
                offset += width;
            }
        }
        Self {
            row_count: rows.len(),
            field_widths,
            bytes: bytes.into(),
            inserted_indexes: Arc::default(),
        }
    }

    /// Inserts rows of zeros, which get the ascending `indexes`. It copies no other row.
    pub fn insert_zeros(&mut self, indexes: &[u32]) {
        self.row_count += indexes.len();
        if self.field_widths == [0; 4] {
            return;
        }
        let mut merged = Vec::with_capacity(self.inserted_indexes.len() + indexes.len());
        let mut passed_count = 0;
        for &earlier in self.inserted_indexes.iter() {
            while let Some(&index) = indexes.get(passed_count)
                && index <= earlier + passed_count as u32
            {
                merged.push(index);
                passed_count += 1;
            }
            merged.push(earlier + passed_count as u32);
        }
        merged.extend(&indexes[passed_count..]);
        self.inserted_indexes = merged.into();
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    #[inline]
    pub fn get_row(&self, index: usize) -> Totals {
        assert!(index < self.row_count, "row {index} does not exist");
        let Err(inserted_count) = self.inserted_indexes.binary_search(&(index as u32)) else {
            return Totals::default();
        };
        let mut offset = (index - inserted_count) * self.field_widths.iter().sum::<usize>();
        let mut read_field = |width: usize| {
            let bytes = self.bytes[offset..].first_chunk();
            offset += width;
            let bits = u128::from_le_bytes(*bytes.expect("padding follows the last row"));
            bits & !u128::MAX.unbounded_shl(8 * width as u32)
        };
        Totals {
            sent_count: read_field(self.field_widths[0]) as u64,
            sent_minor: read_field(self.field_widths[1]),
            received_count: read_field(self.field_widths[2]) as u64,
            received_minor: read_field(self.field_widths[3]),
        }
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = Totals> {
        (0..self.row_count).map(|index| self.get_row(index))
    }
}

impl FromIterator<Totals> for TotalsColumn {
    fn from_iter<I: IntoIterator<Item = Totals>>(rows: I) -> Self {
        Self::from_rows(&Vec::from_iter(rows))
    }
}

impl BorshSerialize for TotalsColumn {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(self.iter_rows()).serialize(writer)
    }
}

impl BorshDeserialize for TotalsColumn {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::from_rows(&Vec::deserialize_reader(reader)?))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_column_has_the_rows_and_the_encoding_of_a_vector() {
        let mut rng = StdRng::seed_from_u64(695);
        for _ in 0..2000 {
            let shifts: [u32; 4] = std::array::from_fn(|_| rng.random_range(0..=128));
            let rows = Vec::from_iter((0..rng.random_range(0..5)).map(|_| Totals {
                sent_count: rng.random::<u64>().unbounded_shr(shifts[0] / 2),
                sent_minor: rng.random::<u128>().unbounded_shr(shifts[1]),
                received_count: rng.random::<u64>().unbounded_shr(shifts[2] / 2),
                received_minor: rng.random::<u128>().unbounded_shr(shifts[3]),
            }));
            let (column, encoding) = (TotalsColumn::from_rows(&rows), borsh::to_vec(&rows));
            assert_eq!(Vec::from_iter(column.iter_rows()), rows);
            let encoding = encoding.unwrap();
            assert_eq!(borsh::to_vec(&column).unwrap(), encoding);
            assert_eq!(
                borsh::from_slice::<TotalsColumn>(&encoding).unwrap(),
                column
            );
        }
        assert_eq!(
            TotalsColumn::from_zeros(3),
            TotalsColumn::from_rows(&[Totals::default(); 3])
        );
    }

    #[test]
    fn inserted_zeros_equal_those_of_a_vector_and_copy_no_row() {
        let mut rng = StdRng::seed_from_u64(695);
        for _ in 0..2000 {
            let max_count = rng.random_range(0..3);
            let mut rows = Vec::from_iter((0..rng.random_range(0..6)).map(|_| Totals {
                sent_count: rng.random_range(0..=max_count * 500),
                ..Totals::default()
            }));
            let first = TotalsColumn::from_rows(&rows);
            let mut column = first.clone();
            for _ in 0..4 {
                let mut indexes = Vec::new();
                for index in 0.. {
                    if index > rows.len() {
                        break;
                    } else if rng.random_bool(0.3) {
                        rows.insert(index, Totals::default());
                        indexes.push(index as u32);
                    }
                }
                column.insert_zeros(&indexes);
                assert_eq!(Vec::from_iter(column.iter_rows()), rows);
                assert_eq!(column, TotalsColumn::from_rows(&rows));
            }
            assert!(Arc::ptr_eq(&column.bytes, &first.bytes));
        }
    }
}
