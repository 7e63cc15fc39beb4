//! Search in lists whose integer keys are usually consecutive.

/// Returns the index of the item with `key`. The keys of `items` must ascend strictly. It takes
/// constant time if no key is missing before `key`.
#[inline]
pub(crate) fn find_sorted_index<T>(
    items: &[T],
    key: u32,
    get_key: impl Fn(&T) -> u32,
) -> Option<usize> {
    let offset = key.checked_sub(get_key(items.first()?))? as usize;
    match items.get(offset) {
        Some(item) if get_key(item) == key => Some(offset),
        _ => items.binary_search_by_key(&key, get_key).ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_subset_of_keys_matches_binary_search() {
        for bitmap in 0..64 {
            let keys = Vec::from_iter((0..6).filter(|key| bitmap >> key & 1 == 1));
            for key in (0..7).chain([u32::MAX]) {
                let expected = keys.binary_search(&key).ok();
                assert_eq!(find_sorted_index(&keys, key, |key| *key), expected);
            }
        }
    }
}
