//! CPU time and link capacity of a validator, in microseconds of one AMD EPYC core with AVX-512.
//! The costs of signatures and coins are measured. The others are estimated from the CPU time of
//! a real validator's threads.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use delmora_core::LOAD_INTERVAL_MS;
use delmora_types::{
    Block, Claim, Coin, CoinSecretShare, CoinShare, Configuration, Signature, Signer, TransferRef,
    ValidatorIndex, Verifier, iter_distinct_signatures,
};
use strum::EnumCount;

use crate::ValidatorSet;
use crate::crypto::Keyring;

pub(crate) const LANE_COUNT: usize = 3;

const SIGN_US: u64 = 24;
/// Signature counts of an Ed25519 batch, with the time of the whole batch.
const VERIFICATION_US: [(u64, u64); 5] = [(0, 0), (1, 43), (38, 232), (375, 1_388), (3_750, 8_250)];
const SIGN_COIN_SHARE_US: u64 = 183;
const VERIFY_COIN_US: u64 = 1_270;
const COMBINE_COIN_US: u64 = 2_470;
/// One wake-up of the consensus thread.
pub(crate) const STEP_US: u64 = 10;
/// One system call and TLS record, shared by the messages of one step to or from one peer.
const FRAME_US: u64 = 30;
const MESSAGE_US: u64 = 3;
/// Encryption, copies, hashing and decoding.
const MESSAGE_BYTES_PER_US: u64 = 330;
const REQUEST_US: u64 = 100;
/// Admission and the receipt, apart from the signature.
const ADMISSION_US_PER_TRANSFER: u64 = 20;
/// Parsing and answering a transfer that the quota refuses.
const REFUSAL_US_PER_TRANSFER: u64 = 2;
/// The API's scheduler keeps a larger request from delaying the others.
const MAX_SMALL_REQUEST_TRANSFERS: usize = 256;
const EXECUTION_US_PER_TRANSFER: u64 = 1;
/// Reading and hashing a block for a peer, and deriving its key list.
const HISTORY_BYTES_PER_US: u64 = 330;
const KEY_LIST_US_PER_TRANSFER: u64 = 1;
const INDEX_LOAD_KEYS_PER_US: u64 = 4;

/// Interpolates [`VERIFICATION_US`], and continues its last segment.
fn get_verification_us(signature_count: usize) -> u64 {
    let count = signature_count as u64;
    let index = VERIFICATION_US
        .partition_point(|(size, _)| *size <= count)
        .min(VERIFICATION_US.len() - 1);
    let ((low_count, low_us), (high_count, high_us)) =
        (VERIFICATION_US[index - 1], VERIFICATION_US[index]);
    low_us + (count - low_count) * (high_us - low_us) / (high_count - low_count)
}

/// Returns the cost of sending or receiving a message that adds `frame_count` frames.
pub(crate) fn get_message_us(byte_count: u64, frame_count: u64) -> u64 {
    frame_count * FRAME_US + MESSAGE_US + byte_count / MESSAGE_BYTES_PER_US
}

pub(crate) fn get_admission_us(transfer_count: usize, refused_count: usize) -> u64 {
    REQUEST_US
        + refused_count as u64 * REFUSAL_US_PER_TRANSFER
        + transfer_count as u64 * ADMISSION_US_PER_TRANSFER
        + get_verification_us(transfer_count)
}

pub(crate) fn get_execution_us(block: &Block) -> u64 {
    block.get_transfer_count() as u64 * EXECUTION_US_PER_TRANSFER
}

pub(crate) fn get_index_load_us(key_count: u64) -> u64 {
    key_count / INDEX_LOAD_KEYS_PER_US
}

/// The threads that share the background core. Each has a FIFO queue.
#[derive(Clone, Copy, strum::EnumCount)]
enum Thread {
    /// Jobs and execution.
    Jobs,
    SmallRequests,
    LargeRequests,
}

/// Two cores. The foreground core receives, verifies, handles and sends messages, in order. The
/// background core runs jobs first, and shares the rest equally between small and large requests.
pub(crate) struct Processor {
    /// Multiplies every cost. At 0, all work takes no time.
    cost_factor: u64,
    /// Multiplies them again during a [`crate::Fault::SlowCpu`].
    pub slowdown_factor: u64,
    foreground_idle_us: u64,
    /// When the foreground core has also done its work for the batch lane, which all other work preempts.
    batch_lane_idle_us: u64,
    foreground_busy_us: u64,
    /// The time of the last [`Self::poll_busy_percent`], and the foreground core's busy time until then.
    load_sample_us: (u64, u64),
    background_idle_us: [u64; Thread::COUNT],
    history_idle_us: u64,
    /// The peers that have a frame in the current direction of the current step.
    framed_peers: ValidatorSet,
    pub busy_us: u64,
}

impl Processor {
    pub fn new(cost_factor: u64) -> Self {
        Self {
            cost_factor,
            slowdown_factor: 1,
            foreground_idle_us: 0,
            batch_lane_idle_us: 0,
            foreground_busy_us: 0,
            load_sample_us: (0, 0),
            background_idle_us: [0; Thread::COUNT],
            history_idle_us: 0,
            framed_peers: ValidatorSet::default(),
            busy_us: 0,
        }
    }

