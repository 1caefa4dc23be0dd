//! The options of `admin propose`.

use std::path::PathBuf;

use clap::{Args, Subcommand};
use wulan_types::{
    AccountId, BASE_RULES_VERSION, BankId, Micros, ProtocolKind, RulesVersion, TimeZone,
};

use crate::admin::agents::AgentUpdateArguments;
use crate::admin::calendar::CalendarArguments;
use crate::admin::members::ReplacementArguments;
use crate::admin::retention::ProposedRetentionArguments;
use crate::files::GenesisFile;
use crate::parsers::parse_amount;
use crate::payments::references::parse_time_zone;

#[derive(Subcommand)]
pub enum ProposeCommand {
    /// Create money in an account
    Issue(FundsArguments),
    /// Remove money from an account
    Withdraw(FundsArguments),
    /// Name the currency of a ledger that has none; it cannot be changed afterwards
    Currency {
        /// The ISO 4217 code and the decimal places of a minor unit, such as EUR:2
        #[arg(value_name = "CODE:EXPONENT")]
        currency: wulan_types::Currency,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Limit how far a bank's net position may fall below zero during a business day
    DebitCap {
        #[arg(long, value_name = "INDEX")]
        bank: BankId,
        /// The limit in minor units
        #[arg(long, value_parser = parse_amount, required_unless_present = "remove")]
        cap: Option<u64>,
        /// Remove the limit
        #[arg(long, conflicts_with = "cap")]
        remove: bool,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// End the open business day, so that net positions and debit caps count from zero
    CloseDay {
        /// The open business day, as `admin list caps` shows it
        #[arg(long, value_name = "NUMBER", value_parser = crate::history::statement::parse_day)]
        day: wulan_types::Day,
        /// The earliest ledger time of the close, such as 2027-01-08T17:00+01:00 [default: at once]
        #[arg(long, value_name = "TIME", value_parser = crate::output::parse_time)]
        not_before: Option<Micros>,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Close and date every business day without further proposals
    Calendar {
        #[command(flatten)]
        calendar: CalendarArguments,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Appoint or dismiss the key that funds and defunds accounts
    SettlementAgent {
        /// An enrolled terminal key, which may be read-only
        #[arg(
            long,
            value_name = "KEY",
            required_unless_present = "remove",
            requires = "daily_limit"
        )]
        public_key: Option<wulan_types::PublicKey>,
        /// The most that it funds in one business day, and the most that it defunds, in minor units
        #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
        daily_limit: Option<u64>,
        /// Have no agent
        #[arg(long, conflicts_with_all = ["public_key", "daily_limit"])]
        remove: bool,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Change the accounts of BICs and clearing member ids
    Agents {
        #[command(flatten)]
        updates: AgentUpdateArguments,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Set how many payment references a bank holds, and for how long
    ReferenceLimits {
        #[arg(long, value_name = "INDEX")]
        bank: BankId,
        /// Set those of instant payments, instead of the standard ones
        #[arg(long)]
        instant: bool,
        /// The most references at a time; each takes up to 1.2 bytes of every replica's memory, and 81 of its disk
        #[arg(long, value_name = "COUNT", required_unless_present = "rate")]
        capacity: Option<u64>,
        /// Derive the capacity from the payments a second that one key must sustain; an instant one assumes the standard lifetime of 7 days
        #[arg(long, conflicts_with = "capacity")]
        rate: Option<u32>,
        /// The lifetime: how long after its date a payment is accepted
        #[arg(long, value_name = "HOURS", required_unless_present = "window_minutes")]
        window_hours: Option<u16>,
        /// The same in minutes
        #[arg(long, value_name = "MINUTES", conflicts_with = "window_hours")]
        window_minutes: Option<u16>,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Name or replace the key that approves the enrolments of a barred admin key
    Approver {
        #[arg(long, value_name = "INDEX")]
        bank: BankId,
        /// The public key of the approver
        approver: wulan_types::PublicKey,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Make an upgraded cluster encrypt remittances, once every bank has published keys; it cannot be reversed
    RequireEncryption(ProposalArguments),
    /// Name or replace the regulator, who can read every later remittance
    RegulatorKey {
        /// What the regulator's `wulan keygen --reading-key` printed
        #[arg(long, value_name = "KEY", required_unless_present = "remove")]
        public_key: Option<wulan_types::ReadingKey>,
        /// Have no regulator
        #[arg(long, conflicts_with = "public_key")]
        remove: bool,
        /// With --remove: refuse the previous key at once, and not after 3 minutes. A new key always does
        #[arg(long)]
        revoke: bool,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Set the time zone of payments' dates, from the next day on
    TimeZone {
        /// A name such as Europe/Berlin, or a POSIX rule
        #[arg(value_parser = parse_time_zone)]
        zone: TimeZone,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Set how many of a bank's payment references one key may hold
    ReferenceShare {
        #[arg(long, value_name = "INDEX")]
        bank: BankId,
        /// The share of the capacity that the other keys leave free; with 100 a key can fill the table
        #[arg(long, value_parser = clap::value_parser!(u8).range(1..=100))]
        percent: u8,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Replace the limits on the learner's choice; without options, remove them
    Protocols {
        /// Run only this protocol
        #[arg(long, value_name = "PROTOCOL")]
        pin: Option<ProtocolKind>,
        /// Never run these protocols
        #[arg(long, value_name = "PROTOCOL,...", value_delimiter = ',')]
        bar: Vec<ProtocolKind>,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Limit the choice of replication mode; without --pin, remove the limit
    Replication {
        /// Use only this mode: full or coded
        #[arg(long, value_name = "MODE")]
        pin: Option<wulan_types::Replication>,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Replace the rules by which members delete history
    Retention {
        #[command(flatten)]
        retention: ProposedRetentionArguments,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Replace the list of lost blocks, which no member has to store or to archive
    ExcludeHistory {
        /// The heights, as `wulan status` lists them; without any, every block is required again
        #[arg(value_name = "FIRST-LAST", num_args = 1..=wulan_types::MAX_EXCLUDED_RANGES)]
        heights: Vec<wulan_types::HeightRange>,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Replace a bank's admin key, its replica's keys, or both
    ReplaceKeys {
        #[command(flatten)]
        keys: ReplacementArguments,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Stop all payments from and to a bank
    Suspend(SuspensionArguments),
    /// End a bank's suspension
    Reinstate(SuspensionArguments),
    /// Activate a rules version that every running replica supports
    Rules {
        /// The version. The active one withdraws a forced proposal that still waits
        #[arg(long, value_parser = clap::value_parser!(u16).range(i64::from(BASE_RULES_VERSION)..))]
        version: RulesVersion,
        /// Activate it as soon as a quorum supports it. The other replicas stop, and count as faults
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Admit a bank without a replica
    AddBank {
        /// What `wulan register bank` wrote
        #[arg(value_name = "BANK_FILE")]
        path: PathBuf,
        /// The most payment references that it holds at a time
        #[arg(long, value_name = "COUNT", default_value_t = 1_000_000)]
        reference_capacity: u64,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Reject all payments to a bank except returns; it cannot be reversed
    CloseBank(SuspensionArguments),
    /// Let an observer follow the ledger, and so read the entries of every bank
    AddNode {
        /// What `wulan register node` wrote
        #[arg(value_name = "NODE_FILE")]
        path: PathBuf,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Close the links of an observer
    RemoveNode {
        #[arg(long, value_name = "NUMBER")]
        node: wulan_types::NodeId,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
}

#[derive(Args)]
pub struct SuspensionArguments {
    #[arg(long, value_name = "INDEX")]
    pub(crate) bank: BankId,
    #[command(flatten)]
    pub(crate) proposal: ProposalArguments,
}

#[derive(Args)]
pub struct FundsArguments {
    #[arg(long)]
    pub(crate) account: AccountId,
    /// A whole number of minor units
    #[arg(long, value_parser = parse_amount)]
    pub(crate) amount: u64,
    #[command(flatten)]
    pub(crate) proposal: ProposalArguments,
}

#[derive(Args)]
pub struct ProposalArguments {
    /// The new proposal file
    #[arg(long, value_name = "FILE")]
    pub(crate) output: PathBuf,
    /// How long the banks have to approve and submit it
    #[arg(long, value_name = "HOURS", default_value_t = 72, value_parser = clap::value_parser!(u16).range(1..))]
    pub(crate) valid_hours: u16,
    #[command(flatten)]
    pub(crate) genesis: GenesisFile,
}
