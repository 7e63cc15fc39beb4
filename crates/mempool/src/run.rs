//! The unit in which transfers are admitted, logged, queued and resolved.

use std::fmt;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use delmora_types::{
    Batch, Configuration, Hash, IdRange, MemberId, PublicKey, Result, Transfer, TransferRef,
    UnsignedBundle, WireItem,
};

use crate::Selection;
use crate::quota::Charge;
use crate::signers::Signers;

/// Up to [`Run::MAX_TRANSFERS`] transfers of one debtor: those of one bundle with ascending indexes, or
/// singly signed ones. It owns its wire bytes, so it pins no request body. Cheap to clone.
#[derive(Clone)]
pub struct Run(Arc<Contents>);

struct Contents {
    batch: Batch,
    member: MemberId,
    ids: IdRange,
    /// The member's quota counts the run until its last clone is dropped.
    charge: OnceLock<Charge>,
    signers: OnceLock<Option<Signers>>,
}

impl Run {
    /// Limit on the transfers of a run.
    pub const MAX_TRANSFERS: usize = UnsignedBundle::MAX_TRANSFERS;
    /// The memory of a pending run besides that of its transfers.
    pub const OVERHEAD_BYTES: usize = 500;
    /// The memory of a pending transfer besides its bytes: its hash, location, deadline and index entries.
    pub const TRANSFER_OVERHEAD_BYTES: usize = 200;

    fn from_batch(batch: Batch) -> Self {
        Self::with_signers(batch, OnceLock::new())
    }

    fn with_signers(batch: Batch, signers: OnceLock<Option<Signers>>) -> Self {
        let (member, _, ids) = (batch.iter_member_ids().next()).expect("a run has a transfer");
        Self(Arc::new(Contents {
            member,
            ids,
            batch,
            charge: OnceLock::new(),
            signers,
        }))
    }

    /// Removes one bundle's run from the front of `input`, or the well-formed single transfers of one
    /// debtor. That yields one run, unless the bundle names several debtors. An error leaves `input` as it was.
    pub fn decode_prefix(input: &mut &[u8]) -> Result<Vec<Self>> {
        let first = WireItem::measure_prefix(input)?;
        let (mut byte_size, mut item_count) = (first.byte_size, 1);
        while !first.is_run
            && byte_size < input.len()
            && item_count < Self::MAX_TRANSFERS
            && let Ok(next) = WireItem::measure_prefix(&input[byte_size..])
            && !next.is_run
            && next.first_key.debtor_member == first.first_key.debtor_member
        {
            (byte_size, item_count) = (byte_size + next.byte_size, item_count + 1);
        }
        let batch = Batch::decode_part(Bytes::copy_from_slice(&input[..byte_size]))?;
        *input = &input[byte_size..];
        if first.is_run && batch.iter_member_ranges().nth(1).is_some() {
            let transfers = Vec::from_iter(batch.iter().map(TransferRef::to_transfer));
            return Ok(Self::from_transfers(&transfers));
        }
        Ok(vec![Self::from_batch(batch)])
    }

    /// Groups `transfers` into the longest runs, in order.
    pub fn from_transfers(transfers: &[Transfer]) -> Vec<Self> {
        let is_same_run = |previous: &Transfer, next: &Transfer| {
            let (previous, next) = (previous.as_ref(), next.as_ref());
            previous.get_debtor_member() == next.get_debtor_member()
                && (next.is_continuation_of(previous)
                    || previous.get_bundle().is_none() && next.get_bundle().is_none())
        };
        (transfers.chunk_by(is_same_run))
            .flat_map(|transfers| transfers.chunks(Self::MAX_TRANSFERS))
            .map(|transfers| Batch::from_transfers(transfers).expect("a chunk has a transfer"))
            .map(Self::from_batch)
            .collect()
    }

