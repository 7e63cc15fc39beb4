//! Net debit caps, totals and settlement cycles (N1 to N4).
//!
//! A network has this state once its genesis or a change gives it settlement terms. It has totals
//! only in the currencies that have a cap, so no member can make it grow.

mod account;
mod agent_key;
mod book;
mod cap_check;
mod record;
mod state;
mod stored;
mod terms;
mod totals;
mod totals_column;

pub use account::{Account, CurrencyAccount, Cycle};
pub use agent_key::{AGENT_KEY_FILE, create_agent_key};
pub use cap_check::CapCheck;
pub use record::{AgentAction, AgentRecord, CapSetting};
pub use state::SettlementState;
pub(crate) use stored::StoredSettlement;
pub use terms::{CycleSchedule, InitialCap, InitialSettlement, SettlementTerms};
pub use totals::{CurrencyCode, Totals};
pub(crate) use totals_column::TotalsColumn;

/// The limit on the currencies that have caps.
pub const MAX_CURRENCY_COUNT: usize = 16;
/// The limit on the closed cycles in the state. At the limit, the open cycle stays open.
pub const MAX_CLOSED_CYCLE_COUNT: usize = 16;
