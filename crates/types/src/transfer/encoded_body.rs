//! A transfer without its signature, as a statement lists it.

use std::io::{self, Read, Write};

use bytes::Bytes;

use super::Transfer;
use super::layout::SIGNATURE_BYTES;
use super::validation::split_body;
use crate::{Result, TransferBody, TransferKey, TransferRef, codec};

/// The wire bytes of a well-formed [`TransferBody`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedBody(pub(crate) Bytes);

impl EncodedBody {
    /// Decodes concatenated bodies without copying.
    pub fn decode_all(mut bytes: Bytes) -> Result<Vec<Self>> {
        let mut bodies = Vec::new();
        while !bytes.is_empty() {
            let mut rest = &bytes[..];
            split_body(&mut rest)?;
            bodies.push(Self(bytes.split_to(bytes.len() - rest.len())));
        }
        Ok(bodies)
    }

    /// Returns the wire bytes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Returns `(debtor_member, id)`.
    pub fn get_key(&self) -> TransferKey {
        let fields = TransferRef {
            bytes: &self.0,
            membership: None,
        };
        fields.get_key()
    }

    /// Copies the fields.
    pub fn to_body(&self) -> TransferBody {
        self.to_unsigned_transfer().as_ref().to_body()
    }

    /// Returns a transfer with this body and a signature of zeros.
    pub fn to_unsigned_transfer(&self) -> Transfer {
        Transfer([&self.0[..], &[0; SIGNATURE_BYTES]].concat().into())
    }

    /// Writes the total length, then the concatenated `bodies`.
    pub(crate) fn write_all<W: Write>(bodies: &[Self], writer: &mut W) -> io::Result<()> {
        codec::write_length(bodies.iter().map(|body| body.0.len()).sum(), writer)?;
        bodies.iter().try_for_each(|body| writer.write_all(&body.0))
    }

    pub(crate) fn read_all<R: Read>(reader: &mut R) -> io::Result<Vec<Self>> {
        Ok(Self::decode_all(codec::read_bytes(reader)?.into())?)
    }
}

impl From<TransferRef<'_>> for EncodedBody {
    fn from(transfer: TransferRef<'_>) -> Self {
        Self(Bytes::copy_from_slice(transfer.get_body()))
    }
}
