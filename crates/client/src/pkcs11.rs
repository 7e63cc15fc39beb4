//! Ed25519 keys in a hardware security module, through PKCS#11.

mod config;
mod login;
mod process_local;
mod sessions;
mod threads;

use std::fmt;
use std::time::{Duration, Instant};

use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::Session;
use delmora_types::{Error, ExternalSigner, Hash, PublicKey, Result, Signature};

pub use self::config::Pkcs11Config;
use self::config::{Failure, describe_failure};
pub use self::login::has_refused_pin;
use self::sessions::{Module, TokenSession};
use self::threads::run_call;
pub use self::threads::{pause_token_calls, resume_token_calls};
use crate::signing::SIGNING_TIMEOUT;

const KEY_GENERATION_TIMEOUT: Duration = Duration::from_secs(120);
/// The DER encoding of the object identifier 1.3.101.112, Ed25519.
const CURVE_IDENTIFIER: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];
/// The DER header of an octet string of 32 bytes, which some modules put before a public key.
const POINT_PREFIX: [u8; 2] = [0x04, 0x20];

impl Pkcs11Config {
    /// Runs `call` on a thread that may enter the module.
    fn call_token<T: Send + 'static>(
        &self,
        timeout: Duration,
        call: impl FnOnce(&Self, Instant) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T> {
        let config = self.clone();
        run_call(timeout, move |deadline| call(&config, deadline)).map_err(|cause| Error::File {
            path: self.module.clone(),
            reason: format!(
                "token_label {:?}, key_label {:?}: {}",
                self.token_label,
                self.key_label,
                describe_failure(&*cause)
            ),
        })
    }

    fn find_key(
        &self,
        session: &Session,
        class: ObjectClass,
    ) -> Result<Option<ObjectHandle>, Failure> {
        let label = Attribute::Label(self.key_label.clone().into());
        let handles = session.find_objects(&[Attribute::Class(class), label])?;
        match handles.len() {
            0 | 1 => Ok(handles.first().copied()),
            count => Err(format!("expected 1 {class} with that label, found {count}").into()),
        }
    }

    /// Returns the handle of the public key.
    fn generate_key_pair(&self, session: &Session) -> Result<ObjectHandle, Failure> {
        let common = [
            Attribute::Token(true),
            Attribute::Label(self.key_label.clone().into()),
            // Other tools pair the two objects by it.
            Attribute::Id(Hash::compute(&[self.key_label.as_bytes()]).0[..16].into()),
        ];
        let public = [
            Attribute::Private(false),
            Attribute::Verify(true),
            Attribute::EcParams(CURVE_IDENTIFIER.into()),
        ];
        let private = [
            Attribute::Private(true),
            Attribute::Sign(true),
            Attribute::Sensitive(true),
            Attribute::Extractable(false),
        ];
        let (public, private) = (
            [&common, &public[..]].concat(),
            [&common, &private[..]].concat(),
        );
        Ok((session.generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private)?).0)
    }

    fn read_or_generate_key(&self, session: &Session) -> Result<PublicKey, Failure> {
        let handle = match (
            self.find_key(session, ObjectClass::PUBLIC_KEY)?,
            self.find_key(session, ObjectClass::PRIVATE_KEY)?,
        ) {
            (Some(handle), Some(_)) => handle,
            (None, None) => {
                let context = Module::get_instance(self).load_context(self)?;
                self.generate_key_pair(&self.open_session(context, true)?)?
            }
            _ => return Err("the token has only one half of that key pair".into()),
        };
        let types = [AttributeType::KeyType, AttributeType::EcPoint];
        let bytes = match &session.get_attributes(handle, &types)?[..] {
            [
                Attribute::KeyType(KeyType::EC_EDWARDS),
                Attribute::EcPoint(point),
            ] => (point.split_last_chunk::<32>())
                .filter(|(prefix, _)| prefix.is_empty() || *prefix == POINT_PREFIX)
                .map(|(_, bytes)| *bytes),
            _ => None,
        };
        Ok(PublicKey(bytes.ok_or("it is not an Ed25519 key")?))
    }

    fn sign_in_session(
        &self,
        token: &mut TokenSession,
        message: &[u8],
    ) -> Result<Signature, Failure> {
        let handle = match token.private_keys.get(&self.key_label) {
            Some(handle) => *handle,
            None => {
                let handle = (self.find_key(&token.session, ObjectClass::PRIVATE_KEY)?)
                    .ok_or("the token has no private key with that label")?;
                token.private_keys.insert(self.key_label.clone(), handle);
                handle
            }
        };
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let bytes = token.session.sign(&mechanism, handle, message)?;
        Ok(Signature(
            bytes.try_into().map_err(|_| "it is not an Ed25519 key")?,
        ))
    }
}

/// A key in a token. It connects at its first use and again after a failure. A signature fails after 10 s.
pub struct Pkcs11Key {
    config: Pkcs11Config,
    public_key: PublicKey,
}

impl Pkcs11Key {
    /// Does not contact the token.
    pub fn new(config: Pkcs11Config, public_key: PublicKey) -> Self {
        Self { config, public_key }
    }

    /// Returns the key pair that `config` names. If the token has none, it generates one whose private
    /// key cannot be extracted.
    pub fn find_or_generate(config: Pkcs11Config) -> Result<Self> {
        let public_key = config.call_token(KEY_GENERATION_TIMEOUT, |config, deadline| {
            Module::get_instance(config).run_in_session(config, deadline, |token| {
                config.read_or_generate_key(&token.session)
            })
        })?;
        public_key.validate_point()?;
        Ok(Self::new(config, public_key))
    }

    /// Returns where the key is.
    pub fn get_config(&self) -> &Pkcs11Config {
        &self.config
    }
}

impl ExternalSigner for Pkcs11Key {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature> {
        let message = message.to_vec();
        self.config
            .call_token(SIGNING_TIMEOUT, move |config, deadline| {
                Module::get_instance(config).run_in_session(config, deadline, |token| {
                    config.sign_in_session(token, &message)
                })
            })
    }
}

impl fmt::Debug for Pkcs11Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Pkcs11Key({}, {:?})",
            self.public_key, self.config
        )
    }
}
