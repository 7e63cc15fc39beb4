//! Keys in a hardware security module.

use std::any::Any;
use std::path::PathBuf;
use std::sync::Arc;

use delmora_client::Pkcs11Config;
use delmora_types::{PublicKey, SigningKey};
use pyo3::prelude::*;

/// `module`, `token_label`, `key_label`, `pin_file` and `public_key`.
type Arguments = (PathBuf, String, String, PathBuf, [u8; 32]);

/// An Ed25519 key in a PKCS#11 token, which takes the place of a seed. It connects when it first signs.
#[pyclass(frozen, module = "delmora")]
pub struct Pkcs11Key {
    pub signing_key: SigningKey,
}

#[pymethods]
impl Pkcs11Key {
    #[new]
    fn new(
        module: PathBuf,
        token_label: String,
        key_label: String,
        pin_file: PathBuf,
        public_key: [u8; 32],
    ) -> Self {
        let config = Pkcs11Config {
            module,
            token_label,
            key_label,
            pin_file,
        };
        let key = delmora_client::Pkcs11Key::new(config, PublicKey(public_key));
        Self {
            signing_key: SigningKey::External(Arc::new(key)),
        }
    }

    fn __getnewargs__(&self) -> Arguments {
        let SigningKey::External(signer) = &self.signing_key else {
            unreachable!("the key is in a token");
        };
        let key = (&**signer as &dyn Any).downcast_ref::<delmora_client::Pkcs11Key>();
        let config = key.expect("the key is in a token").get_config().clone();
        let public_key = signer.get_public_key().0;
        (
            config.module,
            config.token_label,
            config.key_label,
            config.pin_file,
            public_key,
        )
    }
}

/// A value of `secret_keys`.
#[derive(IntoPyObject)]
pub enum PythonKey {
    Seed([u8; 32]),
    Token(Pkcs11Key),
}

impl From<&SigningKey> for PythonKey {
    fn from(key: &SigningKey) -> Self {
        match key.as_local() {
            Some(key) => Self::Seed(key.to_seed()),
            None => Self::Token(Pkcs11Key {
                signing_key: key.clone(),
            }),
        }
    }
}
