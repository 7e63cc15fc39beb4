//! What a gateway knows about the [markers of settlement dates](crate::id_kinds).

use std::collections::HashMap;
use std::sync::Arc;

use jiff::civil::Date;
use parking_lot::RwLock;
use tokio::sync::OnceCell;

/// How the marker of a date compares with this gateway's `dated_ids_from`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Agreement {
    Equal,
    /// A future-dated transaction was cancelled under a permanent id before the date began. The date keeps
    /// permanent ids, so that a mistyped date neither blocks it nor is paid on it.
    KeptPermanent,
    Different,
}

/// What a gateway knows about the markers of settlement dates.
#[derive(Default)]
pub(crate) struct IdKinds {
    pub agreements: RwLock<HashMap<Date, Arc<OnceCell<Agreement>>>>,
    /// The last day whose own marker was over the quota.
    pub refused_date: RwLock<Option<Date>>,
}

impl IdKinds {
    pub fn get_agreement(&self, date: Date) -> Option<Agreement> {
        self.agreements.read().get(&date)?.get().copied()
    }

    pub fn get_cell(&self, date: Date) -> Arc<OnceCell<Agreement>> {
        self.agreements.write().entry(date).or_default().clone()
    }
}
