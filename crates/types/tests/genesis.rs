//! Validation of the genesis, and key files.

mod common;

use std::os::unix::fs::PermissionsExt;

use common::*;
use delmora_types::*;
use serde_json::json;

const PROTOCOL_VERSION: u32 = 4;

#[test]
fn invalid_genesis_is_rejected_with_the_cause() {
    let original = json!(NETWORK.genesis);
    let get_value = |pointer| original.pointer(pointer).unwrap().clone();
    let identity = format!("01{}", "00".repeat(31));
    for (pointer, value, expected) in [
        ("/version", json!(1), "found version 1"),
        ("/version", json!(3), "network_id"),
        ("/version", json!(5), "5 is outside 1..=4"),
        (
            "/parameters/window",
            json!(65),
            "window: 65 is outside 2..=64",
        ),
        ("/parameters/slot_interval_ms", json!(0), "slot_interval_ms"),
        ("/parameters/backup_views", json!(2), "network_id"),
        ("/validators/1/address", json!("other:1"), "network_id"),
        ("/validators/1/region", json!(""), "region length"),
        ("/validators/1/index", json!(2), "expected index 1"),
        (
            "/validators/1/public_key",
            get_value("/validators/0/public_key"),
            "listed twice",
        ),
        (
            "/validators/3/coin_public_share",
            get_value("/coin_public_key"),
            "not a sharing",
        ),
        (
            "/coin_public_key",
            get_value("/validators/0/coin_public_share"),
            "not a sharing",
        ),
        ("/coin_public_key", json!("00".repeat(96)), "not a G2 point"),
        ("/validators", json!([]), "validator count"),
        ("/members/1/id", json!(0), "id 0 is listed twice"),
        ("/members/0/id", json!(5), "ids must ascend"),
        ("/members/1/id", json!(7), "network_id"),
        ("/members/1/public_key", json!(identity), "prime order"),
    ] {
        let mut json = original.clone();
        *json.pointer_mut(pointer).unwrap() = value;
        assert_error_contains(serde_json::from_value::<Genesis>(json), expected);
    }
}

#[test]
fn thresholds_follow_the_validator_count() {
    for (validator_count, expected) in [(1, (0, 1)), (4, (1, 3)), (6, (1, 5)), (100, (33, 67))] {
        let genesis = deal_test_network(validator_count).genesis;
        assert_eq!((genesis.get_max_faults(), genesis.get_quorum()), expected);
    }
}

#[test]
fn files_round_trip_and_are_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let [genesis_path, validator_path, member_path] =
        ["genesis", "validator", "member"].map(|name| directory.path().join(name));
    NETWORK.genesis.save(&genesis_path).unwrap();
    NETWORK.validator_keys[0].save(&validator_path).unwrap();
    NETWORK.member_keys[0].save(&member_path).unwrap();
    assert_error_contains(NETWORK.validator_keys[1].save(&validator_path), "exists");
    assert_eq!(Genesis::load(&genesis_path).unwrap(), NETWORK.genesis);
    assert_eq!(
        ValidatorKeys::load(&validator_path).unwrap(),
        NETWORK.validator_keys[0]
    );
    assert_eq!(
        MemberKey::load(&member_path).unwrap(),
        NETWORK.member_keys[0]
    );
    assert_error_contains(
        ValidatorKeys::load(&member_path),
        member_path.to_str().unwrap(),
    );
    for path in [&validator_path, &member_path] {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    std::fs::set_permissions(&validator_path, PermissionsExt::from_mode(0o644)).unwrap();
    assert_error_contains(ValidatorKeys::load(&validator_path), "mode 0644");
    assert_eq!(directory.path().read_dir().unwrap().count(), 3);
}

#[test]
fn validator_keys_must_match_the_genesis() {
    let other_keys = deal_test_network(7).validator_keys;
    assert_eq!(
        NETWORK.validator_keys[2].find_index(&NETWORK.genesis),
        Ok(ValidatorIndex(2))
    );
    assert_error_contains(
        other_keys[2].find_index(&NETWORK.genesis),
        "coin_secret_share",
    );
    assert_error_contains(
        other_keys[6].find_index(&NETWORK.genesis),
        "not a validator",
    );
}

#[test]
fn debug_output_omits_secrets() {
    let keys = &NETWORK.validator_keys[0];
    let (output, json) = (format!("{keys:?}"), json!(keys));
    for field in ["secret_key", "coin_secret_share"] {
        assert!(!output.contains(json[field].as_str().unwrap()), "{field}");
    }
}

#[test]
fn a_member_key_that_every_user_can_read_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let text = format!(
        r#"{{"version": 1, "id": 7, "secret_key": "{}"}}"#,
        "11".repeat(32)
    );
    std::fs::write(&file, text).unwrap();
    for (mode, is_accepted) in [(0o600, true), (0o640, true), (0o644, false)] {
        let permissions = std::os::unix::fs::PermissionsExt::from_mode(mode);
        std::fs::set_permissions(&file, permissions).unwrap();
        assert_eq!(MemberKey::load(&file).is_ok(), is_accepted, "mode {mode:o}");
    }
}
