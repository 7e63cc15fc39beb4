//! Changes of the configuration (G1 to G6): their records, their execution and their proofs.

mod amendment;
mod change;
mod dealing;
mod history;
mod participant;
mod record;
pub(crate) mod revoked_keys;
mod state;
mod validator_change;

pub use amendment::{Amendment, ConfigurationProof, ValidatorSet};
pub use change::{Change, Operation};
pub use dealing::{Dealing, EncryptedShares};
pub use history::{ConfigurationHistory, TrustedConfiguration};
pub use participant::Participant;
pub use record::{GovernanceRecord, ValidatorAction, build_suspension_message};
pub use state::Governance;
pub(crate) use state::GovernanceSnapshot;
pub use validator_change::ValidatorChange;
