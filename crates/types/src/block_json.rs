//! The JSON form of a finalized block.
//!
//! Applied and skipped transfers are listed separately. The `index` of each skipped transfer and
//! `batch_transfer_counts` restore the block order and the batches, so every hash can be rechecked.

mod cursor;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::cursor::BlockJsonCursor;
use crate::error::ensure;
use crate::{
    Batch, Block, ChainLink, CommitCertificate, Error, ExecutionRecord, FinalizedBlock, Hash,
    Header, Outcome, Result, SignatureSet, Slot, Transfer, TransferRef, ValidatorIndex, View,
};

#[derive(Serialize, Deserialize, utoipa::ToSchema)]
struct BlockJson<T> {
    slot: Slot,
    block_hash: Hash,
    parent_chain_hash: Hash,
    chain_hash: Hash,
    timestamp_ms: u64,
    proposer: ValidatorIndex,
    batches_root: Hash,
    anchor: Hash,
    window_start_ms: u64,
    batch_transfer_counts: Vec<usize>,
    /// The governance records, in hex: one for each batch without transfers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    records: Vec<String>,
    #[schema(value_type = Vec<Transfer>)]
    transfers: Vec<T>,
    #[schema(value_type = Vec<SkippedJson<String>>, inline)]
    skipped: Vec<SkippedJson<T>>,
    certificate: CertificateJson,
    /// Absent in a slot of protocol version 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    execution: Option<ExecutionRecord>,
}

#[derive(Serialize, Deserialize, utoipa::ToSchema)]
struct SkippedJson<T> {
    index: usize,
    reason: Outcome,
    #[serde(flatten)]
    #[schema(value_type = Transfer)]
    transfer: T,
}

#[derive(Serialize, Deserialize, utoipa::ToSchema)]
#[schema(as = BlockCertificate)]
struct CertificateJson {
    view: View,
    signatures: SignatureSet,
}

crate::schema::delegate_schema!("Block", FinalizedBlock, BlockJson<String>);

impl Serialize for FinalizedBlock {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut json = BlockJson::from_block_without_transfers(self);
        for (index, (transfer, outcome)) in self.iter_outcomes().enumerate() {
            match outcome {
                Outcome::Applied => json.transfers.push(transfer),
                reason => json.skipped.push(SkippedJson {
                    index,
                    reason,
                    transfer,
                }),
            }
        }
        json.serialize(serializer)
    }
}

impl BlockJson<TransferRef<'_>> {
    fn from_block_without_transfers(finalized: &FinalizedBlock) -> Self {
        let Header {
            slot,
            proposer,
            timestamp_ms,
            batches_root,
            anchor,
        } = *finalized.block.get_header();
        let CommitCertificate {
            view, signatures, ..
        } = finalized.certificate.clone();
        Self {
            slot,
            block_hash: finalized.block.get_block_hash(),
            parent_chain_hash: finalized.parent_chain_hash,
            chain_hash: finalized.link.chain_hash,
            timestamp_ms,
            proposer,
            batches_root,
            anchor,
            window_start_ms: finalized.link.window_start_ms,
            batch_transfer_counts: finalized
                .block
                .get_batches()
                .iter()
                .map(Batch::get_transfer_count)
                .collect(),
            records: (finalized
                .block
                .get_batches()
                .iter()
                .filter_map(Batch::get_record))
            .map(hex::encode)
            .collect(),
            transfers: Vec::new(),
            skipped: Vec::new(),
            certificate: CertificateJson { view, signatures },
            execution: finalized.execution.clone(),
        }
    }
}

impl<'de> Deserialize<'de> for FinalizedBlock {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BlockJson::deserialize(deserializer)?
            .into_block()
            .map_err(serde::de::Error::custom)
    }
}

impl BlockJson<Transfer> {
    fn into_block(self) -> Result<FinalizedBlock> {
        let Self {
            slot,
            proposer,
            timestamp_ms,
            batches_root,
            anchor,
            ..
        } = self;
        let Self {
            block_hash,
            parent_chain_hash,
            chain_hash,
            window_start_ms,
            ..
        } = self;
        let CertificateJson { view, signatures } = self.certificate;
        let (transfers, outcomes) = restore_block_order(self.transfers, self.skipped)?;
        let batches = split_batches(&transfers, &self.batch_transfer_counts, &self.records)?;
        let header = Header {
            slot,
            proposer,
            timestamp_ms,
            batches_root,
            anchor,
        };
        let finalized = FinalizedBlock {
            block: Block::from_header(header, batches)?,
            certificate: CommitCertificate {
                slot,
                view,
                block_hash,
                signatures,
            },
            outcomes,
            execution: self.execution,
            parent_chain_hash,
            link: ChainLink {
                slot,
                chain_hash,
                window_start_ms,
            },
        };
        finalized.check_consistency()?;
        Ok(finalized)
    }
}

fn restore_block_order(
    applied: Vec<Transfer>,
    skipped: Vec<SkippedJson<Transfer>>,
) -> Result<(Vec<Transfer>, Vec<Outcome>)> {
    let mut applied = applied
        .into_iter()
        .map(|transfer| (transfer, Outcome::Applied));
    let mut ordered = Vec::with_capacity(applied.len() + skipped.len());
    for SkippedJson {
        index,
        reason,
        transfer,
    } in skipped
    {
        ensure!(
            reason != Outcome::Applied,
            "skipped",
            "index {index} has the reason `applied`"
        );
        ordered.extend(applied.by_ref().take(index.saturating_sub(ordered.len())));
        ensure!(
            ordered.len() == index,
            "skipped",
            "index {index} is out of order or range"
        );
        ordered.push((transfer, reason));
    }
    Ok(ordered.into_iter().chain(applied).unzip())
}

fn split_batches(
    mut transfers: &[Transfer],
    transfer_counts: &[usize],
    mut records: &[String],
) -> Result<Vec<Batch>> {
    let total_count = transfers.len();
    let build_error = || {
        let reason = format!(
            "the counts do not add up to the {total_count} listed transfers and the records"
        );
        Error::reject_field("batch_transfer_counts", reason)
    };
    let split_batch = |count: &usize| {
        if *count == 0 {
            let record = hex::decode(records.split_off_first().ok_or_else(build_error)?);
            return Ok(Batch::from_record(
                &record.map_err(|error| Error::reject_field("records", error))?,
            ));
        }
        Batch::from_transfers(transfers.split_off(..*count).ok_or_else(build_error)?)
    };
    let batches = transfer_counts
        .iter()
        .map(split_batch)
        .collect::<Result<_>>()?;
    if transfers.is_empty() && records.is_empty() {
        Ok(batches)
    } else {
        Err(build_error())
    }
}
