//! Consortium actions: a proposal file, approvals that banks sign offline, and their submission.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use serde::{Deserialize, Serialize};
use wulan_node::get_unix_time;
use wulan_types::{
    AccountId, Approval, BASE_RULES_VERSION, BankId, ConsortiumAction, ConsortiumProposal,
    ConsortiumRequest, Digest, Ed25519, Genesis, Lifetime, Micros, Operation, ProtocolKind,
    ProtocolRules, ReferenceLimits, RulesVersion, SECOND, Signable, SignatureCheck,
    SignatureScheme, Threshold, TimeZone,
};

use crate::admin::{
    find_admin_bank, find_former_admin_bank, resolve_admin_key, submit_admin_operation,
};
use crate::agents::AgentUpdateArguments;
use crate::calendar::CalendarArguments;
use crate::descriptions::describe_consortium_action;
use crate::files::{GenesisFile, read_json_file, read_key_file, write_json_file};
use crate::members::{ReplacementArguments, check_replacement, confirm_replacement};
use crate::output::{Exit, Printer, format_time};
use crate::participants::{check_action, read_bank_file, read_node_file};
use crate::receipts::{RequestResult, Status};
use crate::references::parse_time_zone;
use crate::retention::ProposedRetentionArguments;
use crate::terminal::{SubmissionArguments, TerminalArguments, check_bank};
use crate::transfer::parse_amount;

