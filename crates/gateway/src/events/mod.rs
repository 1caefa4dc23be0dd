//! The bank's feed as server-sent events. Each stream is a feed of its own, read as fast as the hub takes it.

mod cursor;
mod event;
mod old_days;
mod order;
mod substitute;
mod time;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use wulan_client::{Client, ClientError, FeedOptions, FeedStream, VerifiedPage};
use wulan_payment_file::RunError;
use wulan_payment_file::iso20022::{Origin, is_uetr};
use wulan_types::{BankId, EntryPosition, Outcome, PageScope};

pub(crate) use self::cursor::Cursor;
use self::event::{Event, EventWriter};
use self::old_days::OldDays;
use self::order::EventOrder;
use crate::reservations::ReservationIndex;
use crate::terminal::{RETRY_DELAY, Settings, Terminal};

/// Lets the hub and proxies tell a quiet stream from a dead one.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// Keeps the cursor of a bank without events ahead of pruning.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(60);

enum EventPage {
    Written {
        events: Vec<Event>,
        next: EntryPosition,
    },
    /// Its events need a newer directory, or a remittance may need a newer reading key.
    Unwritten(VerifiedPage),
}

impl EventPage {
    fn write_events(verified: &VerifiedPage, bank: BankId, settings: &Settings) -> Self {
        let rows = verified.page.rows.iter().zip(&verified.remittances);
        let events = rows.filter_map(|(row, remittance)| {
            let has_invalid_envelope =
                verified.invalid_envelope_positions.binary_search(&row.position).is_ok();
            EventWriter { text: String::new(), bank, settings, has_invalid_envelope }
                .create_event(row, remittance.as_ref())
        });
        Self::Written { events: events.collect(), next: verified.page.next }
    }
}

/// Returns whether a remittance for `bank` is still encrypted.
fn has_unreadable_credit(verified: &VerifiedPage, bank: BankId) -> bool {
    verified.page.rows.iter().zip(&verified.remittances).any(|(row, remittance)| {
        remittance.as_ref().is_some_and(|own| own.is_encrypted())
            && row.entry.operation.get_endpoints().is_some_and(|(_, to, _)| to.bank == bank)
    })
}

pub(crate) struct EventStream {
    terminal: Arc<Terminal>,
    client: Client,
    feed: FeedStream<EventPage>,
    /// Where the next page of `feed` starts.
    start: EntryPosition,
    order: EventOrder,
    old_days: OldDays,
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
                return EventPage::Written { events: Vec::new(), next: page.next };
            }
            for (row, remittance) in page.rows.iter().zip(&verified.remittances) {
                if let Outcome::Reserved { deadline } = row.entry.outcome
                    && let Some(transfer) = row
                        .entry
                        .operation
                        .get_referenced_transfer()
                        .filter(|own| own.to.bank == bank)
                {
                    // Only a `TxId` can be used again, so a UETR needs no parsing of its message.
                    let remittance =
                        remittance.as_ref().filter(|_| !is_uetr(transfer.reference.as_str()));
                    let origin =
                        Origin::new(&row.entry.operation, Some(row.ledger_time), remittance);
                    reservations.add_reservation(transfer, row.position, deadline, origin);
                }
            }
            let settings = shared_terminal.find_current_settings();
            match settings.filter(|_| !has_unreadable_credit(&verified, bank)) {
                Some(settings) => EventPage::write_events(&verified, bank, &settings),
                None => EventPage::Unwritten(verified),
            }
        };
        let start = cursor.map_or(EntryPosition::OLDEST_RETAINED, Cursor::get_next_position);
        let options = FeedOptions { start, with_events: true, ..FeedOptions::default() };
        Self {
            terminal,
            feed: client.stream_feed_with(PageScope::Bank(bank), options, convert_page),
            client,
            start,
            order: EventOrder::new(cursor),
            old_days: OldDays::default(),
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
                    // The hub would book an unreadable event for good, and never get its message.
                    if has_unreadable_credit(verified, bank) {
                        let height = verified.page.rows.last().map_or(0, |row| row.position.height);
                        let directory = self.client.read_key_directory_after(height).await?;
                        self.client.get_remittance_keys().check_reading_key(&directory, bank)?;
                        verified.invalid_envelope_positions.clear();
                        for (row, remittance) in
                            verified.page.rows.iter().zip(&mut verified.remittances)
                        {
                            if let Some(remittance) =
                                remittance.as_mut().filter(|own| own.is_encrypted())
                                && self.client.decrypt_and_detect_fault(&row.entry, remittance)
                            {
                                verified.invalid_envelope_positions.push(row.position);
                            }
                        }
                    }
                    self.page = Some(EventPage::write_events(verified, bank, &settings));
                }
                Some(EventPage::Written { events, next }) => {
                    let next = *next;
                    if self.start != EntryPosition::OLDEST_RETAINED {
                        let (client, bank) = (&self.client, self.terminal.get_bank());
                        let heights =
                            self.start.height..next.height.min(client.get_first_proven_height());
                        let read_day_heights = |day| client.read_day_heights(bank, day);
                        let closes = self.old_days.list_closes(heights, read_day_heights).await;
                        if closes.as_ref().is_err_and(ClientError::is_transient) {
                            tokio::time::sleep(RETRY_DELAY).await;
                        }
                        events.extend(closes?);
                        events.sort_by_key(|event| event.position);
                    }
                    let text = self.order.format_page(std::mem::take(events), next);
                    (self.start, self.page) = (next, None);
                    return Ok((text, next));
                }
            }
        }
    }

    /// Returns the events of the next page, which may have none.
    pub async fn read_page(&mut self) -> Result<Bytes, ClientError> {
        let (mut text, next) = self.receive_text().await?;
        if text.is_empty()
            && self.advanced_at.elapsed() >= CHECKPOINT_INTERVAL
            && self.order.is_complete_before(next)
        {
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
