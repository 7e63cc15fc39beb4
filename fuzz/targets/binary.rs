//! Binary API responses, peer messages and WAL records. The first byte selects the type.
#![no_main]

use bytes::BytesMut;
use delmora_core::{Message, Record};
use delmora_fuzz::decode_canonical;
use delmora_fuzz::fixtures::{NETWORK, VERIFIER, sign_transfer};
use delmora_types::api::{BlockStreamItem, SubmitResponse};
use delmora_types::{ChainProof, ChainState, FinalizedBlock, PermanentRecord, Receipt};

fn check_input(input: &[u8]) -> Option<()> {
    let (genesis, verifier) = (&NETWORK.genesis, &*VERIFIER);
    let (selector, bytes) = input.split_first()?;
    match selector {
        0 => {
            let block: FinalizedBlock = decode_canonical(bytes)?;
            let json = serde_json::to_vec(&block).unwrap();
            assert_eq!(
                serde_json::from_slice::<FinalizedBlock>(&json).unwrap(),
                block
            );
            block.verify(genesis, verifier).ok()
        }
        1 => {
            let receipt: Receipt = decode_canonical(bytes)?;
            let result = receipt.verify(sign_transfer(9).as_ref(), genesis, verifier);
            assert!(
                result.is_err(),
                "receipt for a transfer that is in no block"
            );
            None
        }
        2 => decode_canonical::<ChainProof>(bytes)?
            .verify(genesis, verifier)
            .ok()
            .map(drop),
        3 => {
            let response = SubmitResponse::decode(bytes).ok()?;
            assert_eq!(
                SubmitResponse::decode(&response.encode()).unwrap(),
                response
            );
            None
        }
        4 => {
            let item = BlockStreamItem::decode_next(&mut BytesMut::from(bytes), 1 << 20).ok()??;
            assert!(bytes.starts_with(&item.encode()));
            None
        }
        5 => decode_canonical::<Message>(bytes).map(drop),
        6 => decode_canonical::<Record>(bytes).map(drop),
        7 => decode_canonical::<PermanentRecord>(bytes).map(|record| _ = record.compute_log()),
        8 => {
            // Validators restore a peer's state before they compare it with its commitment.
            let snapshot = borsh::from_slice(bytes).ok()?;
            let state = ChainState::from_snapshot(genesis, snapshot).ok()?;
            assert!(!state.encode_schedule(state.get_link().slot).is_empty());
            None
        }
        _ => None,
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    check_input(input);
});
