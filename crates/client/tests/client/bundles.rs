use delmora_client::{Lookup, LookupKey, sign_transfers};
use delmora_types::{GenesisVerifier, Verifier, iter_distinct_signatures};
use futures_util::future::join_all;

use super::*;

fn count_valid_signatures(network: &MockNetwork, transfers: &[Transfer]) -> usize {
    let mut views: Vec<_> = transfers.iter().map(Transfer::as_ref).collect();
    views.sort_by_key(|view| view.get_debtor_member());
    assert!(GenesisVerifier::new(&network.keys.genesis).verify_batch(&[], &views));
    iter_distinct_signatures(&views).count()
}

fn build_alternating_bodies(body_count: u32) -> Vec<TransferBody> {
    Vec::from_iter((0..body_count).map(|index| TransferBody {
        debtor_member: MemberId(index % 2),
        ..build_body()
    }))
}

#[tokio::test]
async fn the_bodies_of_a_request_get_one_signature_for_each_debtor() {
    let network = MockNetwork::start(4).await;
    let (client, bodies) = (start_client(&network), build_alternating_bodies(200));
    let submit_body = |body: &TransferBody| {
        client.submit_body(
            body,
            &network.keys.member_keys[body.debtor_member.0 as usize].secret_key,
        )
    };
    let results = join_all(bodies.iter().map(submit_body)).await;
    let slots = Vec::from_iter(
        results
            .into_iter()
            .map(|result| expect_finality(result).slot),
    );
    assert_eq!(network.count_submissions(0), (1, 200));

    let keys: Vec<_> = bodies.iter().map(LookupKey::from).collect();
    let lookups = client.look_up_transfers(&keys).await.unwrap();
    let transfers = Vec::from_iter(lookups.into_iter().map(|lookup| match lookup {
        Lookup::Finalized { transfer, .. } => transfer,
        other => panic!("expected a finalized transfer, found {other:?}"),
    }));
    assert_eq!(count_valid_signatures(&network, &transfers), 2);
    // The retry has another signature, and gets the first one's result.
    assert_eq!(
        expect_finality(submit_body(&bodies[7]).await).slot,
        slots[7]
    );
    let undated = TransferBody {
        id: [1; 16],
        ..build_body()
    };
    assert!(matches!(
        submit_body(&undated).await,
        Err(Error::InvalidTransfer(_))
    ));
}

#[tokio::test]
async fn the_caller_gets_the_signed_transfer_that_took_effect() {
    let network = MockNetwork::start(4).await;
    let (client, mut bodies) = (start_client(&network), build_alternating_bodies(5));
    bodies[4].currency = "ZZZ".into();
    let submit_body = |body: &TransferBody| {
        let member_key = &network.keys.member_keys[body.debtor_member.0 as usize];
        client.sign_and_submit_body(body, &member_key.secret_key)
    };
    let mut outcomes = join_all(bodies.iter().map(submit_body)).await;
    assert!(matches!(
        outcomes.pop(),
        Some((None, Err(Error::InvalidTransfer(_))))
    ));
    for (body, (signed, result)) in bodies.iter().zip(outcomes) {
        let lookup = client.look_up_transfer(body).await.unwrap();
        let Lookup::Finalized { transfer, finality } = lookup else {
            panic!("expected a finalized transfer, found {lookup:?}");
        };
        assert_eq!(signed, Some(transfer));
        assert_eq!(expect_finality(result).slot, finality.slot);
    }
}

#[tokio::test]
async fn an_invalid_body_is_left_out_of_its_bundle() {
    let (network, mut bodies) = (MockNetwork::start(4).await, build_alternating_bodies(300));
    bodies[3].currency = "ZZZ".into();
    let mut results = sign_transfers(bodies.clone(), &network.keys.genesis, |debtor| {
        &network.keys.member_keys[debtor.0 as usize].secret_key
    });
    assert!(matches!(results.remove(3), Err(Error::InvalidTransfer(_))));
    bodies.remove(3);
    let transfers: Vec<_> = results.into_iter().map(Result::unwrap).collect();
    assert!(
        transfers
            .iter()
            .map(|transfer| transfer.as_ref().to_body())
            .eq(bodies)
    );
    assert_eq!(count_valid_signatures(&network, &transfers), 4);
}
