//! Turns the options of `admin propose` into a proposal file.

use anyhow::{Result, ensure};
use wulan_node::get_unix_time;
use wulan_types::{
    BankId, ConsortiumAction, ConsortiumProposal, DEFAULT_REFERENCE_WINDOW, LATEST_RULES_VERSION,
    Lifetime, Micros, ProtocolRules, ReferenceLimits, Rules, SECOND, Threshold,
};

use super::arguments::{FundsArguments, ProposeCommand, SuspensionArguments};
use super::file::ProposalFile;
use crate::admin::participants::check_action;
use crate::files::{read_bank_file, read_node_file, write_json_file};
use crate::output::{Exit, Printer};
use crate::terminal::check_bank;

pub(crate) const HOUR: Micros = 3_600 * SECOND;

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
            let mut windows_us = [DEFAULT_REFERENCE_WINDOW; 2];
            windows_us[lifetime as usize] = window_us;
            let derived_capacity =
                lifetime.compute_occupancy(windows_us, true).compute_capacity(rate.unwrap_or(0));
            let limits = ReferenceLimits::new(window_us, capacity.unwrap_or(derived_capacity));
            limits
                .validate_ranges(Rules::from_version(LATEST_RULES_VERSION))
                .map_err(anyhow::Error::msg)?;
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
            // A new regulator could not read what is encrypted under the previous setting.
            ConsortiumAction::SetRegulator {
                key: public_key,
                revokes_previous: revoke || public_key.is_some(),
            },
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
            let reference_limits = ReferenceLimits::new(first_limits.window_us, reference_capacity);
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
    let file = ProposalFile::new(*cluster.get_id(), proposal);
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
