//! The endpoint and the metrics of the members' use of permanent ids.

use delmora_api::Limits;
use delmora_types::api::IdentityUsage;
use delmora_types::{IdLimits, MemberId};

use crate::authority::Authority;
use crate::deduplication::{advance_time, build_uuid_v7, finalize_next};
use crate::fixture::*;
use crate::identity::{set_quota, sign_attempt};

const PATH: &str = "/v1/identity-usage";

async fn fetch_usage(fixture: &Fixture) -> IdentityUsage {
    fixture.get_path(PATH).await.json().await.unwrap()
}

/// Pays two permanent ids and a dated one, and repeats one of them.
fn pay_ids(fixture: &Fixture) {
    let attempts =
        [1, 2, 2, build_uuid_v7(GENESIS_TIME_MS, 1)].map(|id| sign_attempt(fixture, id, 9000));
    finalize_next(fixture, &attempts.each_ref(), 0);
}

#[tokio::test]
async fn usage_has_the_count_and_the_time_that_the_quota_lasts() {
    let fixture = Fixture::start().await;
    set_quota(&fixture, 1, 16);
    pay_ids(&fixture);
    assert_eq!(
        fixture.get_metric("id_quota_remaining_seconds{member=\"0\"}"),
        None
    );
    advance_time(&fixture, 2 * 3_600_000);
    let usage = fetch_usage(&fixture).await;
    let row = usage.members[0];
    assert_eq!(
        (row.count, row.quota, row.recent_count, row.is_migrated),
        (2, 16, 2, true)
    );
    assert_eq!(usage.period_ms / 1000, 7200);
    assert_eq!(row.remaining_seconds, Some(6 * usage.period_ms / 1000));
    assert_eq!(usage.members[1].remaining_seconds, None);
    let text = fixture.get_path("/metrics").await.text().await.unwrap();
    for series in [
        "id_quota_ratio{member=\"0\"} 0.14",
        "id_quota_remaining_seconds{member=\"0\"} 4320",
    ] {
        assert!(text.contains(series), "{text}");
    }
    advance_time(&fixture, 24 * 3_600_000);
    assert_eq!(fetch_usage(&fixture).await.members[0].recent_count, 0);
    expect_problem(
        fixture.get_path(&format!("{PATH}?member=99")).await,
        404,
        Some("member"),
    )
    .await;
}

#[tokio::test]
async fn version_3_reports_the_rate() {
    let fixture = Fixture::start_version_3().await;
    pay_ids(&fixture);
    let row = fetch_usage(&fixture).await.members[0];
    assert_eq!(
        (row.count, row.quota, row.recent_count),
        (0, IdLimits::DEFAULT.quota, 2)
    );
}

#[tokio::test]
async fn a_member_reads_only_its_own_usage() {
    let authority = Authority::new();
    let fixture = authority.start_server(Limits::default()).await;
    for (role, expected) in [("member:2", vec![2]), ("operator", vec![0, 1, 2, 3])] {
        let response = fixture.get_as(&authority.issue_client(&[role]), PATH).await;
        let usage: IdentityUsage = response.unwrap().json().await.unwrap();
        assert!(
            (usage.members.iter().map(|row| row.member)).eq(expected.into_iter().map(MemberId))
        );
    }
}
