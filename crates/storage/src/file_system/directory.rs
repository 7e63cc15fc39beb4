//! A directory of a [`FileSystem`]. Errors name their path.

use std::io;
use std::panic::Location;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::budget::IoBudget;
use super::read_failures::ReadFailures;
use super::{File, FileHandle, FileSystem, OpenMode, ReadRequest};
use crate::error::WithPath;
use crate::{Result, StorageError};

/// A handle to a directory.
#[derive(Clone)]
pub struct Directory {
    file_system: Arc<dyn FileSystem>,
    budget: Arc<IoBudget>,
    read_failures: Arc<ReadFailures>,
    path: Arc<Path>,
}

impl Directory {
    /// Returns a handle to `path`, without I/O. All I/O through it shares one background budget.
    pub fn new(file_system: Arc<dyn FileSystem>, path: &Path) -> Self {
        Self {
            read_failures: Arc::new(ReadFailures::new(file_system.clone())),
            file_system,
            budget: Arc::default(),
            path: path.into(),
        }
    }

    fn replace_path(&self, path: &Path) -> Self {
        Self {
            path: path.into(),
            ..self.clone()
        }
    }

    fn wrap_handle(&self, handle: Box<dyn FileHandle>, mode: OpenMode, path: PathBuf) -> File {
        File::new(
            handle,
            mode,
            path,
            self.get_block_bytes(),
            self.budget.clone(),
            self.read_failures.clone(),
        )
    }

    /// Returns a handle to the subdirectory `name`, without I/O.
    pub fn get_subdirectory(&self, name: &str) -> Self {
        self.replace_path(&self.path.join(name))
    }

    /// Returns the subdirectory `name`, which is durably created if it is missing.
    pub fn create_subdirectory(&self, name: &str) -> Result<Self> {
        let directory = self.get_subdirectory(name);
        directory.create_durably()?;
        Ok(directory)
    }

    /// Creates this directory and its missing ancestors, and makes each new entry durable.
    pub fn create_durably(&self) -> Result<()> {
        let Some(parent) = self.path.parent() else {
            return Ok(());
        };
        let parent = self.replace_path(parent);
        let mut result = self.file_system.create_directory(&self.path);
        if matches!(&result, Err(error) if error.kind() == io::ErrorKind::NotFound) {
            parent.create_durably()?;
            result = self.file_system.create_directory(&self.path);
        }
        ignore_error(result, io::ErrorKind::AlreadyExists).with_path(&self.path)?;
        // Also when the directory existed: its creator may have crashed before this step.
        parent.sync_entries()
    }

