//! Takes the page faults of a burst before it arrives. See `journal/memory-reserve.md`.
//!
//! The reserve is heap memory that was written once and freed, so it needs an allocator that
//! keeps freed pages.

use std::path::Path;
use std::time::Duration;

use procfs::process::Process;
use procfs::{Current, FromRead, Meminfo, ProcessCGroups, WithCurrentSystemInfo};
use prometheus_client::metrics::counter::Counter;

use crate::process::lower_thread_priority;

/// A replica needs about 10 kB for each request a second. This is far more, so that the faults
/// occur while the load is still light.
const BYTES_PER_REQUEST_PER_S: u64 = 160_000;
const CHUNK_BYTES: u64 = 4 << 20;
/// The target is a multiple of this, because each step rewrites all free memory.
const STEP_BYTES: u64 = 256 << 20;

fn read_resident_bytes() -> procfs::ProcResult<u64> {
    Ok(Process::myself()?.stat()?.rss_bytes().get())
}

/// Returns the lowest memory limit of the own control group and its ancestors, of either version.
fn read_group_limit(root_directory: &Path) -> Option<u64> {
    let groups = ProcessCGroups::from_file(root_directory.join("proc/self/cgroup")).ok()?;
    let base = root_directory.join("sys/fs/cgroup");
    (groups.0.iter())
        .flat_map(|group| Path::new(group.pathname.trim_start_matches('/')).ancestors())
        .flat_map(|group| {
            [
                base.join(group).join("memory.max"),
                base.join("memory").join(group).join("memory.limit_in_bytes"),
            ]
        })
        .filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok())
        .min()
}

/// Allocates until `target_bytes` of the process are resident.
fn allocate_until_resident(target_bytes: u64) -> Vec<Vec<u8>> {
    (0..target_bytes / CHUNK_BYTES)
        .take_while(|_| read_resident_bytes().is_ok_and(|bytes| bytes < target_bytes))
        // Zeros would not be written.
        .map(|_| std::hint::black_box(vec![1; CHUNK_BYTES as usize]))
        .collect()
}

fn compute_target_bytes(requests_per_s: u64, max_bytes: u64) -> u64 {
    (requests_per_s * BYTES_PER_REQUEST_PER_S / STEP_BYTES * STEP_BYTES).min(max_bytes)
}

/// Grows the process with the peak rate of `executed_requests`, and returns at `max_bytes` or at a
/// quarter of the memory that it may use.
pub(crate) fn grow_reserve(executed_requests: &Counter, max_bytes: u64) {
    lower_thread_priority(10);
    let total_bytes = Meminfo::current().map_or(0, |memory| memory.mem_total);
    let limit_bytes = read_group_limit(Path::new("/")).unwrap_or(u64::MAX).min(total_bytes);
    let max_bytes = max_bytes.min(limit_bytes / 4);
    let mut reserved_bytes = 0;
    while reserved_bytes < max_bytes {
        let previous_count = executed_requests.get();
        std::thread::sleep(Duration::from_secs(1));
        let target_bytes =
            compute_target_bytes(executed_requests.get() - previous_count, max_bytes);
        if target_bytes > reserved_bytes {
            allocate_until_resident(target_bytes);
            reserved_bytes = target_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn target_follows_the_rate_up_to_the_limit() {
        let targets = [600, 2_000, 60_000].map(|rate| compute_target_bytes(rate, 1 << 30));
        assert_eq!(targets, [0, 256 << 20, 1 << 30]);
    }

    #[test]
    fn limit_of_an_ancestor_group_applies() {
        let directory = tempfile::tempdir().unwrap();
        for (name, text) in [
            ("proc/self/cgroup", "0::/bank/wulan\n"),
            ("sys/fs/cgroup/bank/wulan/memory.max", "max\n"),
            ("sys/fs/cgroup/bank/memory.max", "1000\n"),
        ] {
            let path = directory.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        assert_eq!(read_group_limit(directory.path()), Some(1_000));
    }

    #[test]
    fn memory_that_is_already_resident_counts_towards_the_target() {
        let resident = std::hint::black_box(vec![1_u8; 4 * CHUNK_BYTES as usize]);
        assert!(allocate_until_resident(resident.len() as u64).is_empty());
    }
}
