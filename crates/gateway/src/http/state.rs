//! What all calls share.

use std::sync::Arc;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::messages::MessageService;
use crate::reservations::ReservationIndex;
use crate::terminal::Terminal;

/// Of the bodies that are being received, parsed or paid.
const MAX_BODY_BYTES: usize = 512 << 20;
/// Each may hold 12 pages of the feed.
const MAX_STREAMS: usize = 16;

pub(super) type LabelledCounter = Family<[(&'static str, &'static str); 1], Counter>;

pub(super) struct GatewayState {
    pub terminal: Arc<Terminal>,
    pub messages: Arc<MessageService>,
    pub reservations: Arc<ReservationIndex>,
    pub byte_permits: Semaphore,
    pub stream_permits: Arc<Semaphore>,
    pub stop: CancellationToken,
    pub transaction_counts: LabelledCounter,
    pub refusal_counts: LabelledCounter,
}

impl GatewayState {
    pub fn new(
        terminal: Arc<Terminal>,
        max_transactions: usize,
        max_connections: usize,
        stop: CancellationToken,
    ) -> Arc<Self> {
        let reservations = Arc::<ReservationIndex>::default();
        Arc::new(Self {
            messages: MessageService::new(
                terminal.clone(),
                reservations.clone(),
                max_connections * 3 / 4,
                max_transactions,
            ),
            terminal,
            reservations,
            byte_permits: Semaphore::new(MAX_BODY_BYTES),
            stream_permits: Semaphore::new(MAX_STREAMS).into(),
            stop,
            transaction_counts: Family::default(),
            refusal_counts: Family::default(),
        })
    }
}
