//! Changes the committee as the scenario prescribes, with the commands that operators use.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tokio::sync::watch;
use wulan_node::{fetch_status, get_unix_time};
use wulan_types::{MILLISECOND, Micros, NodeId, ReplicaId, Threshold, get_fault_bound};

use super::STEP_TIMEOUT;
use super::commands::Operator;
use crate::clock::sleep_until;
use crate::records::{CommitteeRecord, Observations};
use crate::run::child::Child;
use crate::run::load_process::LoadSchedule;
use crate::run::placement::Port;
use crate::run::plan::Plan;
use crate::scenario::{CommitteeChange, CommitteeChangeKind};
use crate::summary::convert_to_seconds;

const POLL_INTERVAL: Micros = 100 * MILLISECOND;

/// Runs until `schedule` closes. `idle_sender` closes once the last change is complete.
pub(in crate::run) async fn supervise_changes(
    plan: Arc<Plan>,
    mut schedule: watch::Receiver<LoadSchedule>,
    idle_sender: watch::Sender<()>,
) -> Observations {
    let (changes, mut committees) = (plan.scenario.list_changes(), Vec::new());
    if changes.is_empty() {
        return Observations::default();
    }
    let mut end_of_run = schedule.clone();
    let run_changes = async {
        let started_at =
            schedule.wait_for(|own| own.started_at.is_some()).await?.started_at.unwrap_or_default();
        let mut consortium = Consortium {
            plan: &plan,
            operator: Operator::write_keys(&plan, plan.rank_by_fewest_faults()[0])?,
            seats: (0..plan.scenario.replicas as ReplicaId).map(|bank| (bank, bank)).collect(),
            children: Vec::new(),
            proposal_count: 0,
        };
        committees.push(consortium.create_record(0));
        for (start, change) in changes {
            sleep_until(started_at + start).await;
            consortium.apply_change(change).await.with_context(|| format!("in {change:?}"))?;
            committees.push(consortium.create_record(get_unix_time() - started_at));
        }
        drop(idle_sender);
        let exits = Vec::from_iter(
            consortium.children.iter_mut().map(|child| Box::pin(child.wait_for_exit())),
        );
        if exits.is_empty() {
            return std::future::pending().await;
        }
        Err(futures_util::future::select_all(exits).await.0)
    };
    let result = tokio::select! {
        biased;
        _ = end_of_run.wait_for(|_| false) => anyhow::Ok(()),
        result = run_changes => result,
    };
    let failures = result.err().map(|error| format!("{error:#}")).into_iter().collect();
    Observations { committees, failures, ..Observations::default() }
}

struct Consortium<'a> {
    plan: &'a Plan,
    operator: Operator<'a>,
    /// The requested node of each member bank.
    seats: BTreeMap<ReplicaId, NodeId>,
    /// The added nodes, in the order of their numbers.
    children: Vec<Child>,
    proposal_count: usize,
}

impl Consortium<'_> {
    fn create_record(&self, time: Micros) -> CommitteeRecord {
        let (banks, nodes) = self.seats.iter().unzip();
        CommitteeRecord {
            since_s: convert_to_seconds(time),
            banks,
            nodes,
            fault_bound: get_fault_bound(self.seats.len()),
        }
    }

    async fn submit_proposal(&mut self, action: &str) -> Result<()> {
        self.proposal_count += 1;
        let banks = Vec::from_iter(
            self.seats.keys().copied().take(Threshold::Consent.get_size(self.seats.len())),
        );
        self.operator
            .submit_proposal(&format!("change-{}", self.proposal_count), action, banks)
            .await
    }

    async fn add_node(&mut self, bank: ReplicaId) -> Result<NodeId> {
        let node = (self.plan.scenario.replicas + self.children.len()) as NodeId;
        let [peer, client, operator] = [Port::Peer, Port::Client, Port::Operator]
            .map(|port| self.plan.placement.get_listen_address(node, port));
        let name = format!("node-{node}");
        let addresses = format!(
            "--peer-address {peer} --client-address {client} --operator-address {operator}"
        );
        self.operator
            .run_command(
                bank,
                &format!("register node --home {name} --node {node} --bank {bank} {addresses}"),
            )
            .await?;
        self.submit_proposal(&format!("add-node {name}/node.json")).await?;
        let home = self.operator.directory.join(&name);
        let arguments = ["start".as_ref(), "--home".as_ref(), home.as_os_str()];
        self.children.push(Child::spawn_process(
            &name,
            &self.plan.get_host_directory(),
            &arguments,
            false,
        )?);
        Ok(node)
    }

    async fn apply_change(&mut self, change: &CommitteeChange) -> Result<()> {
        for &bank in &change.banks {
            let node = match change.kind {
                CommitteeChangeKind::Remove => {
                    self.submit_proposal(&format!(
                        "remove-member --bank {bank} --min-member-count 4"
                    ))
                    .await?;
                    self.seats.remove(&bank);
                    self.wait_for_members().await?;
                    continue;
                }
                CommitteeChangeKind::Admit => bank,
                CommitteeChangeKind::Replace => self.add_node(bank).await?,
            };
            self.submit_proposal(&format!("set-member --bank {bank} --node {node}")).await?;
            self.seats.insert(bank, node);
            self.wait_for_members().await?;
        }
        Ok(())
    }

    /// Returns once the replica with the fewest faults has the requested committee.
    async fn wait_for_members(&self) -> Result<()> {
        let address = self.plan.placement.get_listen_address(self.operator.member, Port::Operator);
        let deadline = get_unix_time() + STEP_TIMEOUT;
        loop {
            let status = fetch_status(address).await.ok().map(|status| status.replica);
            let is_entered = status.as_ref().is_some_and(|status| status.is_ready);
            let members = status.map(|status| status.members).unwrap_or_default();
            let nodes = Vec::from_iter(members.iter().map(|member| member.node_id));
            if is_entered && nodes.iter().eq(self.seats.values()) {
                // An approver needs the current committee.
                self.operator.run_command(self.operator.member, "members").await?;
                return Ok(());
            }
            ensure!(
                get_unix_time() < deadline,
                "the members are the nodes {nodes:?}, expected {:?}",
                self.seats.values()
            );
            sleep_until(get_unix_time() + POLL_INTERVAL).await;
        }
    }
}
