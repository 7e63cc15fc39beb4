//! Replays and offline reconciliations, on chains that a dishonest quorum may have certified.

use std::future::pending;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use delmora_banking::export::{ExportFormat, export_blocks};
use delmora_banking::positions::CyclePositions;
use delmora_banking::range::Range;
use delmora_banking::reconcile::{
    Reconciliation, reconcile_member, reconcile_range, reconcile_source,
};
use delmora_banking::time::TimeMs;
use delmora_banking::verify::{FileComparison, audit_chains_with_files};
use delmora_execution::MemoryLedger;
use delmora_types::dealer::{DealtNetwork, deal_network};
use delmora_types::governance::{Change, GovernanceRecord, Operation, ValidatorAction};
use delmora_types::settlement::{AgentAction, AgentRecord, InitialCap, InitialSettlement};
use delmora_types::*;
use rand::prelude::*;
use tempfile::{NamedTempFile, TempDir};

use super::settlement::finalize_rows;
use super::*;

const WINDOW_MS: u64 = 60_000;
const WINDOW: u64 = 8;
/// Exceeds the interval of checkpoints.
const PAUSE: Duration = Duration::from_millis(1100);

#[derive(Clone)]
struct Chain {
    keys: Arc<DealtNetwork>,
    ledger: MemoryLedger,
    blocks: Vec<FinalizedBlock>,
}

impl Chain {
    fn new(protocol_version: u32) -> Self {
        let caps = vec![InitialCap {
            currency: "EUR".parse().unwrap(),
            cap_minor: 12,
        }];
        let agent = SecretKey::from_seed([7; 32]).get_public_key();
        let is_version_4 = protocol_version == 4;
        let parameters = Parameters {
            window: WINDOW,
            deduplication_window_ms: Some(WINDOW_MS),
            permanent_id_quota: is_version_4.then_some(64),
            settlement: is_version_4.then(|| InitialSettlement::new(agent, caps).into()),
            ..Parameters::new(1_700_000_000_000)
        };
        let keys = deal_network(1, parameters, &[("region", "host:1")], 3).unwrap();
        let keys = keys.with_protocol_version(protocol_version).unwrap();
        Self {
            ledger: MemoryLedger::new(&keys.genesis),
            keys: keys.into(),
            blocks: Vec::new(),
        }
    }

    fn get_time_ms(&self) -> u64 {
        self.ledger.state.get_next_start_ms()
    }

    fn sign_payment(&self, debtor: u32, id: u128, amount_minor: u64, expiry_ms: u64) -> Transfer {
        let body = TransferBody {
            debtor_member: MemberId(debtor),
            id: id.to_be_bytes(),
            creditor_member: MemberId((debtor + 1) % 3),
            amount_minor,
            currency: "EUR".into(),
            expires_at_ms: expiry_ms,
            ..TransferBody::default()
        };
        let key = &self.keys.member_keys[debtor as usize].secret_key;
        body.sign(&self.keys.genesis.get_network_id(), key).unwrap()
    }

    fn append_block(&mut self, transfers: &[Transfer], delay_ms: u64) {
        self.append_batches(Vec::from_iter(Batch::from_transfers(transfers)), delay_ms);
    }

    fn append_batches(&mut self, batches: Vec<Batch>, delay_ms: u64) {
        let (state, view) = (&self.ledger.state, View(0));
        let slot = state.get_link().slot.next();
        let manifest = Manifest::new(
            slot,
            ValidatorIndex(0),
            self.get_time_ms() + delay_ms,
            state.get_links()[0].chain_hash,
            batches.iter().map(Batch::get_digest).collect(),
        );
        let block = Block::new(manifest.unwrap(), batches).unwrap();
        let (network_id, block_hash) = (self.keys.genesis.get_network_id(), block.get_block_hash());
        let message = build_commit_message(&network_id, slot, view, &block_hash);
        let certificate = CommitCertificate {
            slot,
            view,
            block_hash,
            signatures: self.keys.sign_message(&message, 1),
        };
        (self.blocks).push((self.ledger).append_block(CertifiedBlock { block, certificate }));
    }

