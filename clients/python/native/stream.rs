//! Streams of blocks and of a statement's parts.

use std::sync::Arc;

use delmora_client::{BlockFollower, StatementFollower};
use delmora_types::api::StatementPart;
use delmora_types::{FinalizedBlock, Outcome};
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::connection::Connection;
use crate::errors::convert_client_error;
use crate::receipt::build_header;
use crate::runtime::ProcessLocal;
use crate::task::Task;
use crate::transfer::{EncodedBody, SignedTransfer};

#[derive(Clone)]
pub enum Follower {
    Blocks(Arc<Mutex<BlockFollower>>),
    Statement(Arc<Mutex<StatementFollower>>),
}

#[pyclass(frozen, generic, module = "delmora._native")]
pub struct Stream {
    pub connection: Arc<Connection>,
    pub follower: ProcessLocal<Follower>,
}

/// The last slot that an item covers, and the item.
type Item = (u64, Py<PyAny>);

fn build_block(py: Python<'_>, block: FinalizedBlock) -> PyResult<Item> {
    let package = py.import("delmora")?;
    let outcome_class = package.getattr("Outcome")?;
    let (mut applied, mut skipped) = (Vec::new(), Vec::new());
    for (transfer, outcome) in block.iter_outcomes() {
        let transfer = SignedTransfer::wrap_transfer(py, transfer.to_transfer())?;
        match outcome {
            Outcome::Applied => applied.push(transfer),
            _ => skipped.push((transfer, outcome_class.call1((outcome as u8,))?)),
        }
    }
    let header = build_header(py, block.block.get_header())?;
    let (parent_hash, hash) = (block.parent_chain_hash.0, block.link.chain_hash.0);
    let item = package.call_method1("Block", (header, parent_hash, hash, applied, skipped))?;
    Ok((block.link.slot.0, item.unbind()))
}

fn build_part(py: Python<'_>, part: StatementPart) -> PyResult<Item> {
    let (package, mut slots) = (py.import("delmora")?, Vec::new());
    for slot in part.iter_slots() {
        let bodies = slot.transfers.iter();
        let bodies = Vec::from_iter(bodies.map(|body| EncodedBody(body.to_unsigned_transfer())));
        let fields = (slot.slot.0, slot.timestamp_ms, slot.first_number, bodies);
        slots.push(package.call_method1("StatementSlot", fields)?);
    }
    let last_slot = part.get_last_slot().0;
    let item = package.call_method1(
        "StatementPart",
        (slots, last_slot, part.get_next_start_ms()),
    )?;
    Ok((last_slot, item.unbind()))
}

#[pymethods]
impl Stream {
    /// Returns whether a parent process opened this stream.
    fn is_inherited(&self) -> bool {
        self.follower.get_value().is_none()
    }

    /// The task returns the next item with its last slot, or `None` at the end of the range.
    fn fetch_item(&self, py: Python<'_>) -> PyResult<Task> {
        self.connection.get_session(py)?;
        let follower = self.follower.get_value().cloned();
        match follower.expect("an inherited stream is opened again") {
            Follower::Blocks(follower) => Task::spawn(
                py,
                async move { (follower.lock().await.next_block().await).map_err(convert_client_error) },
                |py, block| block.map(|block| build_block(py, block)).transpose(),
            ),
            Follower::Statement(follower) => Task::spawn(
                py,
                async move { (follower.lock().await.next_part().await).map_err(convert_client_error) },
                |py, part| part.map(|part| build_part(py, part)).transpose(),
            ),
        }
    }
}
