//! Opens and closes all connections to one peer together.
//!
//! Otherwise the link would be reported as connected while a stale connection still drops messages.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{select_all, try_join_all};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use super::channel::Channel;
use super::{TIMEOUT, run_unless_isolated};
use crate::LinkConditions;
use crate::context::Context;
use crate::dial_schedule::DialSchedule;

/// The resolution of the dial schedule.
const DIAL_POLL_INTERVAL: Duration = Duration::from_millis(25);

pub struct Dialer {
    pub context: Arc<Context>,
    pub peer_index: u16,
    pub channels: Vec<Arc<Channel>>,
    pub conditions: watch::Receiver<LinkConditions>,
}

impl Dialer {
    /// Keeps the connections open until the runtime stops.
    pub async fn run(self) {
        let mut schedule = DialSchedule::new(self.context.get_address(self.peer_index));
        loop {
            let key = self.context.keys.find_key(self.peer_index);
            let Some(((key, _), address)) =
                key.and_then(|key| Some((key, schedule.poll_attempt(self.context.get_time())?)))
            else {
                sleep(DIAL_POLL_INTERVAL).await;
                continue;
            };

            let connections = self.run_connections(address, key);
            let connections = self.context.keys.run_until_retired(key, connections);
            let Err(error) = run_unless_isolated(&self.conditions, connections).await;
            tracing::debug!(peer = self.peer_index, %address, %error, "TCP connection ended");
            if self.channels.iter().any(|channel| channel.get_statistics().connected) {
                schedule.reset_backoff();
            }
            self.channels.iter().for_each(|channel| channel.reset_state());
        }
    }

    async fn run_connections(&self, address: SocketAddr, key: [u8; 32]) -> io::Result<Infallible> {
        let config = crate::tls::create_link_client_config(&self.context.config, &key);
        let connector = TlsConnector::from(Arc::new(config.map_err(io::Error::other)?));
        let attempts = self.channels.iter().map(|channel| channel.connect(address, &connector));
        let streams = timeout(TIMEOUT, try_join_all(attempts)).await??;
        self.channels.iter().for_each(|channel| channel.set_connected());
        self.context.receiver.handle_connected(self.peer_index);
        let connections = (self.channels.iter().zip(streams))
            .map(|(channel, stream)| Box::pin(channel.run_connection(stream, &self.conditions)));
        select_all(connections).await.0
    }
}
