//! One row for each second of a measurement.

use strum::{EnumCount, VariantArray};

use super::block_totals::BlockTotals;
use crate::selector::TrafficClass;
use crate::{Simulation, Summary};

/// The core's events that indicate congestion, by name.
const PRINTED_EVENTS: [&str; 11] = [
    "timed_out_by_deadline",
    "message_escalated",
    "batch_missed_target",
    "batch_resent",
    "batch_requested",
    "block_requested",
    "batch_refused",
    "batch_relayed_by_standby",
    "reported_overload",
    "request_refused",
    "transfer_deferred",
];

/// The counters at the previous row.
#[derive(Default)]
pub(super) struct Timeline {
    summary: Summary,
    sent_bytes: [u64; TrafficClass::COUNT],
    busy_us: u64,
}

impl Timeline {
    /// Traffic and CPU are means over the honest validators, queues are maxima, and events are sums.
    pub fn print_row(&mut self, simulation: &Simulation, pool_bytes: usize) {
        let (now_ms, summary) = (simulation.get_now_ms(), simulation.get_summary());
        let honest = simulation.scenario.get_honest_validators();
        let get_mean = |total: u64| total as f64 / honest.len() as f64;
        let totals = BlockTotals::new(simulation, self.summary.slot_count + 1..=summary.slot_count);
        let [fast_count, backup_count, coin_count] = totals.slot_counts;
        let mut row = format!(
            "{:>3} s | tip {:>3} lowest {:>3} fast {fast_count:>2} backup {backup_count:>2} coin {coin_count:>2} \
             | applied {:>6} repeated {:>5} expired {:>5} open {:>7} | MB",
            now_ms / 1_000,
            summary.slot_count,
            simulation.get_lowest_finalized(honest).0,
            totals.applied_count,
            totals.repeated_count,
            totals.expired_count,
            simulation.count_open_transfers(),
        );
        for (index, class) in TrafficClass::VARIANTS.iter().enumerate() {
            let megabytes = get_mean(simulation.sent_bytes[index] - self.sent_bytes[index]) / 1e6;
            row += &format!(" {} {megabytes:>4.1}", <&str>::from(class));
        }
        let get_max_ms = |get_delay_ms: &dyn Fn(usize) -> u64| {
            let nodes = honest.iter().map(|validator| validator.to_usize());
            nodes.map(get_delay_ms).max().unwrap_or(0)
        };
        let busy_us = simulation.get_busy_us();
        row += &format!(
            " pool {:>3} | messages {:>4.0} cores {:.2} | queue_ms foreground {:>4} background {:>4} uplink {:>4} |",
            pool_bytes / 1_000_000,
            get_mean(summary.message_count - self.summary.message_count),
            get_mean(busy_us - self.busy_us) / 1e6,
            get_max_ms(&|node| simulation.nodes[node].processor.get_step_delay_ms(now_ms)),
            get_max_ms(&|node| simulation.nodes[node].processor.get_job_delay_ms(now_ms)),
            get_max_ms(&|node| simulation.network.uplinks[node].get_queue_delay_ms(now_ms)),
        );
        for name in PRINTED_EVENTS {
            let [previous_count, count] = [&self.summary, &summary]
                .map(|summary| summary.events.get(name).map_or(0, |event| event.count));
            if count > previous_count {
                row += &format!(" {name} {}", count - previous_count);
            }
        }
        println!("{row}");
        *self = Self {
            summary,
            sent_bytes: simulation.sent_bytes,
            busy_us,
        };
    }
}
