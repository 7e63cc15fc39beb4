//! The markers of a file whose ids derive from `--batch-id` and the content of its rows (F2).
//!
//! An edited row has a new id, so the ledger alone would pay it beside its original. The markers of a name
//! form a chain, in which each file contains the previous one. A row is signed only if one of them is its file's.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use delmora_client::{Client, Finality, Lookup, PaymentResult, PaymentStatus};
use delmora_types::api::EvidenceVerifier;
use delmora_types::{
    Fingerprints, Hash, Marker, MemberId, SigningKey, Slot, Transfer, TransferKey,
    derive_batch_marker_id, derive_retry_id,
};
use futures_util::future::try_join_all;
use tokio::sync::OnceCell;

use crate::error::{InvalidInput, OutcomeOpen};
use crate::input::{Row, Rows, compute_horizon_ms, iter_content_ids};
use crate::network::Network;
use crate::range::{Range, find_first_slot};
use crate::reference::normalize_text;
use crate::row_result::describe_content;
use crate::statement::{StatementReader, list_unsigned_transfers};
use crate::time::TimeMs;

const DRY_RUN_ADVICE: &str = "To pay the rest, run the file exactly as it was first submitted with --dry-run, and submit that output without --batch-id: it has the same ids, so no row is paid twice";

/// What a run may do with the rows of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Permission {
    Sign,
    /// The batch has no marker, and needs none, because the id of every row is used. Only retries and
    /// cancellations of refused rows can follow.
    LookUp,
}

/// Returns the marker of `rows`, which does not depend on their order, dates or deadlines. It is a stored format.
fn build_marker<'a>(rows: impl Iterator<Item = Cow<'a, Row>>) -> Marker {
    let mut fingerprints =
        Vec::from_iter(rows.map(|row| Fingerprints::compute(row.unsigned.as_ref()).undated));
    fingerprints.sort_unstable();
    Marker::Batch {
        row_count: fingerprints.len() as u64,
        digest: Hash::compute_in_domain("delmora/v4/batch-rows", &[fingerprints.as_flattened()]),
    }
}

/// What a lookup shows about the id of one row.
#[derive(Clone, Debug)]
enum RowUse {
    Used(Slot),
    /// A row can be cancelled by its id before its file has a marker, so that shows no payment.
    Cancelled,
    Unused,
    Undecided(Box<str>),
}

impl RowUse {
    fn is_id_used(&self) -> bool {
        matches!(self, Self::Used(_) | Self::Cancelled)
    }
}

pub(crate) struct Batch<'a> {
    network: &'a Network,
    client: &'a Client,
    name: &'a str,
    rows: &'a dyn Rows,
    marker: Marker,
    /// The rows are to be cancelled, which is safe for a batch that was paid in part without a marker.
    is_cancellation: bool,
    uses: OnceCell<Vec<RowUse>>,
}

impl<'a> Batch<'a> {
    pub fn new(
        (network, client): (&'a Network, &'a Client),
        name: &'a str,
        rows: &'a dyn Rows,
        is_cancellation: bool,
    ) -> Self {
        Self {
            network,
            client,
            name,
            rows,
            marker: build_marker(rows.iter_rows()),
            is_cancellation,
            uses: OnceCell::new(),
        }
    }

    /// Obtains the file's marker for each debtor in `secret_keys`, or refuses the file.
    pub async fn acquire_markers(
        &self,
        secret_keys: &BTreeMap<MemberId, SigningKey>,
    ) -> Result<Permission> {
        if self.network.verifier.get_switch_slot().is_none() {
            ensure!(
                self.is_every_id_used().await?,
                "not every row is proved paid under this date, and --batch-id needs protocol version 4, whose ledger refuses an edited file. Wait for that version. {DRY_RUN_ADVICE}"
            );
            return Ok(Permission::LookUp);
        }
        // A statement that is too long to search leaves every row of an unmigrated member undecided.
        for (debtor, key) in secret_keys {
            // A paid file needs no migration, and a marker's submission reports a lasting failure.
            _ = self.client.migrate_member(*debtor, key).await;
        }
        let mut claims = secret_keys
            .iter()
            .map(|(debtor, key)| self.acquire_marker(*debtor, key));
        // The lowest debtor decides a race, so that two files do not take one marker each.
        if let Some(claim) = claims.next()
            && claim.await? == Permission::LookUp
        {
            return Ok(Permission::LookUp);
        }
        let permissions = try_join_all(claims).await?;
        Ok(match permissions.contains(&Permission::LookUp) {
            true => Permission::LookUp,
            false => Permission::Sign,
        })
    }

