//! Closes and statements, with the commands that operators use.

use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use wulan_node::{fetch_status, get_unix_time, write_new_file};
use wulan_types::testing::derive_seed;
use wulan_types::{Day, Height, ReplicaId, Threshold};

use super::STEP_TIMEOUT;
use crate::run::files::remove_file;
use crate::run::placement::Port;
use crate::run::plan::Plan;
use crate::run::set_death_signal;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The exit codes of a refusal and of an unknown result, after which a command may be repeated.
const TRANSIENT_CODES: [i32; 2] = [4, 5];

pub(super) struct Operator<'a> {
    plan: &'a Plan,
    directory: PathBuf,
    /// The member with the fewest faults.
    member: ReplicaId,
}

impl<'a> Operator<'a> {
    pub fn write_keys(plan: &'a Plan, member: ReplicaId) -> Result<Self> {
        let directory = plan.work_directory.join("back-office");
        for bank in plan.placement.list_local_replicas() {
            let bank_directory = directory.join(bank.to_string());
            std::fs::create_dir_all(&bank_directory)?;
            for (role, label) in [("admin", ""), ("reading", "reading-key ")] {
                let text = format!("{label}{}", wulan_types::Digest(derive_seed(role, bank, 0)));
                write_new_file(&bank_directory.join(format!("{role}.key")), &text, true)?;
            }
        }
        Ok(Self { plan, directory, member })
    }

    /// Runs `wulan ARGUMENTS` with the admin key of `bank`, and returns its result.
    async fn run_command(&self, bank: ReplicaId, arguments: &str) -> Result<Value> {
        let deadline = get_unix_time() + STEP_TIMEOUT;
        let mut command = tokio::process::Command::new(std::env::current_exe()?);
        command.arg("--json").args(arguments.split(' ')).current_dir(&self.directory);
        command.env("WULAN_GENESIS", self.plan.get_genesis_file());
        command.env("WULAN_KEY", format!("{bank}/admin.key"));
        command.stdin(Stdio::null()).process_group(0).kill_on_drop(true);
        set_death_signal(&mut command);
        loop {
            let timeout = Duration::from_micros(deadline.saturating_sub(get_unix_time()));
            let output = tokio::time::timeout(timeout.max(RETRY_INTERVAL), command.output()).await;
            let output = output.with_context(|| format!("`wulan {arguments}` has not ended"))??;
            if output.status.success() {
                return Ok(serde_json::from_slice(&output.stdout)?);
            }
            let is_transient =
                output.status.code().is_some_and(|own| TRANSIENT_CODES.contains(&own));
            ensure!(
                is_transient && get_unix_time() + 10 * wulan_types::SECOND < deadline,
                "`wulan {arguments}` failed ({}): {}",
                output.status,
                String::from_utf8_lossy(&[output.stdout, output.stderr].concat())
            );
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Returns the closing height.
    pub async fn close_day(&self, day: Day) -> Result<Height> {
        let proposal = format!("close-{day}.json");
        let arguments = format!("admin propose close-day --day {day} --output {proposal}");
        self.run_command(self.member, &arguments).await?;
        let mut submission = format!("admin submit {proposal}");
        for bank in 0..Threshold::Consent.get_size(self.plan.scenario.replicas) as ReplicaId {
            let approval = format!("{bank}/{proposal}");
            self.run_command(bank, &format!("admin approve {proposal} --output {approval}"))
                .await?;
            submission += &format!(" {approval}");
        }
        self.run_command(self.member, &submission).await?;
        let positions =
            self.run_command(self.member, &format!("net-positions --day {day}")).await?;
        get_number(&positions, "/height")
    }

    /// Exports the statement with its remittances, verifies it offline, and returns its row count.
    pub async fn export_statement(&self, bank: ReplicaId, day: Day) -> Result<u64> {
        let arguments = format!("statement {bank} --day {day} --output statement.csv");
        self.run_command(bank, &arguments).await?;
        let report = self.run_command(bank, "verify-statement statement.csv").await?;
        remove_file(&self.directory.join("statement.csv"))?;
        get_number(&report, "/summary/row_count")
    }

    /// Returns the watermark, and the height that the replica had executed with it.
    pub async fn read_watermark(&self) -> Result<(Height, Height)> {
        let address = self.plan.placement.get_listen_address(self.member, Port::Operator);
        let status = fetch_status(address).await?.replica;
        Ok((status.history.watermark, status.executed_height))
    }
}

fn get_number(result: &Value, pointer: &str) -> Result<u64> {
    let number = result.pointer(pointer).and_then(Value::as_u64);
    number.with_context(|| format!("{result} has no number at {pointer}"))
}
