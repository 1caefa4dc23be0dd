//! Receives the peers' upgrade messages, and answers the peers that are still upgrading.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use wulan_migration::{UpgradeResponder, is_upgrade_message};
use wulan_network::{Network, Outgoing, Priority, Receiver};
use wulan_types::{KeyGeneration, ReplicaId};

use crate::clock::Clock;

const CACHE_LIFETIME: Duration = Duration::from_secs(10);
/// Of one peer. Further messages are dropped, and their senders repeat them.
const MAX_QUEUED_BYTES: usize = 32 << 20;
const MAX_QUEUED_COUNT: usize = 256;

/// The upgrade messages that each peer has sent.
pub(crate) struct UpgradeInbox {
    queues: Mutex<Vec<Vec<(KeyGeneration, Bytes)>>>,
    arrival: Condvar,
}

impl UpgradeInbox {
    pub fn new(member_count: usize) -> Arc<Self> {
        Arc::new(Self { queues: vec![Vec::new(); member_count].into(), arrival: Condvar::new() })
    }

    pub fn take_messages(&self, timeout: Duration) -> Vec<(ReplicaId, KeyGeneration, Bytes)> {
        let mut queues = self.queues.lock();
        self.arrival.wait_while_for(
            &mut queues,
            |queues| queues.iter().all(Vec::is_empty),
            timeout,
        );
        let queues = (0..).zip(queues.iter_mut());
        queues
            .flat_map(|(peer, queue)| {
                queue.drain(..).map(move |(generation, frame)| (peer, generation, frame))
            })
            .collect()
    }
}

impl Receiver for UpgradeInbox {
    fn handle_message(&self, from: ReplicaId, key_generation: KeyGeneration, frame: Bytes) {
        let mut queues = self.queues.lock();
        // Only the nodes of the genesis have run an earlier release.
        let Some(queue) = queues.get_mut(usize::from(from)) else { return };
        let queued_bytes: usize = queue.iter().map(|(_, frame)| frame.len()).sum();
        if is_upgrade_message(&frame)
            && queue.len() < MAX_QUEUED_COUNT
            && queued_bytes < MAX_QUEUED_BYTES
        {
            queue.push((key_generation, frame));
            self.arrival.notify_one();
        }
    }

    fn handle_connected(&self, _: ReplicaId) {}
}

pub(crate) fn send_frame(network: &Network, recipients: Vec<ReplicaId>, frame: Vec<u8>) {
    network.send(vec![Outgoing::new(recipients, Priority::Bulk, frame.into())]);
}

/// Answers the peers that are still upgrading, for as long as the process runs.
pub(crate) fn answer_upgrades(
    mut responder: UpgradeResponder,
    inbox: &UpgradeInbox,
    network: &Network,
) {
    let clock = Clock::new();
    loop {
        let messages = inbox.take_messages(CACHE_LIFETIME);
        if messages.is_empty() {
            responder.clear_cache();
        }
        for (peer, _, frame) in messages {
            if let Some(answer) = responder.answer_message(clock.get_time(), peer, &frame) {
                send_frame(network, vec![peer], answer);
            }
        }
    }
}
