//! The admission and the resolution of runs.

use std::ops::Range;
use std::sync::Arc;

use delmora_mempool::{
    Decision, Overload, PendingLimits, PendingRun, PendingTable, Placement, Resolution, Run,
    Verdict,
};
use delmora_types::{MemberId, Outcome, Parameters, Transfer, TransferBody};

use crate::support::{Chain, GENESIS_TIME_MS, build_body, sign_alone, sign_bundle, to_run};

/// The name of a pending run and an index in it, or a refusal.
type Target = Result<(char, usize), Overload>;

fn describe_placements(placements: Vec<Placement<char>>) -> Vec<(Range<usize>, Target)> {
    let describe = |placement: Placement<char>| match placement.decision {
        Decision::Pending { run, first_index } => {
            (placement.indexes, Ok((run.waiter, first_index)))
        }
        Decision::Refused(cause) => (placement.indexes, Err(cause)),
    };
    placements.into_iter().map(describe).collect()
}

fn describe_resolutions(resolutions: Vec<Resolution<char>>) -> Vec<(char, Range<usize>, Verdict)> {
    let describe = |item: Resolution<char>| (item.run.waiter, item.indexes, item.verdict);
    resolutions.into_iter().map(describe).collect()
}

fn build_bundle(member: u32, ids: Range<u8>) -> Vec<Transfer> {
    sign_bundle(ids.map(|id| build_body(member, id)))
}

fn build_other_body(id: u8, amount_minor: u64) -> TransferBody {
    TransferBody {
        amount_minor,
        ..build_body(0, id)
    }
}

struct Fixture {
    chain: Chain,
    table: PendingTable<char>,
}

impl Fixture {
    fn new(limits: PendingLimits) -> Self {
        let chain = Chain::new();
        let table = PendingTable::new(limits, &chain.ledger.state);
        Self { chain, table }
    }

    fn insert_run(&self, name: char, transfers: &[Transfer]) -> Vec<(Range<usize>, Target)> {
        let (run, tip) = (to_run(transfers), &self.chain.ledger.state);
        describe_placements(
            (self
                .table
                .insert_run(&run, run.select_all(), tip, 0, |_| name))
            .0,
        )
    }

    /// Also returns the number of transfers to verify.
    fn screen_run(&self, transfers: &[Transfer]) -> (Vec<(Range<usize>, Target)>, usize) {
        let run = to_run(transfers);
        let (placements, unverified) = self.table.screen_run(&run, run.select_all());
        (describe_placements(placements), unverified.count())
    }

    fn find_run(&self, transfer: &Transfer) -> Option<Arc<PendingRun<char>>> {
        self.table.find_key(transfer.as_ref().get_key())
    }

    fn finalize_block(&mut self, batches: &[&[Transfer]]) -> Vec<(char, Range<usize>, Verdict)> {
        let finalized = self.chain.append_block(batches);
        let tip = &self.chain.ledger.state;
        describe_resolutions(self.table.resolve_block(&finalized, tip, 0, 0, drop))
    }
}

fn build_applied(batch_index: usize, position: usize, block_index: usize) -> Verdict {
    Verdict::InBlock {
        batch_index,
        position,
        block_index,
        outcome: Outcome::Applied,
        is_same_body: true,
    }
}

#[test]
fn a_block_resolves_a_run_in_as_few_ranges_as_possible() {
    let mut fixture = Fixture::new(PendingLimits::default());
    let (own, other) = (build_bundle(0, 0..10), build_bundle(1, 0..3));
    assert_eq!(fixture.insert_run('a', &own), [(0..10, Ok(('a', 0)))]);
    assert_eq!(
        fixture.finalize_block(&[&own[6..], &[&other, &own[..4]].concat()]),
        [
            ('a', 6..10, build_applied(0, 0, 0)),
            ('a', 0..4, build_applied(1, 3, 7))
        ]
    );
    assert!(fixture.find_run(&own[3]).is_none() && fixture.find_run(&own[4]).is_some());
    assert_eq!(
        fixture.table.get_total_bytes(),
        to_run(&own).get_pending_size()
    );
    assert_eq!(
        fixture.finalize_block(&[&own[4..6]]),
        [('a', 4..6, build_applied(0, 0, 0))]
    );
    assert_eq!(fixture.table.get_total_bytes(), 0);
}

