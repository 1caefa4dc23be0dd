//! The bank's feed as server-sent events. Each stream is a feed of its own, read as fast as the hub takes it.

mod cursor;
mod event;
mod substitute;
mod time;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use wulan_client::{ClientError, FeedOptions, FeedStream, VerifiedPage};
use wulan_payment_file::RunError;
use wulan_types::{BankId, EntryPosition, Outcome, PageScope};

pub(crate) use self::cursor::Cursor;
use self::event::EventWriter;
use crate::reservations::ReservationIndex;
use crate::terminal::{RETRY_DELAY, Settings, Terminal};

/// Lets the hub and proxies tell a quiet stream from a dead one.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// Keeps the cursor of a bank without events ahead of pruning.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(60);

enum EventPage {
    Written {
        text: String,
        next: EntryPosition,
    },
    /// Its events need a newer directory.
    Unwritten(VerifiedPage),
}

impl EventPage {
    fn write_events(verified: &VerifiedPage, bank: BankId, settings: &Settings) -> Self {
        let mut writer = EventWriter { text: String::new(), bank, settings };
        for (row, remittance) in verified.page.rows.iter().zip(&verified.remittances) {
            writer.append_row(row, remittance.as_ref());
        }
        Self::Written { text: writer.text, next: verified.page.next }
    }
}

pub(crate) struct EventStream {
    terminal: Arc<Terminal>,
    feed: FeedStream<EventPage>,
    /// Taken from `feed`, and kept if the wait for the directory is cancelled.
    page: Option<EventPage>,
    /// When the hub last got a cursor.
    advanced_at: Instant,
}

impl EventStream {
    /// Starts after `cursor`, or else at the oldest block that every member stores.
    pub fn new(
        terminal: Arc<Terminal>,
        reservations: Arc<ReservationIndex>,
        cursor: Option<Cursor>,
    ) -> Self {
        let (client, bank) = (terminal.create_feed_client(), terminal.get_bank());
        let shared_terminal = terminal.clone();
        let convert_page = move |verified: VerifiedPage| {
            let page = &verified.page;
            if page.rows.is_empty() {
                return EventPage::Written { text: String::new(), next: page.next };
            }
            for row in &page.rows {
                if let Outcome::Reserved { deadline } = row.entry.outcome
                    && let Some(transfer) = row
                        .entry
                        .operation
                        .get_referenced_transfer()
                        .filter(|own| own.to.bank == bank)
                {
                    reservations.add_reservation(transfer, row.position, deadline);
                }
            }
            match shared_terminal.find_current_settings() {
                Some(settings) => EventPage::write_events(&verified, bank, &settings),
                None => EventPage::Unwritten(verified),
            }
        };
        let start = cursor.map_or(EntryPosition::OLDEST_RETAINED, Cursor::get_next_position);
        let options = FeedOptions { start, with_events: true, ..FeedOptions::default() };
        Self {
            terminal,
            feed: client.stream_feed_with(PageScope::Bank(bank), options, convert_page),
            page: None,
            advanced_at: Instant::now(),
        }
    }

    async fn receive_text(&mut self) -> Result<(String, EntryPosition), ClientError> {
        loop {
            match &mut self.page {
                None => {
                    let result = self.feed.receive_page().await;
                    self.page = Some(result.unwrap_or(Err(ClientError::Timeout))?);
                }
                Some(EventPage::Unwritten(verified)) => {
                    let settings = match self.terminal.read_settings().await {
                        Ok(settings) => settings,
                        Err(RunError::Query(error)) if !error.is_transient() => return Err(error),
                        Err(_) => {
                            tokio::time::sleep(RETRY_DELAY).await;
                            return Err(ClientError::Timeout);
                        }
                    };
                    let bank = self.terminal.get_bank();
                    self.page = Some(EventPage::write_events(verified, bank, &settings));
                }
                Some(EventPage::Written { text, next }) => {
                    let result = (std::mem::take(text), *next);
                    self.page = None;
                    return Ok(result);
                }
            }
        }
    }

    /// Returns the events of the next page, which may have none.
    pub async fn read_page(&mut self) -> Result<Bytes, ClientError> {
        let (mut text, next) = self.receive_text().await?;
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
