//! An in-memory ledger with injectable storage faults.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use delmora_api::{Backend, BackendError};
use delmora_types::api::{PeerStatus, Status, ValidatorState};
use delmora_types::{
    Assertion, Checkpoint, Claim, Coin, CoinShare, FinalizedBlock, GenesisVerifier, Hash,
    IndexEntry, MemoryLedger, SignatureSet, Slot, Transfer, TransferKey, TransferRef,
    ValidatorIndex, Verifier,
};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::{RwLock, oneshot};

#[derive(Default)]
pub struct Ledger {
    pub blocks: Vec<Arc<FinalizedBlock>>,
    pub executor: Option<MemoryLedger>,
    pub checkpoint: Option<Checkpoint>,
    pub submitted: Vec<Transfer>,
    /// `Some` defers the persistence signals and collects them.
    pub deferred_writes: Option<Vec<oneshot::Sender<()>>>,
    pub corrupt_slots: HashSet<Slot>,
    pub cold_slots: HashSet<Slot>,
    pub is_index_corrupt: bool,
    /// Runs once, between reading the index and returning the result.
    pub lookup_hook: Option<Box<dyn FnOnce() + Send>>,
    pub unready_reason: Option<String>,
    pub peers: Vec<PeerStatus>,
    pub seal_times_ms: Vec<u64>,
    pub registry: Registry,
}

#[derive(Default)]
pub struct MemoryBackend {
    pub ledger: Mutex<Ledger>,
    /// Block reads wait while a test holds the write lock.
    pub archive_lock: RwLock<()>,
    /// Reads of `cold_slots` wait while a test holds the write lock.
    pub cold_store_lock: RwLock<()>,
    pub block_read_count: AtomicUsize,
}

impl Backend for MemoryBackend {
    fn get_status(&self) -> Status {
        let ledger = self.ledger.lock();
        let tip = ledger.blocks.last().map(|block| block.link);
        Status {
            state: ValidatorState::Ready,
            validator: ValidatorIndex(0),
            finalized_slot: tip.map_or(Slot(0), |link| link.slot),
            chain_hash: tip.map_or(Hash([0; 32]), |link| link.chain_hash),
            signing_floor: Slot(0),
            peers: ledger.peers.clone(),
        }
    }

    fn get_unready_reason(&self) -> Option<String> {
        self.ledger.lock().unready_reason.clone()
    }

    fn render_metrics(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.ledger.lock().registry).unwrap();
        text
    }

    fn submit(&self, transfers: Vec<Transfer>, persisted: oneshot::Sender<()>) {
        let mut ledger = self.ledger.lock();
        ledger.submitted.extend(transfers);
        match &mut ledger.deferred_writes {
            Some(writes) => writes.push(persisted),
            None => drop(persisted.send(())),
        }
    }

    fn look_up_transfers(
        &self,
        keys: &[TransferKey],
    ) -> Result<Vec<Option<IndexEntry>>, BackendError> {
        let mut ledger = self.ledger.lock();
        if ledger.is_index_corrupt {
            return Err("injected index failure".into());
        }
        let entries = keys
            .iter()
            .map(|key| ledger.executor.as_ref()?.index.get(key).copied());
        let entries = entries.collect();
        let hook = ledger.lookup_hook.take();
        drop(ledger);
        hook.into_iter().for_each(|hook| hook());
        Ok(entries)
    }

    fn is_slot_local(&self, slot: Slot) -> bool {
        !self.ledger.lock().cold_slots.contains(&slot)
    }

    fn read_block(&self, slot: Slot) -> Result<Arc<FinalizedBlock>, BackendError> {
        self.block_read_count.fetch_add(1, Ordering::Relaxed);
        drop(self.archive_lock.blocking_read());
        if !self.is_slot_local(slot) {
            drop(self.cold_store_lock.blocking_read());
        }
        let ledger = self.ledger.lock();
        if ledger.corrupt_slots.contains(&slot) {
            return Err("injected checksum mismatch".into());
        }
        Ok(ledger.blocks[slot.0 as usize - 1].clone())
    }

    fn get_seal_times_ms(&self) -> Vec<u64> {
        self.ledger.lock().seal_times_ms.clone()
    }

    fn request_attestations(&self, _: Assertion) -> oneshot::Receiver<SignatureSet> {
        oneshot::channel().1
    }

    fn get_latest_checkpoint(&self) -> Option<Checkpoint> {
        self.ledger.lock().checkpoint.clone()
    }
}

/// The real verifier, with a count of the transfer signatures that it was given.
pub struct CountingVerifier {
    pub inner: GenesisVerifier,
    pub transfer_count: AtomicUsize,
}

impl Verifier for CountingVerifier {
    fn verify_batch(&self, claims: &[Claim<'_>], transfers: &[TransferRef<'_>]) -> bool {
        self.transfer_count
            .fetch_add(transfers.len(), Ordering::Relaxed);
        self.inner.verify_batch(claims, transfers)
    }

    fn verify_coin(&self, message: &[u8], coin: &Coin) -> bool {
        self.inner.verify_coin(message, coin)
    }

    fn combine_coin(
        &self,
        message: &[u8],
        shares: &[(ValidatorIndex, CoinShare)],
    ) -> Result<Coin, Vec<ValidatorIndex>> {
        self.inner.combine_coin(message, shares)
    }
}
