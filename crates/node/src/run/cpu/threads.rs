//! How busy the threads on a tick's path are, and how long they wait for a core.

use std::time::Duration;

use procfs::process::{Process, Schedstat, Task};
use rustix::time::{ClockId, clock_gettime};
use wulan_types::{Micros, NANOS_PER_MICRO, ThreadLoad};

struct ObservedThread {
    task: Task,
    /// Whether no other thread can take over its work.
    is_serial: bool,
    counters: Schedstat,
}

#[derive(Default)]
pub(crate) struct ThreadMeter {
    threads: Vec<ObservedThread>,
    measured_at: Micros,
    process_time: Duration,
}

impl ThreadMeter {
    /// Returns the load since the previous call, unless the kernel has no scheduler statistics.
    pub fn measure_load(&mut self, now: Micros) -> Option<ThreadLoad> {
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        let process_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).ok()?;
        let used_time = process_time - std::mem::replace(&mut self.process_time, process_time);
        if self.threads.is_empty() {
            self.threads = list_threads()?;
            return Some(ThreadLoad::default());
        }
        let (mut max_run_ns, mut wait_ns, mut run_count) = (0_u64, 0_u64, 0);
        for thread in &mut self.threads {
            let earlier = std::mem::replace(&mut thread.counters, thread.task.schedstat().ok()?);
            let Schedstat { sum_exec_runtime, run_delay, pcount } = thread.counters;
            if thread.is_serial {
                max_run_ns =
                    max_run_ns.max(sum_exec_runtime.saturating_sub(earlier.sum_exec_runtime));
            }
            wait_ns += run_delay.saturating_sub(earlier.run_delay);
            run_count += pcount.saturating_sub(earlier.pcount);
        }
        Some(ThreadLoad {
            busiest_permille: max_run_ns.checked_div(elapsed)?.min(1_000) as u16,
            run_queue_delay_us: wait_ns.checked_div(run_count)? / NANOS_PER_MICRO,
            process_millicores: (used_time.as_nanos() as u64).checked_div(elapsed)? as u32,
        })
    }
}

/// Lists none until the core thread, which starts last, exists.
fn list_threads() -> Option<Vec<ObservedThread>> {
    let (mut threads, mut has_core) = (Vec::new(), false);
    for task in Process::myself().ok()?.tasks().ok()?.flatten() {
        let Ok(name) = task.stat().map(|stat| stat.comm) else { continue };
        has_core |= name == "core";
        let is_serial = name == "core" || name.starts_with("network-");
        if is_serial || name == "verify" {
            threads.push(ObservedThread { counters: task.schedstat().ok()?, task, is_serial });
        }
    }
    Some(if has_core { threads } else { Vec::new() })
}