#[test]
fn a_copy_attaches_to_the_pending_run_and_only_another_signature_is_verified() {
    let mut fixture = Fixture::new(PendingLimits::default());
    let bundle = build_bundle(0, 0..10);
    fixture.insert_run('a', &bundle);
    let (charged_bytes, run) = (fixture.table.get_total_bytes(), to_run(&bundle));
    let request = [run.as_bytes(), run.as_bytes()].concat();
    let first_key = bundle[0].as_ref().get_key();
    assert_eq!(
        fixture
            .table
            .find_resent_run(first_key, &request)
            .unwrap()
            .waiter,
        'a'
    );
    assert!(
        (fixture
            .table
            .find_resent_run(first_key, to_run(&bundle[..9]).as_bytes()))
        .is_none()
    );
    assert_eq!(
        fixture.screen_run(&bundle[3..]),
        (vec![(0..7, Ok(('a', 3)))], 0)
    );
    let signed_again = build_bundle(0, 8..12);
    assert_eq!(fixture.screen_run(&signed_again), (vec![], 4));
    assert_eq!(fixture.table.get_total_bytes(), charged_bytes);
    assert_eq!(
        fixture.insert_run('b', &signed_again),
        [(0..2, Ok(('a', 8))), (2..4, Ok(('b', 0)))]
    );
    fixture.finalize_block(&[&bundle[9..]]);
    assert!(fixture.table.find_resent_run(first_key, &request).is_none());
}

#[test]
fn one_run_can_repeat_a_body_and_has_at_most_four_of_one_id() {
    let mut fixture = Fixture::new(PendingLimits::default());
    let transfers = sign_alone([1, 2, 1, 3, 4, 5].map(|amount| build_other_body(7, amount)));
    assert_eq!(
        fixture.insert_run('a', &transfers),
        [
            (0..2, Ok(('a', 0))),
            (2..3, Ok(('a', 0))),
            (3..5, Ok(('a', 2))),
            (5..6, Err(Overload::Bytes))
        ]
    );
    assert_eq!(
        fixture.screen_run(&transfers[5..]).0,
        [(0..1, Err(Overload::Bytes))]
    );
    let resolutions = fixture.finalize_block(&[&transfers[1..2]]);
    let flags = resolutions.iter().map(|(.., verdict)| match verdict {
        Verdict::InBlock { is_same_body, .. } => *is_same_body,
        other => panic!("unexpected {other:?}"),
    });
    assert!(flags.eq([false, true, false, false]));
}

#[test]
fn a_run_is_cut_at_the_quota_which_counts_it_until_its_last_clone_is_dropped() {
    let transfers = sign_alone((0..10).map(|id| build_body(0, id)));
    let max_member_bytes = to_run(&transfers[..4]).get_pending_size();
    let mut fixture = Fixture::new(PendingLimits {
        max_member_bytes,
        ..PendingLimits::default()
    });
    assert_eq!(
        fixture.insert_run('a', &transfers),
        [(0..4, Ok(('a', 0))), (4..10, Err(Overload::Bytes))]
    );
    let expected = vec![(0..1, Ok(('a', 3))), (1..7, Err(Overload::Bytes))];
    assert_eq!(fixture.screen_run(&transfers[3..]), (expected, 0));
    let submitted: Option<Run> =
        (fixture.table).extract_unresolved(&fixture.find_run(&transfers[0]).unwrap());
    fixture.finalize_block(&[&transfers[..4]]);
    assert_eq!(
        fixture.table.get_member_bytes(MemberId(0)),
        max_member_bytes
    );
    drop(submitted);
    assert_eq!(fixture.table.get_member_bytes(MemberId(0)), 0);
}

