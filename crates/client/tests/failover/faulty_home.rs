//! KB711. A file of transfers, submitted at once, at a home validator with each kind of fault.

use delmora_client::failover::{Failure, HOME, TransferId, TransferResponse};

use crate::network::{Behavior, Network};

/// Returns the time that `row_count` transfers take.
fn measure_file_ms(behavior: Behavior, regions: &str, row_count: usize, offset_ms: u64) -> u64 {
    let mut network = Network::start(regions, 0);
    network.run_for(offset_ms);
    network.behaviors[HOME] = behavior;
    let start_ms = network.now_ms;
    network.submit_transfers(row_count);
    network.drain_transfers();
    network.now_ms - start_ms
}

fn assert_file_times(row_counts: &[usize]) {
    let behaviors = [
        Behavior::Frozen,
        Behavior::Failing(Failure::Invalid),
        Behavior::OutboundCut,
        Behavior::Isolated(5),
        Behavior::Inflating,
        Behavior::ClaimingProgress,
        Behavior::StatingWindow(1),
        Behavior::StatingWindow(100_000),
        Behavior::LimitingRate(20_000, 100),
        Behavior::LimitingRate(4_000_000, 700),
        Behavior::LimitingRate(1_000_000, 700),
        Behavior::LimitingRate(300_000, 700),
        Behavior::Lagging(1500),
        Behavior::Lagging(10_000),
        Behavior::Intermittent(3),
        Behavior::Intermittent(40),
        Behavior::Throttling,
        Behavior::SealingFirstOfRequest,
        Behavior::Censoring(TransferId(0)),
        Behavior::Censoring(TransferId(99)),
        Behavior::Answering(TransferResponse::Pending, None),
        Behavior::Answering(TransferResponse::Overloaded, None),
        Behavior::Answering(TransferResponse::Overloaded, Some(TransferId(0))),
    ];
    let mut misses = Vec::new();
    for &row_count in row_counts {
        for (regions, offset_ms) in [("aaab", 10), ("ab", 170)] {
            let healthy_ms = measure_file_ms(Behavior::Honest, regions, row_count, offset_ms);
            for behavior in behaviors {
                let time_ms = measure_file_ms(behavior, regions, row_count, offset_ms);
                if time_ms > 3000.max(2 * healthy_ms) {
                    misses.push(format!("{behavior:?} {regions} {row_count}: {time_ms} ms"));
                }
            }
        }
    }
    assert!(misses.is_empty(), "files took too long: {misses:#?}");
}

#[test]
fn a_file_takes_at_most_three_seconds_or_twice_its_healthy_time() {
    assert_file_times(&[100, 1000, 15_000]);
}

/// KB900. A bank that fills its window moves and resends later, so that an overload causes no resends.
#[test]
#[should_panic = "files took too long"]
fn a_file_of_several_windows_takes_at_most_twice_its_healthy_time() {
    assert_file_times(&[60_000]);
}

#[test]
fn a_file_stays_with_a_correct_validator_of_a_slow_chain() {
    for (agreement_ms, batch_capacity) in [(900, usize::MAX), (3000, 2000), (1600, 400)] {
        let mut network = Network::start("aab", 100);
        network.batch_capacity = batch_capacity;
        for step_ms in (270..agreement_ms).step_by(10) {
            network.agreement_ms = step_ms;
            network.run_for(100);
        }
        network.drain_transfers();
        let initial_count = network.count_moves().1;
        network.submit_transfers(15_000);
        network.drain_transfers();
        let count = network.count_moves().1 - initial_count;
        assert!(count <= 10, "{agreement_ms} ms: {count} resubmissions");
    }
}
