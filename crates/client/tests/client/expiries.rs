//! Expiries that a statement and its coverage prove. No validator accepts a submission here, so
//! every other transfer ends in a timeout.

use delmora_types::api::TransferStatus;
use delmora_types::{Marker, make_dated_id};
use futures_util::future::join_all;

use super::*;

const BACKLOG_COUNT: usize = 300;

fn build_body_at(id_ms: u64, reference: &str) -> TransferBody {
    TransferBody {
        id: make_dated_id(id_ms, reference),
        ..build_body()
    }
}

/// Submits `bodies` behind a backlog, all with a deadline in 2 s. Returns how many of the backlog
/// expired, and whether each of `bodies` did.
async fn submit_with_backlog(
    network: &MockNetwork,
    behavior: Behavior,
    bodies: &[TransferBody],
) -> (usize, Vec<bool>) {
    (0..4).for_each(|index| network.set_behavior(index, behavior));
    let client = start_client_with(network, |config| {
        config.submit_timeout = Duration::from_secs(8)
    });
    let expires_at_ms = get_unix_time_ms() + 2000;
    let backlog = std::iter::repeat_with(build_body).take(BACKLOG_COUNT);
    let submit_body = async |body| {
        let body = TransferBody {
            expires_at_ms,
            ..body
        };
        match client.submit_body(&body, get_secret_key(network)).await {
            Ok(Resolution::Expired { is_final: false }) => {
                let block = network.wait_for_block(network.get_finalized_slot()).await;
                let summary = block.get_commitment().unwrap().summary;
                assert!(summary.next_start_ms > expires_at_ms);
                true
            }
            Err(Error::Timeout { .. }) => false,
            other => panic!("unexpected result {other:?}"),
        }
    };
    let mut results = join_all(backlog.chain(bodies.iter().cloned()).map(submit_body)).await;
    let body_results = results.split_off(BACKLOG_COUNT);
    (
        results.into_iter().filter(|is_expired| *is_expired).count(),
        body_results,
    )
}

const OVERLOADED: Behavior = Behavior::FixedStatus(TransferStatus::Overloaded);

#[tokio::test]
async fn a_backlog_expires_by_its_statement_except_for_the_ids_that_were_paid() {
    let network = MockNetwork::start(4).await;
    let old_ms = get_unix_time_ms() - 60_000;
    let (paid, paid_old) = (build_body(), build_body_at(old_ms, "paid"));
    let transfers = [&paid, &paid_old].map(|body| sign_body(&network, body));
    network.finalize_transfers(&transfers).await;
    let permanent = TransferBody {
        id: [4; 16],
        ..build_body()
    };
    let bodies = [paid, paid_old, permanent, build_body()];
    let results = submit_with_backlog(&network, OVERLOADED, &bodies).await;
    assert_eq!(results, (BACKLOG_COUNT, vec![false, false, false, true]));
}

/// The part of the statement begins after the payment, and a statement lists no cancellation.
#[tokio::test]
async fn an_id_that_was_paid_early_or_cancelled_does_not_expire() {
    for is_cancelled in [false, true] {
        let network = MockNetwork::start(4).await;
        let lead_ms = if is_cancelled { 0 } else { 4000 };
        let body = build_body_at(get_unix_time_ms() + lead_ms, "used");
        let first_use = match is_cancelled {
            true => Marker::Cancel.to_body(build_key(body.id), 0),
            false => body.clone(),
        };
        (network.finalize_transfers(&[sign_body(&network, &first_use)])).await;
        tokio::time::sleep(Duration::from_millis(lead_ms + 10)).await;
        let results = submit_with_backlog(&network, OVERLOADED, &[body]).await;
        assert_eq!(results, (BACKLOG_COUNT, vec![false]), "{is_cancelled}");
    }
}

#[tokio::test]
async fn coverage_needs_the_signatures_of_a_quorum_on_its_claim() {
    let count_expiries = async |is_minority| {
        let network = MockNetwork::start(4).await;
        submit_with_backlog(&network, Behavior::UnprovedCoverage { is_minority }, &[])
            .await
            .0
    };
    assert_eq!(
        tokio::join!(count_expiries(true), count_expiries(false)),
        (0, 0)
    );
}
