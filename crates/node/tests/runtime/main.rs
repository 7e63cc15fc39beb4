//! Validators in one process, on real sockets and disks.

mod cluster;
mod recovery;
mod rollbacks;
mod sample_lock;
mod samples;
mod signatures;
mod startup;