    async fn acquire_marker(
        &self,
        debtor_member: MemberId,
        secret_key: &SigningKey,
    ) -> Result<Permission> {
        let mut previous = None;
        for number in 0.. {
            let id = derive_batch_marker_id(&normalize_text(self.name), number);
            let key = TransferKey { debtor_member, id };
            let look_up_marker = || self.client.look_up_marker(key);
            // A false `None` is harmless, because the ledger decides the submission.
            let (stored, _) = match (look_up_marker().await?, &previous) {
                (Some(found), _) => found,
                (None, Some((row_count, marker)))
                    if !self.contains_rows(*row_count, marker).await? =>
                {
                    // Another run may have taken this marker and paid rows during the check.
                    (look_up_marker().await?).ok_or_else(|| self.describe_refusal(*row_count))?
                }
                (None, _) => {
                    let check = self.check_unmarked_rows(debtor_member, previous.is_some());
                    match check.await.transpose() {
                        None => self.submit_marker(key, secret_key).await?,
                        // The used rows may likewise be those of a run that has just taken the marker.
                        Some(result) => match look_up_marker().await? {
                            Some(found) => found,
                            None => return result,
                        },
                    }
                }
            };
            match stored.as_ref().get_marker() {
                Some(marker) if marker == self.marker => break,
                Some(Marker::Batch { row_count, .. })
                    if row_count >= self.rows.count_rows() as u64 =>
                {
                    return Err(self.describe_refusal(row_count));
                }
                Some(marker @ Marker::Batch { row_count, .. }) => {
                    previous = Some((row_count, marker))
                }
                // Every run skips an id that another kind of body has used.
                _ => {}
            }
        }
        Ok(Permission::Sign)
    }

    async fn submit_marker(
        &self,
        key: TransferKey,
        secret_key: &SigningKey,
    ) -> Result<(Transfer, Finality)> {
        (self
            .client
            .submit_marker(&self.marker.to_body(key, 0), secret_key)
            .await)
            .with_context(|| format!("the marker of --batch-id {:?} has no receipt", self.name))
    }

    fn describe_refusal(&self, row_count: u64) -> anyhow::Error {
        let advice = match self.is_cancellation {
            true => {
                "Pass the submitted file, or cancel single rows with the --id that `delmora transfer status --output` lists for it"
            }
            false => {
                "Submit that file unchanged. New rows go after its last row. To replace a row, cancel it with `delmora transfer cancel --id`, and append its replacement only if it is `cancelled`"
            }
        };
        anyhow::anyhow!(InvalidInput(format!(
            "--batch-id {:?} names a file of {row_count} rows, and this file of {} rows neither equals nor extends it. Nothing was sent, because an edited row has a new id and would be paid beside its original. {advice}",
            self.name,
            self.rows.count_rows()
        )))
    }

    /// A digest identifies a subset only if that is guessed: it is the first rows, or those whose ids are used.
    async fn contains_rows(&self, row_count: u64, marker: &Marker) -> Result<bool> {
        if build_marker(self.rows.iter_rows().take(row_count as usize)) == *marker {
            return Ok(true);
        }
        let uses = self.look_up_uses().await?;
        let used_rows = (self.rows.iter_rows().zip(uses))
            .filter_map(|(row, row_use)| row_use.is_id_used().then_some(row));
        if build_marker(used_rows) == *marker {
            return Ok(true);
        }
        self.require_decided_uses(uses).map(|()| false)
    }

    async fn look_up_uses(&self) -> Result<&[RowUse]> {
        let look_up_rows = async || {
            let mut uses = vec![RowUse::Unused; self.rows.count_rows()];
            let record_use = |index: usize, result: PaymentResult| {
                uses[index] = match result.applied {
                    Some(_) if result.status == PaymentStatus::Cancelled => RowUse::Cancelled,
                    Some((_, finality)) => RowUse::Used(finality.slot),
                    None if result.status == PaymentStatus::Indeterminate => {
                        RowUse::Undecided(result.reason.into())
                    }
                    None => RowUse::Unused,
                };
                anyhow::Ok(())
            };
            (self.client.look_up_payments(
                self.rows.iter_rows().map(|row| row.to_payment()),
                record_use,
            ))
            .await?;
            anyhow::Ok(uses)
        };
        Ok(self.uses.get_or_try_init(look_up_rows).await?)
    }

    fn require_decided_uses(&self, uses: &[RowUse]) -> Result<()> {
        for (row, row_use) in self.rows.iter_rows().zip(uses) {
            if let RowUse::Undecided(reason) = row_use {
                bail!(OutcomeOpen(format!(
                    "nothing was sent, because no validator can tell whether line {} is paid: {reason}",
                    row.line
                )));
            }
        }
        Ok(())
    }

    async fn is_every_id_used(&self) -> Result<bool> {
        let uses = self.look_up_uses().await?;
        Ok(uses.iter().all(RowUse::is_id_used))
    }

