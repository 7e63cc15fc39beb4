//! Data types, encodings and cryptography shared by every Delmora crate.
//!
//! Each type has one binary encoding. Its borsh implementation reads and writes the big-endian
//! layout of `docs/encodings.md`, so peer messages, WAL records and the public API agree.

pub mod api;
mod batch;
mod block;
mod block_json;
mod certificate;
mod chain;
pub mod clock;
mod codec;
pub mod coin;
pub mod currency;
pub mod dealer;
pub mod ed25519;
mod error;
pub mod file;
mod genesis;
mod keys;
mod merkle;
mod primitives;
mod receipt;
mod schema;
mod signature_set;
mod transfer;
mod verifier;

pub use batch::Batch;
pub use block::{Block, Header, Manifest};
pub use certificate::{
    CertifiedBlock, ChainProof, Checkpoint, CommitCertificate, build_checkpoint_message,
    build_commit_message,
};
pub use chain::{
    Candidate, ChainLink, ChainStep, FinalizedBlock, IndexEntry, Outcome, TransferIndex,
    execute_block,
};
pub use coin::{Coin, CoinPublicKey, CoinSecretShare, CoinShare};
pub use ed25519::SecretKey;
pub use error::{Error, Result};
pub use genesis::{Genesis, MemberInfo, Parameters, ValidatorInfo, validate_participants};
pub use keys::{MemberKey, Signer, ValidatorKeys};
pub use merkle::Sibling;
pub use primitives::{
    Hash, MemberId, PublicKey, Signature, Slot, ValidatorIndex, View, build_signed_message,
};
pub use receipt::{InclusionProof, Receipt, ReceiptBuilder};
pub use signature_set::SignatureSet;
pub use transfer::{Transfer, TransferBody, TransferKey, TransferRef};
pub use verifier::{Claim, GenesisVerifier, Verifier, find_invalid};
