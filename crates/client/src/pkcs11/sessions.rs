//! The sessions of one module, which all keys of a process share. Only [`super::threads`] may use them.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Condvar, Mutex, OnceLock};
use std::time::{Duration, Instant};

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error as TokenError, RvError};
use cryptoki::object::ObjectHandle;
use cryptoki::session::Session;

use super::config::{Failure, Pkcs11Config};
use super::login::PinError;
use super::process_local::ProcessLocal;
use super::threads::register_exit_handler;

/// After `CKR_SESSION_COUNT`, how long a call waits for a session of this process before it asks the token again.
const SESSION_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct TokenSession {
    pub session: Session,
    /// The handles of the private keys that it has used, by label.
    pub private_keys: HashMap<String, ObjectHandle>,
}

#[derive(Default)]
struct State {
    /// By token label.
    idle_sessions: HashMap<String, Vec<TokenSession>>,
    /// The calls that use or open a session.
    busy_count: usize,
    /// The deadline of the one call that may open a session, so that a wrong PIN is tried once.
    login_deadline: Option<Instant>,
    /// Whether the last session could be opened. Only then may a hung login be followed by another.
    has_logged_in: bool,
    /// Whether this code called `C_Initialize`, and may therefore call `C_Finalize`.
    is_owner: bool,
    has_exit_handler: bool,
}

#[derive(Default)]
pub(super) struct Module {
    /// It is never unloaded.
    context: OnceLock<Pkcs11>,
    state: Mutex<State>,
    changed: Condvar,
}

static MODULES: ProcessLocal<Mutex<HashMap<PathBuf, &'static Module>>> = ProcessLocal::new();

impl Module {
    pub fn get_instance(config: &Pkcs11Config) -> &'static Self {
        // The dynamic loader also maps all paths of one file to one instance.
        let path = (config.module.canonicalize()).unwrap_or_else(|_| config.module.clone());
        let mut modules = MODULES.get_value().lock().unwrap();
        (modules.entry(path)).or_insert_with(|| Box::leak(Box::default()))
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let result = update(&mut self.state.lock().unwrap());
        self.changed.notify_all();
        result
    }

    /// Returns the initialized module.
    pub fn load_context(&self, config: &Pkcs11Config) -> Result<&Pkcs11, Failure> {
        let context = match self.context.get() {
            Some(context) => context,
            None => {
                let context = Pkcs11::new(&config.module)?;
                // A module registers exit handlers when it is loaded, and more when it is initialized.
                register_exit_handler();
                self.context.get_or_init(|| context)
            }
        };
        let result = context.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK));
        let mut state = self.state.lock().unwrap();
        match result {
            Ok(()) => state.is_owner = true,
            Err(TokenError::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
            Err(error) => return Err(error.into()),
        }
        if !std::mem::replace(&mut state.has_exit_handler, true) {
            register_exit_handler();
        }
        Ok(context)
    }

    /// Calls `C_Finalize` if no other call uses the module. Some modules find a token that has returned only then.
    fn finalize_if_unused(&self) {
        let sessions = self.update_state(|state| {
            (state.is_owner && state.busy_count == 1)
                .then(|| std::mem::take(&mut state.idle_sessions))
        });
        if let (Some(sessions), Some(context)) = (sessions, self.context.get()) {
            drop(sessions);
            _ = context.clone().finalize();
        }
    }

    /// Returns an idle session, or else `None` with the right to open one. Both count in `busy_count`.
    fn reserve_session(
        &self,
        token_label: &str,
        deadline: Instant,
    ) -> Result<Option<TokenSession>, Failure> {
        let mut state = self.state.lock().unwrap();
        loop {
            let now = Instant::now();
            if now >= deadline {
                return Err("an earlier login has not returned".into());
            }
            let session = (state.idle_sessions.get_mut(token_label)).and_then(Vec::pop);
            let wait_deadline = match state.login_deadline {
                None => now,
                Some(login_deadline) if state.has_logged_in => login_deadline.min(deadline),
                Some(_) => deadline,
            };
            if session.is_some() || wait_deadline <= now {
                if session.is_none() {
                    state.login_deadline = Some(deadline);
                }
                state.busy_count += 1;
                return Ok(session);
            }
            state = (self.changed.wait_timeout(state, wait_deadline - now))
                .unwrap()
                .0;
        }
    }

    /// Uses and ends the right that [`Self::reserve_session`] gave.
    fn open_session(
        &self,
        config: &Pkcs11Config,
        deadline: Instant,
        should_finalize: bool,
    ) -> Result<TokenSession, Failure> {
        if should_finalize {
            self.finalize_if_unused();
        }
        let result =
            (self.load_context(config)).and_then(|context| config.open_session(context, false));
        self.update_state(|state| {
            (state.login_deadline).take_if(|login_deadline| *login_deadline == deadline);
            state.has_logged_in = match &result {
                Ok(_) => true,
                Err(error) => state.has_logged_in && !error.is::<PinError>(),
            };
        });
        Ok(TokenSession {
            session: result?,
            private_keys: HashMap::new(),
        })
    }

    /// Runs `work` in an idle session, then in a new one, and then in a new one after `C_Finalize`, until it
    /// succeeds. Only a session that works is kept.
    pub fn run_in_session<T>(
        &self,
        config: &Pkcs11Config,
        deadline: Instant,
        mut work: impl FnMut(&mut TokenSession) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let (label, mut failure_count) = (&config.token_label, 0);
        loop {
            let idle_session = self.reserve_session(label, deadline)?;
            let is_new = idle_session.is_none();
            let result = idle_session
                .map_or_else(
                    || self.open_session(config, deadline, failure_count > 0),
                    Ok,
                )
                .and_then(|mut session| Ok((work(&mut session)?, session)));
            let error = match result {
                Ok((value, session)) => {
                    self.update_state(|state| {
                        (state.idle_sessions.entry(label.clone()).or_default()).push(session);
                        state.busy_count -= 1;
                    });
                    return Ok(value);
                }
                Err(error) => error,
            };
            if !is_new {
                // A restart of the device ends all sessions, and new ones can get their handles.
                drop(self.update_state(|state| state.idle_sessions.remove(label)));
            }
            self.update_state(|state| state.busy_count -= 1);
            if let Some(TokenError::Pkcs11(RvError::SessionCount, _)) = error.downcast_ref() {
                if Instant::now() + 2 * SESSION_RETRY_DELAY >= deadline {
                    return Err(error);
                }
                let has_none =
                    |state: &mut State| state.idle_sessions.get(label).is_none_or(Vec::is_empty);
                let state = self.state.lock().unwrap();
                drop((self.changed).wait_timeout_while(state, SESSION_RETRY_DELAY, has_none));
            } else if is_new {
                failure_count += 1;
                if failure_count == 2 || error.is::<PinError>() {
                    return Err(error);
                }
            }
        }
    }
}
