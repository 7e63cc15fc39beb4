//! Faults that were injected by other means, as the command line describes them.

use anyhow::{Context, Result, ensure};

use super::merged::History;
use super::record::FaultInterval;
use crate::regions::list_region_validators;

impl History {
    /// Adds a fault written `START_MS:END_MS:VALIDATORS`. The times are Unix times; `END_MS` is empty
    /// if the fault outlasted the records. `VALIDATORS` lists regions, indexes and ranges such as
    /// `90-99`, separated by commas.
    pub fn add_described_fault(&mut self, text: &str, is_outage: bool) -> Result<()> {
        let fault = self
            .parse_fault(text, is_outage)
            .with_context(|| format!("invalid fault {text:?}"))?;
        self.faults.push(fault);
        Ok(())
    }

    fn parse_fault(&self, text: &str, is_outage: bool) -> Result<FaultInterval> {
        let fields: Vec<&str> = text.split(':').collect();
        let [start, end, selection] = fields
            .try_into()
            .ok()
            .context("expected START_MS:END_MS:VALIDATORS")?;
        let start_ms: u64 = start
            .parse()
            .context("START_MS is not a Unix time in milliseconds")?;
        let end_ms = (!end.is_empty())
            .then(|| end.parse())
            .transpose()
            .context("END_MS is not a Unix time in milliseconds")?;
        ensure!(
            end_ms.is_none_or(|end_ms| start_ms <= end_ms),
            "END_MS precedes START_MS"
        );
        let mut validators = Vec::new();
        for item in selection.split(',') {
            validators.extend(self.parse_validators(item)?);
        }
        validators.sort_unstable();
        validators.dedup();
        let name = if is_outage { "outage" } else { "impairment" };
        Ok(FaultInterval {
            name: name.to_owned(),
            validators,
            is_outage,
            start_ms,
            end_ms,
        })
    }

    fn parse_validators(&self, item: &str) -> Result<Vec<usize>> {
        let regions = &self.network.validator_regions;
        let region_validators = list_region_validators(regions, item);
        if !region_validators.is_empty() {
            return Ok(region_validators);
        }
        let (first, last) = item.split_once('-').unwrap_or((item, item));
        let bounds = first.parse::<usize>().ok().zip(last.parse::<usize>().ok());
        let (first, last) = bounds
            .filter(|(first, last)| first <= last && *last < regions.len())
            .with_context(|| {
                format!(
                    "{item:?} is not a region, an index or a range below {}",
                    regions.len()
                )
            })?;
        Ok((first..=last).collect())
    }
}
