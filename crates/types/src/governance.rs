//! Changes of the configuration (G1 to G6): their records, their execution and their proofs.

mod amendment;
mod change;
mod dealing;
mod history;
mod key_rules;
mod leader_report;
mod participant;
mod post_dated_times;
mod record;
pub(crate) mod revoked_keys;
mod state;
mod validator_change;

pub use amendment::{Amendment, ConfigurationProof, ProvedConfiguration, ValidatorSet};
pub use change::{Change, Operation};
pub use dealing::{Dealing, EncryptedShares};
pub use history::{ConfigurationHistory, TrustedConfiguration};
pub(crate) use key_rules::check_agent_key;
pub use leader_report::{LeaderObservation, LeaderReport};
pub use participant::Participant;
pub use post_dated_times::PostDatedTimes;
pub use record::{
    GovernanceRecord, ValidatorAction, build_retirement_message, build_suspension_message,
};
pub use state::Governance;
pub(crate) use state::GovernanceSnapshot;
pub use validator_change::ValidatorChange;
