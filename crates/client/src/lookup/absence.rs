//! A lookup whose caller acts on the absence of a key, and cannot wait for a slot each time.
//!
//! An absence needs the answers of `f + 1` validators, or of all that are listed. If they do not arrive soon, one
//! validator that proves a new block suffices. So a frozen validator delays it little, and one that is cut off
//! cannot decide it.

use std::iter::once;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::sleep;

use super::confirmation::Confirmer;
use super::request::request_lookups;
use crate::LookupKey;
use crate::id_state::IdState;
use crate::pool::Pool;

/// After this long the other listed validators are asked too, and the wait for a new block starts.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
/// How long after that a distant validator can still refute the one that has proved a new block.
const REFUTATION_TIMEOUT: Duration = Duration::from_millis(500);
/// The same if over `2f` are listed. More than `f` are then missing, so the cause is probably the client's network.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Returns the state of each of `keys`, which is `Indeterminate` if neither a use nor an absence is established.
pub(crate) async fn look_up_absences(pool: &Pool, keys: &[LookupKey]) -> Vec<IdState> {
    pool.synchronize_configuration_once().await;
    let (first, required_count) = (pool.get_read_endpoint(), pool.count_required_refusals());
    let max_faults = pool.verifier.get_configuration().get_max_faults();
    let spare_count = max_faults.div_ceil(2);
    let refutation_timeout = match pool.connections.len() > 2 * max_faults {
        true => RECONNECTION_TIMEOUT,
        false => REFUTATION_TIMEOUT,
    };
    let ask_endpoint = async |(position, endpoint)| {
        if position >= required_count + spare_count {
            sleep(HEDGE_DELAY).await;
        }
        loop {
            match request_lookups(pool, endpoint, keys).await {
                Ok(answers) => return answers,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    };
    let endpoints = once(first).chain(pool.list_alternatives(first));
    let mut requests: FuturesUnordered<_> = endpoints.enumerate().map(ask_endpoint).collect();
    let mut confirmation = std::pin::pin!(async {
        sleep(HEDGE_DELAY).await;
        let confirmer = Confirmer::default();
        tokio::join!(
            confirmer.confirm_unused(pool, keys, 1),
            sleep(refutation_timeout)
        )
        .0
    });
    let (mut states, mut counts) = (vec![IdState::Unknown; keys.len()], vec![0; keys.len()]);
    while (states.iter().zip(&counts))
        .any(|(state, count)| !state.is_proved() && *count < required_count)
    {
        tokio::select! {
            biased;
            Some(answers) = requests.next() => {
                for (index, answer) in answers.into_iter().enumerate() {
                    counts[index] += usize::from(!matches!(answer, IdState::Indeterminate(_)));
                    if answer.is_proved() {
                        states[index].merge_state(answer);
                    }
                }
            }
            answers = &mut confirmation => {
                for (index, answer) in answers.into_iter().enumerate() {
                    if answer.is_proved() || counts[index] < required_count {
                        states[index].merge_state(answer);
                    }
                }
                break;
            }
        }
    }
    states
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use delmora_types::{MemberId, TransferKey};

    use super::*;
    use crate::mock::MockNetwork;
    use crate::{ClientConfig, ProofVerifier};

    /// KB1083. A frozen validator holds each such synchronization for its timeout.
    #[tokio::test]
    async fn a_lookup_does_not_wait_for_a_repeated_synchronization() {
        let network = MockNetwork::start(4).await;
        let verifier = Arc::new(ProofVerifier::new(network.keys.genesis.clone()));
        let pool = Pool::new(&ClientConfig::new(network.endpoints.clone()), verifier).unwrap();
        let _synchronization = pool.verifier.synchronized_at.lock().await;
        let keys = [LookupKey::from(TransferKey {
            debtor_member: MemberId(0),
            id: [1; 16],
        })];
        let lookup = tokio::time::timeout(Duration::from_secs(60), look_up_absences(&pool, &keys));
        assert!(matches!(lookup.await.unwrap()[..], [IdState::Unknown]));
    }
}
