//! Imports the ids that a member used before protocol version 4.
//!
//! A progress marker states that every id through its slot is imported, and the `Migrated` marker states
//! that for all slots. Each is signed only with the receipts of those imports, so it is true whenever it
//! takes effect. Imports are idempotent, so a crash or a second machine only repeats work.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use delmora_types::api::EvidenceVerifier;
use delmora_types::{
    ImportedId, Marker, MemberId, SigningKey, Slot, TransferKey, derive_migrated_marker_id,
    derive_progress_marker_id,
};
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};

use super::context::{Identity, MigrationProgress};
use super::debits::{Debit, DebitReader, count_transfers};
use crate::{Error, generate_transfer_id};

/// The imports that wait for a receipt at once: 20,000 ids, or 1.6 MB.
const MAX_OPEN_IMPORT_COUNT: usize = 400;
/// For the distance between progress markers, this many debits without an import count as one import.
const DEBITS_PER_IMPORT: u64 = 20;
/// The progress markers that one lookup asks for.
const PROGRESS_LOOKUP_COUNT: u64 = 64;

/// Returns whether version 4 needs an import to know `debit`. It finds a dated id only within its range.
fn needs_import(key: TransferKey, debit: &Debit, window_ms: u64) -> bool {
    (key.get_range_ms(window_ms)).is_none_or(|range_ms| !range_ms.contains(&debit.timestamp_ms))
}

struct Migration {
    identity: Arc<Identity>,
    member: MemberId,
    secret_key: SigningKey,
    /// The last slot before the switch.
    last_slot: Slot,
    /// The number of the next progress marker.
    progress_number: u64,
    /// Every id through this slot is imported.
    imported_slot: Slot,
    open_imports: FuturesUnordered<BoxFuture<'static, Result<(), Error>>>,
}

impl Migration {
    fn build_key(&self, id: [u8; 16]) -> TransferKey {
        TransferKey {
            debtor_member: self.member,
            id,
        }
    }

    async fn import_all_ids(mut self) -> Result<(), Error> {
        self.find_progress().await?;
        while !self.import_next_slots().await? {}
        let marker = Marker::Migrated.to_body(self.build_key(derive_migrated_marker_id()), 0);
        self.identity
            .submit_marker(&marker, &self.secret_key)
            .await
            .map(drop)
    }

    /// Advances past the progress markers on the chain. One that is missed only repeats work.
    async fn find_progress(&mut self) -> Result<(), Error> {
        loop {
            let numbers = self.progress_number..self.progress_number + PROGRESS_LOOKUP_COUNT;
            let keys = Vec::from_iter(
                numbers
                    .clone()
                    .map(|number| self.build_key(derive_progress_marker_id(number))),
            );
            for id_use in self
                .identity
                .look_up_markers(&keys)
                .await?
                .into_iter()
                .map_while(|id_use| id_use)
            {
                self.record_progress(id_use.transfer.as_ref().get_marker());
            }
            if self.progress_number < numbers.end {
                return Ok(());
            }
        }
    }

    /// `marker` is the body that used the id of the next progress marker.
    fn record_progress(&mut self, marker: Option<Marker>) {
        self.progress_number += 1;
        if let Some(Marker::Progress(slot)) = marker {
            self.imported_slot = self.imported_slot.max(slot);
        }
    }

    /// Imports the slots after `imported_slot`. Returns `true` once all imports have a receipt, or `false`
    /// if another machine is further ahead.
    async fn import_next_slots(&mut self) -> Result<bool, Error> {
        let (identity, member) = (self.identity.clone(), self.member);
        let window_ms = identity
            .pool
            .verifier
            .get_parameters()
            .get_deduplication_window_ms();
        let mut reader =
            DebitReader::new(&identity.pool, member, self.imported_slot, self.last_slot);
        let (mut ids, mut work_count) = (Vec::new(), 0);
        while let Some(part) = reader.next_part().await? {
            for (id, debit) in part.debits {
                work_count += 1;
                if needs_import(self.build_key(id), &debit, window_ms) {
                    work_count += DEBITS_PER_IMPORT - 1;
                    // The entry of an id that was paid twice names its last use.
                    ids.retain(|imported: &ImportedId| imported.id != id);
                    ids.push(ImportedId {
                        id,
                        slot: debit.slot,
                        fingerprint: debit.fingerprint,
                    });
                }
                if ids.len() == Marker::MAX_IMPORT_COUNT {
                    self.submit_import(std::mem::take(&mut ids), MAX_OPEN_IMPORT_COUNT)
                        .await?;
                }
            }
            identity
                .get_member(member)
                .migration_progress
                .send_replace(MigrationProgress {
                    slot: part.last_slot.min(self.last_slot),
                    last_slot: self.last_slot,
                });
            if work_count >= identity.progress_interval.load(Relaxed) * DEBITS_PER_IMPORT {
                work_count = 0;
                self.submit_import(std::mem::take(&mut ids), 0).await?;
                self.write_progress(part.last_slot).await?;
                if self.imported_slot > part.last_slot {
                    return Ok(false);
                }
            }
        }
        self.submit_import(ids, 0).await.map(|()| true)
    }

