//! The client SDK of the Delmora Settlement Network.
//!
//! Every permanent answer is verified from the genesis, so a Byzantine or silent validator can delay a
//! client but cannot mislead it.
//!
//! ```no_run
//! use std::sync::Arc;
//!
//! use delmora_client::{Client, ClientConfig, Devnet, ProofVerifier, Resolution};
//! use delmora_types::TransferBody;
//!
//! # async fn pay(id: [u8; 16], date_ms: u64) -> Result<(), Box<dyn std::error::Error>> {
//! let devnet = Devnet::load("devnet")?;
//! let client = Client::new(ClientConfig::new(devnet.endpoints), Arc::new(ProofVerifier::new(devnet.genesis)))?;
//! // `id` and `date_ms` come from the payment's record, so running this again never pays twice.
//! let body = TransferBody {
//!     debtor_member: devnet.members[0].id,
//!     id,
//!     expires_at_ms: client.compute_expiry_ms(date_ms).await?,
//!     creditor_member: devnet.members[1].id,
//!     amount_minor: 1250,
//!     currency: "EUR".into(),
//!     ..TransferBody::default()
//! };
//! if let Resolution::Finalized(finality) = client.submit_body(&body, &devnet.members[0].secret_key).await? {
//!     println!("finalized in slot {}", finality.slot);
//! }
//! # Ok(())
//! # }
//! ```

mod attempts;
mod bulk_lookup;
mod chain;
mod client;
mod config;
mod configuration;
mod connection;
mod current_set;
mod devnet;
mod error;
pub mod failover;
mod follower;
mod frame_stream;
mod governance;
mod id_check;
mod lookup;
#[cfg(feature = "mock")]
pub mod mock;
mod payment;
mod pool;
mod proof_store;
mod proof_verifier;
mod resolution;
mod results;
mod signing;
mod slots;
mod statement;
mod statement_absences;
mod submission_check;
mod submit_request;
mod submitter;
mod tip;
mod tls;
mod unused_ids;
mod use_search;
mod uuid_search;
mod verdict;
mod window_check;

pub use chain::{ChainEvidence, ChainVerifier};
pub use client::{Client, Statistics};
pub use config::{ClientConfig, Endpoint, TlsConfig};
pub use devnet::{Devnet, fetch_genesis};
pub use error::Error;
pub use follower::BlockFollower;
pub use governance::Activation;
pub use id_check::{PROBE_RETRY_SLOTS, Renewal, compute_horizon_ms};
pub use lookup::{Lookup, LookupKey};
pub use payment::{Payment, PaymentResult};
pub use proof_verifier::ProofVerifier;
pub use resolution::{Finality, Resolution};
pub use signing::{
    check_transfer, compute_dated_deadline_ms, compute_expiry_ms, sign_transfer, sign_transfers,
};
pub use statement::StatementFollower;
pub use uuid_search::generate_transfer_id;
pub use verdict::PaymentStatus;