    /// Appends blocks with few distinct ids, and with timestamps that can decrease.
    fn append_random_blocks(&mut self, block_count: usize, seed: u64) {
        let mut random = StdRng::seed_from_u64(seed);
        for _ in 0..block_count {
            let draw_payment = |_| {
                let expiry_ms = self.get_time_ms() + random.random_range(0..WINDOW_MS * 6 / 5);
                let (debtor, id) = (random.random_range(0..3), random.random_range(0..100));
                self.sign_payment(debtor, id, random.random_range(1..4), expiry_ms)
            };
            let transfers = Vec::from_iter((0..6).map(draw_payment));
            self.append_block(&transfers, random.random_range(0..8_000));
        }
    }

    /// `check_read` precedes the read of each slot.
    fn open_archive(
        &self,
        check_read: impl Fn(Slot) -> Result<()> + Send + Sync + 'static,
    ) -> ChainSource {
        let (blocks, last_slot) = (self.blocks.clone(), Slot(self.blocks.len() as u64));
        let read_block = move |slot| check_read(slot).map(|()| blocks[slot.0 as usize - 1].clone());
        ChainSource::from_archive("data".as_ref(), last_slot, read_block)
    }

    fn replay_blocks(&self, mode: ReplayMode) -> Result<Vec<AuditReport>, String> {
        let sources = vec![self.open_archive(|_| Ok(()))];
        audit_chains(&create_verifier(&self.keys.genesis), sources, Some(mode))
            .map_err(|error| format!("{error:#}"))
    }

    /// Returns the count and the sum of the applied transfers of the blocks whose header `is_selected`.
    fn compute_gross_totals(&self, is_selected: impl Fn(&Header) -> bool) -> (u64, u64) {
        let blocks = (self.blocks.iter()).filter(|block| is_selected(block.block.get_header()));
        (blocks.flat_map(FinalizedBlock::iter_outcomes))
            .filter(|(_, outcome)| *outcome == Outcome::Applied)
            .fold((0, 0), |(count, sum), (transfer, _)| {
                (count + 1, sum + transfer.get_amount_minor())
            })
    }
}

fn reconcile_offline(
    genesis: &Genesis,
    source: ChainSource,
    range: Range,
    state_directory: &TempDir,
) -> Result<Reconciliation, String> {
    let verifier = create_verifier(genesis);
    reconcile_source(&verifier, source, range, None, state_directory.path())
        .map(|stored| stored.reconciliation)
        .map_err(|error| format!("{error:#}"))
}

fn format_result(result: &Reconciliation) -> String {
    let mut csv = Vec::new();
    result.positions.write_csv(None, &mut csv).unwrap();
    format!("{}\n{}", result.coverage, str::from_utf8(&csv).unwrap())
}

#[track_caller]
fn assert_gross_totals(result: &Reconciliation, (count, sum): (u64, u64)) {
    let expected = format!(
        "gross EUR {}.{:02} in {count} transfers",
        sum / 100,
        sum % 100
    );
    let expected = Vec::from_iter((count > 0).then_some(expected));
    assert_eq!(result.positions.describe_gross_totals(), expected);
}

#[track_caller]
fn assert_error<T>(result: Result<T, String>, expected: &str) {
    let error = result.err().expect("the call must fail");
    assert!(
        error.contains(expected),
        "expected {expected:?} in {error:?}"
    );
}

fn count_checkpoints(state_directory: impl AsRef<std::path::Path>) -> usize {
    std::fs::read_dir(state_directory.as_ref().join("reconcile")).map_or(0, Iterator::count)
}

#[test]
fn a_replay_yields_every_outcome_of_the_ledger() {
    use Outcome::*;
    for (version, expected) in [
        (3, &[Applied, Duplicate, Conflict, Expired, Early][..]),
        (4, &[Applied, Duplicate, Conflict, LimitExceeded, OverQuota]),
    ] {
        let mut chain = Chain::new(version);
        chain.append_random_blocks(300, 1);
        let outcomes = Vec::from_iter(chain.blocks.iter().flat_map(|block| &block.outcomes));
        for outcome in expected {
            assert!(outcomes.contains(&outcome), "{version}: {outcome:?}");
        }
        let reports = chain.replay_blocks(ReplayMode::OutcomesAndSignatures);
        assert_eq!(reports.unwrap()[0].proved_slot, Slot(300));
    }
}

