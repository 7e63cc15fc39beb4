//! Every copy of a sample has the same keys, and so the same runtime records. Shared with the
//! tests of the `delmora` command.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use delmora_node::list_runtime_record_paths;
use delmora_types::Genesis;

/// Waits until no other test on this host runs the sample in `directory`, and deletes its runtime
/// records. Keep the returned file open until the validators have stopped.
pub fn lock_sample(directory: &Path) -> File {
    let genesis = Genesis::load(directory.join("genesis.json")).unwrap();
    let paths = Vec::from_iter(genesis.get_validators().iter().flat_map(|validator| {
        list_runtime_record_paths(&genesis.get_network_id(), &validator.public_key)
    }));
    let lock_path = paths.last().unwrap().with_extension("lock");
    let _ = (DirBuilder::new().mode(0o700)).create(lock_path.parent().unwrap());
    let file = File::create(lock_path).unwrap();
    file.lock().unwrap();
    paths.iter().for_each(|path| drop(fs::remove_file(path)));
    file
}
