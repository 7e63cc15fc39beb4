//! Moves history to the cold store, verifies it there, and adopts it after the loss of a disk.

use super::summary::Summary;
use super::{History, HistoryItem, read_catalogs};
use crate::checksum::encode_checked;
use crate::file_system::OpenMode;
use crate::index::gap::Gap;
use crate::index::manifest::Manifest;
use crate::index::page_writer::PageWriter;
use crate::index::paged_file::{HISTORY_SUFFIX, TABLE_SUFFIX, format_file_name};
use crate::index::table::select_random_page;
use crate::index::{DiskIndex, KeyListSource};
use crate::{ColdStore, Result};

const SUMMARY_NAME: &str = "v2-history.summary";
const MAX_SUMMARY_BYTES: usize = 4 << 20;
/// One step in this many verifies a stripe of up to 8 MiB.
const SCRUB_STEP_INTERVAL: u64 = 4;
/// After a loss, a step reads a page of up to this many objects.
const MAX_PROBE_COUNT: usize = 64;

/// Returns the lowest `retain_until_ms` that an entry outside history can have.
fn get_complete_below_ms(manifest: &Manifest) -> u64 {
    let live = manifest
        .tree
        .iter_tables()
        .map(|table| table.descriptor.retention.get_bounds());
    (live.chain(manifest.gaps.iter().map(|gap| gap.retention)))
        .fold(manifest.tip.next_start_ms, |lowest_ms, retention| {
            lowest_ms.min(retention.first)
        })
}

impl DiskIndex {
    /// Does the background work that can wait for the cold store: adoption, uploads and scrubbing.
    pub fn run_history_step(&self, source: &dyn KeyListSource) -> Result<()> {
        let mut state = self.uploads.lock();
        if let Some(store) = &self.context.cold_store {
            let summary = match &mut state.summary {
                Some(summary) => summary,
                unread => {
                    let bytes = store.read_confirmed(SUMMARY_NAME, 0, MAX_SUMMARY_BYTES)?;
                    unread.insert(Summary::decode(&bytes).unwrap_or_default())
                }
            };
            // An unreadable block must not stop the uploads.
            let adoption_result = self.adopt_history(summary, source);
            self.upload_history(store, summary)?;
            self.replace_damaged_object(store)?;
            if adoption_result? {
                state.unchecked_tables = None;
            }
        }
        state.step_count += 1;
        if state.step_count.is_multiple_of(SCRUB_STEP_INTERVAL) {
            let lost_count = self.get_manifest().history.lost_ids.len();
            self.scrub_history()?;
            let history = &self.get_manifest().history;
            // A store rarely loses only one object.
            if history.lost_ids.len() > lost_count && state.unprobed_items.is_empty() {
                state.unprobed_items = history.items.clone();
            }
        }
        self.probe_items(&mut state.unprobed_items)
    }

    /// Reads the first page of some of `items`, and replaces each catalog by the items that it lists.
    fn probe_items(&self, items: &mut Vec<HistoryItem>) -> Result<()> {
        for _ in 0..MAX_PROBE_COUNT {
            let Some(item) = items.pop() else { break };
            if (self.get_manifest().history.lost_ids).contains(&item.descriptor.layout.id) {
                continue;
            }
            let listed = self.read_history_items(&[&item], |tables| match item.level {
                0 => (tables[0].file.scan_pages(0..1, |_, _| Ok(()))).map(|()| Vec::new()),
                _ => read_catalogs(tables),
            })?;
            items.extend(listed.into_iter().flatten());
        }
        Ok(())
    }

