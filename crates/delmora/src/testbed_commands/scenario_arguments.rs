//! Flags that `bench`, `load`, `devnet` and `testbed deploy` share.

use anyhow::Result;
use clap::Args;
use delmora_testbed::deployment::merge_tables;
use delmora_testbed::scenario::Scenario;
use delmora_testbed::workload::{IdFormat, Signing, TransferSizes};

/// Overrides of a scenario's times.
#[derive(Args)]
pub struct TimingOverrides {
    /// Seconds of measured load.
    #[arg(long, value_name = "SECONDS")]
    duration: Option<u64>,
    /// Seconds of load before the measurement.
    #[arg(long, value_name = "SECONDS")]
    warmup: Option<u64>,
    /// Seconds after the last arrival or heal at which pending transfers count as unfinished.
    #[arg(long, value_name = "SECONDS")]
    drain_timeout: Option<u64>,
}

impl TimingOverrides {
    pub fn apply_overrides(&self, scenario: &mut Scenario) {
        scenario.duration_s = self.duration.unwrap_or(scenario.duration_s);
        scenario.warmup_s = self.warmup.unwrap_or(scenario.warmup_s);
        scenario.drain_timeout_s = self.drain_timeout.unwrap_or(scenario.drain_timeout_s);
    }
}

/// Overrides of a scenario's load.
#[derive(Args)]
#[command(next_help_heading = "Load")]
pub struct LoadOverrides {
    /// Transfers per second, over all banks.
    #[arg(long, value_name = "R")]
    rate: Option<f64>,
    #[command(flatten)]
    timing: TimingOverrides,
    /// Number of banks.
    #[arg(long, value_name = "COUNT")]
    banks: Option<u32>,
    /// Wire size of every transfer.
    #[arg(long, value_name = "BYTES")]
    transfer_bytes: Option<usize>,
    /// Milliseconds from a transfer's arrival to its deadline.
    #[arg(long, value_name = "MS")]
    validity_ms: Option<u64>,
    /// Use random transfer ids, even if the scenario asks for UUIDv7.
    #[arg(long)]
    random_ids: bool,
    /// Sign each transfer, or each request's transfers together.
    #[arg(long, value_parser = ["single", "bundle"])]
    signing: Option<String>,
    /// Make this validator every bank's first choice.
    #[arg(long, value_name = "INDEX")]
    home_validator: Option<usize>,
    /// Seed of the load [default: random].
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
}

impl LoadOverrides {
    pub fn apply_overrides(&self, scenario: &mut Scenario) {
        self.timing.apply_overrides(scenario);
        let load = &mut scenario.load;
        load.rate = self.rate.unwrap_or(load.rate);
        load.set_bank_count(self.banks.unwrap_or(load.banks));
        load.transfer_bytes = self
            .transfer_bytes
            .map_or(load.transfer_bytes, TransferSizes::from_constant);
        load.validity_ms = self.validity_ms.or(load.validity_ms);
        load.home_validator = self.home_validator.or(load.home_validator);
        load.signing = match self.signing.as_deref() {
            Some("single") => Signing::Single,
            Some(_) => Signing::Bundle,
            None => load.signing,
        };
        if self.random_ids {
            load.id_format = IdFormat::Random;
        }
    }

    /// A random seed has 32 bits, so that it survives JSON parsers that use floating point.
    pub fn choose_seed(&self) -> u64 {
        self.seed.unwrap_or_else(|| rand::random::<u32>().into())
    }
}

/// Overrides of a scenario's genesis parameters and validator config.
#[derive(Args)]
#[command(next_help_heading = "Validators")]
pub struct NetworkOverrides {
    /// Leader views between the fast path and the coin views.
    #[arg(long, value_name = "B")]
    backup_views: Option<u32>,
    /// Size limit of a block.
    #[arg(long, value_name = "BYTES")]
    max_block_bytes: Option<usize>,
    /// How votes travel.
    #[arg(long, value_parser = ["collectors", "all-to-all"])]
    vote_routing: Option<String>,
    /// How batches travel.
    #[arg(long, value_parser = ["relays", "direct"])]
    batch_routing: Option<String>,
    /// Synthetic ids in each transfer index, for `bench` and `testbed prefill`.
    #[arg(long, value_name = "COUNT")]
    prefilled_ids: Option<u64>,
    /// TOML to merge into every validator's config, such as consensus.max_leader_timeout_ms=0.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<toml::Table>,
}

impl NetworkOverrides {
    pub fn apply_overrides(&self, scenario: &mut Scenario) -> Result<()> {
        scenario.prefilled_ids = self.prefilled_ids.unwrap_or(scenario.prefilled_ids);
        scenario.parameters.backup_views = self.backup_views.or(scenario.parameters.backup_views);
        scenario.parameters.max_block_bytes =
            self.max_block_bytes.or(scenario.parameters.max_block_bytes);
        for (key, value) in [
            ("vote_routing", &self.vote_routing),
            ("batch_routing", &self.batch_routing),
        ] {
            if let Some(value) = value {
                merge_tables(
                    &mut scenario.validator_config,
                    &format!("consensus.{key} = {value:?}").parse()?,
                );
            }
        }
        for setting in &self.settings {
            merge_tables(&mut scenario.validator_config, setting);
        }
        Ok(())
    }
}
