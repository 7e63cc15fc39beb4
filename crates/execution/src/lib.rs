//! Execution (R7): the one decision about an id, and its application to the transfers of a block.
//!
//! It is a pure function of the state, the block and the index. `delmora-types` applies the
//! decisions to the state, so stored blocks are replayed without this crate.

mod block;
mod decision;
mod legacy;
mod memory_ledger;

pub use block::{execute_block, execute_hashed_block};
pub use decision::{classify_post_dating, decide_transfer, get_validity_ms};
pub use memory_ledger::MemoryLedger;
