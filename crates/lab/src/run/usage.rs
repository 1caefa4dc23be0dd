//! Measures the CPU, memory and files of a process through `/proc`. Without it they stay zero.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::{Path, PathBuf};

use wulan_types::{Micros, ReplicaId, SECOND};

use crate::records::ProcessUsage;

/// Indexes among the fields that follow the name in a `stat` file.
const USER_TIME_FIELD: usize = 11;
const SYSTEM_TIME_FIELD: usize = 12;
const RESIDENT_PAGES_FIELD: usize = 21;

struct Stat {
    name: String,
    cpu_us: Micros,
    resident_bytes: u64,
}

fn read_stat(directory: &Path) -> Option<Stat> {
    let text = fs::read_to_string(directory.join("stat")).ok()?;
    let (name, fields) = text.split_once('(')?.1.rsplit_once(')')?;
    let parse_field = |index| fields.split_whitespace().nth(index)?.parse::<u64>().ok();
    let tick_count = parse_field(USER_TIME_FIELD)? + parse_field(SYSTEM_TIME_FIELD)?;
    Some(Stat {
        name: name.trim_end_matches(|end: char| end.is_ascii_digit() || end == '-').into(),
        cpu_us: tick_count * SECOND / rustix::param::clock_ticks_per_second(),
        resident_bytes: parse_field(RESIDENT_PAGES_FIELD)? * rustix::param::page_size() as u64,
    })
}

fn count_open_files(directory: &Path) -> Option<u64> {
    let directory = directory.join("fd");
    // Since Linux 6.2 the size is the count, which saves listing thousands of entries.
    match fs::metadata(&directory).ok()?.len() {
        0 => Some(fs::read_dir(directory).ok()?.count() as u64),
        count => Some(count),
    }
}

/// The usage of one replica or load process by phase, across its restarts.
pub(super) struct UsageMeter {
    replica_id: Option<ReplicaId>,
    /// `None` outside the phases, when nothing is counted.
    phase_index: Option<usize>,
    phases: BTreeMap<usize, ProcessUsage>,
    /// The last CPU time of each `/proc` directory.
    cpu_times: HashMap<PathBuf, Micros>,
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

    fn take_cpu_increase(&mut self, directory: PathBuf, stat: &Stat) -> Micros {
        stat.cpu_us.saturating_sub(self.cpu_times.insert(directory, stat.cpu_us).unwrap_or(0))
    }

    pub fn sample_process(&mut self, process_id: Option<u32>) -> Option<()> {
        let directory = PathBuf::from(format!("/proc/{}", process_id?));
        for thread in fs::read_dir(directory.join("task")).ok()?.flatten() {
            let Some(stat) = read_stat(&thread.path()) else { continue };
            let cpu_us = self.take_cpu_increase(thread.path(), &stat);
            if let Some(usage) = self.get_usage() {
                *usage.thread_cpu_us.entry(stat.name).or_default() += cpu_us;
            }
        }
        let (stat, open_file_count) = (read_stat(&directory)?, count_open_files(&directory)?);
        let cpu_us = self.take_cpu_increase(directory, &stat);
        let usage = self.get_usage()?;
        usage.cpu_us += cpu_us;
        usage.peak_rss_bytes = usage.peak_rss_bytes.max(stat.resident_bytes);
        usage.peak_open_files = usage.peak_open_files.max(open_file_count);
        Some(())
    }

    pub fn list_usage(&self) -> Vec<ProcessUsage> {
        self.phases.values().cloned().collect()
    }
}
