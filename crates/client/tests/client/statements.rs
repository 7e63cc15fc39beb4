use delmora_types::{EncodedBody, Slot};
use futures_util::future::join_all;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_resumes_elsewhere_without_a_gap_when_its_validator_turns_byzantine() {
    let run_case = async |behavior| {
        let network = MockNetwork::start(4).await;
        let mut follower = start_client(&network).follow_statement(MemberId(1), Slot(1), None);
        let (mut entries, mut expected) = (Vec::new(), Vec::new());
        for number in 1..=12 {
            let transfer = create_transfer(&network);
            let body = EncodedBody::from(transfer.as_ref());
            let slot = network.finalize_transfers(&[transfer]).await.link.slot;
            expected.push((number, slot, vec![body]));
            while entries.len() < expected.len() {
                let part = follower.next_part().await.unwrap().unwrap();
                entries.extend(
                    part.iter_slots()
                        .map(|slot| (slot.first_number, slot.slot, slot.transfers.clone())),
                );
            }
            network.set_behavior(0, behavior);
        }
        assert_eq!(entries, expected, "{behavior:?}");
    };
    let faults = [
        Behavior::Honest,
        Behavior::Silent,
        Behavior::CutOff(Slot(1)),
    ];
    join_all(
        faults
            .into_iter()
            .chain(LIES.map(|lie| lie.0))
            .map(run_case),
    )
    .await;
}

const LIES: [(Behavior, &str); 5] = [
    (Behavior::OmittedBlocks, "omitted or altered"),
    (Behavior::FalseAmounts, "omitted or altered"),
    (Behavior::WithheldEntries, "withheld"),
    (Behavior::WithheldProofs, "does not end"),
    (Behavior::ShortCertificates, "signatures"),
];

#[tokio::test(flavor = "multi_thread")]
async fn a_byzantine_validator_alone_completes_no_statement() {
    let network = MockNetwork::start(4).await;
    let mut last_slot = Slot(1);
    while !last_slot.0.is_multiple_of(3) {
        last_slot = network
            .finalize_transfers(&[create_transfer(&network)])
            .await
            .link
            .slot;
    }
    for (behavior, expected) in LIES {
        network.set_behavior(0, behavior);
        let client = start_client_with(&network, |config| {
            config.endpoints.truncate(1);
            config.read_timeout = Duration::ZERO;
        });
        let mut follower = client.follow_statement(MemberId(1), last_slot, Some(last_slot));
        let error = follower.next_part().await.unwrap_err().to_string();
        assert!(error.contains(expected), "{behavior:?}: {error}");
    }
}

#[tokio::test]
async fn a_bounded_statement_ends_and_an_unknown_member_has_none() {
    let network = MockNetwork::start(4).await;
    let client = start_client(&network);
    let mut follower = client.follow_statement(MemberId(2), Slot(2), Some(Slot(2)));
    assert_eq!(
        follower.next_part().await.unwrap().unwrap().get_last_slot(),
        Slot(2)
    );
    assert_eq!(follower.next_part().await, Ok(None));
    let result = client
        .follow_statement(MemberId(9), Slot(1), None)
        .next_part()
        .await;
    assert!(
        matches!(result, Err(Error::NoStatement { .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn other_signatures_of_a_verified_slot_are_replaced_in_every_frame() {
    let network = MockNetwork::start(4).await;
    network.wait_for_block(Slot(3)).await;
    let client = start_client_with(&network, |config| {
        config.endpoints.truncate(1);
        config.read_timeout = Duration::ZERO;
    });
    let read_part = async || {
        let mut follower = client.follow_statement(MemberId(1), Slot(3), Some(Slot(3)));
        follower.next_part().await.unwrap().unwrap()
    };
    let expected = read_part().await;
    network.set_behavior(0, Behavior::ShortCertificates);
    assert_eq!(read_part().await, expected);
}

/// KB1014. Observers that lag do not know a member that has joined since.
#[tokio::test(flavor = "multi_thread")]
async fn observers_do_not_deny_a_statement_that_validators_serve() {
    let network = MockNetwork::start(4).await;
    let build_body = || Box::pin(futures_util::stream::empty()) as _;
    let start_observer =
        || oversized_responses::start_server("/v1/members/1/statement", 404, build_body);
    let observers = vec![start_observer().await, start_observer().await];
    let client = start_client_with(&network, |config| config.observers = observers);
    let part = client
        .follow_statement(MemberId(1), Slot(1), None)
        .next_part()
        .await;
    assert!(part.unwrap().is_some());
    let result = client
        .follow_statement(MemberId(9), Slot(1), None)
        .next_part()
        .await;
    assert!(
        matches!(result, Err(Error::NoStatement { .. })),
        "{result:?}"
    );
}
