//! The terminals and admin keys of the controlled banks, and the consortium's own proposals.

use std::collections::VecDeque;
use std::sync::Arc;

use rand::RngExt;
use rand::seq::IndexedRandom;
use wulan_replica::PeerMessage;
use wulan_types::{
    AccountId, Approval, BankAction, BankId, ConsortiumAction, ConsortiumProposal,
    ConsortiumRequest, ContentRule, ContentTag, Date, Digest, Enrolment, ListDeclaration, Micros,
    Operation, PaymentDate, PaymentTerms, Permissions, ProtocolKind, ProtocolRules, Reference,
    Rejection, ReplicaId, Request, SECOND, Signable, Signer, Threshold, TimeZone, VerdictImport,
};

use super::context::Context;
use crate::simulation::queue::UNIX_START;

const MAX_OBSERVED_COUNT: usize = 16;
/// More connections than a replica keeps waiting for one request.
const REPLAY_COUNT: usize = 10;
/// Keys from this index on are in no genesis, so revoking them harms no terminal of the workload.
const FIRST_EXTRA_KEY_INDEX: u32 = 1 << 20;

/// The limits of integer widths, and values whose top byte an encoding may use as a flag.
const EXTREME_VALUES: [u64; 8] =
    [0, 1, 1 << 32, (1 << 56) - 1, 1 << 56, 1 << 63, 0xff << 56, u64::MAX];

pub(super) struct Terminals {
    interval: Micros,
    next_at: Micros,
    /// The latest requests in any lane.
    observed_requests: VecDeque<Request>,
}

impl Terminals {
    pub fn new(interval: Micros) -> Self {
        Self { interval, next_at: 0, observed_requests: VecDeque::new() }
    }

    pub fn observe_message(&mut self, message: &PeerMessage) {
        if let PeerMessage::Batch(batch) = message
            && let Some(request) = batch.list_signed_requests().next()
        {
            self.observed_requests.push_front(request);
            self.observed_requests.truncate(MAX_OBSERVED_COUNT);
        }
    }

    /// Submits the requests that are due, each on a connection of its own.
    pub fn submit_requests(&mut self, context: &mut Context) {
        if context.now < self.next_at {
            return;
        }
        self.next_at = context.now + self.interval;
        let Some(&bank) = context.list_controlled().choose(context.rng) else { return };
        let mut sampler = Sampler { context, bank };
        let (created_at, replica) = (sampler.sample_creation_time(), sampler.sample_bank());
        let submissions = match sampler.context.rng.random_range(0..8) {
            0 => {
                let request = self.observed_requests.make_contiguous().choose(sampler.context.rng);
                let replay = request.map(|request| (replica, request.clone()));
                replay.into_iter().cycle().take(REPLAY_COUNT).collect()
            }
            // Two bodies under one id.
            1 => {
                let signer = sampler.sample_signer();
                let create_submission = |_| {
                    let operation = sampler.sample_operation();
                    (sampler.sample_bank(), sampler.sign_request(&*signer, created_at, operation))
                };
                (0..2).map(create_submission).collect()
            }
            // A replica with the fault `skip_admission` orders it unchecked.
            2 | 3 => {
                let request = sampler.sample_extreme_request();
                vec![(bank, request.clone()), (replica, request)]
            }
            _ => {
                let (signer, operation) = (sampler.sample_signer(), sampler.sample_operation());
                vec![(replica, sampler.sign_request(&*signer, created_at, operation))]
            }
        };
        context.submissions.extend(submissions);
    }
}

/// Samples the parts of a request of one controlled bank. Few values are possible for each, so
/// that requests collide.
struct Sampler<'a, 'b> {
    context: &'a mut Context<'b>,
    bank: ReplicaId,
}

