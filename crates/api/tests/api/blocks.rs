//! Blocks, streams, chain proofs and the search by time.

use std::sync::Arc;

use bytes::BytesMut;
use delmora_types::api::{BlockStreamItem, BlockSummary, SlotAtTime};
use delmora_types::dealer::deal_network;
use delmora_types::{ChainProof, ChainState, FinalizedBlock, Slot, build_checkpoint_message};
use reqwest::Response;
use serde::de::DeserializeOwned;

use crate::fixture::*;

fn finalize_blocks(fixture: &Fixture, count: u128) -> Vec<FinalizedBlock> {
    let finalize = |id| fixture.finalize_block(&fixture.sign_transfers(0, [0, id]));
    (1..=count)
        .map(finalize)
        .map(Arc::unwrap_or_clone)
        .collect()
}

async fn decode_lines<T: DeserializeOwned>(response: Response) -> Vec<T> {
    let text = response.text().await.unwrap();
    let decode = |line| serde_json::from_str(line).unwrap();
    text.lines().map(decode).collect()
}

struct FrameReader {
    response: Response,
    buffer: BytesMut,
}

impl FrameReader {
    async fn open(fixture: &Fixture, query: &str) -> Self {
        Self {
            response: fixture.get_binary(&format!("/v1/blocks?{query}")).await,
            buffer: BytesMut::new(),
        }
    }

    async fn read_item(&mut self) -> Option<BlockStreamItem> {
        loop {
            if let Some(item) = BlockStreamItem::decode_next(&mut self.buffer, 1 << 22).unwrap() {
                return Some(item);
            }
            self.buffer.extend(self.response.chunk().await.unwrap()?);
        }
    }

    /// Reads up to `count` frames, as `B<slot>` for a block and `P<slot>` for a verified proof.
    async fn describe_items(&mut self, fixture: &Fixture, count: usize) -> String {
        let mut descriptions = Vec::new();
        while descriptions.len() < count
            && let Some(item) = self.read_item().await
        {
            descriptions.push(match item {
                BlockStreamItem::Block(block) => format!("B{}", block.link.slot),
                BlockStreamItem::Proof(proof) => format!("P{}", verify_proof(fixture, &proof)),
            });
        }
        descriptions.join(" ")
    }
}

/// Returns the proved slot, after checking its chain hash against the ledger.
fn verify_proof(fixture: &Fixture, proof: &ChainProof) -> u64 {
    let verified = proof.verify(&fixture.network.genesis, &fixture.verifier.inner);
    let (Slot(slot), chain_hash) = verified.unwrap();
    let ledger = fixture.backend.ledger.lock();
    assert_eq!(chain_hash, ledger.blocks[slot as usize - 1].link.chain_hash);
    slot
}

#[tokio::test]
async fn blocks_are_served_in_both_formats_from_memory_and_from_the_archive() {
    let fixture = Fixture::start().await;
    let blocks = finalize_blocks(&fixture, 3);
    for fixture in [fixture.restart().await, fixture] {
        let json = fixture
            .get_path("/v1/blocks/2")
            .await
            .json::<FinalizedBlock>();
        assert_eq!(json.await.unwrap(), blocks[1]);
        let binary = fixture.get_binary("/v1/blocks/2").await.bytes().await;
        assert_eq!(binary.unwrap(), blocks[1].encode());
        expect_problem(fixture.get_path("/v1/blocks/4").await, 404, Some("slot")).await;
        let lines = fixture.get_path("/v1/blocks?from=2&to=3").await;
        assert_eq!(decode_lines::<FinalizedBlock>(lines).await, blocks[1..]);
    }
}

#[tokio::test]
async fn a_stream_follows_the_chain_from_the_archive_to_the_tip() {
    let fixture = Fixture::start().await;
    finalize_blocks(&fixture, 2);
    let fixture = fixture.restart().await;
    let mut reader = FrameReader::open(&fixture, "from=1&to=").await;
    let summaries = fixture.get_path("/v1/block-summaries?from=2&to=3").await;
    assert_eq!(reader.describe_items(&fixture, 2).await, "B1 B2");
    let block = finalize_blocks(&fixture, 1).remove(0);
    assert_eq!(
        reader.read_item().await,
        Some(BlockStreamItem::Block(block))
    );

    let summaries = decode_lines::<BlockSummary>(summaries).await;
    let project = |summary: &BlockSummary| {
        let is_timed = summary.finalized_at_ms.is_some();
        (
            summary.slot.0,
            summary.transfer_count,
            summary.applied_count,
            is_timed,
        )
    };
    let projected: Vec<_> = summaries.iter().map(project).collect();
    assert_eq!(projected, [(2, 2, 1, false), (3, 2, 0, true)]);
}

