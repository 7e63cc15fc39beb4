//! Validators on this machine: one process for each, and optionally emulated links.

pub(crate) mod affinity;
mod cpu_quota;
mod links;
mod local;
mod ports;
mod process;
mod sync_delay;

pub(crate) use affinity::CoreAssignment;
pub(crate) use links::Links;
pub(crate) use local::READY_TIMEOUT;
pub(crate) use local::{LocalNetwork, NetworkOptions};
pub(crate) use ports::PortReservation;
pub(crate) use process::{Confinement, Confinements, ProcessSet, ResourceHandle};
pub(crate) use process::{POLL_INTERVAL, ValidatorProcess};
