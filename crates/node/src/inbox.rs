//! The core's queue.
//!
//! The channel has no capacity of its own, because each source is bounded in bytes: peer messages
//! by their network permits, submissions by the API's quotas, and results by the work requested.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use delmora_core::{CheckScope, Input, Resume, ResumeRefusal};
use delmora_mempool::Run;
use delmora_network::{Handle, Permit};
use delmora_types::{Assertion, Configuration, SignatureSet};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// One entry of the queue.
pub(crate) enum Command {
    /// The permits are released once the core has consumed the inputs.
    Handle {
        inputs: Vec<Input>,
        permits: Vec<Permit>,
    },
    Submit {
        runs: Vec<Run>,
        configuration: Configuration,
        persisted: oneshot::Sender<()>,
    },
    RequestAttestations {
        scope: CheckScope,
        assertion: Assertion,
        attested: oneshot::Sender<SignatureSet>,
    },
    Resume(Resume, oneshot::Sender<Result<(), ResumeRefusal>>),
    Stop,
}

/// The sending end of the queue.
#[derive(Clone)]
pub(crate) struct Inbox {
    sender: Sender<Command>,
    /// Present while the network thread runs the core. It does not wait on the channel.
    network: Arc<Mutex<Option<Handle>>>,
}

impl Inbox {
    pub fn new() -> (Self, Receiver<Command>) {
        let (sender, receiver) = mpsc::channel();
        let network = Arc::default();
        (Self { sender, network }, receiver)
    }

    /// Makes later commands request a turn of `network`, or of no network.
    pub fn set_network(&self, network: Option<Handle>) {
        *self.network.lock() = network;
    }

    /// Queues `command`. After shutdown it is discarded, which the protocol treats as a crash.
    pub fn send_command(&self, command: Command) {
        self.send_within_turn(command);
        let network = self.network.lock().clone();
        network.iter().for_each(Handle::request_turn);
    }

    /// Like [`Self::send_command`], for the network thread during a turn.
    pub fn send_within_turn(&self, command: Command) {
        drop(self.sender.send(command));
    }

    pub fn send_input(&self, input: Input) {
        self.send_command(Command::Handle {
            inputs: vec![input],
            permits: Vec::new(),
        });
    }
}
