//! The field `configuration_proofs`, with which a JSON Lines file verifies from the genesis alone.
//! A line has the proofs that no earlier line of its file has.

use anyhow::{Context, Result};
use delmora_client::ProofVerifier;
use delmora_types::governance::ConfigurationProof;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::json_fields::check_fields;

/// The limit on one line's proofs: about 4,000 changes at 100 validators.
pub(crate) const MAX_CARRIED_BYTES: usize = 64 << 20;

#[derive(Serialize)]
struct ExtendedLine<'a, T> {
    #[serde(flatten)]
    value: &'a T,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    configuration_proofs: Vec<ConfigurationProof>,
}

#[derive(Deserialize)]
struct ProofField {
    #[serde(default)]
    configuration_proofs: Vec<ConfigurationProof>,
}

/// Encodes the lines of one file.
#[derive(Default)]
pub(crate) struct LineEncoder {
    /// How many proofs the file has.
    pub proof_count: u64,
}

impl LineEncoder {
    /// Appends `value` as a line, with the proofs of `verifier` that the file lacks.
    pub fn append_line(
        &mut self,
        value: &impl Serialize,
        verifier: &ProofVerifier,
        buffer: &mut Vec<u8>,
    ) -> Result<()> {
        let configuration_proofs = verifier.list_proofs(self.proof_count);
        self.proof_count += configuration_proofs.len() as u64;
        serde_json::to_writer(
            &mut *buffer,
            &ExtendedLine {
                value,
                configuration_proofs,
            },
        )?;
        buffer.push(b'\n');
        Ok(())
    }
}

/// Requires that `line` has no field but those of `value` and the proofs, which it returns unverified.
pub(crate) fn check_line(line: &[u8], value: &impl Serialize) -> Result<Vec<ConfigurationProof>> {
    let configuration_proofs = match has_proof_field(line) {
        true => serde_json::from_slice::<ProofField>(line)?.configuration_proofs,
        false => Vec::new(),
    };
    let parsed = ExtendedLine {
        value,
        configuration_proofs,
    };
    check_fields(line, &parsed)?;
    Ok(parsed.configuration_proofs)
}

/// Calls [`check_line`], and verifies the proofs and adds them to `verifier`.
pub(crate) fn accept_line(
    line: &[u8],
    value: &impl Serialize,
    verifier: &ProofVerifier,
) -> Result<()> {
    add_carried_proofs(&check_line(line, value)?, verifier)
}

pub(crate) fn add_carried_proofs(
    proofs: &[ConfigurationProof],
    verifier: &ProofVerifier,
) -> Result<()> {
    if !proofs.is_empty() {
        verifier
            .add_carried_proofs(proofs)
            .context("configuration_proofs")?;
    }
    Ok(())
}

/// Parses `line`, and calls [`accept_line`].
pub(crate) fn parse_line<T: DeserializeOwned + Serialize>(
    line: &[u8],
    verifier: &ProofVerifier,
) -> Result<T> {
    let value = serde_json::from_slice(line)?;
    accept_line(line, &value, verifier)?;
    Ok(value)
}

/// The search is far cheaper than a second parse of every line. It misses an escaped name, which
/// [`check_fields`] then refuses.
fn has_proof_field(line: &[u8]) -> bool {
    memchr::memmem::find(line, b"\"configuration_proofs\"").is_some()
}
