//! Streams of blocks and of a statement's parts.

use std::sync::Arc;

use delmora_client::{BlockFollower, Error, StatementFollower};
use delmora_types::api::StatementPart;
use delmora_types::{FinalizedBlock, Hash, Header, Outcome, Transfer};
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::connection::Connection;
use crate::errors::convert_client_error;
use crate::receipt::build_header;
use crate::records::RecordClass;
use crate::runtime::ProcessLocal;
use crate::task::Task;
use crate::transfer::{EncodedBody, SignedTransfer};

/// How many items are verified ahead, while Python processes earlier ones.
const PREFETCH_COUNT: usize = 8;

pub enum Follower {
    Blocks(Box<BlockFollower>),
    Statement(Box<StatementFollower>),
}

struct ExpandedBlock {
    header: Header,
    parent_chain_hash: Hash,
    chain_hash: Hash,
    transfers: Vec<(Transfer, Outcome)>,
}

async fn expand_block(block: FinalizedBlock) -> ExpandedBlock {
    let outcomes = block.iter_outcomes();
    ExpandedBlock {
        header: *block.block.get_header(),
        parent_chain_hash: block.parent_chain_hash,
        chain_hash: block.link.chain_hash,
        transfers: Vec::from_iter(outcomes.map(|(item, outcome)| (item.to_transfer(), outcome))),
    }
}

enum Content<B = JoinHandle<ExpandedBlock>> {
    /// Giving each transfer its bundle path costs as much as verifying it, so each block gets a task.
    Block(B),
    Part(StatementPart),
}

/// A result of the follower, and its time.
type Message = (Instant, Result<Option<Content>, Error>);

#[pyclass(frozen, generic, module = "delmora._native")]
pub struct Stream {
    connection: Arc<Connection>,
    receiver: ProcessLocal<Arc<Mutex<mpsc::Receiver<Message>>>>,
    /// Dropping it stops the follower.
    _producer: Task,
}

impl Stream {
    pub fn start(
        py: Python<'_>,
        connection: Arc<Connection>,
        follower: Follower,
    ) -> PyResult<Self> {
        let (sender, receiver) = mpsc::channel(PREFETCH_COUNT);
        Ok(Self {
            connection,
            receiver: ProcessLocal::new(Arc::new(Mutex::new(receiver))),
            _producer: Task::spawn(py, produce_items(follower, sender), |_, ()| Ok(()))?,
        })
    }
}

async fn produce_items(mut follower: Follower, sender: mpsc::Sender<Message>) -> PyResult<()> {
    while let Ok(permit) = sender.reserve().await {
        let result = match &mut follower {
            Follower::Blocks(blocks) => (blocks.next_block().await)
                .map(|block| block.map(|block| Content::Block(tokio::spawn(expand_block(block))))),
            Follower::Statement(parts) => {
                (parts.next_part().await).map(|part| part.map(Content::Part))
            }
        };
        let has_item = matches!(result, Ok(Some(_)));
        permit.send((Instant::now(), result));
        if !has_item {
            // The next attempt starts once the consumer has taken this result.
            let _ = sender.reserve_many(PREFETCH_COUNT).await;
        }
    }
    Ok(())
}

/// The last slot that an item covers, and the item.
type Item = (u64, Py<PyAny>);

fn build_block(py: Python<'_>, block: ExpandedBlock) -> PyResult<Item> {
    static BLOCK: RecordClass = RecordClass::new("delmora", "Block");
    static OUTCOMES: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let outcomes = OUTCOMES.import(py, "delmora.records", "OUTCOMES")?;
    let (mut applied, mut skipped) = (Vec::new(), Vec::new());
    for (transfer, outcome) in block.transfers {
        let transfer = SignedTransfer::wrap_transfer(py, transfer)?;
        match outcome {
            Outcome::Applied => applied.push(transfer),
            _ => skipped.push((transfer, outcomes.get_item(outcome as u8)?)),
        }
    }
    let header = build_header(py, &block.header)?;
    let (parent_hash, hash) = (block.parent_chain_hash.0, block.chain_hash.0);
    let item = BLOCK.build_instance(py, (header, parent_hash, hash, applied, skipped))?;
    Ok((block.header.slot.0, item.unbind()))
}

fn build_part(py: Python<'_>, part: StatementPart) -> PyResult<Item> {
    static SLOT: RecordClass = RecordClass::new("delmora", "StatementSlot");
    static PART: RecordClass = RecordClass::new("delmora", "StatementPart");
    let mut slots = Vec::new();
    for slot in part.iter_slots() {
        let bodies = slot.transfers.iter();
        let bodies = Vec::from_iter(bodies.map(|body| EncodedBody(body.to_unsigned_transfer())));
        let fields = (slot.slot.0, slot.timestamp_ms, slot.first_number, bodies);
        slots.push(SLOT.build_instance(py, fields)?);
    }
    let last_slot = part.get_last_slot().0;
    let item = PART.build_instance(py, (slots, last_slot, part.get_next_start_ms()))?;
    Ok((last_slot, item.unbind()))
}

#[pymethods]
impl Stream {
    /// Returns whether a parent process opened this stream.
    fn is_inherited(&self) -> bool {
        self.receiver.get_value().is_none()
    }

    /// The task returns the next item with its last slot, or `None` at the end of the range.
    fn fetch_item(&self, py: Python<'_>) -> PyResult<Task> {
        self.connection.get_session(py)?;
        let receiver = self.receiver.get_value().cloned();
        let receiver = receiver.expect("an inherited stream is opened again");
        let build_panic_error = || PyRuntimeError::new_err("the follower has panicked");
        let started_at = Instant::now();
        let future = async move {
            while let Some((time, result)) = receiver.lock().await.recv().await {
                // A failure from before this call may have ended since.
                if result.is_ok() || time >= started_at {
                    return Ok(match result.map_err(convert_client_error)? {
                        Some(Content::Block(task)) => {
                            Some(Content::Block(task.await.map_err(|_| build_panic_error())?))
                        }
                        Some(Content::Part(part)) => Some(Content::Part(part)),
                        None => None,
                    });
                }
            }
            Err(build_panic_error())
        };
        Task::spawn(py, future, |py, content| match content {
            Some(Content::Block(block)) => build_block(py, block).map(Some),
            Some(Content::Part(part)) => build_part(py, part).map(Some),
            None => Ok(None),
        })
    }
}
