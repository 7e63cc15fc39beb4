//! The code that the network thread runs for its owner.

use std::time::Instant;

use crate::Event;

/// Runs on the network thread, and must not block. It may call [`crate::Handle::send_messages`].
pub trait Handler: Send + 'static {
    /// Receives the events of one lane in one turn.
    fn handle_events(&mut self, events: Vec<Event>);

    /// Ends each turn, and may return a deadline for the next, which holds within a millisecond.
    /// A turn also follows every [`crate::Handle::request_turn`].
    fn finish_turn(&mut self) -> Option<Instant> {
        None
    }
}

impl<F: FnMut(Vec<Event>) + Send + 'static> Handler for F {
    fn handle_events(&mut self, events: Vec<Event>) {
        self(events)
    }
}
