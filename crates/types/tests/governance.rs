//! Configuration changes, the key generation over the chain, and the proofs that clients follow.

mod common;

use std::sync::Arc;

use common::*;
use delmora_types::api::EvidenceVerifier;
use delmora_types::dealer::DealtNetwork;
use delmora_types::governance::*;
use delmora_types::*;

const WINDOW: u64 = 3;

struct Chain {
    network: DealtNetwork,
    network_id: Hash,
    /// By validator index, including validators that are not added yet.
    keys: Vec<SecretKey>,
    ledger: MemoryLedger,
    history: ConfigurationHistory,
}

impl Chain {
    fn new(validator_count: usize, deduplication_window_ms: Option<u64>) -> Self {
        let parameters = Parameters {
            window: WINDOW,
            deduplication_window_ms,
            ..Parameters::new(GENESIS_TIME_MS)
        };
        let network = dealer::deal_network(
            1,
            parameters,
            &vec![("region", "host:1"); validator_count],
            2,
        )
        .unwrap();
        let initial_keys = network
            .validator_keys
            .iter()
            .map(|keys| keys.get_secret_key().clone());
        Self {
            keys: initial_keys
                .chain((0..10).map(|index| SecretKey::from_seed([index; 32])))
                .collect(),
            network_id: network.genesis.get_network_id(),
            ledger: MemoryLedger::new(&network.genesis),
            history: ConfigurationHistory::new(&network.genesis),
            network,
        }
    }

    fn get_governance(&self) -> &Governance {
        self.ledger.state.get_governance()
    }

    fn sign_by_quorum(&self, configuration: &Configuration, message: &[u8]) -> SignatureSet {
        let signers = configuration.get_validators()[..configuration.get_quorum()].iter();
        signers
            .map(|signer| {
                (
                    signer.index,
                    self.keys[signer.index.to_usize()].sign(message),
                )
            })
            .collect()
    }

    fn approve_change(&self, operations: Vec<Operation>) -> GovernanceRecord {
        let change = Change {
            number: self.get_governance().get_change_count() + 1,
            operations,
        };
        let approvals = self.sign_by_quorum(
            self.get_governance().get_latest(),
            &change.build_approval_message(&self.network_id),
        );
        GovernanceRecord::Change { change, approvals }
    }

    /// Also checks the block's encodings, the snapshot and any configuration proof.
    fn append_block(&mut self, batches: Vec<Batch>) -> FinalizedBlock {
        let parent = self.ledger.state.clone();
        let (slot, view) = (parent.get_link().slot.next(), View(0));
        let digests = batches.iter().map(Batch::get_digest).collect();
        let manifest = Manifest::new(
            slot,
            ValidatorIndex(0),
            parent.get_next_start_ms(),
            parent.get_links()[0].chain_hash,
            digests,
        );
        let block = Block::new(manifest.unwrap(), batches).unwrap();
        let (header, block_hash) = (*block.get_header(), block.get_block_hash());
        let signatures = self.sign_by_quorum(
            parent.get_configuration(),
            &build_commit_message(&self.network_id, slot, view, &block_hash),
        );
        let certificate = CommitCertificate {
            slot,
            view,
            block_hash,
            signatures,
        };
        if let Some(mut proof) = parent.get_governance().build_proof(&header, &certificate) {
            let valid = serde_json::from_value(serde_json::json!(proof)).unwrap();
            proof.amendment.first_slot = proof.amendment.first_slot.next();
            assert_error_contains(self.history.append_proof(&proof), "amendment");
            self.history.append_proof(&valid).unwrap();
            assert!(self.history.append_proof(&valid).is_err());
        }
        let finalized = self
            .ledger
            .append_block(CertifiedBlock { block, certificate });
        assert_eq!(
            self.history.get_latest(),
            &self.get_governance().get_configurations()[0]
        );
        assert_eq!(
            FinalizedBlock::decode(&finalized.encode()).unwrap(),
            finalized
        );
        assert_eq!(
            serde_json::from_value::<FinalizedBlock>(serde_json::json!(finalized)).unwrap(),
            finalized
        );
        assert_eq!(
            parent.replay_block(&finalized).unwrap().state,
            self.ledger.state
        );
        let snapshot = borsh::from_slice(&borsh::to_vec(&self.ledger.state.to_snapshot()).unwrap());
        let restored = ChainState::from_snapshot(&self.network.genesis, snapshot.unwrap()).unwrap();
        assert_eq!(restored, self.ledger.state);
        if let Some(commitment) = finalized.get_commitment() {
            restored.check_commitment(&header, &commitment).unwrap();
        }
        finalized
    }

