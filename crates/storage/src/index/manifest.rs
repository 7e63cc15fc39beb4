//! The list of the index's files, and its two copies on disk.

use std::collections::BTreeMap;
use std::convert::Infallible;

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{Hash, Slot};

use super::IndexTip;
use super::buffer::{EntryBuffer, LatestIdTimes, MemberIdTimes};
use super::entry::{HashKey, PERMANENT_MS};
use super::flushed::FlushedMemtables;
use super::gap::Gap;
use super::history_list::History;
use super::interval::Interval;
use super::paged_file::{HISTORY_SUFFIX, TABLE_SUFFIX, format_file_name};
use super::post_dated_record::{InheritedTimes, PostDatedRecord};
use super::table::{Descriptor, Table};
use super::table_writer::NewTable;
use super::trailer::{
    append_version_5_trailer, decode_version_5_trailer, decode_with_trailer, encode_with_trailer,
};
use super::tree::Tree;
use super::upgrade::{VERSION_1_PREFIX, has_unchecked_history};
use crate::Result;
use crate::file_system::{Directory, OpenMode};

/// More gaps of one class are replaced by one that includes them.
const MAX_GAP_COUNT: usize = 8;
const COPY_NAMES: [&str; 2] = ["v2-0.manifest", "v2-1.manifest"];

/// Every update through `tip` is in `tree`, in a file of `history` that is not marked as lost, or in
/// one of `gaps`, unless an earlier and a later update of the same transfer are.
/// `tests/index/coverage.rs` checks that.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Manifest<T = Table> {
    pub network_id: Hash,
    pub sequence: u64,
    pub hash_key: HashKey,
    pub tip: IndexTip,
    pub future_ids: LatestIdTimes,
    /// It covers the tables of `tree`, apart from `future_ids`. `None` until the index is open.
    #[borsh(skip)]
    pub member_times: Option<MemberIdTimes>,
    #[borsh(skip)]
    pub flushed: FlushedMemtables,
    /// It is stored in the trailer of version 5.
    #[borsh(skip)]
    pub post_dated: PostDatedRecord,
    pub tree: Tree<T>,
    pub history: History,
    pub gaps: Vec<Gap>,
    /// An earlier release wrote it, and may have broken that invariant. Such a manifest is never saved.
    #[borsh(skip)]
    pub is_unchecked: bool,
}

impl<T: AsRef<Descriptor>> Manifest<T> {
    /// `tip` is that of slot 0.
    pub fn new(hash_key: HashKey, tip: IndexTip) -> Self {
        Self {
            network_id: tip.link.chain_hash,
            sequence: 0,
            hash_key,
            tip,
            future_ids: LatestIdTimes::default(),
            member_times: None,
            flushed: FlushedMemtables::default(),
            post_dated: PostDatedRecord::default(),
            tree: Tree::default(),
            history: History::default(),
            gaps: Vec::new(),
            is_unchecked: false,
        }
    }

    /// Returns `None` if it has slots of another network. A prefill precedes the genesis.
    pub fn bind_to_network(self, genesis_tip: IndexTip) -> Option<Self> {
        let network_id = genesis_tip.link.chain_hash;
        match self.tip.link.slot {
            Slot(0) => Some(Self {
                network_id,
                tip: genesis_tip,
                ..self
            }),
            _ => (self.network_id == network_id).then_some(self),
        }
    }

    /// Returns the record of post-dated ids for a manifest that an earlier release has written.
    fn inherit_post_dated(&self) -> PostDatedRecord {
        let mut record = PostDatedRecord::default();
        (Interval::new(1, self.tip.link.slot.0).iter()).for_each(|slots| record.skip_slots(*slots));
        let has_skipped_slots = !self.gaps.is_empty()
            || (self.history.items.iter()).any(|item| item.hash_key != self.hash_key);
        record.inherited = (!has_skipped_slots).then(|| InheritedTimes {
            times: self.future_ids.clone(),
            unknown_through_ms: self.tip.link.window_start_ms,
        });
        record
    }

