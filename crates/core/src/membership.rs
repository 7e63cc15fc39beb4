//! The configurations that a validator knows, from its chain and from proofs, and the peers that follow (G5, G6).

use std::collections::BTreeMap;
use std::sync::Arc;

use delmora_types::governance::{Governance, Participant};
use delmora_types::size_limits::MessageLimits;
use delmora_types::{ChainState, Checkpoint, Configuration, Slot, ValidatorIndex};

use crate::{Committee, Setup};

/// A validator follows the chain and seals batches for this many slots after its last one.
pub(crate) const HANDOVER_SLOTS: u64 = 256;

/// What a peer may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It votes, joins or hands over.
    Active,
    /// It may read the slots through `last_readable`, and supplies old blocks.
    Retired { last_readable: Slot },
    /// Only the operator has named it. It supplies proofs.
    Bootstrap,
}

/// Cheap to clone.
#[derive(Clone, Debug)]
pub struct Membership {
    finalized: Slot,
    roster: Arc<Roster>,
}

#[derive(Clone, Debug, Default)]
struct Roster {
    /// The first configuration of each proved validator set, then the last proved one.
    proved: Vec<Arc<Committee>>,
    /// Each validator in its last proved configuration, with that one's number. `proved` omits moves.
    last_entries: BTreeMap<ValidatorIndex, (u64, Participant)>,
    /// The configurations of the slots after the finalized one.
    window: Vec<Arc<Committee>>,
    participants: Vec<Participant>,
    bootstrap_peers: Vec<Participant>,
    peers: BTreeMap<ValidatorIndex, (Participant, Role)>,
    /// The finalized slot at which the next handover ends.
    handover_end: Option<Slot>,
    /// The active validators, in all and by region.
    active: Vec<ValidatorIndex>,
    regions: Vec<Vec<ValidatorIndex>>,
    locations: BTreeMap<ValidatorIndex, (usize, usize)>,
    limits: SizeLimits,
}

/// They never fall, because peers serve the blocks of every earlier configuration.
#[derive(Clone, Debug, Default)]
struct SizeLimits {
    max_block_bytes: usize,
    messages: MessageLimits,
}

impl SizeLimits {
    fn raise_for(&mut self, configuration: &Configuration) {
        let max_block_bytes = configuration.get_parameters().max_block_bytes;
        self.max_block_bytes = self.max_block_bytes.max(max_block_bytes);
        self.messages = (self.messages).raise_to(MessageLimits::from_configuration(configuration));
    }
}

fn select_committee(committees: &[Arc<Committee>], slot: Slot) -> &Arc<Committee> {
    &committees[committees
        .partition_point(|committee| committee.get_first_slot() <= slot)
        .saturating_sub(1)]
}

fn select_newer<'a>(first: &'a Arc<Committee>, second: &'a Arc<Committee>) -> &'a Arc<Committee> {
    std::cmp::max_by_key(first, second, |committee| committee.get_number())
}

impl Membership {
    pub(crate) fn new(setup: &Setup, state: &ChainState) -> Self {
        let genesis = vec![Arc::new(Committee::new(&setup.genesis, &*setup.verifier))];
        let roster = Roster {
            proved: genesis.clone(),
            window: genesis,
            bootstrap_peers: setup.bootstrap_peers.clone(),
            ..Roster::default()
        };
        let mut membership = Self {
            finalized: state.get_link().slot,
            roster: Arc::new(roster),
        };
        membership.set_governance(state.get_governance());
        membership
    }

    /// Advances from the state `previous` to `state`.
    pub(crate) fn set_state(&mut self, previous: &ChainState, state: &ChainState) {
        let get_version = |governance: &Governance| {
            (
                governance.get_configurations()[0].get_number(),
                governance.get_latest().get_number(),
                governance.get_change_count(),
            )
        };
        self.finalized = state.get_link().slot;
        if get_version(previous.get_governance()) != get_version(state.get_governance())
            || self
                .roster
                .handover_end
                .is_some_and(|slot| slot <= self.finalized)
        {
            self.set_governance(state.get_governance());
        }
    }

    fn set_governance(&mut self, governance: &Governance) {
        let mut roster = Roster::clone(&self.roster);
        roster.window = governance
            .get_configurations()
            .iter()
            .map(|configuration| self.create_committee(configuration))
            .collect();
        roster.participants = governance.list_participants();
        self.roster = Arc::new(roster.assign_roles(self.finalized));
    }

    /// Adds the consecutive `configurations` after [`Self::get_last_proved`]. Each has its own list of
    /// all members, so it keeps only the last, and the first of each validator set.
    pub(crate) fn add_proved(&mut self, configurations: impl IntoIterator<Item = Configuration>) {
        let mut roster = Roster::clone(&self.roster);
        for configuration in configurations {
            roster
                .proved
                .dedup_by_key(|committee| committee.get_coin_public_key());
            roster.proved.push(self.create_committee(&configuration));
            roster.limits.raise_for(&configuration);
            for validator in configuration.get_validators() {
                let entry = (configuration.get_number(), validator.into());
                roster.last_entries.insert(validator.index, entry);
            }
        }
        self.roster = Arc::new(roster.assign_roles(self.finalized));
    }

