//! Runs the `sh` blocks of `docs/deployment.md`.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use crate::harness::{BINARY, ProcessGroup};
use crate::ports::reserve_ports;

#[test]
fn four_banks_follow_the_deployment_page() {
    let page = include_str!("../../../../docs/deployment.md");
    let script: String = page.split("```").filter_map(|block| block.strip_prefix("sh\n")).collect();
    let directory = tempfile::tempdir().unwrap();
    let output_path = directory.path().join("output.txt");
    let output_file = File::create(&output_path).unwrap();
    let binary_directory = Path::new(BINARY).parent().unwrap().display();
    let mut shell = ProcessGroup::spawn_command(
        Command::new("bash")
            .args(["-euc", &script])
            .current_dir(&directory)
            .env("PATH", format!("{binary_directory}:{}", std::env::var("PATH").unwrap()))
            .env("FIRST_PORT", reserve_ports(directory.path()).to_string())
            .stdout(output_file.try_clone().unwrap())
            .stderr(output_file),
    );
    let exit_code = shell.wait_for_exit();
    let output = fs::read_to_string(output_path).unwrap();
    let first_log = fs::read_to_string(directory.path().join("alder/replica.log"));
    assert_eq!(exit_code, Some(0), "{output}\n{first_log:?}");

    let mut remaining_output = output.as_str();
    for expected in [
        "alder (bank 0) is ready",
        "settled: open account 1-200",
        "settled: enrol terminal",
        "settled: issue 1000000 to 0-100",
        // From `verify-receipt`, then from `lookup`.
        "settled: transfer of 1250 from 0-100 to 1-200",
        "settled: transfer of 1250 from 0-100 to 1-200",
        "settled: balance of 0-100 is 998750",
        "issue 1000000 to 0-100",
        "transfer of 1250 from 0-100 to 1-200",
        "settled: revoke terminal",
        "refused: the key is not enrolled",
        "exit code 4",
        "passed: the stored data matches its certificates, and every decision follows",
    ] {
        let (_, rest) = remaining_output
            .split_once(expected)
            .unwrap_or_else(|| panic!("no {expected:?} in\n{output}"));
        remaining_output = rest;
    }
    let log = fs::read_to_string(directory.path().join("maple/replica.log")).unwrap();
    assert!(log.contains("stopped"), "{log}");
}