    /// Returns the path of this directory.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the path of the entry `name`.
    pub fn get_file_path(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    /// Returns the alignment of writes, a power of two up to 4,096. A torn write never changes
    /// bytes outside the blocks that it covers.
    pub fn get_block_bytes(&self) -> usize {
        self.file_system.get_block_bytes()
    }

    /// Returns a value that other machines cannot predict. It is deterministic in a simulation.
    pub fn generate_salt(&self) -> u64 {
        self.file_system.generate_salt()
    }

    /// Returns how long the oldest unfinished operation of the whole file system has run.
    pub fn get_oldest_operation_age(&self) -> Duration {
        self.file_system.get_oldest_operation_age()
    }

    /// Returns the names of the entries, sorted.
    pub fn list_files(&self) -> Result<Vec<String>> {
        let mut names = (self.file_system.list_directory(&self.path)).with_path(&self.path)?;
        names.sort_unstable();
        Ok(names)
    }

    /// Creates the file `name`, or truncates it, and opens it as [`OpenMode::Write`].
    pub fn create_file(&self, name: &str) -> Result<File> {
        let path = self.get_file_path(name);
        let handle = self.file_system.create_file(&path).with_path(&path)?;
        Ok(self.wrap_handle(handle, OpenMode::Write, path))
    }

    /// Like [`Self::create_file`], but first creates this directory again if it was removed.
    pub(crate) fn create_file_with_directory(&self, name: &str) -> Result<File> {
        match self.create_file(name) {
            Err(StorageError::Io { error, .. }) if error.kind() == io::ErrorKind::NotFound => {
                self.create_durably()?;
                self.create_file(name)
            }
            result => result,
        }
    }

    /// Opens the file `name`, which must exist.
    pub fn open_file(&self, name: &str, mode: OpenMode) -> Result<File> {
        let file = self.find_file(name, mode)?;
        file.ok_or(io::ErrorKind::NotFound.into())
            .with_path(&self.get_file_path(name))
    }

    /// Opens the file `name`, or returns `None` if it does not exist.
    pub fn find_file(&self, name: &str, mode: OpenMode) -> Result<Option<File>> {
        let path = self.get_file_path(name);
        let handle = self.file_system.open_file(&path, mode);
        let handle = ignore_error(handle, io::ErrorKind::NotFound).with_path(&path)?;
        Ok(handle.map(|handle| self.wrap_handle(handle, mode, path)))
    }

    /// Atomically renames a file, replacing `to` if it exists. Open handles stay valid.
    pub fn rename_file(&self, from: &str, to: &str) -> Result<()> {
        let (from, to) = (self.get_file_path(from), self.get_file_path(to));
        self.file_system.rename_file(&from, &to).with_path(&to)
    }

    /// Atomically and durably creates or replaces the file `name`.
    pub fn replace_file(&self, name: &str, content: &[u8]) -> Result<()> {
        let temporary_name = format!("{name}.tmp");
        let file = self.create_file(&temporary_name)?;
        file.write_at(0, content)?;
        file.set_length(content.len() as u64)?;
        file.sync_data()?;
        self.rename_file(&temporary_name, name)?;
        self.sync_entries()
    }

    /// Returns an unused name under which the original of the file `name` is kept after a bad sector.
    pub(crate) fn find_unreadable_name(&self, name: &str) -> Result<String> {
        let (mut candidate, mut number) = (format!("{name}.unreadable"), 1);
        while self.find_file(&candidate, OpenMode::Read)?.is_some() {
            number += 1;
            candidate = format!("{name}.unreadable-{number}");
        }
        Ok(candidate)
    }

    /// Renames the file `name`, so that its repair leaves it intact if the device recovers.
    pub(crate) fn keep_unreadable_file(&self, name: &str) -> Result<()> {
        let new_name = self.find_unreadable_name(name)?;
        self.rename_file(name, &new_name)?;
        let path = self.get_file_path(&new_name);
        tracing::error!(path = %path.display(), "replacing a file with a bad sector; the original is kept");
        Ok(())
    }

    /// Decodes the two copies `names` of one structure. It waits for an unreadable copy unless the
    /// other is readable and valid. Also returns the names of those with a bad sector.
    pub(crate) fn read_copies<T>(
        &self,
        names: [&'static str; 2],
        decode: impl Fn(&str, &[u8]) -> Option<T>,
    ) -> Result<([Option<T>; 2], Vec<&'static str>)> {
        let read_both = |read_file: fn(&File) -> Result<Bytes>| {
            let (mut copies, mut unreadable_names) = ([None, None], Vec::new());
            for (copy, name) in copies.iter_mut().zip(names) {
                if let Some(file) = self.find_file(name, OpenMode::Read)? {
                    *copy = decode(name, &read_file(&file)?);
                    unreadable_names.extend(file.has_bad_sector().then_some(name));
                }
            }
            Ok((copies, unreadable_names))
        };
        let (copies, unreadable_names) = read_both(File::read_all)?;
        let has_intact_copy = (copies.iter().zip(names))
            .any(|(copy, name)| copy.is_some() && !unreadable_names.contains(&name));
        match has_intact_copy || unreadable_names.is_empty() {
            true => Ok((copies, unreadable_names)),
            false => read_both(File::wait_for_content),
        }
    }

    /// Removes the file `name` if it exists. Open handles stay valid.
    pub fn remove_file(&self, name: &str) -> Result<()> {
        let path = self.get_file_path(name);
        let result = self.file_system.remove_file(&path);
        (ignore_error(result, io::ErrorKind::NotFound).map(drop)).with_path(&path)
    }

    /// Makes earlier creations, renames and removals in this directory durable.
    #[track_caller]
    pub fn sync_entries(&self) -> Result<()> {
        (self.file_system)
            .sync_directory(&self.path, Location::caller())
            .with_path(&self.path)
    }

    /// Performs [`File::read_at`] for each of `requests`, with all of them in the device's queue
    /// together. The files may be in any directory of this file system.
    pub fn read_ranges(&self, requests: &[ReadRequest<'_, File>]) -> Result<Vec<Bytes>> {
        let handle_requests: Vec<_> = (requests.iter())
            .map(|request| ReadRequest {
                file: request.file.get_handle(),
                offset: request.offset,
                length: request.length,
            })
            .collect();
        let results = (self.budget).run_read(|| self.file_system.read_ranges(&handle_requests));
        (requests.iter().zip(results))
            .map(|(request, result)| {
                request
                    .file
                    .finish_read(request.offset, request.length, result)
            })
            .collect()
    }
}

fn ignore_error<T>(result: io::Result<T>, kind: io::ErrorKind) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == kind => Ok(None),
        result => result.map(Some),
    }
}
