//! Storing a block or a certificate, and fetching and logging what completes it.

use delmora_types::{Hash, Header, Manifest, Slot, ValidatorIndex};

use super::{Completeness, StoredBlock};
use crate::context::Context;
use crate::data::DataStore;
use crate::data::pool::{Content, Need};
use crate::job::Validity;
use crate::message::Item;
use crate::outbox::Outbox;
use crate::recovery::get_fetch_start_ms;
use crate::{Event, Record};

impl DataStore {
    /// Adds a block and pins its batches.
    pub fn add_manifest(&mut self, manifest: &Manifest) {
        let slot = manifest.get_header().slot;
        self.blocks
            .slots
            .entry(slot)
            .or_default()
            .blocks
            .entry(manifest.get_block_hash())
            .or_insert_with(|| {
                manifest
                    .get_digests()
                    .iter()
                    .for_each(|digest| self.pool.pin_batch(*digest, slot));
                StoredBlock {
                    manifest: manifest.clone(),
                    completeness: Completeness::Incomplete(None),
                    is_logged: false,
                }
            });
    }

    pub fn restore_manifest(&mut self, context: &Context, manifest: &Manifest) {
        // A logged block was valid in its slot.
        if let Some(committee) = context
            .membership
            .find_scheduled(manifest.get_header().slot)
        {
            for digest in manifest.get_digests() {
                self.pool
                    .apply_verdict(*digest, &Validity::Valid(committee.clone()));
            }
        }
        self.add_manifest(manifest);
        let data = self
            .blocks
            .slots
            .entry(manifest.get_header().slot)
            .or_default();
        data.blocks
            .entry(manifest.get_block_hash())
            .and_modify(|block| block.is_logged = true);
    }

    /// Releases the blocks of `slot` that `is_retained` rejects.
    pub fn retain_blocks(&mut self, slot: Slot, is_retained: impl Fn(&Hash) -> bool) {
        if let Some(data) = self.blocks.slots.get_mut(&slot) {
            for (_, mut block) in data
                .blocks
                .extract_if(.., |block_hash, _| !is_retained(block_hash))
            {
                block.release_pins(&mut self.pool);
            }
        }
    }

    /// As [`DataStore::store_proposed_block`], for a block that a quorum has signed. Its manifest is
    /// fetched too, no quota applies, and no signature is checked.
    pub fn store_certified_block(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        slot: Slot,
        block_hash: Hash,
    ) -> bool {
        let Some(manifest) = self.blocks.get_manifest(slot, &block_hash) else {
            self.fetcher.add_fetch(
                slot,
                Item::Manifest(block_hash),
                None,
                context.now.monotonic_ms,
            );
            return false;
        };
        if let Some(committee) = context.membership.find_scheduled(slot) {
            self.pool.accept_certified_batches(manifest, committee);
        }
        let quota_owner = manifest.get_header().proposer;
        self.store_block(
            context,
            outbox,
            slot,
            block_hash,
            Need {
                quota_owner,
                is_urgent: true,
            },
        )
    }

    /// Returns whether the block is whole and valid (S2), having logged it if so. Otherwise it
    /// fetches what is missing, and the slot is rechecked when that arrives.
    pub fn store_proposed_block(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        slot: Slot,
        block_hash: Hash,
        proposer: ValidatorIndex,
    ) -> bool {
        let is_urgent = slot == context.chain.delivered.next();
        self.store_block(
            context,
            outbox,
            slot,
            block_hash,
            Need {
                quota_owner: proposer,
                is_urgent,
            },
        )
    }

    fn store_block(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        slot: Slot,
        block_hash: Hash,
        need: Need,
    ) -> bool {
        let Some(committee) = context.membership.find_scheduled(slot) else {
            return false;
        };
        let (max_block_bytes, retain_through) = (
            committee.get_parameters().max_block_bytes,
            context.get_retention_slot().max(slot),
        );
        let Some(block) = self
            .blocks
            .slots
            .get_mut(&slot)
            .and_then(|data| data.blocks.get_mut(&block_hash))
        else {
            return false;
        };
        let checked = Completeness::Incomplete(Some((self.pool.generation, need.is_urgent)));
        if block.completeness == checked
            || !matches!(block.completeness, Completeness::Incomplete(_))
        {
            return block.completeness == Completeness::Stored;
        }
        block.completeness = checked;
        let (mut byte_count, mut is_complete) = (Header::BYTE_SIZE, true);
        for digest in block.manifest.get_digests() {
            let content = self.pool.get_content(digest);
            is_complete &= matches!(content, Content::Valid(..));
            match content {
                Content::Valid(batch, verified)
                    if !verified.is_batch_valid(context, batch, slot) =>
                {
                    byte_count += max_block_bytes
                }
                Content::Valid(batch, _) | Content::Unverified(batch) => {
                    byte_count += batch.get_byte_size()
                }
                Content::Invalid(_) => byte_count += max_block_bytes,
                Content::Missing => {
                    self.pool.add_need(digest, need);
                    let item = Item::Batch(*digest);
                    let start_ms = get_fetch_start_ms(context, slot, item);
                    (self.fetcher).add_fetch(slot, item, Some(need.quota_owner), start_ms);
                }
            }
        }
        if byte_count > max_block_bytes {
            outbox.count_event(Event::BlockRejected);
            block.release_pins(&mut self.pool);
        } else if is_complete {
            for digest in block.manifest.get_digests() {
                if let Some((batch, retain_through)) =
                    self.pool.take_unlogged(digest, slot, retain_through)
                {
                    outbox.count_event(Event::BatchLoggedAgain);
                    outbox.log_batch(retain_through, batch);
                }
            }
            if !block.is_logged {
                outbox.log_record(slot, Record::Manifest(block.manifest.clone()));
            }
            (block.completeness, block.is_logged) = (Completeness::Stored, true);
        }
        block.completeness == Completeness::Stored
    }
}
