//! The number of verification jobs that run at once (D4).

use delmora_core::Message;
use delmora_core::message::{BatchOffer, Envelope, Route};
use delmora_types::{Batch, Signature, Slot, TransferBody};

use crate::harness::Harness;
use crate::peers::*;

/// Returns the transfer counts of the jobs that start for `batch_count` batches of 512, if none ends.
fn list_started_jobs(core_count: usize, batch_count: u64) -> Vec<usize> {
    let index = Harness::start_voter().index;
    let mut harness = Harness::start_with_cores(index, START_MS, Vec::new(), core_count);
    harness.stalled_jobs = Some(Vec::new());
    let (origin, network_id) = (harness.quorum.0[0], NETWORK.genesis.get_network_id());
    for batch_index in 0..batch_count {
        let build_transfer = |index: u64| {
            let body = TransferBody {
                amount_minor: 512 * batch_index + index,
                currency: "EUR".into(),
                ..TransferBody::default()
            };
            body.with_signature(Signature([1; 64])).unwrap()
        };
        let batch = Batch::from_transfers(&Vec::from_iter((0..512).map(build_transfer))).unwrap();
        let offer = BatchOffer {
            route: Route::Final,
            is_closing: false,
            envelope: Envelope::sign(
                get_keys(origin),
                &network_id,
                origin,
                Slot(3),
                false,
                &batch,
            ),
            batch,
        };
        harness.deliver_message(origin, Message::BatchOffer(offer));
    }
    let jobs = harness.stalled_jobs.iter().flatten();
    jobs.map(|job| job.iter_batches().map(Batch::get_transfer_count).sum())
        .collect()
}

#[test]
fn further_cores_run_further_jobs_once_those_are_full() {
    assert_eq!(list_started_jobs(2, 48), [4_096; 2]);
    assert_eq!(list_started_jobs(5, 48), [4_096; 4]);
    assert_eq!(list_started_jobs(5, 23), [4_096; 2]);
}
