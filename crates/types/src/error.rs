//! The error type of this crate.

use std::ops::RangeInclusive;
use std::path::PathBuf;

/// A result whose error defaults to [`Error`].
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A decoding, validation, verification or file error.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A value is malformed or outside its limits.
    #[error("invalid {field}: {reason}")]
    Invalid {
        /// Name of the field or structure.
        field: &'static str,
        /// The violated constraint, with the offending value.
        reason: String,
    },
    /// A proof has valid signatures, but only `f + 1` of a validator set that has ended (G7).
    #[error(
        "the proof has only f + 1 signatures of a validator set that ended before configuration {number}"
    )]
    EndedSet {
        /// The latest known configuration.
        number: u64,
    },
    /// An absence has valid signatures, but not those of a quorum of the latest known set. An honest
    /// validator of release 0.4.0, or one that has not reached a change of the set, sends such a proof.
    #[error(
        "the absence has {signer_count} signers of the current validator set, expected {quorum}"
    )]
    NoQuorum {
        /// The signers that belong to that set.
        signer_count: usize,
        /// The quorum of that set.
        quorum: usize,
    },
    /// A file cannot be read, parsed or created.
    #[error("{}: {reason}", path.display())]
    File {
        /// Path of the file.
        path: PathBuf,
        /// The I/O or parse error.
        reason: String,
    },
}

impl Error {
    /// Builds an [`Error::Invalid`].
    #[cold]
    pub fn reject_field(field: &'static str, reason: impl ToString) -> Self {
        let reason = reason.to_string();
        Self::Invalid { field, reason }
    }
}

impl From<Error> for std::io::Error {
    fn from(error: Error) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}

/// Returns [`Error::Invalid`] for `$field`, with a formatted reason, unless `$condition` holds.
macro_rules! ensure {
    ($condition:expr, $field:expr, $($reason:tt)+) => {
        let is_valid: bool = $condition;
        if !is_valid {
            return Err($crate::Error::reject_field($field, format_args!($($reason)+)).into());
        }
    };
}
pub(crate) use ensure;

pub(crate) fn check_range(
    field: &'static str,
    value: u64,
    range: RangeInclusive<u64>,
) -> Result<()> {
    ensure!(
        range.contains(&value),
        field,
        "{value} is outside {range:?}"
    );
    Ok(())
}
