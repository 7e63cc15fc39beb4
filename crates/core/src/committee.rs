//! One configuration with its verifier, and the roles that follow from it: coin winners and regions.

use std::ops::Deref;
use std::sync::Arc;
use std::{array, fmt};

use delmora_types::{Batch, Coin, Configuration, Hash, Slot, ValidatorIndex, Verifier, View};

/// The proposers of a sampled view (C7). See `journal/coin-views.md`.
const SAMPLE_SIZE: usize = 6;
/// The first coin views of a slot that are sampled.
const SAMPLED_VIEW_COUNT: u32 = 3;

/// The validators of one configuration.
#[derive(Clone)]
pub struct Committee {
    configuration: Configuration,
    pub verifier: Arc<dyn Verifier>,
    regions: Vec<Vec<ValidatorIndex>>,
}

impl Deref for Committee {
    type Target = Configuration;

    fn deref(&self) -> &Configuration {
        &self.configuration
    }
}

impl fmt::Debug for Committee {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Committee({})", self.get_number())
    }
}

impl Committee {
    /// `verifier` may be that of any configuration.
    pub fn new(configuration: &Configuration, verifier: &dyn Verifier) -> Self {
        Self {
            configuration: configuration.clone(),
            verifier: verifier.bind_configuration(configuration),
            regions: configuration.list_regions(),
        }
    }

    /// S2: returns whether `batch` is valid here, given that it is valid under `verified`.
    pub(crate) fn accepts_batch(&self, batch: &Batch, verified: &Configuration) -> bool {
        self.get_number() == verified.get_number()
            || (self.iter_invalid_transfers(batch.iter(), verified).next()).is_none()
    }

    /// Returns whether this release implements the protocol version.
    pub fn is_supported(&self) -> bool {
        self.get_protocol_version() <= Configuration::MAX_PROTOCOL_VERSION
    }

    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorIndex> + '_ {
        self.get_validators()
            .iter()
            .map(|validator| validator.index)
    }

    /// Returns whether `view` is view 0 or a backup view.
    pub fn is_leader_view(&self, view: View) -> bool {
        view.0 <= self.get_parameters().backup_views
    }

    /// C7: returns the number of coin views, from the first, in which only a sample proposes.
    pub fn get_sampled_view_count(&self) -> u32 {
        // Version 3 starts a window after its change (G3), so all validators agree on this for a slot.
        let is_sampled =
            self.get_rules().has_sampled_views() && self.get_validator_count() > SAMPLE_SIZE;
        if is_sampled { SAMPLED_VIEW_COUNT } else { 0 }
    }

    /// Returns whether `view` is one of the sampled views (C7).
    pub fn is_sampled_view(&self, view: View) -> bool {
        (view.0.checked_sub(self.get_parameters().backup_views + 1))
            .is_some_and(|coin_view_index| coin_view_index < self.get_sampled_view_count())
    }

    /// Returns whether `view` is a coin view in which every validator proposes (C1).
    pub fn is_full_view(&self, view: View) -> bool {
        !self.is_leader_view(view) && !self.is_sampled_view(view) && view != View::DECISION
    }

    /// C7: returns the proposers of `view` if it is a sampled view. The validators, ordered by region,
    /// are cut into equal ranges, and a hash draws one from each.
    pub fn draw_sample(&self, slot: Slot, view: View) -> Option<[ValidatorIndex; SAMPLE_SIZE]> {
        if !self.is_sampled_view(view) {
            return None;
        }
        let Hash(digest) = Hash::compute(&[
            b"delmora/v3/sample",
            &self.get_network_id().0,
            &slot.0.to_be_bytes(),
            &view.0.to_be_bytes(),
        ]);
        let (words, _) = digest.as_chunks::<4>();
        let get_range_start = |index| index * self.get_validator_count() / SAMPLE_SIZE;
        Some(array::from_fn(|index| {
            let (start, end) = (get_range_start(index), get_range_start(index + 1));
            let offset = u32::from_be_bytes(words[index]) as usize % (end - start);
            *(self.regions.iter().flatten().nth(start + offset))
                .expect("regions list every validator")
        }))
    }

    /// Returns whether `validator` proposes in the coin view `view` (C1, C7).
    pub fn is_coin_view_proposer(&self, slot: Slot, view: View, validator: ValidatorIndex) -> bool {
        self.draw_sample(slot, view)
            .is_none_or(|sample| sample.contains(&validator))
    }

    /// Returns the proposer that `coin`, the coin of `view`, elects (C3). The modulo bias is below 2^-112.
    pub fn elect_winner(&self, slot: Slot, view: View, coin: &Coin) -> ValidatorIndex {
        let Hash(digest) = Hash::compute(&[b"delmora/v1/winner", &coin.0]);
        let value = digest[..16]
            .iter()
            .fold(0, |value, byte| value << 8 | u128::from(*byte));
        let draw_index = |count: usize| (value % count as u128) as usize;
        match self.draw_sample(slot, view) {
            Some(sample) => sample[draw_index(SAMPLE_SIZE)],
            None => self.get_validators()[draw_index(self.get_validator_count())].index,
        }
    }

    /// Returns the coin views from the first through `view`.
    pub fn iter_coin_views(&self, view: View) -> impl Iterator<Item = View> + use<> {
        (self.get_parameters().backup_views + 1..=view.0).map(View)
    }

    /// Returns the members of each region.
    pub fn get_regions(&self) -> &[Vec<ValidatorIndex>] {
        &self.regions
    }
}

