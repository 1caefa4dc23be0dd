//! `wulan lab run` on one host and on several: faults, failures, and the end of its processes.
#![cfg(target_os = "linux")]
#![allow(clippy::unwrap_used)]

use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const TIMEOUT: Duration = Duration::from_secs(120);
/// With the default, replicas would stop repairing once the machine has less than 8 GiB free.
const RESERVE_OPTION: &str = "--set storage.reserve_bytes=134217728";

/// A directory with a scenario of four replicas and little load.
struct Lab(tempfile::TempDir);

/// Kills its process when a test fails.
struct Run(Child, PathBuf);

impl Lab {
    fn new(duration_s: u32, faults: &str) -> Self {
        let lab = Self(tempfile::tempdir().unwrap());
        let scenario = format!(
            r#"
            name = "test"
            seed = 1
            replicas = 4
            terminals = 12
            accounts = 100
            request_bytes = 300
            workload = {{ retry_fraction = 0.1, read_fraction = 0.1, overdraft_fraction = 0.1 }}
            [[phase]]
            name = "only"
            duration_s = {duration_s}
            rate = 50
            rtt_ms = 20
            fault = [{faults}]
            "#
        );
        std::fs::write(lab.0.path().join("scenario.toml"), scenario).unwrap();
        lab
    }

    fn spawn_command(&self, name: &str, arguments: &str) -> Run {
        let output_file = self.0.path().join(format!("{name}.txt"));
        let output = std::fs::File::create(&output_file).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_wulan"));
        command.arg("lab").args(arguments.split_whitespace()).args(["--output-directory", name]);
        command.current_dir(self.0.path()).stdin(Stdio::null());
        Run(
            command.stdout(output.try_clone().unwrap()).stderr(output).spawn().unwrap(),
            output_file,
        )
    }

    fn spawn_run(&self, name: &str, options: &str) -> Run {
        self.spawn_command(name, &format!("run scenario.toml {RESERVE_OPTION} {options}"))
    }

    fn read_summary(&self, name: &str) -> Value {
        let bytes = std::fs::read(self.0.path().join(name).join("summary.json")).unwrap();
        serde_json::from_slice(&bytes).unwrap()
    }

    fn wait_for_requests(&self, name: &str, host_index: usize) {
        let directory = self.0.path().join(format!("{name}/history/host-{host_index}"));
        wait_until("a request record", || {
            std::fs::read_dir(&directory).into_iter().flatten().flatten().any(|file| {
                file.path().extension().is_some_and(|extension| extension == "requests")
                    && file.metadata().is_ok_and(|metadata| metadata.len() > 0)
            })
        });
    }
}

impl Run {
    /// Returns whether the command succeeded, and what it printed.
    fn wait_for_exit(&mut self) -> (bool, String) {
        let is_success = self.0.wait().unwrap().success();
        (is_success, std::fs::read_to_string(&self.1).unwrap())
    }

    fn assert_success(&mut self) {
        let (is_success, text) = self.wait_for_exit();
        assert!(is_success, "{text}");
    }

    fn assert_failure(&mut self, expected_message: &str) {
        let (is_success, text) = self.wait_for_exit();
        assert!(!is_success && text.contains(expected_message), "{text}");
    }

