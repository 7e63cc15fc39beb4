//! The faults that a simulation can suffer. Each one lasts from its start to its end, and any
//! number of them may overlap.

use std::ops::RangeInclusive;

use delmora_storage::DiskFault;
use delmora_types::ValidatorIndex;

use crate::{Selector, ValidatorSet};

/// Names a started fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FaultId(pub(crate) u64);

/// How a process stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// Its sockets close. Writes that reached the kernel survive, unsynced.
    Kill,
    /// Like `Kill`, and the host boots, so its runtime record is lost.
    Reboot,
    /// The host boots too. Its peers notice nothing. Unsynced writes are lost or torn, and recovery may be interrupted
    /// by further power losses.
    PowerLoss,
}

/// Damage to synced data. The validator counts among the `f` faults until it passes its floor (R6.4).
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum DiskLoss {
    Wipe,
    /// Restores the copy made by [`Simulation::create_backup`], or an empty disk if there is none.
    Rollback,
    /// Like `Rollback`, on a host that does not boot.
    VolumeRollback,
    /// Like `Rollback`, and the WAL is marked as a copy, as the node or the runbook does.
    MarkedRollback,
    /// One fault in the WAL or the archive.
    Damage(Store, DiskFault),
}

/// A part of a validator's storage. Each local one is named like its directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Store {
    Wal,
    Archive,
    Index,
    ColdStore,
}

/// What happens to the messages of a directed link.
#[derive(Clone, Debug, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum LinkEffect {
    /// The connection closes, in both directions, and loses the messages in flight.
    Disconnect,
    /// Messages wait until the fault ends.
    Hold,
    /// Messages are lost. The sender gets a link reset when the fault ends.
    Drop,
    /// Like `Drop`, for selected messages only.
    DropSelected(Selector),
    /// Like `Hold`, but each lane flows until its first selected message.
    HoldFromSelected(Selector),
    /// `percent` of the messages take `delay_ms` longer, and later ones queue behind them.
    Delay {
        percent: u32,
        delay_ms: RangeInclusive<u64>,
    },
}

/// A disturbance of validators or links.
#[derive(Clone, Debug, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Fault {
    /// The processes restart when the fault ends.
    Crash(ValidatorSet, Crash),
    /// The processes take no step, with their sockets open.
    Pause(ValidatorSet),
    Link {
        from: ValidatorSet,
        to: ValidatorSet,
        effect: LinkEffect,
    },
    /// `effect` in both directions between the validators and all others.
    Partition(ValidatorSet, LinkEffect),
    /// Caps what each of the validators sends on each lane.
    Bandwidth {
        validators: ValidatorSet,
        bytes_per_second: u64,
    },
    /// The wall clocks step by `offset_ms`, and step back when the fault ends.
    ClockStep {
        validators: ValidatorSet,
        offset_ms: i64,
    },
    /// Every fsync takes `delay_ms` longer.
    SlowDisk {
        validators: ValidatorSet,
        delay_ms: u64,
    },
    /// All work takes `factor` times as long, if the scenario charges costs.
    SlowCpu {
        validators: ValidatorSet,
        factor: u64,
    },
    /// Writes stop part-way and fail, and are retried.
    FullDisk(ValidatorSet),
    /// Requests to the cold stores fail.
    ColdStoreOutage(ValidatorSet),
    /// The adversarial scheduler controls agreement messages.
    Adversary,
}

impl Fault {
    pub(crate) fn get_link_effect(
        &self,
        sender: ValidatorIndex,
        recipient: ValidatorIndex,
    ) -> Option<&LinkEffect> {
        match self {
            Self::Link { from, to, effect } if from.contains(sender) && to.contains(recipient) => {
                Some(effect)
            }
            Self::Partition(side, effect) if side.contains(sender) != side.contains(recipient) => {
                Some(effect)
            }
            _ => None,
        }
    }
}
