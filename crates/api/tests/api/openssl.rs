//! The `openssl` command, as a second implementation of X.509.

use std::process::Command;

/// Runs it in a directory with `files`. Returns its output, or after a failure its error output.
pub fn run_openssl(arguments: &str, files: &[(&str, &str)]) -> Result<String, String> {
    let directory = tempfile::tempdir().unwrap();
    for (name, content) in files {
        std::fs::write(directory.path().join(name), content).unwrap();
    }
    let mut command = Command::new("openssl");
    command.args(arguments.split(' ')).current_dir(&directory);
    let output = command.output().expect("this test needs openssl");
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

/// All arguments are PEM.
fn verify_with_openssl(authorities: &str, lists: &str, client: &str) -> Result<String, String> {
    let files = [
        ("ca.pem", authorities),
        ("crl.pem", lists),
        ("client.pem", client),
    ];
    let arguments = "verify -crl_check_all -CAfile ca.pem -CRLfile crl.pem client.pem";
    run_openssl(arguments, &files)
}

/// Panics if it refuses `client` for another cause than a revocation.
pub fn is_accepted_by_openssl(authorities: &str, lists: &str, client: &str) -> bool {
    verify_with_openssl(authorities, lists, client)
        .inspect_err(|errors| assert!(errors.contains("certificate revoked"), "{errors}"))
        .is_ok()
}
