//! Reads a devnet or a bank's config file, as the commands do.

use std::collections::BTreeMap;
use std::path::PathBuf;

use delmora_banking::network::Network;
use pyo3::prelude::*;

use crate::errors::{build_value_error, convert_file_error};
use crate::genesis::{Arguments, encode_arguments};
use crate::pkcs11::PythonKey;

/// The arguments of `Genesis`, the endpoints, the observers' URLs, the TLS files and each member's key.
type Fields = (
    Arguments,
    Vec<(u16, String)>,
    Vec<String>,
    Option<(PathBuf, PathBuf, PathBuf)>,
    BTreeMap<u32, PythonKey>,
);

fn list_fields(network: anyhow::Result<Network>) -> PyResult<Fields> {
    let network = network.map_err(|error| convert_file_error(error, build_value_error))?;
    let config = network.client_config;
    let endpoints = config.endpoints.into_iter();
    let keys = network.member_keys.iter();
    Ok((
        encode_arguments(&network.verifier, Some(network.state_directory))?,
        Vec::from_iter(endpoints.map(|endpoint| (endpoint.validator.0, endpoint.url))),
        config.observers,
        (config.tls).map(|tls| (tls.ca_file, tls.certificate_file, tls.key_file)),
        BTreeMap::from_iter(keys.map(|key| (key.id.0, PythonKey::from(&key.secret_key)))),
    ))
}

#[pyfunction]
pub fn load_devnet(py: Python<'_>, directory: PathBuf) -> PyResult<Fields> {
    py.detach(|| list_fields(Network::from_devnet(&directory)))
}

#[pyfunction]
pub fn load_config_file(py: Python<'_>, path: PathBuf) -> PyResult<Fields> {
    py.detach(|| list_fields(Network::from_config_file(&path)))
}
