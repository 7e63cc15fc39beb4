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
//! // `id` and `date_ms` come from the payment's record. The ledger pays an id at most once.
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

mod agreed_proof;
mod attempts;
mod bulk_connections;
mod bulk_lookup;
mod chain;
mod client;
mod config;
mod configuration;
mod connection;
mod current_configuration;
mod devnet;
mod error;
mod expiry_prover;
pub mod failover;
mod follower;
mod frame_stream;
mod governance;
mod hedge_budget;
mod hedging;
mod id_state;
mod identity;
mod key_file;
mod lookup;
#[cfg(feature = "mock")]
pub mod mock;
mod old_receipts;
mod payment;
mod payments;
mod pkcs11;
mod pool;
mod proof_store;
mod proof_verifier;
pub mod reference;
mod request_body;
mod resolution;
mod result_verifier;
mod results;
mod settlement;
mod signing;
mod signing_queue;
mod slots;
mod sources;
mod statement;
mod submit_request;
mod submitter;
mod tip;
mod tls;

pub use chain::{ChainEvidence, ChainVerifier, CheckedBlock};
pub use client::{Client, Statistics};
pub use config::{ClientConfig, Endpoint, TlsConfig};
pub use delmora_types::api::compute_dated_deadline_ms;
pub use delmora_types::make_dated_id;
pub use devnet::{Devnet, fetch_genesis};
pub use error::Error;
pub use follower::BlockFollower;
pub use governance::Activation;
pub use identity::MigrationProgress;
pub use key_file::{create_pkcs11_key_file, load_member_key, load_signing_key};
pub use payment::{LookupKey, Payment, PaymentSubject};
pub use payments::Renewal;
pub use pkcs11::{Pkcs11Config, Pkcs11Key, has_refused_pin, pause_token_calls, resume_token_calls};
pub use proof_verifier::ProofVerifier;
pub use resolution::{Finality, Lookup, PaymentResult, PaymentStatus, Resolution};
pub use settlement::{AppliedAction, StateAge};
pub use signing::{
    check_signing_key, check_transfer, compute_expiry_ms, generate_transfer_id, sign_transfer,
    sign_transfers,
};
pub use sources::{SourceIndex, Sources};
pub use statement::StatementFollower;
