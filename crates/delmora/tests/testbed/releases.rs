//! The binaries of earlier releases, which `.ci/run` builds.

use std::fs::File;
use std::path::Path;
use std::process::{Command, Stdio};

use crate::local_network::Host;
use crate::support::BackgroundProcess;

#[derive(Clone, Copy)]
pub enum Release {
    V0_4_0,
    V0_5_0,
}

impl Release {
    pub fn build_command(self, directory: &Path, arguments: &str) -> Command {
        let (variable, version) = match self {
            Self::V0_4_0 => ("DELMORA_PREVIOUS_BINARY", "0.4.0"),
            Self::V0_5_0 => ("DELMORA_0_5_0_BINARY", "0.5.0"),
        };
        let binary = std::env::var_os(variable)
            .unwrap_or_else(|| panic!("set {variable} to the delmora binary of release {version}"));
        let mut command = Command::new(binary);
        command.args(arguments.split_whitespace());
        command.current_dir(directory).stdin(Stdio::null());
        command
    }

    pub fn run_successfully(self, directory: &Path, arguments: &str) {
        let output = self.build_command(directory, arguments).output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
    }

    pub fn spawn_validator(self, host: &Host) -> BackgroundProcess {
        let log = File::create(host.directory.join("log")).unwrap();
        let mut command = self.build_command(&host.directory, "validator --config validator.toml");
        BackgroundProcess::spawn_command(command.stderr(log))
    }
}
