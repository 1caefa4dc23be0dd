//! Generated histories for the tests of the checker and of its summaries.

mod histories;
mod ledger_agreement;
mod summaries;

use wulan_lab::host_summary::{HostSummary, MAX_HOST_SUMMARY_BYTES};
use wulan_lab::records::*;
use wulan_lab::scenario::Scenario;
use wulan_lab::summary::{EpochSummary, PhaseSummary, Summary};
use wulan_lab::workload::{Arrival, Workload};
use wulan_node::trace::{Milestone, RequestTrace};
use wulan_types::testing::{HashScheme, create_header};
use wulan_types::*;

const SCENARIO: &str = r#"
name = "<b>test</b>"
seed = 1
replicas = 4
terminals = 20
accounts = 12
request_bytes = 200
workload = { bank_zipf = 1.0, account_zipf = 1.0, read_fraction = 0.2, overdraft_fraction = 0.1 }
phase = [
    { name = "first", duration_s = 2, rate = 200, rtt_ms = 5 },
    { name = "second", duration_s = 2, rate = 200, rtt_ms = 5 },
]
"#;
const STARTED_AT: Micros = 1_000 * SECOND;
const BLOCK_INTERVAL: Micros = 100 * MILLISECOND;
const BLOCK_COUNT: usize = 40;

/// The requests of each block.
type Order = Vec<Vec<(Arrival, Request)>>;

struct Fixture {
    run: RunDescription,
    genesis: Genesis,
    order: Order,
}

#[derive(Clone)]
struct History {
    replicas: Vec<Vec<BlockRecord>>,
    requests: Vec<RequestRecord>,
}

impl Fixture {
    /// Each block holds the requests of the 100 ms before it.
    fn new() -> Self {
        Self::from_scenario(Scenario::parse_toml(SCENARIO).expect("the scenario is valid"))
    }

    fn from_scenario(scenario: Scenario) -> Self {
        let workload = Workload::new(&scenario);
        let genesis = workload.create_genesis(&HashScheme, Policy::Rotate);
        let cluster_id = genesis.compute_cluster_id();
        let mut order = vec![Vec::new(); BLOCK_COUNT];
        let mut arrivals = workload.create_arrivals((0..scenario.terminals).collect());
        arrivals.set_start_time(STARTED_AT);
        for arrival in arrivals {
            let signer = workload.create_signer(&HashScheme, arrival.terminal);
            let (created_at, operation) = (STARTED_AT + arrival.due, arrival.operation.clone());
            let remittance = arrival.remittance.as_deref().unwrap_or_default();
            let request = Request::sign(&*signer, &cluster_id, created_at, operation, remittance);
            order[(arrival.due / BLOCK_INTERVAL) as usize]
                .push((arrival, request.expect("the request is small")));
        }
        let run = RunDescription {
            scenario,
            policy: Policy::Rotate,
            rate_scale: 1.0,
            packet_bytes: 1_450,
            is_simulated: false,
            host_count: 1,
            started_at: STARTED_AT,
        };
        Self { run, genesis, order }
    }

