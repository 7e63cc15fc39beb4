//! Compares the bytes that a server allocates with those that it charges to its clients.

mod allocator;
#[path = "../api/backend.rs"]
mod backend;
mod chain;
#[expect(dead_code, reason = "shared with the other tests of the API")]
#[path = "../api/fixture.rs"]
mod fixture;
mod routes;
mod server;
mod settlement;
