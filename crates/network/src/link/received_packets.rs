//! Tracks received packet numbers and decides when to acknowledge them.

use std::collections::VecDeque;
use std::ops::Range;

use smallvec::SmallVec;

use super::wire::{Ack, MAX_ACK_RANGES};
use crate::Micros;

/// A range is reported in this many acks, so that even a burst of lost acks causes no retransmission.
const REPORT_COUNT: u8 = 32;
/// This many unacknowledged packets are acknowledged without delay.
const ACK_THRESHOLD_PACKETS: usize = 128;
/// The largest gap or length that an ack frame can hold.
const MAX_SPAN: u64 = u16::MAX as u64;

struct ReceivedRange {
    numbers: Range<u64>,
    remaining_reports: u8,
}

#[derive(Default)]
pub struct ReceivedPackets {
    /// Ascending and disjoint.
    ranges: VecDeque<ReceivedRange>,
    /// Lower numbers are no longer tracked, and count as duplicates.
    first_tracked: u64,
    newest_received_at: Micros,
    unacknowledged_count: usize,
    ack_deadline: Option<Micros>,
}

impl ReceivedPackets {
    /// Records `number`, and returns false if it is a duplicate or too old to tell.
    pub fn insert_packet(&mut self, now: Micros, number: u64) -> bool {
        let Some(end) = number.checked_add(1).filter(|_| number >= self.first_tracked) else {
            return false;
        };
        let index = self.ranges.iter().rposition(|range| range.numbers.start <= number);
        let next_index = index.map_or(0, |index| index + 1);
        let is_newest = next_index == self.ranges.len();
        let range = ReceivedRange { numbers: number..end, remaining_reports: REPORT_COUNT };
        match index.and_then(|index| self.ranges.get_mut(index)) {
            Some(previous) if number < previous.numbers.end => return false,
            Some(previous) if number == previous.numbers.end => {
                *previous = ReceivedRange { numbers: previous.numbers.start..end, ..range };
            }
            _ => self.ranges.insert(next_index, range),
        }
        if is_newest {
            self.newest_received_at = now;
        }
        if self.ranges.len() > 2 * MAX_ACK_RANGES {
            self.forget_oldest_range();
        }
        true
    }

    /// Requests an ack within `max_delay`.
    pub fn schedule_ack(&mut self, now: Micros, max_delay: Micros) {
        self.unacknowledged_count += 1;
        let is_urgent = self.unacknowledged_count >= ACK_THRESHOLD_PACKETS;
        let deadline = if is_urgent { now } else { now + max_delay };
        self.ack_deadline = Some(self.ack_deadline.map_or(deadline, |old| old.min(deadline)));
    }

    /// Returns when an ack must be sent, if one is pending.
    pub fn get_ack_deadline(&self) -> Option<Micros> {
        self.ack_deadline
    }

    /// Returns the ack to send now, if one is pending.
    pub fn take_ack(&mut self, now: Micros) -> Option<Ack> {
        self.ack_deadline.take()?;
        self.unacknowledged_count = 0;
        let mut ranges: SmallVec<[Range<u64>; 8]> = SmallVec::new();
        for range in self.ranges.iter_mut().rev().take_while(|range| range.remaining_reports > 0) {
            let Range { start, end } = range.numbers;
            let gap = ranges.last().map_or(0, |newer| newer.start - end);
            if gap > MAX_SPAN || ranges.len() == MAX_ACK_RANGES {
                break;
            }
            ranges.push(start.max(end.saturating_sub(MAX_SPAN))..end);
            range.remaining_reports -= 1;
        }
        Some(Ack { delay: now.saturating_sub(self.newest_received_at), ranges })
    }

    fn forget_oldest_range(&mut self) {
        if let Some(range) = self.ranges.pop_front() {
            self.first_tracked = range.numbers.end;
        }
    }
}
