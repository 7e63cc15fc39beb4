use std::collections::BTreeMap;
use std::time::Duration;

use delmora_banking::results::{ResultPaths, ResultWriter, Summary};
use delmora_banking::row_result::RowStatus;
use delmora_banking::status::look_up_rows;
use delmora_banking::submit::submit_rows;
use delmora_banking::verify::{confirm_receipts, verify_receipts};
use delmora_client::mock::Behavior;
use delmora_client::{Lookup, sign_transfer};
use delmora_execution::MemoryLedger;
use delmora_types::{
    Batch, Block, FinalizedBlock, Manifest, ReceiptBuilder, Slot, ValidatorIndex,
    build_commit_message,
};

use super::*;

async fn submit_text(
    network: &Network,
    text: &str,
    paths: &ResultPaths,
) -> anyhow::Result<Summary> {
    let rows = parse_text(network.verifier.get_genesis(), text).rows;
    submit_rows(
        network,
        &rows,
        None,
        ResultWriter::create(network, paths, rows.len())?,
    )
    .await
}

#[tokio::test]
async fn a_killed_run_leaves_no_temporary_file_beside_its_output() {
    let (_mock, network) = start_network().await;
    let directory = tempfile::tempdir().unwrap();
    let mut paths = ResultPaths {
        results: Some(directory.path().join("results.csv")),
        receipts: None,
    };
    // A killed process runs no destructor.
    std::mem::forget(ResultWriter::create(&network, &paths, 1).unwrap());
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    paths.results = Some(directory.path().join("missing/results.csv"));
    assert!(ResultWriter::create(&network, &paths, 1).is_err());
}

#[tokio::test]
async fn a_reordered_and_extended_file_pays_only_its_new_rows() {
    let (mock, network) = start_network().await;
    mock.set_behavior(0, Behavior::ShortCertificates);
    let paths = ResultPaths::default();
    let summary = submit_text(
        &network,
        "creditor_member,amount,currency\n1,5,EUR\n1,5,EUR\n2,7,EUR",
        &paths,
    )
    .await
    .unwrap();
    assert_eq!(summary.counts, BTreeMap::from([(RowStatus::Finalized, 3)]));
    let directory = tempfile::tempdir().unwrap();
    let paths = ResultPaths {
        results: Some(directory.path().join("results.csv")),
        receipts: None,
    };
    let summary = submit_text(
        &network,
        "currency;amount;creditor_member\nEUR;7,00;2\nEUR;9;2\nEUR;5;1\nEUR;5;1",
        &paths,
    )
    .await
    .unwrap();
    assert_eq!(
        summary.counts,
        BTreeMap::from([(RowStatus::Finalized, 1), (RowStatus::AlreadyFinalized, 3)])
    );
    let results = std::fs::read_to_string(paths.results.unwrap()).unwrap();
    assert!(
        results
            .lines()
            .nth(2)
            .is_some_and(|line| line.starts_with("3,") && line.contains(",finalized,")),
        "{results}"
    );
}

#[tokio::test]
async fn a_rerun_sends_only_the_rows_that_are_not_finalized() {
    let (mock, network) = start_network().await;
    let paths = ResultPaths::default();
    let text = "id,creditor_member,amount,currency\nA,1,5,EUR\nB,1,5,EUR";
    submit_text(&network, text, &paths).await.unwrap();
    let (_, transfer_count) = mock.count_submissions(0);
    let summary = submit_text(&network, text, &paths).await.unwrap();
    assert_eq!(
        summary.counts,
        BTreeMap::from([(RowStatus::AlreadyFinalized, 2)])
    );
    assert_eq!(mock.count_submissions(0).1, transfer_count);

    let summary = submit_text(&network, &text.replace("B,1,5", "B,1,6"), &paths)
        .await
        .unwrap();
    assert_eq!(
        summary.counts,
        BTreeMap::from([(RowStatus::AlreadyFinalized, 1), (RowStatus::Conflict, 1)])
    );
}