impl Sampler<'_, '_> {
    fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(self.context.rng).expect("items is not empty")
    }

    fn sample_bank(&mut self) -> ReplicaId {
        self.context.rng.random_range(self.context.keys.committee.get_ids())
    }

    /// Returns the own bank more often than any other.
    fn sample_owner(&mut self) -> ReplicaId {
        let any_bank = self.sample_bank();
        self.choose_item(&[self.bank, self.bank, any_bank])
    }

    fn sample_account(&mut self, bank: ReplicaId) -> AccountId {
        AccountId { bank: BankId(bank), number: self.choose_item(&[0, 0, 1, u32::MAX]) }
    }

    /// Returns the present, or a time near an edge of the validity window.
    fn sample_creation_time(&mut self) -> Micros {
        let now = UNIX_START + self.context.now;
        let parameters = &self.context.keys.genesis.parameters;
        let expired_at = now - parameters.validity_after_us;
        let (forgotten_at, early_at) =
            (expired_at - parameters.duplicate_grace_us, now + parameters.validity_before_us);
        let time = self.choose_item(&[now, now, now, now, expired_at, forgotten_at, early_at]);
        time - SECOND / 5 + self.context.rng.random_range(0..SECOND / 3)
    }

    fn sample_extra_signer(&mut self, bank: ReplicaId) -> Arc<dyn Signer> {
        let index = FIRST_EXTRA_KEY_INDEX + self.choose_item(&[0, 1]);
        self.context.keys.create_signer("terminal", bank, index)
    }

    fn sample_signer(&mut self) -> Arc<dyn Signer> {
        match self.choose_item(&[Some("admin"), Some("admin"), Some("terminal"), None]) {
            Some(role) => self.context.keys.create_signer(role, self.bank, 0),
            None => self.sample_extra_signer(self.bank),
        }
    }

    fn sign_request(
        &self,
        signer: &dyn Signer,
        created_at: Micros,
        operation: Operation,
    ) -> Request {
        let cluster_id = &self.context.keys.committee.cluster_id;
        Request::sign(signer, cluster_id, created_at, operation, &[])
            .expect("a request without remittance is within the size limit")
    }

    /// Returns a validly signed request, which need not decode.
    fn sample_extreme_request(&mut self) -> Request {
        let (signer, operation) = (self.sample_signer(), self.sample_operation());
        let low_bits = self.choose_item(&[0, UNIX_START + self.context.now]);
        let created_at = self.choose_item(&EXTREME_VALUES) | low_bits;
        let nonce = self.choose_item(&EXTREME_VALUES)
            * self.choose_item(&[0, u64::from(created_at < 1 << 56)]);
        let cluster_id = &self.context.keys.committee.cluster_id;
        Request::sign_with_nonce(&*signer, cluster_id, created_at, nonce, operation, &[])
            .expect("a request without remittance is within the size limit")
    }

    fn sample_operation(&mut self) -> Operation {
        let (owner, payee_bank) = (self.sample_owner(), self.sample_bank());
        let (from, to) = (self.sample_account(owner), self.sample_account(payee_bank));
        match self.context.rng.random_range(0..8) {
            0..3 => {
                let amount = self.choose_item(&[0, 1, 1, 2, u64::MAX]);
                let reference = self.choose_item(&[None, Some("first"), Some("second")]);
                let reference = reference.and_then(|text| text.parse::<Reference>().ok());
                let transfer = Operation::create_transfer(from, to, amount, reference.clone(), &[]);
                match reference {
                    Some(reference) => self.sample_recorded_operation(transfer, from, reference),
                    None => transfer,
                }
            }
            3..6 => Operation::Bank(Box::new(self.sample_bank_action(from))),
            _ => Operation::Consortium(Box::new(self.sample_consortium_request(to))),
        }
    }

    fn sample_recorded_operation(
        &mut self,
        transfer: Operation,
        from: AccountId,
        reference: Reference,
    ) -> Operation {
        let now = UNIX_START + self.context.now;
        let (today, time) = (
            TimeZone::default().get_date(now),
            self.choose_item(&[0, now, now + 9 * SECOND, Micros::MAX]),
        );
        let day = self.choose_item(&[Date::MIN, today, today, Date::MAX]);
        let date = self.choose_item(&[
            None,
            Some(PaymentDate::Day(day)),
            Some(PaymentDate::AcceptedAt(time)),
        ]);
        match self.context.rng.random_range(0..5) {
            0 => {
                let rows = ContentTag {
                    rule: ContentRule::LIST_ROWS,
                    digest: Digest([self.choose_item(&[0, 1]); 32]),
                };
                Operation::DeclareList(
                    ListDeclaration { list_id: Digest::default(), date: day, rows }.into(),
                )
            }
            1 => {
                let rejection = self.choose_item(&[
                    None,
                    Some(Rejection::AccountFrozen),
                    Some(Rejection::Expired),
                ]);
                Operation::ImportVerdict(VerdictImport { from, reference, date, rejection }.into())
            }
            _ => transfer.with_terms(PaymentTerms {
                date,
                is_rejection_final: self.context.rng.random(),
                ..PaymentTerms::default()
            }),
        }
    }

    fn sample_bank_action(&mut self, account: AccountId) -> BankAction {
        let (keys, owner) = (self.context.keys, account.bank);
        let signer = self.sample_extra_signer(owner.0);
        let enrolment = Enrolment::sign(&*signer, &keys.committee.cluster_id, owner)
            .expect("a key in memory always signs");
        match self.context.rng.random_range(0..7) {
            0 => BankAction::OpenAccount { account },
            1 => BankAction::SetFrozen { account, is_frozen: self.context.rng.random() },
            2 => BankAction::EnrolTerminal { terminal: signer.get_public_key() },
            // With another owner, this repeats an enrolment that the other bank's lane has shown.
            3 => BankAction::Enrol(enrolment),
            4 => {
                let (last_account, max_amount) =
                    self.choose_item(&[(0, u64::MAX), (u32::MAX, 0), (u32::MAX, 1)]);
                let permissions = Permissions { first_account: 0, last_account, max_amount };
                BankAction::EnrolRestricted { enrolment, permissions }
            }
            5 => BankAction::RevokeTerminal { terminal: signer.get_public_key() },
            _ => {
                let role = if owner == BankId(self.bank) { "admin" } else { "terminal" };
                BankAction::RevokeTerminal {
                    terminal: keys.create_signer(role, owner.0, 0).get_public_key(),
                }
            }
        }
    }

    /// Returns a proposal that a quorum has approved, or that only the controlled banks have.
    fn sample_consortium_request(&mut self, account: AccountId) -> ConsortiumRequest {
        let (keys, amount) = (self.context.keys, self.choose_item(&[0, 5, 5, 1 << 50]));
        let action = match self.context.rng.random_range(0..7) {
            0 => ConsortiumAction::Issue { account, amount },
            1 => ConsortiumAction::Withdraw { account, amount },
            2 => ConsortiumAction::SetDebitCap { bank: BankId(self.bank), cap: Some(amount) },
            3 | 4 => {
                let not_before = self.choose_item(&[0, 0, 0, Micros::MAX]);
                ConsortiumAction::CloseDay { day: self.choose_item(&[1, 1, 2, 3]), not_before }
            }
            _ => {
                let protocol = Some(self.choose_item(&ProtocolKind::ALL));
                let pinned = self.choose_item(&[protocol, None]);
                ConsortiumAction::SetProtocolRules(ProtocolRules { pinned, barred: Vec::new() })
            }
        };
        let expires_at =
            self.choose_item(&[Micros::MAX, Micros::MAX, UNIX_START + self.context.now]);
        let proposal = ConsortiumProposal {
            created_at: None,
            action,
            nonce: self.choose_item(&[0, 1]),
            expires_at,
        };
        let digest = proposal.compute_digest(&keys.committee.cluster_id);
        let banks = match self.context.rng.random() {
            true => keys.committee.get_ids().collect(),
            false => self.context.list_controlled(),
        };
        let approvals = banks
            .into_iter()
            .cycle()
            .take(keys.committee.get_threshold(Threshold::Consent))
            .map(|bank| {
                let signer = keys.create_signer("admin", bank, 0);
                Approval { key: signer.get_public_key(), signature: signer.sign_digest(&digest) }
            });
        ConsortiumRequest { approvals: approvals.collect(), proposal }
    }
}
