//! A build with `--no-default-features` contains no test harness and no fault injection.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const HARNESS_CRATES: [&str; 3] = ["delmora-link-proxy", "delmora-simulator", "delmora-testbed"];
/// The environment variables that `docs/` specifies for operators.
const DOCUMENTED_VARIABLES: [&str; 2] = ["DELMORA_DISABLE_IFMA", "DELMORA_SKIP_BOOT_WAIT"];

struct LinkedCrate {
    name: String,
    directory: PathBuf,
    features: String,
}

/// Returns the workspace's crates that `cargo install` links into `delmora` with `options`.
fn list_linked_crates(options: &[&str]) -> Vec<LinkedCrate> {
    let output = Command::new(env!("CARGO"))
        .args("tree --locked --offline --package delmora --edges normal".split(' '))
        .args(["--no-dedupe", "--prefix", "none", "--format", "{f}|{p}"])
        .args(options)
        .env_remove("CARGO_RESOLVER_FEATURE_UNIFICATION")
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let parse_line = |line: &str| {
        let (features, package) = line.split_once('|')?;
        let (name, rest) = package.split_once(' ')?;
        let directory = rest.split_once(" (")?.1.strip_suffix(')')?;
        name.starts_with("delmora").then(|| LinkedCrate {
            name: name.into(),
            directory: directory.into(),
            features: features.into(),
        })
    };
    let stdout = String::from_utf8(output.stdout).unwrap();
    let lines = BTreeSet::from_iter(stdout.lines());
    lines.into_iter().filter_map(parse_line).collect()
}

/// Adds each string literal `"DELMORA_..."` below `path` to `names`.
fn collect_variable_names(path: &Path, names: &mut BTreeSet<String>) {
    if path.is_dir() {
        for entry in fs::read_dir(path).unwrap() {
            collect_variable_names(&entry.unwrap().path(), names);
        }
    } else if path.extension().is_some_and(|extension| extension == "rs") {
        let source = fs::read_to_string(path).unwrap();
        let literals = source.split('"');
        names.extend((literals.filter(|text| text.starts_with("DELMORA_"))).map(String::from));
    }
}

#[test]
fn only_the_default_build_links_the_testbed() {
    let list_harness_crates = |options| {
        let names = list_linked_crates(options)
            .into_iter()
            .map(|item| item.name);
        Vec::from_iter(names.filter(|name| HARNESS_CRATES.contains(&name.as_str())))
    };
    assert_eq!(
        list_harness_crates(&[]),
        ["delmora-link-proxy", "delmora-testbed"]
    );
    assert_eq!(list_harness_crates(&["--no-default-features"]), [""; 0]);
}

/// The mutations, the mock network and the faulty file system are all behind features.
#[test]
fn the_production_build_enables_no_feature_of_a_workspace_crate() {
    let crates = list_linked_crates(&["--no-default-features"]);
    assert!(crates.iter().any(|item| item.name == "delmora-core"));
    for LinkedCrate { name, features, .. } in crates {
        assert!(
            ["", "default"].contains(&features.as_str()),
            "{name} has the features {features}"
        );
    }
}

#[test]
fn the_production_build_reads_only_documented_environment_variables() {
    let mut names = BTreeSet::new();
    for item in list_linked_crates(&["--no-default-features"]) {
        collect_variable_names(&item.directory.join("src"), &mut names);
    }
    assert_eq!(Vec::from_iter(names), DOCUMENTED_VARIABLES);
}