#[tokio::test]
async fn result_files_hold_statuses_and_receipts_that_verify_offline() {
    let (_mock, network) = start_network().await;
    let directory = tempfile::tempdir().unwrap();
    let (results, receipts) = (
        directory.path().join("results.csv"),
        directory.path().join("receipts.jsonl"),
    );
    let paths = ResultPaths {
        results: Some(results.clone()),
        receipts: Some(receipts.clone()),
    };
    let summary = submit_text(
        &network,
        "id,creditor_member,amount,currency,expires_at_ms\nA,1,5,EUR,\nB,1,5,EUR,1",
        &paths,
    )
    .await
    .unwrap();
    assert_eq!(summary.count_unfinalized(), 1);
    let results = std::fs::read_to_string(results).unwrap();
    assert_eq!(
        results
            .lines()
            .map(|line| line.split(',').nth(3).unwrap())
            .collect::<Vec<_>>(),
        ["status", "finalized", "expired"]
    );
    assert_eq!(
        verify_receipts(
            &create_verifier(network.verifier.get_genesis()),
            &receipts,
            None
        )
        .unwrap()
        .transfer_count,
        1
    );
    let padded = format!(" \n{}\r\n", std::fs::read_to_string(&receipts).unwrap());
    std::fs::write(&receipts, padded).unwrap();
    assert_eq!(
        verify_receipts(
            &create_verifier(network.verifier.get_genesis()),
            &receipts,
            None
        )
        .unwrap()
        .transfer_count,
        1
    );
    std::fs::write(
        &receipts,
        std::fs::read_to_string(&receipts)
            .unwrap()
            .replace("\"500\"", "\"501\""),
    )
    .unwrap();
    assert!(
        verify_receipts(
            &create_verifier(network.verifier.get_genesis()),
            &receipts,
            None
        )
        .is_err()
    );
}

#[tokio::test]
async fn status_needs_no_key_and_names_the_field_of_a_conflict() {
    let (_mock, mut network) = start_network().await;
    let paths = ResultPaths::default();
    submit_text(
        &network,
        "id,creditor_member,amount,currency\nA,1,5,EUR\nB,1,5,EUR",
        &paths,
    )
    .await
    .unwrap();
    network.member_keys.clear();
    let edited = "id,creditor_member,amount,currency\nA,1,5,EUR\nB,1,6,EUR\nC,1,5,EUR";
    assert!(
        submit_text(&network, edited, &paths)
            .await
            .unwrap_err()
            .to_string()
            .starts_with("line 2: debtor_member")
    );
    let rows = parse_text(network.verifier.get_genesis(), edited).rows;
    let summary = look_up_rows(
        &network,
        &rows,
        ResultWriter::create(&network, &paths, 3).unwrap(),
    )
    .await
    .unwrap();
    assert_eq!(
        summary.counts,
        BTreeMap::from([
            (RowStatus::Finalized, 1),
            (RowStatus::Conflict, 1),
            (RowStatus::Unknown, 1)
        ])
    );
    assert!(
        summary.details[0]
            .ends_with("amount_minor is \"600\" in the file and \"500\" in the ledger"),
        "{summary}"
    );
}

#[tokio::test]
async fn status_fails_with_the_genesis_of_another_network() {
    let (mock, mut network) = start_network().await;
    mock.wait_for_block(Slot(1)).await;
    network.verifier = create_verifier(&MockNetwork::start(4).await.keys.genesis);
    network.set_timeout(Duration::from_millis(300));
    let rows = parse_text(
        network.verifier.get_genesis(),
        "creditor_member,amount,currency\n1,5,EUR",
    )
    .rows;
    let writer = ResultWriter::create(&network, &ResultPaths::default(), 1).unwrap();
    let error = look_up_rows(&network, &rows, writer).await.unwrap_err();
    assert!(
        error.to_string().contains("not in the known configuration"),
        "{error}"
    );
}

