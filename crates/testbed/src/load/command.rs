//! `delmora load`: one shard of a load, against a running network.

use std::path::PathBuf;

use anyhow::{Result, ensure};

use super::generator::{LoadGenerator, SIGNING_LEAD_MS};
use crate::clock::get_unix_time_ms;
use crate::deployment::Deployment;
use crate::history::{History, Recorder};
use crate::regions::list_distinct_regions;
use crate::report::LoadFigures;
use crate::scenario::Scenario;
use crate::workload::{BankPlacement, Workload};
use crate::{Shard, StopSignal};

/// The inputs of [`run_load`].
#[derive(Clone, Debug)]
pub struct LoadOptions {
    /// Supplies the workload, the warm-up, the duration and the drain timeout. Its faults are not injected.
    pub scenario: Scenario,
    /// Seed of arrival times and transfer contents.
    pub seed: u64,
    /// The Unix time at which all shards start; by default, as soon as the clients are connected.
    pub start_time_ms: Option<u64>,
    /// Without `region`, selects the banks by the index of their home validator. With it, divides that region's banks.
    pub shard: Shard,
    /// Restricts the load to the banks of one region.
    pub region: Option<String>,
    /// The record file to create.
    pub record_file: Option<PathBuf>,
}

fn select_banks(
    validator_regions: &[String],
    workload: &Workload,
    shard: Shard,
    region: Option<&str>,
) -> Result<Vec<u32>> {
    let (placement, bank_count) = (
        BankPlacement::new(workload, validator_regions),
        workload.get_member_count(),
    );
    let Some(region) = region else {
        return Ok((0..bank_count)
            .filter(|&bank| shard.contains_item(placement.get_nearest_validator(bank) as u64))
            .collect());
    };
    let regions = list_distinct_regions(validator_regions);
    ensure!(
        regions.contains(&region),
        "region is {region:?}, expected one of {}",
        regions.join(", ")
    );
    let region_banks = (0..bank_count).filter(|&bank| placement.get_region(bank) == region);
    Ok((0..)
        .zip(region_banks)
        .filter(|(item, _)| shard.contains_item(*item))
        .map(|(_, bank)| bank)
        .collect())
}

/// Runs one shard of a load against `deployment`, and returns what its banks saw.
pub async fn run_load(
    deployment: &Deployment,
    options: LoadOptions,
    stop: StopSignal,
) -> Result<LoadFigures> {
    let network = deployment.summarize_network();
    let scenario = &Scenario {
        validators: network.validator_regions.len(),
        ..options.scenario
    };
    scenario.validate_load()?;
    scenario.load.validate_indexes(scenario.validators)?;
    // This command injects no fault, so a schedule that does not fit the network is no error.
    let schedule = scenario.build_fault_schedule().unwrap_or_default();
    let banks = select_banks(
        &network.validator_regions,
        &scenario.load,
        options.shard,
        options.region.as_deref(),
    )?;
    let temporary_directory = tempfile::tempdir()?;
    let record_file = options
        .record_file
        .unwrap_or_else(|| temporary_directory.path().join("load.records"));
    let recorder = Recorder::create_file(&record_file, &network)?;
    let generate_load = async {
        let generator =
            LoadGenerator::connect_banks(deployment, scenario, &schedule, &banks).await?;
        let start_time_ms = options
            .start_time_ms
            .unwrap_or_else(|| get_unix_time_ms() + SIGNING_LEAD_MS);
        let plan =
            scenario.build_load_plan(&deployment.genesis, options.seed, start_time_ms, banks);
        plan.validate_limits()?;
        let deadline_ms = start_time_ms + scenario.get_drain_end_ms(&schedule);
        generator.run_plan(&plan, deadline_ms, &recorder).await
    };
    let result = stop.run_cancellable(generate_load).await;
    recorder.finish_file()?;
    ensure!(result?.is_some(), "interrupted by a signal");
    LoadFigures::from_history(&History::read_files(&[record_file])?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_partition_the_banks_by_home_validator_or_inside_a_region() {
        let regions = ["a", "a", "b", "b"].map(String::from);
        let select = |shard: &str, region| {
            select_banks(
                &regions,
                &Workload {
                    banks: 9,
                    ..Workload::default()
                },
                shard.parse().unwrap(),
                region,
            )
            .unwrap()
        };
        let by_validator = ["0/4", "1/4", "2/4", "3/4"].map(|shard| select(shard, None));
        assert_eq!(
            by_validator,
            [vec![0, 4, 8], vec![2, 6], vec![1, 5], vec![3, 7]]
        );
        assert_eq!(select("0/1", Some("b")), [1, 3, 5, 7]);
        assert_eq!(select("1/3", Some("a")), [2, 8]);
    }
}
