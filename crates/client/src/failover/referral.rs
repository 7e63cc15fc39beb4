//! The state of the search for a validator that accepts transfers which the active one declined.

use std::collections::VecDeque;

use super::message::{EndpointIndex, Time};

#[derive(Clone, PartialEq, Eq)]
pub(super) struct Referral {
    pub declined_by: EndpointIndex,
    pub remaining: VecDeque<EndpointIndex>,
    /// The validators of this round that may still finalize the transfers.
    pub holders: VecDeque<EndpointIndex>,
    /// The further validators that have declined them.
    pub decline_count: usize,
    /// With this many, one of those that declined is correct.
    pub max_faults: usize,
    /// The standbys are asked even then.
    pub standby_count: usize,
    pub is_repeated: bool,
    pub ends_at: Time,
}

impl Referral {
    pub fn new(
        (declined_by, alternatives): (EndpointIndex, Vec<EndpointIndex>),
        (max_faults, standby_count): (usize, usize),
        ends_at: Time,
    ) -> Self {
        Self {
            declined_by,
            remaining: alternatives.into(),
            holders: VecDeque::new(),
            decline_count: 0,
            max_faults,
            standby_count,
            is_repeated: false,
            // The referrals of one second can then share their requests.
            ends_at: Time::from_secs(
                ends_at
                    .as_secs()
                    .saturating_add((ends_at.subsec_nanos() > 0).into()),
            ),
        }
    }

    pub fn with_decline(mut self) -> Self {
        self.decline_count += 1;
        self
    }

    /// Records that `endpoint` works, and has neither declined nor resolved the transfers.
    pub fn record_holder(&mut self, endpoint: EndpointIndex) {
        self.holders.push_back(endpoint);
    }
}
