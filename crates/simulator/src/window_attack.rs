//! Banks that sign a few ids again and again, with deadlines on both sides of the deduplication
//! window, and ask validators to attest that those bodies never took effect.

use delmora_core::{CheckScope, Input};
use delmora_types::{Assertion, MemberId, TransferBody, ValidatorIndex};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::scenario::START_WALL_MS;
use crate::{Simulation, Verdict};

const RETAINED_TRANSFER_COUNT: usize = 48;
const ASSERTIONS_PER_ATTACK: usize = 6;

impl Simulation {
    pub(crate) fn attack_window(&mut self, origin: ValidatorIndex) {
        let now_ms = START_WALL_MS + self.queue.now_ms;
        let window_ms = self.scenario.parameters.get_deduplication_window_ms();
        let (random, known) = (&mut self.random, &mut self.workload.resigned_transfers);
        let id = match known.choose(random).filter(|_| random.random_ratio(2, 5)) {
            Some(transfer) => transfer.as_ref().get_id(),
            None => {
                let time_ms = now_ms + random.random_range(0..window_ms * 3 / 2);
                let version = [4, 7][random.random_range(0..2)];
                (u128::from(time_ms) << 80 | version << 76 | 2 << 62).to_be_bytes()
            }
        };
        let expires_at_ms = now_ms - window_ms / 4 + random.random_range(0..window_ms * 5 / 2);
        let body = TransferBody {
            debtor_member: MemberId(0),
            id,
            amount_minor: random.random_range(1..=2),
            expires_at_ms,
            currency: "EUR".to_owned(),
            ..TransferBody::default()
        };
        let transfer = self.keyring.sign_transfer(&body);
        known.insert(0, transfer.clone());
        // Without an expiry, the time in a UUIDv7 is all that keeps its entry long enough.
        if transfer.as_ref().get_key().get_time_ms().is_some() || random.random_ratio(1, 3) {
            known.insert(
                0,
                self.keyring.sign_transfer(&TransferBody {
                    expires_at_ms: 0,
                    ..body
                }),
            );
        }
        known.truncate(RETAINED_TRANSFER_COUNT);
        // One false claim spoils an assertion, so each has its own.
        let assertions: Vec<_> = (known.choose_multiple(random, ASSERTIONS_PER_ATTACK))
            .map(|transfer| Assertion::Absences(vec![transfer.as_ref().into()]))
            .collect();
        if self.get_process(origin).is_some() {
            for assertion in assertions {
                self.request_attestations(origin, assertion);
            }
        }
        // The others reach a block only through a Byzantine proposer.
        if (now_ms..now_ms + window_ms / 2).contains(&expires_at_ms) {
            self.submit_transfers(origin, vec![transfer]);
        }
    }

    /// Has the running validator `origin` gather attestations of `assertion`, as its API would.
    pub fn request_attestations(&mut self, origin: ValidatorIndex, assertion: Assertion) {
        let scope = self.find_check_scope(origin.to_usize(), &assertion);
        self.push_input(
            origin.to_usize(),
            Input::RequestAttestations(scope, assertion),
        );
    }

    fn find_check_scope(&self, node: usize, assertion: &Assertion) -> CheckScope {
        (self.get_ledger_reader(node)).map_or(CheckScope::History, |reader| {
            delmora_persistence::find_check_scope(&reader, assertion)
        })
    }

    pub(crate) fn check_assertion(
        &mut self,
        node: usize,
        scope: CheckScope,
        assertion: &Assertion,
    ) -> Verdict {
        let needs_history = self.find_check_scope(node, assertion) == CheckScope::History;
        if needs_history && scope == CheckScope::LiveIndex {
            self.push_input(node, Input::AssertionDeferred(assertion.clone()));
            return Ok(());
        }
        if needs_history && self.scenario.has_hung_history_checks {
            return Ok(());
        }
        let is_confirmed = (self.get_ledger_reader(node))
            .is_some_and(|reader| reader.check_assertion(assertion).unwrap_or(false));
        if is_confirmed && let Assertion::Absences(claims) = assertion {
            for claim in claims {
                self.chain.answers.record_absence(claim)?;
                self.chain.ids.record_absence(claim)?;
            }
        }
        self.push_input(
            node,
            Input::AssertionChecked(scope, is_confirmed.then(|| assertion.compute_digest())),
        );
        Ok(())
    }
}
