//! Mutually authenticated TLS 1.3 links between validators, carrying opaque messages.
//!
//! Each pair of validators shares one TCP connection per [`Lane`]. One thread
//! performs all socket I/O. A link is reliable and FIFO while it is up, and every possible loss
//! is followed by [`Event::Reset`] (R5). `docs/network.md` specifies the frames.

mod adaptive_timeout;
mod budgets;
mod config;
mod connection;
mod connector;
mod counters;
mod framing;
mod greeting;
mod handle;
mod handler;
mod handshake;
mod handshake_limit;
mod lane;
mod link;
mod liveness;
mod message;
mod network;
mod path_state;
mod payload;
mod peer_state;
mod permit;
mod reactor;
mod resolver;
mod send_queue;
mod send_spill;
mod spill;
mod stall;
mod stream;
mod tcp;
#[cfg(test)]
mod tests;
mod tls;
mod token_bucket;
mod topology;
mod unread;
mod warm_up;

pub use budgets::get_max_message_memory_bytes;
pub use config::{Config, StartError, Transport};
pub use counters::{Counters, Scope};
pub use handle::{Handle, MessageTooLarge};
pub use handler::Handler;
pub use lane::Lane;
pub use message::{Event, Outgoing};
pub use network::Network;
pub use payload::Payload;
pub use peer_state::PeerCounters;
pub use permit::Permit;
pub use token_bucket::TokenBucket;
pub use topology::{Peer, Topology};
