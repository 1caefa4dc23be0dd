//! Tests of the driver's parts. They play the core by reading the inbox.

mod client_port;
mod config_reference;
mod files;
mod queues;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use wulan_replica::Event;
use wulan_types::testing::{TestCluster, create_bare_block};
use wulan_types::*;

use crate::activity::Activity;
use crate::clock::Clock;
use crate::inbox::{Backlog, Inbox, TickPhase};
use crate::verifier::Verifier;

const TEST_TIMEOUT: Duration = Duration::from_secs(20);

/// A verifier whose workers are not yet started, and its inbox.
struct Fixture {
    cluster: TestCluster,
    inbox: Arc<Inbox>,
    activity: Arc<Activity>,
    verifier: Arc<Verifier>,
}

impl Fixture {
    fn new() -> Self {
        let cluster = TestCluster::new(4);
        let (inbox, activity) = (Arc::new(Inbox::new(4)), Activity::new(0));
        let verifier =
            Verifier::new(cluster.committee.clone(), inbox.clone(), activity.clone(), Clock::new());
        Self { cluster, inbox, activity, verifier }
    }

    fn sign_request(&self, created_at: Micros, remittance_bytes: usize) -> Request {
        let signer = self.cluster.create_signer("terminal", 0, 0);
        let operation = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
        let cluster_id = &self.cluster.committee.cluster_id;
        Request::sign(&*signer, cluster_id, created_at, operation, &vec![7; remittance_bytes])
            .unwrap()
    }

    fn forge_request(&self, created_at: Micros) -> Request {
        let mut bytes = self.sign_request(created_at, 0).get_bytes().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        Request::decode(bytes.into()).unwrap()
    }

    /// Blocks until at least `count` events have arrived, and returns all.
    fn wait_for_events(&self, count: usize) -> Vec<Event> {
        let deadline = Instant::now() + TEST_TIMEOUT;
        let (mut backlog, mut events) = (Backlog::default(), VecDeque::new());
        while events.len() < count {
            assert!(Instant::now() < deadline, "{} of {count} events arrived", events.len());
            take_events(&self.inbox, &mut backlog, Duration::from_millis(1));
            let mut executor_backlog = crate::executor_inbox::ExecutorBacklog::default();
            self.inbox.executor.take_events(&mut executor_backlog, Instant::now());
            events.append(&mut executor_backlog.terminal_events);
            events.append(&mut backlog.completions);
            backlog.sources.iter_mut().for_each(|source| events.append(source));
        }
        events.into()
    }
}

/// Takes events as the core does without a tick.
fn take_events(inbox: &Inbox, backlog: &mut Backlog, timeout: Duration) -> bool {
    let phase = TickPhase::Closed { next_at: Instant::now(), interval: Duration::ZERO };
    inbox.take_events(backlog, phase, Instant::now() + timeout)
}

fn create_block(height: Height, requests: &[Request]) -> Arc<CertifiedBlock> {
    let create_entry = |request: &Request| Entry {
        id: request.id,
        request_digest: request.digest,
        operation: request.operation.clone(),
        outcome: Outcome::Balance(height),
    };
    let mut block = create_bare_block(height, requests.iter().map(create_entry).collect());
    block.net_positions = vec![1, -1];
    let certificate = BlockCertificate { header: block.header.clone(), signatures: Vec::new() };
    Arc::new(CertifiedBlock::new(Arc::new(block), certificate))
}
