//! Runs large work where it delays no other request.

use rayon::prelude::*;

/// More transactions than this take over a millisecond.
pub(crate) const MAX_INLINE_ITEM_COUNT: usize = 16;

/// Runs `work` where it delays no other request if `is_large`.
pub(crate) fn run_work<T>(is_large: bool, work: impl FnOnce() -> T) -> T {
    match is_large {
        true => tokio::task::block_in_place(work),
        false => work(),
    }
}

/// Maps `items` in order, on all cores if they are many.
pub(crate) fn map_items<T: Send, R: Send>(
    items: Vec<T>,
    map_item: impl Fn(T) -> R + Send + Sync,
) -> Vec<R> {
    match items.len() > MAX_INLINE_ITEM_COUNT {
        true => run_work(true, || items.into_par_iter().map(map_item).collect()),
        false => items.into_iter().map(map_item).collect(),
    }
}
