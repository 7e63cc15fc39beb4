//! The body of `GET /v1/identity-usage`.

use serde::{Deserialize, Serialize};

use crate::{MemberId, Slot};

/// How much of their quotas of permanent ids the members have used. It has no proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct IdentityUsage {
    /// The last executed slot, to which the counts refer.
    pub slot: Slot,
    /// The protocol version of the next slot. Below version 4 the counts are 0, and the limits are the defaults.
    pub protocol_version: u32,
    /// The time over which this validator has measured `recent_count`: at most a day, and less after its start.
    pub period_ms: u64,
    /// The members that the client may read, in order of their ids.
    pub members: Vec<MemberUsage>,
}

/// One member's use of ids that are not dated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct MemberUsage {
    /// The member.
    pub member: MemberId,
    /// The ids that count against `quota`.
    pub count: u64,
    /// The limit on `count`. Payments stop at 7/8 of it, and markers at all of it.
    pub quota: u64,
    /// The ids that imports have made permanent.
    pub import_count: u64,
    /// The limit on `import_count`.
    pub import_allowance: u64,
    /// Whether the member can use permanent ids in version 4.
    pub is_migrated: bool,
    /// The ids, other than dated ones, that the member has used within `period_ms`.
    pub recent_count: u64,
    /// When payments would reach their limit at that rate, in seconds from now. Absent without a rate.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remaining_seconds: Option<u64>,
    /// A time that no UUIDv7 exceeds which version 3 paid over a window before its time, and so forgets within its range.
    /// It is `2^48 - 1` while this validator has not read the slots that it skipped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub post_dated_until_ms: Option<u64>,
}
