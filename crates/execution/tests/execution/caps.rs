//! Net debit caps, totals and cycles (N1 to N4).

use delmora_types::governance::{Change, GovernanceRecord, Operation};
use delmora_types::settlement::*;
use delmora_types::*;

use crate::chain::*;

use Outcome::{Applied, Conflict, LimitExceeded, Marked};

struct CappedChain {
    chain: Chain,
    id_count: u128,
}

fn get_agent_key() -> SecretKey {
    SecretKey::from_seed([7; 32])
}

fn build_cap(member: Option<u32>, currency: &str, cap_minor: u64) -> AgentAction {
    let cap = CapSetting {
        member: member.map(MemberId),
        currency: currency.parse().unwrap(),
        cap_minor,
    };
    AgentAction::SetCaps { caps: vec![cap] }
}

impl CappedChain {
    /// Every member has `cap_minor` in EUR.
    fn new(cap_minor: u64) -> Self {
        let currency = "EUR".parse().unwrap();
        let caps = vec![InitialCap {
            currency,
            cap_minor,
        }];
        let settlement = InitialSettlement::new(get_agent_key().get_public_key(), caps);
        let parameters = Parameters {
            settlement: Some(settlement.into()),
            ..build_parameters()
        };
        Self::from_chain(Chain::from_parameters(4, parameters))
    }

    fn from_chain(chain: Chain) -> Self {
        Self { chain, id_count: 0 }
    }

    fn get_settlement(&self) -> &SettlementState {
        self.chain.ledger.state.get_settlement().unwrap()
    }

    fn get_account(&self, member: u32) -> Account {
        (self.get_settlement().build_account(MemberId(member))).unwrap()
    }

    fn build_body(&mut self, (debtor, creditor, amount_minor): (u32, u32, u64)) -> TransferBody {
        self.id_count += 1;
        let key = build_key(debtor, self.id_count.to_be_bytes());
        TransferBody {
            creditor_member: MemberId(creditor),
            ..build_payment(key, amount_minor, self.chain.get_time_ms() + WINDOW_MS)
        }
    }

    /// Each payment is a debtor, a creditor and an amount.
    fn append_payments(&mut self, payments: &[(u32, u32, u64)]) -> Vec<Outcome> {
        let bodies = Vec::from_iter(payments.iter().map(|payment| self.build_body(*payment)));
        self.chain.append_bodies(&bodies, 0)
    }

    fn build_record(&self, action: AgentAction) -> AgentRecord {
        AgentRecord {
            number: self.get_settlement().get_record_count() + 1,
            expires_at_ms: self.chain.get_time_ms(),
            action,
        }
    }

    fn sign_record(&self, record: AgentRecord) -> GovernanceRecord {
        let network_id = self.chain.network.genesis.get_network_id();
        GovernanceRecord::sign_agent_record(&network_id, &get_agent_key(), record)
    }

    fn append_action(&mut self, action: AgentAction) {
        let record = self.sign_record(self.build_record(action.clone()));
        self.chain.ledger.state.check_record(&record).unwrap();
        assert!(!self.get_settlement().has_effect_of(&action));
        self.chain.append_batches(vec![record.to_batch()], 0);
        assert!(self.get_settlement().has_effect_of(&action));
    }

    /// Requires that admission refuses `record` with `expected_text`, and that a block skips it.
    fn assert_record_skipped(&mut self, record: GovernanceRecord, expected_text: &str) {
        let error = self.chain.ledger.state.check_record(&record).unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
        let before = self.get_settlement().clone();
        self.chain.append_batches(vec![record.to_batch()], 0);
        assert_eq!(*self.get_settlement(), before);
    }

    fn assert_action_skipped(&mut self, action: AgentAction, expected_text: &str) {
        self.assert_record_skipped(self.sign_record(self.build_record(action)), expected_text);
    }
}

#[test]
fn payments_are_checked_in_block_order_against_the_net_debit() {
    let mut chain = CappedChain::new(100);
    let payments = [
        (0, 1, 60),
        (0, 1, 41),
        (0, 2, 40),
        (1, 0, 160),
        (1, 0, 1),
        (0, 2, 160),
    ];
    let expected = [
        Applied,
        LimitExceeded,
        Applied,
        Applied,
        LimitExceeded,
        Applied,
    ];
    assert_eq!(chain.append_payments(&payments), expected);
    let expected_totals = Totals {
        sent_count: 3,
        sent_minor: 260,
        received_count: 1,
        received_minor: 160,
    };
    assert_eq!(
        chain.get_account(0).currencies[0].cycle_totals,
        [expected_totals]
    );
    let outcomes = chain.append_payments(&[(0, 1, 1), (0, 0, 500), (0, 1, 0), (2, 1, 300)]);
    assert_eq!(outcomes, [LimitExceeded, Applied, Applied, Applied]);
    let (head, _) = (chain
        .chain
        .ledger
        .state
        .get_statements()
        .build_proof(MemberId(0)))
    .unwrap();
    assert_eq!(head.count, 6, "a refused payment is in no statement");
}

