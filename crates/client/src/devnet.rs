//! The description of a local network, `DIR/devnet.json`.

use std::path::Path;

use delmora_types::file::load_json;
use delmora_types::{Genesis, MemberKey, ValidatorIndex};
use serde::Deserialize;

use crate::connection::{Connection, apply_timeout};
use crate::failover::timing::REQUEST_TIMEOUT;
use crate::{Endpoint, Error};

/// What a client needs to use a devnet.
#[derive(Clone, Debug)]
pub struct Devnet {
    /// The contents of `DIR/genesis.json`.
    pub genesis: Genesis,
    /// Every validator, in index order.
    pub endpoints: Vec<Endpoint>,
    /// The base URL of every observer.
    pub observers: Vec<String>,
    /// The key of every member.
    pub members: Vec<MemberKey>,
}

#[derive(Deserialize)]
struct DevnetFile {
    validators: Vec<DevnetValidator>,
    #[serde(default)]
    observers: Vec<DevnetObserver>,
    members: Vec<MemberKey>,
}

#[derive(Deserialize)]
struct DevnetValidator {
    index: ValidatorIndex,
    api_url: String,
}

#[derive(Deserialize)]
struct DevnetObserver {
    api_url: String,
}

impl Devnet {
    /// Reads `devnet.json` and `genesis.json` from `directory`.
    pub fn load(directory: impl AsRef<Path>) -> Result<Self, Error> {
        let build_error = |error| {
            Error::Config(format!(
                "{error}; `delmora devnet` writes this file once its validators are ready"
            ))
        };
        let file: DevnetFile =
            load_json(&directory.as_ref().join("devnet.json")).map_err(build_error)?;
        let genesis =
            Genesis::load(directory.as_ref().join("genesis.json")).map_err(build_error)?;
        let endpoints = file.validators.into_iter().map(|validator| Endpoint {
            validator: validator.index,
            url: validator.api_url,
        });
        Ok(Self {
            genesis,
            endpoints: endpoints.collect(),
            observers: Vec::from_iter(file.observers.into_iter().map(|observer| observer.api_url)),
            members: file.members,
        })
    }
}

/// Fetches genesis from one validator over plain HTTP, and so trusts that validator. For test networks only.
pub async fn fetch_genesis(url: &str) -> Result<Genesis, Error> {
    let connection = Connection::new(
        &Endpoint {
            validator: ValidatorIndex(0),
            url: url.into(),
        },
        None,
        None,
    )?;
    let result = apply_timeout(REQUEST_TIMEOUT, connection.get_json("/v1/genesis")).await;
    result.map_err(|error| Error::Unavailable {
        last_failure: format!("{url}: {error}"),
    })
}
