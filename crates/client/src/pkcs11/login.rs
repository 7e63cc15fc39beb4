//! Finds a token and logs in, without ever locking its PIN.

use std::sync::Arc;

use arc_swap::ArcSwapOption;
use cryptoki::context::Pkcs11;
use cryptoki::error::{Error as TokenError, RvError};
use cryptoki::session::{Session, SessionState, UserType};
use cryptoki::slot::{Slot, TokenInfo};
use cryptoki::types::AuthPin;
use delmora_types::Hash;
use delmora_types::file::check_secret_mode;

use super::config::{Failure, Pkcs11Config, describe_failure};

/// The hash of each token label and PIN that was refused. A forked child inherits them.
static REFUSED_PINS: ArcSwapOption<Vec<Hash>> = ArcSwapOption::const_empty();

/// A failure after which another login could lock the token.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct PinError(String);

/// Returns whether a token has refused a PIN of this process. A restart would try that PIN again.
pub fn has_refused_pin() -> bool {
    REFUSED_PINS.load().is_some()
}

impl Pkcs11Config {
    fn read_pin(&self) -> Result<String, String> {
        let name = format!("pin_file {}", self.pin_file.display());
        let text =
            std::fs::read_to_string(&self.pin_file).map_err(|error| format!("{name}: {error}"))?;
        check_secret_mode(&self.pin_file).map_err(|error| format!("pin_file {error}"))?;
        match (text.trim_start_matches('\u{feff}')).trim_end_matches(['\r', '\n']) {
            "" => Err(format!("{name} is empty")),
            pin => Ok(pin.to_owned()),
        }
    }

    fn find_token(&self, context: &Pkcs11) -> Result<(Slot, TokenInfo), Failure> {
        let (mut tokens, mut first_error) = (Vec::new(), None);
        for slot in context.get_slots_with_token()? {
            match context.get_token_info(slot) {
                Ok(info) if info.label() == self.token_label => tokens.push((slot, info)),
                Ok(_) => {}
                Err(error) => first_error = first_error.or(Some((slot, error))),
            }
        }
        match (tokens.len(), first_error) {
            (1, _) => Ok(tokens.remove(0)),
            (0, Some((slot, error))) => {
                let cause = describe_failure(&error);
                Err(format!("cannot read the token in slot {slot}: {cause}").into())
            }
            (count, _) => Err(format!("expected 1 token with that label, found {count}").into()),
        }
    }

    /// Returns a session that is logged in. Concurrent calls would try a wrong PIN several times.
    pub(super) fn open_session(
        &self,
        context: &Pkcs11,
        is_writable: bool,
    ) -> Result<Session, Failure> {
        let pin = self.read_pin().map_err(PinError)?;
        let pin_hash = Hash::compute(&[self.token_label.as_bytes(), &[0], pin.as_bytes()]);
        let path = self.pin_file.display();
        let refusal = PinError(format!("the token refused the PIN in pin_file {path}"));
        if (REFUSED_PINS.load().as_deref()).is_some_and(|hashes| hashes.contains(&pin_hash)) {
            return Err(refusal.into());
        }
        let (slot, info) = self.find_token(context)?;
        let session = match is_writable {
            true => context.open_rw_session(slot),
            false => context.open_ro_session(slot),
        }?;
        let state = session.get_session_info()?.session_state();
        if matches!(state, SessionState::RoUser | SessionState::RwUser) {
            return Ok(session);
        }
        if info.user_pin_final_try() {
            let text = format!(
                "one more wrong PIN would lock the token, so pin_file {path} was not tried; log in once with the token's own tool"
            );
            return Err(PinError(text).into());
        }
        match session.login(UserType::User, Some(&AuthPin::from(pin))) {
            Ok(()) | Err(TokenError::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(session),
            Err(TokenError::Pkcs11(
                RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange,
                _,
            )) => {
                REFUSED_PINS.rcu(|hashes| {
                    let hashes = hashes.as_deref().into_iter().flatten().copied();
                    Some(Arc::new(Vec::from_iter(hashes.chain([pin_hash]))))
                });
                Err(refusal.into())
            }
            Err(
                error @ TokenError::Pkcs11(
                    RvError::DeviceError
                    | RvError::DeviceRemoved
                    | RvError::SessionClosed
                    | RvError::SessionHandleInvalid,
                    _,
                ),
            ) => Err(error.into()),
            // The token may have counted it as a wrong PIN.
            Err(error) => Err(PinError(describe_failure(&error)).into()),
        }
    }
}
