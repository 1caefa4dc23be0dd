//! Upgrades on a tmpfs without a free byte. The quorum needs that member.

use std::fs::File;
use std::io;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use crate::VERSION_4;
use crate::checks::*;
use crate::cluster::Cluster;
use crate::logged_votes::remove_last_blocks;

const QUORUM: [u16; 4] = [1, 2, 4, 5];
const PAGE_BYTES: u64 = 4096;

/// Runs the calling test again with its own mounts and ports. Returns whether this is that run.
fn enter_namespaces() -> bool {
    if std::env::var_os("WULAN_TEST_NAMESPACE").is_some() {
        return true;
    }
    let output = Command::new("unshare")
        .args(["--map-root-user", "--mount", "--net"])
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().unwrap()])
        .env("WULAN_TEST_NAMESPACE", "1")
        .output()
        .expect("this test needs unshare(1)");
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(text.contains("1 passed"), "{text}");
    false
}

fn run_script(cluster: &Cluster, script: &str) {
    let status = Command::new("sh").args(["-ec", script]).current_dir(cluster.get_path()).status();
    assert!(status.unwrap().success(), "{script}");
}

/// Returns the file that fills the disk of bank 4.
fn fill_disk(cluster: &Cluster) -> File {
    run_script(
        cluster,
        "cd bank-4; mv data old; mkdir data; mount -t tmpfs -o size=32m tmpfs data; cp -aT old data",
    );
    let mut filler = File::create(cluster.get_data_path(4).join("filler")).unwrap();
    assert_eq!(
        io::copy(&mut io::repeat(0), &mut filler).unwrap_err().kind(),
        io::ErrorKind::StorageFull
    );
    filler
}

/// Each failure frees one page, so every write of the upgrade fails in turn.
#[test]
fn each_write_of_the_upgrade_can_fail_for_lack_of_space() {
    if !enter_namespaces() {
        return;
    }
    let mut cluster = Cluster::extract_sample(VERSION_4);
    let (old_headers, requests) = (read_logged_headers(&cluster), read_logged_requests(&cluster));
    remove_last_blocks(&cluster, &QUORUM);
    let filler = fill_disk(&cluster);
    cluster.full_disk_banks = Some(Vec::new());
    cluster.start_replicas(&QUORUM);
    let mut failure_count = 0;
    cluster.run_until(|cluster| {
        if cluster.full_disk_banks.replace(Vec::new()) == Some(vec![4]) {
            failure_count += 1;
            filler.set_len(filler.metadata().unwrap().len() - PAGE_BYTES).unwrap();
            cluster.start_replicas(&[4]);
        }
        cluster.get_status(4).is_some()
    });
    assert!(failure_count > 20, "{failure_count} writes failed");
    filler.set_len(0).unwrap();
    cluster.start_all();
    check_payments(&mut cluster, 4, &requests);
    check_history(&mut cluster, &old_headers);
    run_script(&cluster, "umount --lazy bank-4/data");
}

struct ReplicaProcess(Child);

impl Drop for ReplicaProcess {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[track_caller]
fn wait_for_status(cluster: &Cluster, bank: u16, expected: &str) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while let status = run_wulan(cluster, bank, "status").1.to_string()
        && !status.contains(expected)
    {
        assert!(Instant::now() < deadline, "the status is {status}, expected {expected}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_process_reports_its_full_disk_and_finishes_the_upgrade_once_it_has_space() {
    if !enter_namespaces() {
        return;
    }
    let cluster = Cluster::extract_sample(VERSION_4);
    run_script(&cluster, "ip link set lo up");
    let filler = fill_disk(&cluster);
    let _processes = QUORUM.map(|bank| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_wulan"));
        command.args(["start", "--home", &format!("bank-{bank}")]).current_dir(cluster.get_path());
        ReplicaProcess(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    });
    wait_for_status(&cluster, 4, "upgrading from an earlier release: the disk is full");
    wait_for_status(&cluster, 5, "members [0, 3, 4] have not reported");
    filler.set_len(0).unwrap();
    wait_for_status(&cluster, 4, "\"rules_version\":5");
    assert!(!cluster.get_data_path(4).join("legacy/snapshots").exists());
    run_script(&cluster, "umount --lazy bank-4/data");
}
