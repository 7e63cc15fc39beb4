//! A model of validators behind one link, on simulated time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use delmora_types::Slot;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Follower, Link, Part, PartReader};
use crate::error::RequestError;
use crate::pool::Tip;
use crate::pool::tests::create_pool;

const SLOTS_PER_PART: u64 = 8;
const ROUND_TRIP: Duration = Duration::from_millis(40);
/// The link transmits this long for one stream, and then for the next.
const TIME_SLICE: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behavior {
    Honest,
    Silent,
    /// Delays each part from this slot on.
    Paced(u64, Duration),
    /// Sends bytes without a proof, in one of this many time slices.
    Dripping(u32),
    /// Sends 32 MiB without a proof as fast as an honest one, which then fail their confirmation.
    Flooding,
    /// Has each part this long after the chain, which produces four a second.
    Live(Duration),
}

struct Network {
    behaviors: Vec<Behavior>,
    part_bytes: u64,
    part_count: u64,
    bytes_per_s: u64,
    started_at: Instant,
    link: tokio::sync::Mutex<()>,
    /// By endpoint.
    sent_bytes: Vec<AtomicU64>,
}

impl Network {
    fn new(
        behaviors: &[Behavior],
        part_bytes: u64,
        part_count: u64,
        bytes_per_s: u64,
    ) -> Arc<Self> {
        Arc::new(Self {
            sent_bytes: Vec::from_iter(behaviors.iter().map(|_| AtomicU64::new(0))),
            behaviors: behaviors.to_vec(),
            part_bytes,
            part_count,
            bytes_per_s,
            started_at: Instant::now(),
            link: Default::default(),
        })
    }

    fn get_slice_bytes(&self) -> u64 {
        self.bytes_per_s * TIME_SLICE.as_millis() as u64 / 1000
    }

    /// Returns the time of a download from one honest validator.
    fn get_plain_time(&self) -> Duration {
        let slice_count = self.part_count * self.part_bytes.div_ceil(self.get_slice_bytes());
        ROUND_TRIP + TIME_SLICE * slice_count as u32
    }

    async fn send_slice(&self, link: &Link) {
        let _guard = self.link.lock().await;
        sleep(TIME_SLICE).await;
        link.record_bytes(self.get_slice_bytes());
        self.sent_bytes[link.endpoint].fetch_add(self.get_slice_bytes(), Relaxed);
    }

    /// Reads every part in order, and returns the time that it took.
    async fn read_all(self: &Arc<Self>, observer_count: usize, read_timeout_s: u64) -> Duration {
        let (mut pool, _listener) = create_pool(self.behaviors.len());
        (pool.observer_count, pool.read_timeout) =
            (observer_count, Duration::from_secs(read_timeout_s));
        let mut follower = Follower::<Reader>::new(pool.into(), (self.clone(), 0), Slot(1), None);
        let started_at = Instant::now();
        for index in 0..self.part_count {
            assert_eq!(follower.next_item().await, Ok(Some(index)));
        }
        assert_eq!(follower.next_item().await, Ok(None));
        started_at.elapsed()
    }
}

struct Reader {
    link: Arc<Link>,
    network: Arc<Network>,
    part_index: u64,
}

impl PartReader for Reader {
    type Cursor = (Arc<Network>, u64);
    type Item = u64;

    const FIRST_TIMEOUT: Duration = Duration::from_secs(3);
    const PROOF_INTERVAL: Duration = Duration::ZERO;

    fn new(link: Arc<Link>, (network, part_index): Self::Cursor) -> Self {
        Self {
            link,
            network,
            part_index,
        }
    }

    async fn is_disputed(link: Arc<Link>, (network, _): Self::Cursor, witness: usize) -> bool {
        sleep(ROUND_TRIP).await;
        [link.endpoint, witness]
            .map(|index| network.behaviors[index])
            .contains(&Behavior::Flooding)
    }

    async fn read_part(&mut self) -> Result<Part<Self>, RequestError> {
        let (network, item) = (&self.network, self.part_index);
        let behavior = network.behaviors[self.link.endpoint];
        if behavior == Behavior::Silent {
            return std::future::pending().await;
        }
        if !self.link.has_response() {
            sleep(ROUND_TRIP).await;
            self.link.record_response();
        }
        match behavior {
            Behavior::Paced(first_index, delay) if item >= first_index => sleep(delay).await,
            Behavior::Flooding => {
                while self.link.get_byte_count() < 32 << 20 {
                    network.send_slice(&self.link).await;
                }
                return Err(RequestError::from_invalid("invented entries"));
            }
            Behavior::Live(lag) => {
                sleep_until(network.started_at + Duration::from_millis(250 * item) + lag).await;
            }
            Behavior::Dripping(interval_count) => loop {
                sleep(TIME_SLICE * interval_count).await;
                network.send_slice(&self.link).await;
            },
            _ => {}
        }
        for _ in 0..network.part_bytes.div_ceil(network.get_slice_bytes()) {
            network.send_slice(&self.link).await;
        }
        self.part_index += 1;
        let slot = Slot(self.part_index * SLOTS_PER_PART);
        Ok(Part {
            item,
            cursor: (network.clone(), self.part_index),
            tip: Tip {
                slot,
                timestamp_ms: 250 * slot.0,
            },
            is_last: self.part_index == network.part_count,
        })
    }
}

/// Returns the bytes of a part, the parts and the link's rate of a read of 0.1 to 200 s.
fn draw_workload(random: &mut StdRng) -> (u64, u64, u64) {
    let bytes_per_s = [125_000, 1_250_000, 125_000_000][random.random_range(0..3)];
    let total_bytes = bytes_per_s as f64 * 10_f64.powf(random.random_range(-1.0..2.3));
    let part_count = [1, 3, 20, 200][random.random_range(0..4)];
    (total_bytes as u64 / part_count, part_count, bytes_per_s)
}

