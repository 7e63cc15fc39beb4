//! The deduplication window, the replicated state and the answers that clients derive.

mod common;

use Outcome::{Applied, Conflict, Duplicate, Early, Expired};
use common::*;
use delmora_execution::MemoryLedger;
use delmora_types::api::{TransferResult, TransferStatus, Verdict};
use delmora_types::*;
use proptest::collection::vec;
use proptest::prelude::*;

const PROTOCOL_VERSION: u32 = 3;

const WINDOW_MS: u64 = Parameters::DEFAULT_DEDUPLICATION_WINDOW_MS;
const START_MS: u64 = GENESIS_TIME_MS;

fn sign_payment(id: u128, amount_minor: u64, expires_at_ms: u64) -> Transfer {
    sign_body(&TransferBody {
        amount_minor,
        expires_at_ms,
        ..build_body(id)
    })
}

fn build_uuid_v7(time_ms: u64) -> u128 {
    uuid::Builder::from_unix_timestamp_millis(time_ms, &[0; 10])
        .into_uuid()
        .as_u128()
}

fn append_transfer(ledger: &mut Ledger, timestamp_ms: u64, transfer: &Transfer) -> FinalizedBlock {
    ledger.append_block(timestamp_ms, &[vec![transfer.clone()]])
}

/// Appends empty blocks until the next slot starts at exactly `start_ms`.
fn advance_start(ledger: &mut Ledger, start_ms: u64) {
    while ledger.0.state.get_next_start_ms() < start_ms {
        ledger.append_block(start_ms, &[]);
    }
    assert_eq!(ledger.0.state.get_next_start_ms(), start_ms);
}

#[test]
fn transfer_is_valid_for_one_window_through_its_deadline() {
    let deadline_ms = START_MS + 2 * WINDOW_MS;
    let uuid_v7 = build_uuid_v7(deadline_ms - WINDOW_MS / 8 * 7);
    for transfer in [sign_payment(1, 1, deadline_ms), sign_payment(uuid_v7, 1, 0)] {
        for (timestamp_ms, expected) in [
            (deadline_ms - WINDOW_MS - 1, Early),
            (deadline_ms - WINDOW_MS, Applied),
            (deadline_ms, Applied),
            (deadline_ms + 1, Expired),
        ] {
            let finalized = append_transfer(&mut Ledger::from_genesis(), timestamp_ms, &transfer);
            assert_eq!(finalized.outcomes, [expected]);
        }
    }
    let undated = append_transfer(
        &mut Ledger::from_genesis(),
        START_MS,
        &sign_payment(1, 1, 0),
    );
    assert_eq!(undated.outcomes, [Expired]);
}

#[test]
fn key_takes_effect_once_within_its_retention() {
    assert_eq!(
        build_example_block().outcomes,
        [Applied, Applied, Duplicate, Conflict, Expired, Applied]
    );
    let mut ledger = Ledger::from_genesis();
    let original = sign_payment(1, 1, START_MS + WINDOW_MS);
    append_transfer(&mut ledger, START_MS, &original);
    let resigned = original
        .as_ref()
        .to_body()
        .with_signature(Signature([1; 64]))
        .unwrap();
    let other_member = sign_body(&TransferBody {
        debtor_member: MemberId(1),
        ..original.as_ref().to_body()
    });
    let extending = sign_payment(1, 2, START_MS + 2 * WINDOW_MS);
    let batch = vec![
        original,
        resigned,
        sign_payment(1, 1, START_MS + WINDOW_MS + 1),
        extending.clone(),
        other_member,
    ];
    advance_start(&mut ledger, START_MS + WINDOW_MS);
    let finalized = ledger.append_block(START_MS + WINDOW_MS, &[batch]);
    assert_eq!(
        finalized.outcomes,
        [Duplicate, Duplicate, Duplicate, Conflict, Applied]
    );
    assert_eq!(finalized.verify(&NETWORK.genesis, &*VERIFIER), Ok(()));
    assert_eq!(
        serde_json::from_value::<FinalizedBlock>(serde_json::json!(finalized)).unwrap(),
        finalized
    );
    let mut truncated = finalized;
    truncated.execution.as_mut().unwrap().extensions.pop();
    assert_error_contains(truncated.verify(&NETWORK.genesis, &*VERIFIER), "index_hash");

    let end_ms = START_MS + 2 * WINDOW_MS;
    advance_start(&mut ledger, end_ms);
    assert_eq!(
        append_transfer(&mut ledger, end_ms, &extending).outcomes,
        [Conflict]
    );
    let batch = vec![extending, sign_payment(1, 3, end_ms + 250)];
    assert_eq!(
        ledger.append_block(end_ms + 250, &[batch]).outcomes,
        [Expired, Applied]
    );
}

