//! Decoders for the tables and records of version 1 segments.

use borsh::BorshDeserialize;
use delmora_types::{ChainLink, ChainStep, CommitCertificate, Hash, Header, StepResult};

use super::extent::Extent;
use super::record::{Body, SlotSummary};
use super::table::{SlotTable, TableEntry};
use crate::checksum::decode_checked;

pub(super) const TABLE_BYTES: usize = 24_576;

#[derive(BorshDeserialize)]
struct Entry {
    offset: u64,
    block_bytes: u32,
    _certificate_bytes: u32,
    trailer_bytes: u32,
    block_checksum: u64,
    trailer_checksum: u64,
    _timestamp_ms: u64,
    link: ChainLink,
}

#[derive(BorshDeserialize)]
struct Trailer {
    certificate: CommitCertificate,
    header: Header,
    parent_chain_hash: Hash,
    outcomes: Vec<u8>,
}

pub(super) fn decode_table(bytes: &[u8]) -> Option<SlotTable> {
    let convert_entry = |entry: Entry| {
        let body = Extent {
            offset: entry.offset,
            length: entry.block_bytes,
            checksum: entry.block_checksum,
        };
        let summary = Extent {
            offset: body.get_end_offset(),
            length: entry.trailer_bytes,
            checksum: entry.trailer_checksum,
        };
        (
            entry.link.slot,
            TableEntry {
                body,
                summary,
                version_1_link: Some(entry.link),
            },
        )
    };
    let entries: Vec<Entry> = decode_checked(bytes)?;
    Some(SlotTable {
        entries: entries.into_iter().map(convert_entry).collect(),
        ..SlotTable::default()
    })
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