    /// Replaces the proved configurations after the genesis by `configurations`.
    pub(crate) fn set_proved(&mut self, configurations: impl IntoIterator<Item = Configuration>) {
        let roster = Arc::make_mut(&mut self.roster);
        roster.proved.truncate(1);
        roster.last_entries.clear();
        self.add_proved(configurations);
    }

    pub(crate) fn create_committee(&self, configuration: &Configuration) -> Arc<Committee> {
        Arc::new(Committee::new(
            configuration,
            &*self.roster.proved[0].verifier,
        ))
    }

    /// Returns whether `other` differs at most in its finalized slot.
    pub fn is_same_roster(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.roster, &other.roster)
    }

    pub(crate) fn get_finalized(&self) -> Slot {
        self.finalized
    }

    /// The configurations of the slots after the finalized one, in order.
    pub fn get_window(&self) -> &[Arc<Committee>] {
        &self.roster.window
    }

    pub(crate) fn get_last_proved(&self) -> &Arc<Committee> {
        select_committee(&self.roster.proved, Slot(u64::MAX))
    }

    /// The latest configuration that is known to be in force. Its validators are the ones whose
    /// reports count, since an earlier set may have retired.
    pub fn get_current(&self) -> &Arc<Committee> {
        select_newer(
            self.get_last_proved(),
            select_committee(self.get_window(), self.finalized.next()),
        )
    }

    /// Returns the committee of `slot`, or a guess unless [`Self::is_known`]. Outside the window,
    /// only its validators are those of `slot`.
    pub(crate) fn get_committee(&self, slot: Slot) -> &Arc<Committee> {
        let proved = select_committee(&self.roster.proved, slot);
        if slot < self.get_window()[0].get_first_slot() {
            return proved;
        }
        select_newer(proved, select_committee(self.get_window(), slot))
    }

    /// Returns the committee of `slot` if the chain has fixed all of its configuration (G3).
    pub(crate) fn find_scheduled(&self, slot: Slot) -> Option<&Arc<Committee>> {
        let oldest = &self.get_window()[0];
        (oldest.get_first_slot()..=self.finalized.next() + oldest.get_parameters().window)
            .contains(&slot)
            .then(|| select_committee(self.get_window(), slot))
    }

    /// Returns whether the validators of `slot` are known.
    pub(crate) fn is_known(&self, slot: Slot) -> bool {
        slot <= self.get_last_proved().get_first_slot() || self.find_scheduled(slot).is_some()
    }

    /// Returns a committee with the validators of `slot`, if they are known.
    pub(crate) fn find_signers(&self, slot: Slot) -> Option<&Configuration> {
        self.is_known(slot).then(|| &***self.get_committee(slot))
    }

    /// Returns whether `validator` is known to be one of those of `slot`.
    pub(crate) fn is_signer(&self, validator: ValidatorIndex, slot: Slot) -> bool {
        self.is_known(slot) && self.get_committee(slot).has_validator(validator)
    }

    /// Returns whether the verified `checkpoint` is from a quorum of the validators of its slot.
    pub fn has_quorum(&self, checkpoint: &Checkpoint) -> bool {
        self.is_known(checkpoint.slot) && checkpoint.has_quorum(self.get_committee(checkpoint.slot))
    }

    /// Returns a committee that has the key of `validator`.
    pub(crate) fn find_committee_of(&self, validator: ValidatorIndex) -> Option<&Arc<Committee>> {
        self.get_window()
            .iter()
            .chain(self.roster.proved.iter().rev())
            .find(|committee| committee.has_validator(validator))
    }

    /// Returns whether `validator` has left the validator set.
    pub fn has_retired(&self, validator: ValidatorIndex) -> bool {
        let current = self.get_current();
        !current.has_validator(validator)
            && self
                .find_committee_of(validator)
                .is_some_and(|committee| committee.get_number() < current.get_number())
    }

    /// Iterates in index order over all known validators, the local one included.
    pub fn iter_peers(&self) -> impl Iterator<Item = &(Participant, Role)> {
        self.roster.peers.values()
    }

    pub fn get_role(&self, validator: ValidatorIndex) -> Option<Role> {
        Some(self.roster.peers.get(&validator)?.1)
    }

    pub(crate) fn get_active(&self) -> &[ValidatorIndex] {
        &self.roster.active
    }

    /// The highest `max_block_bytes` of any known configuration.
    pub fn get_max_block_bytes(&self) -> usize {
        self.roster.limits.max_block_bytes
    }

    /// The highest limits on a peer message of any known configuration.
    pub fn get_message_limits(&self) -> MessageLimits {
        self.roster.limits.messages
    }

    /// Returns the index of an active validator's region, and its index in that region.
    pub(crate) fn get_location(&self, validator: ValidatorIndex) -> (usize, usize) {
        self.roster
            .locations
            .get(&validator)
            .copied()
            .unwrap_or((self.roster.regions.len(), 0))
    }

    /// Returns the active validators in the region of `validator`.
    pub(crate) fn get_region_members(&self, validator: ValidatorIndex) -> &[ValidatorIndex] {
        self.roster
            .regions
            .get(self.get_location(validator).0)
            .map_or(&[], Vec::as_slice)
    }

    /// Returns a bootstrap peer whose index has another key on the chain.
    pub(crate) fn find_false_bootstrap_peer(&self) -> Option<ValidatorIndex> {
        let mut peers = self.roster.bootstrap_peers.iter();
        Some(
            peers
                .find(|peer| self.roster.peers[&peer.index].0.public_key != peer.public_key)?
                .index,
        )
    }
}