/// KB615.
#[tokio::test(start_paused = true)]
async fn honest_validators_take_at_most_one_and_a_half_times_a_plain_download() {
    for seed in 0..60 {
        let (part_bytes, part_count, rate) = draw_workload(&mut StdRng::seed_from_u64(seed));
        let network = Network::new(&[Behavior::Honest; 4], part_bytes, part_count, rate);
        let (time, plain_time) = (network.read_all(0, 30).await, network.get_plain_time());
        let limit = (plain_time * 3 / 2).max(Duration::from_secs(1));
        assert!(time <= limit, "seed {seed}: {time:?} for {plain_time:?}");
    }
}

/// KB715. The faulty validator takes at most a fifth of the link.
#[tokio::test(start_paused = true)]
async fn one_faulty_validator_at_most_doubles_a_read() {
    for seed in 0..200 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (part_bytes, part_count, rate) = draw_workload(random);
        let delay = Duration::from_millis(random.random_range(1..5000));
        let faults = [
            Behavior::Silent,
            Behavior::Paced(0, delay),
            Behavior::Paced(random.random_range(0..part_count), delay),
            Behavior::Dripping(random.random_range(4..40)),
        ];
        let mut behaviors = [Behavior::Honest; 4];
        behaviors[seed as usize % 4 / 3] = faults[random.random_range(0..4)];
        let network = Network::new(&behaviors, part_bytes, part_count, rate);
        let (time, plain_time) = (network.read_all(0, 30).await, network.get_plain_time());
        let limit = (2 * plain_time).max(Duration::from_secs(3));
        assert!(
            time <= limit,
            "seed {seed}, {behaviors:?}: {time:?} for {plain_time:?}"
        );
    }
}

/// KB930.
#[tokio::test(start_paused = true)]
async fn a_validator_that_floods_a_slow_link_is_left_before_its_limit() {
    let behaviors = [Behavior::Flooding, Behavior::Honest];
    let network = Network::new(&behaviors, 2_500_000, 1, 1_250_000);
    let time = network.read_all(0, 30).await;
    assert!(
        time < 3 * network.get_plain_time(),
        "the flood delays the read: {time:?}"
    );
}

async fn assert_flooded_times(get_limit: fn(Duration) -> Duration) {
    for seed in 0..200 {
        let (part_bytes, part_count, rate) = draw_workload(&mut StdRng::seed_from_u64(seed));
        let mut behaviors = [Behavior::Honest; 4];
        behaviors[seed as usize % 4 / 3] = Behavior::Flooding;
        let network = Network::new(&behaviors, part_bytes, part_count, rate);
        let (time, plain_time) = (network.read_all(0, 30).await, network.get_plain_time());
        assert!(
            time <= get_limit(plain_time),
            "the flood delays seed {seed}: {time:?} for {plain_time:?}"
        );
    }
}

/// KB930. The flood has the link to itself until a race finds it, and then half of it.
#[tokio::test(start_paused = true)]
async fn a_flood_adds_at_most_three_seconds_to_twice_the_time_of_a_read() {
    assert_flooded_times(|plain_time| 2 * plain_time + Duration::from_secs(3)).await;
}

/// KB930.
#[tokio::test(start_paused = true)]
#[should_panic = "the flood delays seed"]
async fn a_flood_at_most_doubles_a_read() {
    assert_flooded_times(|plain_time| (2 * plain_time).max(Duration::from_secs(3))).await;
}

/// KB544.
#[tokio::test(start_paused = true)]
async fn a_validator_that_lags_at_the_speed_of_the_chain_is_left() {
    for lag_ms in [1000, 1500, 2900, 20_000] {
        let behaviors = [lag_ms, 0].map(|ms| Behavior::Live(Duration::from_millis(ms)));
        let network = Network::new(&behaviors, 1000, 201, 1_250_000);
        sleep(Duration::from_secs(22)).await;
        network.read_all(0, 30).await;
        let lag = network.started_at.elapsed() - Duration::from_secs(50);
        assert!(lag < Duration::from_millis(100), "{lag_ms} ms: {lag:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn two_validators_that_send_no_proof_do_not_exclude_the_others() {
    let mut behaviors = [Behavior::Honest; 7];
    behaviors[..2].copy_from_slice(&[Behavior::Dripping(30), Behavior::Dripping(10)]);
    let time = (Network::new(&behaviors, 1000, 2, 1_250_000).read_all(0, 30)).await;
    assert!(time < Duration::from_secs(60), "{time:?}");
}

#[tokio::test(start_paused = true)]
async fn f_silent_validators_do_not_fail_a_stream_with_a_short_timeout() {
    let mut behaviors = [Behavior::Honest; 31];
    behaviors[..10].fill(Behavior::Silent);
    let time = (Network::new(&behaviors, 1000, 2, 1_250_000).read_all(0, 1)).await;
    assert!(time < Duration::from_secs(4), "{time:?}");
}

#[tokio::test(start_paused = true)]
async fn validators_are_asked_beside_an_observer_only_if_it_is_slow() {
    for (delay_ms, is_asked) in [(100, false), (1500, true)] {
        let observer = Behavior::Paced(0, Duration::from_millis(delay_ms));
        let network = Network::new(&[observer, Behavior::Honest], 1_000_000, 200, 125_000_000);
        network.read_all(1, 30).await;
        assert_eq!(network.sent_bytes[1].load(Relaxed) > 0, is_asked);
    }
}
