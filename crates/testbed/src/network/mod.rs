//! Validators on this machine: one process for each, and optionally emulated links.

mod links;
mod local;
mod ports;
mod process;
mod throttle;

pub(crate) use links::Links;
pub(crate) use local::{LocalNetwork, NetworkOptions};
pub(crate) use process::{ProcessSet, ResourceHandle};
