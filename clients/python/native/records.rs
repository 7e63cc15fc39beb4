//! Builds instances of Python classes without running bytecode.
//!
//! Bytecode can release the GIL. Before Python 3.14, a daemon thread that takes it again during
//! finalization is unwound by `pthread_exit`, which aborts the process if the stack has Rust frames.

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyString, PyTuple, PyType};

/// A class whose instances are only their `__slots__`: a dataclass of this package, or `UUID`.
pub struct RecordClass {
    module: &'static str,
    name: &'static str,
    parts: PyOnceLock<ClassParts>,
}

struct ClassParts {
    class: Py<PyType>,
    /// The `__set__` method of each slot's descriptor.
    setters: Vec<Py<PyAny>>,
}

impl RecordClass {
    pub const fn new(module: &'static str, name: &'static str) -> Self {
        Self {
            module,
            name,
            parts: PyOnceLock::new(),
        }
    }

    fn get_parts(&self, py: Python<'_>) -> PyResult<&ClassParts> {
        self.parts.get_or_try_init(py, || {
            let class = py.import(self.module)?.getattr(self.name)?;
            let mut setters = Vec::new();
            for name in class.getattr("__slots__")?.try_iter()? {
                let descriptor = class.getattr(name?.cast::<PyString>()?)?;
                setters.push(descriptor.getattr("__set__")?.unbind());
            }
            let class = class.cast_into::<PyType>()?.unbind();
            Ok(ClassParts { class, setters })
        })
    }

    pub fn get_class<'py>(&self, py: Python<'py>) -> PyResult<&Bound<'py, PyType>> {
        Ok(self.get_parts(py)?.class.bind(py))
    }

    /// Returns an instance with the tuple `fields` in the order of `__slots__`.
    pub fn build_instance<'py>(
        &self,
        py: Python<'py>,
        fields: impl IntoPyObject<'py, Output = Bound<'py, PyTuple>, Error = PyErr>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let ClassParts { class, setters } = self.get_parts(py)?;
        let instance = (class.bind(py)).call_method1(intern!(py, "__new__"), (class,))?;
        for (setter, value) in setters.iter().zip(fields.into_pyobject(py)?) {
            setter.call1(py, (&instance, value))?;
        }
        Ok(instance)
    }
}

/// Returns the member `name` of an enum, whose attributes are properties in Python 3.11.
pub fn get_enum_member<'py>(
    class: &Bound<'py, PyType>,
    name: &Bound<'py, PyString>,
) -> PyResult<Bound<'py, PyAny>> {
    (class.getattr(intern!(class.py(), "_member_map_"))?).get_item(name)
}