#[tokio::test]
async fn a_halt_ends_as_pending_and_a_rerun_completes() {
    let (mock, mut network) = start_network().await;
    let (text, paths) = (
        "creditor_member,amount,currency\n1,5,EUR",
        ResultPaths::default(),
    );
    mock.set_halted(true);
    network.client_config.submit_timeout = Duration::from_millis(300);
    assert_eq!(
        submit_text(&network, text, &paths).await.unwrap().counts,
        BTreeMap::from([(RowStatus::Pending, 1)])
    );
    mock.set_halted(false);
    network.set_timeout(Duration::from_secs(60));
    assert_eq!(
        submit_text(&network, text, &paths)
            .await
            .unwrap()
            .count_unfinalized(),
        0
    );
}

#[tokio::test]
async fn a_config_file_resolves_relative_paths_and_checks_the_key() {
    let (mock, _) = start_network().await;
    let directory = tempfile::tempdir().unwrap();
    mock.keys
        .genesis
        .save(directory.path().join("genesis.json"))
        .unwrap();
    mock.keys.member_keys[1]
        .save(directory.path().join("key.json"))
        .unwrap();
    delmora_types::MemberKey {
        id: MemberId(2),
        ..mock.keys.member_keys[1].clone()
    }
    .save(directory.path().join("wrong.json"))
    .unwrap();
    let load_config = |key_file: &str| {
        let path = directory.path().join("bank.toml");
        let endpoints = format!(
            "endpoints = [{{ validator = 0, url = {:?} }}]",
            mock.endpoints[0].url
        );
        std::fs::write(
            &path,
            format!("genesis_file = \"genesis.json\"\nkey_file = {key_file:?}\n{endpoints}"),
        )
        .unwrap();
        Network::from_config_file(&path)
    };
    assert_eq!(
        load_config("key.json").unwrap().get_default_member(),
        Some(MemberId(1))
    );
    let error = load_config("").err().unwrap().to_string();
    assert!(error.contains("key_file is empty"), "{error}");
    let text = "debtor_member,creditor_member,amount,currency\n2,1,5,EUR";
    let rows = parse_text(&mock.keys.genesis, text).rows;
    assert!(
        delmora_banking::submit::collect_secret_keys(&load_config("wrong.json").unwrap(), &rows)
            .err()
            .unwrap()
            .root_cause()
            .to_string()
            .contains("not the key of member 2")
    );
}

#[tokio::test]
async fn a_receipts_file_only_grows_and_each_payment_counts_once() {
    let (_mock, network) = start_network().await;
    let directory = tempfile::tempdir().unwrap();
    let (path, results) = (
        directory.path().join("receipts.jsonl"),
        directory.path().join("results.csv"),
    );
    let paths = ResultPaths {
        results: Some(results.clone()),
        receipts: Some(path.clone()),
    };
    let text = r#"{"id":"=A","creditor_member":1,"amount":5,"currency":"EUR"}"#;
    submit_text(&network, text, &paths).await.unwrap();
    assert!(
        std::fs::read_to_string(&results)
            .unwrap()
            .ends_with(",'=A\n")
    );
    let saved = std::fs::read_to_string(&path).unwrap();

    let other_rows = parse_text(network.verifier.get_genesis(), &text.replace("=A", "C")).rows;
    let writer = ResultWriter::create(&network, &paths, 1).unwrap();
    look_up_rows(&network, &other_rows, writer).await.unwrap();
    for (results, receipts) in [(Some(path.clone()), None), (None, Some(results))] {
        assert!(ResultWriter::create(&network, &ResultPaths { results, receipts }, 1).is_err());
    }
    assert_eq!(std::fs::read_to_string(&path).unwrap(), saved);

    // The second content is what a killed run leaves.
    for content in [
        saved.trim_end().to_owned(),
        format!("{saved}{}", &saved[..50]),
    ] {
        std::fs::write(&path, content).unwrap();
        submit_text(
            &network,
            &format!("{text}\n{}", text.replace("=A", "B").replace('5', "7")),
            &paths,
        )
        .await
        .unwrap();
        let extended = std::fs::read_to_string(&path).unwrap();
        assert!(extended.starts_with(&saved) && extended.lines().count() == 2);
        std::fs::write(&path, extended + &saved).unwrap();
        let mut listing = Vec::new();
        let report = verify_receipts(
            &create_verifier(network.verifier.get_genesis()),
            &path,
            Some(&mut listing),
        )
        .unwrap();
        assert_eq!((report.transfer_count, report.repeat_count), (2, 1));
        assert_eq!(report.totals.to_string(), "EUR 12.00");
        assert_eq!(str::from_utf8(&listing).unwrap().lines().count(), 3);
    }
}

