//! Submits, looks up and cancels many payments with bounded memory.

use std::collections::BTreeSet;

use delmora_types::api::MAX_KEYS_PER_LOOKUP;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{
    IdKind, MemberId, Parameters, SigningKey, ToSigningKey, Transfer, TransferBody, TransferKey,
};
use futures_util::future::join_all;

use self::chain::Operation;
use self::run::Run;
pub(crate) use self::walk::Walk;
use crate::id_state::IdState;
use crate::lookup::absence::look_up_absences;
use crate::signing::sign_without_blocking;
use crate::{
    Client, Error, Finality, Lookup, LookupKey, MigrationProgress, Payment, PaymentResult,
    PaymentStatus,
};

mod chain;
mod run;
mod walk;

/// The result of [`Client::renew_transfers`] for one body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Renewal {
    /// It provably expired under its previous expiry. Submit this transfer. It has the derived id if the
    /// body's id is dated and its range has ended. Keep the first id for every other call.
    Signed(Transfer),
    /// Nothing was signed, because of this result under the previous expiry.
    NotSigned(Lookup),
}

/// Returns the deadline with which a renewal of `body` until `expires_at_ms` is recognized as one.
fn align_expiry_ms(body: &TransferBody, expires_at_ms: u64, parameters: &Parameters) -> u64 {
    if LookupKey::from(body).key.get_kind() != IdKind::Permanent || expires_at_ms == 0 {
        return expires_at_ms;
    }
    let deadline_ms = parameters.compute_renewal_deadline_ms(expires_at_ms, body.expires_at_ms);
    match deadline_ms > get_unix_time_ms() + parameters.get_deduplication_window_ms() {
        true => deadline_ms - parameters.get_renewal_step_ms(),
        false => deadline_ms,
    }
}

/// Returns a callback that stores each result at its index in `results`.
fn store_results(
    results: &mut Vec<PaymentResult>,
    count: usize,
) -> impl FnMut(usize, PaymentResult) -> Result<(), Error> {
    results.resize(count, PaymentStatus::Unknown.into());
    |index, result| {
        results[index] = result;
        Ok(())
    }
}

/// The methods with `visit` call it once for each index of `payments`, in any order, and stop at its first
/// error. They take 100,000 payments at a time. One payment's failure is its result, and only a failed
/// lookup fails the call. Repeating a call is always safe, on any machine.
impl Client {
    /// Submits each payment, unless a lookup shows that its id is used. It waits for `max_pending_bytes`.
    pub async fn submit_payments<'a, K: ToSigningKey + ?Sized + 'a, E: From<Error>>(
        &self,
        payments: impl IntoIterator<Item = Payment>,
        get_secret_key: impl Fn(MemberId) -> &'a K,
        visit: impl FnMut(usize, PaymentResult) -> Result<(), E>,
    ) -> Result<(), E> {
        let run = self.start_signing_run(Operation::Submit, get_secret_key, visit);
        run.process_payments(payments.into_iter()).await
    }

    /// Like [`Self::submit_payments`] without its lookup, for payments that were just looked up.
    pub async fn submit_unused_payments<'a, K: ToSigningKey + ?Sized + 'a, E: From<Error>>(
        &self,
        payments: impl IntoIterator<Item = Payment>,
        get_secret_key: impl Fn(MemberId) -> &'a K,
        visit: impl FnMut(usize, PaymentResult) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut run = self.start_signing_run(Operation::Submit, get_secret_key, visit);
        run.skips_lookup = true;
        run.process_payments(payments.into_iter()).await
    }

    /// Like [`Self::submit_payments`], and submits one retry of each payment that is refused as
    /// `LimitExceeded`. The retry's id follows from the proved refusals, so at most one is ever paid.
    /// It needs the payment's first id: under that of a refused renewal or retry, the result is `Indeterminate`.
    pub async fn retry_payments<'a, K: ToSigningKey + ?Sized + 'a, E: From<Error>>(
        &self,
        payments: impl IntoIterator<Item = Payment>,
        get_secret_key: impl Fn(MemberId) -> &'a K,
        visit: impl FnMut(usize, PaymentResult) -> Result<(), E>,
    ) -> Result<(), E> {
        let run = self.start_signing_run(Operation::Retry, get_secret_key, visit);
        run.process_payments(payments.into_iter()).await
    }

    /// Uses each payment's id with a cancel marker. The chain orders it against every attempt, so the
    /// status is `Cancelled`, or that of the body that used the id first. For a dated id whose range
    /// has ended, it cancels the renewal's id, and for a refused payment the id of its next retry.
    ///
    /// For a debtor with a gateway, an unused id is `Rejected` without [`crate::ClientConfig::has_ledger_ids`].
    pub async fn cancel_payments<'a, K: ToSigningKey + ?Sized + 'a, E: From<Error>>(
        &self,
        payments: impl IntoIterator<Item = Payment>,
        get_secret_key: impl Fn(MemberId) -> &'a K,
        visit: impl FnMut(usize, PaymentResult) -> Result<(), E>,
    ) -> Result<(), E> {
        let run = self.start_signing_run(Operation::Cancel, get_secret_key, visit);
        run.process_payments(payments.into_iter()).await
    }

