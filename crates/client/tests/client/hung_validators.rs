//! No listed validator holds a read or a stream.

use delmora_client::Lookup;
use delmora_types::Slot;
use tokio::time::timeout;

use super::*;

#[tokio::test]
async fn followers_leave_a_silent_validator_although_every_call_is_cancelled() {
    let network = MockNetwork::start(4).await;
    network.set_behavior(0, Behavior::Silent);
    let mut blocks = start_client(&network).follow_blocks(Slot(1), None);
    let mut parts = start_client(&network).follow_statement(MemberId(0), Slot(1), None);
    let (mut has_block, mut has_part) = (false, false);
    for _ in 0..150 {
        let poll_time = Duration::from_millis(100);
        has_block = has_block
            || (timeout(poll_time, blocks.next_block()).await)
                .is_ok_and(|block| block.unwrap().unwrap().link.slot == Slot(1));
        has_part = has_part
            || (timeout(poll_time, parts.next_part()).await).is_ok_and(|part| part.is_ok());
    }
    assert_eq!((has_block, has_part), (true, true));
}

#[tokio::test]
async fn a_read_tries_every_validator_before_it_repeats_one() {
    let network = MockNetwork::start(4).await;
    let block = network.wait_for_block(Slot(2)).await;
    (0..3).for_each(|index| network.set_behavior(index, Behavior::Silent));
    // One round takes 6 s for blocks and 9 s for statements.
    let start_client = || {
        start_client_with(&network, |config| {
            config.read_timeout = Duration::from_secs(14)
        })
    };
    let client = start_client();
    let mut blocks = start_client().follow_blocks(Slot(2), None);
    let mut parts = start_client().follow_statement(MemberId(0), Slot(1), None);
    let (certified, followed, part) = tokio::join!(
        client.get_certified_block(Slot(2)),
        blocks.next_block(),
        parts.next_part()
    );
    assert_eq!(certified.unwrap().block, block.block);
    assert_eq!(followed, Ok(Some(block)));
    assert!(part.unwrap().is_some());
}

#[tokio::test]
async fn f_declining_validators_do_not_end_a_submission() {
    let network = MockNetwork::start(13).await;
    let rejected = Behavior::FixedStatus(delmora_types::api::TransferStatus::Rejected);
    (0..4).for_each(|index| network.set_behavior(index, rejected));
    let client = start_client_with(&network, |config| config.endpoints.truncate(5));
    let finality = expect_finality(client.submit_transfer(create_transfer(&network)).await);
    assert_eq!(finality.validator.0, 4);
}

#[tokio::test]
async fn a_lookup_that_always_times_out_is_split() {
    let network = MockNetwork::start(4).await;
    let transfers = Vec::from_iter((0..20).map(|_| create_transfer(&network)));
    network.finalize_transfers(&transfers).await;
    (0..4).for_each(|index| network.set_behavior(index, Behavior::SlowLookups(12)));
    let keys = Vec::from_iter(&transfers);
    let lookups = start_client(&network).look_up_transfers(&keys).await;
    let find_transfer = |lookup| match lookup {
        Lookup::Finalized { transfer, .. } => Some(transfer),
        _ => None,
    };
    let found = Vec::from_iter(lookups.unwrap().into_iter().filter_map(find_transfer));
    assert_eq!(found, transfers);
}

#[tokio::test]
async fn an_unproved_summary_does_not_outdate_the_configuration() {
    let network = MockNetwork::start(4).await;
    network.wait_for_block(Slot(20)).await;
    network.set_behavior(0, Behavior::FalseConfigurations);
    let mut follower = start_client(&network).follow_blocks(Slot(1), Some(Slot(20)));
    while follower.next_block().await.unwrap().is_some() {}
    // The forged stream's failure causes the only request.
    let counts = [0, 1, 2, 3].map(|index| network.count_configuration_requests(index));
    assert_eq!(counts, [1, 0, 0, 0]);
}

#[tokio::test]
async fn a_transfer_that_the_certificate_may_not_submit_is_unauthorized() {
    let network = MockNetwork::start(4).await;
    (0..4).for_each(|index| network.set_behavior(index, Behavior::ForbiddenSubmissions));
    let submission = start_client(&network).submit_transfer(create_transfer(&network));
    let result = submission.await;
    assert!(
        matches!(&result, Err(Error::Unauthorized { last_failure }) if last_failure.contains("403")),
        "{result:?}"
    );
}

#[tokio::test]
async fn a_lookup_of_a_past_deadline_waits_for_the_only_current_validator() {
    let network = MockNetwork::start(4).await;
    network.set_behavior(0, Behavior::CutOff(Slot(0)));
    network.set_behavior(1, Behavior::Silent);
    let client = start_client_with(&network, |config| config.endpoints.truncate(2));
    let expired = TransferBody {
        expires_at_ms: 1,
        ..build_body()
    };
    let answer_late = async {
        tokio::time::sleep(Duration::from_secs(8)).await;
        network.set_behavior(1, Behavior::Honest);
    };
    let (lookup, ()) = tokio::join!(client.look_up_transfer(&expired), answer_late);
    assert_eq!(lookup, Ok(Lookup::Expired { is_final: false }));
}

