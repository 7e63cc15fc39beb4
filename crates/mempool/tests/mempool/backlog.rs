//! The members' turns, the size of batches, and what blocks and other origins change in a backlog.

use delmora_mempool::{Backlog, CopyIndex, DeferralTimes, Run, SealRequest};
use delmora_types::{Batch, Slot, Transfer, TransferBody, TransferRef, ValidatorIndex};

use crate::support::{Chain, GENESIS_TIME_MS, build_body, sign_alone, sign_bundle};

const OWN: ValidatorIndex = ValidatorIndex(0);
const OTHER: ValidatorIndex = ValidatorIndex(1);

struct Fixture {
    chain: Chain,
    backlog: Backlog,
    copies: CopyIndex,
    clock_ms: u64,
    /// Transfers count as late.
    is_late: bool,
    is_other_reachable: bool,
    separates_copies: bool,
}

impl Fixture {
    fn new() -> Self {
        let chain = Chain::new();
        Self {
            backlog: Backlog::new(chain.ledger.state.get_configuration(), usize::MAX),
            chain,
            copies: CopyIndex::default(),
            clock_ms: GENESIS_TIME_MS,
            is_late: false,
            is_other_reachable: true,
            separates_copies: false,
        }
    }

    fn push_transfers(&mut self, transfers: &[Transfer]) {
        let configuration = self.chain.ledger.state.get_configuration();
        for run in Run::from_transfers(transfers) {
            self.backlog.push_run(run, configuration, 0, Slot(0));
        }
    }

    /// Seals all that is queued.
    fn seal_batches(&mut self, full_bytes: usize, max_bytes: usize) -> Vec<Batch> {
        let request = SealRequest {
            own_index: OWN,
            target: Slot(1),
            configuration: self.chain.ledger.state.get_configuration(),
            is_bulk: false,
            full_bytes,
            max_bytes,
            clock_ms: self.clock_ms,
            min_deadline_ms: self.clock_ms,
            late_ms: self.is_late.into(),
            separates_copies: self.separates_copies,
            is_reachable: &|_| self.is_other_reachable,
        };
        let mut batches = Vec::new();
        while self.backlog.get_queued_bytes() > 0 {
            let seal = self.backlog.seal_batches(&request, &mut self.copies);
            batches.extend(seal.batches.into_iter().map(|(batch, _)| batch));
        }
        batches
    }

    fn seal_transfers(&mut self) -> Vec<Transfer> {
        let batches = self.seal_batches(usize::MAX, usize::MAX);
        (batches
            .iter()
            .flat_map(Batch::iter)
            .map(TransferRef::to_transfer))
        .collect()
    }

    /// No batch is lost, and no co-holder or deferral is old.
    fn close_block(&mut self, lost: Option<&Batch>) {
        let times = DeferralTimes {
            missed_ms: 0,
            expired_ms: 0,
            clock_ms: self.clock_ms,
            future_ms: self.clock_ms + 100,
        };
        let find_lost = |digest: &_| {
            lost.filter(|lost| lost.get_digest() == *digest)
                .map(|_| false)
        };
        (self.backlog).close_block(Slot(1), usize::MAX, times, |_| true, find_lost);
    }
}

fn build_numbered_body(member: u32, number: u32, remittance_bytes: usize) -> TransferBody {
    TransferBody {
        id: u128::from(number).to_be_bytes(),
        remittance: "x".repeat(remittance_bytes),
        ..build_body(member, 0)
    }
}

#[test]
fn large_transfers_earn_no_larger_share() {
    let mut fixture = Fixture::new();
    for (member, remittance_bytes) in (0..).zip([4_000, 100, 0]) {
        let bodies = (0..2_000).map(|number| build_numbered_body(member, number, remittance_bytes));
        fixture.push_transfers(&sign_alone(bodies));
    }
    let mut byte_counts = [0_usize; 3];
    for batch in &fixture.seal_batches(4_200, 4_200)[..150] {
        assert!(batch.get_byte_size() <= 4_200);
        for transfer in batch.iter() {
            byte_counts[transfer.get_debtor_member().0 as usize] += transfer.get_charged_size();
        }
        let is_equal = |count: &usize| count.abs_diff(byte_counts[0]) < 4_300;
        assert!(byte_counts.iter().all(is_equal), "{byte_counts:?}");
    }
}

#[test]
fn bundles_stay_whole_and_earn_no_larger_share() {
    let mut fixture = Fixture::new();
    for (member, first) in (0..3).flat_map(|member| [0, 8, 16, 24].map(|first| (member, first))) {
        let bodies = (first..first + 8).map(|id| build_body(member, id));
        fixture.push_transfers(&if member == 2 {
            sign_alone(bodies)
        } else {
            sign_bundle(bodies)
        });
    }
    let batches = fixture.seal_batches(1_000, 1_000);
    let transfers = Vec::from_iter(batches.iter().flat_map(Batch::iter));
    let runs = transfers.chunk_by(|previous, next| next.is_continuation_of(*previous));
    assert_eq!((transfers.len(), runs.count()), (96, 4 + 4 + 32));
    for round in transfers.chunks(48) {
        let singles = round.iter().filter(|item| item.get_bundle().is_none());
        assert_eq!(singles.count(), 16);
    }
}

