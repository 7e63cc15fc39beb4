//! Costs of signatures, hashing, receipts and the coin at the reference network's sizes.

use std::hint::black_box;
use std::time::Duration;

use criterion::{BenchmarkId, Criterion, Throughput, criterion_group, criterion_main};
use delmora_execution::MemoryLedger;
use delmora_types::dealer::{DealtNetwork, deal_network};
use delmora_types::ed25519::{Backend, SignedMessage};
use delmora_types::*;

const MEMBER_COUNT: usize = 200;

fn deal_reference_network() -> DealtNetwork {
    deal_network(
        1,
        Parameters::new(0),
        &[("region", "host:1"); 100],
        MEMBER_COUNT,
    )
    .unwrap()
}

/// Signs transfers with the members in turn. Sizes cycle through `size_count` values from 200 bytes.
fn sign_transfers(network: &DealtNetwork, count: usize, size_count: usize) -> Vec<Transfer> {
    let sign_transfer = |index: usize| {
        let member = &network.member_keys[index % MEMBER_COUNT];
        let body = TransferBody {
            debtor_member: member.id,
            id: (index as u128).to_be_bytes(),
            currency: "EUR".into(),
            debtor_account: "D".repeat(22),
            creditor_account: "C".repeat(22),
            remittance: "R".repeat(45 + index % size_count),
            ..TransferBody::default()
        };
        body.sign(&network.genesis.get_network_id(), &member.secret_key)
            .unwrap()
    };
    (0..count).map(sign_transfer).collect()
}

fn measure_backends(criterion: &mut Criterion) {
    let network = deal_reference_network();
    let transfers = sign_transfers(&network, 3750, 1);
    let network_id = network.genesis.get_network_id();
    let messages: Vec<_> = transfers
        .iter()
        .map(|transfer| transfer.as_ref().build_signed_message(&network_id))
        .collect();
    let members = network.genesis.get_members().iter().cycle();
    let items: Vec<_> = (transfers.iter().zip(&messages).zip(members))
        .map(|((transfer, message), member)| SignedMessage {
            public_key: &member.public_key,
            message,
            signature: transfer.as_ref().get_signature(),
        })
        .collect();
    let mut group = criterion.benchmark_group("backend");
    for size in [1, 2, 4, 6, 8, 16, 38, 67, 375, 1000, 3750] {
        group.throughput(Throughput::Elements(size as u64));
        for backend in [Backend::Commonware, Backend::Zebra] {
            group.bench_function(BenchmarkId::new(format!("{backend:?}"), size), |bencher| {
                bencher.iter(|| assert!(backend.verify_all(&items[..size])))
            });
        }
    }
}

fn measure_transfers(criterion: &mut Criterion) {
    let network = deal_reference_network();
    let verifier = GenesisVerifier::new(&network.genesis);
    let mut group = criterion.benchmark_group("transfers");
    for count in [38, 1000] {
        group.throughput(Throughput::Elements(count as u64));
        for (name, size_count) in [("decode_equal_sizes", 1), ("decode_mixed_sizes", 20)] {
            let batch =
                Batch::from_transfers(&sign_transfers(&network, count, size_count)).unwrap();
            group.bench_function(BenchmarkId::new(name, count), |bencher| {
                bencher.iter(|| Batch::decode(batch.as_bytes().clone()).unwrap())
            });
        }
        let transfers = sign_transfers(&network, count, 1);
        let views: Vec<_> = transfers.iter().map(Transfer::as_ref).collect();
        group.bench_function(BenchmarkId::new("verify", count), |bencher| {
            bencher.iter(|| assert!(verifier.verify_batch(&[], &views)))
        });
    }
}

