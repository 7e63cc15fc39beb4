//! What the banks submit, when and where. All of it follows from a [`LoadPlan`].

mod placement;
mod plan;
mod surge;
mod transfers;

pub(crate) use placement::BankPlacement;
pub use plan::{
    IdFormat, LoadPlan, MAX_TRANSFER_BYTES, MIN_TRANSFER_BYTES, SharedHome, Signing, TransferSizes,
    Workload,
};
pub use surge::Surge;
pub(crate) use transfers::{Arrival, CONFLICTING_RUN_BIT, TransferTag, build_bodies};
