//! Transfers with arbitrary signatures, and a chain that executes them.

use delmora_execution::MemoryLedger;
use delmora_mempool::Run;
use delmora_types::dealer::{DealtNetwork, deal_network};
use delmora_types::{
    Batch, Block, CertifiedBlock, CommitCertificate, FinalizedBlock, Manifest, MemberId,
    Parameters, Signature, Transfer, TransferBody, UnsignedBundle, ValidatorIndex, View,
};

pub const GENESIS_TIME_MS: u64 = 1_000_000;
pub const SIGNATURE: Signature = Signature([1; 64]);

pub fn build_body(member: u32, id: u8) -> TransferBody {
    TransferBody {
        debtor_member: MemberId(member),
        id: [id; 16],
        amount_minor: 1,
        currency: "EUR".into(),
        expires_at_ms: GENESIS_TIME_MS + 60_000,
        ..TransferBody::default()
    }
}

pub fn sign_alone(bodies: impl IntoIterator<Item = TransferBody>) -> Vec<Transfer> {
    let sign_body = |body: TransferBody| body.with_signature(SIGNATURE).unwrap();
    bodies.into_iter().map(sign_body).collect()
}

pub fn sign_bundle(bodies: impl IntoIterator<Item = TransferBody>) -> Vec<Transfer> {
    let bundle = UnsignedBundle::new(&Vec::from_iter(bodies)).unwrap();
    bundle.with_signature(SIGNATURE)
}

pub fn to_run(transfers: &[Transfer]) -> Run {
    let [run] = Run::from_transfers(transfers).try_into().unwrap();
    run
}

pub struct Chain {
    pub network: DealtNetwork,
    pub ledger: MemoryLedger,
}

impl Chain {
    pub fn new() -> Self {
        Self::with_parameters(Parameters::new(GENESIS_TIME_MS))
    }

    pub fn with_parameters(parameters: Parameters) -> Self {
        let network = deal_network(1, parameters, &[("region", "127.0.0.1:0"); 4], 4).unwrap();
        let ledger = MemoryLedger::new(&network.genesis);
        Self { network, ledger }
    }

    /// Executes a block with one batch for each of `batches`.
    pub fn append_block(&mut self, batches: &[&[Transfer]]) -> FinalizedBlock {
        let batches = Vec::from_iter(
            batches
                .iter()
                .map(|items| Batch::from_transfers(items).unwrap()),
        );
        self.append_batches(batches)
    }

    pub fn append_batches(&mut self, batches: Vec<Batch>) -> FinalizedBlock {
        let state = &self.ledger.state;
        let (slot, anchor) = (
            state.get_link().slot.next(),
            state.get_links()[0].chain_hash,
        );
        let digests = batches.iter().map(Batch::get_digest).collect();
        let timestamp_ms = state.get_next_start_ms();
        let manifest =
            Manifest::new(slot, ValidatorIndex(0), timestamp_ms, anchor, digests).unwrap();
        let certificate = CommitCertificate {
            slot,
            view: View(0),
            block_hash: manifest.get_block_hash(),
            signatures: (self.network).sign_message(b"execution verifies no signature", 3),
        };
        let block = Block::new(manifest, batches).unwrap();
        (self.ledger).append_block(CertifiedBlock { block, certificate })
    }
}
