//! The largest message of each kind fits the limit of its configuration.

use delmora_core::message::{
    BatchOffer, Certificate, Envelope, Item, Lock, MAX_BATCH_BYTES, MAX_BLOCK_BATCHES, Proposal,
    Route, Statement, SyncContent, SyncPayload, SyncReply, SyncRequest, TimeoutCertificate,
    VoteKind,
};
use delmora_core::{History, Message, build_sync_reply};
use delmora_execution::MemoryLedger;
use delmora_types::api::BlockStreamItem;
use delmora_types::dealer::deal_network;
use delmora_types::size_limits::{
    MAX_FRAME_BYTES, MAX_JSON_LINE_BYTES, MessageLimits, get_max_finalized_block_bytes,
};
use delmora_types::*;

const GENESIS_TIME_MS: u64 = 1_800_000_000_000;

fn create_genesis(max_block_bytes: usize, validator_count: usize, member_count: usize) -> Genesis {
    let parameters = Parameters {
        max_block_bytes,
        ..Parameters::new(GENESIS_TIME_MS)
    };
    let locate_validator = |index| ("r".repeat(255), format!("{index:0>250}:7000"));
    let locations = Vec::from_iter((0..validator_count).map(locate_validator));
    deal_network(1, parameters, &locations, member_count)
        .unwrap()
        .genesis
        // Its repeats extend entries. In version 4, only those of earlier slots can.
        .with_protocol_version(3)
        .unwrap()
}

/// The most validators, with the highest indexes.
fn build_largest_signature_set() -> SignatureSet {
    let indexes = (0..=u16::MAX).rev().take(Configuration::MAX_VALIDATORS);
    (indexes.map(|index| (ValidatorIndex(index), Signature([0; 64])))).collect()
}

fn get_message_bytes(message: &Message) -> usize {
    borsh::object_length(message).unwrap()
}

/// A chain whose second block is full of the smallest bundled bodies, each of which extends an entry.
struct RepeatChain {
    ledger: MemoryLedger,
    tip: FinalizedBlock,
}

impl RepeatChain {
    fn new(genesis: &Genesis) -> Self {
        Self::with_block_bytes(genesis, genesis.get_parameters().max_block_bytes)
    }

    /// Execution does not check a block's size, so `block_bytes` may exceed the limit of version 3.
    fn with_block_bytes(genesis: &Genesis, block_bytes: usize) -> Self {
        let parameters = genesis.get_parameters();
        let mut ledger = MemoryLedger::new(genesis);
        let mut append_block = |timestamp_ms: u64| {
            let build_bundle = |bundle_index: usize| {
                let build_body = |index| TransferBody {
                    id: ((bundle_index * UnsignedBundle::MAX_TRANSFERS + index) as u128)
                        .to_be_bytes(),
                    currency: "EUR".to_owned(),
                    // Each has its own retention, which is the worst case of a key list.
                    expires_at_ms: timestamp_ms + parameters.get_deduplication_window_ms()
                        - index as u64,
                    ..TransferBody::default()
                };
                let bodies = Vec::from_iter((0..UnsignedBundle::MAX_TRANSFERS).map(build_body));
                UnsignedBundle::new(&bodies)
                    .unwrap()
                    .with_signature(Signature([0; 64]))
            };
            let bundle_bytes = Batch::from_transfers(&build_bundle(0))
                .unwrap()
                .get_byte_size();
            let bundles = Vec::from_iter(
                (0..(block_bytes - Header::BYTE_SIZE) / bundle_bytes).map(build_bundle),
            );
            let batches = bundles
                .chunks(2)
                .map(|pair| Batch::from_transfers(&pair.concat()).unwrap());
            let batches = Vec::from_iter(batches);
            let (slot, anchor) = (
                ledger.state.get_link().slot.next(),
                genesis.get_network_id(),
            );
            let digests = batches.iter().map(Batch::get_digest).collect();
            let manifest = Manifest::new(slot, ValidatorIndex(0), timestamp_ms, anchor, digests);
            let block = Block::new(manifest.unwrap(), batches).unwrap();
            let certificate = CommitCertificate {
                slot,
                view: View(0),
                block_hash: block.get_block_hash(),
                signatures: build_largest_signature_set(),
            };
            ledger.append_block(CertifiedBlock { block, certificate })
        };
        append_block(GENESIS_TIME_MS);
        let tip = append_block(GENESIS_TIME_MS + 250);
        assert_eq!(
            tip.execution.as_ref().unwrap().extensions.len(),
            tip.block.get_transfer_count()
        );
        Self { ledger, tip }
    }
}

impl History for RepeatChain {
    fn read_saved_state(&self, _: Slot) -> Option<std::sync::Arc<ChainState>> {
        None
    }

    fn read_block(&self, _: Slot) -> Option<FinalizedBlock> {
        Some(self.tip.clone())
    }

    fn read_commitment(&self, _: Slot) -> Option<(Hash, SlotCommitment)> {
        Some((self.tip.block.get_block_hash(), self.tip.get_commitment()?))
    }

    fn read_chain_hash(&self, _: Slot) -> Option<Hash> {
        Some(self.tip.link.chain_hash)
    }

    fn read_permanent_records(
        &self,
        _: u64,
    ) -> Option<Vec<std::sync::Arc<delmora_types::PermanentRecord>>> {
        None
    }

    fn get_state(&self) -> std::sync::Arc<ChainState> {
        self.ledger.state.clone().into()
    }
}

