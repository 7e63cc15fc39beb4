//! The `[[faults]]` tables of a scenario, and their expansion into a schedule.

use std::fmt;

use anyhow::{Context, Result, ensure};
use delmora_types::Configuration;
use serde::Deserialize;

use super::selector::{Selector, parse_percent};

const MAX_REPETITION_COUNT: u64 = 100_000;
const MAX_TIME_MS: u128 = 24 * 3_600_000;
const MAX_DELAY_MS: u64 = 60_000;

/// A length of time.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub enum TimeSpan {
    /// `"500ms"`, `"2s"` or `"5min"`.
    Milliseconds(u64),
    /// `"25%"` of the run's duration.
    Percent(f64),
}

impl TryFrom<String> for TimeSpan {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let parse_milliseconds = || {
            let time_ms = humantime::parse_duration(&text).ok()?.as_millis();
            (time_ms <= MAX_TIME_MS).then_some(Self::Milliseconds(time_ms as u64))
        };
        parse_percent(&text)
            .map(Self::Percent)
            .or_else(parse_milliseconds)
            .with_context(|| {
                format!(
                    r#"time is {text:?}, expected up to a day, such as "2s", or "0%" to "100%""#
                )
            })
    }
}

impl TimeSpan {
    pub(crate) fn resolve_ms(self, run_duration_ms: u64) -> u64 {
        match self {
            Self::Milliseconds(time_ms) => time_ms,
            Self::Percent(percent) => (run_duration_ms as f64 * percent / 100.0) as u64,
        }
    }
}

/// What a fault does to the selected validators.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    /// SIGSTOP: silent, with sockets open.
    Freeze,
    /// SIGKILL, and a start when the fault ends.
    Kill,
    /// SIGTERM, and a start when the fault ends.
    Restart,
    /// SIGKILL and deletion of the data directory, and a start when the fault ends.
    Wipe,
    /// The process gets this percentage of each of its cores, of which it has two by default.
    CpuPercent(f64),
    /// Each `fsync` and `fdatasync` of the process takes this much longer.
    SyncDelayMs(u64),
    /// Their links carry nothing in either direction.
    Cut,
    /// Their links carry nothing towards them.
    CutInbound,
    /// Their links carry nothing from them.
    CutOutbound,
    /// Additional one-way delay on their links.
    DelayMs(u64),
    /// Packet loss on their links, in each direction.
    LossPercent(f64),
    /// Bandwidth limit of each of them.
    BandwidthMbitS(f64),
}

impl Effect {
    /// Returns whether the validator's process is absent during the fault.
    pub fn is_process_exit(self) -> bool {
        matches!(self, Self::Kill | Self::Restart | Self::Wipe)
    }

    /// Returns whether the fault acts on a process instead of on links.
    pub fn is_process_fault(self) -> bool {
        self.is_process_outage() || matches!(self, Self::CpuPercent(_) | Self::SyncDelayMs(_))
    }

    fn is_process_outage(self) -> bool {
        self.is_process_exit() || self == Self::Freeze
    }

    /// Returns the share of each of its cores that a running process gets during the fault.
    pub fn get_cpu_share(self) -> f64 {
        match self {
            Self::Freeze => 0.0,
            Self::CpuPercent(percent) => percent / 100.0,
            _ => 1.0,
        }
    }

    /// Returns how much longer each sync takes during the fault.
    pub fn get_sync_delay_ms(self) -> u64 {
        match self {
            Self::SyncDelayMs(delay_ms) => delay_ms,
            _ => 0,
        }
    }

    /// Returns whether the fault can keep a validator from finalizing its banks' transfers.
    pub fn is_disabling(self) -> bool {
        self.is_process_outage() || matches!(self, Self::Cut | Self::CutInbound | Self::CutOutbound)
    }

    fn is_pairwise(self) -> bool {
        !self.is_process_fault() && !matches!(self, Self::BandwidthMbitS(_))
    }

