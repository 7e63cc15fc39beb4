//! Tests of the HTTP API over real sockets, with an in-memory backend that finalizes on command.

mod access;
mod admission;
mod authority;
mod backend;
mod blocks;
mod bundles;
mod certificates;
mod client_limits;
mod configuration;
mod deduplication;
mod documents;
mod fixture;
mod identity;
mod isolation;
mod listener;
mod malformed;
mod migration;
mod openssl;
mod read_only;
mod results;
mod revocation;
mod revocation_files;
mod revocation_hierarchies;
mod slow_lookups;
mod statements;
mod usage;
