//! The limit on a statement's unproved bytes, across changes of `max_block_bytes`.

use delmora_types::api::{
    StatementFrame, StatementRange, StatementSlot, StatementStart, StatementVerifier,
};
use delmora_types::governance::Operation;
use delmora_types::*;

use crate::chain::Chain;

#[test]
fn a_lower_block_size_leaves_earlier_statements_readable() {
    let mut chain = Chain::with_version(3);
    let block = chain.append_block(Vec::new());
    let old_block_bytes = chain.history.get_latest().get_parameters().max_block_bytes;
    let record = chain.approve_change(vec![Operation::SetMaxBlockBytes {
        max_block_bytes: 200_000,
    }]);
    chain.append_block(vec![record.to_batch()]);
    chain.append_window();
    assert_eq!(
        chain.history.get_latest().get_parameters().max_block_bytes,
        200_000
    );

    let range = StatementRange {
        member: MemberId(0),
        from: block.link.slot,
        to: None,
    };
    let start = StatementStart {
        version: StatementStart::VERSION,
        range,
        head: StatementHead {
            count: 0,
            last_slot: Slot(0),
            hash: Hash([0; 32]),
        },
        slot_proof: chain.network.prove_slot(&block).into(),
    };
    let mut statement = StatementVerifier::new(range);
    statement
        .accept_frame(StatementFrame::Start(start), &chain.history)
        .unwrap();
    let body = TransferBody {
        currency: "EUR".into(),
        remittance: "x".repeat(4000),
        ..TransferBody::default()
    };
    let body = EncodedBody::from(body.with_signature(Signature([0; 64])).unwrap().as_ref());
    let transfers = vec![body; old_block_bytes / 4100];
    let accept_full_slot = |index: u64| {
        let entries = StatementSlot {
            slot: range.from + index,
            timestamp_ms: 0,
            first_number: 1 + index * transfers.len() as u64,
            transfers: transfers.clone(),
        };
        statement
            .accept_frame(StatementFrame::Entries(entries), &chain.history)
            .map(drop)
    };
    assert_eq!((0..64).try_for_each(accept_full_slot), Ok(()));
}
