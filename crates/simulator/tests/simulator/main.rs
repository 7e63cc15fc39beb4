//! Tests that run the core in the simulator. All times are virtual, so none depends on the machine.

mod backlog;
mod central_leaders;
mod chain_quality;
mod congestion;
mod data_path;
mod failure_detector;
mod fault_cases;
mod isolation;
mod leader_attacks;
mod markers;
mod mutations;
mod pending;
mod reconfiguration;
mod refusals;
mod regressions;
mod relays;
mod resource_attacks;
mod sampled_view_faults;
mod sampled_views;
mod seeds;
mod slow_execution;
mod support;
