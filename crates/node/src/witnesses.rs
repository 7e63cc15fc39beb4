//! Evidence of signatures that outlives both the data directory and a boot (R6.2): a recent
//! watermark in the cold store, and a marker beside the key file. Neither confirms a WAL.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;
use std::{fs, thread};

use delmora_core::Setup;
use delmora_core::message::{Position, Watermark};
use delmora_storage::ColdStore;
use parking_lot::Mutex;

use crate::Error;
use crate::threads::Threads;

const WATERMARK_OBJECT: &str = "v1.watermark";
const MAX_WATERMARK_BYTES: usize = 256;
/// A rollback by less than this can go unnoticed.
const WRITE_INTERVAL: Duration = Duration::from_secs(10);
/// An outage of the cold store delays the first start after a boot by at most this.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// A file beside the key file, which states that the key has signed on this network.
pub(crate) struct KeyMarker {
    path: PathBuf,
    content: String,
}

impl KeyMarker {
    pub fn new(setup: &Setup, key_file: &Path) -> Self {
        let (key, network_id) = (
            setup.secret_key.get_public_key(),
            setup.genesis.get_network_id(),
        );
        Self {
            path: key_file.with_added_extension("signed"),
            content: format!("The key {key} has signed on the network {network_id}.\n"),
        }
    }

    /// Returns the path if the file exists for this key and network.
    pub fn find_file(&self) -> Option<&Path> {
        (fs::read(&self.path).ok()? == self.content.as_bytes()).then_some(&self.path)
    }

    /// The directory of a key is often read-only.
    fn write_file(&self) {
        if self.find_file().is_none()
            && let Err(error) = fs::write(&self.path, &self.content)
        {
            tracing::debug!(path = %self.path.display(), %error, "cannot mark the key as used");
        }
    }
}

/// Returns the position that this key last stored in `store`, or the lowest one.
pub(crate) fn read_stored_position(setup: &Setup, store: ColdStore) -> Result<Position, Error> {
    let (sender, receiver) = mpsc::channel();
    let read_object =
        move || _ = sender.send(store.read_range(WATERMARK_OBJECT, 0, MAX_WATERMARK_BYTES));
    (thread::Builder::new().spawn(read_object)).map_err(Error::for_resource("a thread"))?;
    let Ok(Ok(bytes)) = receiver.recv_timeout(READ_TIMEOUT) else {
        tracing::warn!(
            "cannot read the watermark in the cold store, which could expose a restored snapshot"
        );
        return Ok(Position::default());
    };
    // Whoever can write to the store could otherwise raise the signing floor without a limit.
    let is_signed = |watermark: &Watermark| {
        let message = (watermark.position).build_message(&setup.genesis.get_network_id());
        (setup.secret_key.get_public_key()).verify_signature(&message, &watermark.signature)
    };
    let watermark = borsh::from_slice(&bytes).ok().filter(is_signed);
    Ok(watermark.map_or_else(Position::default, |watermark| watermark.position))
}

/// The consensus thread's handle. Dropping it stops the thread.
pub(crate) struct WitnessWriter {
    /// It may come from a WAL record whose fsync the previous process did not complete.
    first_position: Option<Position>,
    latest: Arc<Mutex<Position>>,
    /// Carries one message, after the first signature.
    signal: Sender<()>,
}

impl WitnessWriter {
    pub fn start(
        threads: &mut Threads,
        setup: &Setup,
        marker: KeyMarker,
        store: Option<ColdStore>,
    ) -> Result<Self, Error> {
        let ((signal, receiver), latest) = (mpsc::channel(), Arc::<Mutex<Position>>::default());
        let (signer, network_id) = (setup.signer.clone(), setup.genesis.get_network_id());
        let shared_position = latest.clone();
        threads.spawn_thread("witnesses", move || {
            let Some(store) = receiver
                .recv()
                .ok()
                .inspect(|()| marker.write_file())
                .and(store)
            else {
                return;
            };
            let (mut stored, mut is_failing) = (Position::default(), false);
            loop {
                let position = *shared_position.lock();
                if position != stored {
                    let signature = signer.sign(&position.build_message(&network_id));
                    let bytes = borsh::to_vec(&Watermark {
                        position,
                        signature,
                    });
                    match store.write_small_object(
                        WATERMARK_OBJECT,
                        bytes.expect("a watermark is encodable"),
                    ) {
                        Ok(()) => (stored, is_failing) = (position, false),
                        Err(error) if !std::mem::replace(&mut is_failing, true) => {
                            tracing::warn!(%error, "cannot store the watermark in the cold store");
                        }
                        Err(_) => {}
                    }
                }
                if receiver.recv_timeout(WRITE_INTERVAL) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
            }
        })?;
        Ok(Self {
            first_position: None,
            latest,
            signal,
        })
    }

    /// Takes the position of each runtime record. Only a durable one is stored, so that a power
    /// loss never looks like a rollback.
    pub fn record_position(&mut self, position: Position) {
        if *self.first_position.get_or_insert(position) != position
            && std::mem::replace(&mut *self.latest.lock(), position) == Position::default()
        {
            let _ = self.signal.send(());
        }
    }
}
