//! The latest decided slot. Any number of listed validators may lag, so a slot is current only
//! by its block's timestamp and its validator's status.

use std::time::Duration;

use delmora_types::api::EvidenceVerifier;
use delmora_types::api::{Health, Status};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{ChainProof, Configuration, Slot};
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::attempts::{Attempts, MAX_DOUBLINGS_PER_STEP};
use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::{REQUEST_TIMEOUT, SLOT_TOLERANCE, get_read_timeout};
use crate::pool::{Pool, Tip};
use crate::slots::{request_chain_proof, request_proof, request_slot_proof};

const CLOCK_TOLERANCE_MS: u64 = 1_000;
/// How long a read of the current slot awaits each listed validator, whatever the others state.
const TIP_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the finalized slot that `endpoint` states and proves.
async fn request_tip(pool: &Pool, endpoint: EndpointIndex) -> Result<Tip, RequestError> {
    let slot = pool.connections[endpoint].get_finalized_slot().await?;
    let anchored_slot = slot.saturating_sub(pool.verifier.get_genesis().get_parameters().window);
    if anchored_slot > Slot(0) {
        // The tip's certified header is served at once as an anchor; its checkpoint takes another slot.
        if let Some((_, ChainProof::Anchor { header, .. })) =
            request_chain_proof(pool, endpoint, anchored_slot).await?
        {
            return Ok(Tip::from(&header));
        }
    } else if slot > Slot(0)
        && let Ok(Ok(proof)) = tokio::time::timeout(
            REQUEST_TIMEOUT / 2,
            request_slot_proof(pool, endpoint, slot),
        )
        .await
    {
        return Ok(Tip::from(&proof.header));
    }
    let slot = request_proof(pool, endpoint, slot)
        .await?
        .ok_or_else(|| RequestError::Transport(format!("no proof of its finalized slot {slot}")))?;
    Ok(Tip {
        slot,
        timestamp_ms: 0,
    })
}

/// Returns whether `status` shows that no validator has finalized much more. One that reaches `f`
/// others knows that also in a halt, since the rest are no quorum. No clock enters.
fn is_at_tip(status: &Status, configuration: &Configuration) -> bool {
    status.health.as_ref().is_some_and(|health| {
        health.network_slot.saturating_sub(SLOT_TOLERANCE) <= status.finalized_slot
            && (!is_stalled(health, configuration)
                || health.unresponsive.len() < configuration.get_quorum())
    })
}

fn is_stalled(health: &Health, configuration: &Configuration) -> bool {
    health.stall_ms > configuration.get_parameters().slot_interval_ms * (SLOT_TOLERANCE + 2)
}

/// Waits until `endpoint` states that it has every slot that was final before the call. One that was cut off
/// a moment ago still seems to be at the tip, so it must also finalize a further slot, or know of a halt.
/// One in a partial partition can pass both while it lags. It has no timeout.
pub(crate) async fn wait_until_current(
    pool: &Pool,
    endpoint: EndpointIndex,
) -> Result<(), RequestError> {
    let (configuration, mut first_slot) = (pool.verifier.get_configuration(), None);
    let slot_interval = Duration::from_millis(configuration.get_parameters().slot_interval_ms);
    let proved_slot = pool.highest_tip.lock().slot;
    loop {
        let status = pool.connections[endpoint].get_status().await?;
        let health = (status.health.as_ref())
            .ok_or_else(|| RequestError::from_invalid("the status has no health"))?;
        let known_slot = (health.network_slot.max(status.finalized_slot)).max(proved_slot);
        let first_slot = *first_slot.get_or_insert(known_slot);
        match (
            is_at_tip(&status, &configuration),
            is_stalled(health, &configuration),
        ) {
            (true, false) if status.finalized_slot > first_slot => return Ok(()),
            (true, true) if status.finalized_slot >= first_slot => return Ok(()),
            (_, true) => {
                return Err(RequestError::Transport(format!(
                    "it has finalized nothing since slot {}",
                    status.finalized_slot
                )));
            }
            (_, false) => sleep(slot_interval / 4).await,
        }
    }
}

/// Returns whether `endpoint` states that it is at the tip of the chain. It has no timeout.
pub(crate) async fn is_stated_tip(pool: &Pool, endpoint: EndpointIndex) -> bool {
    let status = pool.connections[endpoint].get_status().await;
    status.is_ok_and(|status| is_at_tip(&status, &pool.verifier.get_configuration()))
}

