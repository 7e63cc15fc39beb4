//! Further connections to one endpoint, for large blocks. They connect on their first request.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::Error;
use crate::connection::Connection;

/// A connection carries about 2 MB in a round trip, with Linux's default limit on send buffers.
pub(crate) const BULK_CONNECTION_COUNT: usize = 6;
/// The time of a smaller download is mostly the round trip.
const MIN_SAMPLE_BYTES: usize = 1_000_000;
/// A connection is slow if most others are this many times faster.
const SLOW_FACTOR: f64 = 3.0;

pub(crate) struct BulkConnections {
    connections: Vec<Arc<Connection>>,
    /// The rate of each socket's last large download, in bytes a second.
    rates: Mutex<[Option<f64>; BULK_CONNECTION_COUNT]>,
}

impl BulkConnections {
    pub fn new(create_connection: impl Fn() -> Result<Connection, Error>) -> Result<Self, Error> {
        let connections = (0..BULK_CONNECTION_COUNT).map(|_| create_connection().map(Arc::new));
        Ok(Self {
            connections: connections.collect::<Result<_, _>>()?,
            rates: Mutex::default(),
        })
    }

    /// Returns the first of the connections that have the fewest users.
    pub fn select_connection(&self) -> Arc<Connection> {
        let connection =
            (self.connections.iter()).min_by_key(|connection| Arc::strong_count(connection));
        connection.expect("there are some").clone()
    }

    /// See [`Connection::close`].
    pub fn close_connections(&self) {
        self.connections
            .iter()
            .for_each(|connection| connection.close());
    }

    /// Replaces `connection` if it is slow, since blocks are used in order and it would hold up all. A
    /// socket's first download includes its slow start, and is not judged. Returns whether it did.
    pub fn record_download(
        &self,
        connection: &Arc<Connection>,
        byte_count: usize,
        duration: Duration,
    ) -> bool {
        let index = (self.connections.iter()).position(|other| Arc::ptr_eq(other, connection));
        let Some(index) = index.filter(|_| byte_count >= MIN_SAMPLE_BYTES) else {
            return false;
        };
        let (rate, mut rates) = (
            byte_count as f64 / duration.as_secs_f64(),
            self.rates.lock(),
        );
        let has_earlier_download = rates[index].replace(rate).is_some();
        let faster_rates = rates
            .iter()
            .flatten()
            .filter(|other| **other > SLOW_FACTOR * rate);
        let is_slow = has_earlier_download && faster_rates.count() > BULK_CONNECTION_COUNT / 2;
        if is_slow {
            // The other rates may be from before the validator slowed down, so they count only once.
            *rates = Default::default();
            connection.release_socket();
        }
        is_slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pool::tests::create_pool;

    /// KB932.
    #[tokio::test]
    async fn a_connection_is_replaced_only_if_it_is_slower_than_the_others() {
        let (pool, _listener) = create_pool(4);
        let bulk = &pool.bulk_connections[0];
        let connections = [(); BULK_CONNECTION_COUNT].map(|()| bulk.select_connection());
        let list_replaced = |durations_ms: [u64; BULK_CONNECTION_COUNT]| {
            Vec::from_iter((0..BULK_CONNECTION_COUNT).filter(|&index| {
                let duration = Duration::from_millis(durations_ms[index]);
                bulk.record_download(&connections[index], 16_000_000, duration)
            }))
        };
        let one_slow = [800, 800, 800, 800, 800, 4000];
        assert_eq!(list_replaced(one_slow), [0; 0]);
        assert_eq!(list_replaced(one_slow), [5]);
        assert_eq!(list_replaced([800; 6]), [0; 0]);
        // A validator that slows down gets one new connection.
        assert_eq!(list_replaced([9000; 6]), [0]);
        assert_eq!(list_replaced([9000; 6]), [0; 0]);
    }
}