    fn validate_limits(self) -> Result<()> {
        match self {
            Self::CpuPercent(percent) => ensure!(
                (1.0..=100.0).contains(&percent),
                "cpu_percent is {percent}, expected 1 to 100"
            ),
            Self::DelayMs(delay_ms) => ensure!(
                delay_ms <= MAX_DELAY_MS,
                "delay_ms is {delay_ms}, expected at most {MAX_DELAY_MS}"
            ),
            Self::SyncDelayMs(delay_ms) => ensure!(
                delay_ms <= MAX_DELAY_MS,
                "sync_delay_ms is {delay_ms}, expected at most {MAX_DELAY_MS}"
            ),
            Self::LossPercent(percent) => ensure!(
                (0.0..100.0).contains(&percent),
                "loss_percent is {percent}, expected at least 0 and less than 100"
            ),
            Self::BandwidthMbitS(rate) => ensure!(
                (0.01..=1e6).contains(&rate),
                "bandwidth_mbit_s is {rate}, expected 0.01 to 1000000"
            ),
            _ => {}
        }
        Ok(())
    }
}

impl fmt::Display for Effect {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Freeze => write!(formatter, "freeze"),
            Self::Kill => write!(formatter, "kill"),
            Self::Restart => write!(formatter, "restart"),
            Self::Wipe => write!(formatter, "wipe"),
            Self::CpuPercent(percent) => write!(formatter, "{percent}% CPU limit"),
            Self::SyncDelayMs(delay_ms) => write!(formatter, "{delay_ms} ms sync delay"),
            Self::Cut => write!(formatter, "cut"),
            Self::CutInbound => write!(formatter, "inbound cut"),
            Self::CutOutbound => write!(formatter, "outbound cut"),
            Self::DelayMs(delay_ms) => write!(formatter, "{delay_ms} ms delay"),
            Self::LossPercent(percent) => write!(formatter, "{percent}% loss"),
            Self::BandwidthMbitS(rate) => write!(formatter, "{rate} Mbit/s limit"),
        }
    }
}

/// The other end of the links that a fault affects.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub enum Peers {
    /// `"others"`: the validators that the fault does not select, and no bank.
    Others,
    /// These validators.
    Selected(Selector),
}

impl TryFrom<toml::Value> for Peers {
    type Error = anyhow::Error;

    fn try_from(value: toml::Value) -> Result<Self> {
        if value.is_table() {
            return Ok(Self::Selected(value.try_into()?));
        }
        ensure!(
            value.as_str() == Some("others"),
            r#"peers is {value}, expected a selector or "others""#
        );
        Ok(Self::Others)
    }
}

/// One `[[faults]]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// What happens.
    pub effect: Effect,
    /// The affected validators; all by default.
    #[serde(default)]
    pub validators: Selector,
    /// The other end of the affected links; every validator and bank by default.
    pub peers: Option<Peers>,
    /// Onset, after the warm-up. Without it the fault starts with the warm-up.
    pub at: Option<TimeSpan>,
    /// Without it, `restart` and `wipe` end at once, and other faults outlast the measurement.
    pub duration: Option<TimeSpan>,
    /// Repeats the fault with this period until the load ends (flapping).
    pub period: Option<TimeSpan>,
    /// Whether each repetition selects the next validators (a rolling fault).
    #[serde(default)]
    pub rotate: bool,
}

/// One occurrence of a fault. Times count from the start of the warm-up.
#[derive(Clone, Debug, PartialEq)]
pub struct ScheduledFault {
    /// What happens.
    pub effect: Effect,
    /// The affected validators, in ascending order.
    pub validators: Vec<usize>,
    /// The other end of the affected links; `None` is every validator and bank.
    pub peers: Option<Vec<usize>>,
    /// Whether the affected validators cannot take part in agreement at all.
    pub is_outage: bool,
    /// Onset.
    pub start_ms: u64,
    /// End; `None` if the fault outlasts the measurement.
    pub end_ms: Option<u64>,
}

