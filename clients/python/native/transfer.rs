//! Transfers in wire form, and the conversion from and to `delmora.Transfer`.

use std::hash::{DefaultHasher, Hash, Hasher};

use delmora_types::{Batch, MemberId, Signature, Transfer, TransferBody, TransferRef};
use pyo3::exceptions::PyValueError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyInt, PyList, PyString, PyType};

use crate::errors::{build_value_error, build_verification_error};
use crate::records::{RecordClass, get_enum_member};

static UUID: RecordClass = RecordClass::new("uuid", "UUID");
static TRANSFER: RecordClass = RecordClass::new("delmora", "Transfer");

pub fn build_uuid(py: Python<'_>, id: [u8; 16]) -> PyResult<Bound<'_, PyAny>> {
    static SAFETY: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    let is_safe = get_enum_member(
        SAFETY.import(py, "uuid", "SafeUUID")?,
        intern!(py, "unknown"),
    )?;
    UUID.build_instance(py, (u128::from_be_bytes(id), is_safe))
}

fn build_field_error(name: &str, value: &Bound<'_, PyAny>, expected: &str) -> PyErr {
    PyValueError::new_err(format!("{name} is {value:?}, expected {expected}"))
}

pub fn extract_id(id: &Bound<'_, PyAny>) -> PyResult<[u8; 16]> {
    if !id.is_instance(UUID.get_class(id.py())?)? {
        let expected = "a UUID; derive_transfer_id converts a reference";
        return Err(build_field_error("id", id, expected));
    }
    let number: u128 = id.getattr(intern!(id.py(), "int"))?.extract()?;
    Ok(number.to_be_bytes())
}

/// Accepts only `int` itself: a `bool` or a `float` is a mistake in an amount.
pub fn extract_integer<T: TryFrom<u64>>(name: &str, value: &Bound<'_, PyAny>) -> PyResult<T> {
    let integer = (value.cast_exact::<PyInt>().ok())
        .and_then(|integer| T::try_from(integer.extract().ok()?).ok());
    integer.ok_or_else(|| {
        let expected = format!("an integer from 0 to 2**{} - 1", 8 * size_of::<T>());
        build_field_error(name, value, &expected)
    })
}

fn extract_text(name: &str, value: &Bound<'_, PyAny>) -> PyResult<String> {
    (value.cast::<PyString>().ok())
        .and_then(|text| Some(text.to_str().ok()?.to_owned()))
        .ok_or_else(|| build_field_error(name, value, "a string that UTF-8 can encode"))
}

/// Reads the fields of a `delmora.Transfer`, or raises a `ValueError` that names one of the wrong type.
pub fn extract_body(transfer: &Bound<'_, PyAny>) -> PyResult<TransferBody> {
    let py = transfer.py();
    macro_rules! extract_field {
        ($extract:ident, $name:literal) => {
            $extract($name, &transfer.getattr(intern!(py, $name))?)?
        };
    }
    Ok(TransferBody {
        id: extract_id(&transfer.getattr(intern!(py, "id"))?)?,
        debtor_member: MemberId(extract_field!(extract_integer, "debtor_member")),
        creditor_member: MemberId(extract_field!(extract_integer, "creditor_member")),
        amount_minor: extract_field!(extract_integer, "amount_minor"),
        expires_at_ms: extract_field!(extract_integer, "expires_at_ms"),
        currency: extract_field!(extract_text, "currency"),
        debtor_account: extract_field!(extract_text, "debtor_account"),
        creditor_account: extract_field!(extract_text, "creditor_account"),
        remittance: extract_field!(extract_text, "remittance"),
    })
}

/// Converts each item of `list`. Ctrl-C interrupts it. A generator would run bytecode: see [`crate::records`].
pub fn extract_items<'py, T>(
    list: &Bound<'py, PyAny>,
    mut extract_item: impl FnMut(&Bound<'py, PyAny>) -> PyResult<T>,
) -> PyResult<Vec<T>> {
    let extract_next = |item| {
        list.py().check_signals()?;
        extract_item(&item)
    };
    list.cast::<PyList>()?.iter().map(extract_next).collect()
}

#[pyfunction]
pub fn encode_body(transfer: &Bound<'_, PyAny>) -> PyResult<Vec<u8>> {
    let unsigned = extract_body(transfer)?.with_signature(Signature([0; 64]));
    Ok((unsigned.map_err(build_value_error)?.as_ref().get_body()).to_vec())
}

/// A transfer's body in wire form. `decode_body` gives all fields; the properties are faster for totals.
#[pyclass(frozen, subclass, module = "delmora")]
pub struct EncodedBody(Storage);

enum Storage {
    Own(Transfer),
    /// The index in a batch. A bundled transfer's own path costs more than its verification, so it is
    /// built only on demand.
    Shared(Batch, usize),
}

impl From<Transfer> for EncodedBody {
    fn from(transfer: Transfer) -> Self {
        Self(Storage::Own(transfer))
    }
}

impl EncodedBody {
    fn get_fields(&self) -> TransferRef<'_> {
        match &self.0 {
            Storage::Own(transfer) => transfer.as_ref(),
            Storage::Shared(batch, index) => batch.get_transfer(*index).expect("the batch has it"),
        }
    }

    fn to_transfer(&self) -> Transfer {
        match &self.0 {
            Storage::Own(transfer) => transfer.clone(),
            Storage::Shared(..) => self.get_fields().to_transfer(),
        }
    }
}

