//! The seeded workload: banks, terminals, the genesis, and open-loop Poisson arrivals.

pub(crate) mod acceptance;
pub(crate) mod encryption;
mod gateways;
mod references;

use std::ops::Range;
use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, Zipf};
use rayon::prelude::*;
use wulan_client::{RemittanceKeys, Secret};
use wulan_types::testing::{create_member, derive_seed};
use wulan_types::{
    AccountId, BankId, Genesis, Micros, Operation, Parameters, Policy, ReferenceLimits, ReplicaId,
    SECOND, SignatureScheme, Signer, TRANSFER_OVERHEAD_BYTES, get_envelope_length, hash_value,
};

use self::encryption::compute_text_length;
use self::gateways::SenderSampler;
use self::references::{KEYED_REFERENCE_OVERHEAD_BYTES, ReferenceSource};
use crate::scenario::Scenario;

/// Index of a terminal among those of all banks, in the order of the genesis.
pub type TerminalIndex = u32;

const MAX_AMOUNT: u64 = 1_000;
/// A billion of the largest transfers from one account fit in this balance.
const MAX_BALANCE: u64 = 1_000_000_000 * MAX_AMOUNT;
/// A deliberate retry follows its request by up to this long, so some race it and some find it executed.
const MAX_RETRY_DELAY: Micros = SECOND / 2;

/// The banks and terminals of a scenario. All terminals have the same rate, before gateways take their part of it, so a bank's share of
/// the traffic is its share of the terminals.
#[derive(Debug, Clone)]
pub struct Workload {
    scenario: Scenario,
    banks: Vec<Bank>,
    bank_distribution: Zipf<f64>,
    balance: u64,
}

#[derive(Debug, Clone)]
struct Bank {
    terminals: Range<TerminalIndex>,
    account_count: u32,
    account_distribution: Zipf<f64>,
}

/// One request that a terminal is due to send.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Arrival {
    /// Since the start of the first phase.
    pub due: Micros,
    pub terminal: TerminalIndex,
    pub operation: Operation,
    /// The bytes that a transfer with a reference commits to. Otherwise the sender chooses them.
    pub remittance: Option<Vec<u8>>,
    pub retry: Option<Retry>,
}

/// A second submission of the same bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Retry {
    /// Never the replica of the terminal's own bank.
    pub replica: ReplicaId,
    /// Since the first submission.
    pub delay: Micros,
}

fn create_zipf(count: usize, exponent: f64) -> Zipf<f64> {
    Zipf::new(count as f64, exponent).expect("a valid scenario has valid Zipf parameters")
}

/// Splits `total` by Zipf weights. Every bank gets at least one if `total` suffices.
fn split_by_zipf(total: u32, bank_count: usize, exponent: f64) -> Vec<u32> {
    let weights: Vec<_> = (1..=bank_count).map(|rank| (rank as f64).powf(-exponent)).collect();
    let minimum = u32::from(total as usize >= bank_count);
    let scale = f64::from(total - minimum * bank_count as u32) / weights.iter().sum::<f64>();
    let mut counts: Vec<_> =
        weights.iter().map(|weight| minimum + (weight * scale) as u32).collect();
    let remainder = total - counts.iter().sum::<u32>();
    counts.iter_mut().take(remainder as usize).for_each(|count| *count += 1);
    counts
}

impl Workload {
    /// Lays out the banks of a valid scenario.
    pub fn new(scenario: &Scenario) -> Arc<Self> {
        let mix = scenario.workload;
        let split_total = |total| split_by_zipf(total, scenario.replicas, mix.bank_zipf);
        let mut banks = Vec::<Bank>::new();
        for (terminal_count, account_count) in
            split_total(scenario.terminals).into_iter().zip(split_total(scenario.accounts))
        {
            let first_terminal = banks.last().map_or(0, |bank| bank.terminals.end);
            banks.push(Bank {
                terminals: first_terminal..first_terminal + terminal_count,
                account_count,
                account_distribution: create_zipf(account_count as usize, mix.account_zipf),
            });
        }
        Arc::new(Self {
            scenario: scenario.clone(),
            banks,
            bank_distribution: create_zipf(scenario.replicas, mix.bank_zipf),
            balance: MAX_BALANCE.min(u64::MAX / 4 / u64::from(scenario.accounts)),
        })
    }

    /// Returns the scenario.
    pub fn get_scenario(&self) -> &Scenario {
        &self.scenario
    }

    /// Returns the terminals of `bank`.
    pub fn get_terminals(&self, bank: ReplicaId) -> Range<TerminalIndex> {
        self.banks[usize::from(bank)].terminals.clone()
    }

