//! The virtual clock and the tasks that wait on it.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use delmora_core::{Input, Message, Restoration};
use delmora_storage::BackgroundTask;
use delmora_types::ValidatorIndex;

use crate::banks::BankTask;
use crate::packet::Packet;

/// An index into the simulation's nodes. It equals the validator index, except for twins.
pub(crate) type NodeIndex = usize;

pub(crate) enum Task {
    /// A message arrives, unless its link has left `generation`.
    Deliver {
        from: NodeIndex,
        to: NodeIndex,
        generation: u32,
        packet: Rc<Packet>,
        /// The packet has yet to queue at the recipient's network card.
        needs_downlink: bool,
    },
    Connect(NodeIndex, NodeIndex),
    RefreshLink(NodeIndex, NodeIndex),
    /// Unless `is_silent`, both ends learn that their connection closed.
    Close {
        ends: (NodeIndex, NodeIndex),
        is_silent: bool,
    },
    /// Work of one process, void once the node has left `incarnation`.
    Local {
        node: NodeIndex,
        incarnation: u32,
        work: Work,
    },
    SubmitTransfers,
    Bank(Box<BankTask>),
}

pub(crate) enum Work {
    HandleInbox,
    FireTimer,
    DeliverInput(Box<Input>),
    SendMessage(ValidatorIndex, Box<Message>),
    FinishRestoration(Box<Restoration>),
    CompleteWalWrite,
    RunLedgerTasks { is_retry: bool },
    RunBackgroundStep(BackgroundTask),
}

/// Tasks run in time order, and in scheduling order within one millisecond.
#[derive(Default)]
pub(crate) struct Queue {
    pub now_ms: u64,
    tasks: BTreeMap<u64, VecDeque<Task>>,
}

impl Queue {
    pub fn schedule_after(&mut self, delay_ms: u64, task: Task) {
        self.tasks
            .entry(self.now_ms + delay_ms)
            .or_default()
            .push_back(task);
    }

    /// Advances the clock to the next task and returns it, or to `end_ms` if that is earlier.
    pub fn pop_through(&mut self, end_ms: u64) -> Option<Task> {
        while let Some(mut entry) = self
            .tasks
            .first_entry()
            .filter(|entry| *entry.key() <= end_ms)
        {
            self.now_ms = *entry.key();
            match entry.get_mut().pop_front() {
                Some(task) => return Some(task),
                None => entry.remove(),
            };
        }
        self.now_ms = self.now_ms.max(end_ms);
        None
    }
}
