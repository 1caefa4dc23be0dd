//! The handle through which a replica uses its links.

use std::sync::Arc;
use std::time::Instant;

use crate::context::Context;
use crate::datagram::DatagramTransport;
use crate::message::InputRequest;
use crate::tcp::TcpTransport;
use crate::{
    EgressStatistics, LinkConditions, LinkStatistics, MAX_MESSAGE_BYTES, Micros, NetworkConfig,
    NetworkError, Outgoing, Peer, Receiver, Transport, tls,
};

/// The links from one replica to all others. Dropping the last clone shuts them down.
#[derive(Clone)]
pub struct Network {
    context: Arc<Context>,
    backend: Arc<Backend>,
}

enum Backend {
    Datagram(DatagramTransport),
    Tcp(TcpTransport),
}

impl Network {
    /// Binds `config.listen_address`, starts the threads and begins to connect.
    pub fn start(config: NetworkConfig, receiver: Arc<dyn Receiver>) -> Result<Self, NetworkError> {
        config.validate()?;
        let own_key = tls::derive_transport_key(&config.transport_secret)?;
        if config
            .peers
            .iter()
            .any(|peer| peer.index == config.own_index && peer.transport_key != own_key)
        {
            return Err(NetworkError::InvalidConfig(format!(
                "transport_secret does not match the transport_key of peer {}",
                config.own_index
            )));
        }
        let context = Context::new(config, receiver);
        let backend = match context.config.options.transport {
            Transport::Quic => Backend::Datagram(DatagramTransport::start(&context)?),
            Transport::Tcp => Backend::Tcp(TcpTransport::start(&context)?),
        };
        Ok(Self { context, backend: Arc::new(backend) })
    }

    /// Queues `messages`. Those for one peer share packets, and each thread wakes at most once.
    /// A message for a disconnected peer or a full queue is dropped.
    pub fn send(&self, messages: Vec<Outgoing>) {
        self.post_messages(messages, None);
    }

    /// Sends `messages`, and lets received packets wait until `next_tick_at`. Once they are
    /// delivered, [`Receiver::handle_input_complete`] runs.
    pub fn end_tick(&self, messages: Vec<Outgoing>, tick_interval: Micros, next_tick_at: Instant) {
        let receiver = self.context.receiver.clone();
        let request = InputRequest { receiver, tick_interval, next_tick_at };
        self.post_messages(messages, Some(Arc::new(request)));
    }

    fn post_messages(&self, mut messages: Vec<Outgoing>, request: Option<Arc<InputRequest>>) {
        messages.retain(|outgoing| {
            let length = outgoing.message.len();
            if length > MAX_MESSAGE_BYTES {
                tracing::error!(length, MAX_MESSAGE_BYTES, "dropped an oversized message");
            }
            length <= MAX_MESSAGE_BYTES
        });
        match &*self.backend {
            Backend::Datagram(datagram) => datagram.send(messages, request.as_ref()),
            Backend::Tcp(tcp) => tcp.send(messages),
        }
    }

    /// Returns the statistics of every link by replica index. The own entry is the default.
    pub fn get_link_statistics(&self) -> Vec<LinkStatistics> {
        let mut links = vec![LinkStatistics::default(); self.context.count_indexes()];
        match &*self.backend {
            Backend::Datagram(datagram) => datagram.copy_link_statistics(&mut links),
            Backend::Tcp(tcp) => tcp.copy_link_statistics(&mut links),
        }
        for (&index, address) in self.context.addresses.lock().iter() {
            if let Some(link) = links.get_mut(usize::from(index)) {
                link.is_address_unresolved = !link.connected && address.is_unresolved();
            }
        }
        links
    }

    /// Returns the load on the own interface. TCP connections are not included.
    pub fn get_egress_statistics(&self) -> EgressStatistics {
        match &*self.backend {
            Backend::Datagram(datagram) => datagram.get_egress_statistics(),
            Backend::Tcp(_) => EgressStatistics::default(),
        }
    }

    /// Returns how much of `socket_buffer_bytes` the kernel granted, or `None` with `tcp`.
    pub fn get_socket_buffer_bytes(&self) -> Option<usize> {
        match &*self.backend {
            Backend::Datagram(datagram) => Some(datagram.get_socket_buffer_bytes()),
            Backend::Tcp(_) => None,
        }
    }

    /// Replaces the peers. The link to a key that is no longer listed closes at once. A new address
    /// applies when its link is next dialed.
    pub fn set_peers(&self, peers: &[Peer]) {
        self.context.set_peers(peers);
        if let Backend::Tcp(tcp) = &*self.backend {
            tcp.update_peers(&self.context);
        }
    }

    /// Replaces the emulated conditions. They apply to every message sent after this call.
    pub fn set_link_conditions(&self, conditions: LinkConditions) {
        match &*self.backend {
            Backend::Datagram(datagram) => datagram.set_link_conditions(&conditions),
            Backend::Tcp(tcp) => tcp.set_link_conditions(&conditions),
        }
    }

    /// Closes every link, and waits up to a second for the threads to release the port.
    pub fn shut_down(&self) {
        match &*self.backend {
            Backend::Datagram(datagram) => datagram.shut_down(),
            Backend::Tcp(tcp) => tcp.shut_down(),
        }
    }
}
