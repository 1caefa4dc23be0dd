//! Random blocks, commits, rollbacks and restores, compared with the model.

use std::collections::VecDeque;

use proptest::prelude::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wulan_ledger::{Ledger, RecordStatus};
use wulan_types::testing::TestCluster;
use wulan_types::*;

use crate::encryption::create_keys;
use crate::fixture::*;
use crate::model::Model;

const AMOUNTS: [u64; 8] =
    [0, 1, 999, 400_000, TestCluster::BALANCE, TestCluster::BALANCE + 1, 1 << 63, u64::MAX];
/// A history starts shortly before midnight, so that days begin and expire in it.
const START_TIME: Micros = 2 * DAY - 80 * SECOND;

/// Samples from small ranges, so that keys, accounts, ids and proposals collide.
struct Generator<'a> {
    random: ChaCha8Rng,
    fixture: &'a Fixture,
    earlier_requests: Vec<Request>,
    /// The returnable entries of committed blocks.
    credits: Vec<Receipt>,
    /// The latest ones of any block, also of one that was undone, each with its payee's bank.
    reservations: Vec<(EntryPosition, BankId)>,
    /// Whether it also samples the operations of two-phase payments, recalls and liquidity.
    has_scheme: bool,
}

impl Generator<'_> {
    fn sample_item<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.random).unwrap().clone()
    }

    fn sample_key(&mut self, bank: ReplicaId) -> KeyName {
        let (role, index) =
            self.sample_item(&[("admin", 0), ("terminal", 0), ("terminal", 1), ("terminal", 9)]);
        (role, bank, index)
    }

    fn sample_bank(&mut self, usual_bank: ReplicaId) -> ReplicaId {
        if self.random.random_bool(0.8) {
            usual_bank
        } else {
            self.random.random_range(0..=BANK_COUNT)
        }
    }

    fn sample_account(&mut self, usual_bank: ReplicaId) -> AccountId {
        create_account(self.sample_bank(usual_bank), self.sample_item(&[0, 1, 7, 7, 8, u32::MAX]))
    }

    fn sample_day(&mut self) -> Date {
        Date::MIN.add_days(self.sample_item(&[0, 1, 1, 1, 1, 2, 3]))
    }

    fn sample_tag(&mut self) -> ContentTag {
        ContentTag {
            rule: ContentRule(self.sample_item(&[2, 2, 3, 0x8000, 0x8000, 0x8002, 0x8004])),
            digest: Digest([self.sample_item(&[0, 0, 1]); 32]),
        }
    }

    fn sample_terms(&mut self, time: Micros) -> PaymentTerms {
        let near_time = time + 12 * SECOND - self.random.random_range(0..25) * SECOND;
        let (day, instant) =
            (PaymentDate::Day(self.sample_day()), PaymentDate::AcceptedAt(near_time));
        PaymentTerms {
            date: self.sample_item(&[None, None, Some(day), Some(instant), Some(instant)]),
            deadline: self.random.random_bool(0.1).then_some(near_time),
            is_rejection_final: self.random.random_bool(0.4),
            is_payee_omitted: false,
            content_tag: self.random.random_bool(0.3).then(|| self.sample_tag()),
        }
    }

    fn sample_recorded_operation(&mut self, bank: ReplicaId, time: Micros) -> Operation {
        let (from, terms) =
            ((self.sample_bank(bank), self.sample_item(&[0, 0, 0, 7])), self.sample_terms(time));
        let reference = self.sample_item(&["AB", "AB", "A B", "A  B", "C", UETR]);
        match self.random.random_range(0..12) {
            0 => Operation::DeclareList(
                ListDeclaration {
                    list_id: Digest::default(),
                    date: self.sample_day(),
                    rows: self.sample_tag(),
                }
                .into(),
            ),
            1 => Operation::ImportVerdict(Box::new(VerdictImport {
                from: create_account(from.0, from.1),
                reference: reference.parse().unwrap(),
                date: terms.date,
                rejection: self.sample_item(&[
                    None,
                    Some(Rejection::AccountFrozen),
                    Some(Rejection::Expired),
                ]),
            })),
            _ => {
                let transfer =
                    create_transfer(from, (0, 1), self.sample_item(&[1, 1, 1, 2, u64::MAX]));
                add_reference(transfer, reference, &[]).with_terms(terms)
            }
        }
    }

    fn sample_operation(&mut self, bank: ReplicaId, time: Micros) -> Operation {
        let (account, amount) = (self.sample_account(bank), self.sample_item(&AMOUNTS));
        let key_bank = self.sample_bank(bank);
        let key = self.sample_key(key_bank);
        let terminal = self.fixture.get_key(key);
        let bank_action = match self.random.random_range(0..22) {
            0 => BankAction::OpenAccount { account },
            1 => BankAction::SetFrozen { account, is_frozen: self.random.random_bool(0.3) },
            2 | 3 if self.random.random_bool(0.1) => BankAction::EnrolTerminal { terminal },
            2 | 3 => match self.fixture.create_enrolment(key, self.sample_bank(bank)) {
                BankAction::Enrol(enrolment) if self.random.random() => {
                    let permissions = Permissions {
                        first_account: self.sample_item(&[0, 0, 1, 7]),
                        last_account: self.sample_item(&[0, 7, u32::MAX]),
                        max_amount: self.sample_item(&[0, 1, 999, u64::MAX]),
                    };
                    let Permissions { first_account, last_account, max_amount } = permissions;
                    let (accounts, max_amount) =
                        (Some((first_account, last_account)), Some(max_amount));
                    match self.sample_item(&[
                        None,
                        Some((accounts, None)),
                        Some((None, max_amount)),
                    ]) {
                        Some((accounts, max_amount)) => {
                            PermissionUpdate { accounts, max_amount }.create_action(enrolment)
                        }
                        None if self.random.random() => {
                            let expires_at =
                                self.sample_item(&[START_TIME + 20 * SECOND, Micros::MAX]);
                            self.fixture.approve_enrolment(
                                APPROVER,
                                enrolment,
                                permissions,
                                expires_at,
                            )
                        }
                        None => BankAction::EnrolRestricted { enrolment, permissions },
                    }
                }
                action => action,
            },
            4 if self.random.random_bool(0.05) => BankAction::BarAdminPayments,
            4 if self.random.random_bool(0.2) => BankAction::BarWithApprover {
                approver: self.sample_item(&[self.fixture.get_key(APPROVER), terminal]),
            },
            4 if self.random.random() => BankAction::PublishKeys {
                keys: create_keys(self.sample_item(&[0, 1, 1, 2]), self.sample_item(&[1, 1, 2])),
                revokes_previous: self.random.random(),
            },
            4 => BankAction::RevokeTerminal { terminal },
            5..8 => return self.sample_consortium_request(account, amount),
            8 => return Operation::Balance { account },
            9..16 => return self.sample_recorded_operation(bank, time),
            _ => {
                let other_bank = self.random.random_range(0..BANK_COUNT);
                return Operation::Transfer {
                    from: account,
                    to: self.sample_account(other_bank),
                    amount,
                };
            }
        };
        match self.random.random_bool(0.2) {
            true => Operation::RenewedBank(
                bank_action.into(),
                self.sample_item(&[0, time - SECOND, Micros::MAX]),
            ),
            false => Operation::Bank(bank_action.into()),
        }
    }

    fn sample_consortium_request(&mut self, account: AccountId, amount: u64) -> Operation {
        let version = self.sample_item(&[4, 5, LATEST_RULES_VERSION + 1, LATEST_RULES_VERSION]);
        let rules = ProtocolRules {
            pinned: self.sample_item(&[None, Some(ProtocolKind::Pbft)]),
            barred: vec![self.sample_item(&ProtocolKind::ALL[..2])],
        };
        let cap = self.sample_item(&[None, Some(amount)]);
        let limits = ReferenceLimits {
            window_us: self.sample_item(&[0, 5, 60]) * SECOND,
            capacity: self.sample_item(&[0, 2, 10]),
        };
        let percent = self.sample_item(&[0, 1, 80, 100, 100, 101]);
        let not_before = self.sample_item(&[0, START_TIME + 40 * SECOND]);
        let day = self.random.random_range(0..4);
        let zone = self.sample_item(&["UTC0", "AAA0:00:40", "AAA-0:00:40"]);
        let action = self.sample_item(&[
            ConsortiumAction::SetInstantReferenceLimits { bank: account.bank, limits },
            ConsortiumAction::SetApprover {
                bank: account.bank,
                approver: self.fixture.get_key(APPROVER),
            },
            ConsortiumAction::SetTimeZone(zone.parse().unwrap()),
            ConsortiumAction::RequireEncryption,
            ConsortiumAction::SetRegulator {
                key: cap.map(|_| ReadingKey([day as u8; 32])),
                revokes_previous: percent > 1,
            },
            ConsortiumAction::CloseDay { day, not_before },
            ConsortiumAction::CloseDay { day: day + 1, not_before },
            ConsortiumAction::SetReferenceLimits { bank: account.bank, limits },
            ConsortiumAction::SetReferenceShare { bank: account.bank, percent },
            ConsortiumAction::SetCurrency(Currency::new("EUR", version as u8 % 3).unwrap()),
            ConsortiumAction::Issue { account, amount },
            ConsortiumAction::Withdraw { account, amount },
            ConsortiumAction::SetDebitCap { bank: account.bank, cap },
            ConsortiumAction::SetProtocolRules(rules),
            ConsortiumAction::ActivateRules { version },
            ConsortiumAction::ForceRules { version },
            ConsortiumAction::PinReplication(
                Replication::ALL.get(usize::from(version) % 3).copied(),
            ),
        ]);
        let expires_at = self.sample_item(&[START_TIME + 60 * SECOND, Micros::MAX]);
        let keys = [0, 1, 2, 3].map(|bank| match self.random.random_bool(0.7) {
            true => ("admin", bank, 0),
            false => self.sample_key(0),
        });
        self.fixture.approve_proposal(
            ConsortiumProposal { created_at: None, action, nonce: 0, expires_at },
            &keys,
        )
    }

    fn sample_return(&mut self, time: Micros) -> Option<Request> {
        let credit = self.credits.rchunks(12).next()?.choose(&mut self.random)?.clone();
        let amount = self.sample_item(&[None, None, Some(0), Some(1), Some(500), Some(u64::MAX)]);
        let reference = self.sample_item(&["A B", "R", "S"]);
        let mut credit_return = self.fixture.create_return(&credit, amount, reference).unwrap();
        match self.random.random_range(0..12) {
            0 => credit_return.transfer.to.number ^= 1,
            1 => credit_return.original.entry.request_digest.0[0] ^= 1,
            2..7 => credit_return.transfer.terms = self.sample_terms(time),
            _ => {}
        }
        let bank = self.sample_bank(credit_return.transfer.from.bank.0);
        let (key, created_at) = (self.sample_key(bank), time + self.random.random_range(0..99));
        Some(self.fixture.sign_request(key, created_at, Operation::Return(credit_return.into())))
    }

    fn sample_alert_rule(&mut self, bank: ReplicaId) -> AlertRule {
        let (account, amount) = (
            create_account(self.sample_bank(bank), 0),
            self.sample_item(&[600_000, 999_999, 1_000_000]),
        );
        let percent = self.sample_item(&[0, 1, 50, 50, 100]);
        self.sample_item(&[
            AlertRule::Floor { account, amount },
            AlertRule::Ceiling { account, amount },
            AlertRule::CapUsage { percent },
        ])
    }

    fn sample_scheme_action(&mut self, account: AccountId) -> ConsortiumAction {
        let agent = SettlementAgent {
            key: self.fixture.get_key(self.sample_item(&[TERMINAL, TERMINAL, ("terminal", 0, 9)])),
            daily_limit: self.sample_item(&[1_000, 500_000, u64::MAX]),
        };
        let calendar = BusinessCalendar {
            close_second: self.sample_item(&[0, 30, 90, 86_360, 86_400]),
            weekdays: std::array::from_fn(|_| self.random.random_bool(0.8)),
            holidays: vec![self.sample_day().add_days(1)],
        };
        let update = AgentUpdate {
            agent: self.sample_item(&["AAAADEFF", "USABA:1"]).parse().unwrap(),
            account: self.random.random_bool(0.7).then_some(account),
        };
        let (cap, is_present) =
            (self.sample_item(&[None, Some(1_000), Some(500_000)]), self.random.random_bool(0.8));
        let limits =
            ReferenceLimits { window_us: self.sample_item(&[2, 8, 30]) * SECOND, capacity: 100 };
        self.sample_item(&[
            ConsortiumAction::SetSettlementAgent(is_present.then_some(agent)),
            ConsortiumAction::SetCalendar(is_present.then_some(calendar)),
            ConsortiumAction::UpdateAgents(vec![update]),
            ConsortiumAction::SetDebitCap { bank: account.bank, cap },
            ConsortiumAction::SetInstantReferenceLimits { bank: account.bank, limits },
        ])
    }

    /// Samples a request that is timely and mostly has a suitable key, so that payments get far.
    fn sample_scheme_request(&mut self, time: Micros) -> Request {
        let mut bank = self.random.random_range(0..BANK_COUNT);
        let (account, mut role) = (self.sample_account(bank), "terminal");
        let (from, to) = (
            create_account(bank, 0),
            create_account(self.sample_bank((bank + 1) % BANK_COUNT), self.sample_item(&[0, 1])),
        );
        let (amount, reference) = (
            self.sample_item(&[1, 1, 1, 1, 999, 400_000]),
            self.sample_item(&["A", "B", "E", "F", "G", "H"]).parse().unwrap(),
        );
        let operation = match self.random.random_range(0..24) {
            0 | 1 => {
                let rule = AcceptanceRule {
                    first_account: self.sample_item(&[0, 0, 0, 1]),
                    last_account: self.sample_item(&[0, 7, 7, 7]),
                    timeout_us: self.sample_item(&[0, 1, 5, 20, 300]) * SECOND,
                };
                role = "admin";
                Operation::Bank(
                    BankAction::SetAcceptance(self.random.random_bool(0.9).then_some(rule)).into(),
                )
            }
            2 => {
                let rules =
                    (0..self.random.random_range(0..4)).map(|_| self.sample_alert_rule(bank));
                role = "admin";
                Operation::Bank(BankAction::SetAlertRules(rules.collect()).into())
            }
            3 | 4 => {
                let action = self.sample_scheme_action(account);
                let proposal = ConsortiumProposal {
                    created_at: Some(time),
                    action,
                    nonce: self.random.random(),
                    expires_at: Micros::MAX,
                };
                role = "admin";
                self.fixture.approve_proposal(proposal, &[0, 1, 2].map(|bank| ("admin", bank, 0)))
            }
            5 | 6 => {
                let direction =
                    self.sample_item(&[FundingDirection::Fund, FundingDirection::Defund]);
                let reference = self.random.random_range(0..12).to_string().parse().unwrap();
                bank = self.sample_bank(0);
                Operation::Funding(
                    FundingOrder {
                        direction,
                        account: self.sample_item(&[from, from, account]),
                        amount,
                        reference,
                    }
                    .into(),
                )
            }
            7 => Operation::ReadLiquidity {
                scope: self.sample_item(&[
                    PageScope::Account(account),
                    PageScope::Account(from),
                    PageScope::Bank(account.bank),
                ]),
            },
            8 | 9 => {
                let kind = self.sample_item(&[RecallKind::Request, RecallKind::Answer]);
                Operation::create_recall(kind, from, to, amount, reference, &[])
                    .with_terms(self.sample_terms(time))
            }
            10 => {
                let transfer = ReferencedTransfer::new(from, to, amount, reference, &[]).into();
                Operation::Resolution(
                    ResolvedReservation { reservation: Default::default(), reason: None, transfer }
                        .into(),
                )
            }
            11..16 if !self.reservations.is_empty() => {
                let recent = self.reservations.rchunks(6).next().unwrap().to_vec();
                let chosen = [(); 3].map(|()| self.sample_item(&recent));
                bank = self.sample_bank(chosen[0].1.0);
                let answers = chosen.map(|(reservation, _)| ReservationAnswer {
                    reservation,
                    decline_reason: self.random.random_bool(0.3).then(|| "AC04".parse().unwrap()),
                });
                Operation::AnswerReservations(answers[..self.sample_item(&[0, 1, 1, 3, 3])].into())
            }
            16 => {
                let is_frozen = self.random.random_bool(0.3);
                role = "admin";
                Operation::Bank(BankAction::SetFrozen { account: from, is_frozen }.into())
            }
            _ => Operation::create_transfer(from, to, amount, Some(reference), &[])
                .with_terms(self.sample_terms(time)),
        };
        let key =
            if self.random.random_bool(0.9) { (role, bank, 0) } else { self.sample_key(bank) };
        let request =
            self.fixture.sign_request(key, time + self.random.random_range(0..99_999), operation);
        self.earlier_requests.push(request.clone());
        request
    }

    fn sample_request(&mut self, time: Micros) -> Request {
        if self.has_scheme && self.random.random_bool(0.6) {
            return self.sample_scheme_request(time);
        }
        if self.random.random_bool(0.2)
            && let Some(request) = self.earlier_requests.choose(&mut self.random)
        {
            return request.clone();
        }
        let bank = self.random.random_range(0..BANK_COUNT);
        // Whole seconds meet the edges of the validity window exactly.
        let created_at = time + 12 * SECOND - self.random.random_range(0..50) * SECOND;
        let (key, operation) = (self.sample_key(bank), self.sample_operation(bank, time));
        let request = self.fixture.sign_request(key, created_at, operation);
        self.earlier_requests.push(request.clone());
        request
    }
}

