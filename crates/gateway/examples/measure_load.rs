//! Offers an open-loop load to member 0 of a devnet with two gateways, and prints rate and latency.
//!
//! Usage: `measure_load DEVNET_DIR RATE SECONDS MESSAGE_FILE [GATEWAY_ADDRESS]`. Each request is the pacs.008 of
//! the file with a new UETR and `EndToEndId`. Without an address, the client submits transfers of the same size by itself.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use axum::body::{Body, to_bytes};
use axum::http::Request;
use delmora_client::{Client, ClientConfig, Devnet, ProofVerifier, Resolution};
use delmora_iso20022::{Message, encode_document};
use delmora_types::{TransferBody, clock::get_unix_time_ms};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::time::{Instant, sleep_until};
use uuid::Uuid;

const CONNECTION_COUNT: usize = 8;
const WARM_UP: Duration = Duration::from_secs(2);

type Sender = Box<dyn Fn(usize, Uuid) -> BoxFuture<'static, Result<()>>>;

async fn connect_gateway(address: String, template: String, reference: String) -> Result<Sender> {
    let mut senders = Vec::new();
    for _ in 0..CONNECTION_COUNT {
        let stream = tokio::net::TcpStream::connect(&address).await?;
        stream.set_nodelay(true)?;
        let (sender, connection) =
            hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(stream))
                .await?;
        tokio::spawn(connection);
        senders.push(sender);
    }
    let offset = template
        .find(&reference)
        .context("the message has no UETR")?;
    Ok(Box::new(move |index, uetr| {
        let mut message = template.clone();
        message.replace_range(offset..offset + reference.len(), &uetr.to_string());
        if let Some((start, end)) = message.split_once("<EndToEndId>")
            && let Some((_, end)) = end.split_once("</EndToEndId>")
        {
            message = format!(
                "{start}<EndToEndId>{}</EndToEndId>{end}",
                uetr.as_fields().0
            );
        }
        let request = Request::post(format!("http://{address}/payments")).body(Body::from(message));
        let response = senders[index % CONNECTION_COUNT]
            .clone()
            .send_request(request.expect("the address is valid"));
        let check_response = async {
            let bytes = to_bytes(Body::new(response.await?.into_body()), usize::MAX).await?;
            let text = str::from_utf8(&bytes)?;
            ensure!(text.contains("<TxSts>ACSC"), "{text}");
            Ok(())
        };
        check_response.boxed()
    }))
}

async fn connect_client(directory: &str, remittance_bytes: usize) -> Result<Sender> {
    let Devnet {
        genesis,
        endpoints,
        members,
        ..
    } = Devnet::load(directory)?;
    let client = Client::new(
        ClientConfig::new(endpoints),
        Arc::new(ProofVerifier::new(genesis)),
    )?;
    let body = TransferBody {
        debtor_member: members[0].id,
        creditor_member: members[1].id,
        amount_minor: 1,
        currency: "EUR".into(),
        expires_at_ms: client.compute_expiry_ms(get_unix_time_ms()).await?,
        remittance: "x".repeat(remittance_bytes),
        ..TransferBody::default()
    };
    Ok(Box::new(move |_, uetr| {
        let body = TransferBody {
            id: uetr.into_bytes(),
            ..body.clone()
        };
        let check_result = |result| match result {
            Ok(Resolution::Finalized(_)) => Ok(()),
            result => bail!("{result:?}"),
        };
        client
            .submit_body(&body, &members[0].secret_key)
            .map(check_result)
            .boxed()
    }))
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [directory, rate, seconds, file, address @ ..] = &arguments[..] else {
        bail!("usage: measure_load DEVNET_DIR RATE SECONDS MESSAGE_FILE [GATEWAY_ADDRESS]");
    };
    let (rate, duration): (f64, _) = (rate.parse()?, Duration::from_secs(seconds.parse()?));
    let template = std::fs::read_to_string(file)?;
    let message = Message::parse_bytes(template.as_bytes())?;
    let reference = message.transactions[0]
        .reference
        .clone()
        .context("the message has no UETR")?;
    let plaintext = encode_document(message.get_document(), &[&reference], 4_096)
        .context("the message is too large")?;
    let send_payment = match address.first() {
        Some(address) => connect_gateway(address.clone(), template, reference).await?,
        None => connect_client(directory, 5 + (plaintext.len() + 18) * 4 / 3).await?,
    };
    let (started_at, mut tasks) = (Instant::now(), Vec::new());
    for index in 0..((WARM_UP + duration).as_secs_f64() * rate) as usize {
        let due_at = started_at + Duration::from_secs_f64(index as f64 / rate);
        if due_at > Instant::now() {
            sleep_until(due_at).await;
        }
        let uetr = uuid::Builder::from_random_bytes(rand::random()).into_uuid();
        let payment = send_payment(index, uetr)
            .map(move |result| result.map(|()| (due_at, due_at.elapsed())));
        tasks.push(tokio::spawn(payment));
    }
    let mut latencies = Vec::new();
    for task in tasks {
        let (due_at, latency) = task.await??;
        latencies.extend((due_at >= started_at + WARM_UP).then_some(latency));
    }
    latencies.sort();
    let get_percentile_ms =
        |percent: usize| latencies[(latencies.len() - 1) * percent / 100].as_secs_f64() * 1e3;
    println!(
        "{} settled at {rate} a second; p50 {:.1} ms, p99 {:.1} ms, max {:.1} ms",
        latencies.len(),
        get_percentile_ms(50),
        get_percentile_ms(99),
        get_percentile_ms(100)
    );
    Ok(())
}
