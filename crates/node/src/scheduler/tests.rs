//! The handover between the two threads, with a task that only answers commands.

use std::collections::BTreeSet;
use std::thread;

use delmora_core::Input;
use delmora_network::{Network, Topology};
use delmora_types::dealer::deal_network;
use delmora_types::{Parameters, ValidatorIndex};

use super::*;
use crate::inbox::Command;

/// Changes its thread after every third command, and has no timer.
struct AlternatingTask {
    commands: Receiver<Command>,
    command_count: usize,
    thread_names: Sender<String>,
}

impl Task for AlternatingTask {
    fn needs_own_thread(&mut self) -> bool {
        self.command_count % 6 < 3
    }

    fn run_turn(&mut self, max_wait: Duration) -> ControlFlow<()> {
        match self.commands.recv_timeout(max_wait) {
            Ok(Command::Stop) => return ControlFlow::Break(()),
            Ok(_) => {
                self.command_count += 1;
                let name = thread::current().name().unwrap().to_owned();
                self.thread_names.send(name).unwrap();
            }
            Err(_) => {}
        }
        ControlFlow::Continue(())
    }

    fn get_timeout(&self) -> Duration {
        Duration::from_secs(3_600)
    }
}

/// A lost wake-up waits 200 ms for a timer of the network, which adds up to far more than the timeout.
#[test]
fn every_command_wakes_the_thread_that_has_the_task_and_either_one_stops() {
    for command_count in [3_001, 3_004] {
        let directory = tempfile::tempdir().unwrap();
        let dealt = deal_network(1, Parameters::new(0), &[("a", "127.0.0.1:24000")], 1).unwrap();
        let ((inbox, commands), mut threads) = (Inbox::new(), Threads::default());
        let (handler, consensus_thread) = create_scheduler(&inbox, |_: Vec<Event>| {});
        let network = Network::start(
            &toml::from_str("listen = '127.0.0.1:0'").unwrap(),
            Topology::from_genesis(&dealt.genesis, ValidatorIndex(0)),
            dealt.validator_keys[0].get_secret_key(),
            directory.path(),
            handler,
        )
        .unwrap();
        let (thread_names, replies) = mpsc::channel();
        let task = AlternatingTask {
            commands,
            command_count: 0,
            thread_names,
        };
        (consensus_thread.start(&mut threads, task, network.get_handle())).unwrap();

        let deadline = Instant::now() + Duration::from_secs(60);
        let names = BTreeSet::from_iter((0..command_count).map(|_| {
            inbox.send_input(Input::DiskFailureReported(false));
            let timeout = deadline.saturating_duration_since(Instant::now());
            replies.recv_timeout(timeout).unwrap()
        }));
        assert!(names.iter().eq(["consensus", "network"]));
        inbox.send_command(Command::Stop);
        drop(network);
        threads.join_threads();
        assert_eq!(replies.try_recv(), Err(mpsc::TryRecvError::Disconnected));
    }
}
