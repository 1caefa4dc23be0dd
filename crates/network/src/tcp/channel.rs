//! The sending end of the connection for one peer and priority.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::net::TcpStream;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use super::{PING, STREAM_BUFFER_BYTES, TIMEOUT, sleep_until};
use crate::context::Context;
use crate::emulator::EmulatedPath;
use crate::round_trip::RoundTripEstimator;
use crate::{LinkConditions, LinkStatistics, MESSAGE_OVERHEAD_BYTES, Micros, Priority, tls};

const PING_INTERVAL: Duration = Duration::from_millis(200);

enum Frame {
    Message(Bytes),
    Ping { sent_at: Micros },
}

impl Frame {
    fn get_cost(&self) -> u64 {
        let length = if let Frame::Message(message) = self { message.len() } else { 0 };
        (length + MESSAGE_OVERHEAD_BYTES) as u64
    }
}

struct State {
    /// Each frame with the time at which the emulator releases it.
    queue: VecDeque<(Micros, Frame)>,
    has_overflowed: bool,
    /// When the acceptor last wrote.
    received_at: Micros,
    path: EmulatedPath,
    statistics: LinkStatistics,
}

pub struct Channel {
    context: Arc<Context>,
    peer_index: u16,
    pub priority: Priority,
    state: Mutex<State>,
    queued: Notify,
}

impl Channel {
    pub fn new(context: Arc<Context>, peer_index: u16, priority: Priority) -> Self {
        let state = Mutex::new(State {
            queue: VecDeque::new(),
            has_overflowed: false,
            received_at: 0,
            path: EmulatedPath::new(peer_index, rand::random()),
            statistics: LinkStatistics::default(),
        });
        Self { context, peer_index, priority, state, queued: Notify::new() }
    }

    pub fn get_statistics(&self) -> LinkStatistics {
        self.state.lock().statistics
    }

    pub fn push_message(&self, outgoing: &crate::Outgoing, conditions: &LinkConditions) {
        let mut state = self.state.lock();
        if state.statistics.queued_bytes >= self.context.config.options.queue_bytes as u64 {
            state.has_overflowed = true;
        } else if state.statistics.connected
            && outgoing.link_versions.contains(&state.statistics.link_version)
        {
            self.push_frame(&mut state, Frame::Message(outgoing.message.clone()), conditions);
        }
    }

    pub fn set_connected(&self) {
        let mut state = self.state.lock();
        (state.statistics.connected, state.received_at) = (true, self.context.get_time());
    }

    pub fn get_silence(&self) -> Duration {
        Duration::from_micros(self.context.get_time().saturating_sub(self.state.lock().received_at))
    }

    pub fn reset_state(&self) {
        let mut state = self.state.lock();
        state.queue.clear();
        state.has_overflowed = false;
        state.statistics = LinkStatistics { connected: false, queued_bytes: 0, ..state.statistics };
    }

    fn push_frame(&self, state: &mut State, frame: Frame, conditions: &LinkConditions) {
        state.path.set_conditions(conditions);
        let (now, bytes) = (self.context.get_time(), frame.get_cost());
        let due_at = state.path.schedule_stream_data(now, bytes as usize, &self.context.bottleneck);
        state.statistics.queued_bytes += bytes;
        state.queue.push_back((due_at, frame));
        self.queued.notify_one();
    }

    fn pop_frame(&self) -> Option<(Micros, Frame)> {
        let mut state = self.state.lock();
        let (due_at, frame) = state.queue.pop_front()?;
        state.statistics.queued_bytes -= frame.get_cost();
        state.statistics.sent_bytes += frame.get_cost();
        let limit = self.context.config.options.queue_bytes as u64;
        if state.statistics.queued_bytes <= limit / 2 && std::mem::take(&mut state.has_overflowed) {
            drop(state);
            self.context.receiver.handle_connected(self.peer_index);
        }
        Some((due_at, frame))
    }