    fn append_window(&mut self) {
        (0..WINDOW).for_each(|_| drop(self.append_block(Vec::new())));
    }

    #[track_caller]
    fn assert_skipped(&mut self, record: &GovernanceRecord, expected: &str) {
        let (before, slot) = (
            self.get_governance().clone(),
            self.ledger.state.get_link().slot.next(),
        );
        assert_error_contains(before.check_record(slot, record.clone()), expected);
        self.append_block(vec![record.to_batch(), Batch::from_record(b"malformed")]);
        assert_eq!(self.get_governance().get_latest(), before.get_latest());
        assert_eq!(
            self.get_governance().get_change_count(),
            before.get_change_count()
        );
    }

    fn is_valid_next(&self, transfer: &Transfer) -> bool {
        GenesisVerifier::new(self.ledger.state.get_configuration())
            .verify_batch(&[], &[transfer.as_ref()])
    }

    /// Approves a set of `count` validators that shares none with the genesis.
    fn replace_validators(&mut self, count: usize) {
        let retiring = self.network.genesis.get_validators();
        let removals = retiring.iter().map(|validator| Operation::RemoveValidator {
            index: validator.index,
        });
        let additions =
            self.keys[retiring.len()..][..count]
                .iter()
                .map(|key| Operation::AddValidator {
                    public_key: key.get_public_key(),
                    region: "region".into(),
                    address: "host:2".into(),
                });
        let record = self.approve_change(removals.chain(additions).collect());
        self.append_block(vec![record.to_batch()]);
    }

    /// Appends one block with each participant's due actions, as `alter_action` changes or drops them.
    fn append_actions(&mut self, alter_action: impl Fn(u16, &mut ValidatorAction) -> bool) {
        let change = self.get_governance().get_validator_change().unwrap();
        let mut batches = Vec::new();
        for &Participant { index, .. } in change.get_participants() {
            let key = &self.keys[index.to_usize()];
            let mut actions = change.list_due_actions(&self.network_id, key);
            actions.retain_mut(|action| alter_action(index.0, action));
            batches.extend(
                actions
                    .into_iter()
                    .map(|action| action.sign(&self.network_id, index, key).to_batch()),
            );
        }
        self.append_block(batches);
    }
}

#[test]
fn a_member_key_is_replaced_one_window_after_its_change() {
    let mut chain = Chain::new(4, Some(100_000));
    let (old_key, new_key) = (
        chain.network.member_keys[0].secret_key.clone(),
        chain.keys[9].clone(),
    );
    let body = TransferBody {
        creditor_member: MemberId(7),
        ..build_body(1)
    };
    let old = build_body(1).sign(&chain.network_id, &old_key).unwrap();
    let new = body.sign(&chain.network_id, &new_key).unwrap();
    let record = chain.approve_change(vec![
        Operation::SetMemberKey {
            id: MemberId(0),
            public_key: new_key.get_public_key(),
        },
        Operation::AddMember {
            id: MemberId(7),
            public_key: chain.keys[8].get_public_key(),
        },
    ]);
    chain.append_block(vec![record.to_batch()]);
    for _ in 0..WINDOW {
        assert!(chain.is_valid_next(&old) && !chain.is_valid_next(&new));
        chain.assert_skipped(&record, "number: expected 2");
    }
    assert!(!chain.is_valid_next(&old) && chain.is_valid_next(&new));
    chain.append_block(vec![Batch::from_transfers(&[new]).unwrap()]);
    assert_eq!(
        chain
            .ledger
            .state
            .get_statements()
            .build_proof(MemberId(7))
            .unwrap()
            .0
            .count,
        1
    );
}

