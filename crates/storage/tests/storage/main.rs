//! Tests of the storage crate through its public interface.

mod adoption;
mod archive;
mod assertions;
mod chain;
mod cold_scrub;
mod cold_store;
mod data_directory;
mod eviction;
mod fixture;
mod full_disk;
mod index;
mod ledger;
mod ledger_faults;
mod permanent_log;
mod post_dated_ids;
mod proxy;
mod read_errors;
mod s3;
mod samples;
mod simulated;
mod staging;
mod statements;
mod sync_sites;
mod tarball;
mod upgrade;
mod wal;