    pub fn convert_tables<U, E>(
        &self,
        convert: impl FnMut(&T) -> Result<U, E>,
    ) -> Result<Manifest<U>, E> {
        Ok(Manifest {
            network_id: self.network_id,
            sequence: self.sequence,
            hash_key: self.hash_key,
            tip: self.tip,
            future_ids: self.future_ids.clone(),
            member_times: None,
            flushed: FlushedMemtables::default(),
            post_dated: self.post_dated.clone(),
            tree: self.tree.convert_tables(convert)?,
            history: self.history.clone(),
            gaps: self.gaps.clone(),
            is_unchecked: false,
        })
    }
}

impl Manifest {
    /// Returns whether execution needs the entries of `gap`. Otherwise only history does.
    pub fn is_live_gap(&self, gap: &Gap) -> bool {
        gap.retention.last >= self.tip.next_start_ms
    }

    pub fn has_live_gap(&self) -> bool {
        self.gaps.iter().any(|gap| self.is_live_gap(gap))
    }

    /// Returns a `retain_until_ms` below which no live gap lacks an entry.
    pub fn get_live_from_ms(&self) -> u64 {
        let live_gaps = self.gaps.iter().filter(|gap| self.is_live_gap(gap));
        live_gaps.fold(self.tip.next_start_ms, |lowest_ms, gap| {
            lowest_ms.min(gap.retention.first)
        })
    }

    /// Advances to `tip` without the key lists in between.
    pub fn skip_to(&mut self, tip: IndexTip) {
        let slots = Interval::new(self.tip.link.slot.0 + 1, tip.link.slot.0);
        self.tip = tip;
        (slots.iter()).for_each(|slots| self.post_dated.skip_slots(*slots));
        self.add_gaps(slots.map(|slots| Gap {
            slots,
            positions: Interval::FULL,
            retention: Interval::FULL,
        }));
    }

    /// Returns to `genesis_tip`, and removes the history and the tables that have updates of a slot.
    pub fn discard_slots(&mut self, genesis_tip: IndexTip) -> Vec<Table> {
        (self.tip, self.history) = (genesis_tip, Default::default());
        self.post_dated = PostDatedRecord::default();
        self.flushed = FlushedMemtables::default();
        self.discard_tables(|table| table.descriptor.bounds.slots.last > 0)
    }

    /// Replaces live tables by gaps, and returns them.
    pub fn discard_tables(&mut self, is_discarded: impl Fn(&Table) -> bool) -> Vec<Table> {
        let tables = self.tree.remove_tables(is_discarded);
        self.add_gaps(
            tables
                .iter()
                .map(|table| Gap::from_descriptor(&table.descriptor)),
        );
        tables
    }

    /// Adds `new_gaps`. Afterwards each gap lies within the chain, and has one source.
    pub fn add_gaps(&mut self, new_gaps: impl IntoIterator<Item = Gap>) {
        let chain_slots = Interval::new(1, self.tip.link.slot.0);
        let mut classes = BTreeMap::<_, Vec<Gap>>::new();
        for gap in std::mem::take(&mut self.gaps).into_iter().chain(new_gaps) {
            let Some(slots) = chain_slots.and_then(|slots| slots.intersect(gap.slots)) else {
                continue;
            };
            for part in (Gap { slots, ..gap }).split_by_source(&self.tip) {
                let is_permanent = part.retention.first >= PERMANENT_MS;
                let class = (
                    self.is_live_gap(&part),
                    is_permanent,
                    part.is_logged(&self.tip),
                );
                classes.entry(class).or_default().push(part);
            }
        }
        for mut class in classes.into_values() {
            class.sort_unstable();
            class.dedup();
            match class.len() > MAX_GAP_COUNT {
                true => self.gaps.extend(class.into_iter().reduce(Gap::get_hull)),
                false => self.gaps.extend(class),
            }
        }
    }

    /// Adds the result of [`EntryBuffer::write_table`].
    pub fn add_table(&mut self, buffer: &EntryBuffer, table: Option<NewTable>) {
        self.future_ids.add_all(&buffer.future_ids);
        (self.member_times.iter_mut()).for_each(|times| times.add_all(&buffer.member_times));
        self.post_dated.times.add_all(&buffer.post_dated_ids);
        self.tree.root.extend(table.map(NewTable::keep_table));
    }
}