/// KB600. Only release 0.5.0 executes a second change of an address before version 4 is in force.
#[test]
fn a_replay_accepts_the_switch_of_a_quorum_that_ran_release_0_4_0() {
    let mut chain = Chain::new(3);
    let (keys, network_id) = (chain.keys.clone(), chain.keys.genesis.get_network_id());
    let set_address = |slot: u64| {
        let action = ValidatorAction::SetAddress {
            address: format!("host:{}", slot + 1),
            last_slot: Slot(slot) + ValidatorAction::MOVE_VALIDITY_SLOTS,
        };
        let key = keys.validator_keys[0].get_secret_key();
        vec![action.sign(&network_id, ValidatorIndex(0), key).to_batch()]
    };
    let switch = Operation::SetProtocolVersion {
        protocol_version: 4,
        deduplication_window_ms: None,
    };
    let change = Change::new(&keys.genesis, 1, vec![switch], u64::MAX);
    let approvals = keys.sign_message(&change.build_approval_message(&network_id), 1);
    chain.append_batches(set_address(1), 0);
    let record = GovernanceRecord::Change { change, approvals };
    chain.append_batches(vec![record.to_batch()], 0);
    let parent = chain.ledger.state.clone();
    chain.append_batches(set_address(3), 0);
    let scheduled = chain.blocks.pop().unwrap();
    let executed = parent.repeat_block(&scheduled, SwitchRules::InForce);
    assert_ne!(executed.state.get_link(), scheduled.link);
    chain
        .blocks
        .push(executed.to_finalized(scheduled.certificate));
    chain.ledger.state = executed.state;
    chain.append_random_blocks(3 * WINDOW as usize, 1);
    chain.replay_blocks(ReplayMode::Outcomes).unwrap();
}

#[test]
fn a_replay_finds_a_certified_second_payment_and_a_false_duplicate() {
    let mut chain = Chain::new(4);
    let [paid, other] = [1, 2].map(|id| chain.sign_payment(0, id, 1, chain.get_time_ms() + 9_000));
    chain.append_block(std::slice::from_ref(&paid), 0);
    let mut forged = chain.clone();
    let entry = forged.ledger.index.remove(&paid.as_ref().get_key());
    forged.append_block(&[paid], 0);
    assert_eq!(forged.blocks[1].outcomes, [Outcome::Applied]);
    assert_error(
        forged.replay_blocks(ReplayMode::Outcomes),
        "slot 2: the id 00000000-0000-0000-0000-000000000001 of member 0 is used again after slot 1",
    );
    (chain.ledger.index).insert(other.as_ref().get_key(), entry.unwrap());
    chain.append_block(&[other], 0);
    assert_error(
        chain.replay_blocks(ReplayMode::Outcomes),
        "slot 2: the transfer at index 0 has the outcome Conflict, but the replay yields Applied",
    );
}

#[test]
fn a_replay_finds_a_certified_payment_over_the_cap() {
    let mut chain = Chain::new(4);
    chain.append_block(&[chain.sign_payment(0, 1, 13, chain.get_time_ms())], 0);
    let refused = chain.blocks.pop().unwrap();
    assert_eq!(refused.outcomes, [Outcome::LimitExceeded]);
    let decide_outcomes = |(), _: &_| Decisions {
        outcomes: vec![Outcome::Applied],
        extensions: Vec::new(),
    };
    let state = ChainState::from_genesis(&chain.keys.genesis);
    let executed = state.apply_block(&refused.block, None, |_| anyhow::Ok(()), decide_outcomes);
    (chain.blocks).push(executed.unwrap().to_finalized(refused.certificate));
    assert_error(
        chain.replay_blocks(ReplayMode::Outcomes),
        "has the outcome Applied, but the replay yields LimitExceeded",
    );
}

