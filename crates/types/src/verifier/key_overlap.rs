//! Verification for a member with two keys. A transfer does not name its key, but an origin seals those
//! of one key together (D2), so a search for the ends of these segments leaves batch verifications.

use crate::PublicKey;
use crate::ed25519::SignedMessage;

/// The most signatures that are tried with one key together.
const MAX_SEGMENT_LENGTH: usize = 128;
/// Fewer signatures do not repay the search for the end of their segment.
const MIN_SEGMENT_LENGTH: usize = 32;

/// Returns whether each of `items`, which have one key, is valid under that or under `previous_key`.
/// The order of the items affects only the cost.
pub(super) fn verify_with_either_key(
    mut items: &[SignedMessage<'_>],
    previous_key: &PublicKey,
    verify_all: impl Fn(&[SignedMessage<'_>]) -> bool,
) -> bool {
    let verify_with = |public_key: &PublicKey, items: &[SignedMessage<'_>]| {
        let replace_key = |item: &_| SignedMessage {
            public_key,
            ..*item
        };
        verify_all(&Vec::from_iter(items.iter().map(replace_key)))
    };
    let find_key = |items: &[SignedMessage<'_>]| {
        [*items[0].public_key, *previous_key]
            .into_iter()
            .find(|key| verify_with(key, items))
    };
    let verify_each =
        |items: &[SignedMessage<'_>]| items.chunks(1).all(|item| find_key(item).is_some());
    while items.len() > MIN_SEGMENT_LENGTH {
        let Some(key) = find_key(&items[..1]) else {
            return false;
        };
        let has_key = |item: &SignedMessage<'_>| verify_with(&key, &[*item]);
        let mut length = items.len().min(MAX_SEGMENT_LENGTH);
        if !has_key(&items[length - 1]) {
            length = items[..length - 1].partition_point(has_key);
        }
        let is_segment = length >= MIN_SEGMENT_LENGTH && verify_with(&key, &items[..length]);
        let (segment, rest) = items.split_at(length.max(MIN_SEGMENT_LENGTH));
        if !is_segment && !verify_each(segment) {
            return false;
        }
        items = rest;
    }
    items.is_empty() || find_key(items).is_some() || items.len() > 1 && verify_each(items)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::Signature;

    const KEYS: [PublicKey; 2] = [PublicKey([0; 32]), PublicKey([1; 32])];
    /// The time of a verification alone, in verifications within a batch.
    const SINGLE_COST: usize = 8;

    /// Returns the verdict and the cost for signatures by the keys at `signers`. Index 2 is a forgery.
    fn verify_signers(signers: &[u8]) -> (bool, usize) {
        let items = Vec::from_iter(signers.iter().map(|signer| SignedMessage {
            public_key: &KEYS[0],
            message: &[],
            signature: Signature([*signer; 64]),
        }));
        let cost = Cell::new(0);
        let is_valid = verify_with_either_key(&items, &KEYS[1], |items| {
            cost.set(cost.get() + items.len().max(SINGLE_COST));
            (items.iter()).all(|item| item.signature.0[0] == item.public_key.0[0])
        });
        (is_valid, cost.get())
    }

    /// KB697.
    #[test]
    fn segments_of_two_keys_cost_under_twice_as_much_as_one_key() {
        for segment_length in [200, 300, 1000, 4000] {
            let signers = Vec::from_iter((0..4000).map(|index| (index / segment_length % 2) as u8));
            let (is_valid, cost) = verify_signers(&signers);
            assert!(is_valid && cost < 2 * 4000, "{segment_length}: {cost}");
        }
    }

    #[test]
    fn any_order_has_the_right_verdict_at_a_bounded_cost() {
        for seed in 0..2000 {
            let mut random = SmallRng::seed_from_u64(seed);
            let (max_length, mut signers) = (1 << random.random_range(0..9), Vec::new());
            for _ in 0..random.random_range(1..40) {
                let length = random.random_range(1..=max_length);
                signers.extend(std::iter::repeat_n(random.random_range(0..2), length));
            }
            let (is_valid, cost) = verify_signers(&signers);
            assert!(is_valid, "seed {seed}");
            assert!(cost <= 3 * SINGLE_COST * (signers.len() + 1), "seed {seed}");
            let index = random.random_range(0..signers.len());
            signers[index] = 2;
            assert!(!verify_signers(&signers).0, "seed {seed}");
        }
    }
}