#[cfg(test)]
mod tests {
    use delmora_execution::MemoryLedger;
    use delmora_types::dealer::deal_network;
    use delmora_types::governance::{
        Change, GovernanceRecord, Operation, build_retirement_message,
    };
    use delmora_types::{
        Block, CertifiedBlock, CommitCertificate, GenesisVerifier, Manifest, MemberId, Parameters,
        SecretKey, Signature, SignatureSet, TransferBody,
    };

    use super::*;

    /// Executes a block with `record`, and returns the configuration that it schedules.
    fn execute_record(ledger: &mut MemoryLedger, record: GovernanceRecord) -> Configuration {
        let (state, batch) = (&ledger.state, record.to_batch());
        let (slot, anchor) = (
            state.get_link().slot.next(),
            state.get_links()[0].chain_hash,
        );
        let (start_ms, digests) = (state.get_next_start_ms(), vec![batch.get_digest()]);
        let manifest = Manifest::new(slot, ValidatorIndex(0), start_ms, anchor, digests).unwrap();
        let certificate = CommitCertificate {
            slot,
            view: View(0),
            block_hash: manifest.get_block_hash(),
            signatures: SignatureSet::default(),
        };
        let block = Block::new(manifest, vec![batch]).unwrap();
        ledger.append_block(CertifiedBlock { block, certificate });
        ledger.state.get_governance().get_latest().clone()
    }

    /// KB480. The consensus thread calls `accepts_batch`, and only a verification tells the two batches apart.
    #[test]
    #[should_panic = "the consensus thread verifies signatures"]
    fn the_validity_of_a_pooled_batch_after_a_retirement_needs_no_verification() {
        let network = deal_network(1, Parameters::new(0), &[("eu", "first:1")], 1).unwrap();
        let (genesis, member) = (&network.genesis, MemberId(0));
        let (network_id, new_key) = (genesis.get_network_id(), SecretKey::from_seed([9; 32]));
        let rotation = Operation::RotateMemberKey {
            id: member,
            public_key: new_key.get_public_key(),
        };
        let change = Change::new(genesis, 1, vec![rotation], u64::MAX);
        let approvals = network.sign_message(&change.build_approval_message(&network_id), 1);
        let signature = new_key.sign(&build_retirement_message(&network_id, member));
        let mut ledger = MemoryLedger::new(genesis);
        let [rotated, retired] = [
            GovernanceRecord::Change { change, approvals },
            GovernanceRecord::KeyRetirement { member, signature },
        ]
        .map(|record| execute_record(&mut ledger, record));
        assert_eq!(retired.get_number(), 2);
        let committee = Committee::new(&retired, &GenesisVerifier::new(genesis));
        let body = TransferBody {
            currency: "EUR".to_owned(),
            ..TransferBody::default()
        };
        let [signed, forged] = [
            body.sign(&network_id, &new_key),
            body.with_signature(Signature([1; 64])),
        ]
        .map(|transfer| Batch::from_transfers(&[transfer.unwrap()]).unwrap());
        assert!(committee.accepts_batch(&signed, &rotated));
        assert!(
            committee.accepts_batch(&forged, &rotated),
            "the consensus thread verifies signatures"
        );
    }
}
