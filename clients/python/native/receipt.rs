//! Receipts, and where each came from.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex};

use delmora_banking::anchors::Anchor;
use delmora_client::ProofVerifier;
use delmora_types::api::EvidenceVerifier;
use delmora_types::{Header, Slot, Transfer};
use pyo3::prelude::*;
use pyo3::types::PyType;

use crate::connection::Connection;
use crate::errors::build_verification_error;
use crate::genesis::Verifier;
use crate::records::RecordClass;
use crate::transfer::SignedTransfer;

/// What the lines of one receipts file have proved so far.
pub struct SourceFile {
    /// The verifier of the genesis object with which the file is read.
    pub base_verifier: Arc<ProofVerifier>,
    /// It also knows the configurations that the file carries.
    pub verifier: Arc<ProofVerifier>,
    pub anchors: Mutex<HashMap<Slot, Anchor>>,
}

/// Where `write_receipts` finds the configuration proofs and the anchor of a receipt.
#[derive(Clone)]
pub enum Origin {
    Client(Arc<Connection>),
    File(Arc<SourceFile>),
    Decoded,
}

/// Proves that a transfer took effect in `header.slot`.
#[pyclass(frozen, module = "delmora")]
pub struct Receipt {
    pub receipt: delmora_types::Receipt,
    pub origin: Origin,
}

pub type Proof = (Py<SignedTransfer>, Py<Receipt>);

pub fn build_proof(
    py: Python<'_>,
    (transfer, receipt): (Transfer, delmora_types::Receipt),
    origin: &Origin,
) -> PyResult<Proof> {
    let origin = origin.clone();
    Ok((
        SignedTransfer::wrap_transfer(py, transfer)?,
        Py::new(py, Receipt { receipt, origin })?,
    ))
}

pub fn build_header<'py>(py: Python<'py>, header: &Header) -> PyResult<Bound<'py, PyAny>> {
    static HEADER: RecordClass = RecordClass::new("delmora", "Header");
    HEADER.build_instance(
        py,
        (
            header.slot.0,
            header.proposer.0,
            header.timestamp_ms,
            header.batches_root.0,
            header.anchor.0,
        ),
    )
}

#[pymethods]
impl Receipt {
    /// Return the unverified receipt that `encode` stored, or raise VerificationError.
    #[classmethod]
    fn decode(_class: &Bound<'_, PyType>, data: Vec<u8>) -> PyResult<Self> {
        Ok(Self {
            receipt: borsh::from_slice(&data).map_err(build_verification_error)?,
            origin: Origin::Decoded,
        })
    }

    /// Return the binary form.
    fn encode(&self) -> PyResult<Vec<u8>> {
        Ok(borsh::to_vec(&self.receipt)?)
    }

    #[getter]
    fn get_header<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        build_header(py, &self.receipt.header)
    }

    /// Return the slot that applied `transfer`, or raise VerificationError.
    fn verify(&self, genesis: &Verifier, transfer: &Bound<'_, PyAny>) -> PyResult<u64> {
        let transfer = SignedTransfer::extract_transfer(transfer)?;
        let (receipt, verifier) = (&self.receipt, genesis.get_verifier()?);
        let get_number = |verifier: &ProofVerifier| verifier.get_configuration().get_number();
        let result = match &self.origin {
            // The signers may be those of a configuration that only the file has proved.
            Origin::File(file)
                if Arc::ptr_eq(&file.base_verifier, &verifier)
                    && get_number(&file.verifier) > get_number(&verifier) =>
            {
                (verifier.verify_receipt(&transfer, receipt)).or_else(|error| {
                    if matches!(error, delmora_types::Error::EndedSet { .. }) {
                        return Err(error);
                    }
                    receipt.verify_inclusion(transfer.as_ref())?;
                    file.verifier.get_history().verify_slot_proof(receipt)
                })
            }
            _ => verifier.verify_receipt(&transfer, receipt),
        };
        result.map_err(build_verification_error)?;
        Ok(receipt.header.slot.0)
    }

    fn __eq__(&self, other: &Self) -> bool {
        self.receipt == other.receipt
    }

    fn __hash__(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.receipt.get_signature().0.hash(&mut hasher);
        hasher.finish()
    }

    fn __repr__(&self) -> String {
        format!("<Receipt of slot {}>", self.receipt.header.slot)
    }

    /// A copy through `__reduce__` would lose the origin.
    fn __deepcopy__(slf: Py<Self>, _memo: &Bound<'_, PyAny>) -> Py<Self> {
        slf
    }

    fn __reduce__<'py>(slf: &Bound<'py, Self>) -> PyResult<(Bound<'py, PyAny>, (Vec<u8>,))> {
        Ok((slf.get_type().getattr("decode")?, (slf.get().encode()?,)))
    }
}