/// Decoding and verification of one slot of the reference load. A size of 1 means single signatures.
fn measure_bundles(criterion: &mut Criterion) {
    let network = deal_reference_network();
    let (verifier, network_id) = (
        GenesisVerifier::new(&network.genesis),
        network.genesis.get_network_id(),
    );
    let transfers = sign_transfers(&network, 3750, 1);
    let mut group = criterion.benchmark_group("bundles");
    group.throughput(Throughput::Elements(transfers.len() as u64));
    for size in [1, 4, 16, 64, 128] {
        let bundles = transfers
            .chunks(size)
            .zip(network.member_keys.iter().cycle());
        let bundled = bundles.flat_map(|(transfers, member)| {
            let bodies = Vec::from_iter(transfers.iter().map(|transfer| TransferBody {
                debtor_member: member.id,
                ..transfer.as_ref().to_body()
            }));
            TransferBody::sign_all(&bodies, &network_id, &member.secret_key).unwrap()
        });
        let batch = Batch::from_transfers(&bundled.collect::<Vec<_>>()).unwrap();
        group.bench_function(BenchmarkId::new("decode", size), |bencher| {
            bencher.iter(|| Batch::decode(batch.as_bytes().clone()).unwrap())
        });
        group.bench_function(BenchmarkId::new("verify", size), |bencher| {
            bencher.iter(|| assert!(verifier.verify_batch(&[], &Vec::from_iter(batch.iter()))))
        });
    }
}

fn measure_certificates(criterion: &mut Criterion) {
    let network = deal_reference_network();
    let (genesis, keys) = (&network.genesis, &network.validator_keys);
    let verifier = GenesisVerifier::new(genesis);
    let transfers = sign_transfers(&network, 3750, 1);
    let batches: Vec<_> = transfers
        .chunks(38)
        .map(|chunk| Batch::from_transfers(chunk).unwrap())
        .collect();
    let digests = batches.iter().map(Batch::get_digest).collect();
    let manifest = Manifest::new(
        Slot(1),
        ValidatorIndex(0),
        0,
        genesis.get_network_id(),
        digests,
    );
    let block = Block::new(manifest.unwrap(), batches).unwrap();
    let (slot, view, block_hash) = (Slot(1), View(0), block.get_block_hash());
    let message = build_commit_message(&genesis.get_network_id(), slot, view, &block_hash);
    let signers = (0..).map(ValidatorIndex).zip(keys);
    let signatures = signers
        .clone()
        .take(67)
        .map(|(index, keys)| (index, keys.sign(&message)))
        .collect();
    let certificate = CommitCertificate {
        slot,
        view,
        block_hash,
        signatures,
    };
    let shares: Vec<_> = signers
        .take(34)
        .map(|(index, keys)| (index, keys.sign_coin_share(&message)))
        .collect();
    let coin = verifier.combine_coin(&message, &shares).unwrap();
    let finalized = MemoryLedger::new(genesis).append_block(CertifiedBlock {
        block,
        certificate: certificate.clone(),
    });
    let builder = ReceiptBuilder::new(&finalized);
    let receipt = builder
        .build_paths(0)
        .unwrap()
        .into_receipt(network.prove_slot(&finalized));

    let operations: [(&str, &dyn Fn()); 7] = [
        ("vote/sign", &|| _ = black_box(keys[0].sign(&message))),
        ("certificate/verify", &|| {
            certificate.verify(genesis, &verifier).unwrap()
        }),
        ("receipt/build", &|| _ = black_box(builder.build_paths(0))),
        ("receipt/verify_inclusion", &|| {
            receipt.find_outcome(transfers[0].as_ref()).unwrap();
        }),
        ("coin/sign_share", &|| {
            _ = black_box(keys[0].sign_coin_share(&message))
        }),
        ("coin/combine", &|| {
            assert!(verifier.combine_coin(&message, &shares).is_ok())
        }),
        ("coin/verify", &|| {
            assert!(verifier.verify_coin(&message, &coin))
        }),
    ];
    for (name, operation) in operations {
        criterion.bench_function(name, |bencher| bencher.iter(operation));
    }
}

criterion_group! {
    name = benches;
    config = Criterion::default()
        .warm_up_time(Duration::from_millis(100))
        .measurement_time(Duration::from_millis(500))
        .sample_size(20)
        .nresamples(2000);
    targets = measure_backends, measure_transfers, measure_bundles, measure_certificates
}
criterion_main!(benches);
