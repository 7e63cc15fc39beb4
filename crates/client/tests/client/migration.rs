//! The import of a member's ids after the switch to protocol version 4.

use delmora_client::{Lookup, make_dated_id};
use delmora_types::Outcome;

use super::*;

/// A network of version 4 with a history of version 3, which the ledger has forgotten.
struct Fixture {
    network: MockNetwork,
    date_ms: u64,
    /// The ids that need an import.
    ids: Vec<[u8; 16]>,
}

impl Fixture {
    /// Pays `id_count` permanent ids in blocks of 60, a UUIDv7 in its range, and one on each side of it.
    async fn start(id_count: u128) -> Self {
        let network = MockNetwork::start_version_3(4, WINDOW_MS, 10 * WINDOW_MS).await;
        let date_ms = get_unix_time_ms() - 10 * WINDOW_MS;
        let mut ids = vec![
            make_dated_id(date_ms - 2 * WINDOW_MS, "late"),
            make_dated_id(get_unix_time_ms(), "early"),
        ];
        ids.extend((1..=id_count).map(u128::to_be_bytes));
        let sign_id = |id: &[u8; 16]| sign_body(&network, &build_dated_body(*id, date_ms));
        network.add_transfers(&[sign_id(&make_dated_id(date_ms, "in range"))]);
        for chunk in ids.chunks(60) {
            network
                .finalize_transfers(&Vec::from_iter(chunk.iter().map(sign_id)))
                .await;
        }
        network.set_lag_ms(0).await;
        network.switch_to_version_4().await;
        Self {
            network,
            date_ms,
            ids,
        }
    }

    fn count_markers(&self, currency: &str) -> usize {
        let uses = self.network.list_id_uses().into_iter();
        uses.filter(|(transfer, _)| transfer.as_ref().get_currency() == currency)
            .count()
    }

    /// Proposes a new attempt for each of `ids`, as a validator that has kept it can, and requires that none is paid.
    async fn assert_none_is_paid_again(&self, ids: &[[u8; 16]]) {
        let sign_id =
            |id: &[u8; 16]| sign_body(&self.network, &build_dated_body(*id, get_unix_time_ms()));
        let block = self
            .network
            .finalize_transfers(&Vec::from_iter(ids.iter().map(sign_id)))
            .await;
        assert!(
            !block.outcomes.contains(&Outcome::Applied),
            "an id is paid again"
        );
    }

    async fn migrate_member(&self) -> Result<(), Error> {
        let client = start_client(&self.network);
        client.set_migration_progress_interval(50);
        client
            .migrate_member(MemberId(0), get_secret_key(&self.network))
            .await
    }
}

#[tokio::test]
async fn submissions_share_one_migration_which_imports_every_forgotten_id() {
    let fixture = Fixture::start(98).await;
    let (network, now_ms) = (&fixture.network, get_unix_time_ms());
    let client = start_client(network);
    let submit_id = |byte| {
        client.submit_body(
            &build_dated_body([byte; 16], now_ms),
            get_secret_key(network),
        )
    };
    for submission in Vec::from_iter((1..40).map(submit_id)) {
        expect_finality(submission.await);
    }
    assert_eq!(
        ["#IM", "#MI"].map(|currency| fixture.count_markers(currency)),
        [2, 1]
    );
    fixture.assert_none_is_paid_again(&fixture.ids).await;
    for id in &fixture.ids[..3] {
        let renewal = build_payment(*id, now_ms, Some(fixture.date_ms));
        assert_eq!(
            submit_payment(&client, network, &renewal).await.status,
            PaymentStatus::Finalized
        );
    }
}

#[tokio::test]
async fn an_unmigrated_member_keeps_its_lookups_and_dated_ids_and_is_told_the_remedy() {
    let fixture = Fixture::start(1).await;
    let (network, client) = (&fixture.network, start_client(&fixture.network));
    expect_finality(client.submit_transfer(create_transfer(network)).await);
    let lookup = client.look_up_transfer(build_key(fixture.ids[2])).await;
    assert!(matches!(lookup, Ok(Lookup::Finalized { .. })), "{lookup:?}");
    assert_eq!(
        client.look_up_transfer(build_key([9; 16])).await,
        Ok(Lookup::Unknown)
    );
    let unpaid = build_payment(
        make_dated_id(fixture.date_ms, "unpaid"),
        fixture.date_ms,
        None,
    );
    assert_eq!(
        look_up_payment(&client, &unpaid).await.status,
        PaymentStatus::Expired { is_final: false }
    );

    let transfer = sign_body(network, &build_dated_body([9; 16], get_unix_time_ms()));
    let error = client.submit_transfer(transfer.clone()).await.unwrap_err();
    assert!(
        matches!(&error, Error::Unmigrated { reason, .. } if reason.contains("migrate_member")),
        "{error}"
    );
    fixture.migrate_member().await.unwrap();
    expect_finality(client.submit_transfer(transfer).await);
    assert_eq!(
        look_up_payment(&client, &unpaid).await.status,
        PaymentStatus::Expired { is_final: true }
    );
}

