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
mod isolation;
mod listener;
mod malformed;
mod openssl;
mod results;
mod revocation;
mod revocation_files;
mod revocation_hierarchies;
mod slow_lookups;
mod statements;