#[test]
fn totals_exceed_64_bits() {
    let mut chain = CappedChain::new(u64::MAX);
    let payments = [
        (0, 1, u64::MAX),
        (1, 0, u64::MAX),
        (0, 1, u64::MAX),
        (0, 1, 1),
    ];
    assert_eq!(
        chain.append_payments(&payments),
        [Applied, Applied, Applied, LimitExceeded]
    );
    let totals = chain.get_account(0).currencies[0].cycle_totals[0];
    assert_eq!(totals.sent_minor, 2 * u128::from(u64::MAX));
}

#[test]
fn a_refused_payment_uses_its_id_for_ever() {
    let mut chain = CappedChain::new(100);
    let mut body = chain.build_body((0, 1, 101));
    let outcomes = chain.chain.append_bodies(&[body.clone(), body.clone()], 0);
    assert_eq!(outcomes, [LimitExceeded, Conflict]);
    chain.append_action(build_cap(Some(0), "EUR", 1_000));
    chain.chain.advance_time(3 * WINDOW_MS);
    body.expires_at_ms = chain.chain.get_time_ms();
    let key = build_key(0, body.id);
    let cancel = Marker::Cancel.to_body(key, body.expires_at_ms);
    assert_eq!(
        chain.chain.append_bodies(&[body, cancel], 0),
        [Conflict, Conflict]
    );
    let entry = chain.chain.ledger.index[&key];
    assert!(entry.is_refusal() && entry.slot == Slot(1));
    assert_eq!(chain.chain.ledger.state.get_permanent_log().entry_count, 1);
}

#[test]
fn a_currency_without_caps_is_refused_and_takes_no_state() {
    let mut chain = CappedChain::new(100);
    let build_bodies = |chain: &mut CappedChain| {
        [0, 1].map(|amount_minor| TransferBody {
            currency: "USD".into(),
            ..chain.build_body((0, 1, amount_minor))
        })
    };
    let (bodies, before) = (build_bodies(&mut chain), chain.get_settlement().clone());
    assert_eq!(chain.chain.append_bodies(&bodies, 0), [LimitExceeded; 2]);
    let cancel = Marker::Cancel.to_body(build_key(0, [9; 16]), chain.chain.get_time_ms());
    assert_eq!(chain.chain.append_bodies(&[cancel], 0), [Marked]);
    assert_eq!(*chain.get_settlement(), before);
    chain.append_action(build_cap(Some(0), "USD", 1));
    let bodies = build_bodies(&mut chain);
    assert_eq!(chain.chain.append_bodies(&bodies, 0), [Applied; 2]);
    assert_eq!(chain.get_account(1).currencies[1].cap_minor, 0);
}

#[test]
fn a_closed_cycle_counts_until_it_is_settled() {
    let mut chain = CappedChain::new(100);
    assert_eq!(chain.append_payments(&[(0, 1, 70)]), [Applied]);
    // The record comes first in its block, whose payments are still in the cycle that it closes.
    let close = chain.sign_record(chain.build_record(AgentAction::CloseCycle { cycle: 1 }));
    let payments = Batch::from_transfers(&[encode_body(&chain.build_body((0, 1, 10)))]).unwrap();
    chain
        .chain
        .append_batches(vec![close.to_batch(), payments], 0);
    assert_eq!(
        chain.append_payments(&[(0, 2, 21), (0, 2, 20)]),
        [LimitExceeded, Applied]
    );
    let account = chain.get_account(0);
    let sent_minor = account.currencies[0]
        .cycle_totals
        .iter()
        .map(|totals| totals.sent_minor);
    assert_eq!(Vec::from_iter(sent_minor), [80, 20]);
    assert_eq!(account.cycles[0].last_slot, Some(Slot(2)));
    assert_eq!(account.cycles[1].first_slot, Slot(3));

    chain.append_action(AgentAction::Settle { cycle: 1 });
    // Member 1 has been paid its 80, so they no longer raise what it may send.
    let outcomes = chain.append_payments(&[(0, 2, 81), (0, 2, 80), (1, 2, 101), (1, 2, 100)]);
    assert_eq!(outcomes, [LimitExceeded, Applied, LimitExceeded, Applied]);
}

