//! Answers under protocol version 3, which can apply an id again once its entry has ended.

pub(super) mod lookup;
pub(super) mod submission;
