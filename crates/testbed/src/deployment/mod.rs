//! The deployment directory: genesis, keys, configs and API addresses of a test network.

mod config;
mod directory;
mod first_start;
mod hosts;
mod layout;
mod tls;

pub(crate) use config::ValidatorSettings;
pub use config::{ChainParameters, merge_tables};
pub(crate) use directory::{Addresses, ApiAddress, Identities, validate_validator_count};
pub use directory::{Deployment, Placement};
pub(crate) use first_start::{initialize_data_directories, read_data_directory};
pub use hosts::{DeploymentOptions, create_deployment};
pub(crate) use layout::{
    DATA_DIRECTORY, GENESIS_FILE, get_config_file, get_validator_directory, remove_file_if_present,
};
