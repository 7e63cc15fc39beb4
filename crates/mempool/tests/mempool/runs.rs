//! The decoding of runs, and their concatenation into batches.

use delmora_mempool::{Run, Selection};
use delmora_types::{Batch, Transfer, TransferRef};

use crate::support::{build_body, sign_alone, sign_bundle, to_run};

/// 130 singles of one member, a single of another, two runs of one bundle and another bundle.
fn build_mixed_transfers() -> Vec<Transfer> {
    let bundle = sign_bundle((0..9).map(|id| build_body(1, id)));
    [
        sign_alone((0..130).map(|id| build_body(0, id))),
        sign_alone([build_body(1, 200)]),
        bundle[4..].to_vec(),
        bundle[..3].to_vec(),
        sign_bundle((0..128).map(|id| build_body(2, id))),
    ]
    .concat()
}

#[test]
fn wire_bytes_and_transfers_yield_the_same_runs() {
    let transfers = build_mixed_transfers();
    let batch = Batch::from_transfers(&transfers).unwrap();
    let (mut input, mut runs) = (&batch.as_bytes()[..], Vec::new());
    while !input.is_empty() {
        runs.extend(Run::decode_prefix(&mut input).unwrap());
    }
    assert!((runs.iter().map(Run::get_transfer_count)).eq([128, 2, 1, 5, 3, 128]));
    assert_eq!(runs, Run::from_transfers(&transfers));
}

#[test]
fn a_truncated_or_corrupt_run_is_an_error_that_consumes_nothing() {
    let run = to_run(&sign_bundle((0..9).map(|id| build_body(1, id)))[2..5]);
    for index in 0..run.as_bytes().len() {
        let mut input = &run.as_bytes()[..index];
        assert!(Run::decode_prefix(&mut input).is_err());
        assert_eq!(input.len(), index);
        let mut bytes = run.as_bytes().to_vec();
        bytes[index] ^= 0xFF;
        assert_ne!(
            Run::decode_prefix(&mut &bytes[..]).ok(),
            Some(vec![run.clone()])
        );
    }
}

#[test]
fn singles_end_before_a_malformed_one() {
    let run = to_run(&sign_alone((0..3).map(|id| build_body(0, id))));
    let mut input = &run.as_bytes()[..run.as_bytes().len() - 1];
    let decoded = Run::decode_prefix(&mut input).unwrap();
    assert_eq!(
        decoded,
        [run.extract_selection(Selection::from_range(0..2))]
    );
    assert!(Run::decode_prefix(&mut input).is_err());
}

#[test]
fn concatenated_runs_equal_the_decoded_batch() {
    let runs = Run::from_transfers(&build_mixed_transfers());
    // The second order joins two runs of one bundle.
    for order in [[0, 1, 2, 3, 4, 5], [5, 4, 3, 2, 1, 0]] {
        let batch = Batch::concatenate(&order.map(|index| runs[index].as_batch()));
        let decoded = Batch::decode(batch.as_bytes().clone()).unwrap();
        assert_eq!(batch.get_digest(), decoded.get_digest());
        assert_eq!(batch.get_body_hashes(), decoded.get_body_hashes());
        let expected = order.iter().flat_map(|index| runs[*index].iter());
        assert!(
            (batch.iter().map(TransferRef::to_transfer)).eq(expected.map(TransferRef::to_transfer))
        );
    }
}

#[test]
fn a_stored_list_has_one_element_for_each_single_transfer_and_each_longest_run() {
    let bundle = sign_bundle((0..9).map(|id| build_body(3, id)));
    let mut runs = Run::from_transfers(&build_mixed_transfers());
    runs.extend([to_run(&bundle[..4]), to_run(&bundle[4..])]);
    let transfers = [build_mixed_transfers(), bundle].concat();
    let mut bytes = Vec::new();
    Run::write_list(&runs, &mut bytes).unwrap();
    assert_eq!(bytes[..4], (131_u32 + 4).to_le_bytes());
    assert_eq!(
        Run::read_list(&mut &bytes[..]).unwrap(),
        Run::from_transfers(&transfers)
    );
    assert!(Run::read_list(&mut &bytes[..bytes.len() - 1]).is_err());
}
