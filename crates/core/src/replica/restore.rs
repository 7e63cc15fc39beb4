//! Rebuilds a replica from the archive's tip and the WAL.

use std::collections::BTreeMap;
use std::sync::Arc;

use delmora_mempool::{RestoredTransfers, Run, Selection};
use delmora_types::governance::ConfigurationProof;
use delmora_types::{ChainState, CommitCertificate, Slot};

use super::Replica;
use crate::agreement::Instance;
use crate::chain::Chain;
use crate::checkpoints::Checkpoints;
use crate::context::Context;
use crate::data::{DataStore, Origin, Relay, Verification};
use crate::job::verify_proofs;
use crate::outbox::Outbox;
use crate::recovery::{
    PeerWatermarks, Rejoin, RestoredRejoin, Server, StateExchange, StatusSchedule, Synchronizer,
};
use crate::routing::Router;
use crate::{Mutation, Now, Record, Setup};

/// Takes the WAL's records one at a time and yields the [`Replica`]. The WAL of a first start holds
/// [`Record::FIRST_START`].
pub struct Restorer {
    replica: Replica,
    nonce: [u8; 32],
    rejoin: RestoredRejoin,
    submitted: RestoredTransfers,
}

impl Restorer {
    /// `state` and `last_certificate` are those of the archive's last slot.
    pub fn new(
        setup: Setup,
        state: &ChainState,
        last_certificate: Option<CommitCertificate>,
        now: Now,
    ) -> Self {
        let rejoin = RestoredRejoin {
            runtime_record: setup.runtime_record,
            ..RestoredRejoin::default()
        };
        let mut peer_watermarks = PeerWatermarks::default();
        last_certificate
            .iter()
            .for_each(|certificate| peer_watermarks.record_certificate(certificate));
        let chain = Chain::new(Arc::new(state.clone()));
        let (store, outbox) = (DataStore::new(&setup), Outbox::new(setup.index));
        let (nonce, trusted_configuration) = (setup.nonce, setup.trusted_configuration);
        let context = Context::new(setup, chain, now);
        let mut replica = Replica {
            proof_chain: Default::default(),
            key_generation: Default::default(),
            leader_reporter: Default::default(),
            trusted_configuration,
            verified_successors: Default::default(),
            applied_membership: None,
            is_stopped: false,
            instances: BTreeMap::new(),
            router: Router::default(),
            detector: Default::default(),
            health_reporter: Default::default(),
            origin: Origin::new(&context),
            relay: Relay::new(),
            verification: Verification::default(),
            server: Server::default(),
            sync: Synchronizer::new(&context, nonce),
            state_exchange: StateExchange::default(),
            status_schedule: StatusSchedule::new(&context),
            rejoin: Rejoin::new(&context, nonce, &rejoin),
            peer_watermarks,
            announced_signs_above: None,
            checkpoints: Checkpoints::default(),
            execution_votes: Default::default(),
            attestations: Default::default(),
            unconfirmed_submissions: Vec::new(),
            confirmation_deadline_ms: 0,
            last_sync_ms: now.monotonic_ms,
            context,
            store,
            outbox,
        };
        replica.apply_membership();
        Self {
            replica,
            nonce,
            rejoin,
            submitted: RestoredTransfers::default(),
        }
    }

    /// Takes the stored proofs, from that of configuration 1 (G6).
    pub fn restore_proofs(&mut self, mut proofs: Vec<ConfigurationProof>) {
        let replica = &mut self.replica;
        while !proofs.is_empty() {
            let result = verify_proofs(replica.context.membership.get_last_proved(), proofs);
            replica.add_proofs(result.proved);
            proofs = result.unverified;
        }
        replica.discard_contradicted_proofs();
        replica.apply_membership();
    }

    /// Takes the `undecided` transfers of the next run of a [`Record::Submitted`].
    pub fn restore_run(&mut self, run: &Run, undecided: Selection) {
        (self.submitted).add_run(&self.replica.context.chain.state, run, undecided);
    }