    fn start_signing_run<'a, K: ToSigningKey + ?Sized + 'a, E: From<Error>, V>(
        &self,
        operation: Operation,
        get_secret_key: impl Fn(MemberId) -> &'a K,
        visit: V,
    ) -> Run<'_, impl Fn(MemberId) -> Option<SigningKey>, V>
    where
        V: FnMut(usize, PaymentResult) -> Result<(), E>,
    {
        let get_secret_key = move |member| Some(get_secret_key(member).to_signing_key());
        Run::new(self, operation, get_secret_key, visit)
    }

    /// Looks up each payment, the renewal of a dated id whose range has ended, and the retries of a refused
    /// payment. It submits nothing.
    pub async fn look_up_payments<E: From<Error>>(
        &self,
        payments: impl IntoIterator<Item = Payment>,
        visit: impl FnMut(usize, PaymentResult) -> Result<(), E>,
    ) -> Result<(), E> {
        let run = Run::new(self, Operation::LookUp, |_| None, visit);
        run.process_payments(payments.into_iter()).await
    }

    /// Cancels one id. See [`Self::cancel_transfers`].
    pub async fn cancel_transfer(
        &self,
        key: TransferKey,
        secret_key: &dyn ToSigningKey,
    ) -> Result<PaymentResult, Error> {
        Ok(self
            .cancel_transfers(&[key], |_| secret_key)
            .await?
            .remove(0))
    }

    /// Like [`Self::cancel_payments`], in order. `Finalized` means that any content used the id first.
    pub async fn cancel_transfers<'a, K: ToSigningKey + ?Sized + 'a>(
        &self,
        keys: &[TransferKey],
        get_secret_key: impl Fn(MemberId) -> &'a K,
    ) -> Result<Vec<PaymentResult>, Error> {
        let payments = Vec::from_iter(keys.iter().map(|key| Payment::from(LookupKey::from(*key))));
        let mut results = Vec::new();
        (self.cancel_payments(
            payments,
            get_secret_key,
            store_results(&mut results, keys.len()),
        ))
        .await?;
        Ok(results)
    }

    /// The same as [`Self::look_up_transfers`].
    pub async fn check_transfers(
        &self,
        keys: &[impl Into<LookupKey> + Copy + Sync],
    ) -> Result<Vec<Lookup>, Error> {
        self.look_up_transfers(keys).await
    }

    /// Signs each of `bodies` again with the later `expires_at_ms`, but only if it provably expired under
    /// the expiry that it has. Repeating the call never pays twice, whatever `expires_at_ms` is.
    ///
    /// The deadline of a permanent id is up to 10 s later than `expires_at_ms`, so that the receipt shows
    /// which attempt it renews. It first migrates each debtor that needs it, since a signed transfer cannot do that.
    pub async fn renew_transfers<'a, K: ToSigningKey + ?Sized + 'a>(
        &self,
        bodies: &[TransferBody],
        expires_at_ms: u64,
        get_secret_key: impl Fn(MemberId) -> &'a K,
    ) -> Result<Vec<Renewal>, Error> {
        let configuration = self.fetch_supported_configuration().await?;
        let window_ms = configuration.get_parameters().get_deduplication_window_ms();
        if self.get_identity().find_last_legacy_slot().await?.is_some() {
            let needs_migration = |body: &&TransferBody| {
                LookupKey::from(*body).key.get_deadline_ms(0, window_ms) < Some(get_unix_time_ms())
            };
            for member in BTreeSet::from_iter(
                bodies
                    .iter()
                    .filter(needs_migration)
                    .map(|body| body.debtor_member),
            ) {
                self.migrate_member(member, &get_secret_key(member)).await?;
            }
        }
        let payments = Vec::from_iter(
            bodies
                .iter()
                .map(|body| Payment::from(LookupKey::from(body))),
        );
        let mut results = Vec::new();
        let visit = store_results(&mut results, bodies.len());
        (Run::new(self, Operation::PrepareRenewal, |_| None, visit))
            .process_payments(payments.into_iter())
            .await?;
        let lookups = Vec::from_iter(results.into_iter().map(Lookup::from));
        let renew_body = |(body, lookup): (&TransferBody, &Lookup)| {
            let id = match lookup {
                Lookup::Expired { is_final: true } => delmora_types::derive_renewal_id(&body.id),
                Lookup::Expired { is_final: false } => body.id,
                _ => return None,
            };
            Some(TransferBody {
                id,
                expires_at_ms: align_expiry_ms(body, expires_at_ms, configuration.get_parameters()),
                ..body.clone()
            })
        };
        let renewed = bodies.iter().zip(&lookups).filter_map(renew_body);
        let attach_key = |body: TransferBody| {
            let secret_key = get_secret_key(body.debtor_member).to_signing_key();
            (body, secret_key)
        };
        let renewed = Vec::from_iter(renewed.map(attach_key));
        let mut transfers = sign_without_blocking(renewed, configuration)
            .await?
            .into_iter();
        let build_renewal = |lookup| match lookup {
            Lookup::Expired { .. } => {
                (transfers.next().expect("each expired body is signed")).map(Renewal::Signed)
            }
            lookup => Ok(Renewal::NotSigned(lookup)),
        };
        lookups.into_iter().map(build_renewal).collect()
    }

