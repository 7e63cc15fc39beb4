//! Which peers have provably misbehaved, and for how long they lose their link (D9).

use std::collections::BTreeMap;

use delmora_types::ValidatorIndex;

const FIRST_BAN_MS: u64 = 2_000;
/// An operator who has repaired a validator waits at most this long.
const MAX_BAN_MS: u64 = 600_000;
/// A ban no longer lengthens the next one this long after its end.
const BAN_MEMORY_MS: u64 = 3_600_000;

#[derive(Default)]
struct Ban {
    end_ms: u64,
    duration_ms: u64,
    /// Until this time its batches are refused, also from relays.
    batches_end_ms: u64,
}

/// The latest ban of each validator.
#[derive(Default)]
pub(crate) struct Bans(BTreeMap<ValidatorIndex, Ban>);

impl Bans {
    pub fn are_batches_refused(&self, peer: ValidatorIndex, now_ms: u64) -> bool {
        self.0
            .get(&peer)
            .is_some_and(|ban| now_ms < ban.batches_end_ms)
    }

    /// Extends the current ban to the batches of `origin`. A ban for another cause leaves them
    /// alone, since other validators still propose them.
    pub fn refuse_batches(&mut self, origin: ValidatorIndex) {
        self.0
            .entry(origin)
            .and_modify(|ban| ban.batches_end_ms = ban.end_ms);
    }

    /// Bans `peer` for twice as long as last time and returns that duration, unless it is banned.
    pub fn start_ban(&mut self, peer: ValidatorIndex, now_ms: u64) -> Option<u64> {
        let ban = self.0.entry(peer).or_default();
        let is_repeated = now_ms.checked_sub(ban.end_ms)? < BAN_MEMORY_MS;
        let doubled_ms = if is_repeated { 2 * ban.duration_ms } else { 0 };
        ban.duration_ms = doubled_ms.clamp(FIRST_BAN_MS, MAX_BAN_MS);
        ban.end_ms = now_ms + ban.duration_ms;
        Some(ban.duration_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bans_double_up_to_the_limit_and_are_forgotten() {
        let (mut bans, peer, mut now_ms) = (Bans::default(), ValidatorIndex(1), 0);
        for expected_s in [2, 4, 8, 16, 32, 64, 128, 256, 512, 600, 600] {
            assert_eq!(bans.start_ban(peer, now_ms), Some(expected_s * 1_000));
            now_ms += expected_s * 1_000;
            assert_eq!(bans.start_ban(peer, now_ms - 1), None);
            assert!(!bans.are_batches_refused(peer, now_ms - 1));
            bans.refuse_batches(peer);
            assert!(
                bans.are_batches_refused(peer, now_ms - 1)
                    && !bans.are_batches_refused(peer, now_ms)
            );
        }
        assert!(!bans.are_batches_refused(ValidatorIndex(0), 0));
        assert_eq!(bans.start_ban(peer, now_ms + BAN_MEMORY_MS), Some(2_000));
    }
}
