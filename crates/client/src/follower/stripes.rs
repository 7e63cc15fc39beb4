//! Reads large blocks from a distant validator over several connections, since the kernel's limit on
//! a send buffer bounds what one carries in a round trip.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::BlockStreamItem;
use delmora_types::size_limits::MAX_FRAME_BYTES;
use delmora_types::{ChainProof, Slot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::CheckedBlock;
use crate::bulk_connections::BULK_CONNECTION_COUNT;
use crate::error::RequestError;
use crate::frame_stream::{Link, measure_round_trip};
use crate::slots::request_chain_proof;

/// A connection with this many bytes in flight is near the limit of its send buffer. One that is slow
/// for another reason has fewer, and gets no further connections.
const MIN_IN_FLIGHT_BYTES: f64 = 1e6;
/// Each stripe takes a round trip for each block, so smaller ones are faster in one response.
const MIN_BLOCK_BYTES: u64 = 1_000_000;
/// The consecutive small blocks that end the stripes.
const MAX_SMALL_BLOCK_COUNT: usize = 8;
/// The wait over which a response's rate is measured.
const MEASUREMENT_WAIT: Duration = Duration::from_millis(500);
const PROOF_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Finds out whether the send buffer limits a single response.
pub(super) struct StripeMonitor {
    link: Arc<Link>,
    /// The wait, the blocks and the link's first byte count of the current measurement.
    wait: Duration,
    block_count: u64,
    start_bytes: u64,
    /// The rate of the last measurement, if its blocks were large.
    bytes_per_s: f64,
    round_trip: Option<Duration>,
    round_trip_task: JoinSet<Result<Duration, RequestError>>,
}

impl StripeMonitor {
    pub fn new(link: Arc<Link>) -> Self {
        Self {
            link,
            wait: Duration::ZERO,
            block_count: 0,
            start_bytes: 0,
            bytes_per_s: 0.0,
            round_trip: None,
            round_trip_task: JoinSet::new(),
        }
    }

    pub fn restart_measurement(&mut self) {
        (self.wait, self.block_count, self.bytes_per_s) = (Duration::ZERO, 0, 0.0);
        self.start_bytes = self.link.get_byte_count();
    }

    pub async fn time_read<T>(&mut self, read: impl Future<Output = T>) -> T {
        let started_at = Instant::now();
        let output = read.await;
        self.wait += started_at.elapsed();
        output
    }

    pub fn record_block(&mut self) {
        self.block_count += 1;
        if self.wait < MEASUREMENT_WAIT {
            return;
        }
        let (byte_count, wait) = (self.link.get_byte_count() - self.start_bytes, self.wait);
        let has_large_blocks = byte_count / self.block_count >= MIN_BLOCK_BYTES;
        self.restart_measurement();
        if !has_large_blocks {
            return;
        }
        self.bytes_per_s = byte_count as f64 / wait.as_secs_f64();
        if self.round_trip.is_none() && self.round_trip_task.is_empty() {
            // On the response's connection, a request would queue behind the blocks.
            let connection =
                self.link.pool.bulk_connections[self.link.endpoint].select_connection();
            (self.round_trip_task).spawn(async move { measure_round_trip(&connection).await });
        }
    }

    /// Records a measurement at which the send buffer limits the response.
    #[cfg(test)]
    pub fn record_full_buffer(&mut self) {
        (self.bytes_per_s, self.round_trip) = (MIN_IN_FLIGHT_BYTES, Some(Duration::from_secs(1)));
    }

    pub fn needs_stripes(&mut self) -> bool {
        if let Some(Ok(result)) = self.round_trip_task.try_join_next() {
            self.round_trip = result.ok();
        }
        (self.round_trip).is_some_and(|round_trip| {
            self.bytes_per_s * round_trip.as_secs_f64() >= MIN_IN_FLIGHT_BYTES
        })
    }
}

/// A block, the size of its frame, and a verified proof of its slot or a later one.
type Stripe = (CheckedBlock, usize, (Slot, ChainProof));

/// The requests for consecutive blocks, one on each bulk connection. Dropping it cancels them.
pub(super) struct Stripes {
    link: Arc<Link>,
    next_slot: Slot,
    last_slot: Option<Slot>,
    requests: VecDeque<JoinSet<Result<Stripe, RequestError>>>,
    /// The proofs of slots from `next_slot` on.
    proofs: BTreeMap<Slot, ChainProof>,
    small_block_count: usize,
}

impl Stripes {
    pub fn new(link: Arc<Link>, next_slot: Slot, last_slot: Option<Slot>) -> Self {
        Self {
            link,
            next_slot,
            last_slot,
            requests: VecDeque::new(),
            proofs: BTreeMap::new(),
            small_block_count: 0,
        }
    }

    pub fn has_small_blocks(&self) -> bool {
        self.small_block_count >= MAX_SMALL_BLOCK_COUNT
    }

    /// Returns the next block, with the proof of exactly its slot if one has arrived.
    pub async fn next_block(&mut self) -> Result<(CheckedBlock, Option<ChainProof>), RequestError> {
        self.send_requests();
        let mut request = self.requests.pop_front().expect("one is always sent");
        let (block, byte_count, (proof_slot, proof)) = (request.join_next().await)
            .expect("it has a task")
            .map_err(RequestError::from_transport)??;
        self.small_block_count = match (byte_count as u64) < MIN_BLOCK_BYTES / 2 {
            true => self.small_block_count + 1,
            false => 0,
        };
        let slot = self.next_slot;
        // Beyond a window, the blocks' own anchors come first.
        if proof_slot
            <= slot
                + self
                    .link
                    .pool
                    .verifier
                    .get_genesis()
                    .get_parameters()
                    .window
        {
            self.proofs.insert(proof_slot, proof);
        }
        self.next_slot = slot.next();
        Ok((block, self.proofs.remove(&slot)))
    }

    fn send_requests(&mut self) {
        // A range continues to the first proof that covers it.
        let end_slot = self.last_slot.map(|last| {
            let proof_slot = self.proofs.range(last..).next().map(|(slot, _)| *slot);
            proof_slot.unwrap_or(last).max(self.next_slot)
        });
        while self.requests.len() < BULK_CONNECTION_COUNT
            && let slot = self.next_slot + self.requests.len() as u64
            && end_slot.is_none_or(|end| slot <= end)
        {
            let (link, mut request) = (self.link.clone(), JoinSet::new());
            let connection = link.pool.bulk_connections[link.endpoint].select_connection();
            request.spawn(async move {
                let request_block = async {
                    let path = format!("/v1/blocks?from={slot}&to={slot}");
                    let mut stream = link.open_stream(&connection, &path).await?;
                    let (opened_at, bulk) =
                        (Instant::now(), &link.pool.bulk_connections[link.endpoint]);
                    let item = stream.read_item(MAX_FRAME_BYTES).await?;
                    bulk.record_download(&connection, stream.get_byte_count(), opened_at.elapsed());
                    match item {
                        BlockStreamItem::Block(block) => Ok((block, stream.get_byte_count())),
                        BlockStreamItem::Proof(_) => {
                            Err(RequestError::from_invalid("expected a block"))
                        }
                    }
                };
                let ((block, byte_count), proof) =
                    tokio::try_join!(request_block, wait_for_proof(&link, slot))?;
                let block = CheckedBlock::new(block, &link.pool.verifier);
                Ok((block, byte_count, proof))
            });
            self.requests.push_back(request);
        }
    }
}

async fn wait_for_proof(link: &Link, slot: Slot) -> Result<(Slot, ChainProof), RequestError> {
    loop {
        match request_chain_proof(&link.pool, link.endpoint, slot).await? {
            Some(proof) => return Ok(proof),
            None => sleep(PROOF_RETRY_DELAY).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pool::tests::create_pool;

    /// KB681.
    #[tokio::test(start_paused = true)]
    async fn only_a_response_that_its_send_buffer_limits_gets_stripes() {
        for (round_trip_ms, block_bytes, block_ms, expected) in [
            (100, 16_000_000, 840, true),
            (1, 16_000_000, 840, false),
            (100, 2_000_000, 1600, false),
            (100, 100_000, 5, false),
        ] {
            let (pool, _listener) = create_pool(4);
            let link = Link::new(pool.into(), 0);
            let mut monitor = StripeMonitor::new(link.clone());
            monitor.round_trip = Some(Duration::from_millis(round_trip_ms));
            for _ in 0..200 {
                (monitor.time_read(sleep(Duration::from_millis(block_ms)))).await;
                link.record_bytes(block_bytes);
                monitor.record_block();
            }
            assert_eq!(
                monitor.needs_stripes(),
                expected,
                "{round_trip_ms} ms, {block_bytes} bytes"
            );
        }
    }
}
