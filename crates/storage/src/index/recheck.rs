//! Loads the dead entries again that an earlier release may have lost without a gap
//! (`journal/index-recheck.md`).
//!
//! Release 0.2.0 (version 2) could close a gap without the entries that had expired since the last
//! flush. Releases 0.3.0 and 0.3.1 (version 3) could adopt the mark of a lost history file without
//! its gap. Their files do not show whether they have. Such an entry was dead when that release stopped.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

use super::gap::Gap;
use super::interval::Interval;
use super::manifest::Manifest;
use super::table::Descriptor;
use super::trailer::Versioned;
use super::{DiskIndex, IndexTip};

/// Before a submission, clients search this many windows of history.
const RECENT_WINDOW_COUNT: u64 = 3;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Recheck {
    /// The `retain_until_ms` of the entries that may be missing.
    retention: Interval,
    /// Gaps cover what is not loaded yet. They are added once `retention` is dead at the manifest's
    /// tip, because execution would wait for a live gap.
    has_gaps: bool,
}

impl Recheck {
    /// Returns the recheck that `stored` needs, before [`DiskIndex::limit_recheck`].
    pub fn from_stored_manifest(
        stored: &Versioned<Manifest<Descriptor>, Option<Self>>,
    ) -> Option<Self> {
        let (history, recheck) = (&stored.body.history, stored.trailer.flatten());
        let suspect_retention = match stored.version {
            2 => Some(Interval::FULL),
            3 => history.find_retention_of_files(&history.lost_ids),
            _ => None,
        };
        let add_unchecked_retention = |retention: Interval| Self {
            retention: (recheck.filter(|recheck| !recheck.has_gaps))
                .map_or(retention, |recheck| recheck.retention.get_hull(retention)),
            has_gaps: false,
        };
        suspect_retention.map(add_unchecked_retention).or(recheck)
    }
}

impl Manifest {
    /// Returns the `retain_until_ms` of the entries that may be missing although no gap states it.
    pub fn get_unchecked_retention(&self) -> Option<Interval> {
        let recheck = self.recheck.filter(|recheck| !recheck.has_gaps)?;
        Some(recheck.retention)
    }

    /// Returns whether a flush through `tip` lets [`Self::add_recheck_gaps`] add the gaps.
    pub fn is_recheck_due(&self, tip: &IndexTip) -> bool {
        (self.get_unchecked_retention()).is_some_and(|retention| retention.last < tip.next_start_ms)
    }

    /// The recent windows get a gap of their own, which closes without the older blocks.
    pub fn add_recheck_gaps(&mut self) {
        let is_due = self.is_recheck_due(&self.tip);
        let Some(recheck) = self.recheck.as_mut().filter(|_| is_due) else {
            return;
        };
        recheck.has_gaps = true;
        let retention = recheck.retention;
        let parts = retention.split_at(self.get_recent_from_ms());
        self.add_gaps(parts.into_iter().flatten().map(|retention| Gap {
            slots: Interval::FULL,
            positions: Interval::FULL,
            retention,
        }));
    }

    /// Returns whether the recheck leaves a search before a submission without an answer.
    pub fn is_rechecking_recent_history(&self) -> bool {
        let recent = Interval::starting_at(self.get_recent_from_ms());
        (self.recheck)
            .and_then(|recheck| recheck.retention.intersect(recent))
            .is_some_and(|retention| {
                self.get_unchecked_retention().is_some()
                    || (self.gaps.iter()).any(|gap| gap.retention.overlaps(retention))
            })
    }

    fn get_recent_from_ms(&self) -> u64 {
        (self.tip.next_start_ms).saturating_sub(RECENT_WINDOW_COUNT * self.tip.window_ms)
    }
}

impl DiskIndex {
    /// States that no entry outside `retention_ms` has expired before this start. An index that needs a
    /// recheck then limits it to that range, and confirms no absence in the rechecked time until it
    /// has loaded it again. Other indexes ignore it.
    pub fn limit_recheck(&self, retention_ms: RangeInclusive<u64>) {
        let Some(unchecked) = self.get_manifest().get_unchecked_retention() else {
            return;
        };
        let retention = Interval::new(*retention_ms.start(), *retention_ms.end())
            .and_then(|limit| limit.intersect(unchecked));
        if let Some(Interval { first, last }) = retention {
            tracing::warn!(
                first_ms = first,
                last_ms = last,
                "an earlier release may have lost id history; loading it again from the blocks, and confirming no absence in that time meanwhile"
            );
        }
        self.lock_maintenance().change_manifest(|manifest| {
            manifest.recheck = retention.map(|retention| Recheck {
                retention,
                has_gaps: false,
            })
        });
    }
}
