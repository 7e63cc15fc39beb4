//! Limits the TLS handshakes of each source address, which cost the network thread two signature
//! operations before the peer is known.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

/// An address regains one handshake per interval.
const REFILL_INTERVAL: Duration = Duration::from_millis(100);

/// One token bucket per address.
pub(crate) struct HandshakeLimit {
    burst: Duration,
    /// When each bucket is full again.
    full_at: HashMap<IpAddr, Instant>,
}

impl HandshakeLimit {
    pub fn new(burst_count: usize) -> Self {
        Self {
            burst: REFILL_INTERVAL * burst_count as u32,
            full_at: HashMap::new(),
        }
    }

    pub fn is_allowed(&self, ip: IpAddr, now: Instant) -> bool {
        (self.full_at.get(&ip)).is_none_or(|full_at| *full_at < now + self.burst)
    }

    pub fn charge_handshake(&mut self, ip: IpAddr, now: Instant) {
        let full_at = self.full_at.entry(ip).or_insert(now);
        *full_at = now.max(*full_at) + REFILL_INTERVAL;
    }

    pub fn remove_full_buckets(&mut self, now: Instant) {
        self.full_at.retain(|_, full_at| *full_at > now);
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
