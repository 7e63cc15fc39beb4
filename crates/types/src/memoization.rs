//! Lets the validators of one simulation share the results of pure functions. Without the feature
//! `memoization`, every call computes its result.

use crate::Hash;

/// Returns `compute()`, which `key` and `input` must determine. A thread keeps the last result of each `key`.
#[cfg(feature = "memoization")]
pub(crate) fn memoize_result<I, R>(key: Hash, input: &I, compute: impl FnOnce() -> R) -> R
where
    I: Clone + Eq + 'static,
    R: Clone + 'static,
{
    use std::any::Any;
    use std::cell::RefCell;
    use std::collections::BTreeMap;

    const MAX_ENTRY_COUNT: usize = 1_024;
    thread_local!(static ENTRIES: RefCell<BTreeMap<Hash, Box<dyn Any>>> = RefCell::default());

    let cached = ENTRIES.with_borrow(|entries| {
        let (cached_input, result) = entries.get(&key)?.downcast_ref::<(I, R)>()?;
        (cached_input == input).then(|| result.clone())
    });
    cached.unwrap_or_else(|| {
        let result = compute();
        ENTRIES.with_borrow_mut(|entries| {
            if entries.len() == MAX_ENTRY_COUNT {
                entries.clear();
            }
            entries.insert(key, Box::new((input.clone(), result.clone())));
        });
        result
    })
}

#[cfg(not(feature = "memoization"))]
pub(crate) fn memoize_result<I, R>(_: Hash, _: &I, compute: impl FnOnce() -> R) -> R {
    compute()
}

#[cfg(all(test, feature = "memoization"))]
mod tests {
    use super::*;

    #[test]
    fn a_result_is_shared_only_for_an_equal_key_and_input() {
        let calls = [(1, 'a', 10), (1, 'a', 20), (1, 'b', 30), (2, 'b', 40)];
        let results =
            calls.map(|(key, input, result)| memoize_result(Hash([key; 32]), &input, || result));
        assert_eq!(results, [10, 10, 30, 40]);
    }
}
