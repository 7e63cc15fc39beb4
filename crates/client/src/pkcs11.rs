//! Ed25519 keys in a hardware security module, through PKCS#11.

use std::fmt;
use std::path::PathBuf;

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error as TokenError, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::Slot;
use cryptoki::types::AuthPin;
use delmora_types::file::check_secret_mode;
use delmora_types::{Error, ExternalSigner, Hash, PublicKey, Result, Signature};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The DER encoding of the object identifier 1.3.101.112, Ed25519.
const CURVE_IDENTIFIER: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];
/// The DER header of an octet string of 32 bytes, which some modules put before a public key.
const POINT_PREFIX: [u8; 2] = [0x04, 0x20];

/// Where a key is. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pkcs11Config {
    /// The vendor's shared library.
    pub module: PathBuf,
    /// The label of the token.
    pub token_label: String,
    /// The label of the key pair.
    pub key_label: String,
    /// A file with the user's PIN, which not every user may read. A byte order mark and a final line
    /// ending are ignored.
    pub pin_file: PathBuf,
}

/// The cause of a failure. No variant of it holds the PIN.
type Failure = Box<dyn std::error::Error>;

#[derive(Default)]
struct Login {
    context: Option<Pkcs11>,
    /// The hash of a PIN that the token has refused. Trying it again would lock the token.
    refused_pin_hash: Option<Hash>,
}

impl Pkcs11Config {
    fn explain_failure(&self, cause: Failure) -> Error {
        let cause = match cause.downcast_ref() {
            // The crate's own text for a return value is a paragraph of the standard.
            Some(TokenError::Pkcs11(value, function)) => {
                format!("C_{function:?} returned {value:?}")
            }
            _ => cause.to_string(),
        };
        Error::File {
            path: self.module.clone(),
            reason: format!(
                "token_label {:?}, key_label {:?}: {cause}",
                self.token_label, self.key_label
            ),
        }
    }

    fn load_module(&self, login: &mut Login) -> Result<Pkcs11, Failure> {
        let context = match &login.context {
            Some(context) => context,
            None => {
                let context = Pkcs11::new(&self.module)?;
                // Other keys of this process may use the module, so it is never finalized or unloaded.
                std::mem::forget(context.clone());
                login.context.insert(context)
            }
        };
        // A forked process must initialize it again.
        match context.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            Ok(()) | Err(TokenError::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {
                Ok(context.clone())
            }
            Err(error) => Err(error.into()),
        }
    }

    fn find_token(&self, context: &Pkcs11) -> Result<Slot, Failure> {
        let mut slots = context.get_slots_with_token()?;
        slots.retain(|slot| {
            (context.get_token_info(*slot)).is_ok_and(|info| info.label() == self.token_label)
        });
        match slots[..] {
            [slot] => Ok(slot),
            _ => Err(format!("expected 1 token with that label, found {}", slots.len()).into()),
        }
    }

    fn open_session(&self, login: &mut Login, is_writable: bool) -> Result<Session, Failure> {
        let (path, context) = (&self.pin_file, self.load_module(login)?);
        let name = format!("pin_file {}", path.display());
        let text = std::fs::read_to_string(path).map_err(|error| format!("{name}: {error}"))?;
        check_secret_mode(path).map_err(|error| format!("pin_file {error}"))?;
        let pin = (text.trim_start_matches('\u{feff}')).trim_end_matches(['\r', '\n']);
        if pin.is_empty() {
            return Err(format!("{name} is empty").into());
        }
        let pin_hash = Some(Hash::compute(&[pin.as_bytes()]));
        let refusal = format!("the token refused the PIN in {name}");
        if login.refused_pin_hash == pin_hash {
            return Err(refusal.into());
        }
        let slot = self.find_token(&context)?;
        let session = match is_writable {
            true => context.open_rw_session(slot),
            false => context.open_ro_session(slot),
        }?;
        match session.login(UserType::User, Some(&AuthPin::from(pin))) {
            Ok(()) | Err(TokenError::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(session),
            Err(TokenError::Pkcs11(RvError::PinIncorrect | RvError::PinLenRange, _)) => {
                login.refused_pin_hash = pin_hash;
                Err(refusal.into())
            }
            Err(error) => Err(error.into()),
        }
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

    fn read_or_generate_key(&self) -> Result<PublicKey, Failure> {
        let login = &mut Login::default();
        let session = self.open_session(login, false)?;
        let handle = match (
            self.find_key(&session, ObjectClass::PUBLIC_KEY)?,
            self.find_key(&session, ObjectClass::PRIVATE_KEY)?,
        ) {
            (Some(handle), Some(_)) => handle,
            (None, None) => self.generate_key_pair(&self.open_session(login, true)?)?,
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
}

/// A key in a token. It connects at its first use and again after a failure, and has one session for
/// each concurrent call.
pub struct Pkcs11Key {
    config: Pkcs11Config,
    public_key: PublicKey,
    /// It stays locked during a login, so that concurrent calls try a wrong PIN once.
    login: Mutex<Login>,
    idle_sessions: Mutex<Vec<(Session, ObjectHandle)>>,
}

impl Pkcs11Key {
    /// Does not contact the token.
    pub fn new(config: Pkcs11Config, public_key: PublicKey) -> Self {
        Self {
            config,
            public_key,
            login: Mutex::default(),
            idle_sessions: Mutex::default(),
        }
    }

    /// Returns the key pair that `config` names. If the token has none, it generates one whose private
    /// key cannot be extracted.
    pub fn find_or_generate(config: Pkcs11Config) -> Result<Self> {
        let public_key = config.read_or_generate_key();
        let public_key = public_key.map_err(|cause| config.explain_failure(cause))?;
        public_key.validate_point()?;
        Ok(Self::new(config, public_key))
    }

    /// Returns where the key is.
    pub fn get_config(&self) -> &Pkcs11Config {
        &self.config
    }

    fn open_key(&self) -> Result<(Session, ObjectHandle), Failure> {
        let session = self.config.open_session(&mut self.login.lock(), false)?;
        let handle = self.config.find_key(&session, ObjectClass::PRIVATE_KEY)?;
        Ok((
            session,
            handle.ok_or("the token has no private key with that label")?,
        ))
    }

    /// Keeps the session only if it works.
    fn sign_in_session(
        &self,
        (session, handle): (Session, ObjectHandle),
        message: &[u8],
    ) -> Result<Signature, Failure> {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let bytes = session.sign(&mechanism, handle, message)?;
        let signature = bytes.try_into().map_err(|_| "it is not an Ed25519 key")?;
        self.idle_sessions.lock().push((session, handle));
        Ok(Signature(signature))
    }
}

impl ExternalSigner for Pkcs11Key {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature> {
        let idle_session = self.idle_sessions.lock().pop();
        if let Some(Ok(signature)) = idle_session.map(|idle| self.sign_in_session(idle, message)) {
            return Ok(signature);
        }
        // A restart of the device ends all sessions.
        (self.open_key())
            .and_then(|session| self.sign_in_session(session, message))
            .map_err(|cause| self.config.explain_failure(cause))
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
