//! The handle through which a replica uses its links.

use std::sync::Arc;

use crate::emulator::Bottleneck;
use crate::quic::QuicTransport;
use crate::{
    LinkConditions, LinkStatistics, MAX_MESSAGE_BYTES, NetworkConfig, NetworkError, Outgoing,
    Receiver, tls,
};

/// What the threads of all transports share.
pub(crate) struct Context {
    pub config: NetworkConfig,
    pub receiver: Arc<dyn Receiver>,
    pub bottleneck: Bottleneck,
    pub started_at: std::time::Instant,
}

impl Context {
    pub fn get_time(&self) -> crate::Micros {
        self.started_at.elapsed().as_micros() as crate::Micros
    }
}

/// The links from one replica to all others. Dropping the last clone shuts them down.
#[derive(Clone)]
pub struct Network {
    quic: Arc<QuicTransport>,
}

impl Network {
    /// Binds `config.listen_address`, starts the threads and begins to connect.
    pub fn start(config: NetworkConfig, receiver: Arc<dyn Receiver>) -> Result<Self, NetworkError> {
        config.validate()?;
        let own_key = config.peers[usize::from(config.own_index)].transport_key;
        if tls::derive_transport_key(&config.transport_secret)? != own_key {
            return Err(NetworkError::InvalidConfig(format!(
                "transport_secret does not match the transport_key of peer {}",
                config.own_index
            )));
        }
        let started_at = std::time::Instant::now();
        let bottleneck = Bottleneck::default();
        let context = Arc::new(Context { config, receiver, bottleneck, started_at });
        Ok(Self { quic: Arc::new(QuicTransport::start(&context)?) })
    }

    /// Queues `messages`. Those for one peer share packets, and each thread wakes at most once.
    /// A message for a disconnected peer or a full queue is dropped.
    pub fn send(&self, mut messages: Vec<Outgoing>) {
        messages.retain(|outgoing| {
            let length = outgoing.message.len();
            if length > MAX_MESSAGE_BYTES {
                tracing::error!(length, MAX_MESSAGE_BYTES, "dropped an oversized message");
            }
            length <= MAX_MESSAGE_BYTES
        });
        self.quic.send(messages);
    }

    /// Returns the statistics of every link by replica index. The own entry is the default.
    pub fn get_link_statistics(&self) -> Vec<LinkStatistics> {
        self.quic.get_link_statistics()
    }

    /// Replaces the emulated conditions. They apply to every message sent after this call.
    pub fn set_link_conditions(&self, conditions: LinkConditions) {
        self.quic.set_link_conditions(&conditions);
    }

    /// Closes every link, and waits up to a second for the threads to release the port.
    pub fn shut_down(&self) {
        self.quic.shut_down();
    }
}
