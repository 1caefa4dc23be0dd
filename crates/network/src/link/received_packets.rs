//! Tracks received packet numbers and decides when to acknowledge them.

use std::collections::VecDeque;
use std::ops::Range;

use smallvec::SmallVec;

use super::wire::{Ack, MAX_ACK_RANGES};
use crate::{MILLISECOND, Micros};

/// A range is reported in this many acks, so that even a burst of lost acks causes no retransmission.
const REPORT_COUNT: u8 = 32;
/// This many unacknowledged packets are acknowledged without delay.
const ACK_THRESHOLD_PACKETS: usize = 64;
const MAX_RESTORED_NUMBERS: usize = 64;
const BURST_DURATION: Micros = 2 * MILLISECOND;
/// The largest gap or length that an ack frame can hold.
const MAX_SPAN: u64 = u16::MAX as u64;

struct ReceivedRange {
    numbers: Range<u64>,
    remaining_reports: u8,
}

#[derive(Default)]
pub struct ReceivedPackets {
    /// Ascending, and neither overlapping nor adjacent.
    ranges: VecDeque<ReceivedRange>,
    /// Lower numbers are no longer tracked, and count as duplicates.
    first_tracked: u64,
    highest_received_at: Micros,
    /// The number and the arrival time of the large packet that began the last burst. The end of
    /// a burst would also show the rate of this link's own path.
    large_packet: Option<(u64, Micros)>,
    unacknowledged_count: usize,
    restored_count: u16,
    restored_numbers: VecDeque<u64>,
    /// Restored packets that were only late. The count cannot fall, so they cancel the next ones.
    late_count: u8,
    ack_deadline: Option<Micros>,
    urgent_deadline: Option<Micros>,
}

impl ReceivedPackets {
    /// Returns one more than the highest number.
    pub fn get_expected_number(&self) -> u64 {
        self.ranges.back().map_or(0, |range| range.numbers.end)
    }

    /// Records `number`, and returns false if it is a duplicate or too old to tell.
    pub fn insert_packet(&mut self, now: Micros, number: u64) -> bool {
        let Some(end) = number.checked_add(1).filter(|_| number >= self.first_tracked) else {
            return false;
        };
        let index = self.ranges.iter().rposition(|range| range.numbers.start <= number);
        if index.is_some_and(|index| number < self.ranges[index].numbers.end) {
            return false;
        }
        let next_index = index.map_or(0, |index| index + 1);
        let mut range = ReceivedRange { numbers: number..end, remaining_reports: REPORT_COUNT };
        match self.ranges.get(next_index) {
            None => self.highest_received_at = now,
            Some(next) if next.numbers.start == end => {
                range.numbers.end = next.numbers.end;
                self.ranges.remove(next_index);
            }
            Some(_) => {}
        }
        match index.map(|index| &mut self.ranges[index]) {
            Some(previous) if number == previous.numbers.end => {
                range.numbers.start = previous.numbers.start;
                *previous = range;
            }
            _ => self.ranges.insert(next_index, range),
        }
        if self.ranges.len() > 2 * MAX_ACK_RANGES
            && let Some(oldest) = self.ranges.pop_front()
        {
            self.first_tracked = oldest.numbers.end;
        }
        self.unacknowledged_count += 1;
        true
    }

    pub fn record_large_packet(&mut self, now: Micros, number: u64) {
        if self.large_packet.is_none_or(|(_, received_at)| now > received_at + BURST_DURATION) {
            self.large_packet = Some((number, now));
        }
    }

    /// Counts a packet that was restored from parity as lost.
    pub fn record_restoration(&mut self, number: u64) {
        if self.restored_numbers.len() == MAX_RESTORED_NUMBERS {
            self.restored_numbers.pop_front();
        }
        self.restored_numbers.push_back(number);
        match self.late_count.checked_sub(1) {
            Some(late_count) => self.late_count = late_count,
            None => self.restored_count = self.restored_count.wrapping_add(1),
        }
    }

    pub fn record_duplicate(&mut self, number: u64) {
        if let Some(index) = self.restored_numbers.iter().rposition(|&other| other == number) {
            self.restored_numbers.remove(index);
            self.late_count = self.late_count.saturating_add(1);
        }
    }

    /// Requests an ack within `max_delay` and a tick.
    pub fn schedule_ack(&mut self, now: Micros, max_delay: Micros) {
        self.ack_deadline.get_or_insert(now + max_delay);
        if self.unacknowledged_count >= ACK_THRESHOLD_PACKETS {
            self.schedule_urgent_ack(now);
        }
    }

    /// Requests an ack that does not wait for the tick.
    pub fn schedule_urgent_ack(&mut self, deadline: Micros) {
        self.urgent_deadline =
            Some(self.urgent_deadline.map_or(deadline, |time| time.min(deadline)));
    }

    /// Returns when an ack must be sent, even in a packet of its own.
    pub fn get_ack_deadline(&self, tick_interval: Micros) -> Micros {
        let deadline = self.ack_deadline.map_or(Micros::MAX, |deadline| deadline + tick_interval);
        deadline.min(self.urgent_deadline.unwrap_or(Micros::MAX))
    }

    /// Returns the ack to send now, if a packet has arrived since the last one.
    pub fn take_ack(&mut self, now: Micros) -> Option<Ack> {
        (self.ack_deadline, self.urgent_deadline) = (None, None);
        if std::mem::take(&mut self.unacknowledged_count) == 0 {
            return None;
        }
        let mut ranges: SmallVec<[Range<u64>; 8]> = SmallVec::new();
        for range in self.ranges.iter_mut().rev().take_while(|range| range.remaining_reports > 0) {
            let Range { start, end } = range.numbers;
            let gap = ranges.last().map_or(0, |higher| higher.start - end);
            if gap > MAX_SPAN || ranges.len() == MAX_ACK_RANGES {
                break;
            }
            ranges.push(start.max(end.saturating_sub(MAX_SPAN))..end);
            range.remaining_reports -= 1;
        }
        let sample = self.large_packet.take().and_then(|(number, received_at)| {
            Some((u8::try_from(self.get_expected_number() - 1 - number).ok()?, received_at))
        });
        let (sample_distance, received_at) = sample.unwrap_or((0, self.highest_received_at));
        Some(Ack {
            sample_distance,
            received_at: received_at as u32,
            delay: now.saturating_sub(self.highest_received_at),
            restored_count: self.restored_count,
            ranges,
        })
    }
}
