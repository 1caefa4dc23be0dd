//! The genesis: everything that affects agreement. Its digest is the cluster id.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BASE_RULES_VERSION, BankCapacity, BankId, Committee, DecodeError, Digest, Hasher,
    LATEST_RULES_VERSION, Lifetime, MAX_AGENTS, Micros, ProtocolKind, PublicKey, ReferenceLimits,
    Replication, RulesVersion, SECOND, SignatureScheme, TimeZone,
};

/// The fewest members that tolerate a fault.
pub const MIN_REPLICAS: usize = 4;
/// The most members.
pub const MAX_REPLICAS: usize = 128;

/// The reference capacity of all banks together in a genesis from before rules version 7 that names no limits.
const IMPLICIT_REFERENCE_CAPACITY: u32 = 64_000_000;

/// How the next epoch's configuration is chosen.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub enum Policy {
    Learned,
    Forest,
    Rotate,
    /// With full replication.
    Fixed(ProtocolKind),
    /// `zyzzyva` whose two-round path waits for the fast path, as published. `Fixed` races them.
    WaitingZyzzyva,
    /// `Fixed` with an explicit replication mode.
    FixedWith(ProtocolKind, Replication),
    /// `WaitingZyzzyva` with an explicit replication mode.
    WaitingZyzzyvaWith(Replication),
    /// `Learned` without rewards, as a baseline.
    Model,
    /// `Fixed` whose replication mode follows the load.
    FixedAuto(ProtocolKind),
    /// `WaitingZyzzyva` whose replication mode follows the load.
    WaitingZyzzyvaAuto,
}

const NAMED_POLICIES: [(&str, Policy); 6] = [
    ("learned", Policy::Learned),
    ("model", Policy::Model),
    ("forest", Policy::Forest),
    ("rotate", Policy::Rotate),
    ("fixed:zyzzyva-wait", Policy::WaitingZyzzyva),
    ("fixed:zyzzyva-wait:auto", Policy::WaitingZyzzyvaAuto),
];

impl Policy {
    /// The policy of a cluster whose genesis was created without naming one.
    pub const DEFAULT: Self = Self::Learned;

    /// Returns whether the policy replicates every batch in full, unless a quorum pins another mode.
    pub fn has_full_replication(self) -> bool {
        matches!(
            self,
            Self::Fixed(_)
                | Self::WaitingZyzzyva
                | Self::FixedWith(_, Replication::Full)
                | Self::WaitingZyzzyvaWith(Replication::Full)
        )
    }

    /// Returns whether the policy always runs one protocol.
    pub fn is_fixed(self) -> bool {
        !matches!(self, Self::Learned | Self::Model | Self::Forest | Self::Rotate)
    }
}

impl fmt::Display for Policy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = match *self {
            Self::Fixed(protocol) => format!("fixed:{protocol}"),
            Self::FixedWith(protocol, replication) => format!("fixed:{protocol}:{replication}"),
            Self::FixedAuto(protocol) => format!("fixed:{protocol}:auto"),
            Self::WaitingZyzzyvaWith(replication) => {
                format!("{}:{replication}", Self::WaitingZyzzyva)
            }
            _ => (NAMED_POLICIES.iter().find(|(_, policy)| policy == self))
                .map_or_else(String::new, |(name, _)| name.to_string()),
        };
        formatter.pad(&text)
    }
}

impl FromStr for Policy {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        if let Some((_, policy)) =
            NAMED_POLICIES.iter().find(|(name, _)| name.eq_ignore_ascii_case(text))
        {
            return Ok(*policy);
        }
        match text.split(':').collect::<Vec<_>>()[..] {
            ["fixed", protocol] => protocol.parse().map(Self::Fixed),
            ["fixed", protocol, "auto"] => protocol.parse().map(Self::FixedAuto),
            ["fixed", "zyzzyva-wait", replication] => {
                replication.parse().map(Self::WaitingZyzzyvaWith)
            }
            ["fixed", protocol, replication] => {
                Ok(Self::FixedWith(protocol.parse()?, replication.parse()?))
            }
            _ => Err(DecodeError(format!(
                "unknown policy {text:?}, expected learned, model, forest, rotate or \
                 fixed:<protocol>[:full|:coded|:auto]"
            ))),
        }
    }
}

