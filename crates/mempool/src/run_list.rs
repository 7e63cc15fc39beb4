//! The stored encoding of runs: a borsh list of byte strings, each a single transfer or a bundle's longest run.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{Batch, WireItem};

use crate::Run;

fn is_continuation(previous: &Run, next: &Run) -> bool {
    let last = previous.get_transfer(previous.get_transfer_count() - 1);
    next.get_transfer(0).is_continuation_of(last)
}

impl Run {
    /// Writes the encoding of `runs`.
    pub fn write_list<W: Write>(runs: &[Self], writer: &mut W) -> io::Result<()> {
        let batches = Vec::from_iter(
            runs.chunk_by(is_continuation)
                .map(|runs| Batch::concatenate(&Vec::from_iter(runs.iter().map(Self::as_batch)))),
        );
        let mut items = Vec::<&[u8]>::new();
        for batch in &batches {
            match batch.get_transfer(0).and_then(|first| first.get_bundle()) {
                Some(_) => items.push(batch.as_bytes()),
                None => items.extend(batch.iter().map(|transfer| transfer.as_bytes())),
            }
        }
        (items.len() as u32).serialize(writer)?;
        items.into_iter().try_for_each(|item| {
            writer.write_all(&(item.len() as u32).to_be_bytes())?;
            writer.write_all(item)
        })
    }

    /// Reads the output of [`Self::write_list`], and joins adjacent single transfers of one debtor.
    pub fn read_list<R: Read>(reader: &mut R) -> io::Result<Vec<Self>> {
        let mut bytes = Vec::new();
        for index in 0..u32::deserialize_reader(reader)? {
            let (start, length) = (bytes.len(), BorshDeserialize::deserialize_reader(reader)?);
            let length = u32::from_be_bytes(length);
            reader.take(length.into()).read_to_end(&mut bytes)?;
            if WireItem::measure_prefix(&bytes[start..])?.byte_size != length as usize {
                let message = format!("element {index} is not one transfer or one run");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        let (mut input, mut runs) = (&bytes[..], Vec::<Self>::new());
        while !input.is_empty() {
            let decoded = Self::decode_prefix(&mut input)?;
            if (runs.last()).is_some_and(|previous| is_continuation(previous, &decoded[0])) {
                let message = format!("run {} must be merged with the previous one", runs.len());
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            runs.extend(decoded);
        }
        Ok(runs)
    }
}
