//! Loopback ports for a local network.
//!
//! Validators restart on their ports, so the kernel cannot assign them. They are taken in blocks
//! from below the ephemeral range, and a listener on each block's first port keeps other local
//! networks out of that block.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use rand::Rng;

const BLOCK_SIZE: u16 = 16;
const BLOCKS: Range<u16> = 10_000 / BLOCK_SIZE..28_000 / BLOCK_SIZE;

/// Ports that were free when they were reserved. Dropping it releases their blocks.
pub(crate) struct PortReservation {
    pub ports: Vec<u16>,
    _block_listeners: Vec<TcpListener>,
}

fn bind_port(port: u16) -> std::io::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
}

impl PortReservation {
    /// Checks that the `count` ports from `base_port` on are free.
    pub fn reserve_range(base_port: u16, count: usize) -> Result<Self> {
        let ports: Vec<u16> = (base_port..=u16::MAX).take(count).collect();
        ensure!(
            base_port > 0 && ports.len() == count,
            "base_port is {base_port}, expected 1 to {} for {count} ports",
            65_536 - count
        );
        for &port in &ports {
            bind_port(port).with_context(|| {
                format!("port {port} is unavailable (base_port is {base_port})")
            })?;
        }
        Ok(Self {
            ports,
            _block_listeners: Vec::new(),
        })
    }

    /// Finds `count` free ports, starting in the block of `preferred_port` or else in a random one.
    pub fn reserve_free(preferred_port: Option<u16>, count: usize) -> Result<Self> {
        let first_block = preferred_port
            .map(|port| port / BLOCK_SIZE)
            .filter(|block| BLOCKS.contains(block))
            .unwrap_or_else(|| rand::rng().random_range(BLOCKS));
        let (mut ports, mut listeners) = (Vec::new(), Vec::new());
        for block in (first_block..BLOCKS.end).chain(BLOCKS.start..first_block) {
            let first_port = block * BLOCK_SIZE;
            let Ok(listener) = bind_port(first_port) else {
                continue;
            };
            listeners.push(listener);
            let free_ports =
                (first_port + 1..first_port + BLOCK_SIZE).filter(|&port| bind_port(port).is_ok());
            ports.extend(free_ports.take(count - ports.len()));
            if ports.len() == count {
                break;
            }
        }
        ensure!(
            ports.len() == count,
            "found {} free loopback ports, expected {count}",
            ports.len()
        );
        Ok(Self {
            ports,
            _block_listeners: listeners,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservations_with_the_same_preference_are_disjoint() {
        let first = PortReservation::reserve_free(None, 20).unwrap();
        let second = PortReservation::reserve_free(Some(first.ports[0]), 20).unwrap();
        assert_eq!((first.ports.len(), second.ports.len()), (20, 20));
        assert!(first.ports.iter().all(|port| !second.ports.contains(port)));
    }

    #[test]
    fn occupied_base_port_is_named() {
        let listener = bind_port(0).unwrap();
        let port = listener.local_addr().unwrap().port();
        let error = PortReservation::reserve_range(port, 1).err().unwrap();
        assert!(
            error
                .to_string()
                .contains(&format!("port {port} is unavailable"))
        );
    }
}
