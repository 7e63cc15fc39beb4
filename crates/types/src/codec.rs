//! Big-endian integers and length-prefixed sequences on top of borsh's readers and writers.

use std::io::{Cursor, Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Error;
use crate::error::ensure;

/// Upper bound on memory reserved on the basis of an untrusted length prefix.
const MAX_PREALLOCATED_BYTES: usize = 256 * 1024;

/// Writes `marker` and `value`, or nothing for `None`, which keeps the encoding that preceded `value`.
pub(crate) fn write_marked<W: Write>(
    marker: [u8; 4],
    value: Option<&impl BorshSerialize>,
    writer: &mut W,
) -> Result<()> {
    value.map_or(Ok(()), |value| (marker, value).serialize(writer))
}

/// Reads what [`write_marked`] wrote, which at least 4 bytes follow. The returned reader continues with those.
pub(crate) fn read_marked<T: BorshDeserialize, R: Read>(
    marker: [u8; 4],
    reader: &mut R,
) -> Result<(Option<T>, impl Read)> {
    let (mut value, mut start) = (None, <[u8; 4]>::deserialize_reader(reader)?);
    if start == marker {
        value = Some(T::deserialize_reader(reader)?);
        start = BorshDeserialize::deserialize_reader(reader)?;
    }
    Ok((value, Cursor::new(start).chain(reader)))
}

pub(crate) fn write_u64<W: Write>(value: &u64, writer: &mut W) -> Result<()> {
    writer.write_all(&value.to_be_bytes())
}

pub(crate) fn read_u64<R: Read>(reader: &mut R) -> Result<u64> {
    BorshDeserialize::deserialize_reader(reader).map(u64::from_be_bytes)
}

pub(crate) fn write_u32<W: Write>(value: &u32, writer: &mut W) -> Result<()> {
    writer.write_all(&value.to_be_bytes())
}

pub(crate) fn read_u32<R: Read>(reader: &mut R) -> Result<u32> {
    BorshDeserialize::deserialize_reader(reader).map(u32::from_be_bytes)
}

pub(crate) fn write_length<W: Write>(length: usize, writer: &mut W) -> Result<()> {
    let length = u32::try_from(length).map_err(|error| Error::reject_field("length", error))?;
    writer.write_all(&length.to_be_bytes())
}

fn read_length<R: Read>(reader: &mut R) -> Result<usize> {
    Ok(read_u32(reader)? as usize)
}

pub(crate) fn write_bytes<W: Write>(bytes: &[u8], writer: &mut W) -> Result<()> {
    write_length(bytes.len(), writer)?;
    writer.write_all(bytes)
}

pub(crate) fn read_bytes<R: Read>(reader: &mut R) -> Result<Vec<u8>> {
    let length = read_length(reader)?;
    let mut bytes = Vec::with_capacity(length.min(MAX_PREALLOCATED_BYTES));
    let read_count = reader.take(length as u64).read_to_end(&mut bytes)?;
    ensure!(
        read_count == length,
        "length",
        "expected {length} bytes, found {read_count}"
    );
    bytes.shrink_to_fit();
    Ok(bytes)
}

pub(crate) fn write_text8<W: Write>(text: &str, writer: &mut W) -> Result<()> {
    let length = u8::try_from(text.len()).map_err(|error| Error::reject_field("length", error))?;
    writer.write_all(&[length])?;
    writer.write_all(text.as_bytes())
}

pub(crate) fn read_text8<R: Read>(reader: &mut R) -> Result<String> {
    let bytes = read_items(u8::deserialize_reader(reader)?.into(), reader)?;
    Ok(String::from_utf8(bytes).map_err(|error| Error::reject_field("text", error))?)
}

pub(crate) fn write_list<T: BorshSerialize, W: Write>(items: &[T], writer: &mut W) -> Result<()> {
    write_length(items.len(), writer)?;
    items.iter().try_for_each(|item| item.serialize(writer))
}

pub(crate) fn read_list<T: BorshDeserialize, R: Read>(reader: &mut R) -> Result<Vec<T>> {
    let length = read_length(reader)?;
    read_items(length, reader)
}

/// Like [`read_list`], for at most `max_count` items. One can take many times its bytes in memory.
pub(crate) fn read_short_list<T: BorshDeserialize, R: Read>(
    reader: &mut R,
    field: &'static str,
    max_count: usize,
) -> Result<Vec<T>> {
    let count = read_length(reader)?;
    ensure!(
        count <= max_count,
        field,
        "expected at most {max_count}, found {count}"
    );
    read_items(count, reader)
}

/// Like [`read_short_list`], for Borsh's own encoding of a vector.
pub(crate) fn read_short_vec<const MAX_COUNT: usize, T: BorshDeserialize, R: Read>(
    reader: &mut R,
) -> Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)? as usize;
    ensure!(
        count <= MAX_COUNT,
        "length",
        "expected at most {MAX_COUNT}, found {count}"
    );
    read_items(count, reader)
}

pub(crate) fn read_items<T: BorshDeserialize, R: Read>(
    item_count: usize,
    reader: &mut R,
) -> Result<Vec<T>> {
    let mut items = Vec::with_capacity(item_count.min(MAX_PREALLOCATED_BYTES / size_of::<T>()));
    for _ in 0..item_count {
        items.push(T::deserialize_reader(reader)?);
    }
    Ok(items)
}

/// Encodes `value` into a buffer of exactly its size.
pub(crate) fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    const REASON: &str = "sequence lengths fit in u32";
    let mut bytes = Vec::with_capacity(borsh::object_length(value).expect(REASON));
    value.serialize(&mut bytes).expect(REASON);
    bytes
}

/// Decodes all of `bytes`; errors name `field`.
pub(crate) fn decode_value<T: BorshDeserialize>(
    field: &'static str,
    bytes: &[u8],
) -> crate::Result<T> {
    borsh::from_slice(bytes).map_err(|error| Error::reject_field(field, error))
}