#[tokio::test]
async fn a_paid_row_with_a_later_expiry_is_not_confirmed() {
    let (_mock, network) = start_network().await;
    let directory = tempfile::tempdir().unwrap();
    for (hours, expected) in [(1, RowStatus::Finalized), (2, RowStatus::Indeterminate)] {
        let path = directory.path().join("receipts.jsonl");
        let paths = ResultPaths {
            results: None,
            receipts: Some(path.clone()),
        };
        let text = format!(
            "id,creditor_member,amount,currency,expires_at_ms\nA,1,5,EUR,{}",
            *DATE_MS + hours * 3_600_000
        );
        let summary = submit_text(&network, &text, &paths).await.unwrap();
        assert_eq!(summary.counts, BTreeMap::from([(expected, 1)]));
        assert_eq!(
            verify_receipts(
                &create_verifier(network.verifier.get_genesis()),
                &path,
                None
            )
            .unwrap()
            .transfer_count,
            1
        );
    }
}

#[tokio::test]
async fn a_batch_id_that_is_reused_with_a_later_date_does_not_succeed() {
    let (_mock, network) = start_network().await;
    let (text, paths) = (
        "creditor_member,amount,currency\n1,5,EUR",
        ResultPaths::default(),
    );
    submit_text(&network, text, &paths).await.unwrap();
    for (added_ms, expected) in [
        (3_600_000, RowStatus::PaidBeforeDate),
        (86_400_000, RowStatus::PaidBeforeDate),
    ] {
        let options = InputOptions {
            date_ms: Some(*DATE_MS + added_ms),
            ..get_batch_options("january")
        };
        let file = TransferFile::parse(text.as_bytes(), network.verifier.get_genesis(), &options);
        let writer = ResultWriter::create(&network, &paths, 1).unwrap();
        let summary = (look_up_rows(&network, &file.unwrap().rows, writer).await).unwrap();
        assert_eq!(summary.counts, BTreeMap::from([(expected, 1)]));
        assert_eq!(summary.count_unfinalized(), 1);
    }
}

#[tokio::test]
async fn only_the_applied_body_of_an_id_has_a_valid_receipt() {
    let (mock, network) = start_network().await;
    let transfers = ["1", "100000000"].map(|amount| {
        let file = parse_text(
            network.verifier.get_genesis(),
            &format!("id,creditor_member,amount,currency\nA,1,{amount},EUR"),
        );
        sign_transfer(
            file.rows[0].unsigned.as_ref().to_body(),
            network.verifier.get_genesis(),
            &network.member_keys[0].secret_key,
        )
        .unwrap()
    });
    let block = mock.finalize_transfers(&transfers).await;
    let lookup = network
        .start_client()
        .unwrap()
        .look_up_transfer(&transfers[0])
        .await;
    let Ok(Lookup::Finalized { finality, .. }) = lookup else {
        panic!("{lookup:?}")
    };
    let verify_transfer = |index: usize| {
        let paths = ReceiptBuilder::new(&block).build_paths(index).unwrap();
        let receipt = paths.into_receipt(finality.receipt.slot_proof.clone());
        let line =
            serde_json::json!({"version": 2, "transfer": transfers[index], "receipt": receipt});
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, line.to_string()).unwrap();
        verify_receipts(
            &create_verifier(network.verifier.get_genesis()),
            file.path(),
            None,
        )
    };
    assert_eq!(verify_transfer(0).unwrap().transfer_count, 1);
    let error = format!("{:#}", verify_transfer(1).unwrap_err());
    assert!(error.contains("did not apply this transfer"), "{error}");
}

