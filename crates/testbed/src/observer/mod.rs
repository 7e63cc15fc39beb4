//! Observation of validators through their API: cheaply during a run, and in full after it.

mod api;
mod audit;
mod commands;
mod finalizations;
mod metrics;

pub(crate) use api::ValidatorApi;
pub(crate) use audit::{Auditor, iter_segments};
pub use commands::{run_audit, run_observer};
pub(crate) use finalizations::{Tip, record_finalizations};
pub(crate) use metrics::{
    BYTES_SENT_METRIC, EVENTS_METRIC, STAGES_METRIC, find_label, record_metrics,
};
