//! Bundling, deadlines, and the checks that precede signing and sending.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use delmora_types::api::compute_dated_deadline_ms;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::currency::check_currency_code;
use delmora_types::{
    Configuration, MemberId, Parameters, Signature, SigningKey, ToSigningKey, Transfer,
    TransferBody, TransferKey, UnsignedBundle,
};
use tokio::sync::Semaphore;

use crate::Error;

/// How long an external key may take for one signature, with its login.
pub(crate) const SIGNING_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the `expires_at_ms` of a payment dated `date_ms`, as `delmora transfer submit --date` signs it.
///
/// Take the date from the payment's record, never from the clock: a use of the id before that date
/// counts as another payment.
///
/// # Errors
/// [`Error::InvalidTransfer`] for a date in the future, since a signed transfer takes effect at once.
/// Also for `parameters` of protocol version 1, whose upgrade may have set any window; use
/// [`Client::compute_expiry_ms`](crate::Client::compute_expiry_ms) then.
pub fn compute_expiry_ms(date_ms: u64, parameters: &Parameters) -> Result<u64, Error> {
    if parameters.deduplication_window_ms.is_none() {
        return Err(build_error(
            "parameters are of protocol version 1 and may be outdated; use Client::compute_expiry_ms",
        ));
    }
    check_date(date_ms).map(|()| compute_dated_deadline_ms(date_ms, parameters))
}

/// Returns a new dated id, a UUIDv7. Store it before submitting: a retry under a new id pays twice.
pub fn generate_transfer_id() -> [u8; 16] {
    uuid::Uuid::now_v7().into_bytes()
}

pub(crate) fn check_date(date_ms: u64) -> Result<(), Error> {
    match get_unix_time_ms() {
        now_ms if date_ms > now_ms => Err(build_error(format_args!(
            "date_ms = {date_ms} is after the current time {now_ms}; sign the transfer on its date"
        ))),
        _ => Ok(()),
    }
}

/// Signs `body`, which needs an expiry or a UUIDv7 id. Signing the same body again never pays twice.
/// With an external key it blocks.
///
/// # Errors
/// [`Error::InvalidTransfer`] for a malformed field, a currency outside ISO 4217, or a deadline
/// that is missing or more than one deduplication window ahead. [`Error::Signing`] if an external key fails.
pub fn sign_transfer(
    body: TransferBody,
    configuration: &Configuration,
    secret_key: &dyn ToSigningKey,
) -> Result<Transfer, Error> {
    sign_transfers([body], configuration, |_| secret_key).remove(0)
}

/// Like [`sign_transfer`] for each of `bodies`, with one signature for up to 128 transfers of a debtor.
pub fn sign_transfers<'a, K: ToSigningKey + ?Sized + 'a>(
    bodies: impl IntoIterator<Item = TransferBody>,
    configuration: &Configuration,
    get_secret_key: impl Fn(MemberId) -> &'a K,
) -> Vec<Result<Transfer, Error>> {
    let prepare_body = |body: TransferBody| {
        check_currency_code(&body.currency).map_err(build_error)?;
        check_deadline(get_key(&body), body.expires_at_ms, configuration)?;
        encode_unsigned(&body)
    };
    let mut results: Vec<_> = bodies.into_iter().map(prepare_body).collect();
    let mut groups = BTreeMap::<MemberId, Vec<(usize, Transfer)>>::new();
    for (index, result) in results.iter().enumerate() {
        if let Ok(transfer) = result {
            let group = groups.entry(transfer.as_ref().get_debtor_member());
            group.or_default().push((index, transfer.clone()));
        }
    }
    let network_id = configuration.get_network_id();
    for (debtor, items) in groups {
        let (key, mut failure) = (get_secret_key(debtor).to_signing_key(), None);
        for items in items.chunks(UnsignedBundle::MAX_TRANSFERS) {
            let unsigned = Vec::from_iter(items.iter().map(|(_, transfer)| transfer.clone()));
            // A device that has failed could take as long again for each bundle.
            let sign_message = |message: &[u8]| match failure.take() {
                Some(error) => Err(error),
                None => key.sign_message(message).map_err(build_signing_error),
            };
            let signed = Transfer::try_sign_bundle(&unsigned, &network_id, sign_message);
            for (position, (index, _)) in items.iter().enumerate() {
                let signed = signed.as_ref().map_err(Error::clone);
                results[*index] = signed.map(|transfers| transfers[position].clone());
            }
            failure = signed.err();
        }
    }
    results
}

/// Calls [`sign_transfers`] on a blocking thread.
pub(crate) async fn sign_without_blocking(
    items: Vec<(TransferBody, SigningKey)>,
    configuration: Configuration,
) -> Result<Vec<Result<Transfer, Error>>, Error> {
    let bundle_count = items.len().div_ceil(UnsignedBundle::MAX_TRANSFERS) as u32;
    let sign_items = move || {
        let keys = BTreeMap::from_iter(items.iter().map(|(body, key)| (body.debtor_member, key)));
        let bodies = items.iter().map(|(body, _)| body.clone());
        Ok(sign_transfers(bodies, &configuration, |member| {
            keys[&member]
        }))
    };
    run_signer(SIGNING_TIMEOUT * bundle_count.max(1), None, sign_items).await
}

