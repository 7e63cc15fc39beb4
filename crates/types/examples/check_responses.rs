//! The oracle of the Python client's `test_parity.py`: reports what the Rust decoders and verifiers accept.
//!
//! The argument is a genesis file. Each input line is a JSON [`Request`], and each output line is
//! `null` for a refused response, or the JSON of what the response proves.

use std::io::stdin;

use bytes::BytesMut;
use delmora_types::api::{
    BlockStreamItem, ConfigurationProofPage, EvidenceVerifier, StatementFrame, StatementRange,
    StatementVerifier, SubmitResponse, decode_frame,
};
use delmora_types::governance::ConfigurationHistory;
use delmora_types::{Genesis, Receipt, Transfer};
use serde::Deserialize;
use serde_json::{Value, json};

#[derive(Deserialize)]
struct Request {
    #[serde(flatten)]
    kind: ResponseKind,
    #[serde(with = "hex")]
    body: Vec<u8>,
}

#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum ResponseKind {
    Results { submitted: Vec<Transfer> },
    Blocks,
    Statement { range: StatementRange },
    Proofs,
}

fn check_results(
    body: &[u8],
    submitted: &[Transfer],
    history: &ConfigurationHistory,
) -> Option<Value> {
    let results = SubmitResponse::decode(body).ok()?.results;
    (results.len() == submitted.len()).then_some(())?;
    let describe_result = |(result, submitted): (delmora_types::api::TransferResult, &Transfer)| {
        let transfer = result.transfer.as_ref().unwrap_or(submitted);
        let is_valid = |receipt: &Receipt| {
            receipt.verify_inclusion(transfer.as_ref()).is_ok()
                && history.verify_slot_proof(receipt).is_ok()
        };
        json!([
            result.status as u8,
            hex::encode(transfer.as_bytes()),
            result.receipt.as_ref().filter(|receipt| is_valid(receipt)),
            result.absence.is_some(),
        ])
    };
    Some(
        results
            .into_iter()
            .zip(submitted)
            .map(describe_result)
            .collect(),
    )
}

fn check_blocks(body: &[u8], history: &ConfigurationHistory) -> Option<Value> {
    let (mut buffer, mut links) = (BytesMut::from(body), Vec::new());
    while !buffer.is_empty() {
        links.push(match decode_frame(&mut buffer, usize::MAX).ok()?? {
            BlockStreamItem::Block(block) => {
                history.verify_block(&block).ok()?;
                (block.link.slot, block.link.chain_hash)
            }
            BlockStreamItem::Proof(proof) => history.verify_chain_proof(&proof).ok()?,
        });
    }
    Some(json!(links))
}

fn check_statement(
    body: &[u8],
    range: StatementRange,
    history: &ConfigurationHistory,
) -> Option<Value> {
    let (mut buffer, mut verifier) = (BytesMut::from(body), StatementVerifier::new(range));
    let mut bodies = Vec::new();
    while !verifier.is_complete() {
        let frame: StatementFrame = decode_frame(&mut buffer, usize::MAX).ok()??;
        if let Some(part) = verifier.accept_frame(frame, history).ok()? {
            let transfers = part.iter_slots().flat_map(|slot| &slot.transfers);
            bodies.extend(transfers.map(|body| hex::encode(body.as_bytes())));
        }
    }
    Some(json!(bodies))
}

fn check_proofs(body: &[u8], mut history: ConfigurationHistory) -> Option<Value> {
    let page: ConfigurationProofPage = serde_json::from_slice(body).ok()?;
    (page.proofs.iter())
        .try_for_each(|proof| history.append_proof(proof))
        .ok()?;
    Some(json!(page.proofs))
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let genesis = Genesis::load(
        std::env::args()
            .nth(1)
            .ok_or("expected the path of a genesis")?,
    )?;
    let history = ConfigurationHistory::new(&genesis);
    for line in stdin().lines() {
        let Request { kind, body } = serde_json::from_str(&line?)?;
        let proved = match kind {
            ResponseKind::Results { submitted } => check_results(&body, &submitted, &history),
            ResponseKind::Blocks => check_blocks(&body, &history),
            ResponseKind::Statement { range } => check_statement(&body, range, &history),
            ResponseKind::Proofs => check_proofs(&body, history.clone()),
        };
        delmora_types::print_line!("{}", json!(proved));
    }
    Ok(())
}