/// Returns the highest tip once one is stamped after `start_ms`, or every endpoint has answered or failed.
///
/// Until `retry_deadline`, a timeout is no failure: the only current validator may be slow, so it is
/// asked again with a longer timeout.
pub(crate) async fn find_tip(
    pool: &Pool,
    start_ms: u64,
    retry_deadline: Option<Instant>,
) -> Result<Tip, Error> {
    let slot_interval = Duration::from_millis(pool.verifier.get_parameters().slot_interval_ms);
    let ask_endpoint = async |endpoint: EndpointIndex, delay: Duration, timeout: Duration| {
        sleep(delay).await;
        let result = apply_timeout(timeout, request_tip(pool, endpoint)).await;
        (endpoint, result)
    };
    // A timestamp in the future shows that this clock is behind, so its validator may lag. A caller
    // with a `retry_deadline` excludes that by itself.
    let is_current = |tip: Tip| {
        tip.timestamp_ms > start_ms
            && (retry_deadline.is_some()
                || tip.timestamp_ms <= get_unix_time_ms() + CLOCK_TOLERANCE_MS)
    };
    let mut attempts = Attempts::start();
    loop {
        let timeout = attempts.get_timeout(pool, REQUEST_TIMEOUT);
        let mut is_open = vec![true; pool.connections.len()];
        let mut requests: FuturesUnordered<_> = (0..is_open.len())
            .map(|endpoint| ask_endpoint(endpoint, Duration::ZERO, timeout))
            .collect();
        let (mut highest, mut failures) = (None, Vec::new());
        while is_open.contains(&true)
            && !highest.is_some_and(is_current)
            && let Some((endpoint, result)) = requests.next().await
        {
            let remaining_time = retry_deadline.map_or(Duration::ZERO, |deadline| {
                deadline.saturating_duration_since(Instant::now())
            });
            match result {
                Err(error @ RequestError::Timeout(previous)) if !remaining_time.is_zero() => {
                    pool.record_failure(endpoint, &error);
                    let timeout = get_read_timeout(previous, MAX_DOUBLINGS_PER_STEP);
                    requests.push(ask_endpoint(
                        endpoint,
                        Duration::ZERO,
                        timeout.min(remaining_time),
                    ));
                }
                Ok(tip) => {
                    is_open[endpoint] = false;
                    highest = highest.max(Some(tip));
                    // Its next blocks can end the wait for an endpoint that hangs.
                    requests.push(ask_endpoint(endpoint, slot_interval / 2, timeout));
                }
                Err(error) => {
                    pool.record_failure(endpoint, &error);
                    failures.push((endpoint, error));
                    is_open[endpoint] = false;
                    if !remaining_time.is_zero() {
                        // It may recover during the wait for an endpoint that hangs.
                        requests.push(ask_endpoint(endpoint, REQUEST_TIMEOUT, timeout));
                    }
                }
            }
        }
        match highest {
            Some(tip) => {
                // The validator that proved an earlier result may have timed out in this call.
                let mut highest_tip = pool.highest_tip.lock();
                *highest_tip = tip.max(*highest_tip);
                return Ok(*highest_tip);
            }
            None => attempts.handle_failures(pool, &failures).await?,
        }
    }
}

/// Implements [`crate::Client::wait_for_current_slot`]. A timestamp shows nothing to a clock that is behind,
/// and a status has no proof, so both are required. A faulty validator can supply both, so the others are asked too.
pub(crate) async fn wait_for_current_slot(pool: &Pool) -> Result<Slot, Error> {
    let stated = tokio::time::timeout(
        pool.read_timeout.max(REQUEST_TIMEOUT),
        wait_for_stated_tip(pool),
    );
    let (stamped_slot, stated_slot, highest_slot) = tokio::try_join!(
        wait_for_later_timestamp(pool),
        stated.map(Ok),
        find_highest_slot(pool).map(Ok)
    )?;
    let stated_slot = stated_slot.map_err(|_| Error::Unavailable {
        last_failure: format!(
            "no listed validator states that it is current, although slot {stamped_slot} is stamped after this machine's time; these validators lag, and this clock is behind"
        ),
    })?;
    Ok(stamped_slot.max(stated_slot).max(highest_slot))
}

/// Returns the highest slot that an endpoint proves within [`TIP_TIMEOUT`]. It skips those that have sent
/// nothing since a timeout; the other requests of the same read show when they recover.
async fn find_highest_slot(pool: &Pool) -> Slot {
    let ask_endpoint = async |endpoint| {
        let result = apply_timeout(TIP_TIMEOUT, request_tip(pool, endpoint)).await;
        if let Err(RequestError::Timeout(_)) = result {
            pool.connections[endpoint].record_silence();
        }
        result
    };
    let requests = (0..pool.connections.len())
        .filter(|endpoint| !pool.connections[*endpoint].is_silent())
        .map(ask_endpoint);
    let tips = join_all(requests).await.into_iter().flatten();
    let mut highest_tip = pool.highest_tip.lock();
    *highest_tip = tips.fold(*highest_tip, Tip::max);
    highest_tip.slot
}

/// Returns the proved tip of the first endpoint that passes [`wait_until_current`]. It has no timeout.
async fn wait_for_stated_tip(pool: &Pool) -> Slot {
    let ask_endpoint = |endpoint| async move {
        loop {
            if wait_until_current(pool, endpoint).await.is_ok()
                && let Ok(tip) = request_tip(pool, endpoint).await
            {
                let mut highest_tip = pool.highest_tip.lock();
                *highest_tip = tip.max(*highest_tip);
                return tip.slot;
            }
            sleep(REQUEST_TIMEOUT / 4).await;
        }
    };
    let mut requests = FuturesUnordered::from_iter((0..pool.connections.len()).map(ask_endpoint));
    requests.next().await.expect("a pool has an endpoint")
}

/// Returns a slot that is stamped after the call, by this machine's clock.
async fn wait_for_later_timestamp(pool: &Pool) -> Result<Slot, Error> {
    let (started_at, start_ms) = (Instant::now(), get_unix_time_ms());
    let retry_deadline = started_at.checked_add(pool.read_timeout);
    loop {
        let Tip { slot, timestamp_ms } = find_tip(pool, start_ms, retry_deadline).await?;
        if timestamp_ms > start_ms {
            return Ok(slot);
        }
        if started_at.elapsed() >= pool.read_timeout {
            return Err(Error::Unavailable {
                last_failure: format!(
                    "slot {slot}, the highest that a listed validator proves, is stamped {timestamp_ms}, before this machine's time {start_ms}; the chain is halted, these validators lag, or this clock is ahead"
                ),
            });
        }
        sleep(Duration::from_millis(pool.verifier.get_parameters().slot_interval_ms) / 2).await;
    }
}
