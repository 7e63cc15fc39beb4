//! Joins a resend to the work that continues after its first request was answered with `PDNG`.
//!
//! So a payment is submitted once, however often a hub resends it. Otherwise the copies would lengthen the queue
//! that delays them, until no request gets a final status in time.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use delmora_iso20022::{Message, Settlement, Status};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::claims::Id;
use super::recent::RecentMap;

/// The settlements of one generation. It exceeds the transactions that can be open, and takes 9 MB.
const MAX_SETTLEMENT_COUNT: usize = 50_000;

/// The latest status of each transaction of a message.
pub(super) type Statuses = Arc<Mutex<Vec<Option<Status>>>>;

/// The id of a valid transaction, and a keyed hash of its text.
pub(super) type ResendKey = (Id, u64);

/// A transaction of an earlier request.
#[derive(Clone)]
pub(super) enum EarlierPayment {
    Settled(Settlement),
    Open {
        statuses: Statuses,
        index: usize,
        /// It closes when the work on its message ends.
        completion: watch::Receiver<()>,
    },
}

#[derive(Default)]
struct PaymentTable {
    /// The reservations of their messages bound them.
    open: HashMap<ResendKey, EarlierPayment>,
    settled: RecentMap<ResendKey, Settlement, MAX_SETTLEMENT_COUNT>,
}

/// The payments of a gateway that have outlasted their requests.
#[derive(Default)]
pub(crate) struct DetachedPayments {
    hasher: RandomState,
    table: Arc<Mutex<PaymentTable>>,
}

/// Dropping it ends the work on a message.
pub(super) struct Registration {
    table: Arc<Mutex<PaymentTable>>,
    statuses: Statuses,
    keys: Vec<(usize, ResendKey)>,
    _completion: watch::Sender<()>,
}

impl EarlierPayment {
    pub fn get_status(&self) -> Option<Status> {
        match self {
            Self::Settled(settlement) => Some(Status::Settled(settlement.clone())),
            Self::Open {
                statuses, index, ..
            } => statuses.lock()[*index].clone(),
        }
    }

    pub async fn wait_for_status(&mut self) {
        if let None | Some(Status::Pending(_)) = self.get_status()
            && let Self::Open { completion, .. } = self
        {
            _ = completion.changed().await;
        }
    }
}

impl DetachedPayments {
    /// Returns the key of transaction `index`, which a resend in any message has too, unless it is respelled.
    pub(super) fn compute_key(&self, message: &Message, index: usize, id: Id) -> ResendKey {
        (id, self.hasher.hash_one(message.get_text_key(index)))
    }

    pub(super) fn find_payment(&self, key: &ResendKey) -> Option<EarlierPayment> {
        let table = self.table.lock();
        (table
            .settled
            .get_value(key)
            .cloned()
            .map(EarlierPayment::Settled))
        .or_else(|| table.open.get(key).cloned())
    }

    /// Lists the transactions with `keys`, each with its index in `statuses`, until the result is dropped.
    pub(super) fn register_message(
        &self,
        statuses: Statuses,
        mut keys: Vec<(usize, ResendKey)>,
    ) -> Registration {
        let ((sender, completion), mut table) = (watch::channel(()), self.table.lock());
        keys.retain(|(index, key)| {
            let is_first = !table.open.contains_key(key);
            table
                .open
                .entry(*key)
                .or_insert_with(|| EarlierPayment::Open {
                    statuses: statuses.clone(),
                    index: *index,
                    completion: completion.clone(),
                });
            is_first
        });
        Registration {
            table: self.table.clone(),
            statuses,
            keys,
            _completion: sender,
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut table = self.table.lock();
        let statuses = self.statuses.lock();
        for (index, key) in &self.keys {
            table.open.remove(key);
            if let Some(Status::Settled(settlement)) = &statuses[*index] {
                table.settled.insert_value(*key, settlement.clone());
            }
        }
    }
}