/// Returns the latest valid copy, and the index of the other one.
pub(super) fn read_manifest_copies(
    directory: &Directory,
) -> Result<(Option<Manifest<Descriptor>>, usize)> {
    let (mut copies, _) = directory.read_copies(COPY_NAMES, |_, bytes| {
        let mut copy = decode_with_trailer::<Manifest<Descriptor>, _>(bytes)?;
        copy.body.post_dated =
            decode_version_5_trailer(bytes).unwrap_or_else(|| copy.body.inherit_post_dated());
        Some(copy)
    })?;
    // Beside a copy of a later version, the other is damaged or belongs to an incomplete save.
    let ranks = (copies.each_ref())
        .map(|copy| (copy.as_ref()).map(|copy| (copy.version, copy.body.sequence)));
    let weaker_index = usize::from(ranks[1] < ranks[0]);
    let manifest = (copies[1 - weaker_index].take()).map(|copy| Manifest {
        is_unchecked: has_unchecked_history(&copy, !copy.body.history.lost_ids.is_empty()),
        ..copy.body
    });
    Ok((manifest, weaker_index))
}

pub(super) struct ManifestFiles {
    directory: Directory,
    /// The copy that may be stale or damaged. It is overwritten first.
    weaker_index: usize,
    saved_sequence: Option<u64>,
    /// Table files that left the tree, or never joined it. The saved manifest may still list them.
    pub retired_names: Vec<String>,
}

impl ManifestFiles {
    /// Also returns the latest valid copy.
    pub fn open(directory: &Directory) -> Result<(Self, Option<Manifest<Descriptor>>)> {
        let (manifest, weaker_index) = read_manifest_copies(directory)?;
        let mut retired_names = directory.list_files()?;
        retired_names
            .retain(|name| name.ends_with(TABLE_SUFFIX) || name.starts_with(VERSION_1_PREFIX));
        for table in manifest
            .iter()
            .flat_map(|manifest| manifest.tree.iter_tables())
        {
            let live_name = format_file_name(table.layout.id, TABLE_SUFFIX);
            retired_names.retain(|name| *name != live_name);
        }
        let files = Self {
            directory: directory.clone(),
            weaker_index,
            saved_sequence: None,
            retired_names,
        };
        Ok((files, manifest))
    }

    pub fn retire_file(&mut self, descriptor: &Descriptor) {
        (self.retired_names).push(format_file_name(descriptor.layout.id, TABLE_SUFFIX));
    }

    /// Removes the local history files after the next save, which must not list them.
    pub fn retire_history_files(&mut self) -> Result<()> {
        let names = self.directory.list_files()?.into_iter();
        (self.retired_names).extend(names.filter(|name| name.ends_with(HISTORY_SUFFIX)));
        Ok(())
    }

    /// Makes `manifest` durable. Then renames the retired files that it lists as history, and removes
    /// the others. Returns the bytes written.
    pub fn save_manifest(&mut self, manifest: &Manifest) -> Result<u64> {
        let mut written_bytes = 0;
        if self.saved_sequence != Some(manifest.sequence) {
            let Ok(stored) =
                manifest.convert_tables(|table| Ok::<_, Infallible>(table.descriptor.clone()));
            let mut bytes = encode_with_trailer(&stored, &None::<()>);
            append_version_5_trailer(&mut bytes, &stored.post_dated);
            for _ in COPY_NAMES {
                let file = self
                    .directory
                    .create_file_with_directory(COPY_NAMES[self.weaker_index])?;
                // Covers the entries of the new tables, and that of this copy.
                self.directory.sync_entries()?;
                file.write_at(0, &bytes)?;
                file.sync_data()?;
                self.weaker_index = 1 - self.weaker_index;
                written_bytes += bytes.len() as u64;
            }
            self.saved_sequence = Some(manifest.sequence);
        }
        while let Some(name) = self.retired_names.last() {
            let mut history_ids = manifest
                .history
                .items
                .iter()
                .map(|item| item.descriptor.layout.id);
            match history_ids.find(|id| format_file_name(*id, TABLE_SUFFIX) == *name) {
                Some(id) if self.directory.find_file(name, OpenMode::Read)?.is_some() => {
                    (self.directory).rename_file(name, &format_file_name(id, HISTORY_SUFFIX))?
                }
                _ => self.directory.remove_file(name)?,
            }
            self.retired_names.pop();
        }
        Ok(written_bytes)
    }
}
