//! Measures the client's CPU time for a steady load on a running devnet:
//! `time_submissions DEVNET_DIRECTORY TRANSFERS_PER_SECOND BANK_COUNT SECONDS`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use delmora_client::{Client, ClientConfig, Devnet, ProofVerifier, Resolution};
use delmora_types::TransferBody;
use delmora_types::clock::get_unix_time_ms;
use nix::time::{ClockId, clock_gettime};

static FINALIZED_COUNT: AtomicU64 = AtomicU64::new(0);
static FAILED_COUNT: AtomicU64 = AtomicU64::new(0);

fn get_cpu_time() -> Duration {
    Duration::from(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).expect("the clock exists"))
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, directory, rate, bank_count, seconds] = &Vec::from_iter(std::env::args())[..] else {
        let usage = "time_submissions DEVNET_DIRECTORY TRANSFERS_PER_SECOND BANK_COUNT SECONDS";
        return Err(format!("usage: {usage}").into());
    };
    let (devnet, rate) = (Devnet::load(directory)?, rate.parse::<u64>()?);
    let verifier = Arc::new(ProofVerifier::new(devnet.genesis));
    let mut banks = Vec::new();
    for (index, member) in devnet.members.iter().take(bank_count.parse()?).enumerate() {
        let mut endpoints = devnet.endpoints.clone();
        endpoints.rotate_left(index % devnet.endpoints.len());
        endpoints.truncate(3);
        let client = Client::new(ClientConfig::new(endpoints), verifier.clone())?;
        client.wait_until_connected().await?;
        banks.push((client, member));
    }

    let mut body = TransferBody {
        amount_minor: 1,
        currency: "EUR".into(),
        remittance: "x".repeat(89),
        ..TransferBody::default()
    };
    let (transfer_count, mut submitted_count) = (rate * seconds.parse::<u64>()?, 0);
    let (started_at, cpu_time) = (Instant::now(), get_cpu_time());
    while FINALIZED_COUNT.load(Relaxed) + FAILED_COUNT.load(Relaxed) < transfer_count {
        tokio::time::sleep(Duration::from_millis(1)).await;
        let due_count = (started_at.elapsed().as_secs_f64() * rate as f64) as u64;
        let time_ms = get_unix_time_ms();
        while submitted_count < due_count.min(transfer_count) {
            let (client, member) = &banks[rand::random_range(0..banks.len())];
            let id = uuid::Builder::from_unix_timestamp_millis(time_ms, &rand::random());
            (body.debtor_member, body.id) = (member.id, id.into_uuid().into_bytes());
            client.submit_body_with_callback(&body, &member.secret_key, |result| {
                let is_finalized = matches!(result, Ok(Resolution::Finalized(_)));
                [&FAILED_COUNT, &FINALIZED_COUNT][usize::from(is_finalized)].fetch_add(1, Relaxed);
            });
            submitted_count += 1;
        }
    }
    let statistics = banks.iter().map(|(client, _)| client.get_statistics());
    println!(
        "{} finalized and {} failed in {:.2?}; {:.2?} of CPU time each; {} resubmitted",
        FINALIZED_COUNT.load(Relaxed),
        FAILED_COUNT.load(Relaxed),
        started_at.elapsed(),
        (get_cpu_time() - cpu_time).div_f64(transfer_count as f64),
        (statistics.map(|item| item.resubmitted_transfer_count)).sum::<u64>()
    );
    Ok(())
}
