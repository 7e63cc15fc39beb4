//! Times the client against a running devnet: `time_operations DEVNET_DIRECTORY TRANSFER_COUNT`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use delmora_client::{
    Client, ClientConfig, Devnet, Error, Lookup, ProofVerifier, Resolution, generate_transfer_id,
};
use delmora_types::{Outcome, Slot, TransferBody};
use futures_util::{StreamExt, TryStreamExt, stream};
use nix::time::{ClockId, clock_gettime};

type BoxError = Box<dyn std::error::Error>;

const OPEN_TRANSFER_COUNT: usize = 60_000;

async fn time_operation<T, E>(
    name: &str,
    operation: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    let get_cpu_time = || {
        Duration::from(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).expect("the clock exists"))
    };
    let (started_at, cpu_time) = (Instant::now(), get_cpu_time());
    let result = operation.await?;
    println!(
        "{name}: wall {:.3?}, CPU {:.3?}",
        started_at.elapsed(),
        get_cpu_time() - cpu_time
    );
    Ok(result)
}

#[tokio::main]
async fn main() -> Result<(), BoxError> {
    let [_, directory, count] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: time_operations DEVNET_DIRECTORY TRANSFER_COUNT".into());
    };
    let (
        Devnet {
            genesis,
            endpoints,
            members,
            ..
        },
        count,
    ) = (Devnet::load(directory)?, count.parse::<u64>()?);
    let network_id = genesis.get_network_id();
    let client = Client::new(
        ClientConfig::new(endpoints),
        Arc::new(ProofVerifier::new(genesis)),
    )?;

    let submit_transfer = async |index: u64| {
        let body = TransferBody {
            debtor_member: members[0].id,
            id: generate_transfer_id(),
            creditor_member: members[1].id,
            amount_minor: index + 1,
            currency: "EUR".into(),
            remittance: format!("{index:089}"),
            ..TransferBody::default()
        };
        let transfer = body.sign(&network_id, &members[0].secret_key)?;
        let key = transfer.as_ref().get_key();
        match client.submit_transfer(transfer).await? {
            Resolution::Finalized(finality) => Ok::<_, BoxError>((key, finality.slot)),
            other => Err(format!("transfer {index} ended as {other:?}").into()),
        }
    };
    let submissions = stream::iter(0..count)
        .map(submit_transfer)
        .buffer_unordered(OPEN_TRANSFER_COUNT);
    let (keys, slots): (Vec<_>, Vec<Slot>) =
        time_operation("sign and submit", submissions.try_collect()).await?;

    let mut found_count = 0;
    let count_lookup = |_, lookup| {
        found_count += u64::from(matches!(lookup, Lookup::Finalized { .. }));
        Ok::<_, Error>(())
    };
    time_operation("look up", client.visit_lookups(&keys, count_lookup)).await?;
    assert_eq!(found_count, count);

    let first_slot = *slots.iter().min().ok_or("TRANSFER_COUNT is 0")?;
    let mut follower = client.follow_blocks(first_slot, slots.iter().max().copied());
    let sum_amounts = async {
        let mut total = 0;
        while let Some(block) = follower.next_block().await? {
            let applied = block
                .iter_outcomes()
                .filter(|(_, outcome)| *outcome == Outcome::Applied);
            total += applied
                .map(|(transfer, _)| transfer.get_amount_minor())
                .sum::<u64>();
        }
        Ok::<_, Error>(total)
    };
    assert_eq!(
        time_operation("follow and total", sum_amounts).await?,
        count * (count + 1) / 2
    );
    Ok(())
}
