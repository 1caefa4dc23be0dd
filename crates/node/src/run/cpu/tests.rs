//! CPU utilisation, read from a copy of Linux's files.

use std::fs;

use wulan_types::SECOND;

use super::CpuMeter;

const REQUIRED_STATUS_FIELDS: &str = "Name:\twulan\nState:\tR (running)\nTgid:\t1\nPid:\t1\n\
    PPid:\t0\nTracerPid:\t0\nUid:\t0\t0\t0\t0\nGid:\t0\t0\t0\t0\nFDSize:\t64\nGroups:\t\n\
    Threads:\t1\nSigQ:\t0/1\nSigPnd:\t0\nShdPnd:\t0\nSigBlk:\t0\nSigIgn:\t0\nSigCgt:\t0\n\
    CapInh:\t0\nCapPrm:\t0\nCapEff:\t0\n";

/// Reads twice, a second apart, in which core 1 of four is busy. `{used}` in a file becomes 0 and
/// then `used`.
fn measure_permille(core_list: &str, files: &[(&str, &str)], used: u64) -> Option<u16> {
    let directory = tempfile::tempdir().unwrap();
    let mut meter = CpuMeter::new(directory.path());
    let status = format!("{REQUIRED_STATUS_FIELDS}Cpus_allowed_list:\t{core_list}\n");
    let mut measure_at = |second: u64| {
        let format_core = |core| {
            let (busy, idle) = if core == 1 { (100 * second, 0) } else { (0, 100 * second) };
            format!("cpu{core} {busy} 0 0 {idle} 0 0 0 0 0 0\n")
        };
        let statistics =
            format!("cpu  1 0 0 3 0 0 0 0\n{}", (0..4).map(format_core).collect::<String>());
        for (name, text) in
            [&[("proc/self/status", &*status), ("proc/stat", &statistics)], files].concat()
        {
            let path = directory.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text.replace("{used}", &(used * second).to_string())).unwrap();
        }
        meter.measure_permille(second * SECOND)
    };
    assert_eq!(measure_at(0), None);
    measure_at(1)
}

#[test]
fn utilisation_covers_only_the_allowed_cores() {
    let permilles =
        ["0-3", "1", "1,3", "0,2-3"].map(|core_list| measure_permille(core_list, &[], 0));
    assert_eq!(permilles, [250, 1_000, 500, 0].map(Some));
}

#[test]
fn utilisation_follows_the_quota_of_an_ancestor_group() {
    let files = [
        ("proc/self/cgroup", "0::/bank.slice/wulan.service\n"),
        ("sys/fs/cgroup/bank.slice/wulan.service/cpu.max", "max 100000\n"),
        ("sys/fs/cgroup/bank.slice/cpu.max", "50000 100000\n"),
        ("sys/fs/cgroup/bank.slice/cpu.stat", "usage_usec {used}\nuser_usec 0\n"),
    ];
    assert_eq!(measure_permille("0-3", &files, 450_000), Some(900));
    assert_eq!(measure_permille("0-3", &files, 10_000), Some(250));
}

#[test]
fn utilisation_follows_a_version_1_quota_in_a_container() {
    let files = [
        ("proc/self/cgroup", "5:memory:/docker/a\n4:cpu,cpuacct:/docker/a\n"),
        ("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "200000\n"),
        ("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n"),
        ("sys/fs/cgroup/cpuacct/cpuacct.usage", "{used}\n"),
    ];
    assert_eq!(measure_permille("0-3", &files, 1_600_000_000), Some(800));
}
