//! The stores of the data path.

use super::{Arrivals, BlockStore, Pool};
use crate::Setup;
use crate::recovery::Fetcher;

/// The batches and blocks that a replica holds, and the requests for those that it lacks.
pub(crate) struct DataStore {
    pub pool: Pool,
    pub arrivals: Arrivals,
    pub blocks: BlockStore,
    pub fetcher: Fetcher,
}

impl DataStore {
    pub fn new(setup: &Setup) -> Self {
        Self {
            pool: Pool::default(),
            arrivals: Arrivals::default(),
            blocks: BlockStore::default(),
            fetcher: Fetcher::new(setup.nonce),
        }
    }
}
