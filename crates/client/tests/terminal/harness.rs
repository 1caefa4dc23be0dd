//! Runs terminals on virtual time against scripted replicas.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_client::{Cluster, Completion, ConnectionFailure, Output, Terminal, Ticket};
use wulan_types::testing::{HashScheme, TestCluster};
use wulan_types::*;

use crate::support::{READ, create_receipt};

pub const REPLICA_COUNT: usize = 31;
pub const LATENCY: Micros = 25 * MILLISECOND;

#[derive(Clone, Copy)]
pub enum Reaction {
    AnswerAfter(Micros),
    /// Sends the notice at once, and the receipt after the delay.
    NotifyAndAnswer(Notice, Micros),
    Decline,
    Ignore,
    Refuse(Refusal),
    RefuseAfter(Micros, Refusal),
    Disconnect,
    Forge,
}
pub use Reaction::*;

enum Step {
    Submit,
    Timer(Ticket),
    Receive(ReplicaId, ServerMessage),
    Disconnected(ReplicaId),
}

#[derive(Default)]
pub struct Trace {
    /// The time and the destination of each transmission.
    pub sends: Vec<(Micros, ReplicaId)>,
    /// The submission time, the latency and the completion of each request.
    pub completions: Vec<(Micros, Micros, Completion)>,
}

impl Trace {
    pub fn count_sends(&self, from: Micros, replica: ReplicaId) -> usize {
        self.sends.iter().filter(|&&(time, target)| time >= from && target == replica).count()
    }

    pub fn get_worst_latency(&self, from: Micros) -> Micros {
        assert!(self.completions.iter().all(|(_, _, end)| matches!(end, Completion::Receipt(_))));
        self.completions.iter().filter(|entry| entry.0 >= from).map(|entry| entry.1).max().unwrap()
    }
}

pub fn create_terminals(count: u32, bank_count: u32) -> (TestCluster, Vec<Terminal>) {
    create_terminals_with(count, bank_count, Arc::clone)
}

/// Creates terminals of bank 0 that share no measurements.
pub fn create_independent_terminals(count: u32) -> (TestCluster, Vec<Terminal>) {
    create_terminals_with(count, 1, |cluster| cluster.create_independent_view())
}

fn create_terminals_with(
    count: u32,
    bank_count: u32,
    get_cluster: fn(&Arc<Cluster>) -> Arc<Cluster>,
) -> (TestCluster, Vec<Terminal>) {
    let keys = TestCluster::new(REPLICA_COUNT);
    let cluster = Cluster::with_scheme(keys.genesis.clone(), Arc::new(HashScheme)).unwrap();
    let create_terminal = |index| {
        let signer = keys.create_signer("terminal", 0, index);
        Terminal::new(get_cluster(&cluster), signer, (index % bank_count) as ReplicaId)
    };
    let terminals = (0..count).map(create_terminal).collect();
    (keys, terminals)
}

/// Submits one request in each `interval` for 10 s, from the terminals in turn.
pub fn run_load(
    terminals: (TestCluster, Vec<Terminal>),
    interval: Micros,
    react: impl FnMut(Micros, ReplicaId) -> Reaction,
) -> Trace {
    run_requests(terminals, (1..10 * SECOND).step_by(interval as usize), react)
}

/// Submits one request at each of `due_times`, from the terminals in turn.
pub fn run_requests(
    terminals: (TestCluster, Vec<Terminal>),
    due_times: impl IntoIterator<Item = Micros>,
    mut react: impl FnMut(Micros, ReplicaId) -> Reaction,
) -> Trace {
    run_script(terminals, due_times, |now, replica, _, _| react(now, replica))
}

/// Like [`run_requests`], but `react` also takes the request and the age of a hedge.
pub fn run_script(
    (keys, mut terminals): (TestCluster, Vec<Terminal>),
    due_times: impl IntoIterator<Item = Micros>,
    mut react: impl FnMut(Micros, ReplicaId, &Request, Option<Micros>) -> Reaction,
) -> Trace {
    let mut queue = BTreeMap::<Micros, Vec<(usize, Step)>>::new();
    for (index, time) in due_times.into_iter().enumerate() {
        queue.entry(time).or_default().push((index % terminals.len(), Step::Submit));
    }
    let mut submission_times = BTreeMap::new();
    let mut trace = Trace::default();
    while let Some((now, steps)) = queue.pop_first() {
        for (index, step) in steps {
            let terminal = &mut terminals[index];
            let mut schedule = |time, step| queue.entry(time).or_default().push((index, step));
            let mut timed_ticket = None;
            match step {
                Step::Submit => {
                    let request = terminal.sign_request(now, READ, &[]).unwrap();
                    let ticket = terminal.submit_request(now, request, None, 30 * SECOND);
                    submission_times.insert(ticket, now);
                    timed_ticket = Some(ticket);
                }
                Step::Timer(ticket) => {
                    terminal.handle_timer(now, ticket);
                    timed_ticket = Some(ticket);
                }
                Step::Receive(replica, message) => terminal.handle_message(now, replica, message),
                Step::Disconnected(replica) => {
                    terminal.handle_disconnected(now, replica, ConnectionFailure::Unreachable);
                }
            }
            if let Some(ticket) = timed_ticket
                && let Some(deadline) = terminal.get_deadline(ticket)
            {
                schedule(deadline, Step::Timer(ticket));
            }
            for output in terminal.drain_outputs() {
                match output {
                    Output::Send {
                        replica,
                        message: ClientMessage::Request(request),
                        hedge_age,
                    } => {
                        trace.sends.push((now, replica));
                        let reaction = react(now, replica, &request, hedge_age);
                        if let NotifyAndAnswer(notice, _) = reaction {
                            let message = ServerMessage::Notice { digest: request.digest, notice };
                            schedule(now + MILLISECOND, Step::Receive(replica, message));
                        }
                        if let Some((delay, step)) = create_step(&keys, replica, &request, reaction)
                        {
                            schedule(now + delay, step);
                        }
                    }
                    Output::Send { message: ClientMessage::Query(signed), .. } => {
                        assert_eq!(signed.query.kind, QueryKind::KeyChanges { known_count: 0 })
                    }
                    Output::Complete { ticket, completion } => {
                        let submitted_at = submission_times[&ticket];
                        trace.completions.push((submitted_at, now - submitted_at, completion));
                    }
                }
            }
        }
    }
    assert_eq!(trace.completions.len(), submission_times.len());
    trace
}

fn create_step(
    keys: &TestCluster,
    replica: ReplicaId,
    request: &Request,
    reaction: Reaction,
) -> Option<(Micros, Step)> {
    let (delay, message) = match reaction {
        AnswerAfter(delay) | NotifyAndAnswer(_, delay) => {
            (delay, ServerMessage::Receipt(create_receipt(keys, request)))
        }
        Decline => (
            MILLISECOND,
            ServerMessage::Notice { digest: request.digest, notice: Notice::HedgeDeclined },
        ),
        Ignore => return None,
        Refuse(reason) => (MILLISECOND, ServerMessage::Refusal { digest: request.digest, reason }),
        RefuseAfter(delay, reason) => {
            (delay, ServerMessage::Refusal { digest: request.digest, reason })
        }
        Disconnect => return Some((MILLISECOND, Step::Disconnected(replica))),
        Forge => {
            let mut receipt = create_receipt(keys, request);
            receipt.proof.entry.outcome = Outcome::Balance(8);
            (MILLISECOND, ServerMessage::Receipt(receipt))
        }
    };
    Some((delay, Step::Receive(replica, message)))
}
