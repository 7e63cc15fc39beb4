//! The lock and identity of a data directory.

use delmora_storage::{DataDirectory, MemoryFileSystem, Wal, WalOptions};
use delmora_types::{Hash, PublicKey};

use crate::fixture::Fixture;
use crate::simulated::{read_file, write_file};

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

#[test]
fn damaged_identity_is_rewritten_only_if_the_wal_has_the_configured_owner() {
    let disk = MemoryFileSystem::new(1);
    let open_directory =
        |key| DataDirectory::open_unlocked(disk.get_root(), &Hash([1; 32]), &PublicKey([key; 32]));
    let directory = open_directory(2).unwrap();
    let options = WalOptions {
        owner_id: directory.get_owner_id(),
        ..WalOptions::default()
    };
    Wal::open(
        directory.create_wal_directory().unwrap(),
        options,
        |_, _| {},
    )
    .unwrap();
    let original = read_file(&disk, "identity.json");
    // Another version may be that of a later release.
    let version_offset = original.iter().position(|byte| *byte == b'2').unwrap();
    for offset in (0..original.len()).filter(|offset| *offset != version_offset) {
        let mut content = original.clone();
        content[offset] ^= 1;
        write_file(&disk, "identity.json", &content);
        open_directory(4).unwrap_err();
        open_directory(2).unwrap();
        assert_eq!(read_file(&disk, "identity.json"), original, "{offset}");
    }
    disk.set_read_outage(Some("identity.json"));
    assert!(
        open_directory(2)
            .unwrap_err()
            .to_string()
            .contains("cannot read")
    );
}

#[test]
fn removed_index_directory_and_wal_file_are_created_again() {
    let mut fixture = Fixture::new();
    let mut ledger = fixture.open_manual_ledger();
    fixture.extend_ledger(&mut ledger, 10, 2);
    std::fs::remove_dir_all(fixture.get_data_path().join("index")).unwrap();
    fixture.extend_ledger(&mut ledger, 800, 1);
    fixture.check_reader(&ledger.get_reader());

    let root = MemoryFileSystem::new(1).get_root();
    let open_wal = || Wal::open(root.clone(), WalOptions::default(), |_, _| {}).unwrap();
    let (mut wal, _) = open_wal();
    root.remove_file(&root.list_files().unwrap()[0]).unwrap();
    wal.append(1, b"vote").and_then(|()| wal.sync()).unwrap();
    assert!(!open_wal().1.is_damaged);
}
