//! Tests on loopback sockets. Timeouts only bound a failing test; none asserts speed.

mod backpressure;
mod delivery;
pub(crate) mod harness;
mod recovery;
mod rejection;
mod timeouts;
mod topology;
