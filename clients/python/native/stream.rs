//! Streams of blocks and of a statement's parts.

use std::sync::Arc;

use delmora_client::{BlockFollower, Error, StatementFollower};
use delmora_types::api::StatementPart;
use delmora_types::{FinalizedBlock, Outcome};
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use tokio::sync::{Mutex, mpsc};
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

enum Content {
    Block(Box<FinalizedBlock>),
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
                .map(|block| block.map(|block| Content::Block(Box::new(block)))),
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

fn build_block(py: Python<'_>, finalized: &FinalizedBlock) -> PyResult<Item> {
    static BLOCK: RecordClass = RecordClass::new("delmora", "Block");
    static OUTCOMES: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let outcomes = OUTCOMES.import(py, "delmora.records", "OUTCOMES")?;
    let (mut applied, mut skipped) = (Vec::new(), Vec::new());
    for (batch, batch_outcomes) in finalized.block.iter_batch_items(&finalized.outcomes) {
        for (index, outcome) in batch_outcomes.iter().enumerate() {
            let transfer = SignedTransfer::wrap_batch_item(py, batch, index)?;
            match outcome {
                Outcome::Applied => applied.push(transfer),
                _ => skipped.push((transfer, outcomes.get_item(*outcome as u8)?)),
            }
        }
    }
    let header = build_header(py, finalized.block.get_header())?;
    let (parent_hash, hash) = (finalized.parent_chain_hash.0, finalized.link.chain_hash.0);
    let item = BLOCK.build_instance(py, (header, parent_hash, hash, applied, skipped))?;
    Ok((finalized.link.slot.0, item.unbind()))
}

fn build_part(py: Python<'_>, part: StatementPart) -> PyResult<Item> {
    static SLOT: RecordClass = RecordClass::new("delmora", "StatementSlot");
    static PART: RecordClass = RecordClass::new("delmora", "StatementPart");
    let mut slots = Vec::new();
    for slot in part.iter_slots() {
        let bodies = slot.transfers.iter();
        let bodies =
            Vec::from_iter(bodies.map(|body| EncodedBody::from(body.to_unsigned_transfer())));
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
        let started_at = Instant::now();
        let future = async move {
            while let Some((time, result)) = receiver.lock().await.recv().await {
                // A failure from before this call may have ended since.
                if result.is_ok() || time >= started_at {
                    return result.map_err(convert_client_error);
                }
            }
            Err(PyRuntimeError::new_err("the follower has panicked"))
        };
        Task::spawn(py, future, |py, content| match content {
            Some(Content::Block(block)) => build_block(py, &block).map(Some),
            Some(Content::Part(part)) => build_part(py, part).map(Some),
            None => Ok(None),
        })
    }
}
