//! Connects the links to the core: encoding on the way out, decoding on the way in.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use parking_lot::RwLock;
use wulan_network::{Network, NetworkConfig, Outgoing, Peer, Priority, Receiver};
use wulan_replica::{Event, PeerMessage, Roster};
use wulan_types::{
    KeyGeneration, LinkMeasurement, NO_REPLICA, NodeId, Recipients, encode, encode_into,
};

use crate::Home;
use crate::activity::Counters;
use crate::clock::Clock;
use crate::inbox::Inbox;
use crate::process::{ConnectionLimits, raise_file_limit};
use crate::upgrade::UpgradeInbox;
use crate::violators::Violators;

type SharedKeyTable = Arc<parking_lot::RwLock<wulan_types::KeyTable>>;

/// Runs on the network's threads, which thereby do all decoding and hashing of payloads.
pub(crate) struct Decoder {
    pub inbox: Arc<Inbox>,
    pub counters: Arc<Counters>,
    pub violators: Arc<Violators>,
    pub upgrade_inbox: Arc<UpgradeInbox>,
    pub key_table: SharedKeyTable,
    pub clock: Clock,
}

impl Decoder {
    fn push_event(&self, peer: NodeId, event: Event, byte_count: usize) {
        if !self.inbox.push_peer_event(peer, event, byte_count) {
            self.counters.dropped_peer_messages.inc();
        }
    }
}

impl Receiver for Decoder {
    fn handle_message(&self, from: NodeId, key_generation: KeyGeneration, frame: Bytes) {
        if wulan_migration::is_upgrade_message(&frame) {
            return self.upgrade_inbox.handle_message(from, key_generation, frame);
        }
        let byte_count = frame.len();
        let key_table = self.key_table.read().clone();
        match PeerMessage::decode(frame, &key_table) {
            Ok(message) => {
                self.push_event(from, Event::Peer { from, key_generation, message }, byte_count)
            }
            Err(error) => {
                self.counters.malformed_peer_messages.inc();
                tracing::debug!(from, %error, "dropped a peer's message");
            }
        }
    }

    fn handle_connected(&self, peer: NodeId) {
        self.push_event(peer, Event::Connected(peer), 0);
    }

    fn handle_input_complete(&self, next_tick_at: Instant) {
        self.inbox.complete_input(next_tick_at);
    }

    fn is_suspended(&self, peer: NodeId) -> bool {
        self.violators.is_suspended(self.clock.get_time(), peer)
    }
}

/// The links to all other replicas.
#[derive(Clone)]
pub(crate) struct Peers {
    pub network: Network,
    pub key_table: SharedKeyTable,
    roster: Arc<RwLock<Arc<Roster>>>,
    counters: Arc<Counters>,
}

impl Peers {
    pub fn start_network(home: &Home, decoder: Decoder) -> Result<Self> {
        let (counters, key_table) = (decoder.counters.clone(), decoder.key_table.clone());
        let roster =
            Arc::new(RwLock::new(Roster::new(home.node_id, &home.key_history, None).into()));
        Ok(Self { network: start_links(home, Arc::new(decoder))?, key_table, counters, roster })
    }

    pub fn get_roster(&self) -> Arc<Roster> {
        self.roster.read().clone()
    }

    pub fn set_roster(&self, roster: Arc<Roster>) {
        self.network.set_peers(&list_peers(&roster));
        *self.roster.write() = roster;
    }

    /// Encodes `message` once for all its recipients.
    pub fn encode_message(
        &self,
        roster: &Roster,
        recipients: &Recipients,
        message: &PeerMessage,
    ) -> Outgoing {
        let priority = message.get_priority();
        let bytes = match priority {
            Priority::Control => encode(message),
            Priority::Batch | Priority::Bulk => encode_exactly(message),
        };
        let recipients = roster.list_nodes(recipients);
        if let Some(&recipient) = recipients.first() {
            let [own_id, recipient] = [roster.own_node, recipient]
                .map(|node| roster.find_member(node).unwrap_or(NO_REPLICA));
            let label = [("class", message.get_traffic_class(own_id, recipient))];
            let byte_count = (bytes.len() * recipients.len()) as u64;
            self.counters.sent_message_bytes.get_or_create(&label).inc_by(byte_count);
        }
        Outgoing {
            recipients,
            priority,
            message: bytes.into(),
            link_versions: message.get_link_versions(),
        }
    }

    pub fn get_measurements(&self) -> Vec<LinkMeasurement> {
        let (roster, statistics) = (self.get_roster(), self.network.get_link_statistics());
        let links = roster
            .member_nodes
            .iter()
            .map(|&node| (node, statistics.get(usize::from(node)).copied().unwrap_or_default()));
        links
            .map(|(peer, link)| LinkMeasurement {
                is_connected: link.connected || peer == roster.own_node,
                round_trip_us: link.round_trip_us,
                loss_ppm: link.loss_ppm,
                link_version: if link.connected { link.link_version } else { 0 },
            })
            .collect()
    }
}

pub(crate) fn list_peers(roster: &Roster) -> Vec<Peer> {
    let others = roster.entries.iter().filter(|&(&node, _)| node != roster.own_node);
    let peers = others.map(|(&node, entry)| Peer {
        index: node,
        is_observer: roster.find_member(node).is_none(),
        address: entry.peer_address.clone(),
        transport_key: entry.transport_key.0,
        key_generation: entry.key_generation,
    });
    peers.collect()
}

/// Binds the peer port, and begins to connect.
pub(crate) fn start_links(home: &Home, receiver: Arc<dyn Receiver>) -> Result<Network> {
    let peers = list_peers(&Roster::new(home.node_id, &home.key_history, None));
    let mut options = home.config.network.clone();
    options.select_thread_count(home.config.get_thread_count(), home.genesis.members.len());
    let config = NetworkConfig {
        own_index: home.node_id,
        cluster_id: home.key_history.get_committee().cluster_id.0,
        link_versions: wulan_types::LINK_VERSIONS,
        transport_secret: home.secrets.transport_seed,
        listen_address: home.config.peer_listen_address,
        resolver: wulan_network::create_system_resolver(),
        max_handshake_count: ConnectionLimits::new(raise_file_limit(), &home.config).handshakes,
        peers,
        options,
    };
    Ok(Network::start(config, receiver)?)
}

/// Sizes the buffer first, so that a large payload is copied once.
fn encode_exactly(message: &PeerMessage) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(borsh::object_length(message).unwrap_or(0));
    encode_into(&mut bytes, message);
    bytes
}
