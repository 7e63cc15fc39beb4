//! A simulated object store. It is unreachable while its file system has crashed.

use bytes::Bytes;

use super::backend::read_object_file;
use super::directory_upload::DirectoryUpload;
use super::{Backend, build_error};
use crate::{File, MemoryFileSystem, OpenMode, Result};

pub(super) struct MemoryBackend(pub MemoryFileSystem);

fn get_file_name(object_name: &str) -> String {
    object_name.replace('/', "%2F")
}

impl MemoryBackend {
    fn read_object(&self, name: &str, read: impl FnOnce(File) -> Result<Bytes>) -> Result<Bytes> {
        self.check_access()?;
        let file = self
            .0
            .get_root()
            .find_file(&get_file_name(name), OpenMode::Read)?;
        file.map_or(Ok(Bytes::new()), read).map_err(build_error)
    }
}

impl Backend for MemoryBackend {
    fn read_range(&self, name: &str, offset: u64, length: usize) -> Result<Bytes> {
        self.read_object(name, |file| read_object_file(&file, offset, length))
    }

    fn read_confirmed(&self, name: &str, offset: u64, length: usize) -> Result<Bytes> {
        self.read_object(name, |file| file.read_confirmed(offset, length))
    }

    fn write_object(
        &self,
        name: &str,
        parts: &mut dyn Iterator<Item = Result<Bytes>>,
        _part_count: usize,
    ) -> Result<()> {
        let content = parts.collect::<Result<Vec<_>>>()?.concat();
        let write_file = || {
            let upload = DirectoryUpload::start_upload(&self.0.get_root(), &get_file_name(name))?;
            upload.write_part(0, &content)?;
            upload.sync_content(content.len() as u64)?;
            upload.complete_upload()
        };
        write_file().map_err(build_error)
    }

    fn remove_object(&self, name: &str) -> Result<()> {
        (self.0.get_root().remove_file(&get_file_name(name))).map_err(build_error)
    }

    fn check_access(&self) -> Result<()> {
        match self.0.has_crashed() {
            true => Err(build_error("injected outage")),
            false => Ok(()),
        }
    }

    fn cancel_requests(&self) {}
}