#[test]
fn every_sync_reply_for_a_block_of_extensions_fits() {
    for (max_block_bytes, validator_count, member_count) in [(256, 100, 5_000), (2_000_000, 4, 1)] {
        let genesis = create_genesis(max_block_bytes, validator_count, member_count);
        let chain = RepeatChain::new(&genesis);
        for content in [
            SyncContent::CertifiedBlocks,
            SyncContent::FinalizedBlocks,
            SyncContent::KeyLists { live_from_ms: 0 },
            SyncContent::State,
        ] {
            let (last, slot_count) = (
                Slot(SyncRequest::MAX_SLOT_COUNT),
                SyncRequest::MAX_SLOT_COUNT,
            );
            let request = SyncRequest {
                id: 0,
                content,
                last,
                slot_count,
            };
            let reply: SyncReply = build_sync_reply(&request, &chain, genesis.get_parameters());
            assert!(reply.payload != SyncPayload::Unavailable, "{content:?}");
            let byte_count = get_message_bytes(&Message::SyncReply(reply));
            assert!(
                byte_count <= MessageLimits::from_configuration(&genesis).max_sync_bytes,
                "{content:?} has {byte_count} bytes"
            );
        }
    }
}

#[test]
fn largest_block_of_any_configuration_fits_a_json_line() {
    const SCALE: usize = 16;
    let chain = RepeatChain::new(&create_genesis(Parameters::MAX_BLOCK_BYTES / SCALE, 4, 1));
    let line_bytes = serde_json::to_vec(&chain.tip).unwrap().len();
    assert!(SCALE * line_bytes <= MAX_JSON_LINE_BYTES, "{line_bytes}");
}

#[test]
fn largest_block_of_any_configuration_fits_a_frame() {
    let chain =
        RepeatChain::with_block_bytes(&create_genesis(256, 4, 1), Parameters::MAX_BLOCK_BYTES);
    let frame_bytes = BlockStreamItem::Block(chain.tip).encode().len();
    let max_bytes = get_max_finalized_block_bytes(Parameters::MAX_BLOCK_BYTES);
    // The lower bound shows that this block is the worst case.
    assert!(
        (max_bytes * 98 / 100..=MAX_FRAME_BYTES).contains(&frame_bytes),
        "{frame_bytes}"
    );
}

#[test]
fn largest_live_messages_fit_the_smallest_configuration() {
    let digests =
        Vec::from_iter((0..MAX_BLOCK_BATCHES).map(|index| Hash::compute(&[&index.to_be_bytes()])));
    let (slot, view, validator, signature) =
        (Slot(1), View(1_000), ValidatorIndex(0), Signature([0; 64]));
    let certificate = Certificate {
        statement: Statement {
            slot,
            view,
            kind: VoteKind::Prepare(validator),
            block_hash: digests[0],
        },
        signatures: build_largest_signature_set(),
    };
    let proposal = Proposal {
        manifest: Manifest::new(slot, validator, 0, digests[0], digests.clone()).unwrap(),
        justification: Some(TimeoutCertificate {
            slot,
            view,
            groups: vec![(Some(view), build_largest_signature_set())],
            lock: Some(Lock {
                certificate,
                coin: Some(Coin([0; 48])),
            }),
            coins: vec![Coin([0; 48]); view.0 as usize],
        }),
        signature,
    };
    let offer = BatchOffer {
        route: Route::Relay,
        is_closing: false,
        envelope: Envelope {
            origin: validator,
            target: slot,
            is_bulk: false,
            signature,
        },
        batch: Batch::from_record(&[0; MAX_BATCH_BYTES]),
    };
    let claim = AbsenceClaim {
        key: TransferKey {
            debtor_member: MemberId(0),
            id: [0; 16],
        },
        expires_at_ms: 0,
    };
    let max_bytes = MessageLimits::from_configuration(&create_genesis(256, 1, 1)).max_live_bytes;
    for message in [
        Message::Proposal(proposal.into()),
        Message::BatchOffer(offer),
        Message::Request {
            slot,
            items: digests.into_iter().map(Item::Batch).collect(),
        },
        Message::AttestationRequest(Assertion::Absences(vec![claim; AbsenceClaim::MAX_COUNT])),
    ] {
        let payload = borsh::to_vec(&message).unwrap();
        assert!(message.get_lane().decode_message(&payload).is_ok());
        assert!(
            get_message_bytes(&message) <= max_bytes,
            "{}",
            <&str>::from(&message)
        );
    }
}

/// The bounds assume one outcome and one index update for each smallest body of a block.
#[test]
fn an_import_has_smaller_results_than_the_smallest_bodies_of_its_size() {
    let key = TransferKey {
        debtor_member: MemberId(0),
        id: make_dated_id(GENESIS_TIME_MS, ""),
    };
    let import = ImportedId {
        id: [0; 16],
        slot: Slot(1),
        fingerprint: [0; 16],
    };
    let min_body_bytes = Transfer::MIN_BYTE_SIZE - size_of::<Signature>();
    for count in 1..=Marker::MAX_IMPORT_COUNT {
        let body = Marker::Import(vec![import; count]).to_body(key, 0);
        let marker = body.with_signature(Signature([0; 64])).unwrap();
        let update_count = marker.as_ref().iter_index_keys().count();
        assert_eq!(update_count, count + 1);
        assert!(update_count * min_body_bytes <= marker.as_ref().get_body().len());
    }
}
