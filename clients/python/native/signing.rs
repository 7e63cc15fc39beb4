//! Ids, deadlines and signatures.

use std::collections::btree_map::{BTreeMap, Entry};

use delmora_banking::reference::parse_reference;
use delmora_types::{Configuration, MemberId, SecretKey, SigningKey, TransferBody};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::errors::{MembershipError, build_value_error, convert_client_error};
use crate::genesis::Verifier;
use crate::pkcs11::Pkcs11Key;
use crate::transfer::{SignedTransfer, build_uuid, extract_body, extract_items};

/// Signals are handled after this many bodies, which take a few milliseconds.
const CHUNK_SIZE: usize = 8192;

pub type SecretKeys = BTreeMap<MemberId, SigningKey>;

/// Returns the key of `member` in a mapping of seeds, if it has one.
pub fn find_secret_key(seeds: &Bound<'_, PyAny>, member: MemberId) -> PyResult<Option<SigningKey>> {
    if !seeds.contains(member.0)? {
        return Ok(None);
    }
    let item = seeds.get_item(member.0)?;
    if let Ok(key) = item.cast::<Pkcs11Key>() {
        return Ok(Some(key.get().signing_key.clone()));
    }
    let seed = item.extract().map_err(|_| {
        PyValueError::new_err(format!(
            "the secret key of member {member} is not an Ed25519 seed of 32 bytes or a Pkcs11Key"
        ))
    })?;
    Ok(Some(SigningKey::Local(SecretKey::from_seed(seed))))
}

/// Returns the key of each of `members` in a mapping of seeds.
pub fn load_secret_keys(
    seeds: &Bound<'_, PyAny>,
    members: impl IntoIterator<Item = MemberId>,
) -> PyResult<SecretKeys> {
    let mut keys = SecretKeys::new();
    for member in members {
        if let Entry::Vacant(entry) = keys.entry(member) {
            let message = || format!("no key for debtor_member {member} is configured");
            let key = find_secret_key(seeds, member)?;
            entry.insert(key.ok_or_else(|| PyValueError::new_err(message()))?);
        }
    }
    Ok(keys)
}

fn check_members(
    body: &TransferBody,
    key: &SigningKey,
    configuration: &Configuration,
) -> PyResult<()> {
    let (debtor, creditor) = (body.debtor_member, body.creditor_member);
    let cause = match [debtor, creditor].map(|member| configuration.find_member(member)) {
        [None, _] => format!("debtor_member {debtor} does not exist"),
        [_, None] => format!("creditor_member {creditor} does not exist"),
        [Some(info), _] if info.is_suspended => format!("debtor_member {debtor} is suspended"),
        [Some(info), _] if !info.has_key(key.get_public_key()) => {
            format!("secret_key is not the key of debtor_member {debtor}")
        }
        _ => return Ok(()),
    };
    let message = format!("{cause} in configuration {}", configuration.get_number());
    Err(MembershipError::new_err(message))
}

#[pyfunction]
pub fn sign_transfers(
    py: Python<'_>,
    genesis: &Verifier,
    transfers: &Bound<'_, PyAny>,
    secret_keys: &Bound<'_, PyAny>,
) -> PyResult<Vec<Py<SignedTransfer>>> {
    let configuration = genesis.get_verifier()?.get_configuration();
    let bodies = extract_items(transfers, extract_body)?;
    let keys = load_secret_keys(secret_keys, bodies.iter().map(|body| body.debtor_member))?;
    for body in &bodies {
        check_members(body, &keys[&body.debtor_member], &configuration)?;
    }
    let (mut signed, mut bodies) = (Vec::with_capacity(bodies.len()), bodies.into_iter());
    while bodies.len() > 0 {
        py.check_signals()?;
        let chunk = bodies.by_ref().take(CHUNK_SIZE);
        let sign_chunk =
            || delmora_client::sign_transfers(chunk, &configuration, |member| &keys[&member]);
        for result in py.detach(sign_chunk) {
            let transfer = result.map_err(convert_client_error)?;
            signed.push(SignedTransfer::wrap_transfer(py, transfer)?);
        }
    }
    Ok(signed)
}

/// Return a new UUIDv7, which is a dated id. Store it before submitting: a retry under a new id pays twice.
#[pyfunction]
pub fn generate_transfer_id(py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
    build_uuid(py, delmora_client::generate_transfer_id())
}

/// Return the id that `delmora transfer` gives to a value of the `id` column: a UUID itself, or a hash.
///
/// Any other reference must be printable ASCII without "?". "0777" and "777" have one id, so the first
/// is refused unless `ignore_leading_zeros`.
#[pyfunction]
#[pyo3(signature = (reference, *, ignore_leading_zeros = false))]
pub fn derive_transfer_id<'py>(
    py: Python<'py>,
    reference: &str,
    ignore_leading_zeros: bool,
) -> PyResult<Bound<'py, PyAny>> {
    let id = parse_reference(reference, ignore_leading_zeros)
        .map_err(|error| build_value_error(format_args!("invalid reference: {error}")))?;
    build_uuid(py, id)
}

#[pyfunction]
pub fn make_dated_id<'py>(
    py: Python<'py>,
    date_ms: u64,
    reference: &str,
) -> PyResult<Bound<'py, PyAny>> {
    let is_canonical = Vec::from_iter(reference.split_whitespace()).join(" ") == reference
        && parse_reference(reference, false).is_ok();
    if !is_canonical {
        return Err(build_value_error(format_args!(
            "invalid reference {reference:?}: use printable ASCII without \"?\", surrounding or repeated spaces, or a number's leading zeros, because another spelling would be paid again"
        )));
    }
    build_uuid(py, delmora_client::make_dated_id(date_ms, reference))
}

#[pyfunction]
pub fn compute_expiry_ms(genesis: &Verifier, date_ms: u64) -> PyResult<u64> {
    let configuration = genesis.get_verifier()?.get_configuration();
    delmora_client::compute_expiry_ms(date_ms, configuration.get_parameters())
        .map_err(convert_client_error)
}
