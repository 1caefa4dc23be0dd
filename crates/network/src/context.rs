//! What the transports of one replica share.

use std::sync::Arc;
use std::time::Instant;

use crate::address::PeerAddress;
use crate::egress::InterfaceCounter;
use crate::emulator::Bottleneck;
use crate::peer_keys::PeerKeys;
use crate::{Micros, NetworkConfig, Receiver};

/// What the threads of all transports share.
pub(crate) struct Context {
    /// Its `peers` are those of the start.
    pub config: NetworkConfig,
    pub keys: PeerKeys,
    pub receiver: Arc<dyn Receiver>,
    pub bottleneck: Bottleneck,
    pub interface_counter: InterfaceCounter,
    pub started_at: Instant,
    /// By replica index.
    pub addresses: Vec<Arc<PeerAddress>>,
}

impl Context {
    pub fn get_address(&self, peer_index: u16) -> &Arc<PeerAddress> {
        &self.addresses[usize::from(peer_index)]
    }

    pub fn get_time(&self) -> Micros {
        self.convert_instant(Instant::now())
    }

    pub fn convert_instant(&self, instant: Instant) -> Micros {
        instant.saturating_duration_since(self.started_at).as_micros() as Micros
    }
}
