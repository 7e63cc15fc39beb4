//! Evidence of signatures that outlives both the data directory and a boot (R6.2): a recent
//! watermark in the cold store, and a marker beside the key file. Neither confirms a WAL.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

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
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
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

    /// It writes in place: the systemd unit provides an empty file in a read-only directory.
    fn write_file(&self) {
        if self.find_file().is_none()
            && let Err(error) = fs::write(&self.path, &self.content)
        {
            tracing::warn!(path = %self.path.display(), %error, "cannot mark the key as used, so `delmora init` would accept it after a lost disk");
        }
    }
}

/// The watermark of this key in its cold store.
struct StoredWatermark {
    store: ColdStore,
    setup: Setup,
    /// `None` until a read succeeds. No write precedes that, since it would destroy the evidence.
    position: Option<Position>,
    is_failing: Arc<AtomicBool>,
}

impl StoredWatermark {
    /// Returns the lowest position if the object is missing or invalid.
    fn read_position(&self) -> delmora_storage::Result<Position> {
        let bytes = self
            .store
            .read_range(WATERMARK_OBJECT, 0, MAX_WATERMARK_BYTES)?;
        // Whoever can write to the store could otherwise raise the signing floor without a limit.
        let is_signed = |watermark: &Watermark| {
            let message = (watermark.position).build_message(&self.setup.genesis.get_network_id());
            (self.setup.secret_key.get_public_key())
                .verify_signature(&message, &watermark.signature)
        };
        let watermark = borsh::from_slice(&bytes).ok().filter(is_signed);
        Ok(watermark.map_or_else(Position::default, |watermark| watermark.position))
    }

    fn write_position(&self, position: Position) -> delmora_storage::Result<()> {
        let message = position.build_message(&self.setup.genesis.get_network_id());
        let signature = self.setup.signer.sign(&message);
        let bytes = borsh::to_vec(&Watermark {
            position,
            signature,
        });
        (self.store).write_small_object(WATERMARK_OBJECT, bytes.expect("a watermark is encodable"))
    }

    /// Sends the stored position to `found` once, and afterwards raises it to `latest`.
    fn run_step(&mut self, latest: Position, found: &Sender<Position>) {
        let result = match self.position {
            None => self
                .read_position()
                .inspect(|position| _ = found.send(*position)),
            Some(stored) if latest > stored => self.write_position(latest).map(|()| latest),
            Some(stored) => Ok(stored),
        };
        match (&result, self.is_failing.swap(result.is_err(), Relaxed)) {
            (Ok(position), _) => self.position = Some(*position),
            (Err(error), false) => {
                tracing::warn!(%error, "cannot access the watermark in the cold store, which exposes restored snapshots")
            }
            (Err(_), true) => {}
        }
    }
}

/// The handle of the thread that reads and writes the witnesses. Dropping it stops the thread.
pub(crate) struct Witnesses {
    /// It may come from a WAL record whose fsync the previous process did not complete.
    first_position: Option<Position>,
    latest: Arc<Mutex<Position>>,
    /// Carries one message, after the first signature.
    signal: Sender<()>,
    /// Carries the position that the cold store had at the start.
    found: Receiver<Position>,
    /// The last read or write of the watermark has failed.
    pub is_failing: Arc<AtomicBool>,
}

impl Witnesses {
    pub fn start(
        threads: &mut Threads,
        setup: &Setup,
        marker: KeyMarker,
        store: Option<ColdStore>,
    ) -> Result<Self, Error> {
        let ((signal, signals), (found_sender, found)) = (mpsc::channel(), mpsc::channel());
        let latest = Arc::<Mutex<Position>>::default();
        let (shared_position, is_failing) = (latest.clone(), Arc::<AtomicBool>::default());
        let mut stored = store.map(|store| {
            let watermark = StoredWatermark {
                store,
                setup: setup.clone(),
                position: None,
                is_failing: is_failing.clone(),
            };
            (watermark, found_sender)
        });
        threads.spawn_thread("witnesses", move || {
            loop {
                let mut timeout = WRITE_INTERVAL;
                if let Some((watermark, found)) = &mut stored {
                    let position = *shared_position.lock();
                    watermark.run_step(position, found);
                    if watermark.is_failing.load(Relaxed) {
                        timeout = RETRY_INTERVAL;
                    }
                }
                match signals.recv_timeout(timeout) {
                    Ok(()) => marker.write_file(),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
        })?;
        Ok(Self {
            first_position: None,
            latest,
            signal,
            found,
            is_failing,
        })
    }

    /// Returns the position in the cold store, or the lowest one without a timely answer.
    pub fn wait_for_stored_position(&self) -> Position {
        self.found.recv_timeout(READ_TIMEOUT).unwrap_or_default()
    }

    /// Returns that position once, unless [`Self::wait_for_stored_position`] has.
    pub fn poll_stored_position(&self) -> Option<Position> {
        self.found.try_recv().ok()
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
