//! Random choices.

use rand::Rng;
use rand::seq::IndexedRandom;

pub(crate) fn sample_choice<T: Copy>(random: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(random).expect("choices is not empty")
}
