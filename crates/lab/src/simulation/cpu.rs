//! Virtual CPU time: what each step costs, when it finishes, and the resulting utilisation.

use wulan_types::{MILLISECOND, Micros};

use super::hardware::Hardware;
use crate::scenario::CpuShare;

/// The least time between two iterations of the core thread, which has to be woken for each.
const WAKEUP_INTERVAL: Micros = 250;
/// The node's sampler reads the utilisation this often, and averages it with the previous reading.
const READING_INTERVAL: Micros = 200 * MILLISECOND;

// These costs add up to the 27 to 30 µs for each request in `docs/performance.md`.
pub(super) const POLL_COST: Micros = 10;
pub(super) const EVENT_COST: Micros = 2;
pub(super) const PACKET_COST: Micros = 5;
pub(super) const JOB_COST: Micros = 200;
const SIGNATURE_COST: Micros = 12;

#[derive(Default)]
pub(super) struct Cpu {
    hardware: Hardware,
    /// `None` unless the host is slow.
    share: Option<CpuShare>,
    core_free_at: Micros,
    verifiers_free_at: Micros,
    /// The CPU time charged since `read_at`.
    busy_us: Micros,
    read_at: Micros,
    utilisation_permille: u16,
}

impl Cpu {
    pub fn new(hardware: Hardware) -> Self {
        Self { hardware, ..Self::default() }
    }

    fn compute_request_cost(&self, request_count: usize, cost: Micros) -> Micros {
        (request_count as f64 * cost as f64 * self.hardware.request_weight) as Micros
    }

    /// Charges the execution of a block to the core thread.
    pub fn charge_execution(&mut self, now: Micros, entry_count: usize) {
        self.charge_core(now, self.compute_request_cost(entry_count, self.hardware.entry_cost_us));
    }

    pub fn set_share(&mut self, share: Option<CpuShare>) {
        self.share = share;
    }

    /// Returns the earliest time from `now` on at which the core thread runs.
    pub fn get_ready_time(&self, now: Micros) -> Micros {
        let time = now.max(self.core_free_at);
        match self.share.map(|share| share.get_slice(time)) {
            Some((false, resumes_at)) => resumes_at,
            _ => time,
        }
    }

    /// Charges work of the core thread, which delays its next iteration.
    pub fn charge_core(&mut self, now: Micros, cost: Micros) {
        self.busy_us += cost;
        self.core_free_at = self.core_free_at.max(now) + cost;
    }

    /// Charges an iteration of the core thread.
    pub fn charge_poll(&mut self, now: Micros) {
        self.charge_core(now, POLL_COST);
        self.core_free_at = self.core_free_at.max(now + WAKEUP_INTERVAL);
    }

    /// Charges work of the threads that nothing else waits for.
    pub fn charge_background(&mut self, cost: Micros) {
        self.busy_us += cost;
    }

    /// Charges `signature_count` verifications, and returns the time until they finish.
    pub fn charge_verification(&mut self, now: Micros, signature_count: usize) -> Micros {
        let cost = self.compute_request_cost(signature_count, SIGNATURE_COST);
        self.busy_us += cost;
        self.verifiers_free_at =
            self.verifiers_free_at.max(now) + cost / (self.hardware.core_count - 1);
        self.verifiers_free_at - now
    }

    /// Returns the smoothed utilisation. Time that other tenants take counts as busy.
    pub fn measure_utilisation(&mut self, now: Micros) -> u16 {
        let elapsed = now - self.read_at;
        if elapsed >= READING_INTERVAL {
            let own_permille =
                std::mem::take(&mut self.busy_us) * 1_000 / (self.hardware.core_count * elapsed);
            let stolen_permille = self.share.map_or(0, CpuShare::get_withheld_permille);
            let permille = (own_permille + stolen_permille).min(1_000) as u16;
            self.read_at = now;
            self.utilisation_permille = self.utilisation_permille.midpoint(permille);
        }
        self.utilisation_permille
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::SECOND;

    use super::*;

    #[test]
    fn utilisation_and_verification_delay_follow_the_load() {
        // 100 signatures a millisecond take 1.2 of the 4 cores, and 300 exceed the verifiers' 3.
        for (signature_count, expected_permille, has_backlog) in
            [(100, 300, false), (300, 900, true)]
        {
            let (mut cpu, mut permille, mut delay) = (Cpu::default(), 0, 0);
            for now in (MILLISECOND..=2 * SECOND).step_by(MILLISECOND as usize) {
                delay = cpu.charge_verification(now, signature_count);
                permille = cpu.measure_utilisation(now);
            }
            assert!(permille.abs_diff(expected_permille) <= 2, "{permille}");
            assert_eq!(delay > 100 * MILLISECOND, has_backlog, "{delay}");
        }
    }
}
