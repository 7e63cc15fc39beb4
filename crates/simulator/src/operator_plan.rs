//! The changes that the operators plan, and their progress.

use std::collections::VecDeque;

use delmora_types::governance::{Change, TrustedConfiguration};
use delmora_types::{MemberId, ValidatorIndex};
use rand::Rng;

use crate::random::sample_choice;
use crate::{Misbehavior, ValidatorSet};

/// Any number of retired validators may do these. Forging the history of their own slots is outside
/// the fault model.
const RETIRED_MISBEHAVIORS: [Misbehavior; 5] = [
    Misbehavior::FalseStatus,
    Misbehavior::FalseRejoinAnswer,
    Misbehavior::SilentHistory,
    Misbehavior::Flooder,
    Misbehavior::Garbler,
];

/// A change whose operations are chosen once the one before it is executed.
#[derive(Clone, Copy, Debug, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum PlannedChange {
    ReplaceMemberKey(MemberId),
    ToggleSuspension(MemberId),
    SetMaxBlockBytes(u64),
    RaiseProtocolVersion,
    /// Sets the default limits. It waits until protocol version 4 is in force.
    SetIdLimits {
        quota: u64,
        import_allowance: u64,
    },
    MoveValidator,
    /// Prefers leaders in the first two regions.
    SetLeaderRegions,
    /// Adds the next unused validators, and removes random ones.
    ReplaceValidators {
        added_count: usize,
        removed_count: usize,
    },
    /// Replaces every validator, and requires a fault margin of the new set.
    ReplaceAllWithMargin(u32),
    /// Removes random validators, until the set just tolerates the scenario's faults.
    ShrinkValidators,
    RemoveValidator(ValidatorIndex),
    /// It is abandoned if the key generation ends first.
    CancelValidatorChange,
}

/// What becomes of a validator once it reports that it may be stopped. Unless it keeps running,
/// the joining validators are the bootstrap peers of all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetiredBehavior {
    KeepRunning,

    Stop,
    Misbehave(Misbehavior),
}

impl RetiredBehavior {
    pub(crate) fn sample_variant(random: &mut impl Rng) -> Self {
        let misbehavior = Self::Misbehave(sample_choice(random, &RETIRED_MISBEHAVIORS));
        sample_choice(
            random,
            &[Self::KeepRunning, Self::Stop, misbehavior, misbehavior],
        )
    }
}

#[derive(Default)]
pub(crate) struct Operators {
    /// Each with its earliest time.
    pub plan: VecDeque<(u64, PlannedChange)>,
    pub approved: Option<Change>,
    pub added_count: usize,
    /// The validators that have reported that they may be stopped.
    pub retired: ValidatorSet,
    pub trusted_configuration: Option<TrustedConfiguration>,
    pub has_bootstrap_peers: bool,
}
