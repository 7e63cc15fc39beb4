//! Compares the chain hashes that running validators state with the proved chain.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use delmora_client::Error;
use delmora_types::api::Status;
use delmora_types::{Slot, ValidatorIndex};
use futures_util::future::join_all;

use crate::network::Network;

/// How one validator's stated chain hash relates to the proved chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ValidatorCheck {
    /// It matches at this slot, and so at every earlier one.
    Agrees(Slot),
    /// It contradicts the proved chain at this slot.
    Disagrees(Slot),
    /// It states a slot that no validator has proved.
    Unproved(Slot),
    /// It gave no status, for this reason.
    Unreachable(String),
    /// This other validator answered at its URL, so it was not compared.
    AnsweredBy(ValidatorIndex),
    /// No endpoint names it, so it was not compared.
    NotListed,
    /// An endpoint names it, but the latest proved configuration does not.
    NotInSet,
}

/// Returns a check of every validator of the latest proved configuration, and of every endpoint.
pub async fn compare_validators(
    network: &Network,
) -> Result<BTreeMap<ValidatorIndex, ValidatorCheck>> {
    let client = network.start_client()?;
    let configuration = client.fetch_configuration().await?;
    let mut checks = BTreeMap::from_iter(
        (configuration.get_validators().iter()).map(|info| (info.index, ValidatorCheck::NotListed)),
    );
    let (validators, removed): (Vec<_>, Vec<_>) = (network.client_config.endpoints.iter())
        .map(|endpoint| endpoint.validator)
        .partition(|validator| configuration.has_validator(*validator));
    checks.extend((removed.into_iter()).map(|validator| (validator, ValidatorCheck::NotInSet)));
    let statuses = join_all(
        validators
            .iter()
            .map(|&validator| client.get_status(validator)),
    )
    .await;
    // Honest validators are within a window of the tip; waiting for a later slot would only time out.
    let max_slot =
        client.get_finalized_slot().await? + client.get_genesis().get_parameters().window;
    let mut proved_hashes =
        BTreeMap::from([(Slot(0), Some(client.get_genesis().get_network_id()))]);
    for (validator, status) in validators.into_iter().zip(statuses) {
        let Status {
            finalized_slot: slot,
            chain_hash,
            ..
        } = match status {
            Ok(status) if status.validator == validator => status,
            Ok(status) => {
                checks.insert(validator, ValidatorCheck::AnsweredBy(status.validator));
                continue;
            }
            Err(Error::Unavailable { last_failure }) => {
                checks.insert(validator, ValidatorCheck::Unreachable(last_failure));
                continue;
            }
            Err(error) => return Err(error.into()),
        };
        if slot <= max_slot && !proved_hashes.contains_key(&slot) {
            let block = client.follow_blocks(slot, Some(slot)).next_block().await;
            if let Err(error @ Error::Unauthorized { .. }) = block {
                return Err(error)
                    .context("comparing validators reads blocks, which requires the role auditor");
            }
            proved_hashes.insert(
                slot,
                block.ok().flatten().map(|block| block.link.chain_hash),
            );
        }
        let check = match proved_hashes.get(&slot).copied().flatten() {
            Some(proved_hash) if proved_hash == chain_hash => ValidatorCheck::Agrees(slot),
            Some(_) => ValidatorCheck::Disagrees(slot),
            None => ValidatorCheck::Unproved(slot),
        };
        checks.insert(validator, check);
    }
    Ok(checks)
}
