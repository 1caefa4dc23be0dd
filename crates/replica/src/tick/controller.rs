//! Chooses the tick's interval, from local measurements only.

use wulan_types::{Environment, MILLISECOND, Micros};

use crate::ReplicaConfig;

/// A request takes about seven ticks, and peers expect a frame within 120 ms and a round trip.
pub(crate) const MAX_TICK_INTERVAL: Micros = 100 * MILLISECOND;
/// A shorter tick would save nothing, so it is rounded to zero.
const MIN_TICK_INTERVAL: Micros = 500;
/// The interval for each member at a utilisation of the cores. A tick costs a burst to each.
const CPU_CURVE: [(u64, Micros); 7] =
    [(250, 0), (400, 25), (550, 55), (700, 160), (800, 350), (900, 750), (1_000, 1_300)];
/// The run-queue delay of an idle machine. Each member adds at most the excess to the interval.
const IDLE_RUN_QUEUE_DELAY: Micros = 40;
/// A request waits for a tick at each of five hops, but for a batch and a block only once. Those two
/// cost more CPU time than a frame, so it is better to make them rare than to lengthen the tick.
const TICKS_PER_BLOCK: u64 = 2;
/// One saturated thread counts as this utilisation. Its backlog already groups its work.
const SATURATED_THREAD_PERMILLE: u64 = 850;
/// A thread's idle time lowers that by this multiple, so one that is idle for a fifth causes no tick.
const THREAD_IDLE_WEIGHT: u64 = 3;
/// The uplink's share that control traffic may take.
const MAX_CONTROL_PERMILLE: u64 = 400;
/// Limits the fall in one measurement, since the meter needs four to follow.
const MIN_UPLINK_TARGET_PERCENT: u64 = 80;

#[derive(Default)]
pub(crate) struct TickController {
    cpu_interval: Micros,
    uplink_interval: Micros,
}

impl TickController {
    pub fn update_interval(&mut self, environment: &Environment) {
        let member_interval = compute_member_interval(environment);
        approach_target(
            &mut self.cpu_interval,
            member_interval * environment.links.len() as u64,
            8,
        );
        // Control traffic is at most inversely proportional to the interval. Once the learner has
        // lengthened the block interval, it is a little below the limit at any tick. So a small
        // headroom must suffice to end the tick.
        let interval = self.uplink_interval.max(MIN_TICK_INTERVAL);
        let target = interval * u64::from(environment.control_permille) / MAX_CONTROL_PERMILLE;
        // A full uplink hides how far the demand exceeds it, but its queue grows by that excess.
        let is_saturated = u64::from(environment.control_permille) > MAX_CONTROL_PERMILLE;
        let queue_target = if is_saturated { environment.egress_queue_us } else { 0 };
        let min_target = self.uplink_interval * MIN_UPLINK_TARGET_PERCENT / 100;
        approach_target(&mut self.uplink_interval, target.max(queue_target).max(min_target), 2);
    }

    pub fn get_interval(&self, config: &ReplicaConfig) -> Micros {
        let interval = self.cpu_interval.max(self.uplink_interval);
        let interval = if interval < MIN_TICK_INTERVAL { 0 } else { interval };
        config.tick_us.unwrap_or(interval).min(MAX_TICK_INTERVAL)
    }
}

/// Returns the least interval of batches and blocks, if the median member's tick has `tick_interval`.
pub(crate) fn compute_block_interval(tick_interval: Micros) -> Micros {
    (TICKS_PER_BLOCK * tick_interval).min(MAX_TICK_INTERVAL)
}

/// Cores are scarce only if they are busy and threads wait for them. A process of low priority
/// causes the first alone, and threads that share one core of an idle machine the second.
fn compute_member_interval(environment: &Environment) -> Micros {
    let cpu_permille = u64::from(environment.cpu_permille);
    let Some(load) = environment.thread_load else { return interpolate_curve(cpu_permille) };
    let idle_thread_permille = 1_000_u64.saturating_sub(load.busiest_permille.into());
    let thread_permille =
        SATURATED_THREAD_PERMILLE.saturating_sub(THREAD_IDLE_WEIGHT * idle_thread_permille);
    interpolate_curve(compute_last_core_permille(cpu_permille, load.process_millicores.into()))
        .min(load.run_queue_delay_us.saturating_sub(IDLE_RUN_QUEUE_DELAY))
        .max(interpolate_curve(thread_permille))
}

/// Returns the utilisation of the last core of this replica's share of the host.
///
/// A tick saves a replica a fraction of one core, whatever the host. That is worth a delay only if
/// it has less than that to spare. The idle time is shared in proportion to the used time.
fn compute_last_core_permille(cpu_permille: u64, process_millicores: u64) -> u64 {
    let share_millicores = (1_000 * process_millicores / cpu_permille.max(1)).max(1_000);
    1_000_u64.saturating_sub(share_millicores * 1_000_u64.saturating_sub(cpu_permille) / 1_000)
}

fn interpolate_curve(cpu_permille: u64) -> Micros {
    let compute_rise = |points: &[(u64, Micros)]| {
        let [(start, low), (end, high)] = [points[0], points[1]];
        (high - low) * (cpu_permille.clamp(start, end) - start) / (end - start)
    };
    CPU_CURVE.windows(2).map(compute_rise).sum()
}

/// A longer tick lowers the measurement, so a full step would oscillate. A backlog builds up while
/// the interval is too short, so it rises faster than it falls.
fn approach_target(interval: &mut Micros, target: Micros, fall_divisor: u64) {
    match target.min(MAX_TICK_INTERVAL).checked_sub(*interval) {
        Some(rise) => *interval += rise / 4,
        None => *interval -= (*interval - target).div_ceil(fall_divisor),
    }
}
