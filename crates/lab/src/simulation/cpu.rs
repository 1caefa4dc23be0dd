//! Virtual CPU time: what each step costs its thread, when it finishes, and the resulting load.

use strum::{EnumCount, IntoEnumIterator};
use wulan_replica::{Action, Event, PeerMessage};
use wulan_types::{MILLISECOND, Micros, ThreadLoad};

use super::hardware::Hardware;
use crate::records::ProcessUsage;
use crate::scenario::CpuShare;

/// The least time between two iterations of a state machine, whose thread has to be woken for each.
const WAKEUP_INTERVAL: Micros = 250;
/// The node's sampler reads the utilisation this often, and averages it with the previous reading.
const READING_INTERVAL: Micros = 200 * MILLISECOND;
const POLL_COST: Micros = 10;
const JOB_COST: Micros = 200;
/// How long a thread runs between two waits for a core.
const MEAN_TIME_SLICE_US: f64 = 150.0;

/// A thread of the node, or a pool of them, under the name that the lab reports.
#[derive(Debug, Clone, Copy, EnumCount, strum::EnumIter, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Thread {
    Core,
    Executor,
    Verify,
    /// The interface's queue models its delay, so only its utilisation counts. Likewise for the rest.
    Network,
    Job,
}

#[derive(Clone, Copy, Default)]
struct ThreadTimes {
    free_at: Micros,
    /// The running time since the latest reading, and since the start of the phase.
    recent_us: Micros,
    running_us: Micros,
    /// The time since the start of the phase for which it was runnable without a core.
    waiting_us: Micros,
}

#[derive(Default)]
pub(super) struct Cpu {
    hardware: Hardware,
    /// `None` unless the host is slow.
    share: Option<CpuShare>,
    threads: [ThreadTimes; Thread::COUNT],
    read_at: Micros,
    utilisation_permille: u16,
    thread_load: ThreadLoad,
}

impl Cpu {
    pub fn new(hardware: Hardware) -> Self {
        Self { hardware, ..Self::default() }
    }

    pub fn set_share(&mut self, share: Option<CpuShare>) {
        self.share = share;
    }

    /// Returns the earliest time from `now` on at which the state machine of `thread` runs.
    pub fn get_ready_time(&self, thread: Thread, now: Micros) -> Micros {
        let time = now.max(self.threads[thread as usize].free_at);
        match self.share.map(|share| share.get_slice(time)) {
            Some((false, resumes_at)) => resumes_at,
            _ => time,
        }
    }

    /// Returns whether the work of `thread` lasts beyond `time`.
    pub fn is_busy_at(&self, thread: Thread, time: Micros) -> bool {
        self.threads[thread as usize].free_at > time
    }

    /// Returns whether the outputs of the latest iteration of `thread` wait for its end.
    pub fn defers_outputs(&self, thread: Thread, now: Micros) -> bool {
        self.hardware.has_scheduler() && self.get_ready_time(thread, now) > now + WAKEUP_INTERVAL
    }

    /// Charges `event` to the state machine of `thread`, which delays its next iteration.
    pub fn charge_event(&mut self, thread: Thread, now: Micros, event: &Event) {
        let Hardware { event_cost_us, admission_cost_us, ordering_cost_us, .. } = self.hardware;
        let (request_count, request_cost_us) = match event {
            // The executor admits a request, and the orderer routes and seals it.
            Event::Request { .. } | Event::Query { .. } => (1, admission_cost_us / 2.0),
            Event::FromExecutor(output) => {
                (output.list_submitted_requests().len(), admission_cost_us / 2.0)
            }
            Event::Peer { message: PeerMessage::Batch(batch), .. } => {
                (batch.requests.len(), ordering_cost_us)
            }
            _ => (0, 0.0),
        };
        // The node takes the requests of terminals in groups.
        let is_grouped =
            request_count > 0 && request_cost_us > 0.0 && !matches!(event, Event::Peer { .. });
        let fixed_cost = if is_grouped { 0 } else { event_cost_us };
        let cost = fixed_cost + self.compute_request_cost(request_count, request_cost_us);
        self.charge_serial_work(thread, now, cost);
    }

    /// Charges an iteration of the state machine of `thread`, and the messages among its `actions`.
    pub fn charge_poll(&mut self, thread: Thread, now: Micros, actions: &[Action]) {
        let messages = actions.iter().filter(|action| matches!(action, Action::Send { .. }));
        let cost = POLL_COST + messages.count() as Micros * self.hardware.send_cost_us;
        self.charge_serial_work(thread, now, cost);
        let free_at = &mut self.threads[thread as usize].free_at;
        *free_at = (*free_at).max(now + WAKEUP_INTERVAL);
    }

    /// Charges the execution of a block to `thread`.
    pub fn charge_execution(&mut self, thread: Thread, now: Micros, entry_count: usize) {
        let cost = self.compute_request_cost(entry_count, self.hardware.entry_cost_us);
        self.charge_serial_work(thread, now, cost);
    }

