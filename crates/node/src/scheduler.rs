//! Selects the thread that runs the core (`journal/wake-ups.md`).
//!
//! Under a light load most CPU time goes to wake-ups, each of which starts with cold caches. The
//! network thread then runs the core, so a message and its reply take one wake-up instead of three.
//! The `consensus` thread takes over while the process is busy, and while the core waits for the WAL.

mod load;
#[cfg(test)]
mod tests;

use std::ops::ControlFlow;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use delmora_network::{Event, Handle, Handler};

use self::load::{LoadMonitor, read_process_cpu_time};
use crate::Error;
use crate::consensus::ConsensusLoop;
use crate::inbox::Inbox;
use crate::threads::Threads;

/// What the two threads pass to each other.
pub(crate) trait Task: Send + 'static {
    fn needs_own_thread(&mut self) -> bool;

    /// See [`ConsensusLoop::run_turn`].
    fn run_turn(&mut self, max_wait: Duration) -> ControlFlow<()>;

    /// Returns the time until a turn is due without a command.
    fn get_timeout(&self) -> Duration;
}

pub(crate) struct CoreTask {
    consensus: ConsensusLoop,
    load: LoadMonitor,
}

impl CoreTask {
    pub fn new(consensus: ConsensusLoop) -> Self {
        let load = LoadMonitor::new(Instant::now(), read_process_cpu_time());
        Self { consensus, load }
    }
}

impl Task for CoreTask {
    fn needs_own_thread(&mut self) -> bool {
        self.load.is_busy(Instant::now(), read_process_cpu_time) || self.consensus.is_wal_full()
    }

    fn run_turn(&mut self, max_wait: Duration) -> ControlFlow<()> {
        self.consensus.run_turn(max_wait)
    }

    fn get_timeout(&self) -> Duration {
        self.consensus.get_timeout()
    }
}

/// One thread's ends of the channels that carry the [`Task`].
struct Handover {
    sender: Sender<Box<dyn Task>>,
    receiver: Receiver<Box<dyn Task>>,
    inbox: Inbox,
}

/// The network thread's part.
pub(crate) struct NetworkHandler<F> {
    handle_events: F,
    task: Option<Box<dyn Task>>,
    handover: Handover,
}

/// The `consensus` thread's part.
pub(crate) struct ConsensusThread(Handover);

/// Returns both parts. The network's events go to `handle_events`.
pub(crate) fn create_scheduler<F>(
    inbox: &Inbox,
    handle_events: F,
) -> (NetworkHandler<F>, ConsensusThread) {
    let (to_network, from_consensus) = mpsc::channel();
    let (to_consensus, from_network) = mpsc::channel();
    let build_handover = |sender, receiver| Handover {
        sender,
        receiver,
        inbox: inbox.clone(),
    };
    let handler = NetworkHandler {
        handle_events,
        task: None,
        handover: build_handover(to_consensus, from_consensus),
    };
    (
        handler,
        ConsensusThread(build_handover(to_network, from_network)),
    )
}

impl<F: FnMut(Vec<Event>) + Send + 'static> Handler for NetworkHandler<F> {
    fn handle_events(&mut self, events: Vec<Event>) {
        (self.handle_events)(events);
    }

    fn finish_turn(&mut self) -> Option<Instant> {
        let mut task = (self.task.take()).or_else(|| self.handover.receiver.try_recv().ok())?;
        if task.needs_own_thread() {
            self.handover.inbox.set_network(None);
            drop(self.handover.sender.send(task));
            return None;
        }
        task.run_turn(Duration::ZERO).continue_value()?;
        Some(Instant::now() + self.task.insert(task).get_timeout())
    }
}

impl ConsensusThread {
    /// The core runs until its stop command, or until the network thread exits while it runs the core.
    pub fn start(
        self,
        threads: &mut Threads,
        task: impl Task,
        network: Handle,
    ) -> Result<(), Error> {
        let Self(handover) = self;
        let mut task: Box<dyn Task> = Box::new(task);
        threads.spawn_thread("consensus", move || {
            loop {
                while task.needs_own_thread() {
                    if task.run_turn(Duration::MAX).is_break() {
                        return;
                    }
                }
                // The requested turn handles the commands from before this line.
                handover.inbox.set_network(Some(network.clone()));
                drop(handover.sender.send(task));
                network.request_turn();
                match handover.receiver.recv() {
                    Ok(returned) => task = returned,
                    Err(_) => return,
                }
            }
        })
    }
}
