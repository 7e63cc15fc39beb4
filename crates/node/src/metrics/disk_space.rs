//! The size and the free space of the file system that holds `data_dir`.

use std::path::{Path, PathBuf};
use std::sync::Weak;
use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::node_state::NodeState;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
struct DiskSpace {
    size_bytes: Gauge,
    available_bytes: Gauge,
}

impl DiskSpace {
    /// A failure keeps the previous values. `delmora_disk_failing` reports a failing disk.
    fn update_gauges(&self, directory: &Path) {
        match rustix::fs::statvfs(directory) {
            Ok(statistics) => {
                let get_bytes = |block_count| (block_count * statistics.f_frsize) as i64;
                self.size_bytes.set(get_bytes(statistics.f_blocks));
                self.available_bytes.set(get_bytes(statistics.f_bavail));
            }
            Err(error) => tracing::debug!(%error, "cannot measure the free space of data_dir"),
        }
    }
}

/// Registers the gauges, and updates them until `state` is dropped. A scrape does not measure them
/// itself, because that would block the API while the file system hangs.
pub(super) fn start_disk_space_sampling(
    registry: &mut Registry,
    directory: PathBuf,
    state: Weak<NodeState>,
) {
    let space = DiskSpace::default();
    space.update_gauges(&directory);
    registry.register(
        "delmora_disk_size_bytes",
        "Size of the file system of data_dir",
        space.size_bytes.clone(),
    );
    registry.register(
        "delmora_disk_available_bytes",
        "Space that the validator can still use there",
        space.available_bytes.clone(),
    );
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            if state.strong_count() == 0 {
                return;
            }
            let (space, directory) = (space.clone(), directory.clone());
            let _ = tokio::task::spawn_blocking(move || space.update_gauges(&directory)).await;
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_available_space_is_a_part_of_the_size() {
        let (space, directory) = (DiskSpace::default(), tempfile::tempdir().unwrap());
        space.update_gauges(directory.path());
        assert!((1..=space.size_bytes.get()).contains(&space.available_bytes.get()));
    }
}
