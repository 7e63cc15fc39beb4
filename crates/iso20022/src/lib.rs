//! ISO 20022 payment messages, without I/O: it reads and validates pacs.008, pacs.004, pacs.028 and pacs.002,
//! encodes a transaction compactly, and writes pacs.002, camt.054 and camt.053.

mod amount;
mod canonical;
pub mod cash_report;
mod compact;
mod comparison;
mod document;
mod element;
mod error;
mod grammar;
mod message;
mod mixed_content;
mod namespace;
mod plain;
mod reader;
mod status_report;
mod transaction;
mod validation;
mod value_codec;

pub use amount::Amount;
pub use compact::{decode_document, encode_document};
pub use comparison::{Identifiers, ValuesHashes};
pub use document::{Document, MessageKind};
pub use error::{ParseError, Reason, ReasonCode};
pub use message::{Message, PartySummary};
pub use plain::PlainPayment;
pub use status_report::{Settlement, Status, StatusReport};
pub use transaction::{Agent, Transaction};
