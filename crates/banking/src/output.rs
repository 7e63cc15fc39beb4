//! Output files and progress bars.

use std::fs::{self, File};
use std::io::{self, BufWriter, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use delmora_types::print_diagnostic;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tempfile::NamedTempFile;

use crate::text::normalize_line_endings;

pub(crate) const BUFFER_BYTES: usize = 256 << 10;
/// It covers the longest [`OutputKind::prefix`] with quoted names in UTF-16.
const MAX_HEADER_BYTES: usize = 1024;

/// A type of output. A file is replaced only by one of its own type.
#[derive(Clone, Copy, Debug)]
pub struct OutputKind {
    /// The first bytes of every such file, until a spreadsheet saves it.
    pub prefix: &'static str,
    /// The file holds proofs, so a replaced one is kept as `NAME.~1~`, `NAME.~2~` and so on.
    pub is_evidence: bool,
}

/// A file that appears, with mode 0600, only when it is complete.
pub struct OutputFile {
    writer: BufWriter<NamedTempFile>,
    path: PathBuf,
    kind: OutputKind,
}

impl OutputFile {
    /// Prepares to create `path`, or to replace it if it is empty or of the same `kind`.
    pub fn create(path: &Path, kind: OutputKind) -> Result<Self> {
        let name = path.display();
        check_replaceable(path, kind)?;
        let path = std::path::absolute(path)?;
        let file = NamedTempFile::new_in(path.parent().unwrap_or(&path))
            .with_context(|| format!("cannot create {name}"))?;
        Ok(Self {
            writer: BufWriter::with_capacity(BUFFER_BYTES, file),
            path,
            kind,
        })
    }

    /// Moves the file to its path, and returns it open for appending.
    pub fn commit(self) -> Result<File> {
        let persist_file = || {
            let mut temporary = self.writer.into_inner()?;
            temporary.as_file().sync_all()?;
            let file = loop {
                check_replaceable(&self.path, self.kind)?;
                if !self.kind.is_evidence {
                    break temporary.persist(&self.path)?;
                }
                // Another process can create the path at any time, so no step replaces a file.
                match temporary.persist_noclobber(&self.path) {
                    Err(failure) if failure.error.kind() == ErrorKind::AlreadyExists => {
                        temporary = failure.file
                    }
                    result => break result?,
                }
                move_to_backup(&self.path)?;
            };
            sync_parent_directory(&self.path).map(|()| file)
        };
        persist_file().with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// Returns whether the name of `path` selects the format CSV.
pub fn has_csv_extension(path: &Path) -> bool {
    (path.extension()).is_some_and(|extension| extension.eq_ignore_ascii_case("csv"))
}

fn check_replaceable(path: &Path, kind: OutputKind) -> Result<()> {
    let (name, Ok(metadata)) = (path.display(), path.symlink_metadata()) else {
        return Ok(());
    };
    ensure!(metadata.is_file(), "output {name} is not a regular file");
    let prefix = match read_prefix(path, MAX_HEADER_BYTES) {
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::NotFound) => {
            return Ok(());
        }
        result => result?,
    };
    ensure!(
        prefix.is_empty()
            || normalize_header(&prefix).starts_with(&normalize_header(kind.prefix.as_bytes())),
        "output {name} exists and is not an earlier output of this type; choose another path"
    );
    Ok(())
}

/// Removes what a spreadsheet changes in a CSV header: the encoding, quotes, separators and line ending.
fn normalize_header(bytes: &[u8]) -> String {
    let text = normalize_line_endings(encoding_rs::UTF_8.decode(bytes).0);
    text.replace('"', "").replace([';', '\t'], ",")
}

/// Renames `path` to the first free `NAME.~N~`, which it reserves first, unless `path` is gone by then.
fn move_to_backup(path: &Path) -> io::Result<()> {
    for number in 1.. {
        let backup = path.with_added_extension(format!("~{number}~"));
        match File::create_new(&backup) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => continue,
            result => result?,
        };
        match fs::rename(path, &backup) {
            Ok(()) => print_diagnostic!("the previous file is now {}", backup.display()),
            Err(error) if error.kind() == ErrorKind::NotFound => fs::remove_file(&backup)?,
            Err(error) => return fs::remove_file(&backup).and(Err(error)),
        }
        break;
    }
    Ok(())
}

/// Returns the first `byte_count` bytes of `path`, or all if it has fewer.
pub(crate) fn read_prefix(path: &Path, byte_count: usize) -> Result<Vec<u8>> {
    let mut prefix = Vec::new();
    File::open(path)
        .and_then(|file| file.take(byte_count as u64).read_to_end(&mut prefix))
        .with_context(|| format!("cannot read {}", path.display()))?;
    Ok(prefix)
}

pub(crate) fn sync_parent_directory(path: &Path) -> Result<()> {
    let path = std::path::absolute(path)?;
    Ok(File::open(path.parent().unwrap_or(&path))?.sync_all()?)
}

impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writer.write(bytes)
    }

    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.writer.write_all(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

/// Returns a bar on standard error, which is hidden unless that is a terminal.
pub(crate) fn create_progress_bar(total: u64, unit: &'static str) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} {msg}, {eta} left")
            .expect("the template is valid");
    ProgressBar::new(total)
        .with_style(style)
        .with_message(unit)
        .with_finish(ProgressFinish::AndClear)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_commits_keep_every_file() {
        const WRITER_COUNT: usize = 8;
        let kind = OutputKind {
            prefix: "block",
            is_evidence: true,
        };
        for _ in 0..30 {
            let directory = tempfile::tempdir().unwrap();
            let (path, barrier) = (
                directory.path().join("blocks.jsonl"),
                std::sync::Barrier::new(WRITER_COUNT),
            );
            let write_file = |index: usize| {
                let mut file = OutputFile::create(&path, kind).unwrap();
                write!(file, "block {index}").unwrap();
                barrier.wait();
                file.commit().unwrap();
            };
            std::thread::scope(|scope| {
                (0..WRITER_COUNT).for_each(|index| drop(scope.spawn(move || write_file(index))))
            });
            let entries = fs::read_dir(&directory).unwrap();
            let mut contents = Vec::from_iter(
                entries.map(|entry| fs::read_to_string(entry.unwrap().path()).unwrap()),
            );
            contents.sort();
            assert_eq!(
                contents,
                Vec::from_iter((0..WRITER_COUNT).map(|index| format!("block {index}")))
            );
        }
    }

    #[test]
    fn output_appears_on_commit_and_destroys_no_other_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("blocks.jsonl");
        let kind = OutputKind {
            prefix: "block",
            is_evidence: true,
        };
        for content in ["block 1", "block 2", "block 3"] {
            let mut file = OutputFile::create(&path, kind).unwrap();
            file.write_all(content.as_bytes()).unwrap();
            assert_ne!(fs::read_to_string(&path).unwrap_or_default(), content);
            file.commit().unwrap();
        }
        let contents = ["jsonl.~1~", "jsonl.~2~", "jsonl"]
            .map(|extension| fs::read_to_string(path.with_extension(extension)).unwrap());
        assert_eq!(contents, ["block 1", "block 2", "block 3"]);
        assert!(
            OutputFile::create(
                &path,
                OutputKind {
                    prefix: "line",
                    ..kind
                }
            )
            .is_err()
        );
        assert!(OutputFile::create(directory.path(), kind).is_err());
    }
}
