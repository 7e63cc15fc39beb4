//! The peer links' framing: the result must not depend on how reads split the stream.
#![no_main]

#[allow(dead_code, reason = "the encoder is not fuzzed")]
#[path = "../../crates/network/src/framing.rs"]
mod framing;

const LIMIT_BYTES: usize = 300;

/// Returns the payloads and whether the stream ended with an error.
fn decode_stream(stream: &[u8], read_bytes: usize) -> (Vec<Vec<u8>>, bool) {
    let (mut decoder, mut payloads) = (framing::Decoder::default(), Vec::new());
    let mut partial = Vec::new();
    for mut input in stream.chunks(read_bytes) {
        while !input.is_empty() {
            match decoder.decode_fragment(&mut input, LIMIT_BYTES) {
                Ok(Some(fragment)) => {
                    partial.extend(fragment.bytes);
                    payloads.extend(fragment.is_last.then(|| std::mem::take(&mut partial)));
                }
                Ok(None) => {}
                Err(_) => return (payloads, true),
            }
        }
    }
    (payloads, false)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((read_bytes, stream)) = input.split_first() else {
        return;
    };
    let expected = decode_stream(stream, usize::MAX);
    assert!(
        expected
            .0
            .iter()
            .all(|payload| payload.len() <= LIMIT_BYTES)
    );
    assert_eq!(
        decode_stream(stream, usize::from(*read_bytes) + 1),
        expected
    );
});
