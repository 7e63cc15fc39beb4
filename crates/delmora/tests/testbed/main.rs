//! The commands, with real validator processes.

mod bench;
mod client_limits;
mod cold_store;
mod configuration;
mod deployment;
mod devnet;
mod diagnostics;
mod flood;
mod full_disk;
mod host_faults;
mod lagging_endpoints;
mod local_network;
mod operations;
mod operators;
mod payments;
mod procedures;
mod resume;
mod settlement;
mod standard_streams;
mod state_sync;
mod stored_data;
mod support;
mod upgrade;
mod upgrade_load;
mod verify_options;