#[test]
fn a_lowered_cap_refuses_new_debits_and_undoes_nothing() {
    let mut chain = CappedChain::new(100);
    chain.append_payments(&[(0, 1, 90)]);
    chain.append_action(build_cap(Some(2), "EUR", 500));
    chain.append_action(build_cap(None, "EUR", 10));
    let payments = [(0, 1, 1), (2, 0, 80), (0, 1, 1), (2, 0, 1), (0, 1, 1)];
    let expected = [LimitExceeded, Applied, LimitExceeded, Applied, Applied];
    assert_eq!(chain.append_payments(&payments), expected);
}

#[test]
fn an_invalid_record_changes_nothing() {
    let mut chain = CappedChain::new(100);
    chain.append_action(AgentAction::CloseCycle { cycle: 1 });
    chain.append_action(AgentAction::CloseCycle { cycle: 2 });
    for number in [2, 4] {
        let record = AgentRecord {
            number,
            ..chain.build_record(build_cap(None, "EUR", 5))
        };
        chain.assert_record_skipped(chain.sign_record(record), "expected record 3");
    }
    let mut record = chain.build_record(build_cap(None, "EUR", 5));
    record.expires_at_ms -= 1;
    chain.assert_record_skipped(chain.sign_record(record), "expired");
    let (record, genesis) = (
        chain.build_record(build_cap(None, "EUR", 5)),
        &chain.chain.network.genesis,
    );
    let forged = GovernanceRecord::sign_agent_record(
        &genesis.get_network_id(),
        &SecretKey::from_seed([8; 32]),
        record,
    );
    chain.assert_record_skipped(forged, "not from the settlement agent");
    chain.assert_action_skipped(build_cap(Some(9), "USD", 5), "member 9 does not exist");
    chain.assert_action_skipped(AgentAction::SetCaps { caps: Vec::new() }, "at least one");
    chain.assert_action_skipped(AgentAction::CloseCycle { cycle: 2 }, "the open cycle is 3");
    chain.assert_action_skipped(
        AgentAction::Settle { cycle: 2 },
        "oldest unsettled cycle is 1",
    );
    chain.assert_action_skipped(AgentAction::Settle { cycle: 3 }, "not closed");
    let caps = (b'A'..=b'P').map(|letter| CapSetting {
        member: None,
        currency: format!("XX{}", letter as char).parse().unwrap(),
        cap_minor: 1,
    });
    let caps = caps.collect();
    chain.assert_action_skipped(AgentAction::SetCaps { caps }, "limit of 16 currencies");
}

#[test]
fn the_closed_cycles_in_the_state_are_bounded() {
    let mut chain = CappedChain::new(100);
    for cycle in 1..=MAX_CLOSED_CYCLE_COUNT as u64 {
        chain.append_payments(&[(0, 1, 1)]);
        chain.append_action(AgentAction::CloseCycle { cycle });
    }
    let close = AgentAction::CloseCycle { cycle: 17 };
    chain.assert_action_skipped(close.clone(), "cycle 1 must first be settled");
    chain.append_action(AgentAction::Settle { cycle: 1 });
    chain.append_action(AgentAction::Settle { cycle: 2 });
    chain.assert_action_skipped(close.clone(), "closed for 64 slots");
    chain.chain.advance_time(64 * 250);
    chain.append_action(close);
    let account = chain.get_account(0);
    assert_eq!(account.cycles[0].number, 3);
    assert_eq!(account.currencies[0].earlier_totals.sent_minor, 2);
    assert_eq!(
        account.currencies[0].compute_net_debit_minor(&account.cycles),
        14
    );
}

#[test]
fn changes_add_an_agent_then_a_schedule_and_enforcement_to_an_upgraded_network() {
    let mut chain = CappedChain::from_chain(Chain::new(3, None));
    let public_key = get_agent_key().get_public_key();
    chain
        .chain
        .append_change(Operation::SetSettlementAgent { public_key });
    chain.chain.schedule_version_4();
    chain.chain.advance_time(1_000);
    let state = &chain.chain.ledger.state;
    assert_eq!(state.get_settlement(), None, "version 3 skips the change");
    let enforcement = Operation::SetCapEnforcement { is_enforced: true };
    let change = Change::new(
        state.get_configuration(),
        2,
        vec![enforcement.clone()],
        u64::MAX,
    );
    let error = state.check_change(&change).unwrap_err().to_string();
    assert!(error.contains("no settlement agent"), "{error}");

    chain
        .chain
        .append_change(Operation::SetSettlementAgent { public_key });
    chain.append_action(build_cap(None, "EUR", 100));
    assert_eq!(chain.append_payments(&[(0, 1, 150)]), [Applied]);
    chain.chain.append_change(enforcement);
    assert_eq!(
        chain.append_payments(&[(0, 1, 1), (1, 2, 250)]),
        [LimitExceeded, Applied]
    );

    let schedule = Some(CycleSchedule {
        interval_ms: 2_000,
        offset_ms: 300,
    });
    chain
        .chain
        .append_change(Operation::SetCycleSchedule { schedule });
    chain.chain.advance_time(6_000);
    let cycles = chain.get_settlement().get_cycles();
    assert_eq!(cycles.len(), 4);
    for cycle in &cycles[1..] {
        // Slot 1 starts at a multiple of the interval, and slot 3 is the first to start after the offset.
        assert_eq!(cycle.first_slot.0 % 8, 3, "{cycles:?}");
    }
}

