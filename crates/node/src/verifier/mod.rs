//! Verifies the signatures of batches, forwards and terminals' messages together.
//!
//! One invalid signature makes its whole group several times as expensive. So senders that are
//! unknown, or that have sent an invalid signature, get their own threads and cannot slow the rest.

mod member_work;
mod pool;
pub(crate) mod work;

use std::io;
use std::sync::Arc;

use parking_lot::RwLock;
use wulan_replica::Event;
use wulan_types::{BatchId, ClientMessage, Committee, Digest, Refusal, ReplicaId};

pub use self::member_work::MemberWork;
use self::pool::{Pool, Sender};
use self::work::{Work, verify_group};
use crate::activity::Activity;
use crate::clock::{Clock, get_unix_time};
use crate::inbox::Inbox;
use crate::pacing::Pacing;
use crate::process::spawn_thread;
use crate::terminals::Session;
use crate::trace::Milestone;
use crate::violators::Violators;

/// The signature threads and their queues.
pub(crate) struct Verifier {
    trusted_pool: Pool,
    /// For connections that have not yet shown an enrolled key.
    new_pool: Pool,
    suspect_pool: Pool,
    pub violators: Arc<Violators>,
    pub pacing: Arc<Pacing>,
    committee: RwLock<Arc<Committee>>,
    inbox: Arc<Inbox>,
    activity: Arc<Activity>,
    clock: Clock,
}

impl Verifier {
    pub fn new(
        committee: Arc<Committee>,
        inbox: Arc<Inbox>,
        activity: Arc<Activity>,
        clock: Clock,
    ) -> Arc<Self> {
        Arc::new(Self {
            trusted_pool: Pool::default(),
            new_pool: Pool::default(),
            suspect_pool: Pool::default(),
            pacing: Arc::default(),
            violators: Arc::new(Violators::new(committee.get_size())),
            committee: committee.into(),
            inbox,
            activity,
            clock,
        })
    }

    pub fn get_committee(&self) -> Arc<Committee> {
        self.committee.read().clone()
    }

    pub fn set_committee(&self, committee: Arc<Committee>) {
        *self.committee.write() = committee;
    }

    /// Starts `worker_count` threads for trusted work, and one for each other pool.
    pub fn start_workers(self: &Arc<Self>, worker_count: usize) -> io::Result<()> {
        let start_worker = |name, select_pool: fn(&Self) -> &Pool| {
            let verifier = self.clone();
            spawn_thread(name, move || verifier.run_worker(select_pool(&verifier))).map(drop)
        };
        start_worker("verify-new", |verifier| &verifier.new_pool)?;
        start_worker("verify-suspect", |verifier| &verifier.suspect_pool)?;
        (0..worker_count)
            .try_for_each(|_| start_worker("verify", |verifier| &verifier.trusted_pool))
    }

    /// Queues the batches and forwards of one iteration of the core, and empties `works`.
    pub fn submit_member_work(&self, works: &mut Vec<Work>) {
        let now = self.clock.get_time();
        let is_suspect = |work: &mut Work| {
            work.get_member().is_some_and(|member| self.violators.is_suspected(now, member))
        };
        let mut suspect_works = works.extract_if(.., is_suspect).collect();
        self.suspect_pool.push_member_work(&mut suspect_works);
        self.trusted_pool.push_member_work(works);
    }

    /// Drops the batch `id` if it is still queued. A replica whose verifiers lag thereby catches up.
    pub fn cancel_batch(&self, id: &BatchId) {
        self.trusted_pool.remove_batch(id);
    }

    /// Queues a terminal's message, or refuses it as busy or malformed.
    pub fn submit_terminal_message(&self, session: &Arc<Session>, message: ClientMessage) {
        if let ClientMessage::Request(request) = &message
            && request.has_oversized_operation(self.committee.read().get_size())
        {
            return session.refuse_message(
                &message,
                &self.get_committee().cluster_id,
                Refusal::Malformed,
            );
        }
        let pool = match (session.has_sent_invalid_signature(), session.is_authenticated()) {
            (true, _) => &self.suspect_pool,
            (false, true) => &self.trusted_pool,
            (false, false) => &self.new_pool,
        };
        let work = Work::Terminal { session: session.clone(), message };
        let signature_count = work.get_signature_count();
        session.start_verification(signature_count);
        self.trace_work(Milestone::Received, &work);
        let sender = match session.bank.get() {
            Some(&bank) => Sender::Bank(bank),
            None if session.claim_initial_message() => Sender::New,
            None => Sender::Unknown,
        };
        if let Some(Work::Terminal { message, .. }) = pool.push_terminal_work(sender, work) {
            session.finish_verification(signature_count, true);
            session.refuse_message(&message, &self.get_committee().cluster_id, Refusal::Busy);
        }
    }

