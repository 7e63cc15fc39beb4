//! Tests of the storage crate through its public interface.

mod chain;
mod cold_store;
mod data_directory;
mod fixture;
mod full_disk;
mod ledger;
mod s3;
mod samples;
mod staging;
mod tarball;
mod wal;