impl TryFrom<String> for Policy {
    type Error = DecodeError;

    /// Reads a stored policy, which may name a replication mode of an earlier release.
    fn try_from(text: String) -> Result<Self, DecodeError> {
        match text.strip_suffix(":partial").map(str::parse) {
            Some(Ok(Self::Fixed(protocol))) => Ok(Self::FixedWith(protocol, Replication::Partial)),
            Some(Ok(Self::WaitingZyzzyva)) => Ok(Self::WaitingZyzzyvaWith(Replication::Partial)),
            _ => text.parse(),
        }
    }
}

impl From<Policy> for String {
    fn from(policy: Policy) -> Self {
        policy.to_string()
    }
}

/// Accounts `first_number..first_number + count` of a bank, each funded with `balance`.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct AccountRange {
    pub first_number: u32,
    pub count: u32,
    pub balance: u64,
}

/// One bank and its replica.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub name: String,
    /// Signs batches, votes, reports and headers.
    pub signing_key: PublicKey,
    /// Authenticates the replica in TLS, to peers and to terminals.
    pub transport_key: PublicKey,
    pub admin_key: PublicKey,
    /// `HOST:PORT` for other replicas.
    pub peer_address: String,
    /// `HOST:PORT` for terminals.
    pub client_address: String,
    #[serde(default)]
    pub accounts: Vec<AccountRange>,
    #[serde(default)]
    pub terminals: Vec<PublicKey>,
    /// Members of earlier releases lack them. Only if they are present does the cluster id cover them.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encryption_keys: Option<crate::EncryptionKeys>,
}

/// Agreed constants.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Parameters {
    pub policy: Policy,
    /// How long before its creation time a request may execute.
    pub validity_before_us: Micros,
    /// How long after its creation time a request may execute.
    pub validity_after_us: Micros,
    /// How long after its expiry the duplicate table keeps an id.
    pub duplicate_grace_us: Micros,
    /// The shortest planned epoch. Long round trips stretch it up to four times.
    pub epoch_duration_us: Micros,
    /// The least ledger time between snapshots.
    pub snapshot_interval_us: Micros,
    /// The ledger time for which an equivocating member's lane stays closed.
    pub lane_closure_us: Micros,
    /// Every bank's initial standard limits. Only if they are present does the cluster id cover them.
    #[borsh(skip)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub references: Option<ReferenceLimits>,
    /// The same for instant payments.
    #[borsh(skip)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub instant_references: Option<ReferenceLimits>,
    /// Replace the capacities of those limits for single banks. The cluster id covers them too.
    #[borsh(skip)]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub reference_capacities: Vec<BankCapacity>,
    /// That of payments' dates, by default UTC. Only if it is present does the cluster id cover it.
    #[borsh(skip)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time_zone: Option<TimeZone>,
    /// Only if it is present does the cluster id cover it. Otherwise a quorum can set it once.
    #[borsh(skip)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub currency: Option<crate::Currency>,
    /// Starts the ledger with this many references that match no payment, so that the lab can measure
    /// a large table (`journal/reference-store.md`). It is 0 because no reference then expires: set it
    /// only in a test cluster. Only if it is not 0 does the cluster id cover it.
    #[borsh(skip)]
    #[serde(skip_serializing_if = "is_zero")]
    pub synthetic_reference_count: u32,
    /// The rules version of the first epoch. Only if it is present does the cluster id cover it.
    #[borsh(skip)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rules_version: Option<RulesVersion>,
    /// The first retention. Only if it is present does the cluster id cover it.
    #[borsh(skip)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retention: Option<crate::RetentionPolicy>,
    /// The first regulator's. Only if it is present does the cluster id cover it.
    #[borsh(skip)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub regulator_key: Option<crate::ReadingKey>,
    /// The first directory. Only if it has entries does the cluster id cover it.
    #[borsh(skip)]
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub agents: BTreeMap<crate::AgentId, crate::AccountId>,
    /// The banks that accept their credits from the start. The cluster id covers any.
    #[borsh(skip)]
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub acceptance_rules: BTreeMap<BankId, crate::AcceptanceRule>,
    /// How many requests each one stands for in the learner's limits. Only the simulator sets it.
    #[borsh(skip)]
    #[serde(skip)]
    pub request_weight: Option<std::num::NonZeroU64>,
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            policy: Policy::DEFAULT,
            validity_before_us: 10 * SECOND,
            validity_after_us: 30 * SECOND,
            duplicate_grace_us: 5 * SECOND,
            epoch_duration_us: SECOND / 2,
            snapshot_interval_us: 15 * SECOND,
            lane_closure_us: 30 * SECOND,
            currency: None,
            references: None,
            instant_references: None,
            reference_capacities: Vec::new(),
            time_zone: None,
            synthetic_reference_count: 0,
            rules_version: None,
            retention: None,
            regulator_key: None,
            agents: BTreeMap::new(),
            acceptance_rules: BTreeMap::new(),
            request_weight: None,
        }
    }
}

