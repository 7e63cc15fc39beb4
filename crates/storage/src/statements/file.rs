//! The file of one period: a header, pages of members, their runs, and the rest of the chain state.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use delmora_types::{
    ChainLink, ChainSnapshot, ChainState, Genesis, Hash, MemberId, Sibling, Slot, SlotSummary,
    StatementHead, StatementTree,
};

use super::locations::SlotLocations;
use super::{Period, StatementIndex};
use crate::archive::{Extent, Source, Tier};
use crate::checksum::{decode_seeded, encode_seeded, measure_checked};
use crate::{OpenMode, Result, StorageError};

/// A power of two, so that the heads of a page are a subtree of `statements_root`.
const MEMBERS_PER_PAGE: usize = 128;
/// Holds the header of up to 17,000 members.
const FIRST_READ_BYTES: u64 = 8 << 10;
const MAX_CONFIRMED_FILE_COUNT: usize = 256;

/// Extents are relative to its end.
#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    /// Of each slot.
    timestamps_ms: Vec<u64>,
    pages: Vec<PageEntry>,
    /// The [`ChainSnapshot`] without its heads. The next period is rebuilt from it.
    snapshot: Extent,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct PageEntry {
    first_member: MemberId,
    root: Hash,
    page: Extent,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Page {
    heads: Vec<(MemberId, StatementHead)>,
    /// The concatenated runs of each of those members.
    runs: Vec<Extent>,
    /// The seed of the salts from protocol version 3 on, then with settlement each member's account hash.
    #[borsh(serialize_with = "write_trailing", deserialize_with = "read_trailing")]
    hashes: Vec<Hash>,
}

impl Page {
    fn build_tree(self) -> StatementTree {
        let mut hashes = self.hashes.into_iter();
        let salt_seed = hashes.next();
        StatementTree::with_accounts(self.heads, salt_seed, Arc::new(hashes.collect()))
    }
}

fn write_trailing<W: Write>(hashes: &[Hash], writer: &mut W) -> io::Result<()> {
    hashes.iter().try_for_each(|hash| hash.serialize(writer))
}

fn read_trailing<R: Read>(reader: &mut R) -> io::Result<Vec<Hash>> {
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes)?;
    (bytes.chunks(size_of::<Hash>()).map(borsh::from_slice)).collect()
}

pub(super) fn format_name(period: Period) -> String {
    format!("v1-{:012}.statements", period.first.0)
}

/// Returns the first slot of the file `name`.
pub(super) fn parse_name(name: &str) -> Option<Slot> {
    name.strip_prefix("v1-")?
        .strip_suffix(".statements")?
        .parse()
        .ok()
        .map(Slot)
}

fn encode_file(slots: &[Arc<SlotLocations>], state: &ChainState, seed: u64) -> Vec<u8> {
    let (mut snapshot, mut content) = (state.to_snapshot(), Vec::new());
    let statements = state.get_statements();
    let mut account_hashes = statements.get_account_hashes().chunks(MEMBERS_PER_PAGE);
    let mut next_indexes = vec![0; slots.len()];
    let append_page = |heads: &[(MemberId, StatementHead)]| {
        let append_runs = |(member, _): &(MemberId, StatementHead)| {
            let runs: Vec<_> = (slots.iter().zip(&mut next_indexes))
                .map(|(slot, index)| slot.get_next_run(*member, index))
                .collect();
            Extent::append_value(&mut content, &runs.concat())
        };
        let page = Page {
            heads: heads.to_vec(),
            runs: heads.iter().map(append_runs).collect(),
            hashes: (statements.get_salt_seed().into_iter())
                .chain(account_hashes.next().into_iter().flatten().copied())
                .collect(),
        };
        PageEntry {
            first_member: heads[0].0,
            page: Extent::append_value(&mut content, &page),
            root: page.build_tree().compute_root(),
        }
    };
    let header = Header {
        timestamps_ms: slots.iter().map(|slot| slot.timestamp_ms).collect(),
        pages: std::mem::take(&mut snapshot.heads)
            .chunks(MEMBERS_PER_PAGE)
            .map(append_page)
            .collect(),
        snapshot: Extent::append_value(&mut content, &snapshot),
    };
    content.splice(..0, encode_seeded(&header, seed));
    content
}

