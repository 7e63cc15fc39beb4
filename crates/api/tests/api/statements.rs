//! Statement responses, and what their verifier refuses.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::BytesMut;
use delmora_api::Limits;
use delmora_types::api::{
    StatementFrame, StatementPart, StatementRange, StatementVerifier, decode_frame,
};
use delmora_types::{
    Configuration, EncodedBody, MemberId, Outcome, Result, Slot, TransferBody, Verifier,
};
use reqwest::Response;

use crate::backend::{MemoryBackend, STATEMENT_PERIOD};
use crate::fixture::*;

const LAST_SLOT: u64 = 3 * STATEMENT_PERIOD + 4;

/// Members 0 and 3 are in two of three slots, member 1 is in few, and member 2 is in none.
async fn start_chain() -> Arc<Fixture> {
    let fixture = Fixture::start().await;
    for slot in 1..=u128::from(LAST_SLOT) {
        let count = if slot == 10 { 200 } else { slot % 3 };
        let mut transfers = fixture.sign_transfers(0, (0..count).map(|index| 1000 * slot + index));
        transfers.extend(fixture.sign_transfers(0, [1000]));
        if slot % 7 == 0 {
            transfers.push(fixture.sign_body(&TransferBody {
                creditor_member: MemberId(1),
                ..build_body(1, slot)
            }));
        }
        fixture.finalize_block(&transfers);
    }
    fixture
}

fn build_range(member: u32, from: u64, to: Option<u64>) -> StatementRange {
    StatementRange {
        member: MemberId(member),
        from: Slot(from),
        to: to.map(Slot),
    }
}

fn build_path(StatementRange { member, from, to }: StatementRange) -> String {
    let to = to.map(|to| to.to_string()).unwrap_or_default();
    format!("/v1/members/{member}/statement?from={from}&to={to}")
}

async fn fetch_frames(fixture: &Fixture, range: StatementRange) -> Vec<StatementFrame> {
    let response = fixture
        .get_binary(&build_path(range))
        .await
        .error_for_status();
    let mut buffer = BytesMut::from(response.unwrap().bytes().await.unwrap());
    std::iter::from_fn(|| decode_frame(&mut buffer, usize::MAX).unwrap()).collect()
}

fn accept_frames(
    fixture: &Fixture,
    verifier: &mut StatementVerifier,
    frames: Vec<StatementFrame>,
) -> Result<Vec<StatementPart>> {
    let signers: (&Configuration, &dyn Verifier) =
        (&fixture.network.genesis, &fixture.verifier.inner);
    frames
        .into_iter()
        .filter_map(|frame| verifier.accept_frame(frame, &signers).transpose())
        .collect()
}

fn list_entries(parts: &[StatementPart]) -> Vec<(u64, Slot, EncodedBody)> {
    let slots = parts.iter().flat_map(StatementPart::iter_slots);
    slots
        .flat_map(|slot| {
            (slot.first_number..)
                .zip(&slot.transfers)
                .map(|(number, body)| (number, slot.slot, body.clone()))
        })
        .collect()
}

fn list_expected_entries(
    fixture: &Fixture,
    range: StatementRange,
) -> Vec<(u64, Slot, EncodedBody)> {
    let mut entries = Vec::new();
    for block in &fixture.backend.ledger.lock().blocks {
        for (transfer, outcome) in block.iter_outcomes() {
            let members = [transfer.get_debtor_member(), transfer.get_creditor_member()];
            if outcome == Outcome::Applied && members.contains(&range.member) {
                entries.push((entries.len() as u64 + 1, block.link.slot, transfer.into()));
            }
        }
    }
    entries.retain(|entry| entry.1 >= range.from && range.to.is_none_or(|to| entry.1 <= to));
    entries
}