struct ModelBlock {
    height: Height,
    time: Micros,
    requests: Vec<Request>,
    entries: Vec<Entry>,
    model: Model,
}

/// Compares the status of a referenced transfer with what the model makes of its execution.
fn assert_status_matches_outcome(ledger: &Ledger, model: &Model, request: &Request) {
    let Operation::ReferencedTransfer(transfer) = &request.operation else { return };
    let access = Access { bank: transfer.from.bank, ..ACCESS };
    if access.bank.0 >= BANK_COUNT {
        return;
    }
    let status = find_status(ledger, access, &request.operation).unwrap();
    let expected = match status {
        RecordStatus::Known(PaymentStatus::Unused) => None,
        RecordStatus::Known(PaymentStatus::Settled(EntryPosition { height, index })) => {
            Some(Outcome::AlreadySettled { height, index })
        }
        RecordStatus::Known(PaymentStatus::Reserved(EntryPosition { height, index })) => {
            Some(Outcome::AlreadyReserved { height, index })
        }
        _ => Some(Outcome::Rejected(match status {
            RecordStatus::Known(PaymentStatus::Rejected { reason, .. }) => reason,
            RecordStatus::Known(PaymentStatus::Conflict { .. }) => Rejection::ReferenceConflict,
            RecordStatus::Known(PaymentStatus::Postdated) => Rejection::PaymentPostdated,
            RecordStatus::Undecided => unreachable!("the clock is zero"),
            RecordStatus::Known(PaymentStatus::NeedsRenewal) => Rejection::RecordNotRenewed,
            RecordStatus::Known(_) => Rejection::ContentNotComparable,
            RecordStatus::Expired(_) => Rejection::PaymentExpired,
        })),
    };
    let operation =
        &request.operation.clone().with_terms(PaymentTerms { deadline: None, ..transfer.terms });
    let request = testing::ModelRequest {
        signer: PublicKey::default(),
        access,
        is_bank_suspended: false,
        operation,
        position: EntryPosition::default(),
    };
    // In full tables, the model shows each renewal as a failure.
    let (mut references, bank, limits) = (
        model.references.clone(),
        access.bank,
        ReferenceLimits { window_us: MAX_REFERENCE_WINDOW, capacity: 0 },
    );
    references.apply_action(&ConsortiumAction::SetReferenceLimits { bank, limits });
    references.apply_action(&ConsortiumAction::SetInstantReferenceLimits { bank, limits });
    match references.execute_request(&request, false) {
        Some(Outcome::Rejected(Rejection::ReferenceTableFull)) => assert_eq!(expected, None),
        // Only a dated status asks for the renewal.
        Some(Outcome::Rejected(Rejection::RecordNotRenewed)) if transfer.terms.date.is_none() => {
            assert_ne!(expected, None)
        }
        outcome => assert_eq!(outcome, expected),
    }
}