/// Returns two lines of a receipts file for one payment: of a block that an override gave up, and of
/// the valid block, with its slot.
async fn build_void_and_valid_lines(mock: &MockNetwork, network: &Network) -> ([String; 2], Slot) {
    let genesis = &mock.keys.genesis;
    let rows = parse_text(genesis, "id,creditor_member,amount,currency\nA,1,5,EUR").rows;
    let body = rows[0].unsigned.as_ref().to_body();
    let transfers = [sign_transfer(body, genesis, &network.member_keys[0].secret_key).unwrap()];
    mock.wait_for_block(Slot(1)).await;
    let valid_block = mock.finalize_transfers(&transfers).await;

    // A quorum certified another block for slot 1, as before an override.
    let (batch, network_id) = (
        Batch::from_transfers(&transfers).unwrap(),
        genesis.get_network_id(),
    );
    let digests = vec![batch.get_digest()];
    let manifest = Manifest::new(
        Slot(1),
        ValidatorIndex(0),
        valid_block.block.get_header().timestamp_ms,
        network_id,
        digests,
    )
    .unwrap();
    let (mut fork, block_hash) = (mock.certify_fork_of_first_slot(), manifest.get_block_hash());
    let message = build_commit_message(&network_id, Slot(1), fork.certificate.view, &block_hash);
    fork.block = Block::new(manifest, vec![batch]).unwrap();
    fork.certificate.block_hash = block_hash;
    fork.certificate.signatures = mock.keys.sign_message(&message, genesis.get_quorum());
    let void_block = MemoryLedger::new(genesis).append_block(fork);

    let lines = [&void_block, &valid_block].map(|block: &FinalizedBlock| {
        let paths = ReceiptBuilder::new(block).build_paths(0).unwrap();
        let receipt = paths.into_receipt(mock.keys.prove_slot(block));
        serde_json::json!({"version": 2, "transfer": transfers[0], "receipt": receipt}).to_string()
    });
    (lines, valid_block.link.slot)
}

/// KB232.
#[tokio::test]
#[should_panic = "the void receipt verifies"]
async fn a_void_receipt_does_not_verify_offline() {
    let (mock, network) = start_network().await;
    let ([void_line, _], _) = build_void_and_valid_lines(&mock, &network).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, void_line).unwrap();
    let result = verify_receipts(&create_verifier(&mock.keys.genesis), file.path(), None);
    assert!(result.is_err(), "the void receipt verifies");
}

#[tokio::test]
async fn a_void_receipt_is_refused_unless_the_file_has_its_replacement() {
    let (mock, network) = start_network().await;
    let genesis = &mock.keys.genesis;
    let ([void_line, valid_line], valid_slot) = build_void_and_valid_lines(&mock, &network).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, &void_line).unwrap();
    let error = confirm_receipts(&network, file.path(), None)
        .await
        .unwrap_err();
    assert!(error.to_string().contains("is VOID"), "{error:#}");
    for text in [
        format!("{void_line}\n{valid_line}"),
        format!("{valid_line}\n{void_line}"),
    ] {
        std::fs::write(&file, text).unwrap();
        let mut listing = Vec::new();
        let report = (confirm_receipts(&network, file.path(), Some(&mut listing)).await).unwrap();
        assert_eq!((report.transfer_count, report.void_count), (1, 1));
        let lines = str::from_utf8(&listing).unwrap().lines().skip(1);
        let slots = Vec::from_iter(lines.filter_map(|line| line.split(',').next()));
        assert_eq!(slots, [valid_slot.to_string()]);
        let error = verify_receipts(&create_verifier(genesis), file.path(), None).unwrap_err();
        assert!(error.to_string().contains("so one is void"), "{error:#}");
    }
}