#[tokio::test]
async fn every_range_lists_exactly_the_applied_transfers_of_the_member() {
    let recent = start_chain().await;
    for fixture in [recent.restart().await, recent] {
        let bounds = [1, 2, 8, 9, 11, 24, 25, LAST_SLOT];
        for (index, (from, to)) in bounds
            .iter()
            .flat_map(|from| bounds.map(|to| (*from, to)))
            .filter(|(from, to)| from <= to)
            .enumerate()
        {
            let range = build_range(index as u32 % 4, from, Some(to));
            let frames = fetch_frames(&fixture, range).await;
            let text = fixture
                .get_path(&build_path(range))
                .await
                .text()
                .await
                .unwrap();
            let json_frames = text
                .lines()
                .map(|line| serde_json::from_str(line).unwrap())
                .collect();
            for frames in [frames, json_frames] {
                let mut verifier = StatementVerifier::new(range);
                let parts = accept_frames(&fixture, &mut verifier, frames).unwrap();
                assert_eq!(
                    list_entries(&parts),
                    list_expected_entries(&fixture, range),
                    "{range:?}"
                );
                assert!(
                    verifier.is_complete() && parts.last().unwrap().get_last_slot() == Slot(to)
                );
            }
        }
    }
}

#[tokio::test]
async fn no_omitted_altered_or_withheld_frame_verifies() {
    let (fixture, range) = (start_chain().await, build_range(0, 4, Some(12)));
    let frames = fetch_frames(&fixture, range).await;
    let assert_refused = |range, frames: Vec<StatementFrame>| {
        for mut verifier in [
            StatementVerifier::new(range),
            StatementVerifier::for_saved_statement(range, 0..u64::MAX),
        ] {
            let result = accept_frames(&fixture, &mut verifier, frames.clone());
            assert!(result.is_err() || !verifier.is_complete(), "{frames:?}");
        }
    };
    let other_body = EncodedBody::from(fixture.sign_transfers(0, [1])[0].as_ref());
    for (index, frame) in frames.iter().enumerate() {
        let replace_frame = |replacement: &[StatementFrame]| {
            assert_refused(
                range,
                [&frames[..index], replacement, &frames[index + 1..]].concat(),
            )
        };
        // A proof before the last one is redundant.
        if !matches!(frame, StatementFrame::Proof(_)) || index == frames.len() - 2 {
            replace_frame(&[]);
        }
        replace_frame(&[frame.clone(), frame.clone()]);
        if let StatementFrame::Entries(entries) = frame {
            replace_frame(&[StatementFrame::Step(entries.compute_step())]);
            let mut copies = [(); 5].map(|()| entries.clone());
            copies[0].timestamp_ms += 1;
            copies[1].first_number += 1;
            copies[2].slot = entries.slot.next();
            copies[3].transfers[0] = other_body.clone();
            copies[4].transfers.pop();
            copies
                .into_iter()
                .for_each(|copy| replace_frame(&[StatementFrame::Entries(copy)]));
        }
    }
    // A true statement of another member or of fewer slots, under the requested range.
    for other_range in [
        build_range(2, 4, Some(12)),
        build_range(0, 5, Some(12)),
        build_range(0, 4, Some(8)),
        build_range(0, 4, Some(10)),
    ] {
        let mut frames = fetch_frames(&fixture, other_range).await;
        assert_refused(range, frames.clone());
        let StatementFrame::Start(start) = &mut frames[0] else {
            panic!()
        };
        start.range = range;
        accept_frames(&fixture, &mut StatementVerifier::new(range), frames).unwrap_err();
    }
}

async fn read_part(
    fixture: &Fixture,
    verifier: &mut StatementVerifier,
    response: &mut Response,
) -> Vec<StatementPart> {
    let mut buffer = BytesMut::new();
    loop {
        buffer.extend(response.chunk().await.unwrap().unwrap());
        let frames =
            std::iter::from_fn(|| decode_frame(&mut buffer, usize::MAX).unwrap()).collect();
        let parts = accept_frames(fixture, verifier, frames).unwrap();
        if !parts.is_empty() {
            return parts;
        }
    }
}

#[tokio::test]
async fn followers_get_each_active_slot_proved_without_a_storage_read() {
    let (fixture, range) = (start_chain().await, build_range(3, LAST_SLOT + 1, None));
    let mut followers = Vec::new();
    for _ in 0..100 {
        followers.push((
            StatementVerifier::new(range),
            fixture.get_binary(&build_path(range)).await,
        ));
    }
    for slot in LAST_SLOT + 1..LAST_SLOT + 4 {
        fixture.finalize_block(&fixture.sign_transfers(0, [slot.into()]));
        let expected = list_expected_entries(&fixture, build_range(3, slot, None));
        for (verifier, response) in &mut followers {
            assert_eq!(
                list_entries(&read_part(&fixture, verifier, response).await),
                expected
            );
        }
    }
    assert_eq!(fixture.backend.block_read_count.load(Ordering::Relaxed), 0);
}

