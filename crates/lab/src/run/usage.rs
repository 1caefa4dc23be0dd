//! Measures the CPU, memory and files of a process through `/proc`. Without it they stay zero.

use std::collections::{BTreeMap, HashMap};

use procfs::WithCurrentSystemInfo;
use procfs::process::{Process, Stat};
use wulan_types::{Micros, ReplicaId, SECOND};

use crate::records::ProcessUsage;

#[derive(PartialEq, Eq, Hash)]
enum CpuCounter {
    Process(i32),
    Thread(i32),
    ThreadWait(i32),
}

/// The usage of one replica or load process by phase, across its restarts.
pub(super) struct UsageMeter {
    replica_id: Option<ReplicaId>,
    /// `None` outside the phases, when nothing is counted.
    phase_index: Option<usize>,
    phases: BTreeMap<usize, ProcessUsage>,
    /// The last CPU time of each process and thread.
    cpu_times: HashMap<CpuCounter, Micros>,
}

impl UsageMeter {
    pub fn new(replica_id: Option<ReplicaId>) -> Self {
        Self { replica_id, phase_index: None, phases: BTreeMap::new(), cpu_times: HashMap::new() }
    }

    /// Closes the current phase's measurements if `phase_index` differs from it.
    pub fn set_phase(&mut self, process_id: Option<u32>, phase_index: Option<usize>) {
        if phase_index != self.phase_index {
            self.sample_process(process_id);
            self.phase_index = phase_index;
        }
    }

    pub fn get_usage(&mut self) -> Option<&mut ProcessUsage> {
        let (replica_id, phase_index) = (self.replica_id, self.phase_index?);
        let create_usage = || ProcessUsage { replica_id, phase_index, ..ProcessUsage::default() };
        Some(self.phases.entry(phase_index).or_insert_with(create_usage))
    }

    fn take_cpu_increase(&mut self, counter: CpuCounter, stat: &Stat) -> Micros {
        self.take_increase(counter, (stat.utime + stat.stime) * SECOND / procfs::ticks_per_second())
    }

    fn take_increase(&mut self, counter: CpuCounter, total_us: Micros) -> Micros {
        total_us.saturating_sub(self.cpu_times.insert(counter, total_us).unwrap_or(0))
    }

    pub fn sample_process(&mut self, process_id: Option<u32>) -> Option<()> {
        let process = Process::new(process_id?.try_into().ok()?).ok()?;
        for thread in process.tasks().ok()?.flatten() {
            let Ok(stat) = thread.stat() else { continue };
            let cpu_us = self.take_cpu_increase(CpuCounter::Thread(thread.tid), &stat);
            let total_wait_us = thread.schedstat().map_or(0, |times| times.run_delay / 1_000);
            let wait_us = self.take_increase(CpuCounter::ThreadWait(thread.tid), total_wait_us);
            if let Some(usage) = self.get_usage() {
                let name =
                    stat.comm.trim_end_matches(|end: char| end.is_ascii_digit() || end == '-');
                *usage.thread_cpu_us.entry(name.into()).or_default() += cpu_us;
                *usage.thread_wait_us.entry(name.into()).or_default() += wait_us;
            }
        }
        let (stat, open_file_count) = (process.stat().ok()?, process.fd_count().ok()? as u64);
        let cpu_us = self.take_cpu_increase(CpuCounter::Process(process.pid), &stat);
        let usage = self.get_usage()?;
        usage.cpu_us += cpu_us;
        usage.peak_rss_bytes = usage.peak_rss_bytes.max(stat.rss_bytes().get());
        usage.peak_open_files = usage.peak_open_files.max(open_file_count);
        Some(())
    }

    pub fn list_usage(&self) -> Vec<ProcessUsage> {
        self.phases.values().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sample_has_the_cpu_time_memory_and_files_of_the_process() {
        // Consumes CPU time until the kernel has counted one tick.
        while Process::myself().unwrap().stat().unwrap().utime == 0 {}
        let mut meter = UsageMeter::new(None);
        meter.set_phase(None, Some(0));
        let thread = std::thread::Builder::new().name("sampler-12".into()).spawn(move || {
            meter.sample_process(Some(std::process::id())).unwrap();
            meter.list_usage().remove(0)
        });
        let usage = thread.unwrap().join().unwrap();
        assert!(usage.cpu_us >= SECOND / procfs::ticks_per_second());
        assert!(usage.thread_cpu_us.contains_key("sampler"));
        assert!(usage.peak_rss_bytes > 1 << 20 && usage.peak_open_files >= 3);
    }
}