    /// Checks a file without a marker against the payments that had none: those before protocol version 4,
    /// of release 0.4.0, and of `--dry-run` output. Returns `None` if it may take one.
    async fn check_unmarked_rows(
        &self,
        debtor: MemberId,
        is_extension: bool,
    ) -> Result<Option<Permission>> {
        let switch_slot = self.network.verifier.get_switch_slot().unwrap_or(Slot(1));
        // The earlier rows of an extension have their marker, so only the statement is evidence.
        let uses = match is_extension {
            true => &[],
            false => self.look_up_uses().await?,
        };
        // In version 4, the rows of another debtor have their own marker.
        let is_earlier_use = |(row, row_use): (Cow<'_, Row>, &RowUse)| matches!(row_use, RowUse::Used(slot) if *slot < switch_slot || row.get_key().debtor_member == debtor);
        let paid_index = self.rows.iter_rows().zip(uses).position(is_earlier_use);
        if paid_index.is_some() && self.is_every_id_used().await? {
            return Ok(Some(Permission::LookUp));
        }
        self.require_decided_uses(uses)?;
        let evidence = match (
            self.find_omitted_payment(debtor, switch_slot).await?,
            paid_index,
        ) {
            (Some(description), _) => format!("{description}, which this file lacks"),
            (None, Some(_)) if self.is_cancellation => return Ok(Some(Permission::Sign)),
            (None, Some(index)) => format!(
                "line {} is paid, and other rows are not",
                self.rows.get_row(index).line
            ),
            (None, None) => return Ok(None),
        };
        bail!(InvalidInput(format!(
            "--batch-id {:?} was used without a marker, as before protocol version 4, so the ledger cannot tell whether the file was edited since: {evidence}. Nothing was sent. {DRY_RUN_ADVICE}",
            self.name
        )))
    }

    /// Release 0.1 paid files without a name. Fails if it paid a row of `debtor` since `horizon_ms`.
    async fn refuse_unnamed_payments(&self, debtor: MemberId, horizon_ms: u64) -> Result<()> {
        let rows = Vec::from_iter(
            self.rows
                .iter_rows()
                .filter(|row| row.get_key().debtor_member == debtor),
        );
        let keys = Vec::from_iter(rows.iter().map(|row| {
            let id = iter_content_ids(&row.unsigned.as_ref().to_body(), "").next();
            TransferKey {
                debtor_member: debtor,
                id: id.expect("the ids have no end"),
            }
        }));
        let check_lookup = |index: usize, lookup| match lookup {
            Lookup::Finalized { finality, .. }
                if finality.receipt.header.timestamp_ms >= horizon_ms =>
            {
                bail!(InvalidInput(format!(
                    "line {} equals a row that slot {} paid without a --batch-id. Nothing was sent; look that file up with --batch-id '', and give new payments ids",
                    rows[index].line, finality.slot
                )))
            }
            Lookup::Indeterminate { reason } => bail!(OutcomeOpen(format!(
                "nothing was sent, because no validator can tell whether line {} was paid without a --batch-id: {reason}",
                rows[index].line
            ))),
            _ => Ok(()),
        };
        self.client.visit_lookups(&keys, check_lookup).await
    }

    /// Describes a payment under this name that the file lacks, since the horizon of its first date,
    /// if that precedes `switch_slot`. It reveals a file in which every paid row is edited.
    async fn find_omitted_payment(
        &self,
        debtor: MemberId,
        switch_slot: Slot,
    ) -> Result<Option<String>> {
        if switch_slot <= Slot(1) {
            return Ok(None);
        }
        let configuration = self.client.get_configuration();
        let dates_ms = self
            .rows
            .iter_rows()
            .filter_map(|row| row.previous_date_ms.or(row.date_ms));
        let horizon_ms = dates_ms.min().map_or(0, |date_ms| {
            compute_horizon_ms(date_ms, configuration.get_parameters())
        });
        // The search below reads old headers, which the listed validators may lack.
        let proofs = self.network.verifier.list_proofs(0);
        if (proofs.iter().map(|proof| &proof.header))
            .any(|header| header.slot.next() >= switch_slot && header.timestamp_ms < horizon_ms)
        {
            return Ok(None);
        }
        let finalized_slot = self.client.get_finalized_slot().await?;
        let first_slot = (find_first_slot(self.client, TimeMs(horizon_ms), finalized_slot).await?)
            .max(configuration.get_last_version_1_slot().next());
        if first_slot >= switch_slot {
            return Ok(None);
        }
        self.refuse_unnamed_payments(debtor, horizon_ms).await?;
        let range = Range {
            from_slot: Some(first_slot),
            to_slot: Some(finalized_slot),
            ..Range::default()
        };
        let ids: HashSet<_> = self.rows.iter_rows().map(|row| row.get_key().id).collect();
        let mut reader = StatementReader::open(self.client, debtor, range).await?;
        while let Some(part) = reader.read_part().await? {
            for slot in part.iter_slots() {
                let omitted = list_unsigned_transfers(slot).into_iter().find(|transfer| {
                    let body = transfer.as_ref().to_body();
                    body.debtor_member == debtor
                        && (iter_content_ids(&body, self.name).find(|id| !ids.contains(id)))
                            .is_some_and(|id| {
                                [id, derive_retry_id(&id, body.id[15])].contains(&body.id)
                            })
                });
                if let Some(transfer) = omitted {
                    let content = describe_content(transfer.as_ref());
                    return Ok(Some(format!("slot {} paid {content}", slot.slot)));
                }
            }
        }
        Ok(None)
    }
}
