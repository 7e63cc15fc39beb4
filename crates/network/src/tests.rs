//! Tests on loopback sockets. Timeouts only bound a failing test; none asserts speed.

mod backpressure;
mod delivery;
pub(crate) mod harness;
mod memory;
mod reconnection;
mod recovery;
mod rejection;
pub(crate) mod slow_listener;
mod timeouts;
mod topology;
mod turns;
