//! The extent of a single transfer or of a bundle's run, found without hashing.

use crate::bundle::{self, Run, RunHead};
use crate::transfer::validation::split_body;
use crate::{Result, TransferKey, TransferRef};

/// The shortest input from which a run's counts can be read.
const MIN_RUN_BYTES: usize = 64;

/// A single transfer or a run at the front of concatenated ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WireItem {
    /// The key of its first transfer.
    pub first_key: TransferKey,
    /// Its size on the wire.
    pub byte_size: usize,
    /// It is a run, whose multiproof is not checked yet.
    pub is_run: bool,
}

impl WireItem {
    /// Validates the bodies of the item at the front of `input`.
    pub fn measure_prefix(input: &[u8]) -> Result<Self> {
        if !bundle::is_run(input) {
            let transfer = TransferRef::decode_prefix(&mut { input })?;
            return Ok(Self {
                first_key: transfer.get_key(),
                byte_size: transfer.as_bytes().len(),
                is_run: false,
            });
        }
        Self::measure_run(input).ok_or_else(|| {
            let result = Run::decode_prefix(&mut { input });
            result.err().expect("a well-formed run has a size")
        })
    }

    fn measure_run(input: &[u8]) -> Option<Self> {
        let head = (input.len() >= MIN_RUN_BYTES).then_some(RunHead(input))?;
        let mut rest = input.get(head.get_bodies_offset()..)?;
        let mut bodies = head.iter_indexes().map(|_| split_body(&mut rest).ok());
        let first = TransferRef {
            bytes: bodies.next()??,
            membership: None,
        };
        bodies.try_for_each(|body| body.map(drop))?;
        Some(Self {
            first_key: first.get_key(),
            byte_size: input.len() - rest.len(),
            is_run: true,
        })
    }
}
