//! Delays and drops the datagrams between validators 0 and 1.

use std::net::UdpSocket;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use socket2::SockRef;

use super::harness::{Cluster, Validator};

const ONE_WAY_DELAY: Duration = Duration::from_millis(20);

/// The state of one direction.
#[derive(Default)]
pub struct Direction {
    /// Every datagram with a multiple of this number is dropped, and none if it is 0.
    pub loss_period: AtomicUsize,
    /// The delay beyond `ONE_WAY_DELAY`.
    pub extra_delay_ms: AtomicU64,
    /// Datagrams of parity groups.
    pub shard_count: AtomicUsize,
    /// Longer datagrams are dropped, and none if it is 0.
    pub max_datagram_bytes: AtomicUsize,
    /// Such datagrams in parity groups of several datagrams, which excludes MTU probes.
    pub oversized_shard_count: AtomicUsize,
}

/// Its threads exit when it is dropped.
pub struct PacketRelay {
    /// By the index of the validator that sends to the socket.
    sockets: [UdpSocket; 2],
    /// By the index of the sending validator.
    pub directions: [Arc<Direction>; 2],
}

impl PacketRelay {
    pub fn new(cluster: &Cluster) -> Self {
        let sockets = [0, 1].map(|_| UdpSocket::bind("127.0.0.2:0").unwrap());
        let directions = [0, 1].map(|source| {
            let [input, output] =
                [source, 1 - source].map(|side| sockets[side].try_clone().unwrap());
            let (direction, (sender, receiver)) = (Arc::<Direction>::default(), mpsc::channel());
            let (state, target) = (
                Arc::downgrade(&direction),
                cluster.get_direct_address(1 - source),
            );
            thread::spawn(move || filter_datagrams(&input, &state, &sender));
            thread::spawn(move || {
                for (due_at, datagram) in receiver {
                    thread::sleep(due_at - Instant::now());
                    output.send_to(&datagram, target).unwrap();
                }
            });
            direction
        });
        Self {
            sockets,
            directions,
        }
    }

    pub fn start_validator(&self, cluster: &Cluster, index: usize) -> Validator {
        let mut config = cluster.build_config(index);
        let address = self.sockets[index].local_addr().unwrap();
        config.peer_addresses = [((1 - index).to_string(), address.to_string())].into();
        cluster
            .start_with_config(index, &config, &cluster.dealt)
            .unwrap()
    }

    pub fn set_loss_periods(&self, periods: [usize; 2]) {
        for (direction, period) in self.directions.iter().zip(periods) {
            direction.loss_period.store(period, Ordering::Relaxed);
        }
    }
}

fn filter_datagrams(
    socket: &UdpSocket,
    state: &Weak<Direction>,
    output: &mpsc::Sender<(Instant, Vec<u8>)>,
) {
    socket.set_read_timeout(Some(ONE_WAY_DELAY)).unwrap();
    SockRef::from(socket).set_recv_buffer_size(4 << 20).unwrap();
    let (mut buffer, mut datagram_count) = ([0; 1500], 0usize);
    while let Some(direction) = state.upgrade() {
        let Ok(byte_count) = socket.recv(&mut buffer) else {
            continue;
        };
        if (1..byte_count).contains(&direction.max_datagram_bytes.load(Ordering::Relaxed)) {
            // The fields are the group's datagram length and total length.
            let is_in_larger_group = buffer[0] == 0 && buffer[5..7] < buffer[7..9];
            direction
                .oversized_shard_count
                .fetch_add(is_in_larger_group.into(), Ordering::Relaxed);
            continue;
        }
        datagram_count += 1;
        direction
            .shard_count
            .fetch_add((buffer[0] == 0).into(), Ordering::Relaxed);
        if !datagram_count.is_multiple_of(direction.loss_period.load(Ordering::Relaxed)) {
            let datagram = buffer[..byte_count].to_vec();
            let extra_delay =
                Duration::from_millis(direction.extra_delay_ms.load(Ordering::Relaxed));
            output
                .send((Instant::now() + ONE_WAY_DELAY + extra_delay, datagram))
                .unwrap();
        }
    }
}