    /// Takes the history that skipped slots lack from `summary`, as far as that is complete.
    /// Until `source` shows that `summary` is of this chain, the gaps stay and are filled from blocks.
    /// Returns whether it has taken any.
    fn adopt_history(&self, summary: &Summary, source: &dyn KeyListSource) -> Result<bool> {
        // The gap of a lost file starts later, and `summary` may list that very file.
        let is_covered = |manifest: &Manifest, gap: &Gap| {
            gap.retention.first == 0
                && (1..=manifest.tip.next_start_ms).contains(&summary.complete_below_ms)
                && (manifest.history.lost_ids.iter())
                    .all(|id| summary.history.lost_ids.contains(id))
        };
        let manifest = self.get_manifest();
        if !manifest.gaps.iter().any(|gap| is_covered(&manifest, gap))
            || !summary.is_in_chain(&manifest, source)?
        {
            return Ok(false);
        }
        self.lock_maintenance().change_manifest(|manifest| {
            let (covered, others): (Vec<Gap>, _) = manifest
                .gaps
                .iter()
                .partition(|gap| is_covered(manifest, gap));
            manifest.gaps = others;
            manifest.add_gaps(covered.into_iter().filter_map(|gap| {
                let [_, retention] = gap.retention.split_at(summary.complete_below_ms);
                Some(Gap {
                    retention: retention?,
                    ..gap
                })
            }));
            manifest.add_gaps(summary.build_gap_of_lost_files(manifest));
            let History { items, lost_ids } = &mut manifest.history;
            items.extend_from_slice(&summary.history.items);
            items.sort_by_key(|item| item.descriptor.layout.id);
            items.dedup_by_key(|item| item.descriptor.layout.id);
            lost_ids.extend(&summary.history.lost_ids);
            lost_ids.sort_unstable();
            lost_ids.dedup();
        });
        let complete_below_ms = summary.complete_below_ms;
        tracing::info!(
            complete_below_ms,
            "adopted the transfer history in the cold store"
        );
        Ok(true)
    }

    /// Moves the local history files to `store`, and then updates `summary` there.
    fn upload_history(&self, store: &ColdStore, summary: &mut Summary) -> Result<()> {
        let directory = &self.context.directory;
        let next_summary = {
            let mut maintenance = self.lock_maintenance();
            maintenance.save_manifest()?;
            let manifest = self.get_manifest();
            Summary {
                complete_below_ms: get_complete_below_ms(&manifest),
                history: manifest.history.clone(),
                link: Some(manifest.tip.link),
            }
        };
        for name in directory.list_files()? {
            if name.ends_with(HISTORY_SUFFIX) {
                store.upload_file(&name, &directory.open_file(&name, OpenMode::Read)?)?;
                directory.remove_file(&name)?;
            }
        }
        let has_changed = summary.link.is_none()
            || encode_checked(&next_summary.history) != encode_checked(&summary.history);
        if has_changed && next_summary.complete_below_ms >= summary.complete_below_ms {
            let file = directory.create_file(SUMMARY_NAME)?;
            file.write_at(0, &next_summary.encode())?;
            store.upload_file(SUMMARY_NAME, &file)?;
            directory.remove_file(SUMMARY_NAME)?;
            *summary = next_summary;
        }
        Ok(())
    }

    /// Uploads a repaired copy of the last object in which a read found damage.
    fn replace_damaged_object(&self, store: &ColdStore) -> Result<()> {
        let Some(item) = self.state.lock().damaged_object.take() else {
            return Ok(());
        };
        let (directory, layout) = (&self.context.directory, item.descriptor.layout);
        self.read_history_items(&[&item], |tables| {
            let copy_id = directory.generate_salt();
            let mut writer = PageWriter::create(&self.context, copy_id, layout)?;
            (tables[0].file).scan_pages(0..layout.page_count, |_, payload| {
                writer.append_page(payload)
            })?;
            let _unlisted = writer.finish_file()?;
            let copy =
                directory.open_file(&format_file_name(copy_id, TABLE_SUFFIX), OpenMode::Read)?;
            store.upload_file(&format_file_name(layout.id, HISTORY_SUFFIX), &copy)
        })
        .map(drop)
    }

    /// Verifies a random stripe of a table, and the catalogs above it.
    fn scrub_history(&self) -> Result<()> {
        let Some((item, page_number)) = self.select_random_table_page()? else {
            return Ok(());
        };
        (self.read_history_items(&[&item], |tables| tables[0].file.scrub_stripe(page_number)))
            .map(drop)
    }

    /// Descends through the catalogs to a table, and selects one of its pages.
    pub(super) fn select_random_table_page(&self) -> Result<Option<(HistoryItem, u64)>> {
        let History {
            mut items,
            lost_ids,
        } = self.get_manifest().history.clone();
        loop {
            let intact_items = items
                .iter()
                .filter(|item| !lost_ids.contains(&item.descriptor.layout.id));
            let Some((item, page_number)) = select_random_page(&self.context, intact_items) else {
                return Ok(None);
            };
            if item.level == 0 {
                return Ok(Some((item.clone(), page_number)));
            }
            items = (self.read_history_items(&[item], read_catalogs)?).unwrap_or_default();
        }
    }
}
