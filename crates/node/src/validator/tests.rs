//! The order in which a validator's threads write to the core's inbox.

use std::time::Duration;
use std::{fs, thread};

use delmora_api::Submitter;
use delmora_types::Parameters;
use delmora_types::clock::get_unix_time;
use delmora_types::dealer::deal_network;
use tokio::sync::oneshot;

use super::*;

/// How long a test waits to conclude that a thread is blocked.
const BLOCKED_TIME: Duration = Duration::from_millis(500);

fn assert_lock_blocks_both_threads(state: &Arc<SharedState>) {
    let (inbox, commands) = Inbox::new();
    let backend = RuntimeBackend {
        trace_file: TraceFile::new("unused".as_ref()),
        state: Arc::clone(state),
        inbox,
        registry: RwLock::default(),
    };
    let chain_state = state.reader.get_state();
    thread::scope(|scope| {
        let _order = state.submission_order.lock();
        let published_slot = state.get_finalized_slot();
        scope.spawn(|| {
            backend.submit_transfers(
                Vec::new(),
                chain_state.get_configuration(),
                oneshot::channel().0,
            )
        });
        assert!(commands.recv_timeout(BLOCKED_TIME).is_err());
        while state.reader.get_state().get_link().slot <= published_slot {
            thread::sleep(Duration::from_millis(10));
        }
        thread::sleep(BLOCKED_TIME);
        assert_eq!(state.get_finalized_slot(), published_slot);
    });
    assert!(matches!(commands.try_recv(), Ok(Command::Submit { .. })));
}

/// KB74.
#[tokio::test]
async fn submissions_and_the_publication_of_blocks_exclude_each_other() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name| directory.path().join(name);
    let parameters = Parameters::new(get_unix_time().as_millis() as u64);
    let network = deal_network(1, parameters, &[("region", "127.0.0.1:24000")], 1).unwrap();
    network.genesis.save(get_path("genesis.json")).unwrap();
    network.validator_keys[0]
        .save(get_path("key.json"))
        .unwrap();
    let text = "genesis_file = 'genesis.json'\nkey_file = 'key.json'\ndata_dir = 'data'\n\
                network.listen = '127.0.0.1:0'\napi.listen = '127.0.0.1:0'";
    fs::write(get_path("validator.toml"), text).unwrap();
    let config = Config::load(&get_path("validator.toml")).unwrap();
    initialize_data_directory(&config).unwrap();
    let validator = Validator::start(&config).await.unwrap();
    assert_lock_blocks_both_threads(&validator.state);
    validator.serve_until(async {}).await.unwrap();
}