/// An open file or object. Damage is reported as [`StorageError::StatementsUnavailable`].
pub(super) struct PeriodFile {
    period: Period,
    source: Source,
    header: Header,
    header_bytes: u64,
}

fn require_intact<T>(period: Period, value: Option<T>) -> Result<T> {
    value.ok_or(StorageError::StatementsUnavailable { slot: period.first })
}

impl StatementIndex {
    /// Replaces the local file of `period`, which ends with `state`. Each task has its own `temporary_name`.
    pub(super) fn write_file(
        &self,
        period: Period,
        slots: &[Arc<SlotLocations>],
        state: &ChainState,
        temporary_name: &str,
    ) -> Result<()> {
        let name = format_name(period);
        let content = encode_file(slots, state, self.archive.reader.layout.compute_seed(&name));
        let file = self.directory.create_file_with_directory(temporary_name)?;
        file.write_at(0, &content)?;
        self.directory.rename_file(temporary_name, &name)
    }

    pub(super) fn open_file(&self, period: Period) -> Result<PeriodFile> {
        let (name, reader) = (format_name(period), &self.archive.reader);
        let seed = reader.layout.compute_seed(&name);
        let source = match self.directory.find_file(&name, OpenMode::Read)? {
            Some(file) => Source::Local(Arc::new(file)),
            None => {
                let store = reader
                    .cold_store
                    .clone()
                    .filter(|_| self.archive.get_tier(period.first) == Tier::Cold);
                Source::Cold(require_intact(period, store)?, name)
            }
        };
        let member_count = (self.state.lock().get_last_state().get_statements())
            .get_heads()
            .len();
        let file = PeriodFile::open(period, source, seed, member_count)?;
        require_intact(period, self.is_in_chain(&file)?.then_some(file))
    }

    /// Returns whether the archive confirms the heads in `file`. The checksums also hold for the
    /// file of a fork with the same genesis.
    fn is_in_chain(&self, file: &PeriodFile) -> Result<bool> {
        let key = (file.period, file.header.snapshot.checksum);
        if self.state.lock().confirmed_files.contains(&key) {
            return Ok(true);
        }
        let is_confirmed = match self.archive.find_summary(file.period.last)? {
            Some(summary) => file.has_heads_of(&summary)?,
            // Only the snapshot, which has every member's totals, has the chain hash.
            None => self.read_snapshot(file).map(|_| true)?,
        };
        if !is_confirmed {
            return Ok(false);
        }
        let confirmed_files = &mut self.state.lock().confirmed_files;
        confirmed_files.truncate(MAX_CONFIRMED_FILE_COUNT - 1);
        confirmed_files.push_front(key);
        Ok(true)
    }

    /// Returns the snapshot of `file`, without its heads, if the archive confirms its chain hash.
    fn read_snapshot(&self, file: &PeriodFile) -> Result<ChainSnapshot> {
        let snapshot: ChainSnapshot = file.read_value(file.header.snapshot)?;
        let link = require_intact(file.period, snapshot.find_last_link())?;
        let is_confirmed = self.archive.find_chain_hash(file.period.last)? == Some(link.chain_hash);
        require_intact(file.period, is_confirmed.then_some(snapshot))
    }

    /// Returns the state after the period of `file`.
    pub(super) fn read_state(&self, file: &PeriodFile, genesis: &Genesis) -> Result<ChainState> {
        let mut snapshot = self.read_snapshot(file)?;
        for entry in &file.header.pages {
            (snapshot.heads).extend(file.read_value::<Page>(entry.page)?.heads);
        }
        require_intact(
            file.period,
            ChainState::from_snapshot(genesis, snapshot).ok(),
        )
    }
}

