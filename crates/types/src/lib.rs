//! Data types, encodings and cryptography shared by every Delmora crate.
//!
//! Each type has one binary encoding. Its borsh implementation reads and writes the big-endian
//! layout of `docs/encodings.md`, so peer messages, WAL records and the public API agree.

mod absence_rules;
pub mod api;
mod attestation;
mod batch;
mod block;
mod block_hashes;
mod block_json;
mod bundle;
mod certificate;
mod chain;
mod chain_state;
pub mod clock;
mod codec;
pub mod coin;
mod configuration;
pub mod console;
mod coverage;
pub mod currency;
pub mod dealer;
mod deduplication;
pub mod directory;
pub mod ed25519;
mod error;
pub mod file;
mod finalized_block;
mod gap;
mod genesis;
pub mod governance;
mod hash_groups;
mod identity;
mod identity_state;
mod keys;
mod leaders;
mod legacy;
mod marker;
mod member_info;
mod memoization;
mod merkle;
mod multiproof;
pub mod mutation;
mod outcomes;
pub mod parallel;
mod parameters;
pub mod pem;
mod post_dated;
mod primitives;
mod receipt;
mod revalidation;
pub mod salt;
mod schema;
mod search;
pub mod settlement;
mod signature_set;
mod signing_key;
pub mod size_limits;
mod slot_proof;
mod slot_summary;
mod statement;
mod transfer;
mod validator_info;
mod verifier;
mod wire_item;

pub use absence_rules::{AbsenceCheck, AbsenceRules};
pub use attestation::{AbsenceCertificate, AbsenceClaim, Assertion, build_attestation_message};
pub use batch::{Batch, IdRange};
pub use block::{Block, Header, Manifest};
pub use block_hashes::BlockHashes;
pub use block_json::BlockJsonCursor;
pub use bundle::{BundleHeader, UnsignedBundle};
pub use certificate::{
    CertifiedBlock, ChainProof, Checkpoint, CommitCertificate, ExecutionCertificate,
    build_checkpoint_message, build_commit_message, build_execution_message,
};
pub use chain::{ChainLink, ChainStep, ExecutionSummary, SlotCommitment, StepResult};
pub use chain_state::{
    ChainSnapshot, ChainState, Decisions, ExecutedBlock, PartialSnapshot, TotalsPart,
};
pub use coin::{Coin, CoinPublicKey, CoinSecretShare, CoinShare};
pub use configuration::{Configuration, ConfigurationContents, validate_participants};
pub use coverage::{CoverageCertificate, CoverageClaim};
pub use deduplication::{
    Fingerprints, HistoryAnswer, HistoryQuery, IdRules, IndexEntry, IndexUpdate, TransferIndex,
};
pub use ed25519::SecretKey;
pub use error::{Error, Result};
pub use finalized_block::{ExecutionRecord, FinalizedBlock};
pub use gap::{Gap, GapContent};
pub use genesis::Genesis;
pub use governance::{LeaderObservation, LeaderReport, PostDatedTimes};
pub use identity::{
    IdKind, derive_batch_marker_id, derive_date_marker_id, derive_migrated_marker_id,
    derive_progress_marker_id, derive_renewal_id, derive_retry_id, make_dated_id,
};
pub use identity_state::{IdLimits, IdentityState, MemberIdentity, PermanentLog, PermanentRecord};
pub use keys::{MemberKey, Signer, ValidatorKeys};
pub use leaders::{FailedLeaders, LeaderPreference, LeaderSchedule};
pub use legacy::{ProtocolVersion, SwitchRules};
pub use marker::{ImportedId, Marker};
pub use member_info::MemberInfo;
pub use merkle::Sibling;
pub use outcomes::{Outcome, OutcomeProof, SkippedTransfer};
pub use parameters::Parameters;
pub use post_dated::{LocalPostDatedTimes, PostDating};
pub use primitives::{
    Hash, MemberId, PublicKey, Signature, Slot, ValidatorIndex, View, build_signed_message,
};
pub use receipt::builder::ReceiptBuilder;
pub use receipt::list::{decode_receipts, encode_receipts};
pub use receipt::outline::{BlockOutline, BodyHashes};
pub use receipt::{ExpandedReceipt, InclusionProof, Receipt, ReceiptPaths};
pub use signature_set::SignatureSet;
pub use signing_key::{ExternalSigner, SigningKey, ToSigningKey};
pub use slot_proof::{ExecutionProof, SlotProof};
pub use slot_summary::SlotSummary;
pub use statement::{BodyLocation, StatementHead, StatementStep, StatementTree};
pub use transfer::encoded_body::EncodedBody;
pub use transfer::{Transfer, TransferBody, TransferKey, TransferRef};
pub use validator_info::ValidatorInfo;
pub use verifier::{Claim, GenesisVerifier, Verifier, find_invalid, iter_distinct_signatures};
pub use wire_item::WireItem;