    /// Replays the next record, in WAL order.
    ///
    /// # Panics
    /// For a [`Record::Submitted`], which [`Self::restore_run`] takes.
    pub fn replay_record(&mut self, record: Record) {
        let Replica {
            context,
            store,
            outbox,
            peer_watermarks,
            instances,
            ..
        } = &mut self.replica;
        let slot = get_slot(&record);
        if slot.is_some_and(|slot| {
            slot <= context.chain.get_finalized() || store.blocks.get_certificate(slot).is_some()
        }) && !matches!(record, Record::Manifest(_))
        {
            return;
        }
        match record {
            Record::Submitted(_) => panic!("Record::Submitted requires restore_run"),
            // A restored batch has no target, so it serves restored blocks and is not proposed.
            Record::Batch(batch, retain_through)
                if retain_through > context.chain.get_finalized() =>
            {
                store.pool.insert_logged(&batch, None, retain_through);
            }
            Record::Manifest(manifest)
                if manifest.get_header().slot > context.chain.get_finalized() =>
            {
                store.restore_manifest(context, &manifest);
            }
            Record::Batch(..) | Record::Manifest(_) => {}
            Record::Commit(certificate) => {
                peer_watermarks.record_certificate(&certificate);
                self.replica.end_instance(certificate);
            }
            Record::Rejoin(state) => {
                self.rejoin.logged = Some(state);
                (self.rejoin.floor_override).take_if(|_| !state.is_override_in_effect());
            }
            Record::Override(record) => self.rejoin.floor_override = Some(record),
            Record::PeerWatermarks(watermarks) => {
                watermarks.into_iter().for_each(|(peer, watermark)| {
                    peer_watermarks.record_watermark(peer, watermark)
                });
            }
            record => {
                let slot = slot.expect("the remaining records belong to a slot");
                instances
                    .entry(slot)
                    .or_insert_with(|| Box::new(Instance::new(slot)))
                    .restore_record(context, store, outbox, record);
            }
        }
    }

    /// Returns the replica and the runs that it will seal again. `is_wal_damaged` is the WAL's
    /// verdict under R6.2.
    pub fn finish(self, is_wal_damaged: bool) -> (Replica, Vec<Run>) {
        let (mut replica, mut rejoin) = (self.replica, self.rejoin);
        let context = &mut replica.context;
        let finalized = context.chain.get_finalized();
        let certified = (finalized.0 + 1..)
            .map(Slot)
            .take_while(|slot| replica.store.blocks.get_certificate(*slot).is_some());
        let restored_through = certified.last().unwrap_or(finalized);
        if !context.config.is_mutated(Mutation::ReadyBeforeReplay) {
            rejoin.restored_through = restored_through;
        }
        rejoin.is_wal_damaged = is_wal_damaged;
        replica.rejoin = Rejoin::new(context, self.nonce, &rejoin);
        (replica.rejoin).detect_local_loss(context, &mut replica.outbox, &rejoin);
        let submitted = (replica.origin).restore_runs(context, self.submitted, restored_through);
        replica.store.pool.remove_expired(finalized);
        replica.open_slots(finalized.next());
        (replica, submitted)
    }
}

fn get_slot(record: &Record) -> Option<Slot> {
    match record {
        Record::Manifest(manifest) => Some(manifest.get_header().slot),
        Record::Proposal(proposal) => Some(proposal.get_slot()),
        Record::Vote(vote) => Some(vote.statement.slot),
        Record::Timeout(timeout) => Some(timeout.slot),
        Record::PrepareCertificate(certificate) => Some(certificate.statement.slot),
        Record::Entry(certificate) => Some(certificate.slot),
        Record::Decision(decision) => Some(decision.certificate.statement.slot),
        Record::Commit(certificate) => Some(certificate.slot),
        Record::Reservation { slot, .. } => Some(*slot),
        Record::Submitted(_)
        | Record::Batch(..)
        | Record::Rejoin(_)
        | Record::Override(_)
        | Record::PeerWatermarks(_) => None,
    }
}
