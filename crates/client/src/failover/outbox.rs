//! Collects the effects of one poll.

use super::message::{Action, Counters, EndpointIndex, Request, RequestId, Time};

#[derive(Default)]
pub(super) struct Outbox {
    pub now: Time,
    /// The earliest future time that [`Self::poll_timer`] was given in this poll.
    pub wake_at: Time,
    pub actions: Vec<Action>,
    pub counters: Counters,
    request_count: u64,
}

impl Outbox {
    /// Returns whether `due_at` has passed, and otherwise schedules a poll for it.
    pub fn poll_timer(&mut self, due_at: Time) -> bool {
        if due_at > self.now {
            self.wake_at = self.wake_at.min(due_at);
        }
        due_at <= self.now
    }

    pub fn send_request(&mut self, endpoint: EndpointIndex, request: Request) -> RequestId {
        self.request_count += 1;
        let id = RequestId(self.request_count);
        self.actions.push(Action::Send {
            id,
            endpoint,
            request,
        });
        id
    }
}
