//! Wakes the requests that wait for a chain proof. One task polls the backend for all of them.

use std::sync::Arc;
use std::time::Duration;

use delmora_types::Slot;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::backend::ChainReader;
use crate::chain::Chain;

/// How often the backend is asked for a newer checkpoint.
pub(crate) const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(25);

pub(crate) struct ProofWatch {
    chain: Arc<Chain>,
    reader: Arc<dyn ChainReader>,
    /// Present while the task runs.
    sender: Mutex<Option<watch::Sender<()>>>,
}

impl ProofWatch {
    pub fn new(chain: Arc<Chain>, reader: Arc<dyn ChainReader>) -> Arc<Self> {
        Arc::new(Self {
            chain,
            reader,
            sender: Mutex::default(),
        })
    }

    /// Waits until a new proof may exist. `receiver` is the caller's state between calls. The first call
    /// returns at once, because it cannot know of a change since the caller's last attempt.
    pub async fn wait_for_change(self: &Arc<Self>, receiver: &mut Option<watch::Receiver<()>>) {
        if let Some(receiver) = receiver {
            // The sender stays while it has a receiver.
            let _ = receiver.changed().await;
            return;
        }
        let start_task = || {
            tokio::spawn(self.clone().poll_changes(self.read_progress()));
            watch::Sender::new(())
        };
        *receiver = Some(
            self.sender
                .lock()
                .get_or_insert_with(start_task)
                .subscribe(),
        );
    }

    /// Returns the finalized slot, and the slot and signature count of the latest checkpoint.
    fn read_progress(&self) -> (Slot, Option<(Slot, usize)>) {
        let checkpoint = self.reader.get_latest_checkpoint();
        let checkpoint = checkpoint.map(|latest| (latest.slot, latest.signatures.len()));
        (self.chain.get_finalized_slot(), checkpoint)
    }

    async fn poll_changes(self: Arc<Self>, mut previous: (Slot, Option<(Slot, usize)>)) {
        loop {
            tokio::time::sleep(CHECKPOINT_POLL_INTERVAL).await;
            let (progress, mut sender) = (self.read_progress(), self.sender.lock());
            sender.take_if(|sender| sender.is_closed());
            let Some(sender) = &*sender else { return };
            if std::mem::replace(&mut previous, progress) != progress {
                sender.send_replace(());
            }
        }
    }
}