    /// Returns the bank of `terminal`, which is also its home replica.
    pub fn get_bank(&self, terminal: TerminalIndex) -> ReplicaId {
        self.banks.partition_point(|bank| bank.terminals.end <= terminal) as ReplicaId
    }

    /// Returns the number of random remittance bytes that bring a transfer to `request_bytes`.
    pub fn get_remittance_length(&self) -> usize {
        self.scenario.request_bytes - TRANSFER_OVERHEAD_BYTES
    }

    /// Derives the key of `terminal`.
    pub fn create_signer(
        &self,
        scheme: &dyn SignatureScheme,
        terminal: TerminalIndex,
    ) -> Arc<dyn Signer> {
        let bank = self.get_bank(terminal);
        let index = terminal - self.get_terminals(bank).start;
        scheme.create_signer(&derive_seed("terminal", bank, index))
    }

    /// Creates the genesis, without addresses. Its keys come from [`derive_seed`].
    pub fn create_genesis(&self, scheme: &dyn SignatureScheme, policy: Policy) -> Genesis {
        // Two-phase payments credit a second set of accounts.
        let mix = &self.scenario.workload;
        let set_count = 1 + u32::from(mix.has_two_phase_payments());
        let acceptance_rules = (BankId::enumerate_rows(&self.banks).filter(|_| set_count > 1))
            .map(|(id, bank)| (id, mix.create_acceptance_rule(bank.account_count)));
        let members = self.banks.par_iter().enumerate().map(|(id, bank)| {
            let terminal_count = bank.terminals.len() as u32;
            create_member(
                scheme,
                id as ReplicaId,
                terminal_count,
                set_count * bank.account_count,
                self.balance,
            )
        });
        let instant_references =
            self.scenario.workload.reference_lifetime_s.map(|lifetime_s| ReferenceLimits {
                window_us: (lifetime_s * SECOND as f64) as Micros,
                ..ReferenceLimits::DEFAULT_INSTANT
            });
        Genesis {
            name: format!("lab-{}-{}", self.scenario.name, self.scenario.seed),
            parameters: Parameters {
                instant_references,
                acceptance_rules: acceptance_rules.collect(),
                ..Parameters::create_with_latest_rules(policy)
            },
            members: members.collect(),
        }
    }

    /// Returns the arrivals of `terminals` in order of time. The streams of disjoint sets of
    /// terminals are independent, and together they have the scenario's rate.
    pub fn create_arrivals(self: &Arc<Self>, terminals: Vec<TerminalIndex>) -> Arrivals {
        let seed = hash_value("arrivals", &(self.scenario.seed, &terminals));
        Arrivals {
            workload: self.clone(),
            senders: SenderSampler::new(self, terminals),
            rng: ChaCha8Rng::from_seed(seed.0),
            references: ReferenceSource::new(
                self.scenario.workload,
                self.get_remittance_length(),
                ChaCha8Rng::from_seed(hash_value("references", &seed).0),
            ),
            phase_intervals: self.scenario.list_phase_intervals(),
            phase_index: 0,
            elapsed_s: 0.0,
        }
    }

    fn sample_account(&self, rng: &mut ChaCha8Rng, bank: ReplicaId) -> AccountId {
        let rank = rng.sample(self.banks[usize::from(bank)].account_distribution);
        AccountId { bank: BankId(bank), number: rank as u32 - 1 }
    }

    /// `sample_selector` maps a uniform value below 1. Low results are reads, and the next overdrafts.
    fn sample_operation(
        &self,
        rng: &mut ChaCha8Rng,
        bank: ReplicaId,
        sample_selector: impl FnOnce(f64) -> f64,
    ) -> Operation {
        let mix = &self.scenario.workload;
        let from = self.sample_account(rng, bank);
        let selector = sample_selector(rng.random());
        if selector < mix.read_fraction {
            return Operation::Balance { account: from };
        }
        let credited_bank = rng.sample(self.bank_distribution) as ReplicaId - 1;
        let mut to = self.sample_account(rng, credited_bank);
        if to == from {
            to = self.sample_account(rng, (bank + 1) % self.banks.len() as ReplicaId);
        }
        if mix.has_two_phase_payments() && rng.random_bool(mix.two_phase_fraction) {
            if to.bank == from.bank {
                let bank_count = self.banks.len() as ReplicaId;
                let other_bank = (bank + rng.random_range(1..bank_count)) % bank_count;
                to = self.sample_account(rng, other_bank);
            }
            to.number += self.banks[usize::from(to.bank)].account_count;
        }
        let is_overdraft = selector < mix.read_fraction + mix.overdraft_fraction;
        let excess = if is_overdraft { 2 * self.balance } else { 0 };
        Operation::Transfer { from, to, amount: excess + rng.random_range(1..=MAX_AMOUNT) }
    }

