//! A map whose keys are mostly consecutive, so that a request's entries are adjacent in memory.

use std::collections::VecDeque;

use super::message::TransferId;

const CHUNK_LENGTH: usize = u16::BITS as usize;

struct Chunk<T> {
    values: [Option<T>; CHUNK_LENGTH],
    /// One bit for each value.
    bitmap: u16,
}

/// A value that stays behind costs its chunk, and one pointer for each later chunk.
pub(crate) struct TransferMap<T> {
    /// The first one is not empty.
    chunks: VecDeque<Option<Box<Chunk<T>>>>,
    first_chunk_index: u64,
}

impl<T> Default for TransferMap<T> {
    fn default() -> Self {
        Self {
            chunks: VecDeque::new(),
            first_chunk_index: 0,
        }
    }
}

impl<T> TransferMap<T> {
    /// Returns the index in `chunks`, which may be out of range, and the index in that chunk.
    fn locate_value(&self, id: TransferId) -> (usize, usize) {
        let chunk_index = (id.0 / CHUNK_LENGTH as u64).wrapping_sub(self.first_chunk_index);
        (chunk_index as usize, id.0 as usize % CHUNK_LENGTH)
    }

    /// `id` must be above all earlier ones.
    pub fn push_value(&mut self, id: TransferId, value: T) {
        if self.chunks.is_empty() {
            self.first_chunk_index = id.0 / CHUNK_LENGTH as u64;
        }
        let (chunk_index, index) = self.locate_value(id);
        assert!(chunk_index + 1 >= self.chunks.len(), "ids ascend");
        self.chunks.resize_with(chunk_index + 1, || None);
        let chunk = self.chunks[chunk_index].get_or_insert_with(|| {
            Box::new(Chunk {
                values: [const { None }; CHUNK_LENGTH],
                bitmap: 0,
            })
        });
        chunk.values[index] = Some(value);
        chunk.bitmap |= 1 << index;
    }

    pub fn get(&self, id: TransferId) -> Option<&T> {
        let (chunk_index, index) = self.locate_value(id);
        self.chunks.get(chunk_index)?.as_ref()?.values[index].as_ref()
    }

    pub fn get_mut(&mut self, id: TransferId) -> Option<&mut T> {
        let (chunk_index, index) = self.locate_value(id);
        self.chunks.get_mut(chunk_index)?.as_mut()?.values[index].as_mut()
    }

    pub fn remove_value(&mut self, id: TransferId) -> Option<T> {
        let (chunk_index, index) = self.locate_value(id);
        let entry = self.chunks.get_mut(chunk_index)?;
        let chunk = entry.as_mut()?;
        let value = chunk.values[index].take()?;
        chunk.bitmap &= !(1 << index);
        if chunk.bitmap == 0 {
            *entry = None;
            while self.chunks.pop_front_if(|chunk| chunk.is_none()).is_some() {
                self.first_chunk_index += 1;
            }
        }
        Some(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (TransferId, &T)> {
        let chunks = (self.first_chunk_index..).zip(&self.chunks);
        (chunks.filter_map(|(index, chunk)| Some((index, chunk.as_ref()?))))
            .flat_map(|(index, chunk)| (index * CHUNK_LENGTH as u64..).zip(&chunk.values))
            .filter_map(|(id, value)| Some((TransferId(id), value.as_ref()?)))
    }

    pub fn get_first(&self) -> Option<(TransferId, &T)> {
        let chunk = self.chunks.front()?.as_ref()?;
        let index = chunk.bitmap.trailing_zeros() as usize;
        let id = TransferId(self.first_chunk_index * CHUNK_LENGTH as u64 + index as u64);
        Some((id, chunk.values[index].as_ref()?))
    }

    pub fn find_last(&self) -> Option<(TransferId, &T)> {
        let position = self.chunks.iter().rposition(Option::is_some)?;
        let chunk = self.chunks[position].as_ref()?;
        let index = chunk.bitmap.ilog2() as usize;
        let first_id = (self.first_chunk_index + position as u64) * CHUNK_LENGTH as u64;
        Some((
            TransferId(first_id + index as u64),
            chunk.values[index].as_ref()?,
        ))
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }
}

impl<T> std::ops::Index<TransferId> for TransferMap<T> {
    type Output = T;

    fn index(&self, id: TransferId) -> &T {
        self.get(id).expect("the transfer is unresolved")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_behaves_like_an_ordered_map() {
        let (mut random, mut next_id) = (StdRng::seed_from_u64(1), 0_u64);
        let (mut map, mut expected) = (TransferMap::default(), BTreeMap::new());
        for step in 0..20_000 {
            if random.random_bool([0.5, 0.02][step / 1000 % 2]) {
                next_id += random.random_range(1..4);
                map.push_value(TransferId(next_id), step);
                expected.insert(TransferId(next_id), step);
            }
            let first_id = expected.keys().next().map_or(0, |id| id.0);
            let id = TransferId((first_id + random.random_range(0..40)).saturating_sub(20));
            assert_eq!(map.get(id), expected.get(&id));
            assert_eq!(map.remove_value(id), expected.remove(&id));
            let first = expected.first_key_value().map(|(id, value)| (*id, value));
            assert_eq!((map.get_first(), map.is_empty()), (first, first.is_none()));
        }
    }
}
