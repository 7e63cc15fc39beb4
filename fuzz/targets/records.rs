//! Signed changes, agent records and payments, executed in blocks: every state survives its snapshot
//! and a replay, and no payment takes a member over its cap.
#![no_main]

use borsh::BorshDeserialize;
use delmora_fuzz::records::{Chain, Step};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut chain, mut rest) = (Chain::with_agent(), input);
    while let Ok(step) = Step::deserialize(&mut rest) {
        chain.run_step(step);
    }
});
