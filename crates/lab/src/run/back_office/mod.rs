//! What banks do beside paying: they archive, close days, export statements and audit.

mod archives;
mod audit;
mod commands;

use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::sync::watch;
use wulan_node::get_unix_time;
use wulan_types::{Day, Micros, ReplicaId, SECOND};

use self::archives::Archives;
use self::audit::FollowingAudit;
use self::commands::Operator;
use super::load_process::LoadSchedule;
use super::plan::Plan;
use crate::clock::sleep_until;
use crate::records::{DayRecord, Observations};
use crate::summary::convert_to_seconds;

/// How long a close, a statement or the audit may take before the run fails.
const STEP_TIMEOUT: Micros = 120 * SECOND;

/// Runs until `schedule` closes. `idle_sender` closes once the last day is complete.
pub(super) async fn supervise_back_office(
    plan: Arc<Plan>,
    mut schedule: watch::Receiver<LoadSchedule>,
    idle_sender: watch::Sender<()>,
) -> Observations {
    let mut days = Vec::new();
    let mut end_of_run = schedule.clone();
    let run_days = async {
        let started_at = schedule.wait_for(|own| own.started_at.is_some()).await?.started_at;
        let mut office = BackOffice::start_processes(&plan, started_at.unwrap_or_default())?;
        while let Some(close_time) = office.find_close_time() {
            tokio::select! {
                () = sleep_until(close_time) => {}
                error = office.archives.wait_for_exit() => return Err(error),
            }
            let day = days.len() as Day + 1;
            let record = office.end_day(day, days.last()).await;
            days.push(record.with_context(|| format!("at the end of day {day}"))?);
        }
        drop(idle_sender);
        Err(office.archives.wait_for_exit().await)
    };
    let result = tokio::select! {
        biased;
        _ = end_of_run.wait_for(|_| false) => anyhow::Ok(()),
        result = run_days => result,
    };
    let failures = result.err().map(|error| format!("{error:#}")).into_iter().collect();
    Observations { days, failures, ..Observations::default() }
}

struct BackOffice<'a> {
    plan: &'a Plan,
    started_at: Micros,
    operator: Operator<'a>,
    archives: Archives<'a>,
    audit: FollowingAudit,
}

impl<'a> BackOffice<'a> {
    fn start_processes(plan: &'a Plan, started_at: Micros) -> Result<Self> {
        let auditor = plan.rank_by_fewest_faults()[0];
        Ok(Self {
            plan,
            started_at,
            operator: Operator::write_keys(plan, auditor)?,
            archives: Archives::start_processes(plan)?,
            audit: FollowingAudit::start_process(plan, auditor)?,
        })
    }

    /// Returns the next multiple of the day's length, if the load lasts until then.
    fn find_close_time(&self) -> Option<Micros> {
        let day_length = self.plan.scenario.back_office?.day_s * SECOND;
        let time =
            (get_unix_time().saturating_sub(self.started_at) + 1).next_multiple_of(day_length);
        (time < self.plan.scenario.get_duration()).then_some(self.started_at + time)
    }

    async fn end_day(&mut self, day: Day, previous: Option<&DayRecord>) -> Result<DayRecord> {
        let closing_height = self.operator.close_day(day).await?;
        let closed_at = get_unix_time();
        let measure_delay = || convert_to_seconds(get_unix_time().saturating_sub(closed_at));
        let bank = ((day - 1) as usize % self.plan.scenario.replicas) as ReplicaId;
        let statement_row_count = self.operator.export_statement(bank, day).await?;
        let statement_delay_s = measure_delay();
        self.audit.wait_for_height(closing_height).await?;
        let audit_delay_s = measure_delay();
        // The last closed day stays, for members and feeds that return from an outage.
        let first_kept_height = previous.map_or(1, |previous| previous.closing_height + 1);
        let (watermark, executed_height) = self.operator.read_watermark().await?;
        let archive_start_height = first_kept_height.min(watermark);
        if archive_start_height > previous.map_or(1, |previous| previous.archive_start_height) {
            // Only a pass that has seen this watermark has verified the archived blocks below it.
            self.audit.wait_for_height(executed_height + 1).await?;
        }
        Ok(DayRecord {
            day,
            closed_at_s: convert_to_seconds(closed_at - self.started_at),
            closing_height,
            statement_bank: bank,
            statement_row_count,
            statement_delay_s,
            audit_delay_s,
            archive_start_height,
            deleted_file_count: self.archives.delete_segments(archive_start_height).await?,
        })
    }
}
