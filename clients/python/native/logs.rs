//! Queues the client's `tracing` events for the logger `delmora`.

use std::collections::VecDeque;
use std::fmt::{Debug, Write};
use std::sync::Mutex;

use pyo3::prelude::*;
use tracing::field::Field;
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Level, Metadata, Subscriber};

/// While no call takes the records, the oldest beyond this count are dropped.
const MAX_RECORD_COUNT: usize = 1000;
/// The levels of the module `logging`.
const INFO: u8 = 20;
const WARNING: u8 = 30;

static RECORDS: Mutex<VecDeque<(u8, String)>> = Mutex::new(VecDeque::new());

pub fn install_subscriber() {
    // It fails only if this module was initialized before.
    let _ = tracing::subscriber::set_global_default(QueueSubscriber);
}

/// Removes and returns the level and message of each queued record.
#[pyfunction]
pub fn take_log_records() -> Vec<(u8, String)> {
    RECORDS.lock().unwrap().drain(..).collect()
}

struct QueueSubscriber;

impl Subscriber for QueueSubscriber {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event()
            && *metadata.level() <= Level::DEBUG
            && metadata.target().starts_with("delmora")
    }

    fn event(&self, event: &Event<'_>) {
        let mut message = String::new();
        event.record(&mut |field: &Field, value: &dyn Debug| {
            let _ = match field.name() {
                "message" => write!(message, "{value:?}"),
                name => write!(message, " {name}={value:?}"),
            };
        });
        let is_warning = *event.metadata().level() <= Level::WARN;
        let mut records = RECORDS.lock().unwrap();
        if records.len() == MAX_RECORD_COUNT {
            records.pop_front();
        }
        records.push_back((if is_warning { WARNING } else { INFO }, message));
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}