    /// Returns a run of the transfers in `selection`, which must not be empty. Unless that is all of
    /// them, it is a copy that no quota counts.
    pub fn extract_selection(&self, selection: Selection) -> Self {
        if selection == self.select_all() {
            return self.clone();
        }
        let transfers = selection.iter().map(|index| self.get_transfer(index));
        let transfers = Vec::from_iter(transfers.map(TransferRef::to_transfer));
        let batch = Batch::from_transfers(&transfers).expect("the selection has an index");
        let signers = (self.get_signers()).map(|signers| signers.extract_selection(selection));
        Self::with_signers(
            batch,
            signers.map_or_else(OnceLock::new, |signers| Some(signers).into()),
        )
    }

    /// Returns a copy that keeps no quota charged.
    pub fn to_uncharged(&self) -> Self {
        Self::with_signers(self.0.batch.clone(), self.0.signers.clone())
    }

    /// Returns this run with `charge`. If it has a charge already, the result is a copy.
    pub(crate) fn with_charge(&self, charge: Charge) -> Self {
        match self.0.charge.set(charge) {
            Ok(()) => self.clone(),
            Err(charge) => self.to_uncharged().with_charge(charge),
        }
    }

    fn get_signers(&self) -> Option<&Signers> {
        self.0.signers.get()?.as_ref()
    }

    /// Records the keys of the transfers in `valid`, which are valid under `configuration`, unless an
    /// earlier call has.
    pub(crate) fn record_signers(&self, valid: Selection, configuration: &Configuration) {
        let get_transfer = |index| self.get_transfer(index);
        (self.0.signers)
            .get_or_init(|| Signers::new(self.get_member(), get_transfer, valid, configuration));
    }

    /// Returns the key that has signed the transfer at `index`, if that is recorded.
    pub(crate) fn find_signer(&self, index: usize) -> Option<PublicKey> {
        self.get_signers()?.find_key(index)
    }

    /// Selects the transfers that their member's previous key has signed, as far as that is recorded.
    pub(crate) fn select_previous_key(&self) -> Selection {
        (self.get_signers()).map_or_else(Selection::default, Signers::select_previous_key)
    }

    /// Returns the debtor of all its transfers.
    pub fn get_member(&self) -> MemberId {
        self.0.member
    }

    /// Returns the bounds on its ids.
    pub fn get_ids(&self) -> IdRange {
        self.0.ids
    }

    /// Returns the batch that holds only this run.
    pub fn as_batch(&self) -> &Batch {
        &self.0.batch
    }

    /// Returns the wire bytes.
    pub fn as_bytes(&self) -> &[u8] {
        self.0.batch.as_bytes()
    }

    pub fn get_transfer_count(&self) -> usize {
        self.0.batch.get_transfer_count()
    }

    /// Returns the indexes of all its transfers.
    pub fn select_all(&self) -> Selection {
        Selection::from_range(0..self.get_transfer_count())
    }

    /// Iterates over the transfers in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = TransferRef<'_>> + Clone {
        self.0.batch.iter()
    }

    /// # Panics
    /// If `index` is not below [`Self::get_transfer_count`].
    #[inline]
    pub fn get_transfer(&self, index: usize) -> TransferRef<'_> {
        (self.0.batch.get_transfer(index)).expect("the index is below the transfer count")
    }

    /// Returns SHA-256 of each body, in order.
    pub fn get_body_hashes(&self) -> &[Hash] {
        self.0.batch.get_body_hashes()
    }

    /// Returns the memory that a validator needs while this run is pending, which its quota charges.
    pub fn get_pending_size(&self) -> usize {
        self.as_bytes().len()
            + Self::OVERHEAD_BYTES
            + self.get_transfer_count() * Self::TRANSFER_OVERHEAD_BYTES
    }
}

impl PartialEq for Run {
    fn eq(&self, other: &Self) -> bool {
        self.as_bytes() == other.as_bytes()
    }
}

impl Eq for Run {}

impl fmt::Debug for Run {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (member, transfer_count) = (self.get_member(), self.get_transfer_count());
        write!(
            formatter,
            "Run(member {member}, {transfer_count} transfers)"
        )
    }
}