fn assert_same_reads(ledger: &Ledger, model: &Model, requests: &[Request]) {
    for request in requests.iter().rev().take(40) {
        assert_status_matches_outcome(ledger, model, request);
    }
    for id in requests.iter().map(|request| request.id) {
        let execution = model.executions.get(&id).filter(|_| model.is_covered(&id));
        assert_eq!(ledger.find_execution(&id), execution.map(|execution| execution.1));
        let owner = model.owners.get(&id.terminal).copied();
        assert_eq!(ledger.get_owner(&id.terminal), owner);
        assert_eq!(
            ledger.get_bank(&id.terminal),
            owner.filter(|_| !model.revoked.contains(&id.terminal))
        );
    }
}

fn assert_same_committed_state(ledger: &Ledger, model: &Model) {
    let view = ledger.view_committed();
    let day_ends: Vec<_> = (1..).map_while(|day| view.find_day_end(day)).collect();
    assert_eq!(day_ends, model.day_ends);
    assert_eq!(view.get_agent_directory().entries, model.scheme.agents);
    for bank in 0..BANK_COUNT {
        let assert_rows = |table, expected: Vec<TableRow>| {
            let rows = view.list_rows(table, BankId(bank), 0).rows;
            let is_equal =
                rows.len() == expected.len() && expected.iter().all(|row| rows.contains(row));
            assert!(is_equal, "the rows are {rows:?}, expected {expected:?}");
        };
        let balances = model.balances.iter().filter(|(account, _)| account.bank == BankId(bank));
        let total = balances.clone().map(|(_, balance)| balance).sum();
        assert_eq!(view.find_balance(PageScope::Bank(BankId(bank))), Some(total));
        let accounts = balances.map(|(&account, &balance)| {
            assert_eq!(view.find_balance(PageScope::Account(account)), Some(balance));
            TableRow::Account { account, balance, is_frozen: model.frozen.contains(&account) }
        });
        assert_rows(LedgerTable::Accounts, accounts.collect());
        let terminals = (model.owners.iter())
            .filter(|&(key, &owner)| owner == BankId(bank) && !model.admins.contains_key(key))
            .map(|(&key, _)| TableRow::Terminal {
                key,
                is_revoked: model.revoked.contains(&key),
                permissions: model.permissions.get(&key).copied().unwrap_or_default(),
            });
        assert_rows(LedgerTable::Terminals, terminals.collect());
        let caps = (0..).zip(&model.net_positions).map(|(bank, &net_position)| TableRow::Cap {
            bank: BankId(bank),
            debit_cap: model.caps.get(&BankId(bank)).copied().flatten(),
            day: day_ends.len() as Day + 1,
            net_position,
        });
        assert_rows(LedgerTable::Caps, caps.collect());
    }
}