#[test]
fn entry_of_a_future_uuid_covers_its_implicit_deadline() {
    let mut ledger = Ledger::from_genesis();
    let id = build_uuid_v7(START_MS + WINDOW_MS);
    append_transfer(&mut ledger, START_MS, &sign_payment(id, 1, START_MS));
    let deadline_ms = START_MS + WINDOW_MS / 8 * 15;
    advance_start(&mut ledger, deadline_ms);
    assert_eq!(
        append_transfer(&mut ledger, deadline_ms, &sign_payment(id, 1, 0)).outcomes,
        [Duplicate]
    );
}

#[test]
fn absence_certificate_proves_only_its_claim() {
    let transfers = [1, 2, 3].map(|id| sign_payment(id, 1, START_MS));
    let claims: Vec<_> = transfers
        .iter()
        .map(|transfer| transfer.as_ref().into())
        .collect();
    let signatures = NETWORK.attest_assertion(&Assertion::Absences(claims.clone()));
    let result = TransferResult {
        absence: AbsenceCertificate::build_all(&claims, &signatures).pop(),
        ..TransferResult::new(claims[2].key, TransferStatus::Expired)
    };
    let response = api::SubmitResponse {
        results: vec![result.clone(); 2],
    };
    assert_eq!(
        api::SubmitResponse::decode(&response.encode()),
        Ok(response)
    );
    assert_eq!(
        verify_result(&result, &transfers[2]),
        Ok(Some(Verdict::Expired { is_final: false }))
    );
    for other in [&transfers[1], &sign_payment(3, 1, START_MS + 1)] {
        assert_error_contains(verify_result(&result, other), "does not verify");
    }
}

