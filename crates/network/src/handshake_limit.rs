//! Limits the TLS handshakes of each source address, which cost the network thread two signature
//! operations before the peer is known.

use std::collections::HashMap;
use std::net::IpAddr;
use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use crate::token_bucket::TokenBucket;

const HANDSHAKES_PER_SECOND: NonZeroU64 = NonZeroU64::new(10).unwrap();
const REFILL_INTERVAL: Duration = Duration::from_millis(1_000 / HANDSHAKES_PER_SECOND.get());

/// One token bucket per address.
pub(crate) struct HandshakeLimit {
    burst_duration: Duration,
    buckets: HashMap<IpAddr, TokenBucket>,
}

impl HandshakeLimit {
    pub fn new(burst_count: usize) -> Self {
        Self {
            burst_duration: REFILL_INTERVAL * burst_count as u32,
            buckets: HashMap::new(),
        }
    }

    pub fn is_allowed(&self, ip: IpAddr, now: Instant) -> bool {
        (self.buckets.get(&ip)).is_none_or(|bucket| bucket.has_tokens(now))
    }

    pub fn charge_handshake(&mut self, ip: IpAddr, now: Instant) {
        let full_bucket = TokenBucket::new(HANDSHAKES_PER_SECOND, self.burst_duration, now);
        let bucket = self.buckets.entry(ip).or_insert(full_bucket);
        bucket.charge_tokens(1, now);
    }

    pub fn remove_full_buckets(&mut self, now: Instant) {
        self.buckets.retain(|_, bucket| !bucket.is_full(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exhausted_address_is_refused_until_it_refills_and_others_are_not() {
        let (mut limit, now) = (HandshakeLimit::new(3), Instant::now());
        let [busy_ip, other_ip] = [1, 2].map(|host| IpAddr::from([127, 0, 0, host]));
        for _ in 0..3 {
            assert!(limit.is_allowed(busy_ip, now));
            limit.charge_handshake(busy_ip, now);
        }
        assert!(!limit.is_allowed(busy_ip, now));
        assert!(limit.is_allowed(other_ip, now));
        assert!(limit.is_allowed(busy_ip, now + REFILL_INTERVAL));
    }
}