#[tokio::test]
async fn the_reads_of_a_statement_grow_with_its_transfers_and_not_with_its_range() {
    const SLOT_COUNT: u64 = 500 * STATEMENT_PERIOD;
    let fixture = Fixture::start().await;
    for slot in 1..=SLOT_COUNT {
        let has_transfer = [5, 1200, 1201, SLOT_COUNT - 3].contains(&slot);
        let ids = has_transfer.then_some(u128::from(slot));
        fixture.finalize_block(&fixture.sign_transfers(0, ids));
    }
    let fixture = fixture.restart().await;
    for (from, to) in [(1, SLOT_COUNT), (6, 1199), (700, 1200), (1202, 3001)] {
        let range = build_range(0, from, Some(to));
        fixture.backend.block_read_count.store(0, Ordering::Relaxed);
        let frames = fetch_frames(&fixture, range).await;
        let read_count = fixture.backend.block_read_count.load(Ordering::Relaxed);
        assert!(read_count < SLOT_COUNT as usize / 8, "{read_count} reads");
        let mut verifier = StatementVerifier::new(range);
        let parts = accept_frames(&fixture, &mut verifier, frames).unwrap();
        assert!(verifier.is_complete());
        assert_eq!(list_entries(&parts), list_expected_entries(&fixture, range));
    }
}

#[tokio::test]
async fn a_range_without_a_statement_gets_an_error() {
    let fixture = start_chain().await.restart().await;
    expect_problem(
        fixture.get_path("/v1/members/4/statement").await,
        404,
        Some("member"),
    )
    .await;
    expect_problem(
        fixture.get_path("/v1/members/x/statement").await,
        400,
        Some("member"),
    )
    .await;
    expect_problem(
        fixture
            .get_path("/v1/members/0/statement?from=3&to=2")
            .await,
        400,
        Some("to"),
    )
    .await;
    fixture.backend.ledger.lock().corrupt_slots.insert(Slot(10));
    expect_problem(
        fixture.get_path("/v1/members/0/statement?from=12").await,
        503,
        None,
    )
    .await;
    let response = fixture
        .get_as(&fixture.client, "/v1/members/0/statement?to=12")
        .await;
    async { response?.bytes().await }.await.unwrap_err();

    let fixture =
        Fixture::start_unready(Arc::new(MemoryBackend::new(None)), Limits::default(), None).await;
    fixture.api.set_ready();
    let problem = expect_problem(
        fixture.get_path("/v1/members/0/statement").await,
        404,
        Some("from"),
    )
    .await;
    assert!(problem.detail.contains("protocol version 1"));
}

#[tokio::test]
async fn a_started_statement_waits_for_a_late_proof() {
    let fixture = start_chain().await;
    fixture.backend.ledger.lock().are_execution_votes_lost = true;
    fixture.finalize_block(&fixture.sign_transfers(0, [1]));
    let range = build_range(0, LAST_SLOT, Some(LAST_SLOT + 1));
    let (frames, ()) = tokio::join!(fetch_frames(&fixture, range), async {
        // It exceeds the timeout for the proof of a receipt.
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        fixture.set_checkpoint(LAST_SLOT + 1);
    });
    assert!(matches!(frames.last(), Some(StatementFrame::End(_))));
}

/// KB1018. The last slots of a halt can lack a quorum's proof, which must not withhold the earlier ones.
#[tokio::test]
async fn a_statement_has_a_part_that_ends_with_one_of_the_last_periods() {
    let (fixture, range) = (start_chain().await, build_range(1, 1, Some(LAST_SLOT)));
    let frames = fetch_frames(&fixture, range).await;
    let parts = accept_frames(&fixture, &mut StatementVerifier::new(range), frames).unwrap();
    let mut last_slots = parts.iter().map(StatementPart::get_last_slot);
    assert!(last_slots.any(|slot| slot == Slot(3 * STATEMENT_PERIOD)));
}
