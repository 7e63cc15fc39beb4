//! A scenario's resolved times and faults of links, as text for scripts.

use anyhow::Result;

use super::{Effect, Scenario, ScheduledFault};

/// `None` is every validator and bank.
fn format_endpoints(validators: Option<&[usize]>) -> String {
    validators.map_or("all".into(), |validators| {
        Vec::from_iter(validators.iter().map(usize::to_string)).join(",")
    })
}

fn format_link_fault(fault: &ScheduledFault) -> Vec<String> {
    let end = fault.end_ms.map_or("-".into(), |end_ms| end_ms.to_string());
    let interval = format!("{} {end}", fault.start_ms);
    let selected = format_endpoints(Some(&fault.validators));
    let peers = format_endpoints(fault.peers.as_deref());
    let inbound = format!("drop {interval} {peers} {selected}");
    let outbound = format!("drop {interval} {selected} {peers}");
    let mut lines = match fault.effect {
        Effect::Cut => vec![inbound, outbound],
        Effect::CutInbound => vec![inbound],
        Effect::CutOutbound => vec![outbound],
        effect => vec![format!("external {interval} {effect}")],
    };
    let kind = if fault.is_outage {
        "outage"
    } else {
        "impairment"
    };
    lines.push(format!("{kind} {interval} {selected}"));
    lines
}

impl Scenario {
    /// Returns the output of `delmora testbed plan`: one line for each name and value.
    ///
    /// A fault of links adds `drop START END SENDERS RECEIVERS` or `external START END EFFECT`, and
    /// then `outage` or `impairment` with `START END VALIDATORS`. Times are milliseconds after the
    /// load's start, an `END` of `-` is none, and `all` includes the banks.
    pub fn format_plan(&self) -> Result<String> {
        let schedule = self.build_fault_schedule()?;
        let mut lines = vec![
            format!("prefilled_ids {}", self.prefilled_ids),
            format!("cores_per_validator {}", self.cores_per_validator),
            format!("warmup_ms {}", self.warmup_s * 1000),
            format!("duration_ms {}", self.duration_s * 1000),
            format!("drain_end_ms {}", self.get_drain_end_ms(&schedule)),
        ];
        let link_faults = schedule
            .iter()
            .filter(|fault| !fault.effect.is_process_fault());
        lines.extend(link_faults.flat_map(format_link_fault));
        Ok(lines.join("\n"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_fault_lines(name: &str) -> Vec<String> {
        let scenario = Scenario {
            validators: 4,
            ..Scenario::load_by_name(name).unwrap()
        };
        let plan = scenario.format_plan().unwrap();
        plan.lines().skip(5).map(String::from).collect()
    }

    #[test]
    fn a_cut_lists_senders_before_receivers() {
        assert_eq!(
            list_fault_lines("gray-failure")[..4],
            [
                "drop 9000 24000 0 1,2,3",
                "impairment 9000 24000 0",
                "drop 51000 66000 1,2,3 0",
                "outage 51000 66000 0"
            ]
        );
    }

    #[test]
    fn loss_is_external_and_process_faults_are_omitted() {
        assert_eq!(
            list_fault_lines("packet-loss"),
            ["external 0 - 1% loss", "impairment 0 - 0,1,2,3"]
        );
        assert!(list_fault_lines("max-faults").is_empty());
    }
}