#[test]
fn a_new_member_gets_the_default_cap_and_moves_no_totals() {
    let mut chain = CappedChain::new(100);
    for (id, seed) in [(9, 1), (5, 2)] {
        chain.chain.append_change(Operation::AddMember {
            id: MemberId(id),
            public_key: SecretKey::from_seed([seed; 32]).get_public_key(),
        });
        chain.chain.advance_time(1_000);
        let outcomes = chain.append_payments(&[(id, 0, 101), (id, 0, 100), (9, 0, 1)]);
        assert_eq!(outcomes, [LimitExceeded, Applied, LimitExceeded]);
    }
}

#[test]
fn a_path_proves_one_account_and_shows_no_change_of_another() {
    let mut chain = CappedChain::new(100);
    chain.append_payments(&[(0, 1, 70)]);
    let build_path = |chain: &CappedChain| {
        let statements = chain.chain.ledger.state.get_statements();
        let (head, path) = statements.build_proof(MemberId(0)).unwrap();
        assert_eq!(
            head.compute_root(MemberId(0), &path),
            statements.compute_root()
        );
        path
    };
    let (account, path) = (chain.get_account(0), build_path(&chain));
    assert_eq!(path[0], Sibling::Right(account.compute_hash()));
    let mut altered = account.clone();
    altered.currencies[0].cycle_totals[0].sent_minor -= 1;
    assert_ne!(altered.compute_hash(), account.compute_hash());

    chain.append_action(build_cap(Some(1), "EUR", 5));
    assert_eq!(chain.get_account(0), account);
    let later_path = build_path(&chain);
    assert!(
        path.iter()
            .zip(&later_path)
            .skip(1)
            .all(|(old, new)| old != new)
    );
}

/// Returns the hashes that a member can read after a cap is set by a record that expires `offset_ms` later.
fn commit_to_cap(mut chain: CappedChain, offset_ms: u64) -> Vec<Hash> {
    let mut record = chain.build_record(build_cap(Some(1), "EUR", 5_000));
    record.expires_at_ms += offset_ms;
    let batch = chain.sign_record(record).to_batch();
    chain.chain.append_batches(vec![batch], 0);
    assert_eq!(chain.get_account(1).currencies[0].cap_minor, 5_000);
    let mut hashes = Vec::new();
    for _ in 0..2 {
        let state = &chain.chain.ledger.state;
        let schedule = state.encode_schedule(state.get_link().slot);
        hashes.push(state.get_statements().compute_root());
        hashes.push(Hash(*schedule.last_chunk().unwrap()));
        chain.append_payments(&[(0, 2, 1)]);
    }
    hashes
}

/// The attacker is member 0. Its copy of the chain sets the guessed cap with a record of its own.
fn assert_no_guess_is_confirmed(salts_agent_records: bool) {
    let public_key = get_agent_key().get_public_key();
    for is_agent_in_genesis in [true, false] {
        let [actual, guessed] = [0, 1].map(|offset_ms| {
            let settlement = InitialSettlement::new(public_key, Vec::new());
            let parameters = Parameters {
                settlement: is_agent_in_genesis.then(|| settlement.into()),
                salts_agent_records,
                ..build_parameters()
            };
            let mut chain = Chain::from_parameters(4, parameters);
            if !is_agent_in_genesis {
                chain.append_change(Operation::SetSettlementAgent { public_key });
            }
            commit_to_cap(CappedChain::from_chain(chain), offset_ms)
        });
        assert!(
            (actual.iter().zip(guessed)).all(|(actual, guessed)| *actual != guessed),
            "a commitment confirms the guessed cap"
        );
    }
}

/// KB692.
#[test]
fn no_commitment_confirms_a_guess_of_a_cap_that_precedes_all_transfers() {
    assert_no_guess_is_confirmed(true);
}

/// KB692, on a genesis of release 0.5.0.
#[test]
#[should_panic = "a commitment confirms the guessed cap"]
fn no_commitment_confirms_a_guess_of_a_first_cap_on_an_earlier_genesis() {
    assert_no_guess_is_confirmed(false);
}

/// The chains of release 0.5.0 replay only if this holds.
#[test]
fn no_record_enters_the_salts_of_a_genesis_without_that_rule() {
    let [first, second] = [0, 1].map(|offset_ms| commit_to_cap(CappedChain::new(0), offset_ms));
    assert_eq!(first, second);
}
