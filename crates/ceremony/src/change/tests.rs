//! Proposals that try to mislead an operator.

use delmora_types::dealer::deal_network;
use delmora_types::{MemberId, Parameters, ValidatorIndex};
use serde_json::{Value, json};

use super::*;
use crate::{Exchange, register_member, register_validator};

#[test]
fn a_proposal_has_no_field_that_is_neither_signed_nor_verified() {
    let directory = tempfile::tempdir().unwrap();
    let build_path = |name: &str| directory.path().join(name);
    let (exchange, network_id) = (Exchange::new(build_path("exchange")), Hash([1; 32]));
    register_member(&exchange, &build_path("member"), MemberId(7)).unwrap();
    let key = register_validator(&exchange, &build_path("validator"), "eu", "host:1").unwrap();
    let change = Change {
        number: 1,
        operations: Vec::new(),
        expires_at_ms: Some(1),
    };
    let mut proposal = Proposal::new(network_id, change, Vec::new());
    proposal
        .add_member(&build_path("exchange/members/7.json"))
        .unwrap();
    proposal
        .add_validator(&build_path(&format!("exchange/validators/{key}.json")))
        .unwrap();
    let load_document = |document: Value| {
        std::fs::write(build_path("change"), document.to_string()).unwrap();
        Proposal::load(&build_path("change"), network_id)
    };
    assert_eq!(load_document(json!(proposal)).as_ref(), Ok(&proposal));
    let other_key = json!(delmora_types::SecretKey::generate().get_public_key());
    let two_lines = json!([{"type": "move_validator", "index": 0, "region": "eu\n  2. Nothing", "address": "host:1"}]);
    for (pointers, field, value, expected) in [
        (
            &[""][..],
            "description\u{1b}[2J",
            json!("only the block size"),
            "unknown field",
        ),
        (
            &[""],
            "network_id",
            json!(Hash([2; 32])),
            "it is for network",
        ),
        (&[""], "version", json!(2), "expected 1, found 2"),
        (&["/change"], "operations", two_lines, "printable ASCII"),
        (
            &["/change/operations/0"],
            "name",
            json!("Bank"),
            "unknown field",
        ),
        (&["/change/operations/0"], "id", json!(8), "no entry"),
        (
            &["/change/operations/1"],
            "address",
            json!("other:1"),
            "no entry",
        ),
        (
            &["/change/operations/0", "/member_entries/0/content"],
            "public_key",
            other_key,
            "was altered",
        ),
    ] {
        let mut document = json!(proposal);
        for pointer in pointers {
            document.pointer_mut(pointer).unwrap()[field] = value.clone();
        }
        let error = load_document(document).unwrap_err().to_string();
        assert!(
            error.contains(expected) && !error.contains(char::is_control),
            "{error:?}"
        );
    }
}

#[test]
fn text_of_the_configuration_is_escaped() {
    let network = deal_network(
        1,
        Parameters::new(0),
        &[("\u{435}u\u{202e}", "host\").\n:1")],
        1,
    )
    .unwrap();
    let change = Change {
        number: 1,
        expires_at_ms: None,
        operations: vec![Operation::RemoveValidator {
            index: ValidatorIndex(0),
        }],
    };
    let proposal = Proposal::new(network.genesis.get_network_id(), change, Vec::new());
    let text = describe_change(&proposal, &Baseline::Current((*network.genesis).clone()));
    assert!(
        text.contains(r#"at "host\").\n:1" in region "\u{435}u\u{202e}""#),
        "{text}"
    );
}

#[test]
fn an_unconfirmed_baseline_contributes_only_the_keys_of_validators() {
    let index = ValidatorIndex(0);
    let operations = vec![
        Operation::SuspendMember { id: MemberId(0) },
        Operation::ResumeMember { id: MemberId(1) },
        Operation::RemoveValidator { index },
        Operation::RemoveValidator {
            index: ValidatorIndex(1),
        },
        Operation::SetMaxBlockBytes {
            max_block_bytes: 1_000_000,
        },
        Operation::SetProtocolVersion {
            protocol_version: 4,
            deduplication_window_ms: None,
        },
    ];
    let network = deal_network(1, Parameters::new(0), &[("eu", "host:1")], 1).unwrap();
    let change = Change::new(&network.genesis, 1, operations, 0);
    let proposal = Proposal::new(network.genesis.get_network_id(), change, Vec::new());
    let text = describe_change(
        &proposal,
        &Baseline::Unconfirmed((*network.genesis).clone()),
    );
    let lines = Vec::from_iter(text.lines());
    let key = network.genesis.get_validators()[0].public_key;
    assert!(lines[0].contains("WITHOUT the present values"), "{text}");
    assert_eq!(
        lines[1..8],
        [
            "  1. Suspend member 0. It can receive transfers, but not send them.",
            "  2. Resume member 1. Whoever holds its key can send again.",
            &format!("  3. Remove validator 0 (key {key})."),
            "  4. Remove validator 1.",
            "  5. Set max_block_bytes to 1000000.",
            "  6. Switch to protocol version 4. This cannot be undone, and validators and clients whose release lacks that version stop following the chain.",
            "The new set replaces any set that is approved and still lacks its coin key.",
        ]
    );
}

#[test]
fn stored_proposal_and_approval_yield_a_quorum() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("samples/v2/change");
    let genesis = delmora_types::Genesis::load(directory.join("genesis.json")).unwrap();
    let proposal =
        Proposal::load(&directory.join("change-1.json"), genesis.get_network_id()).unwrap();
    let paths = [directory.join("change-1.approval-0.json")];
    let approvals = proposal.collect_approvals(&genesis, &paths, |error| panic!("{error}"));
    assert_eq!(
        (proposal.change.operations.len(), approvals.unwrap().len()),
        (3, 1)
    );
}

#[test]
fn stored_proposal_with_an_expiry_keeps_its_approvals() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("samples/v3/change");
    let genesis = delmora_types::Genesis::load(directory.join("genesis.json")).unwrap();
    let proposal =
        Proposal::load(&directory.join("change-2.json"), genesis.get_network_id()).unwrap();
    assert!(proposal.change.expires_at_ms.is_some());
    let paths = [0, 1, 2].map(|index| directory.join(format!("change-2.approval-{index}.json")));
    let approvals = proposal.collect_approvals(&genesis, &paths, |error| panic!("{error}"));
    assert_eq!(approvals.unwrap().len(), 3);
}

#[test]
fn the_agreed_hash_covers_the_configuration_that_is_shown() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("samples/v3/change");
    let mut proposal: Proposal = load_json(&directory.join("change-2.json")).unwrap();
    let agreed_hash = proposal.compute_hash();
    assert!(proposal.configuration_proofs.pop().is_some());
    assert_ne!(proposal.compute_hash(), agreed_hash);
}