#[test]
fn the_index_resolves_what_a_block_decided_before_the_insertion() {
    let mut fixture = Fixture::new(PendingLimits::default());
    let bundle = build_bundle(0, 0..3);
    fixture.finalize_block(&[&bundle[1..2]]);
    fixture.insert_run('a', &bundle);
    let (pending, ledger) = (fixture.find_run(&bundle[0]).unwrap(), &fixture.chain.ledger);
    let keys = pending.run.iter().map(|transfer| transfer.get_key());
    let lookups = Vec::from_iter(keys.map(|key| ledger.index.get(&key).copied()));
    assert_eq!(
        describe_resolutions((fixture.table).apply_lookups(&pending, &lookups, &ledger.state)),
        [('a', 1..2, Verdict::Indexed(lookups[1].unwrap()))]
    );
    let submitted = fixture.table.extract_unresolved(&pending).unwrap();
    assert_eq!(submitted, to_run(&[bundle[0].clone(), bundle[2].clone()]));
    assert_eq!(
        describe_resolutions(fixture.table.withdraw_run(&pending)),
        [
            ('a', 0..1, Verdict::Withdrawn),
            ('a', 2..3, Verdict::Withdrawn)
        ]
    );
    drop(pending);
    assert_eq!(
        fixture.table.get_total_bytes(),
        submitted.get_pending_size()
    );
}

#[test]
fn each_transfer_of_a_run_ends_at_its_own_deadline() {
    let mut fixture = Fixture::new(PendingLimits::default());
    let start_ms = fixture.chain.ledger.state.get_next_start_ms();
    let bodies = [(0, 600), (1, 100), (2, 100)].map(|(id, lifetime_ms)| TransferBody {
        expires_at_ms: start_ms + lifetime_ms,
        ..build_body(0, id)
    });
    fixture.insert_run('a', &sign_bundle(bodies));
    assert_eq!(
        fixture.finalize_block(&[]),
        [('a', 1..3, Verdict::PastDeadline)]
    );
    assert_eq!(fixture.finalize_block(&[]), []);
    assert_eq!(
        fixture.finalize_block(&[]),
        [('a', 0..1, Verdict::PastDeadline)]
    );
}

/// Returns a transfer of member 0 whose UUIDv7 has `time_ms`.
fn sign_dated(time_ms: u64, expires_at_ms: u64) -> Vec<Transfer> {
    let id = u128::from(time_ms) << 80 | 7 << 76 | 2 << 62;
    sign_alone([TransferBody {
        id: id.to_be_bytes(),
        expires_at_ms,
        ..build_body(0, 0)
    }])
}

/// KB674: the backlog drops it, so a resend must not attach to its entry.
#[test]
fn a_transfer_that_a_wrong_clock_has_admitted_leaves_the_table() {
    let mut fixture = Fixture::new(PendingLimits::default());
    let future_ms = GENESIS_TIME_MS + Parameters::DEFAULT_DEDUPLICATION_WINDOW_MS;
    let (early, timely) = (sign_dated(future_ms, 0), sign_dated(GENESIS_TIME_MS, 0));
    fixture.insert_run('a', &[early.clone(), timely.clone()].concat());
    assert_eq!(
        fixture.finalize_block(&[]),
        [('a', 0..1, Verdict::Outdated)]
    );
    assert!(fixture.find_run(&early[0]).is_none() && fixture.find_run(&timely[0]).is_some());
}

/// KB676.
#[test]
fn no_window_limits_a_dated_id_whose_range_has_ended() {
    let parameters = Parameters {
        deduplication_window_ms: Some(20_000),
        ..Parameters::new(GENESIS_TIME_MS)
    };
    let tip = Chain::with_parameters(parameters).ledger.state;
    let table = PendingTable::<char>::new(PendingLimits::default(), &tip);
    for (time_ms, expected) in [(GENESIS_TIME_MS - 60_000, false), (GENESIS_TIME_MS, true)] {
        let transfers = sign_dated(time_ms, GENESIS_TIME_MS + 1_000);
        assert_eq!(
            table.are_all_limited(&[transfers[0].as_ref().into()]),
            expected
        );
    }
}
