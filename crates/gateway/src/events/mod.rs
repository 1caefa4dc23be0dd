//! The bank's feed as server-sent events. Each stream is a feed of its own, read as fast as the hub takes it.

mod cursor;
mod event;
mod substitute;
mod time;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use wulan_client::{ClientError, FeedOptions, FeedStream, VerifiedPage};
use wulan_types::{EntryPosition, Outcome, PageScope};

pub(crate) use self::cursor::Cursor;
use self::event::EventWriter;
use crate::reservations::ReservationIndex;
use crate::terminal::{Settings, Terminal};

/// Lets the hub and proxies tell a quiet stream from a dead one.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// Keeps the cursor of a bank without events ahead of pruning.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(60);

struct EventPage {
    text: String,
    next: EntryPosition,
}

pub(crate) struct EventStream {
    feed: FeedStream<EventPage>,
    /// When the hub last got a cursor.
    advanced_at: Instant,
}

impl EventStream {
    /// Starts after `cursor`, or else at the oldest block that every member stores.
    pub fn new(
        terminal: Arc<Terminal>,
        settings: Arc<Settings>,
        reservations: Arc<ReservationIndex>,
        cursor: Option<Cursor>,
    ) -> Self {
        let (client, bank) = (terminal.create_feed_client(), terminal.get_bank());
        let convert_page = move |VerifiedPage { page, remittances, .. }| {
            let settings = terminal.get_latest_settings().unwrap_or_else(|| settings.clone());
            let mut writer = EventWriter { text: String::new(), bank, settings: &settings };
            for (row, remittance) in page.rows.iter().zip(&remittances) {
                if let Outcome::Reserved { .. } = row.entry.outcome
                    && let Some(transfer) = row
                        .entry
                        .operation
                        .get_referenced_transfer()
                        .filter(|own| own.to.bank == bank)
                {
                    reservations.add_reservation(
                        transfer.from.bank,
                        &transfer.reference,
                        row.position,
                    );
                }
                writer.append_row(row, remittance.as_ref());
            }
            EventPage { text: writer.text, next: page.next }
        };
        let start = cursor.map_or(EntryPosition::OLDEST_RETAINED, Cursor::get_next_position);
        let options = FeedOptions { start, with_events: true, ..FeedOptions::default() };
        Self {
            feed: client.stream_feed_with(PageScope::Bank(bank), options, convert_page),
            advanced_at: Instant::now(),
        }
    }

    /// Returns the events of the next page, which may have none.
    pub async fn read_page(&mut self) -> Result<Bytes, ClientError> {
        let EventPage { mut text, next } =
            self.feed.receive_page().await.unwrap_or(Err(ClientError::Timeout))?;
        if text.is_empty() && self.advanced_at.elapsed() >= CHECKPOINT_INTERVAL {
            text = event::format_checkpoint(Cursor::from_next_position(next));
        }
        if !text.is_empty() {
            self.advanced_at = Instant::now();
        }
        Ok(text.into())
    }

    /// Waits for events, or returns a comment. Fails only if the stream cannot continue.
    pub async fn read_chunk(&mut self) -> Result<Bytes, ClientError> {
        let mut has_advanced = false;
        let read_events = async {
            loop {
                match self.read_page().await {
                    Ok(bytes) if bytes.is_empty() => has_advanced = true,
                    Err(error) if error.is_transient() => {
                        tracing::debug!(%error, "the feed is interrupted")
                    }
                    result => return result,
                }
            }
        };
        let result = tokio::time::timeout(KEEP_ALIVE_INTERVAL, read_events).await;
        result.unwrap_or(Ok(if has_advanced {
            ": current\n"
        } else {
            ": waiting for the cluster\n"
        }
        .into()))
    }
}