    pub async fn run_connection(
        &self,
        stream: impl AsyncRead + AsyncWrite,
        conditions: &watch::Receiver<LinkConditions>,
    ) -> io::Result<Infallible> {
        let (reader, writer) = tokio::io::split(stream);
        tokio::select! {
            result = self.write_frames(writer) => result,
            result = self.measure_round_trips(reader, conditions) => result,
        }
    }

    pub async fn run_handshake(
        &self,
        socket: TcpStream,
        connector: &TlsConnector,
    ) -> io::Result<impl AsyncRead + AsyncWrite + use<>> {
        socket.set_nodelay(true)?;
        // The acceptor's keepalives flow the other way, so they say nothing of what is sent.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(TIMEOUT))?;
        // BBR ignores random loss. Where it is not allowed, the system's default remains.
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&socket).set_tcp_congestion(b"bbr");
        // Under loss the send buffer must hold several round trips, more than the kernel's own
        // tuning allows. Without CAP_NET_ADMIN this fails, and that tuning remains.
        #[cfg(target_os = "linux")]
        let _ = nix::sys::socket::setsockopt(
            &socket,
            nix::sys::socket::sockopt::SndBufForce,
            &self.context.config.options.socket_buffer_bytes,
        );
        let name = tls::SERVER_NAME.try_into().map_err(io::Error::other)?;
        let handshake = async {
            let mut stream = connector.connect(name, socket).await?;
            stream.write_u8(self.priority as u8).await?;
            stream.flush().await?;
            // The acceptor's first byte shows that it accepted this replica's certificate.
            stream.read_u8().await?;
            let version = stream.get_ref().1.alpn_protocol().and_then(tls::parse_link_version);
            self.state.lock().statistics.link_version =
                version.ok_or_else(|| io::Error::other("the peer has selected no link version"))?;
            Ok(stream)
        };
        handshake.await.inspect_err(|_| self.state.lock().statistics.rejected_handshake_count += 1)
    }

    async fn write_frames(&self, writer: impl AsyncWrite + Unpin) -> io::Result<Infallible> {
        let mut writer = BufWriter::with_capacity(STREAM_BUFFER_BYTES, writer);
        loop {
            let Some((due_at, frame)) = self.pop_frame() else {
                writer.flush().await?;
                self.queued.notified().await;
                continue;
            };
            if due_at > self.context.get_time() {
                writer.flush().await?;
                sleep_until(&self.context, due_at).await;
            }
            match frame {
                Frame::Message(message) => {
                    writer.write_u32_le(message.len() as u32).await?;
                    writer.write_all(&message).await?;
                }
                Frame::Ping { sent_at } => {
                    writer.write_u32_le(PING).await?;
                    writer.write_u64_le(sent_at).await?;
                }
            }
        }
    }

    /// Keeps one ping outstanding. The acceptor also writes zeros, which only show liveness.
    async fn measure_round_trips(
        &self,
        mut reader: impl AsyncRead + Unpin,
        conditions: &watch::Receiver<LinkConditions>,
    ) -> io::Result<Infallible> {
        let mut estimator = None;
        loop {
            let sent_at = self.context.get_time().max(1);
            {
                let conditions = conditions.borrow();
                self.push_frame(&mut self.state.lock(), Frame::Ping { sent_at }, &conditions);
            }
            loop {
                let echo = timeout(TIMEOUT, reader.read_u64_le()).await??;
                self.state.lock().received_at = self.context.get_time();
                if echo == sent_at {
                    break;
                }
            }
            let now = self.context.get_time();
            let sample = now.saturating_sub(sent_at);
            let estimator = estimator.get_or_insert_with(|| RoundTripEstimator::new(sample));
            estimator.add_sample(now, sample);
            self.state.lock().statistics.round_trip_us = estimator.get_median();
            sleep(PING_INTERVAL).await;
        }
    }
}
