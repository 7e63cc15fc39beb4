//! Messages that move batches and blocks.

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{Batch, Hash, Signature, Signer, Slot, ValidatorIndex, build_signed_message};

/// Largest batch that validators exchange.
pub const MAX_BATCH_BYTES: usize = 65_536;
/// Largest number of batches in a valid block (S2).
pub const MAX_BLOCK_BATCHES: usize = 2_048;

/// The origin's signed statement that it sealed a batch for `target`. It lets a validator charge a
/// relayed batch to its origin's quota (D4).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    pub origin: ValidatorIndex,
    pub target: Slot,
    /// The batch holds a member's backlog, and goes after the origin's other batches (D11).
    pub is_bulk: bool,
    pub signature: Signature,
}

/// What the recipient of a [`BatchOffer`] does besides keeping the batch (D2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Route {
    /// Nothing.
    Final,
    /// Forward it to the region.
    Relay,
    /// Forward it to the region unless the relay's copy arrives soon.
    Standby,
    /// Nothing. It answers a request.
    Reply,
}

/// A batch on its way from its origin to every pool.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchOffer {
    pub route: Route,
    /// The origin will seal nothing more for this target. Only a hint, so it is not signed.
    pub is_closing: bool,
    pub envelope: Envelope,
    pub batch: Batch,
}

/// One piece of a slot's data (R4).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Item {
    /// The commit certificate.
    Certificate,
    /// The manifest with this block hash.
    Manifest(Hash),
    /// The batch with this digest.
    Batch(Hash),
}

impl Envelope {
    pub fn sign(
        signer: &dyn Signer,
        network_id: &Hash,
        origin: ValidatorIndex,
        target: Slot,
        is_bulk: bool,
        batch: &Batch,
    ) -> Self {
        let mut envelope = Self {
            origin,
            target,
            is_bulk,
            signature: Signature([0; 64]),
        };
        envelope.signature = signer.sign(&envelope.build_message(network_id, batch));
        envelope
    }

    /// Returns the bytes that the origin signs.
    pub fn build_message(&self, network_id: &Hash, batch: &Batch) -> Vec<u8> {
        let target = self.target.0.to_be_bytes();
        build_signed_message(
            "delmora/v2/batch",
            &[
                &network_id.0,
                &target,
                &[self.is_bulk.into()],
                &batch.get_digest().0,
            ],
        )
    }
}