    fn list_children(&self) -> Vec<u32> {
        let ids = std::fs::read_dir("/proc").unwrap().flatten();
        let ids = ids.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        ids.filter(|&id| get_parent(id) == Some(self.0.id())).collect()
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// Returns `None` for a process that has exited.
fn get_parent(process_id: u32) -> Option<u32> {
    let text = std::fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    let mut fields = text.rsplit_once(')')?.1.split_whitespace();
    // The main thread can be a zombie while other threads still hold the sockets.
    let thread_count = std::fs::read_dir(format!("/proc/{process_id}/task")).ok()?.count();
    fields.next().filter(|&state| state != "Z" || thread_count > 1)?;
    fields.next()?.parse().ok()
}

fn send_signal(process_id: u32, signal: Signal) {
    kill_process(Pid::from_raw(process_id as i32).unwrap(), signal).unwrap();
}

fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < TIMEOUT, "timeout while waiting for {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Returns the options for `host_count` loopback hosts, and the reservation of their ports.
fn create_host_options(host_count: u8, start_delay_s: u64) -> (String, TcpListener) {
    let reserve_port = |port| TcpListener::bind(("127.0.0.1", port)).ok();
    let reservation = (9_000..12_000).step_by(20).find_map(reserve_port).unwrap();
    let base_port = reservation.local_addr().unwrap().port() + 1;
    let hosts: Vec<_> = (1..=host_count).map(|index| format!("127.0.0.{index}")).collect();
    let start_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + start_delay_s;
    let options =
        format!("--hosts {} --base-port {base_port} --start-at {start_at}", hosts.join(","));
    (options, reservation)
}

#[test]
fn replicas_return_from_every_kind_of_outage() {
    let lab = Lab::new(
        14,
        r#"{ kind = "pause", replicas = [0], at_s = 0.5, for_s = 1 },
           { kind = "isolate", replicas = [1], at_s = 2.5, for_s = 1 },
           { kind = "rollback", replicas = [2], at_s = 5, for_s = 1 },
           { kind = "wipe", replicas = [2], at_s = 11, for_s = 1 }"#,
    );
    lab.spawn_run("out", "--set network.packet_bytes=4000").assert_success();
    let summary = lab.read_summary("out");
    assert_eq!(summary["packet_bytes"], 4_000);
    assert_eq!(summary["faults"].as_array().unwrap().len(), 4);
    assert_eq!(summary["phases"][0]["saved"], summary["phases"][0]["offered"]);
    assert!(!lab.0.path().join("out/wulan-lab-host-0").exists());
}

#[test]
fn each_feed_matches_the_log_although_its_replica_crashes_or_pauses() {
    let faults = r#"{ kind = "crash", replicas = [0], at_s = 0.5, for_s = 1 },
                    { kind = "pause", replicas = [1], at_s = 2.5, for_s = 1.5 }"#;
    let lab = Lab::new(5, faults);
    let path = lab.0.path().join("scenario.toml");
    let scenario = std::fs::read_to_string(&path).unwrap().replace("= 300", "= 1024");
    std::fs::write(path, scenario.replace("workload = {", "workload = { follows_feeds = true,"))
        .unwrap();
    lab.spawn_run("out", "--policy fixed:pbft:coded").assert_success();
    let phase = &lab.read_summary("out")["phases"][0];
    assert!(phase["feed_lag_p99_ms"].as_f64() > phase["p50_ms"].as_f64(), "{phase}");
}

#[test]
fn payees_answer_every_reservation_although_a_replica_crashes() {
    let lab = Lab::new(3, r#"{ kind = "crash", replicas = [0], at_s = 0.5, for_s = 1 }"#);
    let path = lab.0.path().join("scenario.toml");
    // An unanswered reservation would outlast the run.
    let mix = "workload = { two_phase_fraction = 0.8, two_phase_decline_fraction = 0.2, acceptance_timeout_s = 300,";
    let scenario = std::fs::read_to_string(&path).unwrap().replace("workload = {", mix);
    std::fs::write(path, scenario).unwrap();
    lab.spawn_run("out", "").assert_success();
    let phase = &lab.read_summary("out")["phases"][0];
    assert_eq!(phase["saved"], phase["offered"]);
}

/// The largest bank's gateway has over 100 payments in flight, so it bundles them.
#[test]
fn feeds_archives_and_audits_follow_gateways_although_a_replica_is_wiped() {
    let lab = Lab::new(8, r#"{ kind = "wipe", replicas = [1], at_s = 2, for_s = 1 }"#);
    let path = lab.0.path().join("scenario.toml");
    let mix = "back_office = { retention_s = 60, day_s = 4 }
               workload = { gateway_fraction = 1.0, bank_zipf = 2.0, follows_feeds = true,";
    let scenario = std::fs::read_to_string(&path).unwrap().replace("= 300", "= 1024");
    let scenario =
        scenario.replace("rate = 50", "rate = 400").replace("rtt_ms = 20", "rtt_ms = 200");
    std::fs::write(path, scenario.replace("workload = {", mix)).unwrap();
    lab.spawn_run("out", "--policy fixed:pbft:coded").assert_success();
    let summary = lab.read_summary("out");
    assert!(summary["days"][0]["statement_row_count"].as_u64() > Some(0), "{summary}");
}

/// Returns the days of a run with a back office.
fn run_back_office(duration_s: u32) -> Vec<Value> {
    let lab = Lab::new(duration_s, r#"{ kind = "wipe", replicas = [1], at_s = 6, for_s = 1 }"#);
    let path = lab.0.path().join("scenario.toml");
    let scenario = std::fs::read_to_string(&path).unwrap().replace("= 300", "= 1024");
    let back_office = "back_office = { retention_s = 1, day_s = 4 }\nworkload =";
    std::fs::write(path, scenario.replace("workload =", back_office)).unwrap();
    lab.spawn_run("out", "--set parameters.snapshot_interval_us=1000000").assert_success();
    let summary = lab.read_summary("out");
    let days = summary["days"].as_array().unwrap();
    assert!(days.iter().all(|day| day["statement_row_count"].as_u64() > Some(0)), "{days:?}");
    days.clone()
}

#[test]
fn back_office_closes_exports_and_audits_each_day_and_deletes_old_segments() {
    // The last closed day is kept, and a loaded machine skips the closes that it is late for.
    let mut runs = [25, 100, 300].into_iter().map(run_back_office);
    let days = runs.find(|days| days.len() >= 3).expect("no run closed three days");
    assert!(days.iter().any(|day| day["deleted_file_count"].as_u64() > Some(0)), "{days:?}");
}

#[test]
fn hosts_merge_into_one_report_after_one_is_killed_and_resumed() {
    let lab = Lab::new(6, "");
    // The delay is the timeout of the start-up, which is slow on a loaded machine.
    let (options, _reservation) = create_host_options(3, 60);
    let spawn_host = |index, extra_options| {
        let options = format!("{options} --replica-hosts 2 --host-index {index} {extra_options}");
        lab.spawn_run(&format!("host{index}"), &options)
    };
    let mut hosts = [0, 1, 2].map(|index| spawn_host(index, ""));
    lab.wait_for_requests("host2", 2);
    let children = hosts[1].list_children();
    assert_eq!(children.len(), 2);
    hosts[1].0.kill().unwrap();
    // The replicas can end before the lab has released the lock of its directory.
    hosts[1].0.wait().unwrap();
    wait_until("the replicas to die with the lab", || {
        children.iter().all(|&id| get_parent(id).is_none())
    });
    hosts[1] = spawn_host(1, "--resume");
    hosts.iter_mut().for_each(Run::assert_success);

    lab.spawn_command("merged", "report host0 host1 host2").assert_success();
    let summary = lab.read_summary("merged");
    assert!(summary["phases"][0]["offered"].as_u64().unwrap() > 200);
    assert_eq!(summary["phases"][0]["saved"], summary["phases"][0]["offered"]);
    lab.spawn_command("partial", "report host0 host2").assert_failure("hosts [1] have no summary");
}

#[test]
fn interrupt_stops_every_process_even_a_paused_one() {
    let lab = Lab::new(600, r#"{ kind = "pause", replicas = [3] }"#);
    let mut run = lab.spawn_run("out", "");
    lab.wait_for_requests("out", 0);
    let children = run.list_children();
    assert_eq!(children.len(), 5);
    send_signal(run.0.id(), Signal::INT);
    run.assert_failure("interrupted");
    assert!(children.iter().all(|&id| get_parent(id).is_none()));
}

#[test]
fn replica_that_exits_by_itself_fails_the_run_with_its_log() {
    let lab = Lab::new(600, "");
    lab.spawn_run("invalid", "--set storage.log_file_bytes=1")
        .assert_failure("log_file_bytes is 1");
    let mut run = lab.spawn_run("out", "");
    lab.wait_for_requests("out", 0);
    let is_replica = |id: &u32| {
        std::fs::read_to_string(format!("/proc/{id}/cmdline")).unwrap().contains("\0start\0")
    };
    send_signal(run.list_children().into_iter().find(is_replica).unwrap(), Signal::KILL);
    run.assert_failure("exited by itself");
    assert_eq!(lab.read_summary("out")["check"]["passed"], false);
}

#[test]
fn invalid_arguments_and_a_missing_host_fail_clearly() {
    let lab = Lab::new(1, "");
    lab.spawn_run("out", "--set network.packet=1").assert_failure("unknown field `packet`");
    let (options, _reservation) = create_host_options(4, 30);
    let mut run = lab.spawn_run("alone", &format!("{options} --host-index 0"));
    lab.spawn_run("out", &format!("{options} --host-index 4"))
        .assert_failure("--hosts has 4 entries");
    lab.spawn_run("out", &format!("{options} --host-index 1 --resume"))
        .assert_failure("holds no run");
    run.assert_failure("not ready at --start-at");
}

#[test]
fn comparison_ranks_policies_and_reuses_their_summaries() {
    let lab = Lab::new(3, "");
    let arguments = "compare scenario.toml --policy fixed:hotstuff2 --against fixed:pbft";
    lab.spawn_command("out", &format!("{arguments} --simulate")).assert_success();
    let read_results = || -> Value {
        serde_json::from_slice(&std::fs::read(lab.0.path().join("out/comparison.json")).unwrap())
            .unwrap()
    };
    let results = read_results();
    let seconds = lab.read_summary("out/fixed-pbft")["seconds"].take();
    let product: f64 = (0..3).map(|index| seconds[index]["p99_ms"].as_f64().unwrap()).product();
    assert!((results[1]["geometric_mean_p99_ms"].as_f64().unwrap() - product.cbrt()).abs() < 1e-6);
    assert_eq!(results[1]["ratio_to_best_fixed"], 1.0);
    assert!(results[0]["ratio_to_best_fixed"].as_f64().unwrap() > 1.0);
    lab.spawn_command("out", &format!("{arguments} --reuse")).assert_success();
    assert_eq!(read_results(), results);
}

#[test]
fn comparison_counts_the_start_of_a_phase_and_rejects_runs_of_different_sizes() {
    let lab = Lab::new(8, r#"{ kind = "pause", replicas = [0, 1], at_s = 1, for_s = 1 }"#);
    let arguments = "compare scenario.toml --simulate --policy fixed:hotstuff2 --against";
    lab.spawn_command("out", &format!("{arguments} fixed:pbft")).assert_success();
    let page = std::fs::read_to_string(lab.0.path().join("out/comparison.html")).unwrap();
    let [hotstuff2_ms, pbft_ms] = ["hotstuff2", "pbft"].map(|protocol| {
        lab.read_summary(&format!("out/fixed-{protocol}"))["phases"][0]["p99_ms"].as_f64().unwrap()
    });
    assert!(pbft_ms > 500.0 && page.contains(&format!("<td>{pbft_ms:.1}</td></tr>")));
    let winner = if pbft_ms <= hotstuff2_ms { "pbft" } else { "hotstuff2" };
    assert!(page.contains(&format!("Winner: fixed:{winner},")));
    let margin_percent = 100.0 * (1.0 - pbft_ms.min(hotstuff2_ms) / pbft_ms.max(hotstuff2_ms));
    assert!(page.contains(&format!("worst phase ({margin_percent:.1}% below fixed:")));
    lab.spawn_command("out", &format!("{arguments} fixed:pbft --reuse --replicas 7"))
        .assert_failure("contradicts --replicas");
    let larger =
        "compare scenario.toml --simulate --policy fixed:sbft --against fixed:sbft --replicas 7";
    lab.spawn_command("out", larger).assert_success();
    lab.spawn_command("out", &format!("{arguments} fixed:sbft --reuse"))
        .assert_failure("fixed:sbft with 7 replicas");
}

#[test]
fn base_port_that_is_in_use_is_named() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let directory = tempfile::tempdir().unwrap();
    for arguments in [["demo", "--output-directory"], ["testnet", "--directory"]] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_wulan"));
        command.args(arguments).arg(directory.path()).args(["--base-port", &port.to_string()]);
        let message = String::from_utf8(command.output().unwrap().stderr).unwrap();
        assert!(message.contains(&format!("cannot listen on port {port}")), "{message}");
    }
}
