//! Compares what running validators or saved files state with the proved chain.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use delmora_client::Error;
use delmora_types::api::Status;
use delmora_types::{Hash, Slot, ValidatorIndex};
use futures_util::future::{join_all, ready};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::network::Network;

const CONCURRENT_REQUEST_COUNT: usize = 16;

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
}

/// Checks the status of every configured validator.
pub async fn compare_validators(
    network: &Network,
) -> Result<BTreeMap<ValidatorIndex, ValidatorCheck>> {
    let client = network.start_client()?;
    let validators: Vec<_> = network
        .client_config
        .endpoints
        .iter()
        .map(|endpoint| endpoint.validator)
        .collect();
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
    let mut checks = BTreeMap::new();
    for (validator, status) in validators.into_iter().zip(statuses) {
        let Status {
            finalized_slot: slot,
            chain_hash,
            ..
        } = match status {
            Ok(status) => status,
            Err(error) => {
                checks.insert(validator, ValidatorCheck::Unreachable(error.to_string()));
                continue;
            }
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

/// Requires that a certified header anchors each of `chain_hashes` (G7).
pub async fn confirm_chain_hashes(
    network: &Network,
    chain_hashes: BTreeSet<(Slot, Hash)>,
) -> Result<()> {
    let client = &network.start_client()?;
    let confirm_hash = |(slot, stated): (Slot, Hash)| async move {
        let proved = client.fetch_chain_hash(slot).await?;
        ensure!(
            proved == stated,
            "the proof of slot {slot} is FALSE: it states the chain hash {stated}, but a quorum certified {proved}"
        );
        Ok(())
    };
    (stream::iter(chain_hashes).map(confirm_hash))
        .buffer_unordered(CONCURRENT_REQUEST_COUNT)
        .try_collect()
        .await
}

/// Requires that the current validators attest each of `outcomes_roots` (G7).
pub async fn confirm_outcomes_roots(
    network: &Network,
    outcomes_roots: BTreeSet<(Slot, Hash)>,
) -> Result<()> {
    let differing_roots = fetch_differing_roots(network, outcomes_roots).await?;
    if let Some(((slot, stated), proved)) = differing_roots.first_key_value() {
        bail!(
            "the proof of slot {slot} is FALSE: it states the outcomes root {stated}, but the validators attest {proved}"
        );
    }
    Ok(())
}

/// Returns those of `outcomes_roots` for whose slot the validators prove another root, each with that root.
pub(super) async fn fetch_differing_roots(
    network: &Network,
    outcomes_roots: BTreeSet<(Slot, Hash)>,
) -> Result<BTreeMap<(Slot, Hash), Hash>> {
    if outcomes_roots.is_empty() {
        return Ok(BTreeMap::new());
    }
    let client = &network.start_client()?;
    // Unlike an anchor, an attestation has only `f + 1` signatures, which must be of the latest set.
    client.fetch_configuration().await?;
    let fetch_root = |(slot, stated): (Slot, Hash)| async move {
        let proved = client.fetch_outcomes_root(slot).await;
        Ok((
            (slot, stated),
            proved.with_context(|| format!("slot {slot}"))?,
        ))
    };
    (stream::iter(outcomes_roots).map(fetch_root))
        .buffer_unordered(CONCURRENT_REQUEST_COUNT)
        .try_filter(|((_, stated), proved)| ready(stated != proved))
        .try_collect()
        .await
}