fn decode_parts(body: &[u8], signature: [u8; 64]) -> PyResult<Transfer> {
    Transfer::decode([body, &signature].concat().into()).map_err(build_verification_error)
}

#[pymethods]
impl EncodedBody {
    #[new]
    fn new(body: &[u8]) -> PyResult<Self> {
        decode_parts(body, [0; 64]).map(Self::from)
    }

    #[getter]
    fn get_body(&self) -> &[u8] {
        self.get_fields().get_body()
    }

    #[getter]
    fn get_id<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        build_uuid(py, self.get_fields().get_id())
    }

    #[getter]
    fn get_debtor_member(&self) -> u32 {
        self.get_fields().get_debtor_member().0
    }

    #[getter]
    fn get_creditor_member(&self) -> u32 {
        self.get_fields().get_creditor_member().0
    }

    #[getter]
    fn get_amount_minor(&self) -> u64 {
        self.get_fields().get_amount_minor()
    }

    #[getter]
    fn get_currency(&self) -> &str {
        self.get_fields().get_currency()
    }

    #[getter]
    fn get_expires_at_ms(&self) -> u64 {
        self.get_fields().get_expires_at_ms()
    }

    /// Whether this body only uses an id, as a cancellation does, and moves no money.
    #[getter]
    fn get_is_marker(&self) -> bool {
        self.get_fields().is_marker()
    }

    /// Return the `Transfer` with these fields.
    fn decode_body<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let body = self.get_fields().to_body();
        let fields = (
            body.debtor_member.0,
            body.creditor_member.0,
            body.amount_minor,
            body.currency,
            build_uuid(py, body.id)?,
            body.expires_at_ms,
            body.debtor_account,
            body.creditor_account,
            body.remittance,
        );
        TRANSFER.build_instance(py, fields)
    }

    /// Return whether the bodies are equal apart from `expires_at_ms`.
    fn is_same_payment(&self, other: &Self) -> bool {
        self.get_fields().is_same_payment(other.get_fields())
    }

    fn __eq__(slf: &Bound<'_, Self>, other: &Bound<'_, Self>) -> bool {
        slf.get_type().is(other.get_type()) && {
            let [left, right] = [slf, other].map(|item| item.get().get_fields());
            (left.get_body(), left.get_signature()) == (right.get_body(), right.get_signature())
        }
    }

    fn __hash__(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.get_body().hash(&mut hasher);
        hasher.finish()
    }

    fn __repr__(slf: &Bound<'_, Self>) -> PyResult<String> {
        let transfer = slf.get().decode_body(slf.py())?;
        Ok(format!("<{} of {transfer:?}>", slf.get_type().name()?))
    }

    fn __getnewargs__(&self) -> (&[u8],) {
        (self.get_body(),)
    }
}

/// A transfer in wire form. If it was signed in a bundle, `signature` is its bundle tag.
#[pyclass(frozen, extends = EncodedBody, module = "delmora")]
pub struct SignedTransfer;

impl SignedTransfer {
    pub fn wrap_transfer(py: Python<'_>, transfer: Transfer) -> PyResult<Py<Self>> {
        let base = PyClassInitializer::from(EncodedBody::from(transfer));
        Py::new(py, base.add_subclass(Self))
    }

    /// The result keeps `batch` in memory.
    pub fn wrap_batch_item(py: Python<'_>, batch: &Batch, index: usize) -> PyResult<Py<Self>> {
        let base = PyClassInitializer::from(EncodedBody(Storage::Shared(batch.clone(), index)));
        Py::new(py, base.add_subclass(Self))
    }

    pub fn extract_transfer(object: &Bound<'_, PyAny>) -> PyResult<Transfer> {
        Ok(object.cast::<Self>()?.as_super().get().to_transfer())
    }
}

#[pymethods]
impl SignedTransfer {
    #[new]
    fn new(body: &[u8], signature: [u8; 64]) -> PyResult<PyClassInitializer<Self>> {
        let base = PyClassInitializer::from(EncodedBody::from(decode_parts(body, signature)?));
        Ok(base.add_subclass(Self))
    }

    /// Return the transfer that `encode` stored, or raise VerificationError.
    #[classmethod]
    fn decode(class: &Bound<'_, PyType>, data: Vec<u8>) -> PyResult<Py<Self>> {
        let transfer = Transfer::decode(data.into()).map_err(build_verification_error)?;
        Self::wrap_transfer(class.py(), transfer)
    }

    /// Return the bytes to store for a retry.
    fn encode<'py>(slf: &Bound<'py, Self>) -> Bound<'py, PyBytes> {
        PyBytes::new(slf.py(), slf.as_super().get().to_transfer().as_bytes())
    }

    #[getter]
    fn get_signature(slf: &Bound<'_, Self>) -> [u8; 64] {
        slf.as_super().get().get_fields().get_signature().0
    }

    fn __reduce__<'py>(
        slf: &Bound<'py, Self>,
    ) -> PyResult<(Bound<'py, PyAny>, (Bound<'py, PyBytes>,))> {
        Ok((slf.get_type().getattr("decode")?, (Self::encode(slf),)))
    }
}
