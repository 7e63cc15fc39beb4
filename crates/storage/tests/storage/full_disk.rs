//! Writes that fail partway. A file size limit stands in for a full disk.

use std::env;
use std::process::Command;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::staging::{get_batches, get_segment_bytes, prepare_ledger, stage_batches};

const CHILD_VARIABLE: &str = "DELMORA_TEST_IS_CHILD";

/// Runs the current test's `body` in a child process, because the limit applies to all threads.
pub fn run_in_child_process(body: impl FnOnce()) {
    run_with_environment(&[], body)
}

/// Runs the current test's `body` in a child process that has the additional `variables`.
pub fn run_with_environment(variables: &[(&str, &str)], body: impl FnOnce()) {
    if env::var_os(CHILD_VARIABLE).is_some() {
        return body();
    }
    let output = Command::new("sh")
        .args(["-c", r#"trap '' XFSZ; exec "$0" --exact "$1""#])
        .arg(env::current_exe().unwrap())
        .arg(std::thread::current().name().unwrap())
        .env(CHILD_VARIABLE, "1")
        .envs(variables.iter().copied())
        .output()
        .unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(stdout.contains("ok. 1 passed"), "{stdout}");
}

/// Calls `operation` while no file can be written beyond `limit_bytes`.
pub fn limit_file_size<T>(limit_bytes: u64, operation: impl FnOnce() -> T) -> T {
    let original = getrlimit(Resource::Fsize);
    let current = Some(limit_bytes);
    setrlimit(
        Resource::Fsize,
        Rlimit {
            current,
            ..original
        },
    )
    .unwrap();
    let result = operation();
    setrlimit(Resource::Fsize, original).unwrap();
    result
}

#[test]
fn failed_staging_and_commits_preserve_staged_batches() {
    run_in_child_process(|| {
        let (fixture, mut ledger) = prepare_ledger(2);
        let batches = get_batches(&fixture, 2);
        let locations = stage_batches(&ledger, &batches).unwrap();
        let limit_bytes = get_segment_bytes(&fixture) + 8_192;
        let stage_next_block = || stage_batches(&ledger, &get_batches(&fixture, 3));
        assert_eq!(limit_file_size(limit_bytes, stage_next_block), None);

        fixture.append_missing_blocks(&mut ledger);
        let mut failure_count = 0;
        while limit_file_size(limit_bytes + failure_count * 65_536, || {
            ledger.sync_archive()
        })
        .is_err()
        {
            failure_count += 1;
        }
        assert!(failure_count > 5);
        drop(ledger);

        let ledger = fixture.open_manual_ledger();
        for (location, batch) in locations.iter().zip(batches) {
            let restored = ledger.create_stager().read_batch(location).unwrap();
            assert_eq!(restored.as_ref(), Some(batch));
        }
        fixture.check_reader(&ledger.get_reader());
    });
}
