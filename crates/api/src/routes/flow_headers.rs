//! The flow control headers of submissions and probes.

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use delmora_types::api::{FlowState, RESPOND_ON_IMPAIRMENT_HEADER};

use crate::state::State;

/// Returns whether a submission with `headers` ends while the validator is impaired.
pub(super) fn ends_on_impairment(headers: &HeaderMap) -> bool {
    let (name, expected) = RESPOND_ON_IMPAIRMENT_HEADER;
    headers.get(name).is_some_and(|value| value == expected)
}

pub(super) fn insert_flow_headers(state: &State, headers: &mut HeaderMap) {
    let flow_state = FlowState {
        impairment: *state.impairment.borrow(),
        ..FlowState::default()
    };
    for (name, value) in flow_state.iter_headers() {
        let mut value = HeaderValue::try_from(value).expect("the value is printable ASCII");
        // This keeps values that rarely repeat out of each connection's HPACK table.
        value.set_sensitive(true);
        headers.insert(HeaderName::from_static(name), value);
    }
}