    fn charge_time(&mut self, cost_us: u64) -> u64 {
        let charged_us = self.cost_factor * self.slowdown_factor * cost_us;
        self.busy_us += charged_us;
        charged_us
    }

    /// Returns when the work ends.
    pub fn run_foreground(&mut self, now_us: u64, cost_us: u64) -> u64 {
        let charged_us = self.charge_time(cost_us);
        self.foreground_busy_us += charged_us;
        self.foreground_idle_us = self.foreground_idle_us.max(now_us) + charged_us;
        self.batch_lane_idle_us = self.batch_lane_idle_us.max(now_us) + charged_us;
        self.foreground_idle_us
    }

    /// The same for a message of the batch lane, if [`crate::Scenario::separates_batch_lane`].
    pub fn run_batch_lane(&mut self, now_us: u64, cost_us: u64) -> u64 {
        let charged_us = self.charge_time(cost_us);
        self.foreground_busy_us += charged_us;
        self.batch_lane_idle_us = self.batch_lane_idle_us.max(now_us) + charged_us;
        self.batch_lane_idle_us
    }

    /// Once in [`LOAD_INTERVAL_MS`], returns the foreground core's load since the last result.
    pub fn poll_busy_percent(&mut self, now_ms: u64) -> Option<u8> {
        let (now_us, (sampled_us, previous_busy_us)) = (now_ms * 1_000, self.load_sample_us);
        if now_us < sampled_us + 1_000 * LOAD_INTERVAL_MS {
            return None;
        }
        let busy_us = self.foreground_busy_us - self.batch_lane_idle_us.saturating_sub(now_us);
        self.load_sample_us = (now_us, busy_us);
        Some(
            (100 * busy_us.saturating_sub(previous_busy_us) / (now_us - sampled_us)).min(100) as u8,
        )
    }

    /// Returns the milliseconds until the work ends.
    pub fn run_background(&mut self, now_ms: u64, cost_us: u64) -> u64 {
        self.run_thread(Thread::Jobs, now_ms, cost_us)
    }

    /// Returns the milliseconds until a request with `transfer_count` transfers is admitted.
    pub fn run_admission(&mut self, now_ms: u64, cost_us: u64, transfer_count: usize) -> u64 {
        let thread = match transfer_count {
            ..=MAX_SMALL_REQUEST_TRANSFERS => Thread::SmallRequests,
            _ => Thread::LargeRequests,
        };
        self.run_thread(thread, now_ms, cost_us)
    }

    /// Jobs preempt requests, and two threads of requests each delay the other by their overlap. Work
    /// whose end was already returned keeps that end, and its thread's next work bears the delay.
    fn run_thread(&mut self, thread: Thread, now_ms: u64, cost_us: u64) -> u64 {
        let (own, cost_us) = (thread as usize, self.charge_time(cost_us));
        let is_job = matches!(thread, Thread::Jobs);
        let start_us = (self.background_idle_us[own])
            .max(self.background_idle_us[Thread::Jobs as usize])
            .max(now_ms * 1_000);
        let mut end_us = start_us + cost_us;
        for idle_us in (self.background_idle_us.iter_mut()).filter(|idle_us| **idle_us > start_us) {
            if is_job {
                *idle_us += cost_us;
            } else {
                let overlap_us = cost_us.min(*idle_us - start_us);
                *idle_us += overlap_us;
                end_us += overlap_us;
            }
        }
        self.background_idle_us[own] = end_us;
        end_us / 1_000 - now_ms
    }

    /// Returns the milliseconds until a sync reply leaves. Its thread has a low priority, so it
    /// delays no other work, and a byte budget.
    pub fn serve_history(
        &mut self,
        now_ms: u64,
        byte_count: u64,
        key_count: u64,
        bytes_per_second: u64,
    ) -> u64 {
        let cost_us = self
            .charge_time(byte_count / HISTORY_BYTES_PER_US + key_count * KEY_LIST_US_PER_TRANSFER);
        let start_us = self.history_idle_us.max(now_ms * 1_000);
        if self.cost_factor > 0 {
            self.history_idle_us =
                start_us + cost_us.max(byte_count * 1_000_000 / bytes_per_second);
        }
        (start_us + cost_us) / 1_000 - now_ms
    }

    pub fn get_history_delay_ms(&self, now_ms: u64) -> u64 {
        (self.history_idle_us / 1_000).saturating_sub(now_ms)
    }

    /// Returns the time until the queued jobs and executions have ended.
    pub fn get_job_delay_ms(&self, now_ms: u64) -> u64 {
        (self.background_idle_us[Thread::Jobs as usize] / 1_000).saturating_sub(now_ms)
    }

    /// Returns the time until the foreground core is idle.
    pub fn get_step_delay_ms(&self, now_ms: u64) -> u64 {
        (self.foreground_idle_us / 1_000).saturating_sub(now_ms)
    }

