//! Random blocks, commits and rollbacks of the frozen ledger, compared with the model of release 0.4.0.
//! The types that it uses still change.

mod fixture;
mod model;

use std::collections::VecDeque;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wulan_types::testing::TestCluster;
use wulan_types::*;

use self::fixture::*;
use self::model::Model;
use crate::rules::ledger::Ledger;

const AMOUNTS: [u64; 8] =
    [0, 1, 999, 400_000, TestCluster::BALANCE, TestCluster::BALANCE + 1, 1 << 63, u64::MAX];

/// Samples from small ranges, so that keys, accounts, ids and proposals collide.
struct Generator<'a> {
    random: ChaCha8Rng,
    fixture: &'a Fixture,
    earlier_requests: Vec<Request>,
    /// The returnable entries of committed blocks.
    credits: Vec<Receipt>,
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

    fn sample_operation(&mut self, bank: ReplicaId) -> Operation {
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
                        None => BankAction::EnrolRestricted { enrolment, permissions },
                    }
                }
                action => action,
            },
            4 if self.random.random_bool(0.05) => BankAction::BarAdminPayments,
            4 => BankAction::RevokeTerminal { terminal },
            5..8 => return self.sample_consortium_request(account, amount),
            8 => return Operation::Balance { account },
            9..15 => {
                let from = (self.sample_bank(bank), 0);
                let transfer =
                    create_transfer(from, (0, 1), self.sample_item(&[1, 1, 1, 2, u64::MAX]));
                return add_reference(transfer, self.sample_item(&["A", "B", "C", "D", "E"]), &[]);
            }
            _ => {
                let other_bank = self.random.random_range(0..BANK_COUNT);
                return Operation::Transfer {
                    from: account,
                    to: self.sample_account(other_bank),
                    amount,
                };
            }
        };
        Operation::Bank(Box::new(bank_action))
    }

    fn sample_consortium_request(&mut self, account: AccountId, amount: u64) -> Operation {
        let version = self.sample_item(&[1, 2, 3]);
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
        let action = self.sample_item(&[
            ConsortiumAction::CloseDay { day, not_before },
            ConsortiumAction::CloseDay { day: day + 1, not_before },
            ConsortiumAction::SetReferenceLimits { bank: account.bank, limits },
            ConsortiumAction::SetReferenceShare { bank: account.bank, percent },
            ConsortiumAction::SetCurrency(Currency::new("EUR", version as u8).unwrap()),
            ConsortiumAction::Issue { account, amount },
            ConsortiumAction::Withdraw { account, amount },
            ConsortiumAction::SetDebitCap { bank: account.bank, cap },
            ConsortiumAction::SetProtocolRules(rules),
            ConsortiumAction::ActivateRules { version },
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
        let reference = self.sample_item(&["A", "R", "S"]);
        let mut credit_return = self.fixture.create_return(&credit, amount, reference).unwrap();
        match self.random.random_range(0..12) {
            0 => credit_return.transfer.to.number ^= 1,
            1 => credit_return.original.entry.request_digest.0[0] ^= 1,
            _ => {}
        }
        let bank = self.sample_bank(credit_return.transfer.from.bank.0);
        let (key, created_at) = (self.sample_key(bank), time + self.random.random_range(0..99));
        Some(self.fixture.sign_request(key, created_at, Operation::Return(credit_return.into())))
    }

    fn sample_request(&mut self, time: Micros) -> Request {
        if self.random.random_bool(0.2)
            && let Some(request) = self.earlier_requests.choose(&mut self.random)
        {
            return request.clone();
        }
        let bank = self.random.random_range(0..BANK_COUNT);
        // Whole seconds meet the edges of the validity window exactly.
        let created_at = time + 12 * SECOND - self.random.random_range(0..50) * SECOND;
        let (key, operation) = (self.sample_key(bank), self.sample_operation(bank));
        let request = self.fixture.sign_request(key, created_at, operation);
        self.earlier_requests.push(request.clone());
        request
    }
}

struct ModelBlock {
    height: Height,
    time: Micros,
    entries: Vec<Entry>,
    model: Model,
}

fn run_history(seed: u64, rules_version: RulesVersion) {
    let fixture = Fixture::new(rules_version);
    let genesis = &fixture.cluster.genesis;
    let random = ChaCha8Rng::seed_from_u64(seed);
    let mut generator =
        Generator { random, fixture: &fixture, earlier_requests: Vec::new(), credits: Vec::new() };
    let mut ledger = Ledger::from_genesis(genesis);
    let mut committed =
        ModelBlock { height: 0, time: START_TIME, entries: Vec::new(), model: Model::new(genesis) };
    let mut uncommitted = VecDeque::<ModelBlock>::new();
    for _ in 0..150 {
        match generator.random.random_range(0..10) {
            0..4 => {
                let parent = uncommitted.back().unwrap_or(&committed);
                let (height, mut model) = (parent.height + 1, parent.model.clone());
                let time = parent.time + generator.sample_item(&[0, 1, 1, 2, 5, 20]) * SECOND;
                let mut requests: Vec<_> =
                    (0..20).map(|_| generator.sample_request(time)).collect();
                requests.extend((0..6).filter_map(|_| generator.sample_return(time)));
                let expected = model.execute_block(height, time, &requests);
                let compact = Vec::from_iter(requests.iter().map(std::borrow::Borrow::borrow));
                let execution = ledger.execute_block(height, time, &compact).ok().unwrap();
                assert_eq!(execution, expected);
                assert_eq!(expected.net_positions.iter().sum::<i128>(), 0);
                uncommitted.push_back(ModelBlock {
                    height,
                    time,
                    entries: expected.entries,
                    model,
                });
            }
            4..9 => {
                ledger.commit_block();
                if let Some(block) = uncommitted.pop_front() {
                    let mut receipts =
                        fixture.create_receipts(block.height, block.time, &block.entries);
                    receipts.retain(|receipt| fixture.create_return(receipt, None, "R").is_ok());
                    generator.credits.extend(receipts);
                    committed = block;
                }
            }
            _ => {
                ledger.roll_back();
                uncommitted.clear();
            }
        }
    }
}

#[test]
fn frozen_ledger_matches_the_model_of_its_release() {
    for seed in 0..60 {
        run_history(seed, 3);
        run_history(seed, 4);
    }
}
