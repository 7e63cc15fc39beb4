//! The alert rules and the dashboard in `deploy/` may use only metrics that a validator exports.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use delmora_node::{Config, Validator};
use delmora_types::Parameters;
use delmora_types::dealer::deal_network;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const CONFIG: &str = r#"
genesis_file = "genesis.json"
key_file = "key.json"
data_dir = "data"
network.listen = "127.0.0.1:0"
api.listen = "127.0.0.1:0"
"#;

async fn start_single_validator(directory: &Path) -> Validator {
    let parameters = Parameters::new(UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    let network = deal_network(1, parameters, &[("region", "127.0.0.1:0")], 2).unwrap();
    network
        .genesis
        .save(directory.join("genesis.json"))
        .unwrap();
    network.validator_keys[0]
        .save(directory.join("key.json"))
        .unwrap();
    let config_path = directory.join("validator.toml");
    fs::write(&config_path, CONFIG).unwrap();
    let config = Config::load(&config_path).unwrap();
    delmora_node::initialize_data_directory(&config).unwrap();
    Validator::start(&config).await.unwrap()
}

/// Scrapes until a slot is finalized, because a labelled metric appears with its first sample.
async fn scrape_after_first_slot(address: SocketAddr) -> String {
    loop {
        let mut stream = TcpStream::connect(address).await.unwrap();
        let request = b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n";
        stream.write_all(request).await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        if response.contains("stage=\"execution\"") {
            return response;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Returns the series names that the `# TYPE` lines declare, and every label value.
fn collect_exported_names(metrics: &str) -> BTreeSet<String> {
    let mut names: BTreeSet<_> = metrics
        .split('"')
        .skip(1)
        .step_by(2)
        .map(String::from)
        .collect();
    for line in metrics
        .lines()
        .filter_map(|line| line.strip_prefix("# TYPE "))
    {
        let (name, metric_type) = line.split_once(' ').unwrap();
        let suffixes: &[&str] = match metric_type {
            "counter" => &["_total"],
            "histogram" => &["_bucket", "_sum", "_count"],
            _ => &[""],
        };
        names.extend(suffixes.iter().map(|suffix| format!("{name}{suffix}")));
    }
    names
}

/// Returns the metric names and the exact `event` and `status` values in `text`.
fn collect_used_names(text: &str) -> Vec<&str> {
    let is_separator = |character: char| !character.is_ascii_alphanumeric() && character != '_';
    let is_metric = |word: &&str| word.starts_with("delmora_") || word.starts_with("process_");
    let label_values = ["event=\"", "status=\""].into_iter().flat_map(|matcher| {
        let remainders = text.split(matcher).skip(1);
        remainders.filter_map(|remainder| remainder.split('"').next())
    });
    text.split(is_separator)
        .filter(is_metric)
        .chain(label_values)
        .collect()
}

#[tokio::test]
async fn alert_rules_and_dashboard_use_exported_metrics() {
    let directory = tempfile::tempdir().unwrap();
    let validator = start_single_validator(directory.path()).await;
    let scraping = scrape_after_first_slot(validator.get_api_address());
    let mut metrics = None;
    validator
        .serve_until(async {
            metrics = tokio::time::timeout(Duration::from_secs(60), scraping)
                .await
                .ok()
        })
        .await
        .unwrap();
    let mut exported_names = collect_exported_names(&metrics.expect("a slot is finalized"));
    // These exist only with TLS. The API's own tests scrape them.
    exported_names.extend(
        [
            "delmora_api_certificate_expiry_timestamp_seconds",
            "delmora_api_client_certificate_expiry_timestamp_seconds",
        ]
        .map(String::from),
    );

    let deploy_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy");
    for file_name in ["prometheus-alerts.yml", "grafana-dashboard.json"] {
        let text = fs::read_to_string(deploy_directory.join(file_name)).unwrap();
        let text = text.replace("\\\"", "\"");
        let used_names = collect_used_names(&text);
        assert!(used_names.contains(&"delmora_finalized_slot"));
        for name in used_names {
            assert!(
                exported_names.contains(name),
                "{file_name} uses {name}, which is not exported"
            );
        }
    }
}

/// KB501.
#[test]
fn the_unit_lets_the_validator_mark_the_key_of_the_example_config() {
    let deploy_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy");
    let config = Config::load(&deploy_directory.join("validator.toml")).unwrap();
    let unit = fs::read_to_string(deploy_directory.join("delmora-validator.service")).unwrap();
    for prefix in [
        "ExecStartPre=-+/bin/touch ",
        "ExecStartPre=-+/bin/chown delmora ",
        "ReadWritePaths=-",
    ] {
        let line = format!("\n{prefix}{}.signed\n", config.key_file.display());
        assert!(unit.contains(&line), "the unit lacks {line:?}");
    }
}
