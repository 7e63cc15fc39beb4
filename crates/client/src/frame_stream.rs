//! Streams of proved parts: their frames, and the choice of their validator.

mod link;
mod race;
mod resumable;
mod rotation;
mod schedule;
mod source;
mod stream;
#[cfg(test)]
mod tests;

pub(crate) use self::link::{FrameStream, Link, measure_round_trip};
pub(crate) use self::source::Follower;
pub(crate) use self::stream::{Part, PartReader};
