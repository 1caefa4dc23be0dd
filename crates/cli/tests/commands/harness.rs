//! Runs commands and local clusters in a temporary directory.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process, kill_process_group, test_kill_process};
use serde::Deserialize;
use serde_json::Value;
use wulan_client::{ClientOptions, RemittanceKeys};

pub const BINARY: &str = env!("CARGO_BIN_EXE_wulan");
const TEST_TIMEOUT: Duration = Duration::from_secs(90);
/// With the default, replicas would stop repairing once the machine has less than 8 GiB free.
const RESERVE_BYTES: u64 = 128 << 20;

/// A child in its own process group. Dropping it kills the child's children too.
pub struct ProcessGroup(pub Child);

impl ProcessGroup {
    pub fn spawn_command(command: &mut Command) -> Self {
        Self(command.process_group(0).spawn().unwrap())
    }

    pub fn wait_for_exit(&mut self) -> Option<i32> {
        wait_until("the process has ended", || self.0.try_wait().unwrap().is_some());
        self.0.wait().unwrap().code()
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.0), Signal::KILL);
        let _ = self.0.wait();
    }
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < TEST_TIMEOUT, "timeout before {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// The defaults name bank 0 of a testnet in `directory`. `arguments` is split at whitespace.
pub fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.current_dir(directory).args(arguments.split_whitespace()).arg("--json");
    command.env("WULAN_GENESIS", "genesis.json").env("WULAN_KEY", "bank-0/terminal.key");
    command.env("WULAN_HOME", "bank-0").env_remove("WULAN_REPLICA");
    // Many tests pay only to add a block. `python/tests/test_defaults.py` runs without these.
    command.env("WULAN_ALLOW_UNREFERENCED", "1").env("WULAN_DERIVE_REFERENCES", "1");
    command
}

/// Returns the default options, with the encryption keys of `bank`.
pub fn create_client_options(directory: &Path, bank: u16) -> ClientOptions {
    let keys = RemittanceKeys::read_beside(directory.join(format!("bank-{bank}/terminal.key")));
    ClientOptions { remittance_keys: keys.unwrap().into(), ..ClientOptions::default() }
}

/// Checks the exit code, and returns the last line of JSON.
#[track_caller]
pub fn run_wulan(directory: &Path, arguments: &str, expected_code: i32) -> Value {
    let output = create_command(directory, arguments).output().unwrap();
    let (stdout, stderr) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert_eq!(output.status.code(), Some(expected_code), "wulan {arguments}\n{stdout}{stderr}");
    stdout.lines().last().map_or(Value::Null, |line| serde_json::from_str(line).unwrap())
}

#[track_caller]
pub fn expect_error(directory: &Path, arguments: &str, expected: &str) {
    let result = run_wulan(directory, arguments, 1);
    assert!(result["error"].as_str().unwrap().contains(expected), "{result}");
}

/// Waits until the replicas of `banks` have certified every request that has a receipt.
pub fn wait_for_replicas(directory: &Path, banks: impl IntoIterator<Item = usize>) {
    let height =
        run_wulan(directory, "balance 0-1", 0)["receipt"]["certificate"]["header"]["height"]
            .as_u64();
    for bank in banks {
        wait_until("the replica is current", || {
            let output = create_command(directory, &format!("status --home bank-{bank}")).output();
            let status: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
            status["certified_height"].as_u64() >= height
        });
    }
}

/// Proposes `action`, has `banks` approve it, and submits it with the first one's admin key.
#[track_caller]
pub fn submit_proposal(
    directory: &Path,
    action: &str,
    banks: impl IntoIterator<Item = usize>,
    expected_code: i32,
) -> Value {
    let (name, banks) = (format!("proposal-{}", rand::random::<u64>()), Vec::from_iter(banks));
    run_wulan(directory, &format!("admin propose {action} --output {name}.json"), 0);
    let mut submit = format!("admin submit --key bank-{}/admin.key {name}.json", banks[0]);
    for bank in banks {
        let approval = format!("{name}-{bank}.json");
        run_wulan(
            directory,
            &format!("admin approve {name}.json --key bank-{bank}/admin.key --output {approval}"),
            0,
        );
        submit += &format!(" {approval}");
    }
    run_wulan(directory, &submit, expected_code)
}

#[derive(Deserialize)]
pub struct TestnetDescription {
    pub operator_addresses: Vec<SocketAddr>,
    process_ids: Vec<i32>,
}

/// A running `wulan testnet` with four replicas by default.
pub struct Testnet {
    process: ProcessGroup,
    pub description: TestnetDescription,
}

impl Testnet {
    /// Returns once every replica is ready.
    pub fn start_cluster(directory: &Path) -> Self {
        Self::start_with_options(directory, "")
    }

    pub fn start_with_options(directory: &Path, options: &str) -> Self {
        let base_port = crate::ports::reserve_ports(directory);
        let arguments = format!(
            "testnet --directory . --base-port {base_port} --without-currency \
             --reserve-bytes {RESERVE_BYTES} {options}"
        );
        let mut command = create_command(directory, &arguments);
        let mut process = ProcessGroup::spawn_command(command.stdout(Stdio::piped()));
        let line =
            BufReader::new(process.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Self { process, description: serde_json::from_str(&line).expect(&line) }
    }

    /// Waits until every replica has certified all earlier requests, since a query may go to any.
    pub fn wait_for_equal_state(&self, directory: &Path) {
        wait_for_replicas(directory, 0..self.description.process_ids.len());
    }

    pub fn send_signal(&self, bank: usize, signal: Signal) {
        kill_process(Pid::from_raw(self.description.process_ids[bank]).unwrap(), signal).unwrap();
    }

    /// Kills the replica unless it has ended, and waits until the testnet has collected the process.
    pub fn kill_replica(&self, bank: usize) {
        _ = kill_process(Pid::from_raw(self.description.process_ids[bank]).unwrap(), Signal::KILL);
        wait_until("the replica has ended", || !self.is_replica_running(bank));
    }

    pub fn is_replica_running(&self, bank: usize) -> bool {
        test_kill_process(Pid::from_raw(self.description.process_ids[bank]).unwrap()).is_ok()
    }

    pub fn signal_supervisor(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process.0), signal).unwrap();
    }

    pub fn stop_cluster(mut self) {
        self.signal_supervisor(Signal::TERM);
        assert_eq!(self.process.wait_for_exit(), Some(0));
    }

    /// Returns the status code and the body of a GET on bank 0's operator port.
    pub fn fetch_page(&self, path: &str) -> (u16, String) {
        self.fetch_bank_page(0, path)
    }

    pub fn fetch_bank_page(&self, bank: usize, path: &str) -> (u16, String) {
        let mut socket = TcpStream::connect(self.description.operator_addresses[bank]).unwrap();
        write!(socket, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
        let mut response = String::new();
        socket.read_to_string(&mut response).unwrap();
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        (head.split(' ').nth(1).unwrap().parse().unwrap(), body.into())
    }
}
