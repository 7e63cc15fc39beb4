//! Binary API responses and headers, peer messages and stored records. The first byte selects the type.
#![no_main]

use bytes::BytesMut;
use delmora_core::{Message, Record};
use delmora_fuzz::decode_canonical;
use delmora_fuzz::fixtures::{NETWORK, VERIFIER, sign_transfer};
use delmora_types::api::*;
use delmora_types::governance::{ConfigurationProof, GovernanceRecord};
use delmora_types::*;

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
            // A false commitment would end the restoration early, so this takes the path of the own disk.
            let snapshot = borsh::from_slice(bytes).ok()?;
            let state = ChainState::from_snapshot(genesis, snapshot).ok()?;
            assert!(!state.encode_schedule(state.get_link().slot).is_empty());
            None
        }
        9 => decode_canonical::<GovernanceRecord>(bytes).map(drop),
        10 => decode_canonical::<StatementFrame>(bytes).map(drop),
        11 => (decode_canonical::<SlotProof>(bytes)?.verify(genesis, verifier)).ok(),
        12 => decode_canonical::<ConfigurationProof>(bytes)?
            .build_configuration(genesis)
            .ok()
            .map(drop),
        13 => {
            let receipts = decode_receipts(bytes).ok()?;
            let encoded = encode_receipts(&receipts).ok()?;
            assert_eq!(decode_receipts(&encoded).unwrap(), receipts);
            None
        }
        14 => (ReceivedState::decode_body(bytes)
            .ok()?
            .restore_state(genesis))
        .ok()
        .map(drop),
        15 => decode_canonical::<SlotTrace>(bytes).map(|trace| _ = trace.describe_cause()),
        16 => decode_canonical::<Assertion>(bytes).map(|assertion| _ = assertion.compute_digest()),
        17 => {
            let claims = LookupRequest::decode_claims(bytes, true).ok()?;
            assert_eq!(LookupRequest::encode_claims(&claims), bytes);
            None
        }
        18 => {
            let text = str::from_utf8(bytes).ok()?;
            FlowState::from_headers(|_| Some(text));
            let schedule: SealSchedule = text.parse().ok()?;
            assert_eq!(
                schedule.to_string().parse::<SealSchedule>().unwrap(),
                schedule
            );
            None
        }
        _ => None,
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    check_input(input);
});
