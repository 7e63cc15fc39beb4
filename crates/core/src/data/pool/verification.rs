//! The validity of a verified batch under other configurations (S2).

use std::cell::RefCell;
use std::sync::Arc;

use delmora_types::{Batch, Slot};

use crate::Committee;
use crate::context::Context;

/// The configuration under which a batch is valid, and the results of the inferences from it.
pub(in crate::data) struct Verification {
    committee: Arc<Committee>,
    /// By configuration number. After a key's retirement an inference verifies signatures, and every
    /// proposal asks about every batch of the pool.
    inferences: RefCell<Vec<(u64, bool)>>,
}

impl Verification {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self {
            committee,
            inferences: RefCell::default(),
        }
    }

    /// Returns whether `batch`, which is the verified one, is valid in `slot`.
    pub fn is_batch_valid(&self, context: &Context, batch: &Batch, slot: Slot) -> bool {
        self.infer_validity(context.get_committee(slot).get_number(), || {
            context.is_batch_valid(batch, &self.committee, slot)
        })
    }

    /// Calls `infer` at most once for each `configuration_number`.
    fn infer_validity(&self, configuration_number: u64, infer: impl FnOnce() -> bool) -> bool {
        if configuration_number == self.committee.get_number() {
            return true;
        }
        let mut inferences = self.inferences.borrow_mut();
        if let Some((_, is_valid)) =
            (inferences.iter()).find(|(number, _)| *number == configuration_number)
        {
            return *is_valid;
        }
        let is_valid = infer();
        inferences.push((configuration_number, is_valid));
        is_valid
    }
}

#[cfg(test)]
mod tests {
    use delmora_types::dealer::deal_network;
    use delmora_types::{GenesisVerifier, Parameters};

    use super::*;

    #[test]
    fn validity_is_inferred_once_for_each_other_configuration() {
        let genesis = deal_network(1, Parameters::new(0), &[("eu", "first:1")], 1)
            .unwrap()
            .genesis;
        let committee = Committee::new(&genesis, &GenesisVerifier::new(&genesis));
        let verification = Verification::new(Arc::new(committee));
        let mut inferred_numbers = Vec::new();
        for number in [0, 1, 2, 1, 0, 2, 1] {
            let is_valid = verification.infer_validity(number, || {
                inferred_numbers.push(number);
                number == 1
            });
            assert_eq!(is_valid, number < 2);
        }
        assert_eq!(inferred_numbers, [1, 2]);
    }
}
