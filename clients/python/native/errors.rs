//! The Python exception for each error.

use std::fmt::Display;
use std::fs::File;
use std::io;

use delmora_client::Error;
use delmora_types::file::check_secret_mode;
use pyo3::exceptions::{PyLookupError, PyPermissionError, PyValueError};
use pyo3::prelude::*;

pyo3::import_exception!(delmora.errors, AccessError);
pyo3::import_exception!(delmora.errors, MembershipError);
pyo3::import_exception!(delmora.errors, SigningError);
pyo3::import_exception!(delmora.errors, UnavailableError);
pyo3::import_exception!(delmora.errors, VerificationError);

pub fn convert_client_error(error: Error) -> PyErr {
    let message = error.to_string();
    match error {
        Error::Unauthorized { .. } => AccessError::new_err(message),
        Error::Signing(_) => SigningError::new_err(message),
        Error::NoStatement { .. } => PyLookupError::new_err(message),
        Error::Config(_) | Error::InvalidTransfer(_) | Error::Unsupported(_) => {
            PyValueError::new_err(message)
        }
        _ => UnavailableError::new_err(message),
    }
}

pub fn build_value_error(error: impl Display) -> PyErr {
    PyValueError::new_err(format!("{error:#}"))
}

pub fn build_verification_error(error: impl Display) -> PyErr {
    VerificationError::new_err(format!("{error:#}"))
}

/// Returns an `OSError` if a file cannot be opened or exposes a key, and otherwise the result of `convert_other`.
pub fn convert_file_error(
    error: anyhow::Error,
    convert_other: fn(anyhow::Error) -> PyErr,
) -> PyErr {
    let build_os_error = |kind| io::Error::new(kind, format!("{error:#}")).into();
    if let Some(cause) = error.downcast_ref::<io::Error>() {
        return build_os_error(cause.kind());
    }
    // This error keeps only the text of its cause, so the checks are repeated.
    if let Some(cause @ delmora_types::Error::File { path, .. }) = error.downcast_ref() {
        if check_secret_mode(path).as_ref() == Err(cause) && path.exists() {
            return PyPermissionError::new_err(format!("{error:#}"));
        }
        if (path.is_file() || !path.exists())
            && let Err(cause) = File::open(path)
        {
            return build_os_error(cause.kind());
        }
    }
    convert_other(error)
}
