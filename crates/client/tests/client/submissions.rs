use delmora_client::{Endpoint, Lookup, TlsConfig, sign_transfer};
use delmora_types::api::TransferStatus;
use delmora_types::{Signature, ValidatorIndex};
use futures_util::future::join_all;

use super::*;

#[tokio::test]
async fn concurrent_submissions_share_a_request_and_get_verifiable_receipts() {
    let network = MockNetwork::start(4).await;
    let client = start_client(&network);
    let transfers: Vec<_> = (0..200).map(|_| create_transfer(&network)).collect();
    let submissions: Vec<_> = transfers
        .iter()
        .map(|transfer| client.submit_transfer(transfer.clone()))
        .collect();
    drop(client);
    let verifier = ProofVerifier::new(network.keys.genesis.clone());
    for (transfer, result) in transfers.iter().zip(join_all(submissions).await) {
        verifier
            .verify_receipt(transfer, &expect_finality(result).receipt)
            .unwrap();
    }
    assert_eq!(network.count_submissions(0), (1, 200));
}

#[tokio::test]
async fn a_cached_certificate_validates_neither_another_transfer_nor_another_certificate() {
    let network = MockNetwork::start(4).await;
    let transfer = create_transfer(&network);
    let mut receipt = expect_finality(
        start_client(&network)
            .submit_transfer(transfer.clone())
            .await,
    )
    .receipt;
    let verifier = ProofVerifier::new(network.keys.genesis.clone());
    verifier.verify_receipt(&transfer, &receipt).unwrap();
    assert!(
        verifier
            .verify_receipt(&create_transfer(&network), &receipt)
            .is_err()
    );
    std::sync::Arc::make_mut(&mut receipt.slot_proof)
        .certificate
        .signatures = receipt
        .certificate
        .signatures
        .iter()
        .map(|(signer, _)| (signer, Signature([1; 64])))
        .collect();
    assert!(verifier.verify_receipt(&transfer, &receipt).is_err());
}

#[tokio::test]
async fn one_validator_proves_every_refusal() {
    let network = MockNetwork::start(10).await;
    let client = start_client_with(&network, |config| config.endpoints.truncate(1));
    let body = build_body();
    let original = expect_finality(client.submit_transfer(sign_body(&network, &body)).await);
    assert_eq!(
        expect_finality(client.submit_transfer(sign_body(&network, &body)).await).slot,
        original.slot
    );

    let conflicting = sign_body(
        &network,
        &TransferBody {
            amount_minor: 1,
            ..body
        },
    );
    assert!(matches!(
        client.submit_transfer(conflicting).await,
        Ok(Resolution::Conflict(_))
    ));

    let expired = sign_body(
        &network,
        &TransferBody {
            expires_at_ms: 1,
            ..build_body()
        },
    );
    assert_eq!(
        client.submit_transfer(expired).await,
        Ok(Resolution::Expired { is_final: false })
    );

    let result = client
        .submit_transfer(build_body().with_signature(Signature([1; 64])).unwrap())
        .await;
    assert!(matches!(result, Err(Error::Rejected { reason }) if reason.contains("signature")));
}

#[tokio::test]
async fn f_byzantine_validators_can_neither_falsify_nor_stop_a_transfer() {
    let statuses = [
        TransferStatus::Finalized,
        TransferStatus::Conflict,
        TransferStatus::Expired,
        TransferStatus::Rejected,
        TransferStatus::Unknown,
        TransferStatus::Indeterminate,
    ];
    let run_case = async |behavior| {
        let network = MockNetwork::start(10).await;
        (0..3).for_each(|index| network.set_behavior(index, behavior));
        let transfer = create_transfer(&network);
        let finality = expect_finality(
            start_client(&network)
                .submit_transfer(transfer.clone())
                .await,
        );
        assert!(finality.validator >= ValidatorIndex(3), "{behavior:?}");
        assert!(
            network
                .wait_for_block(finality.slot)
                .await
                .block
                .iter_transfers()
                .any(|included| included == transfer.as_ref())
        );
    };
    join_all(
        statuses
            .map(Behavior::FixedStatus)
            .into_iter()
            .chain([Behavior::ShortCertificates, Behavior::ShortAbsences])
            .map(run_case),
    )
    .await;
}

