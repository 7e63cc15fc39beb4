//! The check of all promises.

use super::merged::{History, Violation};
use super::{check_chain, check_transfers};

impl History {
    /// Checks P1-P6 and returns every violation.
    pub fn check_promises(&self) -> Vec<Violation> {
        let mut violations = check_chain::check_chain(self);
        violations.extend(check_transfers::check_transfers(self));
        violations.extend(
            self.unexpected_exits
                .iter()
                .map(|(validator, description)| Violation {
                    promise: "crash",
                    description: format!("validator {validator} {description}"),
                }),
        );
        violations.extend(self.changes.iter().filter_map(|change| {
            let description = format!("{}: {}", change.name, change.first_slot.as_ref().err()?);
            Some(Violation {
                promise: "change",
                description,
            })
        }));
        violations.extend(self.memory_excesses.iter().map(|(validator, rss_bytes)| Violation {
promise: "memory",
description: format!("validator {validator} reached {} MiB of resident memory, more than memory_limit_mib", rss_bytes >> 20),
}));
        violations
    }
}
