//! A genesis and the configurations that are proved to follow from it.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use delmora_client::ProofVerifier;
use delmora_types::Genesis;
use delmora_types::governance::{ConfigurationProof, TrustedConfiguration};
use pyo3::prelude::*;

use crate::errors::{build_value_error, build_verification_error, convert_file_error};

#[derive(Clone, Default)]
struct Settings {
    state_directory: Option<PathBuf>,
    trusted: Option<TrustedConfiguration>,
}

struct State {
    verifier: Arc<ProofVerifier>,
    settings: Settings,
    process_id: u32,
}

impl State {
    fn build(
        genesis: &Genesis,
        proofs: &[ConfigurationProof],
        settings: Settings,
    ) -> PyResult<Self> {
        let mut verifier = match &settings.state_directory {
            Some(directory) => ProofVerifier::open(genesis.clone(), directory)
                .map_err(|error| convert_file_error(error.into(), build_verification_error))?,
            None => ProofVerifier::new(genesis.clone()),
        };
        (verifier.add_proofs(proofs)).map_err(build_verification_error)?;
        if let Some(trusted) = settings.trusted {
            verifier =
                (verifier.with_trusted_configuration(trusted)).map_err(build_verification_error)?;
        }
        Ok(Self {
            verifier: verifier.into(),
            settings,
            process_id: std::process::id(),
        })
    }

    fn apply_settings(&mut self, settings: Settings) -> PyResult<()> {
        let (genesis, proofs) = (self.verifier.get_genesis(), self.verifier.list_proofs(0));
        *self = Self::build(genesis, &proofs, settings)?;
        Ok(())
    }
}

/// The genesis and the proofs in JSON, the state directory, and the trusted configuration in JSON.
pub type Arguments = (String, String, Option<PathBuf>, String);

pub fn encode_arguments(
    verifier: &ProofVerifier,
    state_directory: Option<PathBuf>,
) -> PyResult<Arguments> {
    let trusted = Some(verifier.get_history().get_trusted()).filter(|trusted| trusted.number > 0);
    Ok((
        serde_json::to_string(verifier.get_genesis()).map_err(build_value_error)?,
        serde_json::to_string(&verifier.list_proofs(0)).map_err(build_value_error)?,
        state_directory,
        serde_json::to_string(&trusted).map_err(build_value_error)?,
    ))
}

/// The base class of `delmora.Genesis`. Clones share their state.
#[pyclass(frozen, subclass, module = "delmora._native")]
#[derive(Clone)]
pub struct Verifier(Arc<Mutex<State>>);

impl Verifier {
    /// A change of the settings replaces the result, and so does a fork: a task of the parent may
    /// hold an asynchronous lock of the inherited one.
    pub fn get_verifier(&self) -> PyResult<Arc<ProofVerifier>> {
        let mut state = self.0.lock().unwrap();
        if state.process_id != std::process::id() {
            let settings = state.settings.clone();
            state.apply_settings(settings)?;
        }
        Ok(state.verifier.clone())
    }

    fn update_settings(&self, update: impl FnOnce(&mut Settings)) -> PyResult<()> {
        let mut state = self.0.lock().unwrap();
        let mut settings = state.settings.clone();
        update(&mut settings);
        state.apply_settings(settings)
    }
}

fn parse_trusted(text: &str) -> PyResult<Option<TrustedConfiguration>> {
    serde_json::from_str(text)
        .map_err(|error| build_verification_error(format_args!("trusted configuration: {error}")))
}

#[pymethods]
impl Verifier {
    #[new]
    #[pyo3(signature = (genesis_json, proofs_json = "[]", state_directory = None, trusted_json = "null"))]
    fn new(
        genesis_json: &str,
        proofs_json: &str,
        state_directory: Option<PathBuf>,
        trusted_json: &str,
    ) -> PyResult<Self> {
        let genesis = serde_json::from_str(genesis_json)
            .map_err(|error| build_verification_error(format_args!("genesis: {error}")))?;
        let proofs: Vec<_> = serde_json::from_str(proofs_json).map_err(build_verification_error)?;
        let settings = Settings {
            state_directory,
            trusted: parse_trusted(trusted_json)?,
        };
        let state = State::build(&genesis, &proofs, settings)?;
        Ok(Self(Arc::new(Mutex::new(state))))
    }

    /// Returns the arguments of a copy, for `pickle`.
    fn __getnewargs__(&self) -> PyResult<Arguments> {
        let state_directory = self.0.lock().unwrap().settings.state_directory.clone();
        encode_arguments(&*self.get_verifier()?, state_directory)
    }

    fn _set_state_directory(&self, directory: PathBuf) -> PyResult<()> {
        self.update_settings(|settings| settings.state_directory = Some(directory))
    }

    fn _set_trusted_configuration(&self, trusted_json: &str) -> PyResult<()> {
        let trusted = parse_trusted(trusted_json)?;
        self.update_settings(|settings| settings.trusted = trusted)
    }

    fn _get_configuration_number(&self) -> PyResult<u64> {
        Ok(self.get_verifier()?.get_configuration().get_number())
    }

    /// Returns the JSON, the hash, the deduplication window and `f` of the genesis or the latest configuration.
    fn _describe_configuration(
        &self,
        is_initial: bool,
    ) -> PyResult<(String, [u8; 32], u64, usize)> {
        let verifier = self.get_verifier()?;
        let latest = verifier.get_configuration();
        let configuration = match is_initial {
            true => verifier.get_genesis(),
            false => &latest,
        };
        Ok((
            serde_json::to_string(configuration).map_err(build_value_error)?,
            configuration.get_hash().0,
            configuration.get_parameters().get_deduplication_window_ms(),
            configuration.get_max_faults(),
        ))
    }
}
