//! Currency codes, and the sums of a member's payments.

use std::fmt;
use std::io::{self, Read, Write};
use std::ops::Add;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::error::ensure;
use crate::transfer::layout::CURRENCY_OFFSET;
use crate::{Error, Result, TransferRef};

/// Three ASCII capital letters.
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String)]
pub struct CurrencyCode([u8; 3]);

impl CurrencyCode {
    /// Returns whether `transfer` is a payment in this currency.
    #[inline]
    pub(super) fn matches_transfer(self, transfer: TransferRef<'_>) -> bool {
        transfer.bytes[CURRENCY_OFFSET..].first_chunk() == Some(&self.0)
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self> {
        match <[u8; 3]>::try_from(bytes) {
            Ok(code) if code.iter().all(u8::is_ascii_uppercase) => Ok(Self(code)),
            _ => Err(Error::reject_field(
                "currency",
                format_args!(
                    "expected 3 ASCII capital letters, found \"{}\"",
                    bytes.escape_ascii()
                ),
            )),
        }
    }

    /// Returns the letters.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("a currency code is ASCII")
    }
}

impl BorshDeserialize for CurrencyCode {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::from_bytes(&<[u8; 3]>::deserialize_reader(reader)?)?)
    }
}

impl FromStr for CurrencyCode {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::from_bytes(text.as_bytes())
    }
}

impl TryFrom<String> for CurrencyCode {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<CurrencyCode> for String {
    fn from(code: CurrencyCode) -> Self {
        code.as_str().to_owned()
    }
}

impl fmt::Display for CurrencyCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl fmt::Debug for CurrencyCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// The applied payments of one member in one currency. One to itself counts as sent and as received.
///
/// No sum overflows, because fewer than 2^63 payments of less than 2^64 each are ever applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Totals {
    /// The number of payments that it sent.
    pub sent_count: u64,
    /// Their sum in the minor unit.
    #[serde(with = "decimal_text")]
    #[schema(value_type = String)]
    pub sent_minor: u128,
    /// The number of payments that it received.
    pub received_count: u64,
    /// Their sum in the minor unit.
    #[serde(with = "decimal_text")]
    #[schema(value_type = String)]
    pub received_minor: u128,
}

impl Totals {
    /// Returns the amount sent minus the amount received.
    pub fn get_net_debit_minor(&self) -> i128 {
        self.sent_minor.wrapping_sub(self.received_minor) as i128
    }
}

/// It wraps, so that an unverified snapshot cannot cause a panic.
impl Add for Totals {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            sent_count: self.sent_count.wrapping_add(other.sent_count),
            sent_minor: self.sent_minor.wrapping_add(other.sent_minor),
            received_count: self.received_count.wrapping_add(other.received_count),
            received_minor: self.received_minor.wrapping_add(other.received_minor),
        }
    }
}

/// Writes the number of bytes of `value`, then those bytes, big-endian and without leading zeros.
#[inline]
fn write_number<W: Write>(value: u128, writer: &mut W) -> io::Result<()> {
    let zero_count = value.leading_zeros() as usize / 8;
    let mut bytes = [0; 17];
    bytes[1..].copy_from_slice(&value.to_be_bytes());
    bytes[zero_count] = 16 - zero_count as u8;
    writer.write_all(&bytes[zero_count..])
}

fn read_number<T: TryFrom<u128>, R: Read>(reader: &mut R) -> io::Result<T> {
    let (length, mut bytes) = (usize::from(u8::deserialize_reader(reader)?), [0; 16]);
    ensure!(
        length <= size_of::<T>(),
        "totals",
        "expected a number of at most {} bytes, found {length}",
        size_of::<T>()
    );
    let digits = &mut bytes[16 - length..];
    reader.read_exact(digits)?;
    ensure!(
        digits.first() != Some(&0),
        "totals",
        "a number has a leading zero"
    );
    T::try_from(u128::from_be_bytes(bytes)).map_err(|_| io::ErrorKind::InvalidData.into())
}

impl BorshSerialize for Totals {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        write_number(self.sent_count.into(), writer)?;
        write_number(self.sent_minor, writer)?;
        write_number(self.received_count.into(), writer)?;
        write_number(self.received_minor, writer)
    }
}

impl BorshDeserialize for Totals {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self {
            sent_count: read_number(reader)?,
            sent_minor: read_number(reader)?,
            received_count: read_number(reader)?,
            received_minor: read_number(reader)?,
        })
    }
}

/// An amount in JSON: a string of decimal digits.
pub(super) mod decimal_text {
    use std::fmt::Display;
    use std::str::FromStr;

    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(
        value: &impl Display,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.collect_str(value)
    }

    pub fn deserialize<'de, T: FromStr<Err: Display>, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        let text = String::deserialize(deserializer)?;
        (text.parse()).map_err(|error| D::Error::custom(format!("amount {text:?}: {error}")))
    }
}
