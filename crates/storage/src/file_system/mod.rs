//! The file system under all stores: a real one, and a simulated one with fault injection.
//!
//! Stores use [`Directory`] and [`File`]. Only [`File::sync_data`] makes content durable, and only
//! [`Directory::sync_entries`] makes creations, renames and removals durable; a power loss may keep
//! any subset of everything else.

#[cfg(target_os = "linux")]
mod aio;
mod budget;
mod directory;
mod disk;
mod disk_file;
mod file;
mod interface;
#[cfg(feature = "memory-file-system")]
mod memory;
mod parallel_read;
mod read_failures;

pub use budget::IoPriority;
pub use directory::Directory;
pub use disk::DiskFileSystem;
pub use file::File;
pub use interface::{FileHandle, FileSystem, OpenMode, ReadRequest, SyncSite};
#[cfg(feature = "memory-file-system")]
pub use memory::{DiskFault, MemoryFileSystem};
pub use parallel_read::get_async_read_error;
pub(crate) use parallel_read::probe_async_reads;