#[tokio::test]
async fn a_stream_at_a_tip_without_checkpoints_gets_anchors_of_earlier_blocks() {
    let fixture = Fixture::start().await;
    let mut reader = FrameReader::open(&fixture, "from=1&proofs=true").await;
    let window = fixture.network.genesis.get_parameters().window;
    for slot in 1..=window + 8 {
        finalize_blocks(&fixture, 1);
        assert_eq!(reader.describe_items(&fixture, 1).await, format!("B{slot}"));
    }
    finalize_blocks(&fixture, 1);
    let Some(BlockStreamItem::Proof(proof)) = reader.read_item().await else {
        panic!("expected a proof after window + 8 blocks");
    };
    assert_eq!(verify_proof(&fixture, &proof), 8);
}

#[tokio::test]
async fn a_corrupt_block_aborts_the_stream() {
    let fixture = Fixture::start().await;
    finalize_blocks(&fixture, 3);
    let fixture = fixture.restart().await;
    fixture.backend.ledger.lock().corrupt_slots.insert(Slot(2));
    expect_problem(fixture.get_path("/v1/blocks/2").await, 503, None).await;
    for client in [build_http1_client(), build_http2_client()] {
        let request = client.get(format!("{}/v1/blocks?to=3", fixture.url));
        let body = async { request.send().await?.bytes().await };
        assert!(body.await.is_err());
    }
}

#[tokio::test]
async fn proofs_are_anchors_for_old_slots_and_checkpoints_near_the_tip() {
    let fixture = Fixture::start().await;
    finalize_blocks(&fixture, 10);
    fixture.set_checkpoint(9);
    let get_proved_slot = async |slot: u64| {
        let path = format!("/v1/checkpoints/{slot}?timeout_ms=60000");
        verify_proof(
            &fixture,
            &fixture.get_path(&path).await.json().await.unwrap(),
        )
    };
    assert_eq!(get_proved_slot(6).await, 6);
    assert_eq!(get_proved_slot(7).await, 9);
    let uncovered = fixture.get_path("/v1/checkpoints/10?timeout_ms=0").await;
    expect_problem(uncovered, 404, Some("slot")).await;
    let (proved_slot, ()) = tokio::join!(get_proved_slot(11), async {
        fixture.get_path("/livez").await;
        finalize_blocks(&fixture, 1);
        fixture.set_checkpoint(11);
    });
    assert_eq!(proved_slot, 11);
}

#[tokio::test]
async fn a_stream_with_proofs_ends_with_one_that_covers_the_range() {
    let fixture = Fixture::start().await;
    finalize_blocks(&fixture, 16);
    fixture.set_checkpoint(15);
    for (query, expected) in [
        ("from=2&to=11", "B2 B3 B4 B5 B6 B7 B8 B9 P9 B10 B11 P11"),
        ("from=12&to=13", "B12 B13 B14 B15 P15"),
    ] {
        let mut reader = FrameReader::open(&fixture, &format!("{query}&proofs=true")).await;
        assert_eq!(reader.describe_items(&fixture, 99).await, expected);
    }
    let mut bounded = FrameReader::open(&fixture, "from=16&to=16&proofs=true").await;
    let mut follower = FrameReader::open(&fixture, "from=15&proofs=true").await;
    assert_eq!(follower.describe_items(&fixture, 3).await, "B15 P15 B16");
    fixture.set_checkpoint(16);
    assert_eq!(follower.describe_items(&fixture, 1).await, "P16");
    assert_eq!(bounded.describe_items(&fixture, 99).await, "B16 P16");
}

#[tokio::test]
async fn a_change_of_the_set_does_not_extend_a_stream_beyond_a_window_past_its_range() {
    let fixture = Fixture::start().await;
    finalize_blocks(&fixture, 16);
    fixture.set_checkpoint(16);
    let fixture = fixture.restart().await;
    let backend = &fixture.backend;
    backend.ledger.lock().cold_slots.insert(Slot(15));
    let slow_read = backend.cold_store_lock.write().await;
    let mut reader = FrameReader::open(&fixture, "from=13&to=13&proofs=true").await;
    assert_eq!(reader.describe_items(&fixture, 2).await, "B13 B14");

    // A set of 10 needs 4 signers, so the checkpoint that the stream is approaching proves nothing.
    finalize_blocks(&fixture, 2);
    fixture.set_checkpoint(18);
    let genesis = &fixture.network.genesis;
    let larger = deal_network(
        1,
        genesis.get_parameters().clone(),
        &[("region", "127.0.0.1:0"); 10],
        4,
    );
    backend.executor.lock().state = ChainState::from_genesis(&larger.unwrap().genesis);
    if let Some(checkpoint) = &mut backend.ledger.lock().checkpoint {
        let network_id = genesis.get_network_id();
        let message = build_checkpoint_message(&network_id, Slot(18), &checkpoint.chain_hash);
        checkpoint.signatures = fixture.network.sign_message(&message, 4);
    }
    drop(slow_read);
    assert_eq!(reader.describe_items(&fixture, 99).await, "B15 P13");
}

