use delmora_client::{ChainVerifier, Lookup};
use delmora_types::Slot;
use delmora_types::api::TransferStatus;
use futures_util::future::join_all;

use super::*;

#[tokio::test]
async fn a_byzantine_validator_can_neither_hide_nor_invent_a_transfer() {
    let run_case = async |behavior| {
        let network = MockNetwork::start(4).await;
        let (finalized, unsent) = (create_transfer(&network), create_transfer(&network));
        let slot = network
            .finalize_transfers(std::slice::from_ref(&finalized))
            .await
            .link
            .slot;
        network.set_behavior(0, behavior);
        let lookups = start_client(&network)
            .look_up_transfers(&[finalized.as_ref().get_key(), unsent.as_ref().get_key()])
            .await
            .unwrap();
        assert!(
            matches!(&lookups[0], Lookup::Finalized { transfer, finality } if *transfer == finalized && finality.slot == slot),
            "{behavior:?}"
        );
        assert_eq!(lookups[1], Lookup::Unknown, "{behavior:?}");
    };
    join_all(
        [
            Behavior::Honest,
            Behavior::Silent,
            Behavior::FixedStatus(TransferStatus::Unknown),
            Behavior::FixedStatus(TransferStatus::Finalized),
        ]
        .map(run_case),
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bulk_lookup_needs_no_block_and_returns_only_applied_content() {
    let run_case = async |behavior| {
        let network = MockNetwork::start(4).await;
        let body = build_body();
        let sparse = sign_body(&network, &body);
        let conflicting = sign_body(
            &network,
            &TransferBody {
                amount_minor: 1,
                ..body
            },
        );
        let sparse_block = network
            .finalize_transfers(std::slice::from_ref(&sparse))
            .await;
        let mut dense: Vec<_> = (0..1500).map(|_| create_transfer(&network)).collect();
        let dense_block = network
            .finalize_transfers(&[&dense[..], &[conflicting]].concat())
            .await;
        dense.push(dense[7].clone());
        let mut expected: Vec<_> = dense
            .into_iter()
            .map(|transfer| (transfer, Some(dense_block.link.slot)))
            .collect();
        expected.extend([
            (sparse, Some(sparse_block.link.slot)),
            (create_transfer(&network), None),
        ]);
        let keys: Vec<_> = expected
            .iter()
            .map(|(transfer, _)| transfer.as_ref().get_key())
            .collect();

        (1..4).for_each(|index| network.set_behavior(index, Behavior::ForbiddenBlocks));
        network.set_behavior(0, behavior);
        // The future is `Send`.
        let client = start_client(&network);
        let lookups = tokio::spawn(async move { client.look_up_transfers(&keys).await });
        let verifier = ProofVerifier::new(network.keys.genesis.clone());
        for (lookup, expected) in lookups.await.unwrap().unwrap().into_iter().zip(expected) {
            match lookup {
                Lookup::Finalized { transfer, finality } => {
                    verifier
                        .verify_receipt(&transfer, &finality.receipt)
                        .unwrap();
                    assert_eq!((transfer, Some(finality.slot)), expected, "{behavior:?}");
                }
                other => assert_eq!((other, None), (Lookup::Unknown, expected.1), "{behavior:?}"),
            }
        }
    };
    run_case(Behavior::ForbiddenBlocks).await;
    run_case(Behavior::SkippedReceipts).await;
    run_case(Behavior::FixedStatus(TransferStatus::Unknown)).await;
}

#[tokio::test]
async fn the_follower_yields_the_true_chain_when_its_validator_fails_midway() {
    let run_case = async |behavior| {
        let network = MockNetwork::start(4).await;
        let mut follower = start_client(&network).follow_blocks(Slot(2), None);
        let mut last_slot = Slot(u64::MAX);
        for slot in (2..).map(Slot) {
            if slot == Slot(5) {
                network.set_behavior(0, behavior);
                let transfer = create_transfer(&network);
                last_slot = network
                    .finalize_transfers(&[transfer.clone(), transfer])
                    .await
                    .link
                    .slot
                    + 20;
            } else if slot > last_slot {
                break;
            }
            assert_eq!(
                follower.next_block().await.unwrap(),
                Some(network.wait_for_block(slot).await),
                "{behavior:?}"
            );
        }
    };
    let behaviors = [
        Behavior::Silent,
        Behavior::CutOff(Slot(6)),
        Behavior::ShortCertificates,
        Behavior::FalseOutcomes,
        Behavior::OmittedBlocks,
    ];
    join_all(behaviors.map(run_case)).await;
}

#[tokio::test]
async fn a_range_ends_with_evidence_that_verifies_offline() {
    let network = MockNetwork::start(4).await;
    let mut follower = start_client(&network).follow_blocks(Slot(3), Some(Slot(5)));
    let mut chain = ChainVerifier::new(
        Arc::new(ProofVerifier::new(network.keys.genesis.clone())),
        Slot(3),
    );
    while let Some(block) = follower.next_block().await.unwrap() {
        chain.accept_block(&block).unwrap();
    }
    let mut evidence = follower.build_evidence().unwrap();
    assert_eq!((chain.get_last_slot(), evidence.steps.len()), (Slot(5), 1));
    chain.verify_evidence(&evidence).unwrap();
    evidence.steps[0].window_start_ms += 1;
    assert!(chain.verify_evidence(&evidence).is_err());
}

#[tokio::test]
async fn the_follower_reports_a_halt_and_resumes_after_it() {
    let network = MockNetwork::start(4).await;
    network.set_halted(true);
    let client = start_client_with(&network, |config| {
        config.read_timeout = Duration::from_millis(100)
    });
    let mut follower = client.follow_blocks(Slot(1), None);
    assert!(matches!(
        follower.next_block().await,
        Err(Error::Unavailable { .. })
    ));
    network.set_halted(false);
    network.wait_for_block(Slot(2)).await;
    assert_eq!(
        follower.next_block().await.unwrap().unwrap().link.slot,
        Slot(1)
    );
}

#[tokio::test]
async fn the_finalized_slot_is_neither_inflated_nor_understated_by_one_validator() {
    for behavior in [
        Behavior::InflatedSlot,
        Behavior::CutOff(Slot(1)),
        Behavior::Silent,
    ] {
        let network = MockNetwork::start(4).await;
        network.wait_for_block(Slot(3)).await;
        network.set_halted(true);
        (1..4).for_each(|index| network.set_behavior(index, Behavior::ForbiddenBlocks));
        network.set_behavior(0, behavior);
        assert_eq!(
            start_client(&network).get_finalized_slot().await,
            Ok(network.get_finalized_slot()),
            "{behavior:?}"
        );
    }
}

#[tokio::test]
async fn a_search_among_new_transfers_asks_only_for_a_sample() {
    let network = MockNetwork::start(4).await;
    let transfers: Vec<_> = (0..1500).map(|_| create_transfer(&network)).collect();
    let (client, keys) = (start_client(&network), Vec::from_iter(&transfers));
    let result = client
        .find_finalized_transfers(&keys, |_, _, _| Ok::<_, Error>(()))
        .await;
    assert_eq!(result, Ok((0..1500).collect()));
    assert!(network.count_looked_up_keys(0) < 20);
}

/// KB45. Its chunk follows others without a proof, so the further validators are asked in advance.
#[tokio::test(flavor = "multi_thread")]
async fn one_validator_cannot_hide_the_only_used_id_of_a_large_lookup() {
    let network = MockNetwork::start(4).await;
    let mut keys = Vec::from_iter((0..12_000).map(|_| build_key(generate_transfer_id())));
    let paid = [create_transfer(&network)];
    keys[11_001] = paid[0].as_ref().get_key();
    network.finalize_transfers(&paid).await;
    for index in 0..2 {
        network.set_behavior(index, Behavior::FixedStatus(TransferStatus::Unknown));
        let client = start_client_with(&network, |config| config.endpoints.truncate(2));
        let lookups = client.look_up_transfers(&keys).await.unwrap();
        let found = (0..keys.len()).filter(|&index| lookups[index] != Lookup::Unknown);
        assert_eq!(Vec::from_iter(found), [11_001]);
        assert!(matches!(lookups[11_001], Lookup::Finalized { .. }));
        network.set_behavior(index, Behavior::Honest);
    }
}

#[tokio::test]
async fn a_lookup_proves_an_expiry_only_with_the_deadline_and_enough_signatures() {
    let network = MockNetwork::start(4).await;
    let (unsent, expired) = (
        create_transfer(&network),
        sign_body(
            &network,
            &TransferBody {
                expires_at_ms: 1,
                ..build_body()
            },
        ),
    );
    let client = start_client_with(&network, |config| config.endpoints.truncate(1));
    assert_eq!(
        client.look_up_transfer(&expired).await,
        Ok(Lookup::Expired { is_final: false })
    );
    assert_eq!(
        client.look_up_transfer(expired.as_ref().get_key()).await,
        Ok(Lookup::Unknown)
    );
    for behavior in [
        Behavior::ShortAbsences,
        Behavior::FixedStatus(TransferStatus::Expired),
    ] {
        network.set_behavior(0, behavior);
        assert_eq!(
            start_client(&network).look_up_transfer(&unsent).await,
            Ok(Lookup::Unknown)
        );
    }
    network.set_behavior(0, Behavior::FixedStatus(TransferStatus::Unknown));
    (1..4).for_each(|index| {
        network.set_behavior(index, Behavior::FixedStatus(TransferStatus::Indeterminate))
    });
    let lookup = start_client(&network).look_up_transfer(&unsent).await;
    assert!(matches!(lookup, Ok(Lookup::Indeterminate { .. })));
}