#[test]
fn a_replay_checks_the_signatures_of_the_last_block_unless_they_are_skipped() {
    let mut chain = Chain::new(4);
    chain.append_random_blocks(3, 1);
    let body = (chain.sign_payment(0, 1, 1, chain.get_time_ms()).as_ref()).to_body();
    chain.append_block(&[body.with_signature(Signature([1; 64])).unwrap()], 0);
    assert_error(
        chain.replay_blocks(ReplayMode::OutcomesAndSignatures),
        "slot 4: a transfer has an invalid signature",
    );
    chain.replay_blocks(ReplayMode::Outcomes).unwrap();
}

#[test]
fn an_archive_yields_exactly_the_proved_blocks_of_a_range() {
    let (mut chain, directory) = (Chain::new(3), TempDir::new().unwrap());
    chain.append_random_blocks(100, 2);
    let reconcile_archive = |range| {
        let source = chain.open_archive(|_| Ok(()));
        reconcile_offline(&chain.keys.genesis, source, range, &directory)
    };
    let get_time = |slot: u64| TimeMs(chain.blocks[slot as usize].block.get_header().timestamp_ms);
    let result = reconcile_archive(Range::default()).unwrap();
    assert_eq!(result.coverage.slots, Some((Slot(1), Slot(100 - WINDOW))));
    for first in 1..55 {
        let (slots, times) = (
            Slot(first)..=Slot(first + 20),
            get_time(first)..get_time(first + 20),
        );
        let by_slots = Range {
            from_slot: Some(*slots.start()),
            to_slot: Some(*slots.end()),
            ..Range::default()
        };
        let expected = chain.compute_gross_totals(|header| slots.contains(&header.slot));
        assert_gross_totals(&reconcile_archive(by_slots).unwrap(), expected);
        let by_times = Range {
            from_time: Some(times.start),
            to_time: Some(times.end),
            ..Range::default()
        };
        let expected =
            chain.compute_gross_totals(|header| times.contains(&TimeMs(header.timestamp_ms)));
        assert_gross_totals(&reconcile_archive(by_times).unwrap(), expected);
    }
    let unproved_slot = Some(Slot(101 - WINDOW));
    for (from_slot, to_slot, to_time) in [
        (unproved_slot, None, None),
        (None, unproved_slot, None),
        (None, None, Some(get_time(99))),
    ] {
        let range = Range {
            from_slot,
            to_slot,
            to_time,
            ..Range::default()
        };
        assert_error(reconcile_archive(range), "its proved slots are 1 to 92");
    }
}

#[test]
fn an_archive_with_false_outcomes_yields_no_totals() {
    let (mut chain, directory) = (Chain::new(3), TempDir::new().unwrap());
    chain.append_random_blocks(20, 2);
    // An operator executes the certified blocks again, and forgets every id.
    let mut ledger = MemoryLedger::new(&chain.keys.genesis);
    let honest_blocks = chain.blocks.clone();
    for stored in &mut chain.blocks {
        let (block, certificate) = (stored.block.clone(), stored.certificate.clone());
        *stored = ledger.append_block(CertifiedBlock { block, certificate });
        ledger.index.clear();
    }
    let pairs = honest_blocks.iter().zip(&chain.blocks);
    let range = Range {
        to_slot: (pairs.filter(|(honest, forged)| honest != forged))
            .map(|(honest, _)| honest.link.slot)
            .next(),
        ..Range::default()
    };
    let source = chain.open_archive(|_| Ok(()));
    assert_error(
        reconcile_offline(&chain.keys.genesis, source, range, &directory),
        "do not yield the proved chain hash",
    );
}