#[test]
fn a_bundle_that_exceeds_a_batch_is_split_in_order() {
    let mut fixture = Fixture::new();
    let bundle = sign_bundle((0..128).map(|number| build_numbered_body(0, number, 500)));
    fixture.push_transfers(&bundle);
    let batches = fixture.seal_batches(10_000, 20_000);
    assert_eq!(batches.len(), 4);
    assert!(batches.iter().all(|batch| batch.get_byte_size() <= 20_000));
    assert!((batches.iter().flat_map(Batch::iter)).eq(bundle.iter().map(Transfer::as_ref)));
}

#[test]
fn another_origins_batch_decides_queued_and_sealed_transfers() {
    let mut fixture = Fixture::new();
    let bundle = sign_bundle((0..8).map(|id| build_body(0, id)));
    fixture.push_transfers(&bundle[..4]);
    let lost = fixture.seal_batches(usize::MAX, usize::MAX).pop();
    fixture.push_transfers(&bundle[4..]);
    let finalized = fixture.chain.append_block(&[&bundle[2..6]]);
    fixture.backlog.record_outcomes(&finalized);
    fixture.close_block(lost.as_ref());
    assert_eq!(
        fixture.seal_transfers(),
        [&bundle[..2], &bundle[6..]].concat()
    );
}

#[test]
fn a_transfer_is_deferred_once_for_a_batch_and_only_if_its_origin_is_reachable() {
    for is_other_reachable in [true, false] {
        let mut fixture = Fixture::new();
        fixture.is_other_reachable = is_other_reachable;
        let transfers = sign_alone((0..4).map(|id| build_body(0, id)));
        let batch = Batch::from_transfers(&transfers[..2]).unwrap();
        fixture.copies.insert_batch(&batch, Some(OTHER));
        fixture.push_transfers(&transfers);
        let deferred_count = if is_other_reachable { 2 } else { 0 };
        assert_eq!(fixture.seal_transfers(), transfers[deferred_count..]);
        // A quarter of the time to the deadline.
        fixture.clock_ms += 15_000;
        fixture.close_block(None);
        assert_eq!(fixture.seal_transfers(), transfers[..deferred_count]);
    }
}

#[test]
fn known_copies_get_batches_apart_from_new_transfers() {
    for (separates_copies, expected_counts) in [(false, vec![5]), (true, vec![2, 3])] {
        let mut fixture = Fixture::new();
        fixture.is_other_reachable = false;
        fixture.separates_copies = separates_copies;
        let copied = sign_bundle((0..2).map(|id| build_body(0, id)));
        let batch = Batch::from_transfers(&copied).unwrap();
        fixture.copies.insert_batch(&batch, Some(OTHER));
        fixture.push_transfers(&copied);
        fixture.push_transfers(&sign_bundle((2..5).map(|id| build_body(0, id))));
        let batches = fixture.seal_batches(usize::MAX, usize::MAX);
        let transfer_counts = Vec::from_iter(batches.iter().map(Batch::get_transfer_count));
        assert_eq!(transfer_counts, expected_counts);
    }
}

#[test]
fn a_co_holder_gets_whole_bundles_of_late_transfers() {
    let mut fixture = Fixture::new();
    let build_bundle =
        |first: u8| sign_bundle((4 * first..4 * first + 4).map(|id| build_body(0, id)));
    let transfers = Vec::from_iter((0..60).flat_map(build_bundle));
    fixture.push_transfers(&transfers);
    let batch = Batch::from_transfers(&transfers[..1]).unwrap();
    (fixture.backlog).record_offer(OTHER, &batch, fixture.clock_ms);
    fixture.is_late = true;
    let sealed = fixture.seal_transfers();
    let runs =
        sealed.chunk_by(|previous, next| next.as_ref().is_continuation_of(previous.as_ref()));
    assert!(runs.clone().all(|run| run.len() == 4));
    assert!((20..=40).contains(&runs.count()));
}

#[test]
fn a_step_back_of_the_clock_ends_a_deferral() {
    let mut fixture = Fixture::new();
    let transfers = sign_alone([build_body(0, 0)]);
    (fixture.copies).insert_batch(&Batch::from_transfers(&transfers).unwrap(), Some(OTHER));
    fixture.push_transfers(&transfers);
    assert_eq!(fixture.seal_transfers(), []);
    for (step_ms, expected_count) in [(10, 0), (1_000, 1)] {
        fixture.clock_ms -= step_ms;
        fixture.close_block(None);
        assert_eq!(fixture.seal_transfers().len(), expected_count);
    }
}
