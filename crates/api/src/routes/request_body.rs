//! Reading and decoding request bodies within their limits.

use std::time::Duration;
use std::{fmt, mem};

use axum::body::Body;
use axum::http::StatusCode;
use bytes::Bytes;
use delmora_mempool::Run;
use delmora_types::Transfer;
use delmora_types::api::MalformedTransfer;
use delmora_types::api::truncate_message;
use http_body_util::BodyExt;
use serde::de::{self, DeserializeOwned, SeqAccess, Unexpected};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use tokio::time::timeout;

use super::extract::{Context, convert_decode_error};
use crate::error::{ApiError, MAX_REASON_BYTES};
use crate::format::Format;
use crate::isolation::memory::Priority;
use crate::state::State;
use crate::transfers::candidate::Candidate;
use crate::transfers::decoding::CandidateDecoder;

const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a refused body is discarded. An HTTP/1.1 client that is still sending would otherwise
/// see a connection reset in place of the error.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);

/// Reads a body of at most `max_bytes` and reserves its memory until the response is sent.
pub(super) async fn read_body(
    context: &Context,
    mut body: Body,
    max_bytes: usize,
) -> Result<Bytes, ApiError> {
    let reading = async {
        let mut bytes = Vec::new();
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|cause| ApiError::invalid_field("body", cause))?;
            let data = frame.into_data().unwrap_or_default();
            if bytes.len() + data.len() > max_bytes {
                return Err(ApiError::too_large("body", max_bytes, "bytes"));
            }
            (context.caller.reservation).add_bytes(data.len(), Priority::Admission)?;
            bytes.extend_from_slice(&data);
        }
        Ok(bytes.into())
    };
    let result = timeout(BODY_TIMEOUT, reading).await.map_err(|_| {
        let detail = format!("the body did not arrive within {BODY_TIMEOUT:?}");
        ApiError::new(StatusCode::REQUEST_TIMEOUT, detail).with_field("body")
    })?;
    if result.is_err() {
        discard_body(body).await;
    }
    result
}

/// Reads and drops the body of a refused request.
async fn discard_body(mut body: Body) {
    let discarding = async { while let Some(Ok(_)) = body.frame().await {} };
    let _ = timeout(DISCARD_TIMEOUT, discarding).await;
}

/// Splits a submission into its candidates. A malformed element does not affect the others.
pub(super) fn decode_submission(
    state: &State,
    mut body: &[u8],
    format: Format,
) -> Result<Vec<Candidate>, ApiError> {
    let max_transfers = state.limits.max_transfers_per_request;
    let too_many = || ApiError::too_large("transfers", max_transfers, "transfers");
    if format == Format::Json {
        let elements = split_json_submission(body)?;
        if elements.count > max_transfers.min(MAX_JSON_ELEMENTS) {
            return Err(too_many());
        }
        return Ok(decode_json_elements(elements));
    }
    let (mut decoder, mut transfer_count) = (CandidateDecoder::new(&state.pending.table), 0);
    while !body.is_empty() {
        transfer_count += decoder.decode_next(&mut body).map_err(|error| {
            ApiError::new(StatusCode::BAD_REQUEST, error.to_string()).with_field("transfers")
        })?;
        if transfer_count > max_transfers {
            return Err(too_many());
        }
    }
    Ok(decoder.candidates)
}

fn decode_json_elements(elements: JsonElements<'_>) -> Vec<Candidate> {
    let (mut candidates, mut transfers) = (Vec::new(), Vec::new());
    let take_runs = |transfers: &mut Vec<Transfer>| {
        (Run::from_transfers(&mem::take(transfers)).into_iter()).map(Candidate::Run)
    };
    for element in elements.values {
        match decode_json_transfer(element) {
            Ok(transfer) => transfers.push(transfer),
            Err(malformed) => {
                candidates.extend(take_runs(&mut transfers));
                candidates.push(Candidate::Malformed(malformed.into()));
            }
        }
    }
    candidates.extend(take_runs(&mut transfers));
    candidates
}

/// Elements past this count are not stored, since `[0,0,...]` takes eight times its size to index.
const MAX_JSON_ELEMENTS: usize = 100_000;
/// Longer elements are not decoded, since an error quotes a string at up to six times its size.
/// A valid transfer with every character escaped takes about half of this.
const MAX_JSON_TRANSFER_BYTES: usize = 64 << 10;

#[derive(Default)]
struct JsonElements<'a> {
    values: Vec<&'a RawValue>,
    count: usize,
}

impl<'de> de::Visitor<'de> for JsonElements<'de> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of transfers")
    }

    /// The default implementation quotes the whole string.
    fn visit_str<E: de::Error>(self, _: &str) -> Result<Self, E> {
        Err(E::invalid_type(Unexpected::Other("string"), &self))
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut sequence: A) -> Result<Self, A::Error> {
        while let Some(value) = sequence.next_element()? {
            self.count += 1;
            if self.count <= MAX_JSON_ELEMENTS {
                self.values.push(value);
            }
        }
        Ok(self)
    }
}

fn split_json_submission(body: &[u8]) -> Result<JsonElements<'_>, ApiError> {
    fn visit_elements<'de, D: Deserializer<'de>>(input: D) -> Result<JsonElements<'de>, D::Error> {
        input.deserialize_any(JsonElements::default())
    }
    #[derive(Deserialize)]
    #[serde(expecting = "an object with the field `transfers`")]
    struct Submission<'a> {
        #[serde(borrow, deserialize_with = "visit_elements")]
        transfers: JsonElements<'a>,
    }
    decode_json(body).map(|submission: Submission| submission.transfers)
}

/// Decodes a whole JSON body. An error names the field.
pub(super) fn decode_json<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, ApiError> {
    // The decoder's error would quote the whole string.
    if body.trim_ascii_start().starts_with(b"\"") {
        let cause = "invalid type: string, expected an object";
        return Err(ApiError::invalid_field("body", cause));
    }
    let mut deserializer = serde_json::Deserializer::from_slice(body);
    let value = serde_path_to_error::deserialize(&mut deserializer)
        .map_err(|error| convert_decode_error("body", &error))?;
    deserializer
        .end()
        .map_err(|cause| ApiError::invalid_field("body", cause))?;
    Ok(value)
}

fn decode_json_transfer(element: &RawValue) -> Result<Transfer, MalformedTransfer> {
    #[derive(Default, Deserialize)]
    struct RawKey<'a> {
        #[serde(borrow)]
        debtor_member: Option<&'a RawValue>,
        #[serde(borrow)]
        id: Option<&'a RawValue>,
    }
    fn decode_field<T: DeserializeOwned>(field: Option<&RawValue>) -> Option<T> {
        let text = Some(field?.get()).filter(|text| text.len() <= MAX_JSON_TRANSFER_BYTES)?;
        serde_json::from_str(text).ok()
    }
    let text = element.get();
    let result = if text.len() > MAX_JSON_TRANSFER_BYTES {
        Err(format!(
            "the transfer exceeds the limit of {MAX_JSON_TRANSFER_BYTES} bytes of JSON"
        ))
    } else {
        serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_str(text))
            .map_err(|error| truncate_message(error.to_string(), MAX_REASON_BYTES))
    };
    result.map_err(|reason| {
        let key = if text.starts_with('"') {
            RawKey::default()
        } else {
            serde_json::from_str(text).unwrap_or_default()
        };
        MalformedTransfer {
            debtor_member: decode_field(key.debtor_member),
            id: decode_field(key.id),
            reason,
        }
    })
}