#[test]
fn an_interrupted_run_on_an_archive_resumes_unless_the_chain_differs() {
    let (mut chain, mut fork, directory) = (Chain::new(3), Chain::new(3), TempDir::new().unwrap());
    chain.append_random_blocks(100, 3);
    fork.append_random_blocks(100, 4);
    let reconcile_archive =
        |source| reconcile_offline(&chain.keys.genesis, source, Range::default(), &directory);
    let interrupt_run = || {
        let source = chain.open_archive(|slot| {
            std::thread::sleep(PAUSE * u32::from(slot == Slot(40)));
            ensure!(slot < Slot(60), "the cold store is down");
            Ok(())
        });
        assert_error(reconcile_archive(source), "the cold store is down");
        assert_eq!(count_checkpoints(&directory), 1);
    };
    let expected = format_result(&reconcile_archive(chain.open_archive(|_| Ok(()))).unwrap());
    interrupt_run();
    static LOWEST_SLOT: AtomicU64 = AtomicU64::new(u64::MAX);
    let source = chain.open_archive(|slot| {
        LOWEST_SLOT.fetch_min(slot.0, Ordering::Relaxed);
        Ok(())
    });
    assert_eq!(format_result(&reconcile_archive(source).unwrap()), expected);
    assert!(LOWEST_SLOT.load(Ordering::Relaxed) > 1);
    assert_eq!(count_checkpoints(&directory), 0);

    interrupt_run();
    let result = reconcile_archive(fork.open_archive(|_| Ok(())));
    assert_error(result, "had read another chain");
    assert_eq!(count_checkpoints(&directory), 0);

    interrupt_run();
    for entry in std::fs::read_dir(directory.path().join("reconcile")).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[100] ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
    let result = reconcile_archive(chain.open_archive(|_| Ok(())));
    assert_eq!(format_result(&result.unwrap()), expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_on_validators_resumes_after_an_interruption() {
    for member in [None, Some(MemberId(0))] {
        let ((mock, mut network), directory) = (start_network().await, TempDir::new().unwrap());
        network.state_directory = directory.path().into();
        finalize_rows(&mock, &["A,0,1,5,EUR,"]).await;
        // With `follow`, the run reads at the pace of the chain.
        let interval_ms = mock.keys.genesis.get_parameters().slot_interval_ms;
        let range = Range {
            from_slot: Some(Slot(1)),
            to_slot: Some(mock.get_finalized_slot() + 4_000 / interval_ms),
            follow: true,
            ..Range::default()
        };
        let run_command = async || match member {
            Some(member) => reconcile_member(&network, member, range, None).await,
            None => reconcile_range(&network, range, None).await,
        };
        let wait_for_checkpoint = async {
            while count_checkpoints(&directory) == 0 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            _ = run_command() => panic!("the run saved no checkpoint"),
            () = wait_for_checkpoint => {}
        }
        finalize_rows(&mock, &["B,0,1,7,EUR,"]).await;
        let resumed = run_command().await.unwrap();
        assert_gross_totals(&resumed, (2, 12));
        assert_eq!(count_checkpoints(&directory), 0);
        let uninterrupted = run_command().await.unwrap();
        assert_eq!(format_result(&resumed), format_result(&uninterrupted));
    }
}

#[tokio::test]
async fn an_export_yields_the_totals_of_the_validators_or_an_error() {
    let ((mock, network), directory) = (start_network().await, TempDir::new().unwrap());
    mock.wait_for_block(Slot(3)).await;
    let first = finalize_rows(&mock, &["A,0,1,500,EUR,", "A,0,1,6,EUR,"]).await;
    let last_slot = finalize_rows(&mock, &["B,1,2,7,JPY,"]).await.link.slot;
    let build_range = |from_slot: u64, to_slot: Slot| Range {
        from_slot: Some(Slot(from_slot)),
        to_slot: Some(to_slot),
        ..Range::default()
    };
    let (whole, mut bytes) = (build_range(2, last_slot), Vec::new());
    (export_blocks(
        &network,
        whole,
        ExportFormat::JsonLines,
        &mut bytes,
        pending::<()>(),
    )
    .await)
        .unwrap();
    let export = String::from_utf8(bytes).unwrap();
    let reconcile_text = |genesis: &Genesis, text: &str, range| {
        let file = NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let source = ChainSource::from_export(open_saved_file(&file));
        reconcile_offline(genesis, source, range, &directory)
    };
    let (genesis, part) = (&mock.keys.genesis, build_range(3, first.link.slot));
    for (range, online_range) in [(Range::default(), whole), (part, part)] {
        let expected = reconcile_range(&network, online_range, None).await.unwrap();
        let result = reconcile_text(genesis, &export, range).unwrap();
        assert_eq!(format_result(&result), format_result(&expected));
    }
    let from_first_payment = Range {
        from_time: Some(TimeMs(genesis.get_parameters().genesis_time_ms)),
        ..Range::default()
    };
    for (range, expected) in [
        (
            build_range(1, last_slot),
            "earlier ones can be in the range",
        ),
        (from_first_payment, "earlier ones can be in the range"),
        (build_range(2, last_slot.next()), "later ones can be"),
    ] {
        assert_error(reconcile_text(genesis, &export, range), expected);
    }
    let trailer_offset = export.find("{\"export_version").unwrap();
    for (text, expected) in [
        (&export[..trailer_offset], "truncated"),
        (&export[..trailer_offset - 9], "truncated"),
        (&export[..trailer_offset + 30], "truncated"),
        (&export.replace("\"500\"", "\"501\""), "batches_root"),
    ] {
        assert_error(reconcile_text(genesis, text, part), expected);
    }
    assert_error(
        reconcile_text(&Chain::new(4).keys.genesis, &export, part),
        "does not belong to network_id",
    );
}

/// Returns the positions of all members at the tip of `chain`.
fn build_positions(chain: &Chain) -> CyclePositions {
    let slot_proof = chain.keys.prove_slot(chain.blocks.last().unwrap());
    let proof = api::AllAccountsProof::new(&chain.ledger.state, slot_proof).unwrap();
    let line = serde_json::json!({"positions_version": 1, "cycle": 1, "proof": {"all": proof}});
    serde_json::from_str(&line.to_string()).unwrap()
}

/// Returns a chain in which member 0 pays `amount_minor`, and cycle 1 closes after slot 2.
fn close_first_cycle(amount_minor: u64) -> Chain {
    let mut chain = Chain::new(4);
    chain.append_block(
        &[chain.sign_payment(0, 1, amount_minor, chain.get_time_ms())],
        0,
    );
    let record = AgentRecord {
        number: 1,
        expires_at_ms: chain.get_time_ms() + 1_000,
        action: AgentAction::CloseCycle { cycle: 1 },
    };
    let message = record.build_message(&chain.keys.genesis.get_network_id());
    let signature = SecretKey::from_seed([7; 32]).sign(&message);
    let batch = governance::GovernanceRecord::Settlement { record, signature }.to_batch();
    chain.append_batches(vec![batch], 0);
    chain
}

/// KB866.
#[test]
fn positions_are_compared_with_blocks_and_with_positions_of_another_slot() {
    let ([mut chain, abandoned], path) = ([5, 6].map(close_first_cycle), "first".as_ref());
    let [earlier, void] = [&chain, &abandoned].map(build_positions);
    chain.append_block(&[chain.sign_payment(0, 2, 1, chain.get_time_ms())], 0);
    let later = build_positions(&chain);
    let compare_files = |files: &[&CyclePositions], sources| {
        let mut comparison = FileComparison::default();
        (files.iter()).try_for_each(|positions| comparison.add_positions(path, positions))?;
        let verifier = create_verifier(&chain.keys.genesis);
        audit_chains_with_files(&verifier, sources, None, &mut comparison)?;
        anyhow::Ok(comparison.list_uncompared_files().len())
    };
    let open_archive = || vec![chain.open_archive(|_| Ok(()))];
    assert_eq!(
        compare_files(&[&earlier, &later], open_archive()).unwrap(),
        0
    );
    assert_eq!(compare_files(&[&earlier, &later], vec![]).unwrap(), 2);
    for (result, expected) in [
        (
            compare_files(&[&void], open_archive()),
            "slot 2: data has chain hash",
        ),
        (
            compare_files(&[&void, &later], vec![]),
            "cycle 1: first and first have different",
        ),
    ] {
        assert_error(result.map_err(|error| error.to_string()), expected);
    }
}

/// KB868.
#[test]
fn positions_name_the_counted_currencies_also_while_caps_are_enforced() {
    let description = build_positions(&close_first_cycle(5))
        .describe_coverage()
        .unwrap();
    assert!(
        description.contains("only payments in [EUR] are counted"),
        "{description}"
    );
}
