//! Counts what the links of one thread send.

use crate::{Micros, PacketCounts, SECOND};

const TIME_CONSTANT_US: f64 = 200_000.0;

/// What a link packet holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PacketKind {
    Full,
    Short,
    Ack,
    /// Parity or a repetition.
    Parity,
}

/// Amounts of one interval, or rates per second.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub bytes: f64,
    /// Those of all threads.
    pub interface_bytes: f64,
    pub bulk_bytes: f64,
    pub parity_bytes: f64,
    /// Bytes of short packets and acks.
    pub short_bytes: f64,
    /// Control messages, acks and the headers of packets.
    pub control_bytes: f64,
    /// Time that the thread slept.
    pub idle_us: f64,
}

#[derive(Default)]
pub struct Meters {
    interval: Traffic,
    rates: Traffic,
    updated_at: Micros,
    packet_counts: PacketCounts,
}

impl Meters {
    pub fn record_packet(&mut self, kind: PacketKind, bytes: usize, message_bytes: [usize; 3]) {
        let [_, batch_bytes, bulk_bytes] = message_bytes;
        let Self { interval, packet_counts: counts, .. } = self;
        let (count, kind_bytes) = match kind {
            PacketKind::Full => (&mut counts.full, None),
            PacketKind::Short => (&mut counts.short, Some(&mut interval.short_bytes)),
            PacketKind::Ack => (&mut counts.ack, Some(&mut interval.short_bytes)),
            PacketKind::Parity => (&mut counts.parity, Some(&mut interval.parity_bytes)),
        };
        *count += 1;
        for sum in kind_bytes.into_iter().chain([&mut interval.bytes]) {
            *sum += bytes as f64;
        }
        interval.bulk_bytes += bulk_bytes as f64;
        if kind != PacketKind::Parity {
            interval.control_bytes += (bytes - batch_bytes - bulk_bytes) as f64;
        }
    }

    pub fn record_idle_time(&mut self, duration: Micros) {
        self.interval.idle_us += duration as f64;
    }

    /// Ends an interval.
    pub fn update_rates(&mut self, now: Micros, interface_bytes: u64) {
        let elapsed_us = (now - std::mem::replace(&mut self.updated_at, now)).max(1) as f64;
        let (rates, interval) = (&mut self.rates, std::mem::take(&mut self.interval));
        for (rate, amount) in [
            (&mut rates.bytes, interval.bytes),
            (&mut rates.interface_bytes, interface_bytes as f64),
            (&mut rates.bulk_bytes, interval.bulk_bytes),
            (&mut rates.parity_bytes, interval.parity_bytes),
            (&mut rates.short_bytes, interval.short_bytes),
            (&mut rates.control_bytes, interval.control_bytes),
            (&mut rates.idle_us, interval.idle_us),
        ] {
            *rate = (*rate * TIME_CONSTANT_US + amount * SECOND as f64)
                / (TIME_CONSTANT_US + elapsed_us);
        }
    }

    pub fn get_rates(&self) -> &Traffic {
        &self.rates
    }

    pub fn get_packet_counts(&self) -> PacketCounts {
        self.packet_counts
    }
}
