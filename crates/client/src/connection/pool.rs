//! The connections to other replicas than the home replica, which terminals share.
//!
//! Their number does not depend on the number of terminals, so failover cannot run out of file
//! descriptors, and most retries need no handshake. See `journal/client-failover.md`.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::runtime::{self, Handle};
use wulan_types::ReplicaId;

use super::Connection;
use crate::client::Shared;

#[derive(PartialEq, Eq, Hash)]
struct PoolKey {
    /// A connection runs only while its runtime does.
    runtime_id: runtime::Id,
    connection_group: u64,
    replica: ReplicaId,
}

#[derive(Default)]
pub(crate) struct ConnectionPool(Mutex<HashMap<PoolKey, Connection>>);

impl ConnectionPool {
    /// Returns the connection of `client`'s group to `replica`, and opens it if necessary.
    pub(crate) fn get_connection(&self, client: &Arc<Shared>, replica: ReplicaId) -> Connection {
        let connection_group = client.options.connection_group;
        let key = PoolKey { runtime_id: Handle::current().id(), connection_group, replica };
        let mut connections = self.0.lock();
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