#[tokio::test]
async fn a_false_expiry_of_a_finalized_transfer_is_refuted() {
    let network = MockNetwork::start(4).await;
    let expires_at_ms = network.keys.genesis.get_parameters().genesis_time_ms + 50_000;
    let transfer = sign_body(
        &network,
        &TransferBody {
            expires_at_ms,
            ..build_body()
        },
    );
    let block = network
        .finalize_transfers(std::slice::from_ref(&transfer))
        .await;
    network.set_behavior(0, Behavior::FixedStatus(TransferStatus::Expired));
    assert_eq!(
        expect_finality(start_client(&network).submit_transfer(transfer).await).slot,
        block.link.slot
    );
}

#[tokio::test]
async fn an_unproved_status_is_never_definite() {
    let network = MockNetwork::start(4).await;
    for status in [
        TransferStatus::Finalized,
        TransferStatus::Conflict,
        TransferStatus::Expired,
        TransferStatus::Rejected,
        TransferStatus::Indeterminate,
    ] {
        (0..4).for_each(|index| network.set_behavior(index, Behavior::FixedStatus(status)));
        let result = start_client(&network)
            .submit_transfer(create_transfer(&network))
            .await;
        assert!(
            matches!(&result, Err(Error::Indeterminate { reason }) if reason.contains(&format!("{status:?}"))),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn the_receipt_of_a_skipped_body_proves_neither_its_effect_nor_a_conflict() {
    let network = MockNetwork::start(4).await;
    let body = build_body();
    let transfers = [1, 100_000_000].map(|amount_minor| {
        sign_body(
            &network,
            &TransferBody {
                amount_minor,
                ..body.clone()
            },
        )
    });
    network.finalize_transfers(&transfers).await;
    network.set_behavior(0, Behavior::SkippedReceipts);
    let [applied, skipped] = transfers;
    let lookup = start_client(&network).look_up_transfer(&skipped).await;
    assert!(matches!(lookup, Ok(Lookup::Finalized { transfer, .. }) if transfer == applied));
    expect_finality(start_client(&network).submit_transfer(applied).await);
    assert!(matches!(
        start_client(&network).submit_transfer(skipped).await,
        Ok(Resolution::Conflict(finality)) if finality.applied_transfer.is_some()
    ));
}

#[tokio::test]
async fn a_paid_transfer_with_a_later_date_is_a_duplicate() {
    let network = MockNetwork::start_in_past(4, 3_600_000).await;
    let client = start_client(&network);
    let [paid, repeat] = [3_600_000, 0].map(|age_ms| {
        sign_body(
            &network,
            &build_dated_body([1; 16], get_unix_time_ms() - age_ms),
        )
    });
    let original = expect_finality(client.submit_transfer(paid.clone()).await);
    let lookup = client.look_up_transfer(&repeat).await;
    assert!(matches!(lookup, Ok(Lookup::OtherUse { .. })), "{lookup:?}");
    let resolution = client.submit_transfer(repeat).await;
    let Ok(Resolution::Duplicate(finality)) = resolution else {
        panic!("{resolution:?}")
    };
    assert_eq!(
        (
            finality.slot,
            finality.applied_transfer,
            original.applied_transfer
        ),
        (original.slot, Some(paid), None)
    );
}

#[tokio::test]
async fn signing_takes_no_deadline_from_the_clock_and_invalid_transfers_are_not_sent() {
    let network = MockNetwork::start(4).await;
    let (genesis, secret_key) = (
        &network.keys.genesis,
        &network.keys.member_keys[0].secret_key,
    );
    let (now_ms, window_ms) = (
        get_unix_time_ms(),
        genesis.get_parameters().get_deduplication_window_ms(),
    );
    let transfer = sign_transfer(build_body(), genesis, secret_key).unwrap();
    assert_eq!(transfer.as_ref().get_expires_at_ms(), 0);
    let undated = TransferBody {
        id: [1; 16],
        ..build_body()
    };
    let error = sign_transfer(undated, genesis, secret_key).unwrap_err();
    assert!(error.to_string().contains("compute_expiry_ms"), "{error}");

    let id = uuid::Builder::from_unix_timestamp_millis(now_ms + window_ms, &[0; 10])
        .into_uuid()
        .into_bytes();
    for (body, expected) in [
        (
            TransferBody {
                currency: "ERU".into(),
                ..build_body()
            },
            "ISO 4217",
        ),
        (
            TransferBody {
                expires_at_ms: now_ms + 2 * window_ms,
                ..build_body()
            },
            "expires_at_ms",
        ),
        (TransferBody { id, ..build_body() }, "UUIDv7"),
    ] {
        let result = start_client(&network)
            .submit_transfer(sign_body(&network, &body))
            .await;
        let error = sign_transfer(body, genesis, secret_key).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        assert_eq!(result, Err(error));
    }
    assert_eq!(network.count_submissions(0), (0, 0));
}

#[tokio::test]
async fn the_queue_is_bounded_and_a_timeout_frees_it() {
    let network = MockNetwork::start(4).await;
    network.set_halted(true);
    let transfer = create_transfer(&network);
    let max_pending_bytes = transfer.as_bytes().len();
    let client = start_client_with(&network, |config| {
        (config.max_pending_bytes, config.submit_timeout) =
            (max_pending_bytes, Duration::from_millis(300))
    });
    for _ in 0..2 {
        let first = client.submit_transfer(transfer.clone());
        assert_eq!(
            client.submit_transfer(create_transfer(&network)).await,
            Err(Error::QueueFull { max_pending_bytes })
        );
        assert!(matches!(first.await, Err(Error::Timeout { .. })));
    }
}

#[tokio::test]
async fn invalid_settings_are_named() {
    let network = MockNetwork::start(4).await;
    let verifier = Arc::new(ProofVerifier::new(network.keys.genesis.clone()));
    let build_config = |endpoints: &[(u16, &str)]| {
        ClientConfig::new(
            endpoints
                .iter()
                .map(|(index, url)| Endpoint {
                    validator: ValidatorIndex(*index),
                    url: (*url).into(),
                })
                .collect(),
        )
    };
    let url = network.endpoints[0].url.as_str();
    let missing_file = std::path::PathBuf::from("missing.pem");
    let tls = TlsConfig {
        ca_file: missing_file.clone(),
        certificate_file: missing_file.clone(),
        key_file: missing_file,
    };
    for (config, expected) in [
        (build_config(&[]), "endpoints is empty"),
        (build_config(&[(0, url), (0, url)]), "listed twice"),
        (
            build_config(&[(0, &url.replace("http://", ""))]),
            "must start with",
        ),
        (
            build_config(&[(0, &url.replace("http", "https"))]),
            "tls is not configured",
        ),
        (
            ClientConfig {
                tls: Some(tls),
                ..build_config(&[(0, url)])
            },
            "missing.pem",
        ),
    ] {
        let error = Client::new(config, verifier.clone())
            .err()
            .unwrap()
            .to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slot_proof_that_no_response_delivers_is_requested() {
    let network = MockNetwork::start(4).await;
    (0..4).for_each(|index| network.set_behavior(index, Behavior::OmittedSlotProofs));
    let transfer = create_transfer(&network);
    let submission = start_client(&network)
        .submit_transfer(transfer.clone())
        .await;
    let finality = expect_finality(submission);
    assert_eq!(network.count_submissions(0), (1, 1));
    let lookup = start_client(&network).look_up_transfer(&transfer).await;
    assert!(matches!(
        lookup,
        Ok(delmora_client::Lookup::Finalized { finality: found, .. }) if found.receipt == finality.receipt
    ));
}