const HOUR: Micros = 3_600 * SECOND;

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
        #[arg(long, value_name = "NUMBER", value_parser = crate::statement::parse_day)]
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
        /// The most references at a time; each takes about 6 bytes of every replica's memory, and 61 of its disk
        #[arg(long, value_name = "COUNT", required_unless_present = "rate")]
        capacity: Option<u32>,
        /// Derive the capacity from the payments a second that one key must sustain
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
        /// Refuse the previous setting at once, and not after an hour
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
        reference_capacity: u32,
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
    /// Make an observer the member of its bank, in place of any other
    SetMember {
        #[arg(long, value_name = "INDEX")]
        bank: BankId,
        #[arg(long, value_name = "NUMBER")]
        node: wulan_types::NodeId,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Make a bank's member an observer; the bank keeps its accounts
    RemoveMember {
        #[arg(long, value_name = "INDEX")]
        bank: BankId,
        /// Wait until the committee has this many other members
        #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(i64::from(wulan_types::MIN_MEMBER_COUNT)..))]
        min_member_count: u16,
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
    bank: BankId,
    #[command(flatten)]
    proposal: ProposalArguments,
}

#[derive(Args)]
pub struct FundsArguments {
    #[arg(long)]
    account: AccountId,
    /// A whole number of minor units
    #[arg(long, value_parser = parse_amount)]
    amount: u64,
    #[command(flatten)]
    proposal: ProposalArguments,
}

#[derive(Args)]
pub struct ProposalArguments {
    /// The new proposal file
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// How long the banks have to approve and submit it
    #[arg(long, value_name = "HOURS", default_value_t = 72, value_parser = clap::value_parser!(u16).range(1..))]
    valid_hours: u16,
    #[command(flatten)]
    genesis: GenesisFile,
}

#[derive(Args)]
pub struct ApproveArguments {
    proposal_file: PathBuf,
    /// The new approval file; without it, the proposal is only shown
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// The bank's admin key
    #[arg(long, env = "WULAN_KEY", value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    genesis: GenesisFile,
}

#[derive(Args)]
pub struct SubmitArguments {
    proposal_file: PathBuf,
    #[arg(required = true)]
    approval_files: Vec<PathBuf>,
    #[command(flatten)]
    submission: SubmissionArguments,
}

#[derive(Args)]
pub struct ConfirmArguments {
    proposal_file: PathBuf,
    #[command(flatten)]
    terminal: TerminalArguments,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ProposalFile {
    cluster_id: Digest,
    proposal: ConsortiumProposal,
    /// Makes release 0.2.0 refuse the file. It would drop `created_at`, and so have the proposal
    /// applied once more under another digest.
    #[serde(default)]
    has_created_at: bool,
}

impl ProposalFile {
    fn read_file(path: &Path, genesis: &Genesis) -> Result<Self> {
        let file: Self = read_json_file(path, "a proposal")?;
        let expected = genesis.compute_cluster_id();
        ensure!(
            file.cluster_id == expected,
            "{} is for cluster {}, but the genesis has digest {expected}",
            path.display(),
            file.cluster_id
        );
        Ok(file)
    }

    fn compute_digest(&self) -> Digest {
        self.proposal.compute_digest(&self.cluster_id)
    }

    /// The ledger orders proposals by `created_at`, and only the approvers can tell that it does
    /// not follow their decision.
    fn check_creation_time(&self) -> Result<()> {
        let Some(created_at) = self.proposal.created_at else {
            bail!(
                "the proposal has no created_at, so it could undo a later decision; create it again with `wulan admin propose`"
            );
        };
        let now = get_unix_time();
        ensure!(
            created_at <= now,
            "the proposal's created_at is {}, after this clock's {}, so it could undo a later decision; check both clocks",
            format_time(created_at),
            format_time(now)
        );
        Ok(())
    }

    fn describe_proposal(&self) -> String {
        format!(
            "proposal: {}\n  created   {}\n  expires   {}\n  digest    {}",
            describe_consortium_action(&self.proposal.action),
            self.proposal.created_at.map_or_else(|| "unknown".into(), format_time),
            format_time(self.proposal.expires_at),
            self.compute_digest()
        )
    }
}

pub fn run_propose(command: ProposeCommand, printer: Printer) -> Result<Exit> {
    let (action, bank, arguments) = match command {
        ProposeCommand::Issue(FundsArguments { account, amount, proposal }) => {
            (ConsortiumAction::Issue { account, amount }, Some(account.bank), proposal)
        }
        ProposeCommand::Withdraw(FundsArguments { account, amount, proposal }) => {
            (ConsortiumAction::Withdraw { account, amount }, Some(account.bank), proposal)
        }
        ProposeCommand::Currency { currency, proposal } => {
            (ConsortiumAction::SetCurrency(currency), None, proposal)
        }
        ProposeCommand::DebitCap { bank, cap, proposal, .. } => {
            (ConsortiumAction::SetDebitCap { bank, cap }, Some(bank), proposal)
        }
        ProposeCommand::ReferenceLimits {
            bank,
            instant,
            capacity,
            rate,
            window_hours,
            window_minutes,
            proposal,
        } => {
            let [hours, minutes] =
                [window_hours, window_minutes].map(|count| count.map_or(0, Micros::from));
            let window_us = hours * HOUR + minutes * HOUR / 60;
            let lifetime = if instant { Lifetime::Instant } else { Lifetime::Standard };
            let derived_capacity = lifetime.compute_capacity(window_us, rate.unwrap_or(0));
            let capacity = capacity.unwrap_or(derived_capacity.try_into().unwrap_or(u32::MAX));
            let limits = ReferenceLimits { window_us, capacity };
            limits.validate_ranges().map_err(anyhow::Error::msg)?;
            let action = match lifetime {
                Lifetime::Standard => ConsortiumAction::SetReferenceLimits { bank, limits },
                Lifetime::Instant => ConsortiumAction::SetInstantReferenceLimits { bank, limits },
            };
            (action, Some(bank), proposal)
        }
        ProposeCommand::Approver { bank, approver, proposal } => {
            (ConsortiumAction::SetApprover { bank, approver }, Some(bank), proposal)
        }
        ProposeCommand::Calendar { calendar, proposal } => {
            (ConsortiumAction::SetCalendar(calendar.into_calendar()?), None, proposal)
        }
        ProposeCommand::SettlementAgent { public_key, daily_limit, proposal, .. } => {
            let agent = (public_key.zip(daily_limit))
                .map(|(key, daily_limit)| wulan_types::SettlementAgent { key, daily_limit });
            (ConsortiumAction::SetSettlementAgent(agent), None, proposal)
        }
        ProposeCommand::Agents { updates, proposal } => {
            (ConsortiumAction::UpdateAgents(updates.into_updates()?), None, proposal)
        }
        ProposeCommand::RequireEncryption(proposal) => {
            (ConsortiumAction::RequireEncryption, None, proposal)
        }
        ProposeCommand::RegulatorKey { public_key, revoke, proposal, .. } => (
            ConsortiumAction::SetRegulator { key: public_key, revokes_previous: revoke },
            None,
            proposal,
        ),
        ProposeCommand::TimeZone { zone, proposal } => {
            (ConsortiumAction::SetTimeZone(zone), None, proposal)
        }
        ProposeCommand::ReferenceShare { bank, percent, proposal } => {
            (ConsortiumAction::SetReferenceShare { bank, percent }, Some(bank), proposal)
        }
        ProposeCommand::CloseDay { day, not_before, proposal } => {
            let not_before = not_before.unwrap_or(0);
            ensure!(
                not_before < get_unix_time() + Micros::from(proposal.valid_hours) * HOUR,
                "the proposal would expire before --not-before; raise --valid-hours"
            );
            (ConsortiumAction::CloseDay { day, not_before }, None, proposal)
        }
        ProposeCommand::ReplaceKeys { keys, proposal } => {
            let cluster = proposal.genesis.open_cluster()?;
            check_bank(&cluster, keys.bank)?;
            let replacement = keys.create_replacement(&cluster)?;
            (ConsortiumAction::ReplaceKeys(Box::new(replacement)), None, proposal)
        }
        ProposeCommand::Suspend(SuspensionArguments { bank, proposal }) => {
            (ConsortiumAction::SetSuspended { bank, is_suspended: true }, Some(bank), proposal)
        }
        ProposeCommand::Reinstate(SuspensionArguments { bank, proposal }) => {
            (ConsortiumAction::SetSuspended { bank, is_suspended: false }, Some(bank), proposal)
        }
        ProposeCommand::AddBank { path, reference_capacity, proposal } => {
            let first_limits = proposal
                .genesis
                .read_genesis()?
                .get_reference_limits(BankId(0), Lifetime::Standard);
            let reference_limits = ReferenceLimits { capacity: reference_capacity, ..first_limits };
            (
                ConsortiumAction::AddBank {
                    registration: read_bank_file(&path)?.into(),
                    reference_limits,
                },
                None,
                proposal,
            )
        }
        ProposeCommand::CloseBank(SuspensionArguments { bank, proposal }) => {
            (ConsortiumAction::CloseBank { bank }, Some(bank), proposal)
        }
        ProposeCommand::AddNode { path, proposal } => {
            (ConsortiumAction::AddNode(read_node_file(&path)?.into()), None, proposal)
        }
        ProposeCommand::SetMember { bank, node, proposal } => {
            (ConsortiumAction::SetMember { bank, node }, Some(bank), proposal)
        }
        ProposeCommand::RemoveMember { bank, min_member_count, proposal } => {
            (ConsortiumAction::RemoveMember { bank, min_member_count }, Some(bank), proposal)
        }
        ProposeCommand::RemoveNode { node, proposal } => {
            (ConsortiumAction::RemoveNode { node }, None, proposal)
        }
        ProposeCommand::Rules { version, force: true, proposal } => {
            (ConsortiumAction::ForceRules { version }, None, proposal)
        }
        ProposeCommand::Rules { version, force: false, proposal } => {
            (ConsortiumAction::ActivateRules { version }, None, proposal)
        }
        ProposeCommand::Replication { pin, proposal } => {
            (ConsortiumAction::PinReplication(pin), None, proposal)
        }
        ProposeCommand::Retention { retention, proposal } => {
            (ConsortiumAction::SetRetention(retention.create_policy()?), None, proposal)
        }
        ProposeCommand::ExcludeHistory { heights, proposal } => {
            (ConsortiumAction::ExcludeHistory(heights), None, proposal)
        }
        ProposeCommand::Protocols { pin, bar, proposal } => {
            let rules = ProtocolRules { pinned: pin, barred: bar };
            (ConsortiumAction::SetProtocolRules(rules), None, proposal)
        }
    };
    let cluster = arguments.genesis.open_cluster()?;
    bank.map(|bank| check_bank(&cluster, bank)).transpose()?;
    check_action(&cluster, &action)?;
    let proposal = ConsortiumProposal {
        created_at: Some(get_unix_time()),
        action,
        // Any JSON tool keeps a 32-bit number exact, and `expires_at` adds to the uniqueness.
        nonce: rand::random::<u32>().into(),
        expires_at: get_unix_time() + Micros::from(arguments.valid_hours) * HOUR,
    };
    let file = ProposalFile { cluster_id: *cluster.get_id(), proposal, has_created_at: true };
    write_json_file(&arguments.output, &file)?;
    let text = format!(
        "{}\nWrote {}. It needs `wulan admin approve` from {} banks.",
        file.describe_proposal(),
        arguments.output.display(),
        cluster.get_committee().get_threshold(Threshold::Consent)
    );
    printer.print_result(&file, &text);
    Ok(Exit::Success)
}

pub fn run_approve(arguments: ApproveArguments, printer: Printer) -> Result<Exit> {
    let cluster = arguments.genesis.open_cluster()?;
    let file = ProposalFile::read_file(&arguments.proposal_file, cluster.get_genesis())?;
    let signer = read_key_file(&arguments.key)?;
    let key = signer.get_verifying_key();
    let bank = find_admin_bank(&cluster, key)?;
    ensure!(
        cluster.get_committee().find_replica(bank).is_some(),
        "bank {bank} is not a member, so its approval would not count; `wulan members` fetches new members"
    );
    check_action(&cluster, &file.proposal.action)?;
    let mut description = file.describe_proposal();
    description.extend(crate::participants::describe_committee(&cluster, &file.proposal.action));
    if let ConsortiumAction::ReplaceKeys(replacement) = &file.proposal.action {
        check_replacement(replacement, &cluster)?;
        description += "\nAnyone can write such a proposal. Confirm its digest with that bank by another channel.";
    }
    let Some(path) = &arguments.output else {
        printer.print_result(
            &file,
            &format!("{description}\nNot signed. Add --output FILE to approve it."),
        );
        return Ok(Exit::Success);
    };
    file.check_creation_time()?;
    let approval = Approval { key, signature: signer.request_signature(&file.compute_digest())? };
    write_json_file(path, &approval)?;
    let text = format!("{description}\nWrote the approval of bank {bank} to {}.", path.display());
    printer.print_result(&approval, &text);
    Ok(Exit::Success)
}

pub async fn run_submit(arguments: SubmitArguments, printer: Printer) -> Result<Exit> {
    let terminal = arguments.submission.terminal.create_terminal(None)?;
    let genesis = &terminal.genesis;
    let file = ProposalFile::read_file(&arguments.proposal_file, genesis)?;
    let digest = file.compute_digest();
    let mut approvals = BTreeMap::new();
    for path in &arguments.approval_files {
        let approval @ Approval { key, signature } = read_json_file(path, "an approval")?;
        let mut bank = resolve_admin_key(&terminal, key).await.ok();
        // The proposal may have taken effect before the key was replaced. Only the ledger knows.
        if bank.is_none() {
            bank = find_former_admin_bank(&terminal.cluster, key).inspect(|bank| {
                printer.print_note(&format!(
                    "warning: bank {bank} has replaced the key that signed {}",
                    path.display()
                ));
            });
        }
        let Some(bank) =
            bank.filter(|_| Ed25519.verify_all(&[SignatureCheck { key, digest, signature }]))
        else {
            let message = format!("{} is not a member's approval of this proposal", path.display());
            return Ok(
                RequestResult::new(Status::Invalid, None, message).print_with_advice("", printer)
            );
        };
        approvals.insert(key, (bank, approval));
    }
    // The stored committee may precede a change of members.
    _ = tokio::time::timeout(
        crate::members::PARTICIPANTS_TIMEOUT,
        terminal.client.refresh_key_history(),
    )
    .await;
    let committee = terminal.cluster.get_committee();
    approvals.retain(|_, (bank, _)| committee.find_replica(*bank).is_some());
    let banks = BTreeSet::from_iter(approvals.values().map(|&(bank, _)| bank));
    let quorum = committee.get_threshold(Threshold::Consent);
    ensure!(
        banks.len() >= quorum,
        "the approvals come from {} distinct banks, expected at least {quorum}",
        banks.len()
    );
    let request = ConsortiumRequest {
        proposal: file.proposal,
        approvals: approvals.into_values().map(|(_, approval)| approval).collect(),
    };
    submit_admin_operation(
        &arguments.submission,
        &terminal,
        Operation::Consortium(Box::new(request)),
        printer,
    )
    .await
}

pub async fn run_confirm(arguments: ConfirmArguments, printer: Printer) -> Result<Exit> {
    let (path, terminal) = (&arguments.proposal_file, arguments.terminal.create_terminal(None)?);
    let file = ProposalFile::read_file(path, &terminal.genesis)?;
    let ConsortiumAction::ReplaceKeys(replacement) = &file.proposal.action else {
        bail!("{} is not a proposal to replace keys", path.display());
    };
    let is_confirmed =
        confirm_replacement(&terminal, &arguments.terminal, replacement, printer).await;
    let (text, exit) =
        if is_confirmed { ("confirmed", Exit::Success) } else { ("not confirmed", Exit::Unknown) };
    printer.print_result(&serde_json::json!({"is_confirmed": is_confirmed}), text);
    Ok(exit)
}
