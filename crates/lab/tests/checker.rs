//! The checker passes a correct history, and names the defect of each incorrect one.

use wulan_lab::host_summary::{HostSummary, MAX_HOST_SUMMARY_BYTES};
use wulan_lab::records::*;
use wulan_lab::scenario::Scenario;
use wulan_lab::summary::{EpochSummary, PhaseSummary, Summary};
use wulan_lab::workload::{Arrival, Workload};
use wulan_node::trace::{Milestone, RequestTrace};
use wulan_types::testing::HashScheme;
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
        for arrival in workload.create_arrivals((0..scenario.terminals).collect()) {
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
        for (height, submissions) in (1..).zip(order) {
            let time = STARTED_AT + height * BLOCK_INTERVAL;
            let block_requests = submissions.iter().map(|(_, request)| request);
            let execution = ledger.execute_block(height, time, block_requests);
            ledger.commit_block();
            let mut entries = execution.entries;
            tamper(height, &mut entries);
            let tree = MerkleTree::new(&entries);
            let header = BlockHeader {
                height,
                epoch: 0,
                slot: height,
                protocol: ProtocolKind::Pbft,
                parent,
                cut_digest: Digest::default(),
                ledger_time: time,
                entry_count: entries.len() as u32,
                entries_root: tree.get_root(),
                summary_digest: Digest::default(),
                decision_digest: None,
                ends_epoch: false,
            };
            parent = header.compute_digest(&cluster_id);
            for (index, (arrival, request)) in (0..).zip(submissions) {
                let entry = entries[index as usize].clone();
                let receipt = Receipt {
                    remittance: None,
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

#[test]
fn passes_a_correct_history_with_the_same_figures_on_any_number_of_hosts() {
    let fixture = Fixture::new();
    let history = fixture.create_history();
    let summary = fixture.check_on_one_host(&history);
    assert_eq!(summary.check.violations, [""; 0]);
    assert_eq!(summary.check.requests_checked, history.requests.len() as u64);
    for precision_steps in [0, 3] {
        let merged = fixture.check_on_six_hosts(&history, precision_steps);
        assert_eq!(merged.check.violations, [""; 0]);
        assert_eq!((&merged.phases, &merged.epochs), (&summary.phases, &summary.epochs));
    }
}

#[test]
fn joins_the_traces_of_a_replica_host_with_the_records_of_load_hosts() {
    let fixture = Fixture::new();
    let history = fixture.create_history();
    let mut hosts = fixture.list_hosts(&history);
    for record in &history.requests {
        let (key, created_at) = (record.digest_prefix, record.created_at);
        let mut trace = RequestTrace { key, created_at, times: Default::default() };
        trace.times[Milestone::Certified as usize] = record.answered_at - 250;
        hosts[1].statistics.traces.add_trace(&trace);
    }
    let stages = &Summary::from_hosts(hosts).unwrap().phases[0].stages;
    assert_eq!(stages[Milestone::Answered as usize].p50_ms, 0.25);
}

#[test]
fn passes_restarts_and_snapshot_gaps() {
    let fixture = Fixture::new();
    let mut history = fixture.create_history();
    history.replicas[0].drain(5..15);
    history.replicas[1].drain(20..30);
    let repeated_blocks = history.replicas[0][8..].to_vec();
    history.replicas[0].extend(repeated_blocks);
    assert_eq!(fixture.check_on_one_host(&history).check.violations, [""; 0]);
    // No single host has every entry, so nobody can confirm the later outcomes.
    assert_violation(&fixture.check_on_six_hosts(&history, 0), "IncompleteHistory");
}

#[test]
fn reports_a_forked_replica() {
    let fixture = Fixture::new();
    let mut order = fixture.order.clone();
    order[10].swap(0, 1);
    let mut history = fixture.create_history();
    history.replicas[3] = fixture.execute_order(&order, |_, _| {}).replicas.remove(3);
    fixture.assert_violation(&history, "Fork");
}

#[test]
fn reports_a_request_ordered_before_one_that_was_already_answered() {
    let fixture = Fixture::new();
    let mut order = fixture.order.clone();
    let late_request = order[30].remove(0);
    let late_created_at = late_request.1.id.created_at;
    order[5].push(late_request);
    let mut history = fixture.execute_order(&order, |_, _| {});
    for record in history.requests.iter_mut().filter(|record| record.created_at == late_created_at)
    {
        record.answered_at = record.sent_at + BLOCK_INTERVAL;
    }
    fixture.assert_violation(&history, "RealTimeOrder");
}

#[test]
fn tolerates_clock_skew_between_hosts_only() {
    let fixture = Fixture::new();
    for (skew_ms, passes) in [(45, true), (200, false)] {
        let mut history = fixture.create_history();
        for record in history.requests.iter_mut().filter(|record| record.terminal % 2 == 1) {
            record.sent_at += skew_ms * MILLISECOND;
            record.answered_at += skew_ms * MILLISECOND;
        }
        assert_violation(&fixture.check_on_one_host(&history), "RealTimeOrder");
        assert_eq!(fixture.check_on_six_hosts(&history, 0).check.passed, passes);
    }
}

#[test]
fn reports_a_double_execution() {
    let fixture = Fixture::new();
    let first_block = fixture.create_history().replicas[0].remove(0);
    let mut entries = first_block.entries.into_iter().flatten();
    // A rejection moves no money, so that only the duplicate can be at fault.
    let entry = entries.find(|entry| matches!(entry.outcome, Outcome::Rejected(_))).unwrap();
    let history = fixture.execute_order(&fixture.order, |height, entries| {
        entries.extend((height == 20).then(|| entry.clone()));
    });
    fixture.assert_violation(&history, "DoubleExecution");
    assert_eq!(fixture.check_on_one_host(&history).check.violations.len(), 1);
}

#[test]
fn reports_a_saved_request_that_every_replica_lost() {
    let fixture = Fixture::new();
    let mut order = fixture.order.clone();
    order[BLOCK_COUNT - 1].pop();
    let replicas = fixture.execute_order(&order, |_, _| {}).replicas;
    let mut history = History { replicas, ..fixture.create_history() };
    assert_violation(&fixture.check_on_one_host(&history), "LostRequest");
    fixture.assert_violation(&history, "Fork");
    history.replicas.iter_mut().for_each(|blocks| blocks.truncate(BLOCK_COUNT - 1));
    fixture.assert_violation(&history, "LostRequest: a receipt names height 40");
}

#[test]
fn reports_a_replica_that_lacks_saved_requests() {
    let fixture = Fixture::new();
    let mut history = fixture.create_history();
    history.replicas[2].truncate(25);
    fixture.assert_violation(&history, "LostRequest: replica 2");
}

#[test]
fn reports_outcomes_that_the_model_does_not_give() {
    let fixture = Fixture::new();
    let replacements: [fn(Outcome) -> Outcome; 3] = [
        |outcome| {
            if let Outcome::Balance(balance) = outcome {
                Outcome::Balance(balance + 1)
            } else {
                outcome
            }
        },
        |outcome| if let Outcome::Rejected(_) = outcome { Outcome::Settled } else { outcome },
        |_| Outcome::Rejected(Rejection::Expired),
    ];
    for replace_outcome in replacements {
        let history = fixture.execute_order(&fixture.order, |height, entries| {
            for entry in entries.iter_mut().filter(|_| height == BLOCK_COUNT as Height) {
                entry.outcome = replace_outcome(entry.outcome);
            }
        });
        fixture.assert_violation(&history, "WrongOutcome");
    }
}

#[test]
fn reports_a_terminal_that_saw_another_outcome_than_the_log_has() {
    let fixture = Fixture::new();
    let mut history = fixture.create_history();
    let Answer::Receipt { outcome, .. } = &mut history.requests[7].answer else {
        panic!("no receipt")
    };
    *outcome = Outcome::Balance(1);
    assert_violation(&fixture.check_on_one_host(&history), "WrongOutcome");
}

#[test]
fn reports_a_receipt_for_another_request() {
    let fixture = Fixture::new();
    let history = fixture.execute_order(&fixture.order, |_, entries| entries.swap(0, 1));
    fixture.assert_violation(&history, "InvalidReceipt");
}

#[test]
fn reports_created_money() {
    let fixture = Fixture::new();
    let mut history = fixture.create_history();
    history.replicas[0][12].net_positions.as_mut().unwrap()[1] += 1;
    fixture.assert_violation(&history, "MoneyNotConserved");
}

#[test]
fn reports_blocks_that_contradict_their_header_or_epoch() {
    let fixture = Fixture::new();
    let mut history = fixture.create_history();
    history.replicas[0][3].entries.as_mut().unwrap()[0].request_digest = Digest::default();
    fixture.assert_violation(&history, "InvalidBlock");
    history.replicas[3][3].header.protocol = ProtocolKind::Sbft;
    fixture.assert_violation(&history, "WrongProtocol");
}

#[test]
fn rejects_missing_duplicate_and_foreign_hosts() {
    let fixture = Fixture::new();
    let mut hosts = fixture.list_hosts(&fixture.create_history());
    assert_violation(&Summary::from_hosts(hosts[..5].to_vec()).unwrap(), "IncompleteHistory");
    assert!(Summary::from_hosts([&hosts[..], &hosts[..1]].concat()).is_err());
    hosts[2].run.started_at += SECOND;
    assert!(Summary::from_hosts(hosts).is_err());
}

#[test]
fn counts_unsaved_requests_as_infinitely_late() {
    let fixture = Fixture::new();
    let mut history = fixture.create_history();
    let mut expected_counts = [0; 2];
    for record in &mut history.requests {
        let index = match (record.due_at - STARTED_AT) / BLOCK_INTERVAL {
            25..28 => 0,
            28..30 => 1,
            _ => continue,
        };
        record.answer = [Answer::Refused(Refusal::Busy), Answer::Unanswered][index];
        expected_counts[index] += 1;
    }
    let retry = RequestRecord { is_retry: true, ..history.requests[0].clone() };
    history.requests.push(retry);
    let summary = fixture.check_on_one_host(&history);
    let [first, second] = &summary.phases[..] else { panic!("expected two phases") };
    assert_eq!(first.offered + second.offered, history.requests.len() as u64 - 1);
    assert_eq!([second.refused, second.unanswered], expected_counts);
    assert_eq!(second.refusal_reasons["Busy"], second.refused);
    assert_eq!((second.p99_ms, second.worst_bank_p99_ms), (None, None));
    assert!((116.0..121.0).contains(&first.p99_ms.unwrap()), "{first:?}");
    assert!((599.0..=600.0).contains(&second.longest_gap_ms), "{second:?}");
    assert!(summary.format_last_line().ends_with("p99_ms=inf check=passed"));
}

#[test]
fn ignores_a_torn_record_but_not_a_corrupt_one() {
    let records = Fixture::new().create_history().requests;
    let mut bytes: Vec<_> = records[..3].iter().flat_map(encode).collect();
    let decoded: Result<Vec<_>, _> = read_request_records(&bytes[..bytes.len() - 5]).collect();
    assert_eq!(decoded.unwrap(), records[..2]);
    bytes[20] = 0xff;
    assert!(read_request_records(&bytes[..]).next().unwrap().is_err());
}

#[test]
fn writes_a_self_contained_report_with_escaped_names() {
    let fixture = Fixture::new();
    let summary = fixture.check_on_one_host(&fixture.create_history());
    let directory = tempfile::tempdir().unwrap();
    wulan_lab::report::write_report(&summary, directory.path()).unwrap();
    let read_file = |name| std::fs::read_to_string(directory.path().join(name)).unwrap();
    assert_eq!(serde_json::from_str::<Summary>(&read_file("summary.json")).unwrap(), summary);
    let page = read_file("report.html");
    assert!(page.contains("&lt;b&gt;test") && page.contains("check passed"));
    assert!(["<b>", "http", "NaN"].iter().all(|text| !page.contains(text)));
}

#[test]
fn host_summary_gives_up_precision_to_fit_its_limit() {
    let fixture = Fixture::new();
    let history = fixture.create_history();
    let mut host = fixture.summarize_host(1, 0, &[0, 1, 2, 3], &history, &history.requests);
    let traced_size = host.encode_within(MAX_HOST_SUMMARY_BYTES).unwrap().len();
    let thinned = HostSummary::decode(&host.encode_within(traced_size - 1).unwrap()).unwrap();
    assert_eq!(thinned.witness, host.witness);
    while host.statistics.traces.halve_samples() {}
    let full_size = host.encode_within(MAX_HOST_SUMMARY_BYTES).unwrap().len();
    let bytes = host.encode_within(full_size - 1).unwrap();
    let check = Summary::from_hosts(vec![HostSummary::decode(&bytes).unwrap()]).unwrap().check;
    assert!(bytes.len() < full_size && check.passed);
    assert_eq!((check.header_prefix_bits, check.order_stride_blocks), (32, 2));
    assert!(host.encode_within(100).is_err());
}

#[test]
fn a_wrong_outcome_of_a_reused_reference_is_reported() {
    let mut scenario = Scenario::parse_toml(SCENARIO).expect("the scenario is valid");
    (scenario.workload.reference_fraction, scenario.workload.reference_reuse_fraction) = (0.5, 0.5);
    let fixture = Fixture::from_scenario(scenario);
    assert!(fixture.check_on_one_host(&fixture.create_history()).check.passed);
    let alterations: [fn(Outcome) -> Option<Outcome>; 3] = [
        |outcome| matches!(outcome, Outcome::AlreadySettled { .. }).then_some(Outcome::Settled),
        |outcome| match outcome {
            Outcome::AlreadySettled { height, index } => {
                Some(Outcome::AlreadySettled { height, index: index + 1 })
            }
            _ => None,
        },
        |outcome| {
            (outcome == Outcome::Rejected(Rejection::ReferenceConflict)).then_some(Outcome::Settled)
        },
    ];
    for alter_outcome in alterations {
        let history = fixture.execute_order(&fixture.order, |_, entries| {
            for entry in entries {
                entry.outcome = alter_outcome(entry.outcome).unwrap_or(entry.outcome);
            }
        });
        let violations = fixture.check_on_one_host(&history).check.violations;
        assert!(violations.iter().any(|text| text.contains("WrongOutcome")), "{violations:?}");
    }
}

#[test]
fn report_shows_unsaved_requests_empty_phases_and_all_epochs_of_a_protocol() {
    let fixture = Fixture::new();
    let mut summary = fixture.check_on_one_host(&fixture.create_history());
    (summary.phases[0].offered, summary.phases[0].refused) = (100, 58);
    summary.phases[1] = PhaseSummary { end_s: summary.phases[1].end_s, ..Default::default() };
    let first = summary.epochs[0].clone();
    summary.epochs = (0..3)
        .map(|epoch| EpochSummary { epoch, blocks: 7, requests: 11, ..first.clone() })
        .collect();
    let directory = tempfile::tempdir().unwrap();
    wulan_lab::report::write_report(&summary, directory.path()).unwrap();
    let page = std::fs::read_to_string(directory.path().join("report.html")).unwrap();
    for expected in
        ["result unsaved", "58 of 100 requests", "<td>-</td><td>-</td>", "<td>21</td><td>33</td>"]
    {
        assert!(page.contains(expected), "the report lacks {expected}");
    }
}
