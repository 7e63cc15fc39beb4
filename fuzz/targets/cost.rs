//! A peer message that is decoded and, as far as a false one gets, verified. It may allocate only in
//! proportion to its length. The first five bytes repeat one part of it, which yields long lists.
#![no_main]

use std::sync::LazyLock;

use delmora_core::message::SyncPayload;
use delmora_core::{Config, Lane, Message, restore_state};
use delmora_fuzz::fixtures::{NETWORK, build_example_block};
use delmora_types::FinalizedBlock;

/// As in the core's test of decoding.
const MAX_EXPANSION_FACTOR: u64 = 32;
const PREALLOCATED_BYTES: u64 = 2 << 20;
const MAX_REPEATED_BYTES: usize = 1 << 20;

/// Stands for the block whose chain hash the peers have confirmed.
static TIP: LazyLock<FinalizedBlock> = LazyLock::new(build_example_block);

fn check_message(message: Message) {
    let genesis = &NETWORK.genesis;
    match message {
        Message::Proofs(proofs) => {
            if let Some(proof) = proofs.first() {
                drop(proof.build_configuration(genesis));
            }
        }
        Message::SyncReply(reply) => match &reply.payload {
            SyncPayload::State(snapshot, _) => drop(restore_state(
                genesis,
                &Config::default(),
                snapshot,
                &TIP,
                None,
            )),
            payload => drop(payload.check_hashes()),
        },
        _ => {}
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&[high, low, length, count_high, count_low], bytes)) = input.split_first_chunk()
    else {
        return;
    };
    let (before, rest) =
        bytes.split_at(usize::from(u16::from_be_bytes([high, low])) % (bytes.len() + 1));
    let part = &rest[..rest.len().min(length.into())];
    let count = usize::from(u16::from_be_bytes([count_high, count_low]));
    let repeated = part.repeat(count.min(MAX_REPEATED_BYTES / part.len().max(1)));
    let payload = [before, &repeated, rest].concat();
    LazyLock::force(&TIP);
    let allocations = allocation_counter::measure(|| {
        let messages = Lane::ALL
            .into_iter()
            .flat_map(|lane| lane.decode_message(&payload));
        messages.for_each(check_message);
    });
    let max_bytes = MAX_EXPANSION_FACTOR * payload.len() as u64 + PREALLOCATED_BYTES;
    assert!(
        allocations.bytes_max <= max_bytes,
        "{} bytes take {allocations:?}",
        payload.len()
    );
});