    /// Executes `order` on the product's ledger. `tamper` changes each block before its header is made.
    fn execute_order(&self, order: &Order, tamper: impl Fn(Height, &mut Vec<Entry>)) -> History {
        let cluster_id = self.genesis.compute_cluster_id();
        let mut ledger = wulan_ledger::Ledger::from_genesis(&self.genesis);
        let (mut blocks, mut requests, mut parent) = (Vec::new(), Vec::new(), cluster_id);
        let mut commitments = wulan_types::BlockCommitments::default();
        for (height, submissions) in (1..).zip(order) {
            let time = STARTED_AT + height * BLOCK_INTERVAL;
            let block_requests = submissions.iter().map(|(_, request)| request);
            let execution =
                ledger.execute_block(height, time, block_requests).expect("no page is evicted");
            ledger.commit_block();
            let mut entries = execution.entries;
            tamper(height, &mut entries);
            let tree = MerkleTree::new(&entries);
            let rows = wulan_types::BlockRows::new(&entries, &tree, execution.net_positions.len());
            commitments.add_block(height, time, parent, &rows);
            let summary_digest = wulan_types::compute_summary_digest(
                &[],
                &execution.net_positions,
                Some(&commitments),
            );
            let header = BlockHeader {
                parent,
                ledger_time: time,
                summary_digest,
                ..create_header(height, &entries)
            };
            parent = header.compute_digest(&cluster_id);
            for (index, (arrival, request)) in (0..).zip(submissions) {
                let entry = entries[index as usize].clone();
                let receipt = Receipt {
                    remittance: None,
                    disclosure: None,
                    proof: EntryProof { entry, index, path: tree.create_path(index) },
                    certificate: BlockCertificate { header: header.clone(), signatures: vec![] },
                };
                let due_at = STARTED_AT + arrival.due;
                requests.push(RequestRecord {
                    answered_at: time + 20 * MILLISECOND,
                    answer: Answer::from_receipt(request, &receipt, &cluster_id),
                    ..RequestRecord::new(arrival.terminal, request, due_at, due_at)
                });
            }
            blocks.push(BlockRecord {
                certified_at: time,
                header,
                proposer: Some(0),
                decision: Default::default(),
                entries: Some(entries),
                net_positions: Some(execution.net_positions),
                summary_inputs: Some((Vec::new(), commitments.oldest_height)),
            });
        }
        let mut replicas = vec![blocks; 4];
        replicas[2..].iter_mut().flatten().for_each(|block| block.entries = None);
        History { replicas, requests }
    }

    fn create_history(&self) -> History {
        self.execute_order(&self.order, |_, _| {})
    }

    fn summarize_host(
        &self,
        host_count: usize,
        host_index: usize,
        replica_ids: &[ReplicaId],
        history: &History,
        requests: &[RequestRecord],
    ) -> HostSummary {
        let replicas = replica_ids.iter().map(|&replica_id| ReplicaHistory {
            replica_id,
            blocks: Box::new(history.replicas[usize::from(replica_id)].iter().cloned().map(Ok)),
        });
        let bytes: Vec<_> = requests.iter().flat_map(encode).collect();
        let mut streams = Vec::<RecordStream<_>>::new();
        if !requests.is_empty() {
            streams.push(Box::new(read_request_records(&bytes[..])));
        }
        let run = RunDescription { host_count, ..self.run.clone() };
        let observations = Observations::default();
        HostSummary::new(&run, &self.genesis, host_index, replicas.collect(), streams, observations)
    }

    fn check_on_one_host(&self, history: &History) -> Summary {
        let host = self.summarize_host(1, 0, &[0, 1, 2, 3], history, &history.requests);
        Summary::from_hosts(vec![host]).expect("one host agrees with itself")
    }

    /// Four replica hosts and two load hosts, each of which sees only its own part.
    fn list_hosts(&self, history: &History) -> Vec<HostSummary> {
        let replicas = (0..4).map(|id| self.summarize_host(6, id.into(), &[id], history, &[]));
        let loads = (0..2).map(|index| {
            let mut requests = history.requests.clone();
            requests.retain(|record| record.terminal % 2 == index);
            self.summarize_host(6, 4 + index as usize, &[], history, &requests)
        });
        replicas.chain(loads).collect()
    }

    fn check_on_six_hosts(&self, history: &History, precision_steps: usize) -> Summary {
        let hosts = self.list_hosts(history).into_iter().map(|mut host| {
            // Hosts reduce their precision independently.
            if host.host_index % 2 == 0 {
                (0..precision_steps).for_each(|_| host.witness.reduce_precision());
            }
            HostSummary::decode(&host.encode_within(MAX_HOST_SUMMARY_BYTES)?)
        });
        hosts.collect::<anyhow::Result<_>>().and_then(Summary::from_hosts).expect("the hosts merge")
    }

    fn assert_violation(&self, history: &History, kind: &str) {
        assert_violation(&self.check_on_one_host(history), kind);
        assert_violation(&self.check_on_six_hosts(history, 0), kind);
        assert_violation(&self.check_on_six_hosts(history, 2), kind);
    }
}

fn assert_violation(summary: &Summary, kind: &str) {
    let violations = &summary.check.violations;
    assert!(violations.iter().any(|message| message.starts_with(kind)), "{kind}: {violations:#?}");
    assert!(!summary.check.passed && summary.format_last_line().ends_with("check=failed"));
}
