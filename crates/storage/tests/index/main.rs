//! The transfer index against a model that keeps every update.

mod coverage;
mod damage;
mod history;
mod imports;
mod lookups;
mod model;
mod recovery;
mod samples;
#[path = "../storage/tarball.rs"]
mod tarball;
mod upgrade;
