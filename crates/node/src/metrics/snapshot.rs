//! Metrics that are read from the core's snapshot, the network and the process at each scrape.

use std::fmt;
use std::sync::Arc;

use delmora_core::{Footprint, Report};
use delmora_network::{Counters, PeerCounters};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;

use super::encoding::{encode_family, encode_gauges, encode_metric};
use super::process;
use super::storage::encode_storage;
use crate::health::{
    NonVoters, describe_hung_disk, get_network_slot, get_unready_reason, has_duplicate_key,
};
use crate::state::SharedState;

pub(super) struct SnapshotCollector {
    pub state: Arc<SharedState>,
    pub network: delmora_network::Handle,
}

impl fmt::Debug for SnapshotCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SnapshotCollector")
    }
}

impl Collector for SnapshotCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let snapshot = self.state.core.lock().clone();
        self.encode_status(&mut encoder, &snapshot.report)?;
        self.encode_peers(&mut encoder, &snapshot.report)?;
        encode_footprint(&mut encoder, snapshot.footprint)?;
        encode_storage(&mut encoder, &self.state.reader)?;
        let events = snapshot.event_counts.iter();
        let events = events
            .map(|(event, count)| ([("event", <&str>::from(event))], ConstCounter::new(*count)));
        encode_family(
            &mut encoder,
            "delmora_core_events",
            "Protocol events.",
            events,
        )?;
        encode_traffic(&mut encoder, &self.network.get_counters())?;
        encode_metric(
            &mut encoder,
            "delmora_tcp_bbr_failures",
            "TCP connections for which the kernel refused BBR.",
            ConstCounter::new(delmora_tcp::get_bbr_failure_count()),
        )?;
        encode_peer_traffic(&mut encoder, &self.network.get_peer_counters())?;
        process::encode_process(&mut encoder)
    }
}

impl SnapshotCollector {
    fn encode_status(&self, encoder: &mut DescriptorEncoder, report: &Report) -> fmt::Result {
        let (state, committee) = (&self.state, self.state.get_committee());
        let is_healthy = report.is_ready && get_unready_reason(state).is_none();
        let is_disk_failing = state
            .get_disk_failure()
            .or_else(|| describe_hung_disk(state))
            .is_some();
        let gauges = [
            (
                "delmora_finalized_slot",
                "Highest finalized slot.",
                state.get_finalized_slot().0 as f64,
            ),
            (
                "delmora_network_finalized_slot",
                "Highest slot that f + 1 validators report.",
                get_network_slot(&committee, report).0 as f64,
            ),
            (
                "delmora_signing_floor",
                "No slot through this one is signed.",
                report.signing_floor.0 as f64,
            ),
            (
                "delmora_awaiting_signing_floor",
                "1 from a loss of state until the floor is set.",
                report.is_awaiting_floor.into(),
            ),
            (
                "delmora_caught_up",
                "1 once the rejoin is done.",
                report.is_ready.into(),
            ),
            (
                "delmora_ready",
                "1 while /readyz succeeds.",
                is_healthy.into(),
            ),
            (
                "delmora_disk_failing",
                "1 while a disk operation hangs or is being retried.",
                is_disk_failing.into(),
            ),
            (
                "delmora_quorum_reachable",
                "1 while a quorum responds.",
                report.is_quorum_reachable.into(),
            ),
            (
                "delmora_fault_margin",
                "Validators that respond and can sign, beyond the quorum.",
                NonVoters::from_report(&committee, report).get_fault_margin(&committee) as f64,
            ),
            (
                "delmora_history_margin",
                "Validators that respond, can sign and store the whole chain, beyond the quorum.",
                report.count_holders() as f64 - committee.get_quorum() as f64,
            ),
            (
                "delmora_duplicate_key",
                "1 while more than f peers see two processes with this key.",
                has_duplicate_key(state).into(),
            ),
            (
                "delmora_connected_peers",
                "Peers whose consensus lane is up.",
                self.network.get_connected_peer_count() as f64,
            ),
            (
                "delmora_clock_offset_seconds",
                "The peers' clock minus the local clock.",
                report.clock_offset_ms as f64 / 1e3,
            ),
        ];
        encode_gauges(encoder, &gauges)
    }