/// Returns a client that lists a lagging validator, and a current one that exceeds the first timeout.
async fn start_lagging_and_slow_validators() -> (MockNetwork, Client) {
    let network = MockNetwork::start(4).await;
    network.wait_for_block(Slot(20)).await;
    network.set_behavior(0, Behavior::CutOff(Slot(0)));
    network.set_behavior(1, Behavior::Delayed(Duration::from_millis(2600)));
    let client = start_client_with(&network, |config| config.endpoints.truncate(2));
    (network, client)
}

#[tokio::test]
async fn the_wait_for_a_current_slot_includes_a_slow_validator() {
    let (_network, client) = start_lagging_and_slow_validators().await;
    let current_slot = client.wait_for_current_slot().await.unwrap();
    assert!(current_slot > Slot(20));
    assert!(client.get_finalized_slot().await.unwrap() >= current_slot);
}

#[tokio::test]
async fn a_check_finds_the_expiry_and_the_renewal_at_a_slow_validator() {
    let (network, client) = start_lagging_and_slow_validators().await;
    let bodies = [build_body(), build_body()];
    let expired = bodies.clone().map(|body| TransferBody {
        expires_at_ms: 1,
        ..body
    });
    let renewal = [sign_body(&network, &bodies[1])];
    // This falls after the lookup of `expired`, and before the end of the wait for slots.
    network.finalize_transfers(&renewal).await;
    let lookups = client.check_transfers(&expired.each_ref()).await.unwrap();
    assert!(
        matches!(
            lookups[..],
            [
                Lookup::Expired { is_final: false },
                Lookup::Finalized { .. }
            ]
        ),
        "{lookups:?}"
    );
}

#[tokio::test]
async fn the_wait_for_a_current_slot_ends_in_a_halt_with_a_hung_validator() {
    let network = MockNetwork::start(4).await;
    network.set_behavior(0, Behavior::CutOff(Slot(0)));
    network.set_behavior(1, Behavior::Silent);
    let client = start_client_with(&network, |config| {
        config.endpoints.truncate(2);
        config.read_timeout = Duration::from_secs(5);
    });
    let result = timeout(Duration::from_secs(60), client.wait_for_current_slot()).await;
    assert!(
        matches!(result, Ok(Err(Error::Unavailable { .. }))),
        "{result:?}"
    );
}

/// Looks up a paid transfer at `lagging_count` validators that lag, and at one that needs 3 s for an answer.
async fn assert_late_answer_is_used(lagging_count: usize) {
    let network = MockNetwork::start(4).await;
    let transfers = [create_transfer(&network)];
    network.finalize_transfers(&transfers).await;
    (0..lagging_count).for_each(|index| network.set_behavior(index, Behavior::CutOff(Slot(0))));
    network.set_behavior(lagging_count, Behavior::Delayed(Duration::from_secs(3)));
    let client = start_client_with(&network, |config| {
        config.endpoints.truncate(lagging_count + 1)
    });
    let lookup = client.look_up_transfer(&transfers[0]).await.unwrap();
    assert!(
        matches!(lookup, Lookup::Finalized { .. }),
        "the late answer is missed"
    );
}

#[tokio::test]
async fn a_lookup_before_the_deadline_waits_for_the_only_current_validator() {
    assert_late_answer_is_used(1).await;
}

/// KB91.
#[tokio::test]
async fn a_lookup_waits_for_a_slow_validator_after_f_plus_one_lagging_answers() {
    assert_late_answer_is_used(2).await;
}

#[tokio::test]
async fn a_current_validator_ends_the_wait_for_a_hung_one() {
    let network = MockNetwork::start(4).await;
    network.set_behavior(1, Behavior::Silent);
    let client = start_client_with(&network, |config| {
        config.endpoints.truncate(2);
        config.read_timeout = Duration::from_secs(3600);
    });
    let transfer = create_transfer(&network);
    let lookup = timeout(Duration::from_secs(120), client.look_up_transfer(&transfer)).await;
    assert_eq!(lookup, Ok(Ok(Lookup::Unknown)));
}

/// KB299.
#[tokio::test]
async fn a_lookup_with_a_clock_that_is_ahead_does_not_wait_for_a_hung_validator() {
    let network = MockNetwork::start_in_past(4, 50_000).await;
    network.set_behavior(1, Behavior::Silent);
    let client = start_client_with(&network, |config| config.endpoints.truncate(2));
    let transfer = create_transfer(&network);
    let lookup = timeout(Duration::from_secs(20), client.look_up_transfer(&transfer)).await;
    let lookup = lookup.expect("the lookup waits for the clock's lead");
    assert_eq!(lookup, Ok(Lookup::Unknown));
}

/// The first read waits for the frozen validator, and later ones only once it has answered again.
#[tokio::test]
async fn a_frozen_validator_does_not_delay_every_read_of_the_current_slot() {
    start_virtual_clock();
    let network = MockNetwork::start(4).await;
    network.set_behavior(3, Behavior::Silent);
    let (client, started_at) = (start_client(&network), tokio::time::Instant::now());
    for _ in 0..20 {
        client.wait_for_current_slot().await.unwrap();
    }
    let time = started_at.elapsed();
    assert!(
        time < Duration::from_secs(20),
        "every read waited: {time:?}"
    );
}