impl Parameters {
    /// Returns the default parameters, with `policy` and the latest rules version.
    pub fn create_with_latest_rules(policy: Policy) -> Self {
        Self { policy, rules_version: Some(LATEST_RULES_VERSION), ..Self::default() }
    }

    /// Returns the rules version of the first epoch that this program orders.
    pub fn get_initial_rules_version(&self) -> RulesVersion {
        self.rules_version.unwrap_or(0).max(BASE_RULES_VERSION)
    }

    /// Returns whether a release before 0.5.0 may have ordered the first blocks.
    pub fn is_from_earlier_release(&self) -> bool {
        self.rules_version != Some(self.get_initial_rules_version())
    }

    /// Returns the ledger times at which a request created at `created_at` may execute.
    pub fn get_validity_window(&self, created_at: Micros) -> std::ops::RangeInclusive<Micros> {
        created_at.saturating_sub(self.validity_before_us)
            ..=created_at.saturating_add(self.validity_after_us)
    }
}

/// The public definition of a cluster.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub name: String,
    #[serde(default)]
    pub parameters: Parameters,
    pub members: Vec<Member>,
}

/// A genesis that no cluster can run.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid genesis: {0}")]
pub struct GenesisError(pub String);

impl Genesis {
    /// Parses and validates the JSON of a genesis file.
    pub fn parse_json(text: &str) -> Result<Self, GenesisError> {
        let genesis: Self = serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|error| GenesisError(error.to_string()))?;
        genesis.validate_contents()?;
        Ok(genesis)
    }

    /// Returns the digest that every signature in the cluster covers.
    pub fn compute_cluster_id(&self) -> Digest {
        let mut hasher = Hasher::new("genesis");
        hasher.add_value(self);
        if let Some(currency) = &self.parameters.currency {
            hasher.add_value(&("currency", currency));
        }
        if let Some(limits) = &self.parameters.references {
            hasher.add_value(limits);
        }
        if self.parameters.synthetic_reference_count > 0 {
            hasher.add_value(&self.parameters.synthetic_reference_count);
        }
        if let Some(version) = self.parameters.rules_version {
            hasher.add_value(&("rules", version));
        }
        if let Some(limits) = &self.parameters.instant_references {
            hasher.add_value(&("instant-references", limits));
        }
        if !self.parameters.reference_capacities.is_empty() {
            hasher.add_value(&("reference-capacities", &self.parameters.reference_capacities));
        }
        if let Some(time_zone) = &self.parameters.time_zone {
            hasher.add_value(&("time-zone", time_zone));
        }
        if let Some(policy) = &self.parameters.retention {
            hasher.add_value(&("retention", policy));
        }
        let keys = Vec::from_iter(self.members.iter().filter_map(|member| member.encryption_keys));
        if !keys.is_empty() {
            hasher.add_value(&("encryption", keys, self.parameters.regulator_key));
        }
        if !self.parameters.agents.is_empty() {
            hasher.add_value(&("agents", &self.parameters.agents));
        }
        if !self.parameters.acceptance_rules.is_empty() {
            hasher.add_value(&("acceptance", &self.parameters.acceptance_rules));
        }
        hasher.finish()
    }

    /// Returns the limits with which a reference table of `bank` starts.
    pub fn get_reference_limits(&self, bank: BankId, lifetime: Lifetime) -> ReferenceLimits {
        let Parameters { references, instant_references, reference_capacities, .. } =
            &self.parameters;
        let default = self
            .get_initial_rules()
            .keeps_all_records
            .then(|| ReferenceLimits::create_default(lifetime));
        let limits = match lifetime {
            Lifetime::Standard => references.or(default).unwrap_or_else(|| {
                ReferenceLimits::divide_capacity(IMPLICIT_REFERENCE_CAPACITY, self.members.len())
            }),
            Lifetime::Instant => {
                instant_references.or(default).unwrap_or(ReferenceLimits::DEFAULT_INSTANT)
            }
        };
        (reference_capacities.iter().find(|own| (own.bank, own.lifetime) == (bank, lifetime)))
            .map_or(limits, |own| ReferenceLimits { capacity: own.capacity, ..limits })
    }

    /// Returns how long a record counts in a reference table of `bank`, under the initial settings.
    pub fn get_occupancy(&self, bank: BankId, lifetime: Lifetime) -> crate::Occupancy {
        let windows_us = Lifetime::ALL.map(|own| self.get_reference_limits(bank, own).window_us);
        lifetime.compute_occupancy(windows_us, self.get_initial_rules().keeps_all_records)
    }

    fn get_initial_rules(&self) -> crate::Rules {
        crate::Rules::from_version(self.parameters.get_initial_rules_version())
    }

    fn validate_reference_limits(&self) -> Result<(), String> {
        let (bank_count, mut tables) = (self.members.len(), BTreeSet::new());
        for &BankCapacity { bank, lifetime, .. } in &self.parameters.reference_capacities {
            if usize::from(bank) >= bank_count {
                return Err(format!(
                    "a reference capacity names bank {bank}, expected less than {bank_count}"
                ));
            }
            if !tables.insert((bank, lifetime)) {
                return Err(format!("bank {bank} has two {lifetime} reference capacities"));
            }
        }
        (0..bank_count as u16)
            .flat_map(|bank| {
                Lifetime::ALL.map(|lifetime| self.get_reference_limits(BankId(bank), lifetime))
            })
            .try_for_each(|limits| limits.validate_ranges(self.get_initial_rules()))
    }

    fn validate_agents_and_acceptance(&self) -> Result<(), String> {
        let Parameters { agents, acceptance_rules, .. } = &self.parameters;
        if agents.len() > MAX_AGENTS {
            return Err(format!("there are {} agents, the limit is {MAX_AGENTS}", agents.len()));
        }
        for (agent, account) in agents {
            let has_account = |range: &AccountRange| {
                account.number.checked_sub(range.first_number).is_some_and(|own| own < range.count)
            };
            (self.members.get(usize::from(account.bank)))
                .filter(|member| member.accounts.iter().any(has_account))
                .ok_or_else(|| format!("account {account} of agent {agent} does not exist"))?;
        }
        acceptance_rules.iter().try_for_each(|(&bank, rule)| {
            (self.members.get(usize::from(bank)))
                .ok_or_else(|| format!("bank {bank} of an acceptance rule does not exist"))?;
            rule.validate_ranges()
        })
    }

    /// Returns the bank that lists `key` as its admin key or as one of its terminals.
    pub fn find_bank(&self, key: &PublicKey) -> Option<BankId> {
        let is_owner = |member: &Member| member.admin_key == *key || member.terminals.contains(key);
        self.members.iter().position(is_owner).map(|index| BankId(index as u16))
    }

    /// Returns the verifier for the members' signatures.
    pub fn create_committee(&self, scheme: Arc<dyn SignatureScheme>) -> Committee {
        Committee {
            cluster_id: self.compute_cluster_id(),
            keys: self.members.iter().map(|member| member.signing_key).collect(),
            transport_keys: self.members.iter().map(|member| (member.transport_key, 0)).collect(),
            scheme,
            validity_before_us: self.parameters.validity_before_us,
            genesis_currency: self.parameters.currency,
            handover: None,
        }
    }

    /// Checks the member count, the parameters, that keys and accounts are unique, and that the supply fits.
    pub fn validate_contents(&self) -> Result<(), GenesisError> {
        self.parameters.retention.unwrap_or_default().validate_ranges().map_err(GenesisError)?;
        let member_count = self.members.len();
        if !(MIN_REPLICAS..=MAX_REPLICAS).contains(&member_count) {
            return Err(GenesisError(format!(
                "{member_count} members, expected {MIN_REPLICAS} to {MAX_REPLICAS}"
            )));
        }
        let parameters = &self.parameters;
        for (name, value) in [
            ("validity_before_us", parameters.validity_before_us),
            ("validity_after_us", parameters.validity_after_us),
            ("duplicate_grace_us", parameters.duplicate_grace_us),
            ("epoch_duration_us", parameters.epoch_duration_us),
            ("snapshot_interval_us", parameters.snapshot_interval_us),
            ("lane_closure_us", parameters.lane_closure_us),
        ] {
            if !(1_000..=86_400 * SECOND).contains(&value) {
                return Err(GenesisError(format!(
                    "{name} is {value}, expected one millisecond to one day"
                )));
            }
        }
        let rules_version = parameters.get_initial_rules_version();
        if rules_version > LATEST_RULES_VERSION {
            return Err(GenesisError(format!(
                "rules_version is {rules_version}, expected at most {LATEST_RULES_VERSION}"
            )));
        }
        self.validate_reference_limits().map_err(GenesisError)?;
        self.validate_encryption_keys().map_err(GenesisError)?;
        self.validate_agents_and_acceptance().map_err(GenesisError)?;
        let mut keys = BTreeSet::new();
        let mut supply = 0u128;
        for member in &self.members {
            let own_keys = [member.signing_key, member.transport_key, member.admin_key];
            for key in own_keys.iter().chain(&member.terminals) {
                let defect = if key.is_weak() {
                    "has small order, so anyone can sign for it"
                } else if !keys.insert(*key) {
                    "appears twice"
                } else {
                    continue;
                };
                return Err(GenesisError(format!(
                    "key {key} of member {:?} {defect}",
                    member.name
                )));
            }
            supply += member.compute_supply()?;
        }
        if supply > u128::from(u64::MAX) {
            return Err(GenesisError(format!(
                "the balances total {supply}, the limit is {}",
                u64::MAX
            )));
        }
        Ok(())
    }
}

impl Member {
    fn compute_supply(&self) -> Result<u128, GenesisError> {
        let mut ranges = self.accounts.clone();
        ranges.sort_by_key(|range| range.first_number);
        let mut next_number = 0;
        for range in &ranges {
            let first_number = u64::from(range.first_number);
            if first_number < next_number || first_number + u64::from(range.count) > 1 << 32 {
                return Err(GenesisError(format!(
                    "the account range at first_number {first_number} of member {:?} overlaps another or ends past 2^32",
                    self.name
                )));
            }
            next_number = first_number + u64::from(range.count);
        }
        Ok(ranges.iter().map(|range| u128::from(range.count) * u128::from(range.balance)).sum())
    }
}
