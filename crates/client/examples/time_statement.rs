//! Totals a statement of a running devnet, for `time`: `time_statement DEVNET_DIRECTORY MEMBER FROM TO`.

use std::sync::Arc;

use delmora_client::{Client, ClientConfig, Devnet, ProofVerifier};
use delmora_types::{MemberId, Slot};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, directory, member, from, to] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: time_statement DEVNET_DIRECTORY MEMBER FROM TO".into());
    };
    let devnet = Devnet::load(directory)?;
    let client = Client::new(
        ClientConfig::new(devnet.endpoints),
        Arc::new(ProofVerifier::new(devnet.genesis)),
    )?;
    let mut follower = client.follow_statement(
        MemberId(member.parse()?),
        Slot(from.parse()?),
        Some(Slot(to.parse()?)),
    );
    let mut total = 0;
    while let Some(part) = follower.next_part().await? {
        for body in part.iter_slots().flat_map(|slot| &slot.transfers) {
            total += u128::from(body.to_body().amount_minor);
        }
    }
    println!("{total}");
    Ok(())
}