    /// Submits `marker` under a deadline of today, and returns the body that used its id, with the proof.
    /// That may be another body, so compare them. Cancel payments with [`Self::cancel_payments`].
    ///
    /// # Errors
    /// [`Error::Unsupported`] before protocol version 4.
    pub async fn submit_marker(
        &self,
        marker: &TransferBody,
        secret_key: &dyn ToSigningKey,
    ) -> Result<(Transfer, Finality), Error> {
        self.get_identity().require_switch("a marker").await?;
        let id_use = self
            .get_identity()
            .submit_marker(marker, &secret_key.to_signing_key())
            .await?;
        Ok((id_use.transfer, *id_use.finality))
    }

    /// Returns the body that used the id of a marker, with the proof. `None` has no proof.
    pub async fn look_up_marker(
        &self,
        key: TransferKey,
    ) -> Result<Option<(Transfer, Finality)>, Error> {
        Ok(self.look_up_markers(&[key]).await?.remove(0))
    }

    /// Like [`Self::look_up_marker`], for each of `keys` in order.
    pub async fn look_up_markers(
        &self,
        keys: &[TransferKey],
    ) -> Result<Vec<Option<(Transfer, Finality)>>, Error> {
        let uses = self.get_identity().look_up_markers(keys).await?;
        Ok(Vec::from_iter(uses.into_iter().map(|id_use| {
            id_use.map(|id_use| (id_use.transfer, *id_use.finality))
        })))
    }

    /// Like [`Self::look_up_markers`], for a caller that acts on `None`. That needs the answers of `f + 1` validators,
    /// or of all that are listed, or else that of one which proves a new block: after 10 s, or 0.6 s if at most `2f` are listed.
    ///
    /// # Errors
    /// [`Error::Indeterminate`] without such answers.
    pub async fn confirm_markers(
        &self,
        keys: &[TransferKey],
    ) -> Result<Vec<Option<(Transfer, Finality)>>, Error> {
        let keys = Vec::from_iter(keys.iter().map(|key| LookupKey::from(*key)));
        let look_up_chunk = |keys| look_up_absences(&self.get_identity().pool, keys);
        let chunks = join_all(keys.chunks(MAX_KEYS_PER_LOOKUP).map(look_up_chunk)).await;
        let convert_state = |state| match state {
            IdState::Used(id_use) => Ok(Some((id_use.transfer, *id_use.finality))),
            IdState::Indeterminate(reason) => Err(Error::Indeterminate { reason }),
            _ => Ok(None),
        };
        chunks.into_iter().flatten().map(convert_state).collect()
    }

    /// Imports the ids that `member` used before protocol version 4, after which the ledger accepts its
    /// permanent ids. Submissions with a key do this by themselves. It needs no local state, continues
    /// where any machine has stopped, and returns at once if the member needs no migration.
    ///
    /// # Errors
    /// [`Error::Unsupported`] before protocol version 4, and otherwise [`Error::Unmigrated`] with the cause.
    pub async fn migrate_member(
        &self,
        member: MemberId,
        secret_key: &dyn ToSigningKey,
    ) -> Result<(), Error> {
        self.get_identity()
            .complete_migration(member, Some(&secret_key.to_signing_key()))
            .await
    }

    /// Like [`Self::migrate_member`], and calls `report_progress` as it reads the member's statement.
    pub async fn migrate_member_with_progress(
        &self,
        member: MemberId,
        secret_key: &dyn ToSigningKey,
        mut report_progress: impl FnMut(MigrationProgress),
    ) -> Result<(), Error> {
        let mut progress = self.get_identity().watch_migration(member);
        let mut migration = std::pin::pin!(self.migrate_member(member, secret_key));
        loop {
            tokio::select! {
                biased;
                Ok(()) = progress.changed() => {
                    let latest = *progress.borrow_and_update();
                    report_progress(latest);
                }
                result = &mut migration => return result,
            }
        }
    }

    /// Makes migrations write a progress marker after `import_count` ids.
    #[cfg(feature = "mock")]
    pub fn set_migration_progress_interval(&self, import_count: u64) {
        (self.get_identity().progress_interval)
            .store(import_count, std::sync::atomic::Ordering::Relaxed);
    }
}
