//! The flow control headers of submissions and probes.

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use delmora_mempool::WindowState;
use delmora_types::MemberId;
use delmora_types::api::{FlowState, MEMBER_HEADER, Progress, RESPOND_ON_IMPAIRMENT_HEADER};

use crate::access::{MemberScope, Roles};
use crate::isolation::connection::Connection;
use crate::state::State;

/// An idle connection may send half a block at once, and at least this, which exceeds a member's window at
/// the default block size.
const MIN_BURST_BYTES: usize = 8_000_000;

/// Returns whether a submission with `headers` ends while the validator is impaired.
pub(super) fn ends_on_impairment(headers: &HeaderMap) -> bool {
    let (name, expected) = RESPOND_ON_IMPAIRMENT_HEADER;
    headers.get(name).is_some_and(|value| value == expected)
}

/// Returns the member whose window a request with `headers` asks for, if `roles` may know it.
pub(super) fn find_flow_member(roles: Roles, headers: &HeaderMap) -> Option<MemberId> {
    let named = (headers.get(MEMBER_HEADER)).and_then(|value| value.to_str().ok()?.parse().ok());
    match (named.map(MemberId), roles.member?) {
        (Some(member), _) => roles.can_act_for(member).then_some(member),
        (None, MemberScope::One(member)) => Some(member),
        (None, MemberScope::All) => None,
    }
}

pub(super) fn insert_flow_headers(
    state: &State,
    connection: Option<&Connection>,
    member: Option<MemberId>,
    headers: &mut HeaderMap,
) {
    let window = member.map(|member| state.pending.table.get_window(member));
    let limit_window = |window: WindowState| {
        let tip = state.get_tip();
        let burst_bytes =
            (tip.get_configuration().get_parameters().max_block_bytes / 2).max(MIN_BURST_BYTES);
        let connection_bytes =
            connection.map(|item| item.admission_window.get_window_bytes(burst_bytes));
        window
            .window_bytes
            .min(connection_bytes.unwrap_or(usize::MAX))
    };
    let flow_state = FlowState {
        window_bytes: window.map(limit_window),
        progress: window.map(|window| Progress {
            finalized_slot: state.chain.get_finalized_slot(),
            decided_slot: window.decided_slot,
        }),
        impairment: *state.impairment.borrow(),
    };
    for (name, value) in flow_state.iter_headers() {
        let mut value = HeaderValue::try_from(value).expect("the value is printable ASCII");
        // This keeps values that rarely repeat out of each connection's HPACK table.
        value.set_sensitive(true);
        headers.insert(HeaderName::from_static(name), value);
    }
}