    /// Opens a frame for `peer`, and returns 1 if it had none and 0 otherwise.
    pub fn add_frame(&mut self, peer: ValidatorIndex) -> u64 {
        let is_new = !self.framed_peers.contains(peer);
        self.framed_peers.insert(peer);
        is_new.into()
    }

    pub fn close_frames(&mut self) {
        self.framed_peers = ValidatorSet::default();
    }
}

/// One direction of a network card. Lanes are separate connections, so the small messages of an
/// earlier lane do not wait for the bulk data of a later one.
#[derive(Clone)]
pub(crate) struct Port {
    rate_mbit_s: u64,
    idle_at_us: [u64; LANE_COUNT],
}

impl Port {
    pub fn new(rate_mbit_s: u64) -> Self {
        Self {
            rate_mbit_s,
            idle_at_us: [0; LANE_COUNT],
        }
    }

    /// Returns the time until all lanes are idle.
    pub fn get_queue_delay_ms(&self, now_ms: u64) -> u64 {
        (self.idle_at_us[LANE_COUNT - 1] / 1_000).saturating_sub(now_ms)
    }

    pub fn get_idle_at_us(&self, lane: usize) -> u64 {
        self.idle_at_us[lane]
    }

    /// Returns the interval in which the bytes pass.
    pub fn transmit_bytes(&mut self, lane: usize, now_us: u64, byte_count: u64) -> Range<u64> {
        let duration_us = (8 * byte_count).div_ceil(self.rate_mbit_s);
        for idle_at_us in &mut self.idle_at_us[lane..] {
            *idle_at_us = now_us.max(*idle_at_us) + duration_us;
        }
        self.idle_at_us[lane] - duration_us..self.idle_at_us[lane]
    }
}

/// Adds up the cost of all cryptographic calls.
#[derive(Clone, Default)]
pub(crate) struct Meter(Arc<AtomicU64>);

impl Meter {
    pub fn attach_to(&self, keyring: &mut Keyring) {
        keyring.verifier = Arc::new(Metered(keyring.verifier.clone(), self.clone()));
        for signer in &mut keyring.signers {
            *signer = Arc::new(Metered(signer.clone(), self.clone()));
        }
    }

    pub fn get_total_us(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

struct Metered<T: ?Sized>(Arc<T>, Meter);

impl<T: ?Sized> Metered<T> {
    fn charge_time(&self, cost_us: u64) -> &T {
        self.1.0.fetch_add(cost_us, Ordering::Relaxed);
        &self.0
    }
}

impl Signer for Metered<dyn Signer> {
    fn sign_with_share(&self, share: &CoinSecretShare, message: &[u8]) -> CoinShare {
        self.0.sign_with_share(share, message)
    }

    fn sign(&self, message: &[u8]) -> Signature {
        self.charge_time(SIGN_US).sign(message)
    }

    fn sign_coin_share(&self, message: &[u8]) -> CoinShare {
        self.charge_time(SIGN_COIN_SHARE_US)
            .sign_coin_share(message)
    }
}

impl Verifier for Metered<dyn Verifier> {
    fn bind_configuration(&self, configuration: &Configuration) -> Arc<dyn Verifier> {
        Arc::new(Self(
            self.0.bind_configuration(configuration),
            self.1.clone(),
        ))
    }

    fn verify_batch(&self, claims: &[Claim<'_>], transfers: &[TransferRef<'_>]) -> bool {
        self.charge_time(get_verification_us(
            claims.len() + iter_distinct_signatures(transfers).count(),
        ))
        .verify_batch(claims, transfers)
    }

    fn verify_coin(&self, message: &[u8], coin: &Coin) -> bool {
        self.charge_time(VERIFY_COIN_US).verify_coin(message, coin)
    }

    fn combine_coin(
        &self,
        message: &[u8],
        shares: &[(ValidatorIndex, CoinShare)],
    ) -> Result<Coin, Vec<ValidatorIndex>> {
        let result = self
            .charge_time(COMBINE_COIN_US)
            .combine_coin(message, shares);
        if result.is_err() {
            self.charge_time(shares.len() as u64 * VERIFY_COIN_US);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verification_cost_passes_through_the_measured_points() {
        let costs_us = [0, 1, 38, 375, 3_750, 7_125].map(get_verification_us);
        assert_eq!(costs_us, [0, 43, 232, 1_388, 8_250, 15_112]);
    }

    #[test]
    fn a_large_request_delays_no_job_and_no_work_is_lost() {
        let mut processor = Processor::new(1);
        assert_eq!(processor.run_admission(0, 1_000_000, 50_000), 1_000);
        assert_eq!(processor.run_background(0, 10_000), 10);
        assert_eq!(processor.run_background(0, 10_000), 20);
        assert_eq!(processor.run_admission(0, 100_000, 5_000), 1_120);
    }

    #[test]
    fn a_lane_waits_only_for_itself_and_earlier_lanes() {
        let mut port = Port::new(1_000);
        assert_eq!(port.transmit_bytes(2, 0, 125_000), 0..1_000);
        assert_eq!(port.transmit_bytes(0, 0, 1_250), 0..10);
        assert_eq!(port.transmit_bytes(2, 0, 125), 1_010..1_011);
    }
}
