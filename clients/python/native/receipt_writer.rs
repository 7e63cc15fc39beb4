//! Encodes the receipts of one `write_receipts` call, and then their anchors.

use std::collections::BTreeMap;
use std::sync::Arc;

use delmora_banking::anchors::{Anchor, AnchorSource};
use delmora_banking::receipt_file::{self, ReceiptEncoder};
use delmora_client::ProofVerifier;
use delmora_types::Outcome;
use delmora_types::Slot;
use pyo3::prelude::*;

use crate::client::Client;
use crate::connection::{Connection, Session};
use crate::errors::{UnavailableError, build_value_error, convert_client_error};
use crate::receipt::{Origin, Receipt};
use crate::task::Task;
use crate::transfer::SignedTransfer;

#[pyfunction]
pub fn count_torn_bytes(last_line: Vec<u8>) -> usize {
    receipt_file::count_torn_bytes(last_line)
}

#[pyclass(module = "delmora._native")]
pub struct ReceiptWriter {
    encoder: ReceiptEncoder,
    /// The caller's client, or else that of a receipt.
    connection: Option<Arc<Connection>>,
    /// The one that knows the most configurations.
    verifier: Option<Arc<ProofVerifier>>,
    /// The slots that have a receipt which may have only `f + 1` signatures.
    unanchored_slots: BTreeMap<Slot, Origin>,
}

impl ReceiptWriter {
    fn add_verifier(&mut self, verifier: Arc<ProofVerifier>) {
        let get_number = |verifier: &ProofVerifier| verifier.get_configuration().get_number();
        if self.verifier.as_deref().map(get_number) < Some(get_number(&verifier)) {
            self.verifier = Some(verifier);
        }
    }

    fn add_origin(&mut self, Receipt { receipt, origin }: &Receipt) -> PyResult<()> {
        match origin {
            Origin::Client(connection) => {
                self.add_verifier(connection.genesis.get_verifier()?);
                self.connection.get_or_insert_with(|| connection.clone());
            }
            Origin::File(file) => self.add_verifier(file.verifier.clone()),
            Origin::Decoded => {}
        }
        let is_permanent = (self.verifier.as_ref()).is_some_and(|item| item.is_permanent(receipt));
        // A slot of protocol version 1 has no commitment that an anchor could confirm.
        if !is_permanent && receipt.get_commitment().is_some() {
            (self.unanchored_slots.entry(receipt.header.slot)).or_insert_with(|| origin.clone());
        }
        Ok(())
    }
}

async fn fetch_anchors(session: Option<Session>, slots: Vec<Slot>) -> PyResult<Vec<Anchor>> {
    let Some(session) = session else {
        return match slots.first() {
            None => Ok(Vec::new()),
            Some(slot) => Err(UnavailableError::new_err(format!(
                "no client returned the receipt of slot {slot}; Client.write_receipts fetches its anchor"
            ))),
        };
    };
    let mut source = AnchorSource::new(&session.client, &session.verifier);
    source.is_verbose = false;
    let mut anchors = Vec::new();
    for slot in slots {
        let anchor = source.wait_for_anchor(slot).await;
        anchors.push(anchor.map_err(|error| match error.downcast() {
            Ok(error) => convert_client_error(error),
            Err(error) => UnavailableError::new_err(format!("slot {slot} has no anchor: {error}")),
        })?);
    }
    Ok(anchors)
}

#[pymethods]
impl ReceiptWriter {
    #[classattr]
    const MAX_COLLECTED_COUNT: usize = ReceiptEncoder::MAX_COLLECTED_COUNT;

    #[new]
    fn new(py: Python<'_>, client: Option<&Client>) -> PyResult<Self> {
        let connection = client.map(|client| client.connection.clone());
        let session = connection.as_ref().map(|item| item.get_session(py));
        Ok(Self {
            encoder: ReceiptEncoder::new(0),
            verifier: session.transpose()?.map(|session| session.verifier),
            connection,
            unanchored_slots: BTreeMap::new(),
        })
    }

    /// Returns the lines of `proofs`.
    fn encode_receipts(&mut self, proofs: Vec<[Bound<'_, PyAny>; 2]>) -> PyResult<Vec<u8>> {
        let mut pairs = Vec::<(_, delmora_types::Receipt)>::new();
        for [transfer, receipt] in &proofs {
            let transfer = SignedTransfer::extract_transfer(transfer)?;
            let receipt = receipt.cast::<Receipt>()?.get();
            if matches!(
                receipt.receipt.find_outcome(transfer.as_ref()),
                Ok(Outcome::LimitExceeded)
            ) {
                return Err(build_value_error(
                    "the receipt is of a refusal, LIMIT_EXCEEDED; a receipts file holds only payments and markers",
                ));
            }
            let previous_proof = pairs.last().map(|(_, previous)| &previous.slot_proof);
            if !previous_proof.is_some_and(|proof| Arc::ptr_eq(proof, &receipt.receipt.slot_proof))
            {
                self.add_origin(receipt)?;
            }
            pairs.push((transfer, receipt.receipt.clone()));
        }
        (self
            .encoder
            .encode_receipts(pairs, self.verifier.as_deref()))
        .map_err(build_value_error)
    }

    /// Returns the lines of the anchors that the receipts' files hold.
    fn encode_stored_anchors(&mut self) -> PyResult<Vec<u8>> {
        let mut anchors = Vec::new();
        self.unanchored_slots.retain(|slot, origin| {
            let Origin::File(file) = origin else {
                return true;
            };
            let anchor = file.anchors.lock().unwrap().get(slot).cloned();
            anchor.map(|anchor| anchors.push(anchor)).is_none()
        });
        (self
            .encoder
            .encode_anchors(&anchors, self.verifier.as_deref()))
        .map_err(build_value_error)
    }

    /// Fetches the other anchors. The task returns their lines.
    fn fetch_anchors(slf: &Bound<'_, Self>) -> PyResult<Task> {
        let (py, writer) = (slf.py(), slf.borrow());
        let slots = Vec::from_iter(writer.unanchored_slots.keys().copied());
        let session = match writer.connection.as_ref().filter(|_| !slots.is_empty()) {
            Some(connection) if connection.is_closed() => Some(connection.start_session(py)?),
            Some(connection) => Some(connection.get_session(py)?),
            None => None,
        };
        let verifier = session.as_ref().map(|session| session.verifier.clone());
        let writer = slf.clone().unbind();
        Task::spawn(py, fetch_anchors(session, slots), move |py, anchors| {
            let writer = &mut *writer.borrow_mut(py);
            // A later validator set may have signed the anchors.
            if let Some(verifier) = verifier {
                writer.add_verifier(verifier);
            }
            (writer
                .encoder
                .encode_anchors(&anchors, writer.verifier.as_deref()))
            .map_err(build_value_error)
        })
    }
}
