//! Decodes single transfers and runs.

use std::io;
use std::io::{Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::layout::{SIGNATURE_BYTES, TEXT_FIELDS, TEXT_OFFSET, decode_length, split_prefix};
use super::validation::split_body;
use super::{Transfer, TransferRef};
use crate::bundle::Run;
use crate::error::ensure;
use crate::{Result, bundle, codec};

impl Transfer {
    /// Decodes exactly one transfer without copying.
    pub fn decode(mut bytes: Bytes) -> Result<Self> {
        let transfer = Self::decode_prefix(&mut bytes)?;
        ensure!(
            bytes.is_empty(),
            "transfer",
            "{} bytes follow the signature",
            bytes.len()
        );
        Ok(transfer)
    }

    /// Removes one transfer from the front of `input` without copying.
    pub fn decode_prefix(input: &mut Bytes) -> Result<Self> {
        let mut rest = &input[..];
        TransferRef::decode_prefix(&mut rest)?;
        Ok(Self(input.split_to(input.len() - rest.len())))
    }

    /// Removes a single transfer or a run from the front of `input`, and visits its transfers.
    pub(crate) fn decode_item(input: &mut Bytes, mut visit: impl FnMut(Self)) -> Result<()> {
        if !bundle::is_run(input) {
            return Self::decode_prefix(input).map(visit);
        }
        let mut rest = &input[..];
        (Run::decode_prefix(&mut rest)?.iter_transfers()).for_each(&mut visit);
        *input = input.slice_ref(rest);
        Ok(())
    }

    /// Decodes concatenated single transfers and runs.
    pub fn decode_all(mut bytes: Bytes) -> Result<Vec<Self>> {
        let mut transfers = Vec::new();
        while !bytes.is_empty() {
            Self::decode_item(&mut bytes, |transfer| transfers.push(transfer))?;
        }
        Ok(transfers)
    }

    /// Returns the size that the length prefixes give the possibly malformed transfer at the front
    /// of `input`, or `None` if `input` is shorter than that.
    pub(crate) fn measure_prefix(input: &[u8]) -> Option<usize> {
        let body_size = TEXT_FIELDS.iter().try_fold(TEXT_OFFSET, |offset, field| {
            let content_offset = offset + field.prefix_bytes;
            Some(content_offset + decode_length(input.get(offset..content_offset)?))
        })?;
        Some(body_size + SIGNATURE_BYTES).filter(|byte_size| *byte_size <= input.len())
    }
}

impl BorshSerialize for Transfer {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        codec::write_bytes(&self.0, writer)
    }
}

impl BorshDeserialize for Transfer {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::decode(codec::read_bytes(reader)?.into())?)
    }
}

impl<'a> TransferRef<'a> {
    /// Validates one transfer at the front of `input` and advances `input` past it.
    pub fn decode_prefix(input: &mut &'a [u8]) -> Result<Self> {
        let start = *input;
        if bundle::is_run(input) {
            let count = Run::decode_prefix(input)?.bodies.len();
            ensure!(count == 1, "bundle", "expected 1 transfer, found {count}");
        } else {
            split_body(input)?;
            bundle::check_single_signature(split_prefix(input, SIGNATURE_BYTES, "signature")?)?;
        }
        Ok(Self::from_wire_bytes(&start[..start.len() - input.len()]))
    }
}
