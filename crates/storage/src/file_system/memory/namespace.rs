//! The simulated directory tree: what is durable, and the changes since each directory's last fsync.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::rngs::SmallRng;

pub(super) type InodeNumber = u64;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Entry {
    Directory,
    File(InodeNumber),
}

type Entries = BTreeMap<PathBuf, Entry>;

/// An atomic change of one directory: each path gets an entry, or loses it. A rename ends with its target.
type Change = Vec<(PathBuf, Option<Entry>)>;

fn apply_change(entries: &mut Entries, change: &Change) {
    for (path, entry) in change {
        match entry {
            Some(entry) => entries.insert(path.clone(), *entry),
            None => entries.remove(path),
        };
    }
}

fn get_inode_number(entry: &Entry) -> Option<InodeNumber> {
    match entry {
        Entry::Directory => None,
        Entry::File(number) => Some(*number),
    }
}

#[derive(Clone)]
pub(super) struct Namespace {
    entries: Entries,
    durable_entries: Entries,
    unsynced_changes: Vec<Change>,
}

impl Default for Namespace {
    fn default() -> Self {
        let entries = Entries::from([("/".into(), Entry::Directory)]);
        Self {
            durable_entries: entries.clone(),
            entries,
            unsynced_changes: Vec::new(),
        }
    }
}

impl Namespace {
    pub fn find_file(&self, path: &Path) -> io::Result<InodeNumber> {
        let number = self.entries.get(path).and_then(get_inode_number);
        number.ok_or(io::ErrorKind::NotFound.into())
    }

    pub fn check_directory(&self, path: &Path) -> io::Result<()> {
        match self.entries.get(path) {
            Some(Entry::Directory) => Ok(()),
            _ => Err(io::ErrorKind::NotFound.into()),
        }
    }

    fn iter_subtree<'a>(
        &'a self,
        prefix: &'a Path,
    ) -> impl Iterator<Item = (&'a PathBuf, &'a Entry)> {
        (self.entries.range(prefix.to_owned()..))
            .take_while(move |(path, _)| path.starts_with(prefix))
    }

    /// Returns the file `prefix`, or the files at any depth below it.
    pub fn list_files(&self, prefix: &Path) -> Vec<(PathBuf, InodeNumber)> {
        self.iter_subtree(prefix)
            .filter_map(|(path, entry)| Some((path.clone(), get_inode_number(entry)?)))
            .collect()
    }

    pub fn list_directory(&self, directory: &Path) -> io::Result<Vec<String>> {
        self.check_directory(directory)?;
        let names = (self.iter_subtree(directory))
            .filter(|(path, _)| path.parent() == Some(directory))
            .filter_map(|(path, _)| Some(path.file_name()?.to_string_lossy().into_owned()));
        Ok(names.collect())
    }

    /// Returns the inodes that have a name, or can have one after a power loss.
    pub fn list_linked_inodes(&self) -> BTreeSet<InodeNumber> {
        let unsynced = self
            .unsynced_changes
            .iter()
            .flatten()
            .flat_map(|(_, entry)| entry);
        (self.durable_entries.values().chain(unsynced))
            .filter_map(get_inode_number)
            .collect()
    }

    pub fn create_entry(&mut self, path: &Path, entry: Entry) -> io::Result<()> {
        if self.entries.contains_key(path) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        self.check_directory(path.parent().unwrap_or(path))?;
        self.add_change(vec![(path.to_owned(), Some(entry))]);
        Ok(())
    }

    /// Removes the name `from` of a file, and gives the file the name `to`, if any.
    pub fn move_file(&mut self, from: &Path, to: Option<&Path>) -> io::Result<()> {
        let entry = Entry::File(self.find_file(from)?);
        let mut change = vec![(from.to_owned(), None)];
        change.extend(to.map(|to| (to.to_owned(), Some(entry))));
        self.add_change(change);
        Ok(())
    }

    fn add_change(&mut self, change: Change) {
        apply_change(&mut self.entries, &change);
        self.unsynced_changes.push(change);
    }

    /// Returns the inodes that have lost their name permanently.
    pub fn sync_changes(&mut self, directory: &Path) -> Vec<InodeNumber> {
        let mut unlinked = Vec::new();
        let is_in_directory = |change: &mut Change| change[0].0.parent() == Some(directory);
        for change in self.unsynced_changes.extract_if(.., is_in_directory) {
            let replaced = change
                .last()
                .and_then(|(path, _)| self.durable_entries.get(path));
            unlinked.extend(replaced.and_then(get_inode_number));
            apply_change(&mut self.durable_entries, &change);
        }
        unlinked
    }

    pub fn sync_all_changes(&mut self) {
        self.unsynced_changes.clear();
        self.durable_entries.clone_from(&self.entries);
    }

    /// Keeps a random subset of the unsynced changes. A lost directory loses its subtree.
    pub fn lose_unsynced_changes(&mut self, random: &mut SmallRng) {
        for change in self.unsynced_changes.drain(..).filter(|_| random.random()) {
            apply_change(&mut self.durable_entries, &change);
        }
        self.entries.clear();
        for (path, entry) in &self.durable_entries {
            if path
                .parent()
                .is_none_or(|parent| self.entries.contains_key(parent))
            {
                self.entries.insert(path.clone(), *entry);
            }
        }
        self.durable_entries.clone_from(&self.entries);
    }
}
