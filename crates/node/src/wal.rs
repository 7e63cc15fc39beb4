//! The WAL thread: it writes what the consensus thread has queued during the last fsync (V1).

use std::mem;
use std::sync::Arc;

use delmora_core::{Input, LogEntry, SyncId};
use delmora_persistence::{GroupWriter, WalGroup};
use delmora_types::Slot;
use parking_lot::{Condvar, Mutex};
use prometheus_client::metrics::gauge::Gauge;

use crate::Error;
use crate::disk_health::{DiskHealth, Stopped};
use crate::inbox::Inbox;
use crate::threads::Threads;

#[derive(Default)]
struct Pending {
    group: WalGroup,
    is_closed: bool,
}

#[derive(Default)]
struct WalQueue {
    pending: Mutex<Pending>,
    /// The two threads never wait at the same time: a full queue is due.
    changed: Condvar,
}

impl WalQueue {
    /// Waits until a write is due. Returns `None` at shutdown: nothing relies on the remainder.
    fn take_group(&self) -> Option<WalGroup> {
        let mut pending = self.pending.lock();
        self.changed.wait_while(&mut pending, |pending| {
            !pending.group.is_due() && !pending.is_closed
        });
        self.changed.notify_one();
        pending
            .group
            .is_due()
            .then(|| mem::take(&mut pending.group))
    }

    fn close_queue(&self) {
        self.pending.lock().is_closed = true;
        self.changed.notify_one();
    }
}

/// The consensus thread's end of the queue. Dropping it stops the thread.
pub(crate) struct WalWriter(Arc<WalQueue>);

impl WalWriter {
    pub fn start(
        threads: &mut Threads,
        wal: GroupWriter,
        health: Arc<DiskHealth>,
        disk_bytes: Gauge,
        inbox: Inbox,
    ) -> Result<Self, Error> {
        let queue = Arc::<WalQueue>::default();
        let writer = Self(Arc::clone(&queue));
        let mut worker = WalWorker {
            wal,
            health,
            disk_bytes,
            inbox,
        };
        threads.spawn_thread("wal", move || {
            while queue
                .take_group()
                .is_some_and(|group| worker.write_group(group).is_ok())
            {}
            queue.close_queue();
        })?;
        Ok(writer)
    }

    /// Returns whether [`Self::submit_records`] would block.
    pub fn is_full(&self) -> bool {
        self.0.pending.lock().group.is_full()
    }

    /// Queues the WAL part of one output. Blocks while the queue is full.
    pub fn submit_records(
        &self,
        records: Vec<LogEntry>,
        sync: Option<SyncId>,
        prune_through: Option<Slot>,
    ) {
        let group = WalGroup::new(records, sync, prune_through);
        let mut pending = self.0.pending.lock();
        self.0.changed.wait_while(&mut pending, |pending| {
            pending.group.is_full() && !pending.is_closed
        });
        pending.group.append_group(group);
        let is_due = pending.group.is_due();
        drop(pending);
        if is_due {
            self.0.changed.notify_one();
        }
    }
}

impl Drop for WalWriter {
    fn drop(&mut self) {
        self.0.close_queue();
    }
}

struct WalWorker {
    wal: GroupWriter,
    health: Arc<DiskHealth>,
    disk_bytes: Gauge,
    inbox: Inbox,
}

impl WalWorker {
    fn write_group(&mut self, group: WalGroup) -> Result<(), Stopped> {
        self.wal.start_group(group);
        if let Some(id) = self.health.retry_operation(|| self.wal.sync_records())? {
            self.inbox.send_input(Input::Synced(id));
        }
        self.health.retry_operation(|| self.wal.prune_records())?;
        self.disk_bytes.set(self.wal.get_disk_bytes() as i64);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::Receiver;
    use std::thread;
    use std::time::Duration;

    use delmora_core::{Record, RejoinState};
    use delmora_storage::{MemoryFileSystem, Wal, WalOptions};

    use super::*;
    use crate::inbox::Command;

    struct Fixture {
        disk: MemoryFileSystem,
        health: Arc<DiskHealth>,
        writer: WalWriter,
        commands: Receiver<Command>,
        threads: Threads,
    }

    /// Returns a writer whose thread is retrying `SyncId(1)`, with one record, on a full disk.
    fn start_failing_writer() -> Fixture {
        let (disk, health) = (MemoryFileSystem::new(1), Arc::new(DiskHealth::new("WAL")));
        let (wal, _) = Wal::open(disk.get_root(), WalOptions::default(), |_, _| {}).unwrap();
        let ((inbox, commands), mut threads) = (Inbox::new(), Threads::default());
        let writer = WalWriter::start(
            &mut threads,
            GroupWriter::new(wal, None),
            health.clone(),
            Gauge::default(),
            inbox,
        )
        .unwrap();
        disk.set_full(true);
        writer.submit_records(vec![build_entry(1)], Some(SyncId(1)), None);
        while health.get_failure().is_none() {
            thread::sleep(Duration::from_millis(5));
        }
        Fixture {
            disk,
            health,
            writer,
            commands,
            threads,
        }
    }

    fn build_entry(slot: u64) -> LogEntry {
        LogEntry {
            retain_through: Slot(slot),
            record: Record::Rejoin(RejoinState::default()),
        }
    }

    fn receive_sync(commands: &Receiver<Command>) -> SyncId {
        match commands.recv() {
            Ok(Command::Handle { inputs, .. }) if let [Input::Synced(id)] = inputs[..] => id,
            _ => panic!("expected Input::Synced"),
        }
    }

    #[test]
    fn confirms_nothing_until_disk_recovers_then_commits_one_group() {
        let Fixture {
            disk,
            health,
            writer,
            commands,
            ..
        } = start_failing_writer();
        writer.submit_records(vec![build_entry(2)], Some(SyncId(2)), None);
        writer.submit_records(vec![build_entry(3)], Some(SyncId(3)), None);
        assert!(commands.try_recv().is_err());

        disk.set_full(false);
        assert_eq!(
            [receive_sync(&commands), receive_sync(&commands)],
            [SyncId(1), SyncId(3)]
        );
        assert_eq!(health.get_failure(), None);
        disk.lose_power();
        let mut slots = Vec::new();
        Wal::open(disk.get_root(), WalOptions::default(), |slot, _| {
            slots.push(slot)
        })
        .unwrap();
        assert_eq!(slots, [1, 2, 3]);
    }

    #[test]
    fn full_queue_blocks_caller_until_shutdown() {
        let Fixture {
            health,
            writer,
            commands,
            threads,
            ..
        } = start_failing_writer();
        let entry_count = delmora_persistence::MAX_GROUP_BYTES / size_of::<LogEntry>();
        writer.submit_records(vec![build_entry(2); entry_count], None, None);
        let caller = thread::spawn(move || writer.submit_records(vec![build_entry(3)], None, None));
        thread::sleep(Duration::from_millis(100));
        assert!(!caller.is_finished());

        health.cancel_retries();
        caller.join().unwrap();
        threads.join_threads();
        assert!(commands.try_recv().is_err());
    }
}
