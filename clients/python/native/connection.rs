//! The Rust client behind one Python client.

use std::sync::{Arc, Mutex};

use delmora_client::{Client, ClientConfig, ProofVerifier};
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::sync::Semaphore;

use crate::errors::convert_client_error;
use crate::genesis::Verifier;
use crate::runtime::{ProcessLocal, get_runtime};

/// The size of the unresolved transfers of all calls, beyond which further ones wait.
const MAX_PENDING_BYTES: usize = 16 << 20;

/// A running client.
#[derive(Clone)]
pub struct Session {
    pub client: Client,
    pub verifier: Arc<ProofVerifier>,
    /// Has one permit for each byte that may be submitted now.
    pub pending_bytes: Arc<Semaphore>,
}

/// Starts a new session after a fork, or after a change of the genesis object's settings.
pub struct Connection {
    pub genesis: Verifier,
    pub config: ClientConfig,
    /// `None` once it is closed.
    session: Mutex<Option<ProcessLocal<Session>>>,
}

impl Connection {
    pub fn new(genesis: Verifier, config: ClientConfig) -> Self {
        Self {
            genesis,
            config,
            session: Mutex::new(Some(ProcessLocal::default())),
        }
    }

    pub fn is_closed(&self) -> bool {
        self.session.lock().unwrap().is_none()
    }

    /// Running calls keep their session until they end.
    pub fn close(&self) {
        *self.session.lock().unwrap() = None;
    }

    pub fn get_session(&self, py: Python<'_>) -> PyResult<Session> {
        let verifier = self.genesis.get_verifier()?;
        let mut current = self.session.lock().unwrap();
        let current =
            (current.as_mut()).ok_or_else(|| PyRuntimeError::new_err("the client is closed"))?;
        if let Some(session) = current.get_value()
            && Arc::ptr_eq(&session.verifier, &verifier)
        {
            return Ok(session.clone());
        }
        let session = self.start_session(py)?;
        *current = ProcessLocal::new(session.clone());
        Ok(session)
    }

    /// Returns a session that ends when it is dropped, also if this connection is closed.
    pub fn start_session(&self, py: Python<'_>) -> PyResult<Session> {
        let (runtime, verifier) = (get_runtime(py)?, self.genesis.get_verifier()?);
        let _guard = runtime.enter();
        Ok(Session {
            client: Client::new(self.config.clone(), verifier.clone())
                .map_err(convert_client_error)?,
            verifier,
            pending_bytes: Arc::new(Semaphore::new(MAX_PENDING_BYTES)),
        })
    }
}
