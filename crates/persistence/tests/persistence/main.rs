//! Tests of the core's records and blocks on the real storage.

mod state_install;
mod support;
mod wal_damage;