    fn encode_peers(&self, encoder: &mut DescriptorEncoder, report: &Report) -> fmt::Result {
        let committee = self.state.get_committee();
        let peers = report
            .peers
            .iter()
            .filter_map(|peer| Some((committee.find_validator(peer.validator)?, peer)));
        let peers = peers
            .filter(|(info, _)| info.index != self.state.own_index)
            .map(|(info, peer)| {
                (
                    [
                        ("peer", info.index.to_string()),
                        ("region", info.region.clone()),
                    ],
                    peer,
                )
            });
        let lags = peers.clone().map(|(labels, peer)| {
            (
                labels,
                ConstGauge::new(report.finalized.0.saturating_sub(peer.finalized.0)),
            )
        });
        encode_family(
            encoder,
            "delmora_peer_lag_slots",
            "Finalized slot minus the peer's last reported one.",
            lags,
        )?;
        let flags = peers.map(|(labels, peer)| {
            (
                labels,
                ConstGauge::new(u64::from(peer.is_responsive && !peer.cannot_sign)),
            )
        });
        encode_family(
            encoder,
            "delmora_peer_responsive",
            "1 while the peer sends statuses and can sign.",
            flags,
        )
    }
}

fn encode_footprint(encoder: &mut DescriptorEncoder, footprint: Footprint) -> fmt::Result {
    let gauges = [
        (
            "delmora_core_instances",
            "Open slots.",
            footprint.instance_count,
        ),
        (
            "delmora_core_timers",
            "Armed timers.",
            footprint.timer_count,
        ),
        (
            "delmora_core_fetches",
            "Items being fetched from peers.",
            footprint.fetch_count,
        ),
        (
            "delmora_core_manifests",
            "Block manifests in memory.",
            footprint.manifest_count,
        ),
        (
            "delmora_core_pool_batches",
            "Batches in the pool.",
            footprint.pool_entry_count,
        ),
        (
            "delmora_core_pool_bytes",
            "Size of the batches in the pool.",
            footprint.pool_bytes,
        ),
        (
            "delmora_core_pending_bytes",
            "Size of own transfers that are not finalized.",
            footprint.pending_bytes,
        ),
    ];
    encode_gauges(
        encoder,
        &gauges.map(|(name, help, value)| (name, help, value as f64)),
    )
}

fn encode_traffic(encoder: &mut DescriptorEncoder, rows: &[Counters]) -> fmt::Result {
    type Column = (&'static str, &'static str, fn(&Counters) -> u64);
    let columns: [Column; 6] = [
        ("delmora_network_frames_sent", "Socket writes.", |row| {
            row.frames_sent
        }),
        ("delmora_network_messages_sent", "Messages sent.", |row| {
            row.messages_sent
        }),
        ("delmora_network_bytes_sent", "TLS bytes sent.", |row| {
            row.bytes_sent
        }),
        (
            "delmora_network_messages_received",
            "Messages received.",
            |row| row.messages_received,
        ),
        (
            "delmora_network_bytes_received",
            "TLS bytes received.",
            |row| row.bytes_received,
        ),
        (
            "delmora_network_messages_dropped",
            "Messages for a closed link or a full queue.",
            |row| row.messages_dropped,
        ),
    ];
    columns.into_iter().try_for_each(|(name, help, get_value)| {
        let series = rows.iter().map(|row| {
            (
                [("lane", row.lane.as_str()), ("scope", row.scope.as_str())],
                ConstCounter::new(get_value(row)),
            )
        });
        encode_family(encoder, name, help, series)
    })
}

fn encode_peer_traffic(encoder: &mut DescriptorEncoder, peers: &[PeerCounters]) -> fmt::Result {
    type Column = (&'static str, &'static str, fn(&PeerCounters) -> u64);
    let counters: [Column; 4] = [
        (
            "delmora_peer_messages_received",
            "Messages from the peer.",
            |peer| peer.messages_received,
        ),
        (
            "delmora_peer_bytes_received",
            "Payload bytes from the peer.",
            |peer| peer.bytes_received,
        ),
        (
            "delmora_peer_connections",
            "Connections with the peer, on all lanes.",
            |peer| peer.connection_count,
        ),
        ("delmora_peer_bans", "Bans of the peer.", |peer| {
            peer.ban_count
        }),
    ];
    let gauges: [Column; 3] = [
        (
            "delmora_peer_banned",
            "1 while the peer is banned.",
            |peer| peer.is_banned.into(),
        ),
        (
            "delmora_peer_duplicate_key",
            "1 while two processes use the peer's key.",
            |peer| peer.has_duplicate_key.into(),
        ),
        (
            "delmora_peer_reports_duplicate_key",
            "1 while the peer reports two processes with this validator's key.",
            |peer| peer.reports_own_duplicate_key.into(),
        ),
    ];
    let rows = peers
        .iter()
        .enumerate()
        .map(|(index, peer)| ([("peer", index)], peer));
    for (name, help, get_value) in counters {
        let series = rows
            .clone()
            .map(|(labels, peer)| (labels, ConstCounter::new(get_value(peer))));
        encode_family(encoder, name, help, series)?;
    }
    gauges.into_iter().try_for_each(|(name, help, get_value)| {
        let series = rows
            .clone()
            .map(|(labels, peer)| (labels, ConstGauge::new(get_value(peer))));
        encode_family(encoder, name, help, series)
    })
}
