//! The lock and identity of a data directory.

use delmora_storage::DataDirectory;
use delmora_types::{Hash, PublicKey};

#[test]
fn second_open_wrong_identity_and_unknown_version_are_refused() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("nested/data");
    let open_directory =
        |network, key| DataDirectory::open(&path, &Hash([network; 32]), &PublicKey([key; 32]));
    let get_error = |network, key| open_directory(network, key).unwrap_err().to_string();

    let directory = open_directory(1, 2).unwrap();
    assert_eq!(
        get_error(1, 2),
        format!(
            "data directory {} is in use by another process",
            path.display()
        )
    );
    drop(directory);
    assert!(get_error(3, 2).contains("belongs to network_id 0101"));
    assert!(get_error(1, 3).contains("belongs to validator key 0202"));
    open_directory(1, 2).unwrap();

    let identity_path = path.join("identity.json");
    let identity = std::fs::read_to_string(&identity_path).unwrap();
    std::fs::write(
        identity_path,
        identity.replace("\"version\": 2", "\"version\": 3"),
    )
    .unwrap();
    assert!(get_error(1, 2).contains("found 3"));
}
