//! Default deadlines, and the checks that precede signing and sending.

use delmora_types::clock::get_unix_time_ms;
use delmora_types::currency::check_currency_code;
use delmora_types::{Configuration, SecretKey, Transfer, TransferBody, TransferKey};

use crate::Error;

const MAX_DEFAULT_VALIDITY_MS: u64 = 3_600_000;

/// Returns how long a transfer stays valid by default: an hour, or half of a shorter window.
pub fn get_default_validity_ms(configuration: &Configuration) -> u64 {
    MAX_DEFAULT_VALIDITY_MS.min(configuration.get_parameters().get_deduplication_window_ms() / 2)
}

/// Signs `body`. Unless it has an expiry or a UUIDv7 id, it expires after [`get_default_validity_ms`].
///
/// Store the result and retry those bytes: an id that is signed again after the deduplication window is paid again.
///
/// # Errors
/// [`Error::InvalidTransfer`] for a malformed field, a currency outside ISO 4217, or a deadline
/// more than one deduplication window ahead.
pub fn sign_transfer(
    mut body: TransferBody,
    configuration: &Configuration,
    secret_key: &SecretKey,
) -> Result<Transfer, Error> {
    let key = TransferKey {
        debtor_member: body.debtor_member,
        id: body.id,
    };
    if body.expires_at_ms == 0 && key.get_time_ms().is_none() {
        body.expires_at_ms = get_unix_time_ms() + get_default_validity_ms(configuration);
    }
    check_currency_code(&body.currency).map_err(build_error)?;
    check_deadline(key, body.expires_at_ms, configuration)?;
    body.sign(&configuration.get_network_id(), secret_key)
        .map_err(build_error)
}

/// Fails for a signed transfer that must not reach any validator.
pub(crate) fn check_transfer(
    transfer: &Transfer,
    configuration: &Configuration,
) -> Result<(), Error> {
    let transfer = transfer.as_ref();
    check_currency_code(transfer.get_currency()).map_err(build_error)?;
    // Protocol version 1 applied transfers with any expiry, and their repeats still get a receipt.
    if configuration.get_protocol_version() == 1 {
        return Ok(());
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
    match key.get_deadline_ms(expires_at_ms, window_ms) {
        Some(deadline_ms) if deadline_ms > get_unix_time_ms() + window_ms => {
            let field = if expires_at_ms == 0 {
                "the time in its UUIDv7 id"
            } else {
                "expires_at_ms"
            };
            Err(build_error(format_args!(
                "{field} gives the deadline {deadline_ms}, which is more than deduplication_window_ms = {window_ms} ahead"
            )))
        }
        _ => Ok(()),
    }
}

fn build_error(cause: impl std::fmt::Display) -> Error {
    Error::InvalidTransfer(cause.to_string())
}
