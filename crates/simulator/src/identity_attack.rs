//! Banks that keep no record of outcomes: they submit, renew and cancel a few payments for several
//! windows and across the switch to protocol version 4, and migrate their ids meanwhile.

use delmora_types::{
    AbsenceClaim, Assertion, Header, ImportedId, Marker, Slot, TransferBody, TransferKey,
    ValidatorIndex, derive_migrated_marker_id, derive_renewal_id,
};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::Simulation;
use crate::scenario::START_WALL_MS;
use crate::submissions::build_uuid_v7;

const PAYMENT_COUNT: usize = 64;

fn get_key(body: &TransferBody) -> TransferKey {
    TransferKey {
        debtor_member: body.debtor_member,
        id: body.id,
    }
}

impl Simulation {
    pub(crate) fn attack_identity(&mut self, origin: ValidatorIndex) {
        let fresh = self.create_body();
        let payment = self.choose_payment(fresh.clone());
        let (key, expires_at_ms) = (get_key(&payment), fresh.expires_at_ms);
        let attempt = TransferBody {
            expires_at_ms,
            ..payment
        };
        let body = match (self.random.random_range(0..8), self.chain.get_identity()) {
            (_, None) | (0..3, _) => attempt,
            (3, _) => Marker::Cancel.to_body(key, expires_at_ms),
            (4, _) => TransferBody {
                id: derive_renewal_id(&key.id),
                ..attempt
            },
            (5, _) => self.create_migration_step(fresh),
            _ if self.get_process(origin).is_none() => return,
            (choice, _) => {
                let unimported = self.chain.ids.find_unimported_dated_id(key.debtor_member);
                let id = unimported.filter(|_| choice == 6).unwrap_or(key.id);
                let key = TransferKey { id, ..key };
                let claim = AbsenceClaim {
                    key,
                    expires_at_ms: AbsenceClaim::WHOLE_ID,
                };
                return self.request_attestations(origin, Assertion::Absences(vec![claim]));
            }
        };
        let transfer = self.keyring.sign_transfer(&body);
        if self.scenario.attacks_window {
            // A Byzantine proposer also includes the attempts that no origin seals.
            self.workload.resigned_transfers.insert(0, transfer.clone());
        }
        self.submit_transfers(origin, vec![transfer]);
    }

    /// Submits a UUIDv7 whose range ended before the genesis, which version 3 pays all the same.
    /// Returns the false claim that the id is unused.
    pub fn submit_stale_dated_id(&mut self, origin: ValidatorIndex) -> AbsenceClaim {
        let time_ms = START_WALL_MS - 2 * self.scenario.parameters.get_deduplication_window_ms();
        let body = TransferBody {
            id: build_uuid_v7(time_ms, 0).to_be_bytes(),
            ..self.create_body()
        };
        self.submit_transfers(origin, vec![self.keyring.sign_transfer(&body)]);
        AbsenceClaim {
            key: get_key(&body),
            expires_at_ms: AbsenceClaim::WHOLE_ID,
        }
    }

    /// Returns a known payment, or `fresh`, which replaces a random one.
    fn choose_payment(&mut self, mut fresh: TransferBody) -> TransferBody {
        let (random, payments) = (&mut self.random, &mut self.workload.payments);
        if let Some(known) = payments
            .choose(random)
            .filter(|_| random.random_ratio(7, 8))
        {
            return known.clone();
        }
        if random.random_ratio(1, 4) {
            // Its range has ended, or soon will. Version 3 pays it all the same.
            let window_ms = self.scenario.parameters.get_deduplication_window_ms();
            let age_ms = random.random_range(window_ms / 2..3 * window_ms);
            fresh.id = build_uuid_v7(
                START_WALL_MS + self.queue.now_ms - age_ms,
                self.workload.next_id,
            )
            .to_be_bytes();
        }
        if payments.len() == PAYMENT_COUNT {
            payments.swap_remove(random.random_range(0..PAYMENT_COUNT));
        }
        payments.push(fresh.clone());
        fresh
    }

    /// Returns the next marker of the migration of the debtor of `fresh`, or after it a false import.
    fn create_migration_step(&mut self, fresh: TransferBody) -> TransferBody {
        let mut id =
            build_uuid_v7(START_WALL_MS + self.queue.now_ms, self.workload.next_id).to_be_bytes();
        let marker = match self.chain.ids.list_unimported(fresh.debtor_member) {
            Some(imports) if imports.is_empty() => {
                id = derive_migrated_marker_id();
                Marker::Migrated
            }
            Some(mut imports) => {
                // Each id takes 80 bytes, and the marker must fit a block.
                let max_bytes = self.scenario.parameters.max_block_bytes - Header::BYTE_SIZE;
                imports.truncate((max_bytes / 80).saturating_sub(2).max(1));
                Marker::Import(imports)
            }
            None => Marker::Import(vec![ImportedId {
                id: self.random.random(),
                slot: Slot(1),
                fingerprint: [0; 16],
            }]),
        };
        marker.to_body(
            TransferKey {
                id,
                ..get_key(&fresh)
            },
            fresh.expires_at_ms,
        )
    }
}