#[test]
fn a_change_needs_a_quorum_and_is_executed_whole() {
    let mut chain = Chain::new(4, Some(100_000));
    let suspension = Operation::SuspendMember { id: MemberId(0) };
    let GovernanceRecord::Change { change, approvals } =
        chain.approve_change(vec![suspension.clone()])
    else {
        unreachable!()
    };
    let altered = Change {
        operations: vec![Operation::SuspendMember { id: MemberId(1) }],
        ..change
    };
    chain.assert_skipped(
        &GovernanceRecord::Change {
            change: altered,
            approvals: approvals.clone(),
        },
        "does not verify",
    );
    let approvals = approvals
        .iter()
        .skip(1)
        .map(|(signer, signature)| (signer, *signature))
        .collect();
    chain.assert_skipped(
        &GovernanceRecord::Change { change, approvals },
        "at least 3",
    );
    for (operation, expected) in [
        (
            Operation::ResumeMember { id: MemberId(5) },
            "member 5 does not exist",
        ),
        (
            Operation::AddMember {
                id: MemberId(5),
                public_key: chain.keys[0].get_public_key(),
            },
            "already in use",
        ),
        (
            Operation::RemoveValidator {
                index: ValidatorIndex(4),
            },
            "validator 4 does not exist",
        ),
        (
            Operation::SetMaxBlockBytes {
                max_block_bytes: 1_000,
            },
            "max_block_bytes",
        ),
        (
            Operation::SetProtocolVersion {
                protocol_version: 4,
                deduplication_window_ms: Some(50_000),
            },
            "never changes",
        ),
    ] {
        chain.assert_skipped(
            &chain.approve_change(vec![suspension.clone(), operation]),
            expected,
        );
    }
}

#[test]
fn own_suspensions_and_moves_cannot_be_forged_or_replayed() {
    let mut chain = Chain::new(4, Some(100_000));
    let key = chain.network.member_keys[0].clone();
    let suspension = GovernanceRecord::sign_suspension(&chain.network_id, &key, 0);
    let forged = GovernanceRecord::sign_suspension(
        &chain.network_id,
        &MemberKey {
            id: MemberId(1),
            ..key
        },
        0,
    );
    chain.assert_skipped(&forged, "does not verify");
    let action = ValidatorAction::SetAddress {
        address: "host:9".into(),
        last_slot: Slot(99),
    };
    chain.assert_skipped(
        &action
            .clone()
            .sign(&chain.network_id, ValidatorIndex(1), &chain.keys[2]),
        "does not verify",
    );
    let relocation = action.sign(&chain.network_id, ValidatorIndex(2), &chain.keys[2]);
    // An approval that was signed earlier stays valid.
    let resumption = chain.approve_change(vec![Operation::ResumeMember { id: MemberId(0) }]);
    chain.append_block(vec![suspension.to_batch(), relocation.to_batch()]);
    let latest = chain.get_governance().get_latest();
    assert!(latest.get_members()[0].is_suspended && latest.get_validators()[2].address == "host:9");
    chain.append_block(vec![resumption.to_batch()]);
    assert!(!chain.get_governance().get_latest().get_members()[0].is_suspended);
    chain.assert_skipped(&suspension, "change_count");
    chain.assert_skipped(&relocation, "cannot change it alone");
}

#[test]
fn version_1_switches_in_the_slot_of_its_change_and_keeps_its_ids() {
    let mut chain = Chain::new(4, None);
    let build_batch = |expires_at_ms| {
        let body = TransferBody {
            expires_at_ms,
            ..build_body(1)
        };
        Batch::from_transfers(&[body.with_signature(Signature([0; 64])).unwrap()]).unwrap()
    };
    assert_eq!(
        chain.append_block(vec![build_batch(0)]).outcomes,
        [Outcome::Applied]
    );
    chain.assert_skipped(
        &chain.approve_change(vec![Operation::SuspendMember { id: MemberId(0) }]),
        "version 1",
    );
    let upgrade = chain.approve_change(vec![Operation::SetProtocolVersion {
        protocol_version: 2,
        deduplication_window_ms: Some(1_000),
    }]);
    assert!(
        chain
            .append_block(vec![upgrade.to_batch()])
            .execution
            .is_some()
    );
    (0..4).for_each(|_| chain.append_window());
    assert_eq!(chain.history.get_latest().get_first_slot(), Slot(3));
    let resigned = build_batch(chain.ledger.state.get_next_start_ms());
    assert_eq!(
        chain.append_block(vec![build_batch(0), resigned]).outcomes,
        [Outcome::Expired, Outcome::Duplicate]
    );
}