/// Calls [`SigningKey::sign_message`] on a blocking thread.
pub(crate) async fn sign_record(key: &SigningKey, message: Vec<u8>) -> Result<Signature, Error> {
    if let Some(key) = key.as_local() {
        return Ok(key.sign(&message));
    }
    let key = key.clone();
    run_signer(SIGNING_TIMEOUT, None, move || key.sign_message(&message)).await
}

/// Like [`SigningKey::check_access`], on a blocking thread and with a timeout.
pub async fn check_signing_key(key: &SigningKey) -> Result<(), Error> {
    if key.as_local().is_some() {
        return Ok(());
    }
    let key = key.clone();
    run_signer(SIGNING_TIMEOUT, None, move || key.check_access()).await
}

/// Runs `sign` on a blocking thread, which holds one of `permits` until it returns, also after `timeout`.
pub(crate) async fn run_signer<T: Send + 'static>(
    timeout: Duration,
    permits: Option<Arc<Semaphore>>,
    sign: impl FnOnce() -> delmora_types::Result<T> + Send + 'static,
) -> Result<T, Error> {
    let call = async {
        let permit = match permits {
            Some(permits) => permits.acquire_owned().await.ok(),
            None => None,
        };
        tokio::task::spawn_blocking(move || (sign(), permit).0).await
    };
    match tokio::time::timeout(timeout, call).await {
        Ok(Ok(result)) => result.map_err(build_signing_error),
        Ok(Err(error)) => Err(build_signing_error(error)),
        Err(_) => Err(build_signing_error(format_args!(
            "the device gave no signature within {timeout:.1?}"
        ))),
    }
}

fn build_signing_error(cause: impl std::fmt::Display) -> Error {
    Error::Signing(cause.to_string())
}

fn get_key(body: &TransferBody) -> TransferKey {
    TransferKey {
        debtor_member: body.debtor_member,
        id: body.id,
    }
}

/// Validates `body` and attaches a signature of zeros.
pub(crate) fn encode_unsigned(body: &TransferBody) -> Result<Transfer, Error> {
    /// Consecutive bodies share an allocation, which keeps them adjacent for signing and verifying.
    const BUFFER_BYTES: usize = 16 << 10;
    thread_local! {
        static BUFFER: RefCell<BytesMut> = RefCell::default();
    }
    let encode_body = |buffer: &mut BytesMut| {
        let text_bytes =
            body.debtor_account.len() + body.creditor_account.len() + body.remittance.len();
        if buffer.capacity() < Transfer::MIN_BYTE_SIZE + text_bytes {
            *buffer = BytesMut::with_capacity(BUFFER_BYTES);
        }
        body.with_signature_in(Signature([0; 64]), buffer)
    };
    let transfer = BUFFER.with_borrow_mut(encode_body).map_err(build_error)?;
    require_deadline(&transfer).map(|()| transfer)
}

pub(crate) fn require_deadline(transfer: &Transfer) -> Result<(), Error> {
    let transfer = transfer.as_ref();
    if transfer.get_expires_at_ms() == 0 && transfer.get_key().get_time_ms().is_none() {
        return Err(build_error(
            "the body has no deadline; set expires_at_ms to compute_expiry_ms of the payment's date, or use a UUIDv7 id",
        ));
    }
    Ok(())
}

/// Fails for a transfer that must not reach any validator. Its signature is not checked.
pub fn check_transfer(transfer: &Transfer, configuration: &Configuration) -> Result<(), Error> {
    let transfer = transfer.as_ref();
    if !transfer.is_marker() {
        check_currency_code(transfer.get_currency()).map_err(build_error)?;
    }
    check_deadline(
        transfer.get_key(),
        transfer.get_expires_at_ms(),
        configuration,
    )
}

/// A validator could keep a transfer that is not valid yet, and have it applied once it is.
fn check_deadline(
    key: TransferKey,
    expires_at_ms: u64,
    configuration: &Configuration,
) -> Result<(), Error> {
    let window_ms = configuration.get_parameters().get_deduplication_window_ms();
    let max_deadline_ms = get_unix_time_ms() + window_ms;
    if let Some(time_ms) = key.get_time_ms()
        && key.get_deadline_ms(0, window_ms) > Some(max_deadline_ms)
    {
        return Err(build_error(format_args!(
            "the time in its UUIDv7 id, {time_ms}, is more than an eighth of deduplication_window_ms = {window_ms} ahead; submit it at that time"
        )));
    }
    if expires_at_ms > max_deadline_ms {
        return Err(build_error(format_args!(
            "expires_at_ms gives the deadline {expires_at_ms}, which is more than deduplication_window_ms = {window_ms} ahead"
        )));
    }
    Ok(())
}

fn build_error(cause: impl std::fmt::Display) -> Error {
    Error::InvalidTransfer(cause.to_string())
}
