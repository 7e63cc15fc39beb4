//! A block that is large enough for several threads.

use delmora_types::*;

use crate::chain::*;

/// Returns batches of bundles with dated and permanent ids, repeats, expired bodies and mixed sizes.
fn build_batches(time_ms: u64) -> Vec<Batch> {
    let build_body = |index: u64| {
        let (debtor, reference) = (index / 100 % 3, (index % 9_000).to_be_bytes());
        let id = match index % 3 {
            0 => u128::from(index % 9_000).to_be_bytes(),
            _ => make_dated_id(time_ms, reference),
        };
        let expires_at_ms = [time_ms + 100, time_ms + 200, 0, time_ms - 1][index as usize % 7 % 4];
        TransferBody {
            creditor_member: MemberId(index as u32 % 5 % MEMBER_COUNT),
            remittance: "x".repeat(index as usize % 500),
            ..build_payment(build_key(debtor as u32, id), index / 11_000, expires_at_ms)
        }
    };
    let build_batch = |batch_index: u64| {
        let bodies = Vec::from_iter((100 * batch_index..).take(100).map(build_body));
        let bundle = UnsignedBundle::new(&bodies).unwrap();
        Batch::from_transfers(&bundle.with_signature(Signature([1; 64]))).unwrap()
    };
    (0..120).map(build_batch).collect()
}

#[test]
fn threads_change_no_result() {
    let execute_block = || {
        let mut chain = Chain::new(4, None);
        let finalized = chain.append_batches(build_batches(chain.get_time_ms()), 0);
        (finalized, chain.ledger.state)
    };
    let (finalized, state) = execute_block();
    parallel::enable_threads(4);
    assert!(execute_block() == (finalized.clone(), state.clone()));

    let read_name = |task: std::io::Result<std::fs::DirEntry>| {
        std::fs::read_to_string(task.ok()?.path().join("comm")).ok()
    };
    let mut names = std::fs::read_dir("/proc/self/task")
        .unwrap()
        .filter_map(read_name);
    assert!(names.any(|name| name == "block-worker\n"));
    for outcome in [
        Outcome::Applied,
        Outcome::Duplicate,
        Outcome::Conflict,
        Outcome::Expired,
    ] {
        assert!(finalized.outcomes.contains(&outcome), "{outcome:?}");
    }
    // The heads follow from the entries that the statement index lists.
    let (header, hashes) = (
        finalized.block.get_header(),
        Vec::from_iter(finalized.block.iter_body_hashes()),
    );
    let entries = StatementTree::list_entries(&finalized.block, &finalized.outcomes);
    let build_head = |entries: &[(MemberId, u32)]| {
        let hashes = entries.iter().map(|entry| *hashes[entry.1 as usize]);
        let step = StatementStep::new(header.slot, header.timestamp_ms, hashes);
        (entries[0].0, StatementHead::EMPTY.append_step(&step))
    };
    let expected = Vec::from_iter(
        entries
            .chunk_by(|left, right| left.0 == right.0)
            .map(build_head),
    );
    assert_eq!(state.get_statements().get_heads(), expected);
}
