//! Compares what saved files state with the proved chain.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{FinalizedBlock, Hash, Header, Slot, SlotProof};
use futures_util::future::ready;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::network::Network;

const CONCURRENT_REQUEST_COUNT: usize = 16;

/// What a saved file states about one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SavedSlot {
    slot: Slot,
    timestamp_ms: Option<u64>,
    digest: SlotDigest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum SlotDigest {
    OutcomesRoot(Hash),
    Chain { block_hash: Hash, chain_hash: Hash },
}

impl SavedSlot {
    pub(super) fn from_outcomes_root(slot: Slot, timestamp_ms: Option<u64>, root: Hash) -> Self {
        Self {
            slot,
            timestamp_ms,
            digest: SlotDigest::OutcomesRoot(root),
        }
    }

    pub(crate) fn get_slot(self) -> Slot {
        self.slot
    }

    pub(super) fn get_chain_hash(self) -> Option<Hash> {
        match self.digest {
            SlotDigest::Chain { chain_hash, .. } => Some(chain_hash),
            SlotDigest::OutcomesRoot(_) => None,
        }
    }

    pub(crate) fn from_block(block: &FinalizedBlock) -> Self {
        Self::from_header(block.block.get_header(), block.link.chain_hash)
    }

    /// Returns `None` for a slot of protocol version 1.
    pub fn from_proof(proof: &SlotProof) -> Option<Self> {
        let chain_hash = (proof.get_commitment()?).compute_chain_hash(proof.header.compute_hash());
        Some(Self::from_header(&proof.header, chain_hash))
    }

    fn from_header(header: &Header, chain_hash: Hash) -> Self {
        Self {
            slot: header.slot,
            timestamp_ms: Some(header.timestamp_ms),
            digest: SlotDigest::Chain {
                block_hash: header.compute_hash(),
                chain_hash,
            },
        }
    }

    fn matches_proof(&self, proof: &SlotProof) -> bool {
        match self.digest {
            SlotDigest::OutcomesRoot(root) => root == *proof.get_outcomes_root(),
            // A proof of protocol version 1 has no chain hash but the anchor in its header.
            SlotDigest::Chain { block_hash, .. } => {
                block_hash == proof.header.compute_hash()
                    && Self::from_proof(proof).is_none_or(|proved| proved == *self)
            }
        }
    }
}

/// Requires that a certified header anchors each of `chain_hashes` (G7).
pub async fn confirm_chain_hashes(
    network: &Network,
    chain_hashes: BTreeSet<(Slot, Hash)>,
) -> Result<()> {
    let client = &network.start_client()?;
    let confirm_hash = |(slot, stated): (Slot, Hash)| async move {
        let proved = client.fetch_chain_hash(slot).await?;
        ensure!(
            proved == stated,
            "the proof of slot {slot} is FALSE: it states the chain hash {stated}, but a quorum certified {proved}"
        );
        Ok(())
    };
    (stream::iter(chain_hashes).map(confirm_hash))
        .buffer_unordered(CONCURRENT_REQUEST_COUNT)
        .try_collect()
        .await
}

/// Requires that the current validators attest each of `outcomes_roots` (G7).
pub async fn confirm_outcomes_roots(
    network: &Network,
    outcomes_roots: BTreeSet<(Slot, Hash)>,
) -> Result<()> {
    let saved_slots = (outcomes_roots.into_iter())
        .map(|(slot, root)| SavedSlot::from_outcomes_root(slot, None, root));
    let void_slots = find_void_slots(network, saved_slots.collect()).await?;
    if let Some(SavedSlot { slot, .. }) = void_slots.first() {
        bail!("the proof of slot {slot} is FALSE: the validators attest another outcomes root");
    }
    Ok(())
}

/// Requires that the chain of `network` has each of `saved_slots`.
pub async fn confirm_saved_slots(network: &Network, saved_slots: &[SavedSlot]) -> Result<()> {
    let void_slots = (find_void_slots(network, saved_slots.iter().copied().collect()).await)
        .context(
            "validators did not confirm its slots; --genesis verifies only its signatures, offline",
        )?;
    if let Some(SavedSlot { slot, .. }) = void_slots.first() {
        bail!(
            "the file is VOID: its slot {slot} belongs to another chain than that of the validators. Download it again"
        );
    }
    Ok(())
}

/// Returns those of `saved_slots` that the chain of `f + 1` validators contradicts. One faulty
/// validator can keep the valid proof of a void slot.
pub(super) async fn find_void_slots(
    network: &Network,
    saved_slots: BTreeSet<SavedSlot>,
) -> Result<BTreeSet<SavedSlot>> {
    compare_slots(network, saved_slots, true).await
}

/// Like [`find_void_slots`], for a run that reads the chain from one validator anyway.
pub(crate) async fn is_void_at_read_validator(
    network: &Network,
    saved_slot: SavedSlot,
) -> Result<bool> {
    Ok(!(compare_slots(network, [saved_slot].into(), false).await?).is_empty())
}

async fn compare_slots(
    network: &Network,
    saved_slots: BTreeSet<SavedSlot>,
    needs_agreement: bool,
) -> Result<BTreeSet<SavedSlot>> {
    if saved_slots.is_empty() {
        return Ok(saved_slots);
    }
    let client = &network.start_client()?;
    // Unlike an anchor, an attestation has only `f + 1` signatures, which must be of the latest set.
    client.fetch_configuration().await?;
    let (tip_slot, tip_timestamp_ms) = client.fetch_tip().await?;
    let window = client.get_genesis().get_parameters().window;
    let check_slot = |saved: SavedSlot| async move {
        // No block is stamped before one that precedes it by a window (S3, S5).
        if tip_slot + window <= saved.slot
            && (saved.timestamp_ms).is_some_and(|time_ms| time_ms < tip_timestamp_ms)
        {
            return Ok(Some(saved));
        }
        let proof = match needs_agreement {
            true => client.fetch_agreed_slot_proof(saved.slot).await,
            false => client.fetch_slot_proof(saved.slot).await,
        }
        .with_context(|| format!("slot {}", saved.slot))?;
        Ok((!saved.matches_proof(&proof)).then_some(saved))
    };
    (stream::iter(saved_slots).map(check_slot))
        .buffer_unordered(CONCURRENT_REQUEST_COUNT)
        .try_filter_map(|void_slot| ready(Ok(void_slot)))
        .try_collect()
        .await
}
