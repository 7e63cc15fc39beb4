//! The states in which a validator may or may not sign (R6), and their transitions.
//! `model/Rejoin.tla` checks the conditions of the transitions.

use delmora_types::{Hash, Slot, ValidatorIndex};

/// Whether a validator signs proposals, votes and timeouts, and why not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SigningState {
    /// R6.1: nothing shows yet that the WAL is current, or the clock is unsynchronized.
    #[default]
    AwaitingPeers,
    /// The chain runs a protocol version that this release only replays.
    ReadOnly,
    /// R6.3: the WAL may omit signed messages, and no floor covers them yet.
    StateLost,
    /// R6.5: another process signs with the same key, so no floor would cover its messages.
    DuplicateKey,
    /// R6.4: a peer has certified a slot above the window of an unconfirmed override.
    OverrideDisputed,
    /// It signs above `floor`.
    Signing { floor: Slot },
    /// R6.4: it signs despite a loss, by an override at `slot` that no block has confirmed yet.
    Overridden { slot: Slot },
}

/// A cause of a change of [`SigningState`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trigger {
    LossDetected,
    DuplicateKeyReported,
    DuplicateKeyEnded,
    LegacyProtocolInForce,
    CurrentProtocolInForce,
    /// R6.1 holds. The WAL has `floor`, and perhaps an unconfirmed override.
    StartVerified {
        floor: Slot,
        overridden_slot: Option<Slot>,
    },
    FloorComputed(Slot),
    /// The chain has passed a floor that the watermark cannot carry, because an abandoned chain's is higher.
    FloorPassed(Slot),
    OverrideApplied(Slot),
    OverrideContradicted,
    /// A finalized block was proposed after the override, or an undisputed one has left its windows.
    OverrideEnded,
}

impl SigningState {
    /// Returns the state after `trigger`, which is `self` where the trigger does not apply.
    pub(crate) fn apply_trigger(self, trigger: Trigger) -> Self {
        use SigningState::*;
        use Trigger::*;
        match (self, trigger) {
            (_, DuplicateKeyReported) => DuplicateKey,
            (DuplicateKey, DuplicateKeyEnded) => StateLost,
            (DuplicateKey, _) => DuplicateKey,
            (_, LossDetected) => StateLost,
            (AwaitingPeers, LegacyProtocolInForce) => ReadOnly,
            (ReadOnly, CurrentProtocolInForce) => AwaitingPeers,
            (
                AwaitingPeers,
                StartVerified {
                    floor,
                    overridden_slot,
                },
            ) => overridden_slot.map_or(Signing { floor }, |slot| Overridden { slot }),
            (StateLost, FloorComputed(floor) | FloorPassed(floor)) => Signing { floor },
            (
                AwaitingPeers | StateLost | OverrideDisputed | Signing { .. },
                OverrideApplied(slot),
            ) => Overridden { slot },
            (AwaitingPeers | ReadOnly | Overridden { .. }, OverrideContradicted) => {
                OverrideDisputed
            }
            (OverrideDisputed, OverrideEnded) => AwaitingPeers,
            (Overridden { .. }, OverrideEnded) => Signing { floor: Slot(0) },
            _ => self,
        }
    }

    pub fn is_signing(self) -> bool {
        matches!(self, Self::Signing { .. } | Self::Overridden { .. })
    }

    /// Returns whether the WAL may omit signed messages that no floor or override covers.
    pub fn is_awaiting_floor(self) -> bool {
        matches!(
            self,
            Self::StateLost | Self::DuplicateKey | Self::OverrideDisputed
        )
    }
}

/// Why a validator may not sign with its clock after a boot (S8), unless `f + 1` signing peers support it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unsynchronized {
    /// The clocks may yet be corrected.
    BootWait { remaining_ms: u64 },
    /// The clock was over an hour past the start of the next slot when the process started.
    FarAheadOfChain { lead_ms: u64 },
}

/// What only more peers or a [`Resume`] can resolve.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ResumeReason {
    /// R6.1: only these validators could prove that a quorum was rolled back.
    SilentValidators(Vec<ValidatorIndex>),
    /// See [`Unsynchronized::FarAheadOfChain`].
    FarAheadOfChain { lead_ms: u64 },
    /// S8: the wall clock is ahead of the local clock by an unconfirmed step.
    ClockStep { step_ms: u64 },
}

/// An operator's statement that the chain has `chain_hash` at `slot`, that this validator's disk is
/// current, and that the time is `time_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Resume {
    pub slot: Slot,
    pub chain_hash: Hash,
    pub time_ms: u64,
}

/// A request to the operator: the [`Resume`] that matches the local state, and what it would resolve.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResumePrompt {
    pub resume: Resume,
    /// Not empty.
    pub reasons: Vec<ResumeReason>,
}

/// Why a [`Resume`] had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResumeRefusal {
    #[error("SLOT is {slot}, but this validator's finalized_slot is {finalized}")]
    WrongSlot { slot: Slot, finalized: Slot },
    #[error("CHAIN_HASH differs from this validator's chain hash of slot {slot}, which is {local}")]
    WrongChainHash { slot: Slot, local: Hash },
    #[error(
        "TIME differs from this host's clock by {} s, and at most {} s are accepted; correct the one that is wrong",
        difference_ms / 1_000,
        Resume::MAX_TIME_DIFFERENCE_MS / 1_000
    )]
    WrongTime { difference_ms: u64 },
}

impl Resume {
    /// The time that an operator has between reading a clock and running the command.
    pub const MAX_TIME_DIFFERENCE_MS: u64 = 300_000;
}

#[cfg(test)]
mod tests {
    use super::SigningState::*;
    use super::Trigger::*;
    use super::*;

    const SLOT: Slot = Slot(7);

    #[test]
    fn only_a_floor_or_an_override_leads_from_a_loss_to_signing() {
        let verified = StartVerified {
            floor: SLOT,
            overridden_slot: None,
        };
        let triggers = [
            LossDetected,
            DuplicateKeyReported,
            DuplicateKeyEnded,
            LegacyProtocolInForce,
            CurrentProtocolInForce,
            verified,
            OverrideContradicted,
            OverrideEnded,
        ];
        for state in [StateLost, DuplicateKey] {
            for trigger in triggers {
                let next = state.apply_trigger(trigger);
                assert!(matches!(next, StateLost | DuplicateKey), "{trigger:?}");
            }
        }
        for trigger in [
            FloorComputed(SLOT),
            FloorPassed(SLOT),
            OverrideApplied(SLOT),
        ] {
            assert!(StateLost.apply_trigger(trigger).is_signing());
            assert_eq!(DuplicateKey.apply_trigger(trigger), DuplicateKey);
            assert_eq!(ReadOnly.apply_trigger(trigger), ReadOnly);
        }
    }
}
