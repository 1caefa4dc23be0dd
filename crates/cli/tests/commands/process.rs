//! A replica outlives what its surroundings do to the process.

use std::fs::{self, File};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use wulan_node::Home;

use crate::harness::{BINARY, ProcessGroup, Testnet, run_wulan, wait_until};

/// Restarts bank 0 after the shell command `prefix`, and kills bank 3, so that a quorum needs it.
fn replace_first_replica(
    directory: &Path,
    testnet: &Testnet,
    prefix: &str,
    log: Stdio,
) -> ProcessGroup {
    testnet.send_signal(0, Signal::KILL);
    wait_until("bank 0 has ended", || !testnet.is_replica_running(0));
    let mut command = Command::new("bash");
    command.args(["-c", &format!(r#"{prefix}; exec "$0" start --home bank-0"#), BINARY]);
    let replica = ProcessGroup::spawn_command(command.current_dir(directory).stderr(log));
    run_wulan(directory, "status --wait 60", 0);
    testnet.send_signal(3, Signal::KILL);
    replica
}

fn check_service(directory: &Path, mut replica: ProcessGroup) {
    run_wulan(directory, "transfer --from 0-1 --to 1-1 --amount 1", 0);
    run_wulan(directory, "status --wait 60", 0);
    kill_process(Pid::from_child(&replica.0), Signal::TERM).unwrap();
    assert_eq!(replica.wait_for_exit(), Some(0));
}

#[test]
fn a_replica_outlives_a_closed_or_blocked_log() {
    for is_closed in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let testnet = Testnet::start_cluster(directory.path());
        let (reader, writer) = std::io::pipe().unwrap();
        let _reader = (!is_closed).then_some(reader);
        // Another writer fills the pipe, and then blocks or fails.
        let _filler = ProcessGroup::spawn_command(
            Command::new("yes").stdout(writer.try_clone().unwrap()).stderr(Stdio::null()),
        );
        let replica = replace_first_replica(directory.path(), &testnet, ":", writer.into());
        let metrics = testnet.fetch_page("/metrics").1;
        assert!(!is_closed || !metrics.contains("\nwulan_dropped_log_lines_total 0\n"));
        check_service(directory.path(), replica);
    }
}

#[test]
fn a_hangup_does_not_end_a_start() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    Testnet::start_cluster(path).stop_cluster();
    // The start blocks at a FIFO until its writer closes it, and then fails with an empty genesis.
    let genesis_path = path.join("bank-0/genesis.json");
    fs::remove_file(&genesis_path).unwrap();
    assert!(Command::new("mkfifo").arg(&genesis_path).status().unwrap().success());
    let mut command = Command::new(BINARY);
    let mut replica =
        ProcessGroup::spawn_command(command.args(["start", "--home", "bank-0"]).current_dir(path));
    let writer = File::create(genesis_path).unwrap();
    kill_process(Pid::from_child(&replica.0), Signal::HUP).unwrap();
    drop(writer);
    assert_eq!(replica.wait_for_exit(), Some(1));
}

#[test]
fn a_replica_outlives_a_hangup_and_idle_connections_to_every_port() {
    const FILE_LIMIT: usize = 200;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    let log = File::create(path.join("log")).unwrap();
    let replica =
        replace_first_replica(path, &testnet, &format!("ulimit -n {FILE_LIMIT}"), log.into());
    kill_process(Pid::from_child(&replica.0), Signal::HUP).unwrap();
    let config = Home::read_config(&path.join("bank-0")).unwrap();
    let addresses: [SocketAddr; 3] = [
        config.operator_listen_address,
        config.client_listen_address,
        config.api.listen_address.unwrap(),
    ];
    let _idle_sockets: Vec<_> = (addresses.iter().cycle().take(3 * FILE_LIMIT))
        .map(|address| TcpStream::connect(address).unwrap())
        .collect();
    assert_eq!(testnet.fetch_page("/live").0, 200);
    check_service(path, replica);
    let log = fs::read_to_string(path.join("log")).unwrap();
    assert!(log.contains("SIGHUP") && !log.contains("Too many open files"), "{log}");
}

#[test]
fn a_replica_reports_its_start_to_the_service_manager() {
    let directory = tempfile::tempdir().unwrap();
    let testnet = Testnet::start_cluster(directory.path());
    let socket = UnixDatagram::bind(directory.path().join("notify")).unwrap();
    let prefix = "export NOTIFY_SOCKET=$PWD/notify";
    let _replica = replace_first_replica(directory.path(), &testnet, prefix, Stdio::null());
    let mut message = [0; 7];
    socket.set_nonblocking(true).unwrap();
    wait_until("the replica has reported its start", || socket.recv(&mut message).is_ok());
    assert_eq!(&message, b"READY=1");
}

#[test]
#[cfg(target_os = "linux")]
fn replicas_end_with_a_testnet_that_is_killed() {
    let directory = tempfile::tempdir().unwrap();
    let testnet = Testnet::start_cluster(directory.path());
    testnet.signal_supervisor(Signal::HUP);
    wait_until("every operator port is closed", || {
        let mut addresses = testnet.description.operator_addresses.iter();
        addresses.all(|address| TcpStream::connect(address).is_err())
    });
}

#[test]
fn the_reason_for_a_failed_start_has_the_format_of_the_log() {
    let directory = tempfile::tempdir().unwrap();
    let home = directory.path().join("bank-0");
    Testnet::start_cluster(directory.path()).stop_cluster();
    let mut config: toml::Table =
        fs::read_to_string(home.join("config.toml")).unwrap().parse().unwrap();
    config.insert("log_format".into(), "json".into());
    fs::write(home.join("config.toml"), config.to_string()).unwrap();
    fs::remove_file(home.join("replica.key")).unwrap();
    for command in ["start", "archive"] {
        let output = Command::new(BINARY).args([command, "--home"]).arg(&home).output().unwrap();
        let lines = serde_json::Deserializer::from_slice(&output.stderr).into_iter();
        let lines: Vec<serde_json::Value> = lines.collect::<Result<_, _>>().unwrap();
        assert!(lines.last().unwrap()["error"].as_str().unwrap().contains("replica.key"));
        assert_eq!(output.status.code(), Some(1));
    }
}