    pub fn submit_verified_query(&self, session: &Session, query: wulan_types::Query) {
        let digest =
            wulan_types::Signable::compute_digest(&query, &self.committee.read().cluster_id);
        let event = Event::Query { connection: session.id, digest, query };
        if self.inbox.push_terminal_events(vec![event], 0).is_err() {
            session.send_refusal(digest, Refusal::Busy);
        }
    }

    fn trace_work(&self, milestone: Milestone, work: &Work) {
        if let Work::Terminal { message: ClientMessage::Request(request), .. } = work {
            for payment in request.list_payments() {
                self.activity.tracer.record_request(milestone, &payment.digest, get_unix_time);
            }
        }
    }

    fn record_violation(&self, member: ReplicaId) {
        if let Some(duration_us) = self.violators.record_violation(self.clock.get_time(), member) {
            self.activity.counters.peer_suspensions.inc();
            tracing::warn!(member, duration_us, "suspending the link after an invalid signature");
        }
    }

    fn run_worker(&self, pool: &Pool) {
        let mut group = Vec::new();
        pool.register_worker();
        loop {
            pool.take_group(&mut group, &self.pacing);
            self.process_group(&mut group);
        }
    }

    /// Verifies and empties `group`, and hands the results to the core.
    fn process_group(&self, group: &mut Vec<Work>) {
        let signature_count: usize = group.iter().map(Work::get_signature_count).sum();
        self.activity.counters.verified_signatures.inc_by(signature_count as u64);
        self.activity.counters.signature_groups.inc();
        let committee = self.committee.read().clone();
        let validities = verify_group(&committee, group);
        let mut results = GroupResults::default();
        for (work, is_valid) in group.drain(..).zip(validities) {
            if !is_valid && let Some(member) = work.get_member() {
                self.record_violation(member);
            }
            self.trace_work(Milestone::Verified, &work);
            results.add_result(&committee, work, is_valid);
        }
        results.deliver_events(&self.inbox);
    }
}

#[derive(Default)]
struct GroupResults {
    completions: Vec<Event>,
    terminal_events: Vec<Event>,
    /// The session and the digest of each reply that `terminal_events` are owed.
    senders: Vec<(Arc<Session>, Digest)>,
    terminal_bytes: usize,
}

impl GroupResults {
    fn add_result(&mut self, committee: &Committee, work: Work, is_valid: bool) {
        self.terminal_bytes += work.get_terminal_bytes();
        let signature_count = work.get_signature_count();
        match work {
            Work::Member(work) => self.completions.push(work.into_event(is_valid)),
            Work::Terminal { session, message } => {
                session.finish_verification(signature_count, is_valid);
                if !is_valid {
                    return session.refuse_message(
                        &message,
                        &committee.cluster_id,
                        Refusal::InvalidSignature,
                    );
                }
                let digest = message.compute_digest(&committee.cluster_id);
                let digests = message.list_reply_digests(&committee.cluster_id);
                self.senders.extend(digests.map(|digest| (session.clone(), digest)));
                let connection = session.id;
                self.terminal_events.push(match message {
                    ClientMessage::Request(request) => Event::Request { connection, request },
                    ClientMessage::Query(signed) => {
                        Event::Query { connection, digest, query: signed.query }
                    }
                });
            }
        }
    }

    fn deliver_events(self, inbox: &Inbox) {
        if !self.completions.is_empty() {
            inbox.push_completions(self.completions);
        }
        if !self.terminal_events.is_empty()
            && inbox.push_terminal_events(self.terminal_events, self.terminal_bytes).is_err()
        {
            for (session, digest) in self.senders {
                session.send_refusal(digest, Refusal::Busy);
            }
        }
    }
}
