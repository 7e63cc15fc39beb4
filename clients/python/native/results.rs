//! The conversion of the client's answers to `delmora.Result`.

use delmora_client::{Error, Finality, Lookup, PaymentResult, PaymentStatus, Resolution};
use delmora_types::{Receipt, Transfer};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyType;

use crate::receipt::{Origin, build_proof};
use crate::records::{RecordClass, get_enum_member};

/// The state of one transfer.
#[derive(Clone)]
pub struct Answer {
    status: PaymentStatus,
    /// The body that used the id, and its receipt.
    proof: Option<(Transfer, Receipt)>,
    reason: String,
}

impl Answer {
    fn from_use(status: PaymentStatus, transfer: &Transfer, finality: Finality) -> Self {
        let transfer = (finality.applied_transfer).unwrap_or_else(|| transfer.clone());
        Self {
            status,
            proof: Some((transfer, finality.receipt)),
            reason: String::new(),
        }
    }

    pub fn from_resolution(submitted: &Transfer, resolution: Resolution) -> Self {
        let (status, finality) = match resolution {
            Resolution::Finalized(finality) => (PaymentStatus::Finalized, finality),
            Resolution::Duplicate(finality) => (PaymentStatus::PaidBeforeDate, finality),
            Resolution::Conflict(finality) => (PaymentStatus::Conflict, finality),
            Resolution::Cancelled(finality) => (PaymentStatus::Cancelled, finality),
            Resolution::LimitExceeded(finality) => (PaymentStatus::LimitExceeded, finality),
            Resolution::Expired { is_final } => return PaymentStatus::Expired { is_final }.into(),
        };
        Self::from_use(status, submitted, finality)
    }

    pub fn build_result(self, py: Python<'_>, origin: &Origin) -> PyResult<Py<PyAny>> {
        static RESULT: RecordClass = RecordClass::new("delmora", "Result");
        static STATUS: PyOnceLock<Py<PyType>> = PyOnceLock::new();
        macro_rules! get_status {
            ($name:literal) => {
                get_enum_member(
                    STATUS.import(py, "delmora", "Status")?,
                    pyo3::intern!(py, $name),
                )?
            };
        }
        let status = match self.status {
            PaymentStatus::Finalized => get_status!("FINALIZED"),
            PaymentStatus::Conflict => get_status!("CONFLICT"),
            PaymentStatus::Cancelled => get_status!("CANCELLED"),
            PaymentStatus::LimitExceeded => get_status!("LIMIT_EXCEEDED"),
            PaymentStatus::PaidBeforeDate => get_status!("DUPLICATE"),
            PaymentStatus::Expired { .. } => get_status!("EXPIRED"),
            PaymentStatus::Pending => get_status!("PENDING"),
            PaymentStatus::Unknown => get_status!("UNKNOWN"),
            // Another configuration may admit a rejected transfer.
            PaymentStatus::Indeterminate | PaymentStatus::Rejected => get_status!("INDETERMINATE"),
            PaymentStatus::OverQuota => get_status!("OVER_QUOTA"),
            PaymentStatus::Unmigrated => get_status!("UNMIGRATED"),
        };
        let mut other_use = (self.proof.map(|proof| build_proof(py, proof, origin))).transpose()?;
        let is_finalized = self.status == PaymentStatus::Finalized;
        let (transfer, receipt) = other_use.take_if(|_| is_finalized).unzip();
        let is_final = self.status.is_final();
        let fields = (status, transfer, receipt, self.reason, other_use, is_final);
        RESULT.build_instance(py, fields).map(Bound::unbind)
    }
}

impl From<PaymentResult> for Answer {
    fn from(result: PaymentResult) -> Self {
        Self {
            status: result.status,
            proof: (result.applied).map(|(transfer, finality)| (transfer, finality.receipt)),
            reason: result.reason,
        }
    }
}

impl From<PaymentStatus> for Answer {
    fn from(status: PaymentStatus) -> Self {
        PaymentResult::from(status).into()
    }
}

impl From<Error> for Answer {
    fn from(error: Error) -> Self {
        PaymentResult::from(error).into()
    }
}

impl From<Lookup> for Answer {
    fn from(lookup: Lookup) -> Self {
        match lookup {
            Lookup::Finalized { transfer, finality } => {
                Self::from_use(PaymentStatus::Finalized, &transfer, *finality)
            }
            Lookup::OtherUse { transfer, finality } => {
                Self::from_use(PaymentStatus::PaidBeforeDate, &transfer, *finality)
            }
            Lookup::Cancelled { finality } => Self {
                proof: (finality.applied_transfer).zip(Some(finality.receipt)),
                ..PaymentStatus::Cancelled.into()
            },
            Lookup::LimitExceeded { finality } => Self {
                proof: (finality.applied_transfer).zip(Some(finality.receipt)),
                ..PaymentStatus::LimitExceeded.into()
            },
            Lookup::Expired { is_final } => PaymentStatus::Expired { is_final }.into(),
            Lookup::Indeterminate { reason } => Error::Indeterminate { reason }.into(),
            Lookup::Pending => PaymentStatus::Pending.into(),
            Lookup::Unknown => PaymentStatus::Unknown.into(),
        }
    }
}