    /// Submits the import of `ids`, if any, and waits until at most `max_open_count` imports lack a receipt.
    async fn submit_import(
        &mut self,
        ids: Vec<ImportedId>,
        max_open_count: usize,
    ) -> Result<(), Error> {
        if !ids.is_empty() {
            let marker = Marker::Import(ids);
            let body = marker.to_body(self.build_key(generate_transfer_id()), 0);
            let submission = self.identity.submit_marker(&body, &self.secret_key);
            self.open_imports.push(Box::pin(async move {
                (submission.await?.transfer.as_ref().get_marker() == Some(marker))
                    .then_some(())
                    .ok_or_else(|| Error::Indeterminate {
                        reason: "another body used the id of an import".into(),
                    })
            }));
        }
        while self.open_imports.len() > max_open_count
            && let Some(result) = self.open_imports.next().await
        {
            result.map_err(|error| match error {
                Error::OverQuota { .. } => Error::Unmigrated { member: self.member, reason: "the validators state that its old ids exceed its import allowance; raise that with a configuration change and retry, or use dated ids (UUIDv7)".into() },
                error => error,
            })?;
        }
        Ok(())
    }

    /// Every import through `slot` must have a receipt.
    async fn write_progress(&mut self, slot: Slot) -> Result<(), Error> {
        self.imported_slot = slot;
        let key = self.build_key(derive_progress_marker_id(self.progress_number));
        let marker = Marker::Progress(slot).to_body(key, 0);
        let id_use = self
            .identity
            .submit_marker(&marker, &self.secret_key)
            .await?;
        self.record_progress(id_use.transfer.as_ref().get_marker());
        Ok(())
    }
}

impl Identity {
    /// Returns once `member` has migrated or needs no migration. Concurrent calls share one migration,
    /// which continues if they are cancelled. Fails with [`Error::Unsupported`] only before the switch.
    pub async fn complete_migration(
        self: &Arc<Self>,
        member: MemberId,
        secret_key: Option<&SigningKey>,
    ) -> Result<(), Error> {
        if self.has_switched() && self.is_known_migrated(member) {
            return Ok(());
        }
        let state = self.get_member(member);
        let start_task = |secret_key: &SigningKey| {
            let (identity, state, secret_key) = (self.clone(), state.clone(), secret_key.clone());
            let task = tokio::spawn(async move {
                let result = identity.migrate_if_needed(member, Some(secret_key)).await;
                *state.migration.lock() = None;
                result
            });
            task.map(|result| result.unwrap_or(Err(Error::Closed)))
                .boxed()
                .shared()
        };
        let migration = {
            let mut running = state.migration.lock();
            *running = running.take().or_else(|| secret_key.map(start_task));
            running.clone()
        };
        match migration {
            Some(migration) => migration.await,
            None => self.migrate_if_needed(member, None).await,
        }
    }

    async fn migrate_if_needed(
        self: &Arc<Self>,
        member: MemberId,
        secret_key: Option<SigningKey>,
    ) -> Result<(), Error> {
        let last_slot = self.require_switch("a migration").await?;
        let migrate = async {
            if self.find_migration_marker(member).await?
                || count_transfers(&self.pool, member, last_slot).await? == 0
            {
                return Ok(());
            }
            let secret_key = secret_key.ok_or_else(|| Error::Unmigrated {
                member,
                reason: "a transfer that is already signed cannot migrate it; run `delmora transfer migrate`, or call migrate_member with its key, and submit the transfer again".into(),
            })?;
            let migration = Migration {
                identity: self.clone(),
                member,
                secret_key,
                last_slot,
                progress_number: 1,
                imported_slot: Slot(0),
                open_imports: FuturesUnordered::new(),
            };
            migration.import_all_ids().await
        };
        migrate.await.map_err(|error| match error {
            Error::Unmigrated { .. } => error,
            error => Error::Unmigrated {
                member,
                reason: format!("its migration stopped, and a retry continues it: {error}"),
            },
        })?;
        self.get_member(member).is_migrated.store(true, Relaxed);
        Ok(())
    }
}
