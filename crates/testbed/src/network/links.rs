//! The emulated wide-area links of a local network.
//!
//! Proxy nodes `0..n` are the validators, and node `n + r` stands for all banks of region `r`.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use delmora_link_proxy::{Destination, LinkProxy, ProxyConfig, get_source_ip};

use crate::regions::{REGIONS, get_one_way_delay};
use crate::scenario::{Effect, ScheduledFault};

/// Each pair of validators has one connection for each of its three lanes.
const CONNECTIONS_PER_PAIR: usize = 3;
/// A bank connects to its active validator and to its standbys.
const CONNECTIONS_PER_BANK: usize = 4;
/// The proxy starts workers by the number of connections, so few busy ones count as many of this rate.
const BYTES_PER_CONNECTION_SECOND: f64 = 60_000.0;
const PARTS_PER_MILLION: f64 = 1e6;

/// The state of one direction of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct LinkState {
    delay: Duration,
    loss_ppm: u32,
    is_cut: bool,
}

/// The state of every directed link, indexed by source and destination node.
type LinkMatrix = Vec<Vec<LinkState>>;

pub(crate) struct Links {
    proxy: LinkProxy,
    validator_count: usize,
    matrix: LinkMatrix,
    bandwidths: Vec<Option<u64>>,
}

/// Returns the reference delays with `faults` added.
fn compute_matrix(validator_count: usize, faults: &[&ScheduledFault]) -> LinkMatrix {
    let nodes = 0..validator_count + REGIONS.len();
    let get_region = |node: usize| {
        node.checked_sub(validator_count)
            .unwrap_or(node % REGIONS.len())
    };
    let compute_state = |from: usize, to: usize| {
        let mut state = LinkState {
            delay: get_one_way_delay(get_region(from), get_region(to)),
            ..LinkState::default()
        };
        for fault in faults {
            let is_affected = |validator: usize, peer: usize| {
                fault.validators.binary_search(&validator).is_ok()
                    && fault
                        .peers
                        .as_ref()
                        .is_none_or(|peers| peers.binary_search(&peer).is_ok())
            };
            let (is_outbound, is_inbound) = (is_affected(from, to), is_affected(to, from));
            match fault.effect {
                Effect::CutOutbound => state.is_cut |= is_outbound,
                Effect::CutInbound => state.is_cut |= is_inbound,
                _ if !is_outbound && !is_inbound => {}
                Effect::Cut => state.is_cut = true,
                Effect::DelayMs(delay_ms) => state.delay += Duration::from_millis(delay_ms),
                Effect::LossPercent(percent) => {
                    state.loss_ppm = state
                        .loss_ppm
                        .max((percent / 100.0 * PARTS_PER_MILLION) as u32);
                }
                _ => {}
            }
        }
        state
    };
    nodes
        .clone()
        .map(|from| nodes.clone().map(|to| compute_state(from, to)).collect())
        .collect()
}

/// Calls `apply` with sources, destinations and a new value, as few times as row grouping permits:
/// each call is a round trip to every proxy worker.
fn apply_changes<T: Ord + Copy>(
    (old, new): (&LinkMatrix, &LinkMatrix),
    get_value: impl Fn(&LinkState) -> T,
    apply: impl Fn(&[usize], &[usize], T) -> io::Result<()>,
) -> io::Result<()> {
    let mut sources_by_change: BTreeMap<(T, Vec<usize>), Vec<usize>> = BTreeMap::new();
    for (from, (old_row, new_row)) in old.iter().zip(new).enumerate() {
        let mut destinations_by_value: BTreeMap<T, Vec<usize>> = BTreeMap::new();
        for (to, (old_state, new_state)) in old_row.iter().zip(new_row).enumerate() {
            if get_value(old_state) != get_value(new_state) {
                destinations_by_value
                    .entry(get_value(new_state))
                    .or_default()
                    .push(to);
            }
        }
        for change in destinations_by_value {
            sources_by_change.entry(change).or_default().push(from);
        }
    }
    sources_by_change
        .iter()
        .try_for_each(|((value, to), from)| apply(from, to, *value))
}

