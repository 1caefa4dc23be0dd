//! Gives events their ids, and moves a close to the end of its block, all of which belongs to its day.

use std::fmt::Write;

use wulan_types::EntryPosition;

use super::Cursor;
use super::event::Event;

pub(super) struct EventOrder {
    /// That of the latest event that the hub has got.
    last_position: EntryPosition,
    /// It waits for the end of its block.
    close: Option<Event>,
}

impl EventOrder {
    pub fn new(cursor: Option<Cursor>) -> Self {
        let last_position = cursor.map(|cursor| cursor.position).unwrap_or_default();
        Self { last_position, close: None }
    }

    /// Returns whether the hub has every event before `next`, and no later one.
    pub fn is_complete_before(&self, next: EntryPosition) -> bool {
        self.close.is_none() && self.last_position < next
    }

    /// Returns the text for the ascending `events` of a page that ends before `next`.
    pub fn format_page(&mut self, events: Vec<Event>, next: EntryPosition) -> String {
        let mut text = String::new();
        for event in events {
            self.append_due_close(&mut text, event.position);
            if event.is_close {
                self.close = Some(event);
            } else if event.position > self.last_position {
                let close_index = self.close.as_ref().map(|close| close.position.index);
                self.append_event(
                    &mut text,
                    Cursor { position: event.position, close_index },
                    &event,
                );
            }
        }
        self.append_due_close(&mut text, next);
        text
    }

    fn append_due_close(&mut self, text: &mut String, next: EntryPosition) {
        if let Some(close) = self.close.take_if(|close| close.position.height < next.height) {
            let is_moved = self.last_position > close.position;
            let index = if is_moved { u32::MAX } else { close.position.index };
            self.append_event(text, EntryPosition { index, ..close.position }.into(), &close);
        }
    }

    fn append_event(&mut self, text: &mut String, cursor: Cursor, event: &Event) {
        _ = write!(text, "id: {cursor}\n{}", event.text);
        self.last_position = cursor.position;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POSITIONS: [&str; 7] = ["5:0", "5:2", "5:3", "5:4", "6:0", "6:1", "7:0"];

    /// Returns the id and the position of each event after `cursor`.
    fn stream_events(cursor: &str, page_length: usize) -> Vec<(String, String)> {
        let cursor: Cursor = cursor.parse().unwrap();
        let mut positions =
            Vec::from_iter(POSITIONS.map(|own| own.parse::<EntryPosition>().unwrap()));
        positions.retain(|&position| position >= cursor.get_next_position());
        let (mut order, mut text) = (EventOrder::new(Some(cursor)), String::new());
        for (index, page) in positions.chunks(page_length).enumerate() {
            let events = page.iter().map(|&position| Event {
                position,
                is_close: ["5:2", "6:1"].contains(&&*position.to_string()),
                text: format!("{position} "),
            });
            let next = positions.get((index + 1) * page_length).copied();
            text += &order.format_page(events.collect(), next.unwrap_or("8:0".parse().unwrap()));
        }
        let words = Vec::from_iter(text.split_whitespace());
        words.chunks(3).map(|event| (event[1].into(), event[2].into())).collect()
    }

    #[test]
    fn close_follows_its_block_once_wherever_pages_end_and_the_hub_resumes() {
        let expected = [
            ("5:0", "5:0"),
            ("5:3:2", "5:3"),
            ("5:4:2", "5:4"),
            ("5:4294967295", "5:2"),
            ("6:0", "6:0"),
            ("6:1", "6:1"),
            ("7:0", "7:0"),
        ]
        .map(|(id, position)| (id.to_owned(), position.to_owned()));
        for page_length in 1..=POSITIONS.len() {
            assert_eq!(stream_events("0:0", page_length), expected);
            for (index, (id, _)) in expected.iter().enumerate() {
                assert_eq!(stream_events(id, page_length), expected[index + 1..], "after {id}");
            }
        }
    }

    #[test]
    fn hub_that_changes_between_releases_neither_misses_a_close_nor_gets_it_twice() {
        // Release 0.5.0 parses a cursor as a position, and sends a close at its own index.
        assert!("5:3:2".parse::<EntryPosition>().is_err());
        assert!(stream_events("5:3", 2).iter().all(|(_, position)| position != "5:2"));
    }
}
