//! Bounds the unfinished TLS handshakes, so that one source cannot cancel those of another.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};

use tokio::task::{AbortHandle, Id};

/// One host may have a whole /64 network.
const IPV6_NETWORK_MASK: Ipv6Addr = Ipv6Addr::from_bits(u128::MAX << 64);

pub(super) struct PendingHandshakes {
    max_count: usize,
    sources: HashMap<Id, IpAddr>,
    /// By source, oldest first.
    tasks: HashMap<IpAddr, VecDeque<AbortHandle>>,
}

impl PendingHandshakes {
    pub fn new(max_count: usize) -> Self {
        Self { max_count, sources: HashMap::new(), tasks: HashMap::new() }
    }

    /// Beyond the limit, cancels the oldest handshake of the source that has the most.
    pub fn add_task(&mut self, address: IpAddr, task: AbortHandle) {
        let source = match address.to_canonical() {
            IpAddr::V6(address) => (address & IPV6_NETWORK_MASK).into(),
            address => address,
        };
        self.sources.insert(task.id(), source);
        self.tasks.entry(source).or_default().push_back(task);
        if self.sources.len() > self.max_count
            && let Some(tasks) = self.tasks.values().max_by_key(|tasks| tasks.len())
        {
            tasks[0].abort();
            self.remove_task(tasks[0].id());
        }
    }

    pub fn remove_task(&mut self, id: Id) {
        let Some(source) = self.sources.remove(&id) else { return };
        let tasks = self.tasks.entry(source).or_default();
        tasks.retain(|task| task.id() != id);
        if tasks.is_empty() {
            self.tasks.remove(&source);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_HANDSHAKE_COUNT: usize = 1_024;

    #[tokio::test]
    async fn one_source_cancels_only_its_own_handshakes() {
        let mut handshakes = PendingHandshakes::new(MAX_HANDSHAKE_COUNT);
        let mut start_handshake = |address: String| {
            let task = tokio::spawn(std::future::pending::<()>());
            handshakes.add_task(address.parse().unwrap(), task.abort_handle());
            task
        };
        let [peer, oldest] =
            ["192.0.2.1", "2001:db8::"].map(String::from).map(&mut start_handshake);
        (0..2 * MAX_HANDSHAKE_COUNT)
            .for_each(|index| drop(start_handshake(format!("2001:db8::{index:x}"))));
        assert!(handshakes.sources.contains_key(&peer.id()));
        assert_eq!(handshakes.sources.len(), MAX_HANDSHAKE_COUNT);
        assert!(oldest.await.unwrap_err().is_cancelled());
    }
}
