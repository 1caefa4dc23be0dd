//! The utilisation of the CPU that this process may use: the cores of its affinity mask, and the
//! quotas of its control groups. Without Linux's files it reads as zero.

mod threads;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use procfs::process::Status;
use procfs::{FromRead, ProcessCGroups};
use wulan_types::Micros;

pub(crate) use self::threads::ThreadMeter;

/// Cumulative CPU time under one limit, in any one unit.
#[derive(Debug, Clone, Copy, Default)]
struct Usage {
    used: u64,
    available: u64,
}

pub(crate) struct CpuMeter {
    /// `/`, except in tests.
    root_directory: PathBuf,
    /// The key includes the limit's value, because readings under two values cannot be compared.
    previous: BTreeMap<String, Usage>,
}

impl CpuMeter {
    pub fn new(root_directory: impl Into<PathBuf>) -> Self {
        Self { root_directory: root_directory.into(), previous: BTreeMap::new() }
    }

    /// Returns the utilisation of the tightest limit since the previous call.
    pub fn measure_permille(&mut self, now: Micros) -> Option<u16> {
        let mut current = self.read_quotas(now);
        current.extend(self.read_cores());
        let previous = std::mem::replace(&mut self.previous, current);
        let compute_permille = |(limit, usage): (&String, &Usage)| {
            let earlier = previous.get(limit)?;
            let used = usage.used.saturating_sub(earlier.used);
            used.saturating_mul(1_000).checked_div(usage.available.checked_sub(earlier.available)?)
        };
        self.previous.iter().filter_map(compute_permille).max().map(|value| value.min(1_000) as u16)
    }

    fn read_file(&self, path: impl AsRef<Path>) -> Option<String> {
        fs::read_to_string(self.root_directory.join(path)).ok()
    }

    /// Counts all processes on the allowed cores, since their time is not available either.
    fn read_cores(&self) -> Option<(String, Usage)> {
        let status = Status::from_file(self.root_directory.join("proc/self/status")).ok()?;
        let ranges: Vec<_> =
            status.cpus_allowed_list?.into_iter().map(|(first, last)| first..=last).collect();
        let mut usage = Usage::default();
        // `procfs::KernelStats` drops the core ids, which have gaps if a core is offline.
        for line in self.read_file("proc/stat")?.lines() {
            let mut fields = line.split_whitespace();
            let core = fields.next().and_then(|name| name.strip_prefix("cpu")?.parse().ok());
            if core.is_some_and(|core| ranges.iter().any(|range| range.contains(&core))) {
                // The fields are user, nice, system, idle, iowait, irq, softirq and steal.
                for (index, field) in fields.take(8).enumerate() {
                    let tick_count: u64 = field.parse().ok()?;
                    usage.available += tick_count;
                    usage.used += if matches!(index, 3 | 4) { 0 } else { tick_count };
                }
            }
        }
        Some((format!("{ranges:?}"), usage))
    }

    /// Reads the own control group and its ancestors, of either version.
    fn read_quotas(&self, now: Micros) -> BTreeMap<String, Usage> {
        let mut usages = BTreeMap::new();
        let groups = ProcessCGroups::from_file(self.root_directory.join("proc/self/cgroup"));
        for own_group in groups.into_iter().flatten() {
            let read_quota = match &own_group.controllers[..] {
                [] => Self::read_version_2_quota,
                names if names.iter().any(|name| name == "cpu") => Self::read_version_1_quota,
                _ => continue,
            };
            for group in Path::new(own_group.pathname.trim_start_matches('/')).ancestors() {
                if let Some([quota_us, period_us, used]) = read_quota(self, group)
                    && let Some(available) =
                        (u128::from(now) * u128::from(quota_us)).checked_div(period_us.into())
                {
                    let limit = format!("{} {quota_us}/{period_us}", group.display());
                    usages.insert(limit, Usage { used, available: available as u64 });
                }
            }
        }
        usages
    }

    /// Returns the quota, its period and the time used, in microseconds, if `group` has a quota.
    fn read_version_2_quota(&self, group: &Path) -> Option<[u64; 3]> {
        let directory = Path::new("sys/fs/cgroup").join(group);
        let limit = self.read_file(directory.join("cpu.max"))?;
        let (quota, period) = limit.trim().split_once(' ')?;
        let (quota_us, period_us) = (quota.parse().ok()?, period.parse().ok()?);
        let statistics = self.read_file(directory.join("cpu.stat"))?;
        Some([quota_us, period_us, find_value(&statistics, "usage_usec")?.parse().ok()?])
    }

    fn read_version_1_quota(&self, group: &Path) -> Option<[u64; 3]> {
        let read_number = |controller: &str, name: &str| {
            let path = Path::new("sys/fs/cgroup").join(controller).join(group).join(name);
            self.read_file(path)?.trim().parse::<u64>().ok()
        };
        Some([
            read_number("cpu", "cpu.cfs_quota_us")?,
            read_number("cpu", "cpu.cfs_period_us")?,
            read_number("cpuacct", "cpuacct.usage")? / 1_000,
        ])
    }
}

fn find_value<'a>(text: &'a str, key: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(key)).map(str::trim)
}

#[cfg(test)]
mod tests;
