//! Writes a certified chain of 100 validators, as input for measurements of `delmora verify` and `reconcile`.

use std::error::Error;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;

use clap::Parser;
use delmora_persistence::BlockStore;
use delmora_storage::{DataDirectory, Ledger, LedgerOptions};
use delmora_types::dealer::{DealtNetwork, deal_network};
use delmora_types::settlement::{InitialCap, InitialSettlement};
use delmora_types::*;
use rand::Rng;
use rayon::prelude::*;

const VALIDATOR_COUNT: usize = 100;
const TRANSFERS_PER_BATCH: usize = 75;

/// Debtors have Zipf 1.2 shares, and a transfer has 200 bytes with its own signature.
#[derive(Parser)]
struct Arguments {
    /// Gets genesis.json, data/ and blocks.jsonl.
    directory: PathBuf,
    #[arg(long, default_value_t = 1000)]
    blocks: u64,
    #[arg(long, default_value_t = 3750)]
    transfers_per_block: usize,
    #[arg(long, default_value_t = 200)]
    members: usize,
    /// Version 3 has no caps, and release 0.4.0 reads its export.
    #[arg(long, default_value_t = 4)]
    protocol_version: u32,
    #[arg(long)]
    bundles: bool,
    /// How many transfers of each block repeat those of a random earlier block.
    #[arg(long, default_value_t = 0)]
    repeats_per_block: usize,
    /// Also writes the export.
    #[arg(long)]
    export: bool,
}

fn sign_batch(network: &DealtNetwork, shares: &[f64], bundles: bool) -> Vec<Transfer> {
    let (mut random, member_count) = (rand::rng(), shares.len());
    let build_body = |_| {
        let share = random.random_range(0.0..shares[member_count - 1]);
        TransferBody {
            debtor_member: MemberId(shares.partition_point(|sum| *sum < share) as u32),
            id: (random.random::<u128>() & !(0xf << 76) | 4 << 76).to_be_bytes(),
            creditor_member: MemberId(random.random_range(0..member_count as u32)),
            amount_minor: random.random_range(1..1_000_000),
            currency: "EUR".into(),
            expires_at_ms: network.genesis.get_parameters().genesis_time_ms + 86_400_000,
            remittance: "x".repeat(89),
            ..TransferBody::default()
        }
    };
    let mut bodies = Vec::from_iter((0..TRANSFERS_PER_BATCH).map(build_body));
    if bundles {
        let debtor = bodies[0].debtor_member;
        (bodies.iter_mut()).for_each(|body| body.debtor_member = debtor);
    }
    let groups = bodies.chunks(if bundles { TRANSFERS_PER_BATCH } else { 1 });
    let sign_group = |group: &[TransferBody]| {
        let key = &network.member_keys[group[0].debtor_member.0 as usize].secret_key;
        TransferBody::sign_all(group, &network.genesis.get_network_id(), key).unwrap()
    };
    groups.flat_map(sign_group).collect()
}

fn certify_block(
    network: &DealtNetwork,
    state: &ChainState,
    batches: Vec<Batch>,
) -> CertifiedBlock {
    let (slot, view, genesis) = (state.get_link().slot.next(), View(0), &network.genesis);
    let manifest = Manifest::new(
        slot,
        ValidatorIndex(0),
        state.get_next_start_ms(),
        state.get_links()[0].chain_hash,
        batches.iter().map(Batch::get_digest).collect(),
    );
    let block = Block::new(manifest.unwrap(), batches).unwrap();
    let block_hash = block.get_block_hash();
    let message = build_commit_message(&genesis.get_network_id(), slot, view, &block_hash);
    let certificate = CommitCertificate {
        slot,
        view,
        block_hash,
        signatures: network.sign_message(&message, genesis.get_quorum()),
    };
    CertifiedBlock { block, certificate }
}

fn deal_keys(arguments: &Arguments) -> Result<DealtNetwork> {
    let caps = vec![InitialCap {
        currency: "EUR".parse()?,
        cap_minor: 1 << 40,
    }];
    let settlement = InitialSettlement::new(SecretKey::generate().get_public_key(), caps);
    let parameters = Parameters {
        settlement: (arguments.protocol_version >= 4).then(|| settlement.into()),
        ..Parameters::new(1_700_000_000_000)
    };
    let validators =
        Vec::from_iter((1..=VALIDATOR_COUNT).map(|port| ("region", format!("host:{port}"))));
    deal_network(1, parameters, &validators, arguments.members)?
        .with_protocol_version(arguments.protocol_version)
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let (network, directory) = (deal_keys(&arguments)?, &arguments.directory);
    let (genesis, network_id) = (&network.genesis, network.genesis.get_network_id());
    std::fs::create_dir(directory)?;
    genesis.save(directory.join("genesis.json"))?;
    let public_key = genesis.get_validators()[0].public_key;
    let data = DataDirectory::open(&directory.join("data"), &network_id, &public_key)?;
    let mut ledger = Ledger::open(&data, genesis, LedgerOptions::default())?;
    let export = (arguments.export).then(|| File::create(directory.join("blocks.jsonl")));
    let mut export = export.transpose()?.map(BufWriter::new);
    let shares = Vec::from_iter((1..=arguments.members as u32).scan(0.0, |sum, rank| {
        *sum += f64::from(rank).powf(-1.2);
        Some(*sum)
    }));
    let mut earlier_batches = Vec::new();
    for _ in 0..arguments.blocks {
        let transfers: Vec<_> = (0..arguments.transfers_per_block / TRANSFERS_PER_BATCH)
            .into_par_iter()
            .map(|_| sign_batch(&network, &shares, arguments.bundles))
            .collect();
        let batches = transfers.par_iter().map(|part| Batch::from_transfers(part));
        let mut batches = batches.collect::<Result<Vec<_>>>()?;
        if arguments.repeats_per_block > 0 {
            earlier_batches.push(Batch::from_transfers(
                &transfers[0][..arguments.repeats_per_block],
            )?);
            let index = rand::random_range(0..earlier_batches.len());
            batches.push(earlier_batches[index].clone());
        }
        let finalized =
            ledger.append_block(certify_block(&network, &ledger.get_state(), batches))?;
        if let Some(writer) = &mut export {
            serde_json::to_writer(&mut *writer, &*finalized)?;
            writeln!(writer)?;
        }
    }
    ledger.sync_archive()?;
    if let Some(mut writer) = export {
        let ChainLink {
            slot, chain_hash, ..
        } = ledger.get_state().get_link();
        let message = build_checkpoint_message(&network_id, slot, &chain_hash);
        let proof = ChainProof::Checkpoint(Checkpoint {
            slot,
            chain_hash,
            signatures: network.sign_message(&message, genesis.get_quorum()),
        });
        let evidence = serde_json::json!({"steps": [], "proof": proof});
        writeln!(writer, r#"{{"export_version":2,"evidence":{evidence}}}"#)?;
        writer.flush()?;
    }
    Ok(())
}
