//! Configuration errors and refusals to start.

use std::fs;
use std::path::Path;
use std::process::Command;

use delmora_node::{Config, HistoryConfig, Validator, initialize_data_directory};

use crate::cluster::Cluster;

async fn assert_refused(config: &Config, expected: &str) {
    let message = Validator::start(config)
        .await
        .err()
        .expect("the start is refused")
        .to_string();
    assert!(
        message.contains(expected),
        "expected {expected:?} in {message:?}"
    );
}

#[tokio::test]
async fn refuses_held_or_foreign_data_directory() {
    let (mut cluster, other_cluster) = (Cluster::new(), Cluster::new());
    cluster.spawn_validator(0).await;
    let data_dir = cluster.get_data_path(0);
    assert_refused(
        &cluster.configs[0],
        &format!("{} is in use", data_dir.display()),
    )
    .await;
    cluster.stop_validators([0]);

    for (config, expected) in [
        (&cluster.configs[1], "belongs to validator key"),
        (&other_cluster.configs[0], "belongs to network_id"),
    ] {
        assert_refused(
            &Config {
                data_dir: data_dir.clone(),
                ..config.clone()
            },
            expected,
        )
        .await;
    }
}

#[tokio::test]
async fn refuses_foreign_key_before_creating_data_directory() {
    let (cluster, other_cluster) = (Cluster::new(), Cluster::new());
    let key_file = other_cluster.configs[0].key_file.clone();
    let config = Config {
        key_file,
        ..cluster.configs[0].clone()
    };
    assert_refused(&config, "is not a validator in the genesis").await;
    assert!(!config.data_dir.exists());
}

#[tokio::test]
async fn init_refuses_a_directory_that_was_used_even_without_its_wal() {
    let mut cluster = Cluster::new();
    cluster.spawn_validator(0).await;
    cluster.stop_validators([0]);
    fs::remove_dir_all(cluster.get_data_path(0).join("wal")).unwrap();
    let error = initialize_data_directory(&cluster.configs[0]).unwrap_err();
    assert!(error.to_string().contains("is not new"), "{error}");

    cluster.spawn_validator(0).await;
    for expected in ["awaiting signing floor", "bootstrap_peers", "delmora init"] {
        cluster.wait_for_text(0, "/readyz", expected).await;
    }
}

#[tokio::test]
async fn a_copied_directory_is_lost_state_without_any_peer() {
    let mut cluster = Cluster::new();
    cluster.spawn_validator(0).await;
    cluster.stop_validators([0]);
    let copy = cluster.directory.path().join("copy");
    let mut command = Command::new("cp");
    command.arg("-a").arg(cluster.get_data_path(0)).arg(&copy);
    assert!(command.status().unwrap().success());

    cluster.configs[0].data_dir = copy;
    cluster.spawn_validator(0).await;
    cluster
        .wait_for_text(0, "/readyz", "awaiting signing floor")
        .await;
}

#[test]
fn config_errors_name_line_and_key_without_quoting_file() {
    let cluster = Cluster::new();
    let path = cluster.directory.path().join("validator-0.toml");
    let valid_text = fs::read_to_string(&path).unwrap();
    for (line, expected) in [
        (
            "data_directory = 'x'",
            "line 6: unknown field `data_directory`",
        ),
        (
            "consensus.override_signing_floor = true",
            "unknown field `override_signing_floor`",
        ),
        ("history.max_bytes_per_second = 0", "line 6: invalid value"),
        ("cold_store.options.secret_access_key = 'SECRET", "line 6"),
    ] {
        fs::write(&path, format!("{valid_text}\n{line}")).unwrap();
        let message = Config::load(&path).unwrap_err().to_string();
        assert!(
            message.contains(expected) && !message.contains("SECRET"),
            "{message}"
        );
    }
}

#[test]
fn config_with_a_secret_must_not_be_readable_by_every_user() {
    let cluster = Cluster::new();
    let path = cluster.directory.path().join("validator-0.toml");
    let cold_store = "cold_store = { url = 's3://bucket', local_budget_bytes = 1000000000, options = { secret_access_key = 'SECRET' } }";
    fs::write(
        &path,
        format!("{}\n{cold_store}", fs::read_to_string(&path).unwrap()),
    )
    .unwrap();
    let load_with_mode = |mode| {
        fs::set_permissions(&path, std::os::unix::fs::PermissionsExt::from_mode(mode)).unwrap();
        Config::load(&path)
    };
    load_with_mode(0o600).unwrap();
    let message = load_with_mode(0o644).unwrap_err().to_string();
    assert!(message.contains("expected 0600"), "{message}");
}

#[test]
fn example_config_shows_defaults() {
    let example = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/validator.toml");
    assert!(Config::load(&example).unwrap().cold_store.is_none());

    // Optional settings are commented out with "#" and no space.
    let text = fs::read_to_string(example).unwrap();
    let lines: Vec<_> = text
        .lines()
        .filter(|line| !line.starts_with("# "))
        .map(|line| line.trim_start_matches('#'))
        .collect();
    let config: Config = toml::from_str(&lines.join("\n")).unwrap();
    assert_eq!(config.consensus, delmora_core::Config::default());
    let [shown_rate, default_rate] = [config.history, HistoryConfig::default()]
        .map(|history| history.get_bytes_per_second(&delmora_types::Parameters::new(0)));
    assert_eq!(shown_rate, default_rate);
    assert!(config.api.tls.is_some() && config.cold_store.is_some());
}

#[test]
fn only_the_tcp_transport_is_accepted() {
    let example = include_str!("../../../../deploy/validator.toml");
    let parse_config = |name: &str| {
        let table = format!("[network]\ntransport = {name:?}\n");
        toml::from_str::<Config>(&example.replace("[network]\n", &table))
    };
    parse_config("tcp").unwrap();
    for (name, expected_cause) in [("quic", "was removed"), ("udp", "is unknown")] {
        let message = parse_config(name).unwrap_err().to_string();
        assert!(
            message.contains(expected_cause) && message.contains("delete the setting"),
            "{message}"
        );
    }
}
