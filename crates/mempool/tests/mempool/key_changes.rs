//! Pending transfers while their member rotates its key and retires the old one.

use std::collections::BTreeSet;

use delmora_mempool::{
    Backlog, CopyIndex, Decision, PendingLimits, PendingTable, RestoredTransfers, Run, SealRequest,
};
use delmora_types::governance::{Change, GovernanceRecord, Operation, build_retirement_message};
use delmora_types::{
    GenesisVerifier, MemberId, Parameters, SecretKey, Slot, Transfer, TransferBody, TransferKey,
    ValidatorIndex, Verifier,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::support::{Chain, GENESIS_TIME_MS, build_body};

const WINDOW: u64 = 2;
const ID_COUNT: u8 = 24;

/// One validator, whose batches no block takes.
struct Origin {
    chain: Chain,
    table: PendingTable<()>,
    backlog: Backlog,
    logged_runs: Vec<Run>,
}

impl Origin {
    fn new() -> Self {
        let chain = Chain::with_parameters(Parameters {
            window: WINDOW,
            ..Parameters::new(GENESIS_TIME_MS)
        });
        Self {
            table: PendingTable::new(PendingLimits::default(), &chain.ledger.state),
            backlog: Backlog::new(chain.ledger.state.get_configuration(), usize::MAX),
            logged_runs: Vec::new(),
            chain,
        }
    }

    fn submit_transfers(&mut self, transfers: &[Transfer]) {
        let tip = &self.chain.ledger.state;
        for run in Run::from_transfers(transfers) {
            let (mut placements, unverified) = self.table.screen_run(&run, run.select_all());
            let (inserted_placements, inserted) =
                self.table.insert_run(&run, unverified, tip, 0, |_| ());
            placements.extend(inserted_placements);
            assert!(
                (placements.iter())
                    .all(|placement| matches!(placement.decision, Decision::Pending { .. }))
            );
            let run = inserted.and_then(|pending| self.table.extract_unresolved(&pending));
            let push_run = |run| {
                self.backlog
                    .push_run(run, tip.get_configuration(), 0, Slot(0))
            };
            self.logged_runs.extend(run.and_then(push_run));
        }
    }

    /// Renewals log the runs in any order.
    fn restart_from_log(&mut self, random: &mut SmallRng) {
        let (tip, mut restored) = (&self.chain.ledger.state, RestoredTransfers::default());
        while !self.logged_runs.is_empty() {
            let run =
                (self.logged_runs).swap_remove(random.random_range(0..self.logged_runs.len()));
            restored.add_run(tip, &run, run.select_all());
        }
        self.table = PendingTable::new(PendingLimits::default(), tip);
        self.backlog = Backlog::new(tip.get_configuration(), usize::MAX);
        for run in restored.into_runs() {
            (self.table).restore_run(&run, run.select_all(), tip, GENESIS_TIME_MS, 0, ());
            (self.logged_runs).extend(self.backlog.push_run(
                run,
                tip.get_configuration(),
                0,
                Slot(0),
            ));
        }
    }

    /// Finalizes blocks until `record` is in force.
    fn apply_record(&mut self, record: &GovernanceRecord) {
        let number = self.chain.ledger.state.get_configuration().get_number();
        for batches in [vec![record.to_batch()], Vec::new(), Vec::new()] {
            let finalized = self.chain.append_batches(batches);
            (self.table).resolve_block(&finalized, &self.chain.ledger.state, 0, 0, drop);
        }
        let configuration = self.chain.ledger.state.get_configuration();
        assert_eq!(configuration.get_number(), number + 1);
        self.backlog.apply_configuration(configuration, true);
    }

    /// Returns the first byte of each queued id, in the order of the batches. Every signature must be valid.
    fn seal_ids(&mut self) -> Vec<u8> {
        let configuration = self.chain.ledger.state.get_configuration();
        let request = SealRequest {
            own_index: ValidatorIndex(0),
            target: Slot(1),
            configuration,
            is_bulk: false,
            full_bytes: usize::MAX,
            max_bytes: usize::MAX,
            clock_ms: GENESIS_TIME_MS,
            min_deadline_ms: GENESIS_TIME_MS,
            late_ms: 0,
            separates_copies: false,
            is_reachable: &|_| true,
        };
        let mut ids = Vec::new();
        while self.backlog.get_queued_bytes() > 0 {
            for (batch, _) in (self
                .backlog
                .seal_batches(&request, &mut CopyIndex::default()))
            .batches
            {
                let transfers = Vec::from_iter(batch.iter());
                assert!(GenesisVerifier::new(configuration).verify_batch(&[], &transfers));
                ids.extend(transfers.iter().map(|transfer| transfer.get_id()[0]));
            }
        }
        ids
    }
}

/// Returns a bundle or single transfers, and the index in `keys` of each signer.
fn sign_request(
    random: &mut SmallRng,
    chain: &Chain,
    keys: &[SecretKey],
) -> Vec<(Transfer, usize)> {
    let network_id = chain.network.genesis.get_network_id();
    let count = random.random_range(1..5);
    let bodies =
        Vec::from_iter((0..count).map(|_| build_body(0, random.random_range(0..ID_COUNT))));
    if random.random() {
        let index = random.random_range(0..keys.len());
        let transfers = TransferBody::sign_all(&bodies, &network_id, &keys[index]).unwrap();
        return Vec::from_iter(transfers.into_iter().map(|transfer| (transfer, index)));
    }
    Vec::from_iter(bodies.iter().map(|body| {
        let index = random.random_range(0..keys.len());
        (body.sign(&network_id, &keys[index]).unwrap(), index)
    }))
}

/// KB671 and KB673.
#[test]
fn a_retirement_keeps_exactly_the_bodies_that_were_submitted_with_the_new_key() {
    for seed in 0..200 {
        let (mut random, mut origin) = (SmallRng::seed_from_u64(seed), Origin::new());
        let (network, member) = (&origin.chain.network, MemberId(0));
        let network_id = network.genesis.get_network_id();
        let keys = [
            network.member_keys[0].secret_key.clone(),
            SecretKey::from_seed([100; 32]),
        ];
        let rotation = Operation::RotateMemberKey {
            id: member,
            public_key: keys[1].get_public_key(),
        };
        let change = Change::new(&network.genesis, 1, vec![rotation], u64::MAX);
        let approvals = network.sign_message(&change.build_approval_message(&network_id), 3);
        let signature = keys[1].sign(&build_retirement_message(&network_id, member));
        let records = [
            GovernanceRecord::Change { change, approvals },
            GovernanceRecord::KeyRetirement { member, signature },
        ];
        let mut expected = BTreeSet::new();
        for (record, key_count) in records.iter().zip(1..) {
            for _ in 0..8 {
                let request = sign_request(&mut random, &origin.chain, &keys[..key_count]);
                let new = request.iter().filter(|(_, key_index)| *key_index == 1);
                expected.extend(new.map(|(transfer, _)| transfer.as_ref().get_id()[0]));
                origin.submit_transfers(&Vec::from_iter(
                    request.into_iter().map(|(transfer, _)| transfer),
                ));
                if random.random_ratio(1, 10) {
                    origin.restart_from_log(&mut random);
                }
            }
            origin.apply_record(record);
        }
        let is_pending = |id: &u8| {
            origin
                .table
                .find_key(TransferKey {
                    debtor_member: member,
                    id: [*id; 16],
                })
                .is_some()
        };
        let pending = BTreeSet::from_iter((0..ID_COUNT).filter(is_pending));
        assert_eq!(pending, expected, "seed {seed}");
        assert_eq!(
            BTreeSet::from_iter(origin.seal_ids()),
            expected,
            "seed {seed}"
        );
    }
}

/// KB697.
#[test]
fn a_batch_has_the_transfers_of_each_key_together() {
    let mut origin = Origin::new();
    let network = &origin.chain.network;
    let network_id = network.genesis.get_network_id();
    let keys = [
        network.member_keys[0].secret_key.clone(),
        SecretKey::from_seed([100; 32]),
    ];
    let rotation = Operation::RotateMemberKey {
        id: MemberId(0),
        public_key: keys[1].get_public_key(),
    };
    let change = Change::new(&network.genesis, 1, vec![rotation], u64::MAX);
    let approvals = network.sign_message(&change.build_approval_message(&network_id), 3);
    origin.apply_record(&GovernanceRecord::Change { change, approvals });
    for ids in [0..5, 5..6, 6..7, 7..10] {
        let sign_body = |id| build_body(0, id).sign(&network_id, &keys[usize::from(id % 2)]);
        origin.submit_transfers(&Vec::from_iter(ids.map(|id| sign_body(id).unwrap())));
    }
    assert_eq!(origin.seal_ids(), [0, 2, 4, 6, 8, 1, 3, 5, 7, 9]);
}

/// KB480. A second verification would find these signatures invalid.
#[test]
fn a_retirement_verifies_no_signature_again() {
    let mut origin = Origin::new();
    let (network, member) = (&origin.chain.network, MemberId(0));
    let (network_id, new_key) = (
        network.genesis.get_network_id(),
        SecretKey::from_seed([100; 32]),
    );
    let rotation = Operation::RotateMemberKey {
        id: member,
        public_key: new_key.get_public_key(),
    };
    let change = Change::new(&network.genesis, 1, vec![rotation], u64::MAX);
    let approvals = network.sign_message(&change.build_approval_message(&network_id), 3);
    origin.apply_record(&GovernanceRecord::Change { change, approvals });
    origin.submit_transfers(&crate::support::sign_alone([
        build_body(0, 1),
        build_body(0, 2),
    ]));
    let queued_bytes = origin.backlog.get_queued_bytes();
    let signature = new_key.sign(&build_retirement_message(&network_id, member));
    origin.apply_record(&GovernanceRecord::KeyRetirement { member, signature });
    assert!(queued_bytes > 0 && origin.backlog.get_queued_bytes() == queued_bytes);
}
