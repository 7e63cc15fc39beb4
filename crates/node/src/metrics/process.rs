//! Resource usage of this process.

use std::{fmt, fs};

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use nix::unistd::{SysconfVar, sysconf};
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;

use super::encoding::encode_metric;
use crate::log_queue::get_dropped_line_count;

pub(crate) fn encode_process(encoder: &mut DescriptorEncoder) -> fmt::Result {
    encode_metric(
        encoder,
        "delmora_dropped_log_lines",
        "Log lines that standard error did not accept.",
        ConstCounter::new(get_dropped_line_count()),
    )?;
    if let Some(seconds) = get_cpu_seconds() {
        encode_metric(
            encoder,
            "process_cpu_seconds",
            "User and system time.",
            ConstCounter::new(seconds),
        )?;
    }
    if let Some(bytes) = get_resident_bytes() {
        encode_metric(
            encoder,
            "process_resident_memory_bytes",
            "Resident set size.",
            ConstGauge::new(bytes),
        )?;
    }
    Ok(())
}

/// Returns user plus system time.
fn get_cpu_seconds() -> Option<f64> {
    let usage = getrusage(UsageWho::RUSAGE_SELF).ok()?;
    Some((usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6)
}

/// Returns `None` on a system without `/proc`.
fn get_resident_bytes() -> Option<i64> {
    let statistics = fs::read_to_string("/proc/self/statm").ok()?;
    let page_count: i64 = statistics.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * sysconf(SysconfVar::PAGE_SIZE).ok()??)
}