impl Roster {
    fn assign_roles(mut self, finalized: Slot) -> Self {
        let mut peers = BTreeMap::new();
        let mut insert_peer = |peer: Participant, role| _ = peers.insert(peer.index, (peer, role));
        self.bootstrap_peers
            .iter()
            .for_each(|peer| insert_peer(peer.clone(), Role::Bootstrap));
        self.participants
            .iter()
            .for_each(|peer| insert_peer(peer.clone(), Role::Active));
        let mut committees: Vec<_> = self.proved.iter().chain(&self.window).collect();
        committees.sort_by_key(|committee| committee.get_number());
        self.handover_end = None;
        for (position, committee) in committees.iter().enumerate() {
            let end = committees
                .get(position + 1)
                .map(|next| next.get_first_slot() + HANDOVER_SLOTS);
            let role = end
                .filter(|end| *end <= finalized)
                .map_or(Role::Active, |last_readable| Role::Retired {
                    last_readable,
                });
            self.handover_end = self.handover_end.or(end.filter(|end| *end > finalized));
            self.limits.raise_for(committee);
            for validator in committee.get_validators() {
                let later = (self.last_entries.get(&validator.index))
                    .filter(|(number, _)| *number > committee.get_number());
                insert_peer(
                    later.map_or_else(|| validator.into(), |(_, peer)| peer.clone()),
                    role,
                );
            }
        }
        let mut region_names = Vec::new();
        (self.regions, self.locations) = Default::default();
        for (peer, _) in peers.values().filter(|(_, role)| *role == Role::Active) {
            let region = region_names
                .iter()
                .position(|name| *name == &peer.region)
                .unwrap_or_else(|| {
                    region_names.push(&peer.region);
                    self.regions.push(Vec::new());
                    self.regions.len() - 1
                });
            self.locations
                .insert(peer.index, (region, self.regions[region].len()));
            self.regions[region].push(peer.index);
        }
        Self {
            peers,
            active: self.locations.keys().copied().collect(),
            ..self
        }
    }
}

#[cfg(test)]
mod tests {
    use delmora_types::api::ChangeStatus;
    use delmora_types::dealer::deal_network;
    use delmora_types::governance::{Amendment, ValidatorSet};
    use delmora_types::{GenesisVerifier, Parameters};

    use super::*;

    /// Returns the configuration after `previous` that has the validators of `set`.
    fn replace_validators(previous: &Configuration, set: ValidatorSet) -> Configuration {
        let parameters = previous.get_parameters();
        let amendment = Amendment {
            first_slot: previous.get_first_slot() + 100,
            protocol_version: previous.get_protocol_version(),
            max_block_bytes: parameters.max_block_bytes as u64,
            deduplication_window_ms: parameters.get_deduplication_window_ms(),
            members: Vec::new(),
            validator_set: Some(set),
        };
        let status = ChangeStatus {
            finalized_slot: Slot(0),
            next_change_number: 1,
            next_validator_index: 2,
            latest_configuration_number: 0,
            scheduled: vec![amendment],
            key_generation: None,
        };
        let next = status.apply_amendments(previous.clone());
        assert_eq!(next.get_number(), previous.get_number() + 1);
        next
    }

    #[test]
    fn a_validator_that_moved_keeps_its_address_after_its_removal() {
        let [genesis, other] = [1, 2].map(|seed| {
            let locations = [("eu", "first:1"), ("eu", "old:1")];
            deal_network(seed, Parameters::new(0), &locations, 1)
                .unwrap()
                .genesis
        });
        let mut set = ValidatorSet {
            coin_public_key: genesis.get_coin_public_key(),
            validators: genesis.get_validators().to_vec(),
        };
        set.validators[1].address = "new:1".to_owned();
        let mut configurations = vec![replace_validators(&genesis, set.clone())];
        set.validators.pop();
        set.coin_public_key = other.get_coin_public_key();
        configurations.push(replace_validators(&configurations[0], set));

        let committees = vec![Arc::new(Committee::new(
            &genesis,
            &GenesisVerifier::new(&genesis),
        ))];
        let roster = Roster {
            proved: committees.clone(),
            window: committees,
            ..Roster::default()
        };
        let mut membership = Membership {
            finalized: Slot(0),
            roster: Arc::new(roster),
        };
        membership.add_proved(configurations);
        assert_eq!(
            membership.roster.peers[&ValidatorIndex(1)].0.address,
            "new:1"
        );
    }
}