impl Fault {
    /// Returns the occurrences of this fault in a run of the given size and length.
    pub fn build_schedule(
        &self,
        validator_count: usize,
        warmup_ms: u64,
        duration_ms: u64,
    ) -> Result<Vec<ScheduledFault>> {
        self.effect.validate_limits()?;
        ensure!(
            self.peers.is_none() || self.effect.is_pairwise(),
            "peers does not apply to the effect {}",
            self.effect
        );
        let at_ms = self.at.map(|at| at.resolve_ms(duration_ms));
        ensure!(
            at_ms.is_none_or(|at_ms| at_ms < duration_ms),
            "at is {} ms, expected less than the run's duration of {duration_ms} ms",
            at_ms.unwrap_or_default()
        );
        let first_start_ms = at_ms.map_or(0, |at_ms| warmup_ms + at_ms);
        let length_ms = self
            .duration
            .map(|length| length.resolve_ms(duration_ms))
            .or(matches!(self.effect, Effect::Restart | Effect::Wipe).then_some(0));

        let remaining_ms = warmup_ms + duration_ms - first_start_ms;
        let period_ms = self
            .period
            .map_or(remaining_ms, |period| period.resolve_ms(duration_ms));
        ensure!(
            self.period.is_none() || length_ms.is_some_and(|length_ms| length_ms < period_ms),
            "period is {period_ms} ms, which requires a shorter duration"
        );
        let repetition_count = remaining_ms.div_ceil(period_ms);
        ensure!(
            repetition_count <= MAX_REPETITION_COUNT,
            "period yields {repetition_count} repetitions, expected at most {MAX_REPETITION_COUNT}"
        );

        let quorum = validator_count - Configuration::compute_max_faults(validator_count);
        (0..repetition_count)
            .map(|repetition| {
                let rotation = if self.rotate { repetition as usize } else { 0 };
                let start_ms = first_start_ms + repetition * period_ms;
                let validators = self
                    .validators
                    .select_validators(validator_count, rotation)?;
                let (peers, is_isolated) = match &self.peers {
                    None => (None, true),
                    Some(Peers::Others) => {
                        let others =
                            (0..validator_count).filter(|index| !validators.contains(index));
                        (Some(others.collect()), validators.len() < quorum)
                    }
                    Some(Peers::Selected(peers)) => {
                        (Some(peers.select_validators(validator_count, 0)?), false)
                    }
                };
                let lacks_quorum =
                    is_isolated && matches!(self.effect, Effect::Cut | Effect::CutInbound);
                Ok(ScheduledFault {
                    effect: self.effect,
                    validators,
                    peers,
                    is_outage: self.effect.is_process_outage() || lacks_quorum,
                    start_ms,
                    end_ms: length_ms.map(|length_ms| start_ms + length_ms),
                })
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn schedule_from_toml(text: &str) -> Result<Vec<ScheduledFault>> {
        toml::from_str::<Fault>(text)?.build_schedule(4, 1000, 10_000)
    }

    #[test]
    fn rolling_fault_repeats_on_successive_validators() {
        let text = "effect = 'kill'\nvalidators.count = 1\nat = '20%'\nduration = '1s'\nperiod = '3s'\nrotate = true";
        let occurrences: Vec<_> = schedule_from_toml(text)
            .unwrap()
            .into_iter()
            .map(|fault| (fault.validators[0], fault.start_ms, fault.end_ms))
            .collect();
        assert_eq!(
            occurrences,
            [
                (3, 3000, Some(4000)),
                (0, 6000, Some(7000)),
                (1, 9000, Some(10_000))
            ]
        );
    }

    #[test]
    fn invalid_faults_name_the_cause() {
        for (text, expected) in [
            ("effect = 'cut'\nat = '10s'", "at is 10000 ms"),
            ("effect = 'cut'\nat = 'soon'", "time is \"soon\""),
            (
                "effect = 'cut'\nperiod = '1s'",
                "requires a shorter duration",
            ),
            (
                "effect = 'restart'\nperiod = '0s'",
                "requires a shorter duration",
            ),
            ("effect = 'kill'\npeers = {}", "peers does not apply"),
            ("effect.cpu_percent = 0.5", "cpu_percent is 0.5"),
            ("effect.loss_percent = 100", "loss_percent is 100"),
        ] {
            let message = schedule_from_toml(text).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
