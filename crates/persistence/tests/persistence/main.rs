//! Tests of the core's records and blocks on the real storage.

mod link_check;
mod state_install;
mod support;
mod wal_damage;
