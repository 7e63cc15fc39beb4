//! Submission and failover as one state machine without I/O.
//!
//! [`Failover`] decides what to send, where and when. Its caller supplies the time, performs each
//! [`Action`], verifies the responses and reports them. [`Client`](crate::Client) does that over
//! HTTP; a simulator can do it on a virtual clock.

mod backlog;
mod backoff;
mod endpoints;
mod machine;
mod message;
mod outbox;
pub(crate) mod ranking;
mod referral;
mod selector;
mod send_queue;
mod send_schedule;
pub mod timing;
pub(crate) mod transfer_map;
mod uplink;
mod warm_up;
mod window;
mod window_estimate;

pub use machine::{Failover, FailoverConfig};
pub use message::{
    AbandonReason, Action, Counters, EndpointIndex, Failure, HOME, Request, RequestId, Response,
    Time, TransferId, TransferResponse,
};
