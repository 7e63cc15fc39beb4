//! The key file of a member, an operator or the settlement agent, which holds the key or names one in a token.

use std::path::Path;
use std::sync::Arc;

use delmora_types::file::{FileMode, FormatVersion, check_secret_mode, create_json, load_json};
use delmora_types::{
    Error, ExternalSigner, MemberId, MemberKey, PublicKey, Result, SecretKey, SigningKey,
};
use serde::{Deserialize, Serialize};

use crate::pkcs11::{Pkcs11Config, Pkcs11Key};

#[derive(Serialize, Deserialize)]
struct KeyFile {
    version: FormatVersion<1>,
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<MemberId>,
    #[serde(skip_serializing)]
    secret_key: Option<SecretKey>,
    public_key: Option<PublicKey>,
    pkcs11: Option<Pkcs11Config>,
}

fn reject_file(path: &Path, reason: &str) -> Error {
    Error::File {
        path: path.to_owned(),
        reason: reason.to_owned(),
    }
}

/// Reads the file once, so that it may be a pipe.
fn load_key_file(path: &Path) -> Result<(Option<MemberId>, SigningKey)> {
    let file: KeyFile = load_json(path)?;
    let key = match (file.secret_key, file.pkcs11, file.public_key) {
        (Some(secret_key), None, _) => {
            check_secret_mode(path)?;
            SigningKey::Local(secret_key)
        }
        (None, Some(config), Some(public_key)) => {
            let config = Pkcs11Config {
                module: path.with_file_name(config.module),
                pin_file: path.with_file_name(config.pin_file),
                ..config
            };
            SigningKey::External(Arc::new(Pkcs11Key::new(config, public_key)))
        }
        _ => {
            let reason = "expected either the field `secret_key`, or `pkcs11` and `public_key`";
            return Err(reject_file(path, reason));
        }
    };
    Ok((file.id, key))
}

/// Reads a file of `delmora keygen`. It contacts no token: [`SigningKey::check_access`] does.
pub fn load_signing_key(path: impl AsRef<Path>) -> Result<SigningKey> {
    Ok(load_key_file(path.as_ref())?.1)
}

/// Like [`load_signing_key`], for the file of a member.
pub fn load_member_key(path: impl AsRef<Path>) -> Result<MemberKey<SigningKey>> {
    let (id, secret_key) = load_key_file(path.as_ref())?;
    let id = id.ok_or_else(|| reject_file(path.as_ref(), "missing field `id`"))?;
    Ok(MemberKey { id, secret_key })
}

/// Calls [`Pkcs11Key::find_or_generate`], and creates the key file of the member `id`, or else of
/// an operator or the settlement agent. Fails if `path` exists.
pub fn create_pkcs11_key_file(
    path: &Path,
    id: Option<MemberId>,
    config: Pkcs11Config,
) -> Result<SigningKey> {
    if path.exists() {
        return Err(reject_file(path, "the file exists"));
    }
    let resolve_path = |path: &Path| {
        std::path::absolute(path).map_err(|error| reject_file(path, &error.to_string()))
    };
    let key = Arc::new(Pkcs11Key::find_or_generate(Pkcs11Config {
        module: resolve_path(&config.module)?,
        pin_file: resolve_path(&config.pin_file)?,
        ..config
    })?);
    let file = KeyFile {
        version: FormatVersion,
        id,
        secret_key: None,
        public_key: Some(key.get_public_key()),
        pkcs11: Some(key.get_config().clone()),
    };
    let key = SigningKey::External(key);
    key.check_access()?;
    create_json(path, &file, FileMode::Secret).map(|()| key)
}
