//! `wulan audit --follow` on one member's data directory and archive.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::watch;
use wulan_types::{Height, ReplicaId};

use super::STEP_TIMEOUT;
use crate::run::child::Child;
use crate::run::plan::Plan;

#[derive(Default, Deserialize)]
struct Verdict {
    status: String,
    message: String,
    last_height: Height,
}

pub(super) struct FollowingAudit {
    child: Child,
    verdicts: watch::Receiver<Verdict>,
}

impl FollowingAudit {
    pub fn start_process(plan: &Plan, replica_id: ReplicaId) -> Result<Self> {
        let home = plan.get_home_directory(replica_id);
        let mut arguments = ["audit", "--json", "--follow", "--home"].map(AsRef::as_ref).to_vec();
        arguments.push(home.as_os_str());
        let mut child =
            Child::spawn_process("audit", &plan.get_host_directory(), &arguments, true)?;
        plan.yield_to_load(&child);
        let output = child.process.stdout.take().context("the audit has no output")?;
        let (sender, verdicts) = watch::channel(Verdict::default());
        tokio::spawn(async move {
            let mut lines = BufReader::new(output).lines();
            while let Ok(Some(line)) = lines.next_line().await {
                let create_verdict = |_| Verdict { message: line.clone(), ..Verdict::default() };
                sender.send_replace(serde_json::from_str(&line).unwrap_or_else(create_verdict));
            }
        });
        Ok(Self { child, verdicts })
    }

    /// Waits for a verdict that misses nothing up to `height`.
    pub async fn wait_for_height(&mut self, height: Height) -> Result<()> {
        let has_passed = |own: &Verdict| own.status == "passed" && own.last_height >= height;
        let timeout = Duration::from_micros(STEP_TIMEOUT);
        let result = tokio::time::timeout(timeout, self.verdicts.wait_for(has_passed)).await;
        let error = match result.map(|own| own.is_ok()) {
            Ok(true) => return Ok(()),
            Ok(false) => self.child.wait_for_exit().await,
            Err(_) => anyhow!("the audit has not passed height {height} within {timeout:?}"),
        };
        let Verdict { status, message, last_height } = &*self.verdicts.borrow();
        Err(error.context(format!("the audit was {status} at height {last_height}: {message}")))
    }
}
