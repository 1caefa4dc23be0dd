//! A child process with a log file.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::time::{Instant, timeout_at};

const STOP_TIMEOUT: Duration = Duration::from_secs(10);

pub struct ChildProcess {
    pub child: Child,
    role: &'static str,
    pub log_path: PathBuf,
}

impl ChildProcess {
    pub fn spawn_command(
        subcommand: &str,
        role: &'static str,
        home_directory: &Path,
    ) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args([subcommand, "--home"]).arg(home_directory);
        Self::spawn_logged(command, role, home_directory)
    }

    pub fn spawn_logged(
        mut command: Command,
        role: &'static str,
        home_directory: &Path,
    ) -> Result<Self> {
        let log_path = home_directory.join(format!("{role}.log"));
        let log = File::options().create(true).append(true).open(&log_path)?;
        command.stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
        // The child ignores SIGHUP, so it would outlive a closed terminal.
        wulan_lab::set_death_signal(&mut command);
        let child = command.spawn().with_context(|| format!("cannot start the {role}"))?;
        Ok(Self { child, role, log_path })
    }

    /// Returns a description of the process's end, if it has ended.
    pub fn describe_exit(&mut self) -> Option<String> {
        let status = self.child.try_wait().ok()??;
        let log = std::fs::read_to_string(&self.log_path).unwrap_or_default();
        let last_line = log.lines().last().unwrap_or_default();
        Some(format!(
            "the {} ended with {status}; {} ends with: {last_line}",
            self.role,
            self.log_path.display()
        ))
    }
}

/// Sends SIGTERM. Dropping a process that is still running after the timeout kills it.
pub async fn stop_processes(mut processes: Vec<ChildProcess>) {
    for pid in processes.iter().filter_map(|process| Pid::from_raw(process.child.id()? as i32)) {
        let _ = kill_process(pid, Signal::TERM);
    }
    let deadline = Instant::now() + STOP_TIMEOUT;
    for process in &mut processes {
        let _ = timeout_at(deadline, process.child.wait()).await;
    }
}
