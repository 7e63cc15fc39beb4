//! Per-validator state under permanent, sparse indexes.

use std::ops::{Index, IndexMut};

use delmora_types::ValidatorIndex;

/// Every validator has the default value until its first write.
#[derive(Clone, Default)]
pub(crate) struct ValidatorTable<T> {
    pub values: Vec<T>,
    default: T,
}

impl<T> Index<ValidatorIndex> for ValidatorTable<T> {
    type Output = T;

    fn index(&self, validator: ValidatorIndex) -> &T {
        self.values
            .get(validator.to_usize())
            .unwrap_or(&self.default)
    }
}

impl<T: Default> IndexMut<ValidatorIndex> for ValidatorTable<T> {
    fn index_mut(&mut self, validator: ValidatorIndex) -> &mut T {
        if self.values.len() <= validator.to_usize() {
            self.values
                .resize_with(validator.to_usize() + 1, T::default);
        }
        &mut self.values[validator.to_usize()]
    }
}
