//! Prometheus metrics. `deploy/prometheus-alerts.yml` has the alerts on them.

mod disk_space;
mod encoding;
mod process;
mod snapshot;
mod storage;

use std::sync::Arc;

use prometheus_client::registry::Registry;

use self::disk_space::start_disk_space_sampling;
pub(crate) use self::encoding::encode_gauges;
pub(crate) use self::process::encode_process;
use self::snapshot::SnapshotCollector;
pub(crate) use self::storage::encode_storage;
use crate::node_state::NodeState;
use crate::state::SharedState;

/// Returns a registry of the recorded metrics and the disk space.
pub(crate) fn build_node_registry(state: &Arc<NodeState>) -> Registry {
    let mut registry = Registry::default();
    state.metrics.register_metrics(&mut registry);
    start_disk_space_sampling(
        &mut registry,
        state.reader.get_data_directory_path().to_owned(),
        Arc::downgrade(state),
    );
    registry
}

/// Returns a registry of every metric except those of the API.
pub(crate) fn build_registry(
    state: &Arc<SharedState>,
    network: delmora_network::Handle,
) -> Registry {
    let mut registry = build_node_registry(&state.node);
    registry.register_collector(Box::new(SnapshotCollector {
        state: Arc::clone(state),
        network,
    }));
    registry
}
