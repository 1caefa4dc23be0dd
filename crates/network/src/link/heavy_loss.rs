//! Tells the loss of a full buffer from random loss.

/// Loss is heavy when it exceeds the random loss by this share of the packets.
const HEAVY_LOSS_MARGIN: f64 = 0.18;
const MIN_HEAVY_LOST_PACKETS: u32 = 24;
/// One lost burst is not congestion.
const MIN_HEAVY_INTERVALS: u32 = 3;
const LOSS_WINDOW_PACKETS: u32 = 120;
/// Loss that persists without a queue through this many decreases is random.
const INEFFECTIVE_DECREASE_COUNT: u32 = 3;

#[derive(Clone, Copy, Default)]
struct LossCount {
    packet_count: u32,
    lost_count: u32,
}

impl LossCount {
    fn get_ratio(&self) -> f64 {
        f64::from(self.lost_count) / f64::from(self.packet_count.max(1))
    }
}

/// Detects loss that is too heavy and too persistent to be random.
#[derive(Default)]
pub struct HeavyLossDetector {
    interval: LossCount,
    window: LossCount,
    heavy_interval_count: u32,
    /// Zero unless decreases have shown that the path has heavy random loss.
    random_loss: f64,
    last_heavy_ratio: f64,
    /// Consecutive decreases for heavy loss without a queue.
    unexplained_count: u32,
}

impl HeavyLossDetector {
    pub fn record_packet(&mut self, is_lost: bool) {
        for count in [&mut self.interval, &mut self.window] {
            count.packet_count += 1;
            count.lost_count += u32::from(is_lost);
        }
    }

    pub fn restart_window(&mut self) {
        (self.interval, self.window, self.heavy_interval_count) = Default::default();
    }

    /// Ends an interval, and returns whether loss signals congestion.
    pub fn close_interval(&mut self) -> bool {
        let threshold = self.random_loss + HEAVY_LOSS_MARGIN;
        let interval_ratio = std::mem::take(&mut self.interval).get_ratio();
        self.heavy_interval_count += u32::from(interval_ratio >= threshold);
        let ratio = self.window.get_ratio();
        if ratio < threshold {
            if self.window.packet_count >= LOSS_WINDOW_PACKETS {
                self.random_loss = self.random_loss.min(0.9 * self.random_loss + 0.1 * ratio);
                self.unexplained_count *= u32::from(ratio > threshold / 2.0);
                self.restart_window();
            }
            return false;
        }
        if self.window.lost_count < MIN_HEAVY_LOST_PACKETS
            || self.heavy_interval_count < MIN_HEAVY_INTERVALS
        {
            return false;
        }
        self.last_heavy_ratio = ratio;
        self.restart_window();
        true
    }

    /// Records a decrease of the rate. `is_unexplained` means heavy loss without a queue.
    pub fn record_decrease(&mut self, is_unexplained: bool) {
        self.unexplained_count = if is_unexplained { self.unexplained_count + 1 } else { 0 };
        if self.unexplained_count > INEFFECTIVE_DECREASE_COUNT {
            (self.random_loss, self.unexplained_count) = (self.last_heavy_ratio, 0);
        }
        self.restart_window();
    }
}
