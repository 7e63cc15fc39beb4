//! A TCP proxy that emulates wide-area links between processes on one machine.
//!
//! A *node* is a validator or a client location, identified by an index. Each destination has a
//! listener, and the dialing node is identified by its source address ([`get_source_ip`]).
//! [`LinkProxy`] changes the conditions between nodes at run time.
//!
//! The proxy starts one worker for each 2,500 connections, and terminates TCP. It models neither
//! congestion control nor retransmission backoff after a cut, and it limits each direction of a
//! connection to 4 MiB in flight.

mod bandwidth;
mod conditions;
mod config;
mod connection;
mod control;
mod pipe;
mod proxy;
mod timers;
mod worker;
mod worker_handle;

pub use config::{Destination, ProxyConfig, get_source_ip};
pub use control::Statistics;
pub use proxy::LinkProxy;
pub use worker::run_worker;
