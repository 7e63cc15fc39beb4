//! Markers (I4): signed bodies that use an id and move no money.
//!
//! A marker has the layout of a transfer. Its `currency` starts with `#`, which protocol version 3
//! cannot decode, and its `remittance` is a payload in hex.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::ensure;
use crate::identity::{IdKind, derive_migrated_marker_id};
use crate::transfer::layout::CURRENCY_OFFSET;
use crate::{Error, Hash, Result, Slot, TransferBody, TransferKey, TransferRef, codec};

/// The first byte of a marker's `currency`.
pub(crate) const MARKER_PREFIX: u8 = b'#';
const IMPORT_BYTES: usize = 40;

/// An id that an earlier protocol version paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ImportedId {
    /// The id. Its debtor is that of the marker.
    pub id: [u8; 16],
    /// The slot in which it took effect. It is ignored unless that precedes version 4.
    pub slot: Slot,
    /// [`crate::Fingerprints::undated`] of the body that took effect.
    pub fingerprint: [u8; 16],
}

/// The content of a marker.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Marker {
    /// No attempt of the payment with this id takes effect.
    Cancel,
    /// The rows of a named file (F2). Its id is from [`crate::derive_batch_marker_id`].
    Batch {
        /// The number of rows.
        row_count: u64,
        /// The hash of the rows.
        digest: Hash,
    },
    /// Makes 1 to [`Self::MAX_IMPORT_COUNT`] ids permanent. Its own id is dated.
    Import(Vec<ImportedId>),
    /// All ids through this slot are imported. Its id is from [`crate::derive_progress_marker_id`].
    Progress(Slot),
    /// All ids are imported. Its id is [`derive_migrated_marker_id`].
    Migrated,
}

impl Marker {
    /// Limit on the ids of one import, whose payload must fit `remittance`.
    pub const MAX_IMPORT_COUNT: usize = 50;

    /// Returns the body of this marker under `key`. Signing it fails if the id has the wrong kind.
    pub fn to_body(&self, key: TransferKey, expires_at_ms: u64) -> TransferBody {
        let (currency, payload) = match self {
            Self::Cancel => ("#CA", Vec::new()),
            Self::Batch { row_count, digest } => {
                ("#BA", [&row_count.to_be_bytes()[..], &digest.0].concat())
            }
            Self::Import(ids) => {
                let entries = Vec::from_iter(ids.iter().map(codec::encode_value));
                ("#IM", entries.concat())
            }
            Self::Progress(slot) => ("#PR", codec::encode_value(slot)),
            Self::Migrated => ("#MI", Vec::new()),
        };
        TransferBody {
            debtor_member: key.debtor_member,
            id: key.id,
            creditor_member: key.debtor_member,
            currency: currency.into(),
            expires_at_ms,
            remittance: const_hex::encode(payload),
            ..TransferBody::default()
        }
    }

    /// Decodes the fields of a marker, and ignores a payload that its `currency` does not take.
    fn decode_fields(currency: &str, remittance: &str) -> Result<Self> {
        let payload = const_hex::decode(remittance).map_err(|error| {
            Error::reject_field("remittance", format_args!("a marker needs hex: {error}"))
        })?;
        Ok(match currency {
            "#CA" => Self::Cancel,
            "#BA" => {
                let (row_count, digest) = codec::decode_value("remittance", &payload)?;
                let row_count = u64::from_be_bytes(row_count);
                Self::Batch { row_count, digest }
            }
            "#IM" => {
                let mut ids = Vec::with_capacity(payload.len() / IMPORT_BYTES);
                for bytes in payload.chunks(IMPORT_BYTES) {
                    ids.push(codec::decode_value("remittance", bytes)?);
                }
                let (count, limit) = (ids.len(), Self::MAX_IMPORT_COUNT);
                ensure!(
                    (1..=limit).contains(&count),
                    "remittance",
                    "expected 1 to {limit} imported ids, found {count}"
                );
                Self::Import(ids)
            }
            "#PR" => Self::Progress(codec::decode_value("remittance", &payload)?),
            "#MI" => Self::Migrated,
            _ => {
                return Err(Error::reject_field(
                    "currency",
                    "expected 3 ASCII capital letters, or the code of a marker",
                ));
            }
        })
    }

    /// Returns the marker that `body` is. Only the output of [`Self::to_body`] is valid.
    pub fn from_body(body: &TransferBody) -> Result<Self> {
        let marker = Self::decode_fields(&body.currency, &body.remittance)?;
        let key = TransferKey {
            debtor_member: body.debtor_member,
            id: body.id,
        };
        let has_valid_id = match marker {
            Self::Cancel => true,
            Self::Batch { .. } | Self::Progress(_) => key.get_kind() == IdKind::Reserved,
            Self::Import(_) => key.get_kind() == IdKind::Dated,
            Self::Migrated => key.id == derive_migrated_marker_id(),
        };
        ensure!(
            has_valid_id,
            "id",
            "a marker {} cannot have it",
            body.currency
        );
        ensure!(
            marker.to_body(key, body.expires_at_ms) == *body,
            "currency",
            "a marker has its debtor as creditor_member, no amount, no accounts, and only its payload in lower-case hex as remittance"
        );
        Ok(marker)
    }
}

impl TransferRef<'_> {
    /// Returns whether this is a marker, and so no payment.
    #[inline]
    pub fn is_marker(self) -> bool {
        self.bytes[CURRENCY_OFFSET] == MARKER_PREFIX
    }

    /// Returns the content of a marker, or `None` for a payment.
    #[inline]
    pub fn get_marker(self) -> Option<Marker> {
        (self.is_marker()).then(|| {
            Marker::decode_fields(self.get_currency(), self.get_remittance())
                .expect("transfer is well formed")
        })
    }

    /// Iterates over the keys whose index entries its execution reads: its own, then those that it imports.
    pub fn iter_index_keys(self) -> impl Iterator<Item = TransferKey> + use<> {
        let key = self.get_key();
        let imports = match self.get_marker() {
            Some(Marker::Import(imports)) => imports,
            _ => Vec::new(),
        };
        let imported_keys = (imports.into_iter()).map(move |import| TransferKey {
            id: import.id,
            ..key
        });
        std::iter::once(key).chain(imported_keys)
    }
}
