//! The QUIC transport: `quinn-proto` driven by the network thread, with one connection per link.

mod config;
mod congestion;
mod connection;
mod endpoint;
mod parity;
mod sockets;
mod stream;

pub(crate) use sockets::FIRST_UDP_TOKEN;
pub(crate) use stream::SharedEndpoint;