    fn is_two_phase(&self, operation: &Operation) -> bool {
        (operation.get_transfer())
            .is_some_and(|(_, to, _)| to.number >= self.banks[usize::from(to.bank)].account_count)
    }

    fn sample_retry(&self, rng: &mut ChaCha8Rng, bank: ReplicaId) -> Option<Retry> {
        let bank_count = self.banks.len() as ReplicaId;
        rng.random_bool(self.scenario.workload.retry_fraction).then(|| Retry {
            replica: (bank + rng.random_range(1..bank_count)) % bank_count,
            delay: rng.random_range(0..MAX_RETRY_DELAY),
        })
    }
}

/// The arrivals of a set of terminals.
#[derive(Debug, Clone)]
pub struct Arrivals {
    workload: Arc<Workload>,
    senders: SenderSampler,
    rng: ChaCha8Rng,
    references: ReferenceSource,
    phase_intervals: Vec<Range<Micros>>,
    phase_index: usize,
    /// Since the start of the current phase.
    elapsed_s: f64,
}

impl Arrivals {
    /// Names the Unix time at which the first phase starts, from which payments are dated.
    pub fn set_start_time(&mut self, started_at: Micros) {
        self.references.started_at = started_at;
    }

    /// Shortens the texts of referenced transfers by what encryption adds in the cluster of `genesis`.
    pub fn reserve_encryption_bytes(&mut self, genesis: &Genesis) {
        if genesis.members[0].encryption_keys.is_some() {
            let byte_count = self.workload.get_remittance_length() - KEYED_REFERENCE_OVERHEAD_BYTES;
            self.references.remittance_length = compute_text_length(genesis, byte_count);
        }
    }

    // Thinning: sample at the phase's peak rate, and keep each sample in proportion to the current rate.
    fn sample_due_time(&mut self) -> Option<Micros> {
        loop {
            let phase = self.workload.scenario.phases.get(self.phase_index)?;
            let [start_rate, end_rate] = phase.rate.get_bounds();
            let peak_rate = start_rate.max(end_rate);
            self.elapsed_s +=
                self.rng.sample::<f64, _>(Exp1) / (peak_rate * self.senders.rate_share);
            let progress = self.elapsed_s / phase.duration_s;
            if !(0.0..1.0).contains(&progress) {
                self.phase_index += 1;
                self.elapsed_s = 0.0;
            } else if self.rng.random::<f64>() * peak_rate
                < start_rate + (end_rate - start_rate) * progress
            {
                let interval = &self.phase_intervals[self.phase_index];
                let due = interval.start + (self.elapsed_s * SECOND as f64) as Micros;
                return Some(due.min(interval.end - 1));
            }
        }
    }
}

impl Iterator for Arrivals {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        let due = self.sample_due_time()?;
        let (terminal, is_gateway) = self.senders.sample_sender(&mut self.rng);
        let bank = self.workload.get_bank(terminal);
        let mix = &self.workload.scenario.workload;
        let operation = self.workload.sample_operation(&mut self.rng, bank, |uniform| {
            mix.scale_selector(uniform, is_gateway)
        });
        let retry = self.workload.sample_retry(&mut self.rng, bank);
        let needs_reference = self.workload.is_two_phase(&operation);
        let (replacement, remittance) =
            self.references.sample_replacement(due, &operation, needs_reference).unzip();
        let operation = replacement.unwrap_or(operation);
        Some(Arrival { due, terminal, operation, remittance, retry })
    }
}

impl Workload {
    /// Derives the reading key and the tag key of `bank`.
    pub fn create_remittance_keys(&self, bank: ReplicaId) -> Arc<RemittanceKeys> {
        let [reading_key, tag_key] =
            ["reading", "tag"].map(|role| Secret(derive_seed(role, bank, 0)));
        RemittanceKeys::from_secrets(&[reading_key], &[tag_key]).into()
    }

    /// Returns whether `request_bytes` has room for an encrypted remittance in every transfer.
    pub fn can_encrypt(&self) -> bool {
        let has_references = self.get_scenario().workload.reference_fraction > 0.0;
        let reference_bytes = if has_references { KEYED_REFERENCE_OVERHEAD_BYTES } else { 0 };
        self.get_remittance_length() >= reference_bytes + get_envelope_length(2, 1)
    }

    /// Makes the cluster of `genesis` encrypt, if it [can](Self::can_encrypt).
    pub fn add_encryption_keys(&self, genesis: &mut Genesis) {
        for (bank, member) in (0..).zip(&mut genesis.members).filter(|_| self.can_encrypt()) {
            member.encryption_keys = self.create_remittance_keys(bank).get_public_keys();
        }
    }
}
