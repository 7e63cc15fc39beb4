//! From the TCP listener to the router.

mod accept;
mod handshake;
mod http;
mod pool;
mod probe;
mod request;
pub(crate) mod server;