#[test]
fn a_disjoint_set_gets_its_coin_while_f_participants_are_silent_or_lie() {
    let corrupt_dealing = |action: &mut ValidatorAction| {
        if let ValidatorAction::Deal { dealing, .. } = action {
            Arc::make_mut(dealing).ciphertexts.swap(3, 4);
        }
    };
    let behaviors: [&dyn Fn(&mut ValidatorAction) -> bool; 5] = [
        &|_| false,
        &|action| {
            corrupt_dealing(action);
            true
        },
        &|action| {
            corrupt_dealing(action);
            matches!(action, ValidatorAction::Deal { .. })
        },
        &|action| {
            corrupt_dealing(action);
            match action {
                ValidatorAction::Review { accused, .. } => {
                    *accused = (4..11).map(ValidatorIndex).collect()
                }
                ValidatorAction::Reveal { shares, .. } => shares[0].1 = shares[1].1.clone(),
                _ => {}
            }
            true
        },
        &|action| {
            if let ValidatorAction::Deal { dealing, .. } = action {
                Arc::make_mut(dealing).commitments[1] = CoinPublicKey([0; 96]);
            }
            true
        },
    ];
    for behavior in behaviors {
        let mut chain = Chain::new(4, Some(100_000));
        chain.replace_validators(7);
        for _ in 0..3 {
            if chain.get_governance().get_validator_change().is_some() {
                chain.append_actions(|index, action| index >= 6 || behavior(action));
            }
        }
        chain.append_window();
        let configuration = chain.ledger.state.get_configuration();
        assert_eq!(
            (
                configuration.get_number(),
                configuration.get_validator_count()
            ),
            (1, 7)
        );
        let sign_share = |index: u16| {
            let share = chain
                .get_governance()
                .recover_coin_share(configuration, &chain.keys[usize::from(index)]);
            (ValidatorIndex(index), share.unwrap().sign(b"view"))
        };
        let (shares, verifier): (Vec<_>, _) = (
            (6..11).map(sign_share).collect(),
            GenesisVerifier::new(configuration),
        );
        let coin = verifier.combine_coin(b"view", &shares[..3]).unwrap();
        assert_eq!(verifier.combine_coin(b"view", &shares[2..]), Ok(coin));
    }
}

#[test]
fn the_old_set_continues_until_a_quorum_of_the_new_one_has_reviewed() {
    let mut chain = Chain::new(4, Some(100_000));
    chain.replace_validators(4);
    (0..3).for_each(|_| chain.append_actions(|index, _| index < 6));
    assert_eq!(chain.get_governance().get_latest().get_number(), 0);
    chain.append_actions(|index, _| index < 7);
    let old_block = chain.append_block(Vec::new());
    chain.append_window();

    // The retired keys prove what happened in their time, and nothing after it.
    let (new_block, history) = (chain.append_block(Vec::new()), &chain.history);
    assert_eq!(
        history.verify_slot_proof(&chain.network.prove_slot(&old_block)),
        Ok(())
    );
    assert!(
        history
            .verify_slot_proof(&chain.network.prove_slot(&new_block))
            .is_err()
    );
    let attested = chain.network.prove_slot(&FinalizedBlock {
        execution: None,
        ..new_block.clone()
    });
    assert_error_contains(history.verify_slot_proof(&attested), "version 1");
    for (block, expected) in [(old_block, true), (new_block, false)] {
        let claim = AbsenceClaim {
            expires_at_ms: block.block.get_header().timestamp_ms,
            ..sign_transfer(1).as_ref().into()
        };
        let signatures = chain
            .network
            .attest_assertion(&Assertion::Absences(vec![claim]));
        let certificate = AbsenceCertificate {
            path: Vec::new(),
            signatures,
        };
        assert_eq!(
            history.verify_absence(&claim, &certificate).is_ok(),
            expected
        );
    }
}
