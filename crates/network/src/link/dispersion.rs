//! Measures the capacity of the egress as one link sees it.
//!
//! The more bytes of a broadcast are ahead of a packet, the later it arrives. The slope of that
//! delay is the inverse of the capacity. The regression is on differences between samples, so
//! neither the path's own delay nor the offset between the clocks matters.

/// Weight of the past, for each interval.
const DECAY: f64 = 0.96;
/// A larger change of the delay between two samples is a stall or a new route.
const MAX_DELAY_CHANGE_US: f64 = 50_000.0;
/// Keeps the slope near zero until the backlog has varied by some 30 KB.
const REGULARIZATION: f64 = 1e9;

#[derive(Default)]
pub struct Dispersion {
    /// The backlog in bytes, and the delay in microseconds.
    last_sample: Option<(f64, f64)>,
    covariance: f64,
    variance: f64,
    /// The estimated variance of `covariance`.
    squared_error: f64,
}

impl Dispersion {
    pub fn record_sample(&mut self, backlog_bytes: f64, delay_us: f64) {
        let Some(last) = self.last_sample.replace((backlog_bytes, delay_us)) else { return };
        let (change_bytes, change_us) = (backlog_bytes - last.0, delay_us - last.1);
        if change_us.abs() < MAX_DELAY_CHANGE_US {
            let residual_us = change_us - change_bytes * self.get_byte_duration_us(0.0);
            self.squared_error += (change_bytes * residual_us).powi(2);
            self.covariance += change_bytes * change_us;
            self.variance += change_bytes.powi(2);
        }
    }

    pub fn close_interval(&mut self) {
        self.covariance *= DECAY;
        self.variance *= DECAY;
        self.squared_error *= DECAY * DECAY;
    }

    /// Returns the microseconds for one byte, less `error_count` standard errors.
    pub fn get_byte_duration_us(&self, error_count: f64) -> f64 {
        (self.covariance - error_count * self.squared_error.sqrt())
            / (self.variance + REGULARIZATION)
    }
}
