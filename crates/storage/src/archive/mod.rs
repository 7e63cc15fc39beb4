//! The block archive (R8): one file for each range of 256 slots. Records are never overwritten.

mod reader;
mod record;
mod staging;
mod table;
mod writer;

pub use reader::ArchiveReader;
pub(crate) use reader::LocalSegment;
pub use staging::StagedBatch;
pub(crate) use staging::Staging;
pub use table::SLOTS_PER_SEGMENT;
pub(crate) use table::{format_segment_name, get_segment_number};
pub(crate) use writer::ArchiveWriter;
