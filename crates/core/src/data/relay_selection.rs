//! Which validators of a region pass a batch on (D2, R4). Unlike collectors, they need not be the
//! same at every validator, so each draws evenly among those that it can use.

use delmora_types::ValidatorIndex;

use crate::context::Context;

/// The usable validators of one region.
pub(crate) struct RelayCandidates {
    /// Suspects (L6), unreliable origins and slow ones come after the others, and overloaded ones (L8) last.
    validators: Vec<ValidatorIndex>,
    /// The number of the others, or of all if there is none.
    preferred_count: usize,
}

impl RelayCandidates {
    pub fn new(context: &Context, members: &[ValidatorIndex]) -> Self {
        Self::avoid_slow(context, members, |_| false)
    }

    /// Also avoids the validators that `is_slow` selects. If most are slow, none counts as that.
    pub fn avoid_slow(
        context: &Context,
        members: &[ValidatorIndex],
        is_slow: impl Fn(ValidatorIndex) -> bool,
    ) -> Self {
        let usable = (members.iter().copied()).filter(|member| context.peers.can_forward(*member));
        let (mut overloaded, mut usable): (Vec<_>, Vec<_>) =
            usable.partition(|member| context.peers.is_overloaded_relay(*member));
        // Nobody gets more than twice its share of the work, which could overload it too.
        overloaded.sort_by_key(|member| context.peers.is_slow_relay(*member));
        usable
            .extend(overloaded.drain(..overloaded.len().saturating_sub(usable.len()).div_ceil(2)));
        let is_slow = |member| context.peers.is_slow_relay(member) || is_slow(member);
        let slow_count = usable.iter().filter(|member| is_slow(**member)).count();
        let has_few_slow = 2 * slow_count <= usable.len();
        let (mut avoided, others): (Vec<_>, _) = usable.into_iter().partition(|member| {
            context.suspects.contains(*member)
                || context.unreliable_origins.contains(member)
                || (has_few_slow && is_slow(*member))
        });
        avoided.append(&mut overloaded);
        Self::from_parts(others, avoided)
    }

    pub fn is_preferred(&self, validator: ValidatorIndex) -> bool {
        self.validators[..self.preferred_count].contains(&validator)
    }

    fn from_parts(mut validators: Vec<ValidatorIndex>, suspects: Vec<ValidatorIndex>) -> Self {
        let other_count = validators.len();
        validators.extend(suspects);
        Self {
            preferred_count: match other_count {
                0 => validators.len(),
                _ => other_count,
            },
            validators,
        }
    }

    pub fn get_preferred_count(&self) -> usize {
        self.preferred_count
    }

    /// Returns a relay and a standby that is half a cycle from it, since neighbours often fail together.
    pub fn select_pair(&self, offset: u64) -> [Option<ValidatorIndex>; 2] {
        self.select_among(self.preferred_count, offset)
    }

    /// The same for a large batch. Suspects relay it too while the others are under half of the
    /// candidates, so that nobody carries over twice its share.
    pub fn select_balanced_pair(&self, offset: u64) -> [Option<ValidatorIndex>; 2] {
        let count = self.preferred_count.max(self.validators.len().div_ceil(2));
        self.select_among(count, offset)
    }

    fn select_among(&self, relay_count: usize, offset: u64) -> [Option<ValidatorIndex>; 2] {
        let select = |count: usize, offset: u64| {
            (offset.checked_rem(count as u64)).map(|index| self.validators[index as usize])
        };
        let relay = select(relay_count, offset);
        let standby = select(
            self.preferred_count,
            offset + self.preferred_count as u64 / 2,
        );
        [relay, standby.filter(|_| standby != relay)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 600 large batches each of 12 validators relays, if the last `suspect_count` are suspects.
    fn count_relayed(suspect_count: u16) -> [usize; 12] {
        let [others, suspects] = [0..12 - suspect_count, 12 - suspect_count..12]
            .map(|indexes| Vec::from_iter(indexes.map(ValidatorIndex)));
        let candidates = RelayCandidates::from_parts(others.clone(), suspects);
        let mut counts = [0; 12];
        for offset in 0..600 {
            let [relay, standby] = candidates.select_balanced_pair(offset);
            let relay = relay.unwrap();
            counts[relay.to_usize()] += 1;
            let is_covered = others.contains(&relay) || others.contains(&standby.unwrap());
            assert!(is_covered || others.is_empty());
        }
        counts
    }

    #[test]
    fn suspects_relay_only_as_far_as_others_would_carry_over_twice_their_share() {
        assert_eq!(count_relayed(0), [50; 12]);
        assert_eq!(count_relayed(12), [50; 12]);
        assert_eq!(count_relayed(2)[9..], [60, 0, 0]);
        for suspect_count in [6, 11] {
            assert_eq!(count_relayed(suspect_count)[4..8], [100, 100, 0, 0]);
        }
    }
}
