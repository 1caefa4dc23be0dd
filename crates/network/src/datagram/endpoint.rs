//! Configures quinn for handshakes, datagrams and MTU discovery only.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, ConnectionId, ConnectionIdGenerator, Endpoint,
    EndpointConfig, InvalidCid, MtuDiscoveryConfig, ServerConfig, TransportConfig, VarInt,
};

use crate::config::{MAX_PACKET_BYTES, MIN_PACKET_BYTES};
use crate::context::Context;
use crate::{NetworkConfig, NetworkError, NetworkOptions, tls};

const CONNECTION_ID_BYTES: usize = 8;
/// A search for the path MTU ends within `packet_bytes` divided by this, after about eight sizes.
const MTU_PRECISION_DIVISOR: u16 = 256;
/// The search is repeated at this interval, to find a rise of the path MTU.
const MTU_SEARCH_INTERVAL: Duration = Duration::from_secs(10);
/// More than a link at 1 Gbit/s sends before it stalls.
pub const MAX_UNACKNOWLEDGED_PACKETS: u64 = 1 << 17;

/// Creates the endpoint of thread `thread_index`.
pub fn create_endpoint(
    context: &Context,
    thread_index: usize,
    allows_mtu_discovery: bool,
) -> Result<Endpoint, NetworkError> {
    let Context { config, keys, .. } = context;
    let crypto = QuicServerConfig::try_from(tls::create_link_server_config(config, keys)?);
    let mut server = ServerConfig::with_crypto(Arc::new(crypto.map_err(convert_error)?));
    server.transport_config(create_transport_config(&config.options)).migration(false);
    let mut endpoint = EndpointConfig::default();
    endpoint
        .cid_generator(move || {
            Box::new(SteeredIdGenerator {
                prefix: [thread_index as u8, rand::random(), rand::random()],
            })
        })
        .grease_quic_bit(false)
        .max_udp_payload_size(MAX_PACKET_BYTES)
        .map_err(convert_error)?;
    Ok(Endpoint::new(Arc::new(endpoint), Some(Arc::new(server)), allows_mtu_discovery, None))
}

/// Creates the configuration that dials the holder of `server_key`. The first connection id
/// begins with the dialer's index, which selects the peer's thread and emulated path.
pub fn create_client_config(
    config: &NetworkConfig,
    server_key: &[u8; 32],
) -> Result<ClientConfig, NetworkError> {
    let crypto = QuicClientConfig::try_from(tls::create_link_client_config(config, server_key)?);
    let mut client = ClientConfig::new(Arc::new(crypto.map_err(convert_error)?));
    let prefix = config.own_index.to_le_bytes();
    client
        .transport_config(create_transport_config(&config.options))
        .initial_dst_cid_provider(Arc::new(move || create_connection_id::<16>(&prefix)));
    Ok(client)
}

/// Returns the index that a dialer claims in its first connection id.
pub fn parse_claimed_index(connection_id: &ConnectionId) -> Option<u16> {
    connection_id.first_chunk().copied().map(u16::from_le_bytes)
}

fn create_transport_config(options: &NetworkOptions) -> Arc<TransportConfig> {
    // The link has its own acks, liveness and congestion control, so QUIC's are minimal.
    let mut ack_frequency = AckFrequencyConfig::default();
    ack_frequency
        .ack_eliciting_threshold(VarInt::from_u32(256))
        .reordering_threshold(VarInt::from_u32(0));
    // Loss can pass for a black hole, so a path must return to `packet_bytes` in one round trip.
    // The search begins at the midpoint of its bounds. `Session` drops the larger probes.
    let search_bound = options.packet_bytes.saturating_add(options.packet_bytes - MIN_PACKET_BYTES);
    let mut discovery = MtuDiscoveryConfig::default();
    discovery
        .upper_bound(search_bound)
        .minimum_change(options.packet_bytes / MTU_PRECISION_DIVISOR)
        .interval(MTU_SEARCH_INTERVAL)
        .black_hole_cooldown(Duration::ZERO);
    let mut transport = TransportConfig::default();
    transport
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(0))
        .max_idle_timeout(None)
        .initial_rtt(Duration::from_millis(100))
        .initial_mtu(MIN_PACKET_BYTES)
        .mtu_discovery_config(Some(discovery))
        .ack_frequency_config(Some(ack_frequency))
        .congestion_controller_factory(Arc::new(PacketWindow::default()));
    Arc::new(transport)
}

fn convert_error(error: impl std::error::Error) -> NetworkError {
    NetworkError::InvalidConfig(error.to_string())
}

fn create_connection_id<const LENGTH: usize>(prefix: &[u8]) -> ConnectionId {
    let mut bytes: [u8; LENGTH] = rand::random();
    bytes[..prefix.len()].copy_from_slice(prefix);
    ConnectionId::new(&bytes)
}

/// Generates connection ids that the kernel steers to one thread.
struct SteeredIdGenerator {
    /// The thread's index, and two random bytes by which the endpoint recognises its ids.
    prefix: [u8; 3],
}

impl ConnectionIdGenerator for SteeredIdGenerator {
    fn generate_cid(&mut self) -> ConnectionId {
        create_connection_id::<CONNECTION_ID_BYTES>(&self.prefix)
    }

    fn validate(&self, id: &ConnectionId) -> Result<(), InvalidCid> {
        id.starts_with(&self.prefix).then_some(()).ok_or(InvalidCid)
    }

    fn cid_len(&self) -> usize {
        CONNECTION_ID_BYTES
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

/// Leaves congestion control to the link. quinn tracks each packet until it or a later one is
/// acknowledged, so this closes the window to a peer that acknowledges only the link's packets.
#[derive(Clone, Copy, Default)]
pub struct PacketWindow {
    sent_number: u64,
    acknowledged_number: u64,
}

impl Controller for PacketWindow {
    fn on_sent(&mut self, _: Instant, _: u64, last_packet_number: u64) {
        self.sent_number = last_packet_number;
    }

    fn on_end_acks(&mut self, _: Instant, _: u64, _: bool, largest_number: Option<u64>) {
        self.acknowledged_number = largest_number.unwrap_or(0);
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        let count = self.sent_number.saturating_sub(self.acknowledged_number);
        // A window above `u32::MAX` disables quinn's pacer, which requires one above zero.
        if count < MAX_UNACKNOWLEDGED_PACKETS { 1 << 33 } else { 1 }
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(*self)
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for PacketWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(*self)
    }
}
