//! What a repeated or replayed offer costs a relay and its origin (D2, D11).

use allocation_counter::measure;
use delmora_core::message::{BatchOffer, Envelope, Route, VoteKind};
use delmora_core::{Event, Message};
use delmora_types::{Batch, Manifest, Slot, ValidatorIndex};

use crate::harness::Harness;
use crate::peers::*;

const RECORD_BYTES: usize = 60_000;

/// Each call yields its own copy of the batch, as decoding does.
fn build_record_offer(
    origin: ValidatorIndex,
    route: Route,
    target: Slot,
    number: u64,
) -> BatchOffer {
    build_sized_offer(origin, route, target, number, RECORD_BYTES)
}

fn build_sized_offer(
    origin: ValidatorIndex,
    route: Route,
    target: Slot,
    number: u64,
    record_bytes: usize,
) -> BatchOffer {
    let mut record = vec![0xff; record_bytes];
    record[8..16].copy_from_slice(&number.to_be_bytes());
    let (batch, network_id) = (
        Batch::from_record(&record),
        NETWORK.genesis.get_network_id(),
    );
    BatchOffer {
        route,
        is_closing: false,
        envelope: Envelope::sign(get_keys(origin), &network_id, origin, target, false, &batch),
        batch,
    }
}

fn finalize_batch(voter: &mut Harness, batch: &Batch) {
    let (anchor, digests) = (NETWORK.genesis.get_network_id(), vec![batch.get_digest()]);
    let block = Manifest::new(SLOT, get_leader(0), START_MS, anchor, digests).unwrap();
    voter.deliver_proposal(0, &block);
    voter.deliver_certificate(build_statement(0, VoteKind::Commit, &block));
    assert_eq!(voter.ledger.state.get_link().slot, SLOT);
}

/// KB700. The records exceed what the relay's rate lets it forward.
#[test]
fn a_relay_keeps_one_copy_of_a_repeated_offer() {
    const RECORD_COUNT: u64 = 300;
    for route in [Route::Relay, Route::Standby] {
        let mut relay = Harness::start_voter();
        let origin = relay.quorum.0[0];
        let deliver_offers = |relay: &mut Harness| {
            for number in 0..RECORD_COUNT {
                let offer = build_record_offer(origin, route, Slot(2), number);
                relay.deliver_message(origin, Message::BatchOffer(offer));
            }
            relay.take_sent(|_, _| Some(()));
        };
        deliver_offers(&mut relay);
        let allocations = measure(|| {
            for _ in 0..3 {
                if route == Route::Relay {
                    relay.skip_time(8 * SLOT_INTERVAL_MS);
                }
                deliver_offers(&mut relay);
            }
        });
        assert!(
            allocations.bytes_current < 4 * RECORD_BYTES as i64,
            "{route:?}: {allocations:?}"
        );
        let entry_count = relay.replica.get_footprint().relay_entry_count as u64;
        assert!(
            (RECORD_COUNT / 2..=RECORD_COUNT).contains(&entry_count),
            "{entry_count}"
        );
    }
}

/// KB700.
#[test]
fn an_offer_leaves_the_relay_with_the_pool() {
    let mut relay = Harness::start_voter();
    let origin = relay.quorum.0[0];
    let offers = Vec::from_iter(
        (0..100).map(|number| build_record_offer(origin, Route::Relay, SLOT, number)),
    );
    for offer in &offers {
        relay.deliver_message(origin, Message::BatchOffer(offer.clone()));
    }
    let entry_count = relay.replica.get_footprint().relay_entry_count;
    finalize_batch(&mut relay, &offers[99].batch);
    assert_eq!(
        relay.replica.get_footprint().relay_entry_count + 1,
        entry_count
    );
}

/// KB703.
#[test]
fn a_finalized_record_is_accepted_again_only_for_a_later_target() {
    let mut voter = Harness::start_voter();
    let [origin, replayer, _] = voter.quorum.0;
    let offer = build_record_offer(origin, Route::Final, SLOT, 0);
    voter.deliver_message(origin, Message::BatchOffer(offer.clone()));
    finalize_batch(&mut voter, &offer.batch);
    assert_eq!(voter.replica.get_event_count(Event::BatchRefused), 0);

    voter.deliver_message(replayer, Message::BatchOffer(offer));
    assert_eq!(voter.replica.get_event_count(Event::BatchRefused), 1);
    let resealed = build_record_offer(origin, Route::Final, SLOT.next(), 0);
    voter.deliver_message(origin, Message::BatchOffer(resealed));
    assert_eq!(voter.replica.get_event_count(Event::BatchRefused), 1);
}

/// KB1000. The bytes of the credit would admit 64,000 of these offers.
#[test]
fn a_pool_limits_the_small_offers_of_each_origin_until_a_block_takes_one() {
    let mut voter = Harness::start_voter();
    let [flooder, other, _] = voter.quorum.0;
    let build_offer = |origin, number| build_sized_offer(origin, Route::Final, SLOT, number, 44);
    let deliver_offers = |voter: &mut Harness, origin, numbers: std::ops::Range<u64>| {
        let earlier_count = voter.replica.get_event_count(Event::BatchRefusedForCredit);
        for number in numbers {
            voter.deliver_message(origin, Message::BatchOffer(build_offer(origin, number)));
        }
        voter.replica.get_event_count(Event::BatchRefusedForCredit) - earlier_count
    };
    assert_eq!(deliver_offers(&mut voter, flooder, 0..1_000), 1_000 - 768);
    assert_eq!(voter.replica.get_footprint().pool_entry_count, 768);
    assert_eq!(deliver_offers(&mut voter, other, 1_000..1_010), 0);
    finalize_batch(&mut voter, &build_offer(flooder, 0).batch);
    assert_eq!(deliver_offers(&mut voter, flooder, 2_000..2_010), 9);
}