#[tokio::test]
async fn a_member_without_a_history_needs_no_marker() {
    let fixture = Fixture::start(1).await;
    let secret_key = &fixture.network.keys.member_keys[2].secret_key;
    start_client(&fixture.network)
        .migrate_member(MemberId(2), secret_key)
        .await
        .unwrap();
    assert_eq!(fixture.network.count_submissions(0), (0, 0));
}

#[tokio::test]
async fn a_small_allowance_stops_the_migration_but_no_dated_id() {
    let fixture = Fixture::start(98).await;
    let (network, client) = (&fixture.network, start_client(&fixture.network));
    network.set_import_allowance(MemberId(0), 99).await;
    let body = build_dated_body([1; 16], get_unix_time_ms());
    let submission = client.submit_body(&body, get_secret_key(network));
    expect_finality(
        client
            .submit_body(&build_body(), get_secret_key(network))
            .await,
    );
    let error = submission.await.unwrap_err();
    assert!(
        matches!(&error, Error::Unmigrated { reason, .. } if reason.contains("allowance")),
        "{error}"
    );
    assert_eq!(fixture.count_markers("#MI"), 0);
    network.set_import_allowance(MemberId(0), 100).await;
    expect_finality(client.submit_body(&body, get_secret_key(network)).await);
}

#[tokio::test]
async fn several_machines_migrate_at_once() {
    let fixture = Fixture::start(298).await;
    fixture.network.set_behavior(
        0,
        Behavior::FixedStatus(delmora_types::api::TransferStatus::Finalized),
    );
    let results = futures_util::future::join_all((0..3).map(|_| fixture.migrate_member())).await;
    assert_eq!(results, [Ok(()), Ok(()), Ok(())]);
    fixture.assert_none_is_paid_again(&fixture.ids).await;
}

/// The chain applies only the first `marker_count` markers of a run, which then crashes. Its other markers
/// are proposed one at a time, last first, between attempts to pay the old ids again, with or without the imports.
#[test]
fn the_migration_survives_a_crash_after_each_marker() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let run_case = |marker_count: usize, loses_imports: bool| {
        let fixture = runtime.block_on(Fixture::start(118));
        let network = &fixture.network;
        network.limit_admissions(Some(marker_count));
        let wait_for_refusal = async {
            while network.list_submitted_transfers(0).len() <= marker_count {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            tokio::time::sleep(Duration::from_millis(300)).await;
        };
        let is_complete = run_until_crash(Duration::from_secs(60), async {
            tokio::select! {
                result = fixture.migrate_member() => result.map(|()| true).unwrap(),
                () = wait_for_refusal => false,
            }
        });
        runtime.block_on(async {
            for marker in network
                .list_submitted_transfers(0)
                .into_iter()
                .skip(marker_count)
                .rev()
            {
                fixture.assert_none_is_paid_again(&fixture.ids[2..]).await;
                if !loses_imports || marker.as_ref().get_currency() != "#IM" {
                    network.finalize_transfers(&[marker]).await;
                }
            }
            fixture.assert_none_is_paid_again(&fixture.ids[2..]).await;
            network.limit_admissions(None);
            fixture.migrate_member().await.unwrap();
            fixture.assert_none_is_paid_again(&fixture.ids).await;
        });
        // Each block needs two imports, and a progress marker keeps a later run from repeating them.
        assert!(fixture.count_markers("#IM") <= 6);
        assert_eq!(fixture.count_markers("#MI"), 1);
        is_complete.unwrap()
    };
    let completions: Vec<_> = std::thread::scope(|scope| {
        let cases =
            Vec::from_iter((0..16).map(|case| scope.spawn(move || run_case(case % 8, case >= 8))));
        cases.into_iter().map(|case| case.join().unwrap()).collect()
    });
    assert!(
        !completions[0] && completions[7],
        "the cases do not cover every step: {completions:?}"
    );
}
