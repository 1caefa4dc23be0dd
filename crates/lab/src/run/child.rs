//! A child process that runs this executable and cannot outlive the lab.

use std::ffi::OsStr;
use std::fs::OpenOptions;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;

use super::files::read_tail;

const LOG_TAIL_BYTES: u64 = 2_000;
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Child {
    pub process: tokio::process::Child,
    name: String,
    log_file: PathBuf,
}

/// Makes the kernel kill the child when the spawning thread ends, even by SIGKILL.
#[allow(unsafe_code)]
pub fn set_death_signal(command: &mut Command) {
    use rustix::process::{getpid, getppid, set_parent_process_death_signal};
    let parent = getpid();
    let request_signal = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(parent) { Ok(()) } else { Err(rustix::io::Errno::SRCH.into()) }
    };
    // SAFETY: the closure makes two system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(request_signal) };
}

impl Child {
    /// Starts a child whose standard error is appended to `NAME.log` in `log_directory`.
    /// The calling thread must live as long as the child.
    pub fn spawn_process(
        name: &str,
        log_directory: &Path,
        arguments: &[&OsStr],
        has_pipes: bool,
    ) -> Result<Self> {
        let log_file = log_directory.join(format!("{name}.log"));
        let log = OpenOptions::new().create(true).append(true).open(&log_file);
        let log = log.with_context(|| format!("cannot open {}", log_file.display()))?;
        let mut command = Command::new(std::env::current_exe()?);
        // In its own process group the child gets no Ctrl-C, which would look like a failure.
        command.args(arguments).process_group(0).kill_on_drop(true).stderr(log.try_clone()?);
        match has_pipes {
            true => command.stdin(Stdio::piped()).stdout(Stdio::piped()),
            false => command.stdin(Stdio::null()).stdout(log),
        };
        set_death_signal(&mut command);
        let process = command.spawn().with_context(|| format!("cannot start {name}"))?;
        Ok(Self { process, name: name.into(), log_file })
    }

    /// Adds `niceness` to that of all the child's threads. A failure only affects the measurement.
    pub fn lower_priority(&self, niceness: i32) {
        use rustix::process::{getpriority_process, setpriority_pgrp};
        if let Some(pid) = self.process.id().and_then(|id| Pid::from_raw(id as i32)) {
            getpriority_process(None)
                .and_then(|own| setpriority_pgrp(Some(pid), own + niceness))
                .ok();
        }
    }

    /// Does nothing once the child has been reaped, when its id may belong to another process.
    pub fn send_signal(&self, signal: Signal) {
        if let Some(pid) = self.process.id().and_then(|id| Pid::from_raw(id as i32)) {
            kill_process(pid, signal).ok();
        }
    }

    /// Asks the child to exit, and kills it if it does not.
    pub async fn stop_process(mut self) -> Result<()> {
        self.send_signal(Signal::TERM);
        self.send_signal(Signal::CONT);
        if tokio::time::timeout(STOP_TIMEOUT, self.process.wait()).await.is_err() {
            self.process.kill().await?;
        }
        Ok(())
    }

    pub async fn wait_for_exit(&mut self) -> anyhow::Error {
        self.process.wait().await.map_or_else(Into::into, |status| self.describe_exit(status))
    }

    /// Describes an unexpected exit, with the end of the log.
    pub fn describe_exit(&self, status: ExitStatus) -> anyhow::Error {
        let tail =
            read_tail(&self.log_file, LOG_TAIL_BYTES).unwrap_or_else(|error| error.to_string());
        let (name, path) = (&self.name, self.log_file.display());
        anyhow!("{name} exited by itself ({status}). The end of {path}:\n{}", tail.trim_end())
    }
}
