//! The `quic` transport. Each thread owns a socket and a share of the peers.

mod admission;
mod burst;
mod connection;
mod endpoint;
mod mailbox;
mod output;
mod peer;
mod session;
mod socket;
#[cfg(test)]
mod tests;
mod wake_schedule;
mod worker;

use std::sync::Arc;
use std::thread;

use self::mailbox::Mailbox;
use self::socket::Sockets;
use self::worker::{Worker, get_thread_index};
use crate::context::Context;
use crate::message::InputRequest;
use crate::{EgressStatistics, LinkConditions, LinkStatistics, NetworkError, Outgoing};

pub struct DatagramTransport {
    mailboxes: Vec<Arc<Mailbox>>,

    socket_buffer_bytes: usize,
}

impl DatagramTransport {
    pub fn start(context: &Arc<Context>) -> Result<Self, NetworkError> {
        let config = &context.config;
        let address = config.listen_address;
        let sockets = Sockets::bind_listeners(address, &config.options)
            .map_err(|source| NetworkError::Listen { address, source })?;
        let requested_bytes = config.options.socket_buffer_bytes;
        let granted_bytes = sockets[0].get_buffer_bytes();
        if granted_bytes < requested_bytes {
            tracing::warn!(
                granted_bytes,
                socket_buffer_bytes = requested_bytes,
                "the UDP buffers are smaller than configured, so a stall under load causes \
                 retransmissions: raise net.core.rmem_max and net.core.wmem_max"
            );
        }
        let mut transport = Self { mailboxes: Vec::new(), socket_buffer_bytes: granted_bytes };
        for (thread_index, socket) in sockets.into_iter().enumerate() {
            let mailbox = Arc::new(Mailbox::new().map_err(NetworkError::Thread)?);
            let worker = Worker::new(context.clone(), thread_index, socket, mailbox.clone())?;
            thread::Builder::new()
                .name(format!("network-{thread_index}"))
                .spawn(move || worker.run())
                .map_err(NetworkError::Thread)?;
            transport.mailboxes.push(mailbox);
        }
        Ok(transport)
    }

    pub fn send(&self, messages: Vec<Outgoing>, request: Option<&Arc<InputRequest>>) {
        let messages: Arc<[Outgoing]> = messages.into();
        for (thread_index, mailbox) in self.mailboxes.iter().enumerate() {
            let mut recipients = messages.iter().flat_map(|outgoing| &outgoing.recipients);
            if request.is_some()
                || recipients
                    .any(|peer| get_thread_index(*peer, self.mailboxes.len()) == thread_index)
            {
                mailbox.push_messages(&messages, request);
            }
        }
    }

    pub fn copy_link_statistics(&self, statistics: &mut [LinkStatistics]) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.copy_statistics(statistics));
    }

    pub fn get_egress_statistics(&self) -> EgressStatistics {
        let threads = self.mailboxes.iter().map(|mailbox| mailbox.get_egress_statistics());
        threads.reduce(EgressStatistics::merge_with).unwrap_or_default()
    }

    pub fn get_socket_buffer_bytes(&self) -> usize {
        self.socket_buffer_bytes
    }

    pub fn set_link_conditions(&self, conditions: &LinkConditions) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.set_conditions(conditions.clone()));
    }

    pub fn shut_down(&self) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.request_shutdown());
        self.mailboxes.iter().for_each(|mailbox| mailbox.wait_until_stopped());
    }
}

impl Drop for DatagramTransport {
    fn drop(&mut self) {
        self.shut_down();
    }
}