fn verify_result(result: &TransferResult, submitted: &Transfer) -> Result<Option<Verdict>> {
    let verifier: (&Configuration, &dyn Verifier) = (&NETWORK.genesis, &*VERIFIER);
    result.verify(submitted.as_ref(), &verifier)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// A validator that combines any genuine receipts of one key cannot make a client believe
    /// something that the chain contradicts, earlier or later.
    #[test]
    fn no_combination_of_receipts_yields_a_false_verdict(steps in vec((0..3u64, 1..3u64, 0..4u64), 1..7)) {
        let (mut ledger, mut now_ms, mut history) = (Ledger::from_genesis(), START_MS, Vec::new());
        for (elapsed, amount_minor, lifetime) in steps {
            if elapsed > 0 {
                now_ms += elapsed * WINDOW_MS * 2 / 3;
                advance_start(&mut ledger, now_ms);
            }
            let transfer = sign_payment(1, amount_minor, now_ms + lifetime * WINDOW_MS / 2);
            let timestamp_ms = ledger.0.state.get_next_start_ms();
            let finalized = append_transfer(&mut ledger, timestamp_ms, &transfer);
            history.push((transfer, finalized.outcomes[0], build_receipt(&finalized, 0)));
        }
        let applied: Vec<_> = history.iter().filter(|step| step.1 == Applied).collect();
        for (submitted, outcome, own_receipt) in &history {
            let own_slots: Vec<_> = (applied.iter().filter(|step| step.0 == *submitted))
                .map(|step| step.2.header.slot)
                .collect();
            prop_assert!(own_slots.len() <= 1);
            for (transfer, _, receipt) in &applied {
                let result = TransferResult {
                    receipt: Some(receipt.clone()),
                    transfer: Some(transfer.clone()),
                    repeat_receipt: outcome.is_repeat().then(|| own_receipt.clone().into()),
                    ..TransferResult::new(transfer.as_ref().get_key(), TransferStatus::Finalized)
                };
                match verify_result(&result, submitted).unwrap() {
                    Some(Verdict::Finalized) => {
                        // I3: another attempt of this payment, unless it precedes this attempt's date.
                        let date_ms = submitted.as_ref().get_expires_at_ms() - WINDOW_MS * 7 / 8;
                        prop_assert!(transfer.as_ref().is_same_payment(submitted.as_ref()));
                        prop_assert!(transfer == submitted || receipt.header.timestamp_ms >= date_ms);
                    }
                    Some(Verdict::Duplicate) => {
                        prop_assert!(transfer.as_ref().is_same_payment(submitted.as_ref()));
                        prop_assert!(own_slots.is_empty());
                    }
                    Some(Verdict::Skipped) => prop_assert!(outcome.is_repeat()),
                    Some(verdict) => prop_assert!(verdict == Verdict::Conflict && own_slots.is_empty()),
                    None => prop_assert!(transfer != submitted),
                }
            }
        }
    }

    #[test]
    fn state_follows_from_its_snapshot_and_from_a_replay(
        member_count in 1..12u32,
        blocks in vec(vec((0..12u32, 0..12u32, 0..9u128), 0..6), 1..8),
    ) {
        let parameters = Parameters { window: 3, ..Parameters::new(START_MS) };
        let locations = [("region", "host:1")];
        let network = dealer::deal_network(1, parameters, &locations, member_count as usize);
        let genesis = network.unwrap().genesis;
        let (mut ledger, mut expected_count) = (Ledger(MemoryLedger::new(&genesis)), 0);
        for (index, transfers) in (1..).zip(blocks) {
            let build_transfer = |(debtor, creditor, id)| {
                let debtor_member = MemberId(debtor % member_count);
                let creditor_member = MemberId(creditor % member_count);
                let body = TransferBody { debtor_member, creditor_member, ..build_body(id) };
                body.with_signature(Signature([0; 64])).unwrap()
            };
            let transfers: Vec<_> = transfers.into_iter().map(build_transfer).collect();
            let batches: Vec<_> = transfers.chunks(6).map(<[_]>::to_vec).collect();
            let parent = ledger.0.state.clone();
            let finalized = ledger.append_block(parent.get_next_start_ms(), &batches);
            let (header, commitment) = (finalized.block.get_header(), finalized.get_commitment().unwrap());
            prop_assert_eq!(commitment.summary.next_start_ms, START_MS + index * 250);
            prop_assert_eq!(&parent.replay_block(&finalized).unwrap().state, &ledger.0.state);
            let restored = ChainState::from_snapshot(&genesis, ledger.0.state.to_snapshot()).unwrap();
            prop_assert_eq!(&restored, &ledger.0.state);
            prop_assert_eq!(restored.check_commitment(header, &commitment), Ok(()));
            prop_assert!(parent.check_commitment(header, &commitment).is_err());

            let member = MemberId(0);
            let is_listed = |(transfer, outcome): &(TransferRef<'_>, Outcome)| {
                *outcome == Applied
                    && [transfer.get_debtor_member(), transfer.get_creditor_member()].contains(&member)
            };
            expected_count += finalized.iter_outcomes().filter(is_listed).count() as u64;
            let (head, path) = restored.get_statements().build_proof(member).unwrap();
            prop_assert_eq!(head.count, expected_count);
            prop_assert_eq!(head.compute_root(member, &path), commitment.summary.statements_root);
        }
    }
}
