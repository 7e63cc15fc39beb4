//! The search of callers that continue without an answer after a timeout
//! (`journal/bugs/kb350-hung-validator-defeats-the-search.md`).

use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::MAX_KEYS_PER_LOOKUP;
use delmora_types::{Transfer, TransferKey};
use futures_util::FutureExt;
use futures_util::future::join_all;
use tokio::sync::mpsc::unbounded_channel;
use tokio::time::{Instant, sleep};

use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::id_check::visit_windows;
use crate::lookup::{LookupContext, request_lookups, request_results};
use crate::pool::Pool;
use crate::unused_ids::IdWindows;
use crate::{Error, Finality, LookupKey};

/// A search that takes longer may be waiting for a hung validator.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// Hedged requests grow only while they are fast, so that they leave slow disks to the main search.
const FIRST_KEY_COUNT: usize = 32;
const GROWTH_FACTOR: usize = 4;
const MAX_FAST_REQUEST_DURATION: Duration = Duration::from_secs(1);

/// Calls `visit` for each use in the windows of `ids` as soon as its receipt is verified, so a
/// cancellation loses none. After `HEDGE_DELAY`, it also asks each endpoint independently of the others.
pub(crate) async fn find_uses(
    pool: &Arc<Pool>,
    ids: Vec<(usize, IdWindows)>,
    mut visit: impl FnMut(TransferKey, (Transfer, Box<Finality>)),
) -> Result<(), Error> {
    let (sender, mut receiver) = unbounded_channel();
    let context = LookupContext::for_probes(Some(sender));
    let probes = Vec::from_iter(ids.iter().flat_map(|(_, id)| id.iter_probes()));
    let ask_endpoint = |endpoint| search_endpoint(pool, endpoint, &probes, &context);
    let mut hedges = join_all((0..pool.connections.len()).map(ask_endpoint)).fuse();
    let search = visit_windows(pool, ids, Duration::ZERO, &context, |_, _, _| {});
    let (mut search, mut visited) = (pin!(search), HashSet::new());
    let mut visit_once = |(key, id_use): (_, (_, Box<Finality>))| {
        if visited.insert((key, id_use.1.slot)) {
            visit(key, id_use);
        }
    };
    loop {
        tokio::select! {
            _ = &mut hedges => {}
            Some(found) = receiver.recv() => visit_once(found),
            result = &mut search => {
                std::iter::from_fn(|| receiver.try_recv().ok()).for_each(visit_once);
                return result;
            }
        }
    }
}

/// Requests the statuses of `probes`, for which no other validator works, and the receipts of the stated uses.
async fn search_endpoint(
    pool: &Pool,
    endpoint: EndpointIndex,
    mut probes: &[LookupKey],
    context: &LookupContext,
) {
    let mut key_count = FIRST_KEY_COUNT;
    sleep(HEDGE_DELAY).await;
    while !probes.is_empty() {
        let (keys, remaining_probes) = probes.split_at(key_count.min(probes.len()));
        let started_at = Instant::now();
        let request_uses = async {
            let results = request_results(pool, endpoint, keys, false).await?;
            let is_fast = started_at.elapsed() <= MAX_FAST_REQUEST_DURATION;
            let used_keys = Vec::from_iter(
                (keys.iter().zip(results)).filter_map(|(key, result)| result.slot.map(|_| *key)),
            );
            if !used_keys.is_empty() {
                request_lookups(pool, endpoint, &used_keys, context).await?;
            }
            Ok::<_, RequestError>(is_fast)
        };
        let result = request_uses.await;
        key_count = match result {
            Ok(true) => (key_count * GROWTH_FACTOR).min(MAX_KEYS_PER_LOOKUP),
            _ => keys.len().div_ceil(GROWTH_FACTOR),
        };
        match result {
            Ok(_) => probes = remaining_probes,
            Err(_) => sleep(HEDGE_DELAY).await,
        }
    }
}