#[tokio::test]
async fn the_search_by_time_equals_a_linear_scan_when_timestamps_are_not_monotonic() {
    let fixture = Fixture::start().await;
    let delays_ms = [
        0, 900, 0, 10, 0, 600, 0, 0, 5000, 0, 20, 0, 4500, 4600, 4500,
    ];
    let headers =
        delays_ms.map(|delay_ms| *fixture.finalize_late(&[], delay_ms).block.get_header());
    let times_ms = headers.map(|header| [header.timestamp_ms, header.timestamp_ms + 1]);
    for time_ms in times_ms.concat().into_iter().chain([0]) {
        let response = fixture
            .get_path(&format!("/v1/slots?timestamp_ms={time_ms}"))
            .await;
        match headers.iter().find(|header| header.timestamp_ms >= time_ms) {
            Some(header) => {
                let found: SlotAtTime = response.json().await.unwrap();
                assert_eq!(
                    (found.slot, found.timestamp_ms),
                    (header.slot, header.timestamp_ms)
                );
            }
            None => drop(expect_problem(response, 404, Some("timestamp_ms")).await),
        }
    }
}

#[tokio::test]
async fn cached_json_encodings_are_charged_up_to_a_quarter_of_the_memory() {
    let max_memory_bytes = 8 << 20;
    let fixture = Fixture::start_with_limits(delmora_api::Limits {
        max_memory_bytes,
        ..Default::default()
    })
    .await;
    for slot in 1..=6 {
        fixture.finalize_block(&fixture.sign_large_transfers(slot * 200..slot * 200 + 200));
        let response = fixture.get_path(&format!("/v1/blocks/{slot}")).await;
        assert!(response.bytes().await.unwrap().len() > 800_000);
    }
    let expected_bytes = 1_600_000..max_memory_bytes as u64 / 4 + 300_000;
    wait_until(|| expected_bytes.contains(&fixture.get_metric("memory_bytes").unwrap())).await;
}

#[tokio::test]
async fn the_json_of_a_block_in_parts_equals_the_whole() {
    let fixture = Fixture::start().await;
    crate::settlement::set_agent(&fixture);
    for ids in [0..0, 0..70, 0..70, 40..160] {
        fixture.finalize_block(&fixture.sign_transfers(0, ids));
    }
    for block in &fixture.backend.ledger.lock().blocks {
        for min_bytes in [1, 1000, usize::MAX] {
            let (mut cursor, mut line) = (delmora_types::BlockJsonCursor::default(), Vec::new());
            while !cursor.is_at_end() {
                let mut part = Vec::new();
                cursor.append_part(block, min_bytes, &mut part);
                assert!(part.len() < min_bytes.saturating_add(2000));
                line.extend(part);
            }
            let expected = serde_json::to_string(&**block).unwrap() + "\n";
            assert_eq!(String::from_utf8(line).unwrap(), expected);
        }
    }
}

#[tokio::test]
async fn a_response_continues_from_the_archive_when_its_block_leaves_the_cache() {
    let fixture = Fixture::start_with_limits(delmora_api::Limits {
        max_recent_block_bytes: 0,
        max_memory_bytes: 8 << 20,
        ..Default::default()
    })
    .await;
    // The shared encodings have the capacity for only a part of its JSON.
    let block = fixture.finalize_block(&fixture.sign_large_transfers(0..600));
    let builder = reqwest::Client::builder()
        .no_proxy()
        .http2_prior_knowledge();
    let client = builder
        .http2_initial_stream_window_size(1 << 16)
        .build()
        .unwrap();
    let expected_json = serde_json::to_string(&*block).unwrap() + "\n";
    let whole = fixture.get_path("/v1/blocks/1").await.text().await;
    assert!(whole.unwrap() == expected_json);
    let request = || client.get(format!("{}/v1/blocks/1", fixture.url));
    let json = request().send().await.unwrap();
    let binary = request().header("accept", delmora_types::api::BINARY_CONTENT_TYPE);
    let binary = binary.send().await.unwrap();
    fixture.finalize_block(&[]);
    assert!(json.text().await.unwrap() == expected_json);
    assert!(binary.bytes().await.unwrap() == block.encode());
    let read_count = &fixture.backend.block_read_count;
    assert!(read_count.load(std::sync::atomic::Ordering::Relaxed) > 0);
}
