//! QUIC transport parameters.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, EndpointConfig, MtuDiscoveryConfig, ServerConfig,
    TransportConfig,
};

use super::congestion::ProvisionedRate;
use super::parity;
use crate::Lane;
use crate::stream::MAX_HANDSHAKE_BYTES;
use crate::tls::TlsContext;

/// With its parity header, such a datagram fills a 1,500-byte IPv6 packet.
pub(super) const MAX_DATAGRAM_BYTES: u16 = 1452 - parity::OVERHEAD_BYTES;
pub(super) const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(200);
pub(super) const MAX_ACK_DELAY: Duration = Duration::from_millis(25);
/// The packets that may arrive in order without an immediate acknowledgement.
pub(super) const ACK_THRESHOLD: u32 = 15;
/// The unread or unacknowledged data of one direction: a full block and the start of the next.
const STREAM_WINDOW_BYTES: u32 = 3 << 20;
/// Below the 30 s after which firewalls commonly discard the state of an idle UDP flow.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(25);
/// A Retry token returns after a round trip, so its lifetime limits the delay of a usable path.
const RETRY_TOKEN_LIFETIME: Duration = Duration::from_secs(3600);

fn create_transport_config() -> Arc<TransportConfig> {
    let mut ack_frequency = AckFrequencyConfig::default();
    ack_frequency
        .ack_eliciting_threshold(ACK_THRESHOLD.into())
        .max_ack_delay(Some(MAX_ACK_DELAY));
    let mut mtu_discovery = MtuDiscoveryConfig::default();
    mtu_discovery.upper_bound(MAX_DATAGRAM_BYTES);
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams(1u32.into())
        .datagram_receive_buffer_size(None)
        .stream_receive_window(STREAM_WINDOW_BYTES.into())
        .send_window(STREAM_WINDOW_BYTES.into())
        .crypto_buffer_size(MAX_HANDSHAKE_BYTES)
        // `QuicConnection::check_liveness` needs no packets on an idle link.
        .max_idle_timeout(None)
        .keep_alive_interval(Some(KEEP_ALIVE_INTERVAL))
        .initial_rtt(INITIAL_ROUND_TRIP)
        .ack_frequency_config(Some(ack_frequency))
        .mtu_discovery_config(Some(mtu_discovery))
        .congestion_controller_factory(Arc::new(ProvisionedRate::default()));
    Arc::new(config)
}

pub(super) fn create_endpoint(tls: &TlsContext) -> io::Result<quinn_proto::Endpoint> {
    let crypto = QuicServerConfig::try_from(tls.get_server_config()).map_err(io::Error::other)?;
    let mut server_config = ServerConfig::with_crypto(Arc::new(crypto));
    server_config
        .transport_config(create_transport_config())
        .migration(false)
        .retry_token_lifetime(RETRY_TOKEN_LIFETIME)
        .incoming_buffer_size(MAX_HANDSHAKE_BYTES as u64);
    let mut config = EndpointConfig::default();
    // The fixed bit distinguishes QUIC packets from parity shards.
    config.grease_quic_bit(false);
    Ok(quinn_proto::Endpoint::new(
        Arc::new(config),
        Some(Arc::new(server_config)),
        true,
        None,
    ))
}

pub(super) fn create_client_config(tls: &TlsContext, lane: Lane) -> io::Result<ClientConfig> {
    let crypto =
        QuicClientConfig::try_from(tls.create_client_config(lane)).map_err(io::Error::other)?;
    let mut config = ClientConfig::new(Arc::new(crypto));
    config.transport_config(create_transport_config());
    Ok(config)
}
