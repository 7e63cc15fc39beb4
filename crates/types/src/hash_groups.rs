//! SHA-256 of many messages at once, with the library that is faster on this CPU
//! (`journal/replica-cost.md`).

use commonware_cryptography::{Hasher, Sha256};
use commonware_parallel::Sequential;

use crate::Hash;

/// The messages that are passed to a library together. Their descriptions stay on the stack.
const GROUP_SIZE: usize = 32;
/// Both libraries hash fewer messages one at a time, and slower than [`Hash::compute`].
const MIN_PARALLEL_COUNT: usize = 4;

/// Returns whether this CPU has the SHA extensions and lacks AVX-512.
#[inline]
fn is_interleaving_fastest() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("sha") && !is_x86_feature_detected!("avx512f");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// Passes the hash of each of at most [`GROUP_SIZE`] `messages` to `visit`, in order.
#[inline]
fn hash_group(messages: &[impl AsRef<[u8]> + Sync], mut visit: impl FnMut(Hash)) {
    if messages.len() < MIN_PARALLEL_COUNT {
        (messages.iter()).for_each(|message| visit(Hash::compute(&[message.as_ref()])));
    } else if is_interleaving_fastest() {
        let (mut slices, mut hashes) = ([&[][..]; GROUP_SIZE], [[0; 32]; GROUP_SIZE]);
        (slices.iter_mut().zip(messages)).for_each(|(slice, message)| *slice = message.as_ref());
        let hashes = &mut hashes[..messages.len()];
        hash_interleaved(&slices[..messages.len()], hashes);
        hashes.iter().for_each(|hash| visit(Hash(*hash)));
    } else {
        let digests = Sha256::hash_many(messages, &Sequential);
        digests.into_iter().for_each(|digest| visit(Hash(digest.0)));
    }
}

/// The library interleaves four adjacent messages with equally many blocks, so others are sorted first.
fn hash_interleaved(messages: &[&[u8]], hashes: &mut [[u8; 32]]) {
    let count_blocks = |message: &&[u8]| (message.len() + 8) / 64;
    if messages.is_sorted_by_key(count_blocks) {
        return tape_sha256::hash_many(messages, hashes);
    }
    let mut order: [usize; GROUP_SIZE] = std::array::from_fn(|index| {
        messages.get(index).map_or(0, count_blocks) * GROUP_SIZE + index
    });
    let order = &mut order[..messages.len()];
    order.sort_unstable();
    let (mut sorted, mut sorted_hashes) = ([&[][..]; GROUP_SIZE], [[0; 32]; GROUP_SIZE]);
    (sorted.iter_mut().zip(&*order)).for_each(|(slice, key)| *slice = messages[key % GROUP_SIZE]);
    tape_sha256::hash_many(&sorted[..order.len()], &mut sorted_hashes[..order.len()]);
    (order.iter().zip(sorted_hashes)).for_each(|(key, hash)| hashes[key % GROUP_SIZE] = hash);
}

impl Hash {
    /// Returns SHA-256 of each message. With AVX-512, adjacent messages of equal length are hashed
    /// 16 at a time.
    pub fn compute_many(messages: &[impl AsRef<[u8]> + Sync]) -> Vec<Self> {
        let mut hashes = Vec::with_capacity(messages.len());
        for group in messages.chunks(GROUP_SIZE) {
            hash_group(group, |hash| hashes.push(hash));
        }
        hashes
    }

    /// Like [`Self::compute_many`] for generated messages, which stay on the stack. Passes each
    /// hash to `visit`, in order.
    pub(crate) fn compute_each<const SIZE: usize>(
        messages: impl Iterator<Item = [u8; SIZE]>,
        visit: impl FnMut(Self),
    ) {
        Self::compute_written(messages, |bytes, message| *message = bytes, visit);
    }

    /// Like [`Self::compute_each`], but `write_message` overwrites a whole message for each of `items`,
    /// which saves a copy.
    #[inline]
    pub(crate) fn compute_written<T, const SIZE: usize>(
        items: impl Iterator<Item = T>,
        mut write_message: impl FnMut(T, &mut [u8; SIZE]),
        mut visit: impl FnMut(Self),
    ) {
        let (mut group, mut count) = ([[0; SIZE]; GROUP_SIZE], 0);
        for item in items {
            write_message(item, &mut group[count]);
            count = (count + 1) % GROUP_SIZE;
            if count == 0 {
                hash_group(&group, &mut visit);
            }
        }
        hash_group(&group[..count], visit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// This calls the interleaving library on every CPU, with whichever kernel it selects.
    #[test]
    fn interleaved_hashes_match_the_reference_at_every_length_and_count() {
        use sha2::Digest;
        let bytes = Vec::from_iter((0..1_000_u32).map(|index| (index * 37 % 251) as u8));
        for (length, step) in (0..300).flat_map(|length| [0, 1, 61].map(|step| (length, step))) {
            let build_message = |index: usize| &bytes[index..][..length + index * step % 200];
            let messages = Vec::from_iter((0..=length % GROUP_SIZE).map(build_message));
            let mut hashes = vec![[0; 32]; messages.len()];
            hash_interleaved(&messages, &mut hashes);
            for (message, hash) in messages.iter().zip(hashes) {
                assert_eq!(sha2::Sha256::digest(message)[..], hash, "{length}, {step}");
            }
        }
    }
}
