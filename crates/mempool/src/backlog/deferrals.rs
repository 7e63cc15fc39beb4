//! Keeps an origin from sealing what other origins seal (D10). Banks send a late transfer to several
//! validators, so after a halt most of a backlog has copies.

use std::collections::BTreeMap;

use delmora_types::{Hash, MemberId, ValidatorIndex};

use super::queued::Queued;
use crate::Selection;

/// A deferral lasts at most this fraction of the time to the deadline, since resends or a faulty
/// origin can renew a co-holder for ever.
const DEADLINE_DIVISOR: u64 = 4;

/// When deferrals end. All times are on the calibrated clock.
#[derive(Clone, Copy, Debug)]
pub struct DeferralTimes {
    /// The last block would have held a batch that was sealed at this time.
    pub missed_ms: u64,
    /// A batch that was sealed at this time has left the pools.
    pub expired_ms: u64,
    pub clock_ms: u64,
    /// A deferral that started after this time shows that the clock has stepped back.
    pub future_ms: u64,
}

#[derive(Default)]
struct Member {
    /// The *co-holders*: each origin that sealed an unsealed own transfer of this member, and when it last did.
    co_holders: BTreeMap<ValidatorIndex, u64>,
    /// With the time of their deferral, oldest first.
    deferred: Vec<(u64, Queued)>,
}

/// The own transfers whose turn has come, but which are not to be sealed yet.
#[derive(Default)]
pub(super) struct Deferrals {
    members: BTreeMap<MemberId, Member>,
    pub byte_count: usize,
}

/// Returns the rendezvous hash of a bundle or a body and an origin.
fn compute_rank(id: &[u8], origin: ValidatorIndex) -> u64 {
    let hash = Hash::compute(&[id, &origin.0.to_be_bytes()]);
    u64::from_be_bytes(std::array::from_fn(|index| hash.0[index]))
}

impl Deferrals {
    pub fn record_co_holder(&mut self, member: MemberId, origin: ValidatorIndex, clock_ms: u64) {
        let member = self.members.entry(member).or_default();
        member.co_holders.insert(origin, clock_ms);
    }

    /// Selects the transfers that their hash assigns to a reachable co-holder. A bundle stays whole.
    pub fn select_outranked(
        &self,
        queued: &Queued,
        own_index: ValidatorIndex,
        is_reachable: impl Fn(ValidatorIndex) -> bool,
    ) -> Selection {
        let member = self.members.get(&queued.get_member()).into_iter();
        let co_holders = member.flat_map(|member| member.co_holders.keys().copied());
        let co_holders = Vec::from_iter(co_holders.filter(|origin| is_reachable(*origin)));
        let is_outranked = |id: &[u8]| {
            let own_rank = compute_rank(id, own_index);
            (co_holders.iter()).any(|origin| compute_rank(id, *origin) > own_rank)
        };
        match queued.run.get_transfer(0).get_bundle() {
            _ if co_holders.is_empty() => Selection::default(),
            Some(bundle) if is_outranked(&bundle.root.0) => queued.get_selection(),
            Some(_) => Selection::default(),
            None => queued.select_bodies(|id| is_outranked(id)),
        }
    }

    pub fn defer_part(&mut self, queued: Queued, clock_ms: u64) {
        self.byte_count += queued.get_charged_size();
        let member = self.members.entry(queued.get_member()).or_default();
        member.deferred.push((clock_ms, queued));
    }

    pub fn iter_parts(&self, member: MemberId) -> impl Iterator<Item = &Queued> {
        let member = self.members.get(&member).into_iter();
        (member.flat_map(|member| &member.deferred)).map(|(_, queued)| queued)
    }

    /// Forgets the co-holders for which `is_sealing` is false, or that have sealed nothing since `missed_ms`. Removes the
    /// transfers that were deferred before `expired_ms` or after `future_ms`, those from before `missed_ms`
    /// that have no co-holder, and those that have waited for a fraction of the time to their deadline.
    pub fn take_due_parts(
        &mut self,
        times: DeferralTimes,
        is_sealing: impl Fn(ValidatorIndex) -> bool,
    ) -> Vec<Queued> {
        let mut due = Vec::new();
        self.members.retain(|_, member| {
            (member.co_holders)
                .retain(|origin, seen_ms| *seen_ms > times.missed_ms && is_sealing(*origin));
            let is_shared = !member.co_holders.is_empty();
            let due_ms = if is_shared {
                times.expired_ms
            } else {
                times.missed_ms
            };
            let is_due = |(deferred_ms, queued): &mut (u64, Queued)| {
                let timeout_ms =
                    queued.get_deadline_ms().saturating_sub(*deferred_ms) / DEADLINE_DIVISOR;
                *deferred_ms <= due_ms
                    || *deferred_ms + timeout_ms <= times.clock_ms
                    || *deferred_ms > times.future_ms
            };
            due.extend((member.deferred.extract_if(.., is_due)).map(|(_, queued)| queued));
            member.deferred.shrink_to(2 * member.deferred.len());
            is_shared || !member.deferred.is_empty()
        });
        self.byte_count -= due.iter().map(Queued::get_charged_size).sum::<usize>();
        due
    }

    /// Applies `update` to each part of the members that `is_selected`, in order of deferral.
    pub fn update_parts(
        &mut self,
        is_selected: impl Fn(MemberId) -> bool,
        mut update: impl FnMut(&mut Queued),
    ) {
        for (_, member) in (self.members.iter_mut()).filter(|(member, _)| is_selected(**member)) {
            member.deferred.retain_mut(|(_, queued)| {
                self.byte_count -= queued.get_charged_size();
                update(queued);
                self.byte_count += queued.get_charged_size();
                !queued.is_empty()
            });
        }
    }
}