/// Returns the committed entries.
fn run_history(seed: u64, synthetic_reference_count: u32, has_scheme: bool) -> Vec<Entry> {
    let spare_capacity = if has_scheme { seed as u32 % 4 * 20 } else { 0 };
    let mut genesis = Genesis::clone(
        &Fixture::with_reference_limits(30 * SECOND, 5 + spare_capacity).cluster.genesis,
    );
    genesis.parameters.rules_version = Some(LATEST_RULES_VERSION);
    genesis.parameters.synthetic_reference_count = synthetic_reference_count;
    genesis.parameters.instant_references =
        Some(ReferenceLimits { window_us: 8 * SECOND, capacity: 3 + spare_capacity });
    let fixture = Fixture::from_cluster(TestCluster::from_genesis(
        genesis,
        std::sync::Arc::new(testing::HashScheme),
    ));
    let genesis = &fixture.cluster.genesis;
    let random = ChaCha8Rng::seed_from_u64(seed);
    let mut generator = Generator {
        random,
        fixture: &fixture,
        earlier_requests: Vec::new(),
        credits: Vec::new(),
        reservations: Vec::new(),
        has_scheme,
    };
    let mut committed_entries = Vec::new();
    // The latest rules apply from the start, from the middle or never.
    let activation_height = [0, 0, 15, Height::MAX][(seed / 4 % 4) as usize];
    let earlier_version = BASE_RULES_VERSION + (seed / 16 % 2) as RulesVersion;
    let get_rules = |height| match height < activation_height {
        true => Rules::from_version(earlier_version),
        false => Rules::from_version(LATEST_RULES_VERSION),
    };
    let mut ledger = Ledger::from_genesis(genesis);
    // This one sees only committed blocks, and is never restored.
    let mut plain_ledger = Ledger::from_genesis(genesis);
    let mut committed = ModelBlock {
        height: 0,
        time: START_TIME,
        requests: Vec::new(),
        entries: Vec::new(),
        model: Model::new(genesis),
    };
    let mut uncommitted = VecDeque::<ModelBlock>::new();
    for _ in 0..150 {
        assert_same_committed_state(&ledger, &committed.model);
        match generator.random.random_range(0..10) {
            0..4 => {
                let parent = uncommitted.back().unwrap_or(&committed);
                let (height, mut model) = (parent.height + 1, parent.model.clone());
                let time = parent.time + generator.sample_item(&[0, 1, 1, 2, 5, 20]) * SECOND;
                let mut requests: Vec<_> =
                    (0..20).map(|_| generator.sample_request(time)).collect();
                requests.extend((0..6).filter_map(|_| generator.sample_return(time)));
                model.references.rules = get_rules(height);
                ledger.set_rules(get_rules(height));
                let expected = model.execute_block(height, time, &requests);
                assert_eq!(ledger.execute_block(height, time, requests.iter()).unwrap(), expected);
                assert_eq!(expected.net_positions.iter().sum::<i128>(), 0);
                for (index, entry) in (0..).zip(&expected.entries) {
                    let payee = entry
                        .operation
                        .get_transfer()
                        .filter(|_| matches!(entry.outcome, Outcome::Reserved { .. }));
                    generator
                        .reservations
                        .extend(payee.map(|(_, to, _)| (EntryPosition { height, index }, to.bank)));
                }
                uncommitted.push_back(ModelBlock {
                    height,
                    time,
                    requests,
                    entries: expected.entries,
                    model,
                });
            }
            4..9 => {
                ledger.commit_block();
                if let Some(block) = uncommitted.pop_front() {
                    plain_ledger.set_rules(get_rules(block.height));
                    plain_ledger
                        .execute_block(block.height, block.time, block.requests.iter())
                        .unwrap();
                    plain_ledger.commit_block();
                    let mut receipts =
                        fixture.create_receipts(block.height, block.time, &block.entries);
                    receipts.retain(|receipt| fixture.create_return(receipt, None, "R").is_ok());
                    generator.credits.extend(receipts);
                    committed_entries.extend_from_slice(&block.entries);
                    committed = block;
                }
            }
            _ => {
                ledger.roll_back();
                uncommitted.clear();
                assert_same_reads(&ledger, &committed.model, &generator.earlier_requests);
                let chunks = encode_ledger(&ledger);
                assert!(chunks == encode_ledger(&plain_ledger), "the snapshots differ");
                if generator.random.random_bool(0.3) {
                    ledger = restore_ledger(genesis, chunks).unwrap();
                }
            }
        }
    }
    let model = &uncommitted.back().unwrap_or(&committed).model;
    assert_same_reads(&ledger, model, &generator.earlier_requests);
    committed_entries
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 150, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn ledger_matches_the_model(seed: u64) {

        run_history(seed, 0, false);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 60, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn ledger_matches_the_model_with_reservations_and_liquidity(seed: u64) {
        run_history(seed, 0, true);
    }
}

#[test]
fn ledger_matches_the_model_with_synthetic_references() {
    (0..16).for_each(|seed| _ = run_history(seed, u32::from(BANK_COUNT), false));
}

#[test]
fn random_histories_reach_every_result_of_the_scheme() {
    use Rejection::*;
    let entries = Vec::from_iter((0..16).flat_map(|seed| run_history(seed, 0, true)));
    for reason in [
        AcceptanceRequired,
        Declined,
        TimedOut,
        Cancelled,
        AlreadyResolved,
        AgentLimitExceeded,
        DayHasCalendar,
    ] {
        assert!(
            entries.iter().any(|entry| entry.outcome == Outcome::Rejected(reason)),
            "{reason:?}"
        );
    }
    for kind in [RowKind::Reservation, RowKind::Release, RowKind::Recall, RowKind::Alert] {
        assert!(entries.iter().any(|entry| entry.classify_row() == Some(kind)), "{kind:?}");
    }
    let is_accepted = |entry: &Entry| entry.is_generated() && entry.outcome == Outcome::Settled;
    let conditions: [&dyn Fn(&Entry) -> bool; 6] = [
        &is_accepted,
        &|entry| {
            entry.outcome == Outcome::Settled
                && entry.operation.get_return().is_some_and(|own| is_accepted(&own.original.entry))
        },
        &|entry| matches!(entry.outcome, Outcome::AlreadyReserved { .. }),
        &|entry| {
            matches!(
                (&entry.operation, entry.outcome),
                (Operation::Funding(_), Outcome::AlreadyApplied)
            )
        },
        &|entry| entry.get_closed_date().is_some(),
        &|entry| entry.get_liquidity_report().is_some_and(|report| report.reserved > 0),
    ];
    for (index, condition) in conditions.into_iter().enumerate() {
        assert!(entries.iter().any(condition), "condition {index}");
    }
}