impl PeriodFile {
    /// Reads the header, and does not check the chain. `member_count` is that of the chain's last state.
    pub fn open(period: Period, source: Source, seed: u64, member_count: usize) -> Result<Self> {
        let mut bytes = source.read_range(0, FIRST_READ_BYTES)?;
        let header_bytes = require_intact(period, measure_checked(&bytes))? as u64;
        // A damaged length must not cause a large allocation.
        if (FIRST_READ_BYTES..FIRST_READ_BYTES + member_count as u64).contains(&header_bytes) {
            bytes = source.read_range(0, header_bytes)?;
        }
        Ok(Self {
            period,
            source,
            header: require_intact(period, decode_seeded(&bytes, seed))?,
            header_bytes,
        })
    }

    /// Checks every checksum with one read, and returns the link of the state.
    pub fn check_contents(&self) -> Result<ChainLink> {
        let (start, snapshot) = (self.header_bytes, self.header.snapshot);
        let content = (self.source).read_range(start, start + snapshot.get_end_offset())?;
        let find_link = || {
            for entry in &self.header.pages {
                let page: Page = borsh::from_slice(&entry.page.select_bytes(0, &content)?).ok()?;
                for runs in page.runs {
                    runs.select_bytes(0, &content)?;
                }
            }
            let bytes = snapshot.select_bytes(0, &content)?;
            (borsh::from_slice::<ChainSnapshot>(&bytes).ok()?).find_last_link()
        };
        require_intact(self.period, find_link())
    }

    /// Returns whether the period's last slot, which has `summary`, commits to this file's heads.
    /// It reads one page.
    fn has_heads_of(&self, summary: &SlotSummary) -> Result<bool> {
        let member = self.header.pages[0].first_member;
        let (head, path) = require_intact(self.period, self.read_head(member)?)?;
        let root = (summary.get_commitment()).map(|commitment| commitment.summary.statements_root);
        Ok(root == Some(head.compute_root(member, &path))
            && self.get_timestamp_ms(self.period.last) == summary.header.timestamp_ms)
    }

    pub fn get_timestamp_ms(&self, slot: Slot) -> u64 {
        self.header.timestamps_ms[(slot.0 - self.period.first.0) as usize]
    }

    fn read_value<T: BorshDeserialize>(&self, extent: Extent) -> Result<T> {
        let start = self.header_bytes;
        let bytes = self
            .source
            .read_range(start + extent.offset, start + extent.get_end_offset())?;
        let bytes = extent.select_bytes(extent.offset, &bytes);
        require_intact(
            self.period,
            bytes.and_then(|bytes| borsh::from_slice(&bytes).ok()),
        )
    }

    /// Returns the only page that can hold `member`, and its index.
    fn read_page(&self, member: MemberId) -> Result<(Page, usize)> {
        let pages = &self.header.pages;
        let index = pages
            .partition_point(|entry| entry.first_member <= member)
            .saturating_sub(1);
        Ok((self.read_value(pages[index].page)?, index))
    }

    /// Returns `None` if `member` joined after this period.
    pub fn read_head(&self, member: MemberId) -> Result<Option<(StatementHead, Vec<Sibling>)>> {
        let (page, index) = self.read_page(member)?;
        let roots = self.header.pages.iter().map(|entry| entry.root).collect();
        let proof = page.build_tree().build_proof(member);
        Ok(proof.map(|(head, path)| {
            (
                head,
                [path, StatementTree::build_subtree_path(roots, index)].concat(),
            )
        }))
    }

    /// Returns `None` if `member` joined after this period.
    pub fn read_runs(&self, member: MemberId) -> Result<Option<Bytes>> {
        let (page, _) = self.read_page(member)?;
        match page.heads.binary_search_by_key(&member, |head| head.0) {
            Ok(index) if page.heads[index].1.last_slot < self.period.first => {
                Ok(Some(Bytes::new()))
            }
            Ok(index) => self.read_value(page.runs[index]).map(Some),
            Err(_) => Ok(None),
        }
    }
}
