//! Bundling, deadlines, and the checks that precede signing and sending.

use std::cell::RefCell;

use bytes::BytesMut;
use delmora_types::api::compute_dated_deadline_ms;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::currency::check_currency_code;
use delmora_types::{
    Configuration, MemberId, Parameters, SecretKey, Signature, Transfer, TransferBody, TransferKey,
};

use crate::Error;
use crate::request_body::{BundleMember, UnsignedItem};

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
///
/// # Errors
/// [`Error::InvalidTransfer`] for a malformed field, a currency outside ISO 4217, or a deadline
/// that is missing or more than one deduplication window ahead.
pub fn sign_transfer(
    body: TransferBody,
    configuration: &Configuration,
    secret_key: &SecretKey,
) -> Result<Transfer, Error> {
    sign_transfers([body], configuration, |_| secret_key).remove(0)
}

/// Like [`sign_transfer`] for each of `bodies`, with one signature for up to 128 transfers of a debtor.
pub fn sign_transfers<'a>(
    bodies: impl IntoIterator<Item = TransferBody>,
    configuration: &Configuration,
    get_secret_key: impl Fn(MemberId) -> &'a SecretKey,
) -> Vec<Result<Transfer, Error>> {
    let prepare_body = |body: TransferBody| {
        check_currency_code(&body.currency).map_err(build_error)?;
        check_deadline(get_key(&body), body.expires_at_ms, configuration)?;
        encode_unsigned(&body)
    };
    let mut results: Vec<_> = bodies.into_iter().map(prepare_body).collect();
    let list_item = |(index, result): (usize, &'_ Result<Transfer, Error>)| {
        Some((index, result.as_ref().ok()?.clone()))
    };
    let unsigned = Vec::from_iter(results.iter().enumerate().filter_map(list_item));
    let items = unsigned.iter().map(|(index, transfer)| {
        let debtor = transfer.as_ref().get_debtor_member();
        UnsignedItem {
            label: *index,
            debtor,
            transfer,
            secret_key: get_secret_key(debtor),
            needs_signature: true,
        }
    });
    BundleMember::create_bundles(items.collect(), |index, member| {
        results[index] = Ok(member
            .get_signed_transfer(&configuration.get_network_id())
            .clone());
    });
    results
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