    /// Charges the receipt of `message`.
    pub fn charge_packets(&mut self, message: &PeerMessage) {
        let packet_count = self.hardware.count_packets(message);
        self.record_work(Thread::Network, packet_count * self.hardware.packet_cost_us);
    }

    /// Charges a job whose duration the plan gives.
    pub fn charge_job(&mut self) {
        self.record_work(Thread::Job, JOB_COST);
    }

    /// Charges `signature_count` verifications, and returns the time until they finish.
    pub fn charge_verification(&mut self, now: Micros, signature_count: usize) -> Micros {
        let cost = self.compute_request_cost(signature_count, self.hardware.signature_cost_us);
        let duration = self.record_work(Thread::Verify, cost) / (self.hardware.core_count - 1);
        let free_at = &mut self.threads[Thread::Verify as usize].free_at;
        *free_at = (*free_at).max(now) + duration;
        *free_at - now
    }

    fn compute_request_cost(&self, request_count: usize, cost_us: f64) -> Micros {
        (request_count as f64 * cost_us * self.hardware.request_weight) as Micros
    }

    fn charge_serial_work(&mut self, thread: Thread, now: Micros, cost: Micros) {
        let duration = self.record_work(thread, cost);
        let free_at = &mut self.threads[thread as usize].free_at;
        *free_at = (*free_at).max(now) + duration;
    }

    /// Returns the time that `cost` takes, with the waits for a core.
    fn record_work(&mut self, thread: Thread, cost: Micros) -> Micros {
        let waiting_us = (cost as f64 * self.get_wait_ratio()).round() as Micros;
        let times = &mut self.threads[thread as usize];
        times.recent_us += cost;
        times.running_us += cost;
        times.waiting_us += waiting_us;
        cost + waiting_us
    }

    fn get_wait_ratio(&self) -> f64 {
        self.hardware.run_queue_ratio * f64::from(self.utilisation_permille) / 1e3
    }

    /// Returns the smoothed utilisation. Time that other tenants take counts as busy.
    pub fn measure_utilisation(&mut self, now: Micros) -> u16 {
        let elapsed = now - self.read_at;
        if elapsed >= READING_INTERVAL {
            let Hardware { core_count, foreign_millicores, .. } = self.hardware;
            let times_us =
                self.threads.each_mut().map(|times| std::mem::take(&mut times.recent_us));
            let process_millicores = times_us.iter().sum::<Micros>() * 1_000 / elapsed;
            let stolen_permille = self.share.map_or(0, CpuShare::get_withheld_permille);
            let permille = (process_millicores + foreign_millicores) / core_count + stolen_permille;
            self.read_at = now;
            self.utilisation_permille =
                self.utilisation_permille.midpoint(permille.min(1_000) as u16);
            self.thread_load = ThreadLoad {
                busiest_permille: (times_us[Thread::Core as usize] * 1_000 / elapsed).min(1_000)
                    as u16,
                run_queue_delay_us: (MEAN_TIME_SLICE_US * self.get_wait_ratio()) as Micros,
                process_millicores: process_millicores as u32,
            };
        }
        self.utilisation_permille
    }

    /// Returns the scheduler's statistics at the latest reading, if the machine has any.
    pub fn get_thread_load(&self) -> Option<ThreadLoad> {
        self.hardware.has_scheduler().then_some(self.thread_load)
    }

    /// Returns each thread's times since the previous call.
    pub fn take_usage(&mut self) -> ProcessUsage {
        let mut usage = ProcessUsage::default();
        for (thread, times) in Thread::iter().zip(&mut self.threads) {
            let (name, running_us): (&str, _) =
                (thread.into(), std::mem::take(&mut times.running_us));
            usage.cpu_us += running_us;
            usage.thread_cpu_us.insert(name.into(), running_us);
            usage.thread_wait_us.insert(name.into(), std::mem::take(&mut times.waiting_us));
        }
        usage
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

    #[test]
    fn execution_delays_only_its_own_thread_and_waits_for_busy_cores() {
        let hardware =
            Hardware { foreign_millicores: 4_000, run_queue_ratio: 1.0, ..Hardware::default() };
        let mut cpu = Cpu::new(hardware);
        assert_eq!(cpu.measure_utilisation(SECOND), 500);
        cpu.charge_execution(Thread::Executor, SECOND, 1_000);
        assert_eq!(cpu.get_ready_time(Thread::Executor, SECOND), SECOND + 10_500);
        assert_eq!(cpu.get_ready_time(Thread::Core, SECOND), SECOND);
        let usage = cpu.take_usage();
        assert_eq!(
            [usage.thread_cpu_us["executor"], usage.thread_wait_us["executor"]],
            [7_000, 3_500]
        );
    }
}
