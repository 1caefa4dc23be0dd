//! Sends urgent fragments twice, an outage apart.
//!
//! Parity follows its sources within milliseconds, so an outage takes both, and a retransmission
//! costs a round trip. The receiver needs no support: it discards fragments that it has.

use std::collections::VecDeque;

use bytes::{BufMut, Bytes, BytesMut};

use crate::Micros;

/// Returns the delay of the repetitions on a path with outages of `duration`, unless a
/// retransmission would arrive about as soon.
pub fn compute_repetition_delay(duration: Micros, round_trip: Micros) -> Option<Micros> {
    (duration <= round_trip).then_some(duration)
}

#[derive(Default)]
pub struct Repetitions {
    /// The encoded fragments of each packet, and when they are due.
    queue: VecDeque<(Micros, Bytes)>,
}

impl Repetitions {
    pub fn push_frames(&mut self, due_at: Micros, frames: Bytes) {
        self.queue.push_back((due_at, frames));
    }

    pub fn get_deadline(&self) -> Micros {
        self.queue.front().map_or(Micros::MAX, |(due_at, _)| *due_at)
    }

    pub fn clear_queue(&mut self) {
        self.queue.clear();
    }

    /// Fills `packet` up to `capacity` with the frames that are due.
    pub fn write_frames(&mut self, now: Micros, packet: &mut BytesMut, capacity: usize) {
        while let Some((_, frames)) = (self.queue).pop_front_if(|(due_at, frames)| {
            *due_at <= now && packet.len() + frames.len() <= capacity
        }) {
            packet.put_slice(&frames);
        }
    }
}
