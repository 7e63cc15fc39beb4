//! Decoders for the records of version 1 segments.

use borsh::BorshDeserialize;
use delmora_types::{ChainLink, ChainStep, CommitCertificate, Hash, Header, StepResult};

use super::record::{Body, SlotSummary};

#[derive(BorshDeserialize)]
struct Trailer {
    certificate: CommitCertificate,
    header: Header,
    parent_chain_hash: Hash,
    outcomes: Vec<u8>,
}

pub(super) fn decode_summary(link: ChainLink, trailer: &[u8]) -> Option<SlotSummary> {
    let trailer: Trailer = borsh::from_slice(trailer).ok()?;
    Some(SlotSummary {
        link,
        parent_chain_hash: trailer.parent_chain_hash,
        header: trailer.header,
        step: ChainStep {
            block_hash: trailer.certificate.block_hash,
            window_start_ms: link.window_start_ms,
            result: StepResult::OutcomesHash(Hash::compute(&[&trailer.outcomes])),
        },
        certificate: trailer.certificate,
        execution: None,
    })
}

pub(super) fn decode_body(block: &[u8], trailer: &[u8]) -> Option<Body> {
    let (_, parts): (Header, _) = borsh::from_slice(block).ok()?;
    Some(Body {
        parts,
        outcomes: decode_outcomes(trailer)?,
        execution: None,
    })
}

fn decode_outcomes(trailer: &[u8]) -> Option<Vec<u8>> {
    Some(borsh::from_slice::<Trailer>(trailer).ok()?.outcomes)
}
