//! Concatenated transfers: batches from peers, and binary requests from clients.
#![no_main]

use bytes::Bytes;
use delmora_mempool::Run;
use delmora_types::api::{LookupRequest, SubmitRequest};
use delmora_types::{Batch, Transfer};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(request) = LookupRequest::decode(input) {
        assert_eq!(request.encode(), input);
    }
    let bytes = Bytes::copy_from_slice(input);
    let (mut rest, mut elements) = (input, Vec::new());
    while !rest.is_empty() {
        match Run::decode_prefix(&mut rest) {
            Ok(runs) => {
                let transfers = runs.iter().flat_map(Run::iter);
                elements.extend(transfers.map(|view| Ok(view.to_transfer())));
            }
            Err(error) => match SubmitRequest::skip_malformed(&mut rest, error) {
                Ok(malformed) => elements.push(Err(malformed)),
                Err(_) => break,
            },
        }
    }
    for transfer in elements.iter().flatten() {
        let view = transfer.as_ref();
        // A bundle tag is never accepted as a single signature.
        let single = view.to_body().with_signature(view.get_signature()).ok();
        let expected = view.get_bundle().is_none().then_some(transfer);
        assert_eq!(single.as_ref(), expected);
        // A marker has one encoding.
        if let Some(marker) = view.get_marker() {
            assert_eq!(
                marker.to_body(view.get_key(), view.get_expires_at_ms()),
                view.to_body()
            );
        }
        assert_eq!(view.is_marker(), view.get_currency().starts_with('#'));
        let stored = Bytes::copy_from_slice(transfer.as_bytes());
        assert_eq!(&Transfer::decode(stored).unwrap(), transfer);
        let json = serde_json::to_vec(transfer).unwrap();
        assert_eq!(
            &serde_json::from_slice::<Transfer>(&json).unwrap(),
            transfer
        );
    }
    // The API and the peers must agree on which bytes are well formed.
    // A request may split a run, but a batch has one encoding.
    let transfers: Option<Vec<_>> = elements.into_iter().map(Result::ok).collect();
    let transfers = transfers.filter(|transfers| rest.is_empty() && !transfers.is_empty());
    let expected = transfers.map(|transfers| {
        let batch = Batch::from_transfers(&transfers).unwrap();
        assert!(batch.iter().map(|view| view.to_transfer()).eq(transfers));
        batch
    });
    let actual = Batch::decode(bytes).ok();
    assert_eq!(
        actual.filter(|batch| batch.get_record().is_none()),
        expected.filter(|batch| batch.as_bytes() == input)
    );
});
