//! The connections to other replicas than the home replica, which terminals share.
//!
//! Their number does not depend on the number of terminals, so failover cannot run out of file
//! descriptors, and most retries need no handshake. See `journal/client-failover.md`.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::runtime;
use tokio::runtime::Handle;
use wulan_types::ReplicaId;

use super::Connection;
use super::datagram_socket::DatagramSocket;
use crate::shared::Shared;

#[derive(PartialEq, Eq, Hash)]
struct PoolKey {
    /// A connection runs only while its runtime does.
    runtime_id: runtime::Id,
    connection_group: u64,
    replica: ReplicaId,
}

#[derive(Default)]
pub(crate) struct ConnectionPool {
    connections: Mutex<HashMap<PoolKey, Connection>>,
    /// By runtime, and by whether the socket is for IPv4.
    sockets: Mutex<HashMap<(runtime::Id, bool), Weak<DatagramSocket>>>,
}

impl ConnectionPool {
    /// Returns this runtime's UDP socket, and binds it if necessary.
    pub(super) fn get_datagram_socket(&self, is_ipv4: bool) -> Option<Arc<DatagramSocket>> {
        let mut sockets = self.sockets.lock();
        sockets.retain(|_, socket| socket.strong_count() > 0);
        let entry = sockets.entry((Handle::current().id(), is_ipv4)).or_default();
        let socket = entry
            .upgrade()
            .or_else(|| DatagramSocket::bind_any_port(is_ipv4).ok().map(Arc::new))?;
        *entry = Arc::downgrade(&socket);
        Some(socket)
    }

    /// Returns the connection of `client`'s group to `replica`, and opens it if necessary.
    pub(crate) fn get_connection(&self, client: &Arc<Shared>, replica: ReplicaId) -> Connection {
        let connection_group = client.options.connection_group;
        let key = PoolKey { runtime_id: Handle::current().id(), connection_group, replica };
        let mut connections = self.connections.lock();
        if let Some(connection) = connections.get(&key).filter(|connection| connection.is_open()) {
            return connection.clone();
        }
        if connections.len() == connections.capacity() {
            connections.retain(|_, connection| connection.is_open());
        }
        let connection = Connection::open(client, replica);
        connections.insert(key, connection.clone());
        connection
    }
}