impl Links {
    /// Starts a proxy with the reference delays in front of every peer and API address.
    pub fn start_proxy(
        executable: &Path,
        peers: &[SocketAddr],
        apis: &[SocketAddr],
        bank_count: u32,
        peak_bytes_per_second: f64,
        seed: u64,
    ) -> Result<Self> {
        let validator_count = peers.len();
        let node_count = validator_count + REGIONS.len();
        let targets = peers.iter().enumerate().chain(apis.iter().enumerate());
        let connection_count = CONNECTIONS_PER_PAIR * validator_count * (validator_count - 1) / 2
            + CONNECTIONS_PER_BANK * bank_count as usize;
        let equivalent_count =
            peak_bytes_per_second * validator_count as f64 / BYTES_PER_CONNECTION_SECOND;
        let proxy = LinkProxy::start(&ProxyConfig {
            node_count,
            destinations: targets
                .map(|(node, &target)| Destination {
                    node,
                    target,
                    default_source: None,
                })
                .collect(),
            connection_count: connection_count.max(equivalent_count as usize),
            worker_command: Some(vec![executable.into(), "link-proxy".into()]),
            seed,
        })
        .context("cannot start the link proxy")?;
        let mut links = Self {
            proxy,
            validator_count,
            matrix: vec![vec![LinkState::default(); node_count]; node_count],
            bandwidths: vec![None; validator_count],
        };
        links.set_faults(&[])?;
        Ok(links)
    }

    /// Returns the proxy's addresses for the validators' peer ports and API ports.
    pub fn get_addresses(&self) -> (&[SocketAddr], &[SocketAddr]) {
        self.proxy
            .get_listen_addresses()
            .split_at(self.validator_count)
    }

    /// Returns the source address of each region's banks.
    pub fn get_bank_source_ips(&self) -> BTreeMap<String, IpAddr> {
        let nodes = REGIONS.iter().zip(self.validator_count..);
        nodes
            .map(|(region, node)| (region.to_string(), get_source_ip(node)))
            .collect()
    }

    /// Returns the percentage of the proxy's timers that fired late.
    pub fn get_late_percent(&self) -> Result<f64> {
        let statistics = self.proxy.get_statistics()?;
        Ok(100.0 * statistics.late_timer_count as f64 / statistics.timer_count.max(1) as f64)
    }

    /// Makes exactly `faults` effective on the links.
    pub fn set_faults(&mut self, faults: &[&ScheduledFault]) -> Result<()> {
        let matrix = compute_matrix(self.validator_count, faults);
        let (proxy, matrices) = (&self.proxy, (&self.matrix, &matrix));
        apply_changes(
            matrices,
            |state| state.delay,
            |from, to, delay| proxy.set_delay(from, to, delay),
        )?;
        apply_changes(
            matrices,
            |state| state.loss_ppm,
            |from, to, loss_ppm| proxy.set_loss(from, to, f64::from(loss_ppm) / PARTS_PER_MILLION),
        )?;
        apply_changes(
            matrices,
            |state| state.is_cut,
            |from, to, is_cut| {
                if is_cut {
                    proxy.cut(from, to)
                } else {
                    proxy.heal(from, to)
                }
            },
        )?;
        self.matrix = matrix;

        let mut validators_by_limit: BTreeMap<Option<u64>, Vec<usize>> = BTreeMap::new();
        for (validator, current) in self.bandwidths.iter_mut().enumerate() {
            let limits = faults.iter().filter_map(|fault| match fault.effect {
                Effect::BandwidthMbitS(rate) if fault.validators.contains(&validator) => {
                    Some((rate * 1e6) as u64)
                }
                _ => None,
            });
            let limit = limits.min();
            if std::mem::replace(current, limit) != limit {
                validators_by_limit
                    .entry(limit)
                    .or_default()
                    .push(validator);
            }
        }
        for (limit, validators) in validators_by_limit {
            proxy.set_bandwidth(&validators, limit)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_fault(
        effect: Effect,
        validators: &[usize],
        peers: Option<&[usize]>,
    ) -> ScheduledFault {
        let peers = peers.map(<[usize]>::to_vec);
        ScheduledFault {
            effect,
            validators: validators.to_vec(),
            peers,
            is_outage: false,
            start_ms: 0,
            end_ms: None,
        }
    }

    #[test]
    fn banks_have_the_delays_of_their_region() {
        let matrix = compute_matrix(5, &[]);
        let eu_west_banks = 5 + 2;
        assert_eq!(matrix[eu_west_banks][2].delay, Duration::from_micros(500));
        assert_eq!(matrix[eu_west_banks][3].delay, Duration::from_millis(100));
        assert_eq!(matrix[4][eu_west_banks].delay, Duration::from_millis(35));
    }

    #[test]
    fn faults_affect_only_their_links_and_directions() {
        let one_way = build_fault(Effect::CutOutbound, &[0], Some(&[1]));
        let delay = build_fault(Effect::DelayMs(400), &[1], None);
        let matrix = compute_matrix(4, &[&one_way, &delay]);
        let cut_count = matrix.iter().flatten().filter(|state| state.is_cut).count();
        assert!(matrix[0][1].is_cut && cut_count == 1);
        assert_eq!(
            [matrix[0][1].delay, matrix[1][0].delay],
            [Duration::from_millis(432); 2]
        );
        assert_eq!(matrix[0][2].delay, Duration::from_millis(35));
    }
}
