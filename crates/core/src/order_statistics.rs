//! Aggregates of one value a validator, which a minority cannot move.

/// Returns the highest of `values` after `skipped_count` others, or the default if there is none.
/// With `f` skipped, an honest validator's value is at least the result.
pub(crate) fn select_nth_highest<T: Copy + Default + Ord>(
    values: impl Iterator<Item = T>,
    skipped_count: usize,
) -> T {
    let mut values: Vec<_> = values.collect();
    let index = values.len().checked_sub(skipped_count + 1);
    index.map_or_else(T::default, |index| *values.select_nth_unstable(index).1)
}
