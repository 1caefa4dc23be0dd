//! Operations and proposals as text.

use wulan_types::{
    AcceptanceRule, AgentUpdate, Alert, AlertRule, BankAction, ConsortiumAction, Currency,
    Enrolment, Entry, FundingDirection, FundingOrder, KeyReplacement, LedgerEvent, LiquidityReport,
    Micros, Operation, Outcome, PageScope, PaymentDate, PaymentTerms, PermissionUpdate,
    Permissions, RecallKind, ReferencedTransfer, Remittance, RowKind, SettlementAgent,
};

use crate::output::format_time;

/// Escapes the payer's text, so that it cannot control the terminal or imitate another line.
pub fn describe_remittance(remittance: &Remittance) -> String {
    match remittance.get_text() {
        Some(text) => format!("{text:?}"),
        None if remittance.is_encrypted() => "unreadable".into(),
        None => format!("hex {}", hex::encode(&remittance.0)),
    }
}

fn describe_terms(terms: PaymentTerms) -> String {
    let date = terms.date.map(|date| match date {
        PaymentDate::Day(day) => format!(", dated {day}"),
        PaymentDate::AcceptedAt(time) => format!(", accepted at {}", format_time(time)),
    });
    date.into_iter()
        .chain(terms.deadline.map(|time| format!(", due by {}", format_time(time))))
        .collect()
}

pub fn describe_operation(operation: &Operation) -> String {
    let terms = describe_terms(operation.get_terms());
    match operation {
        Operation::DeclareList(list) => format!("declare a payment list dated {}", list.date),
        Operation::ImportVerdict(import) => {
            format!("import the verdict on reference {:?}", import.reference.as_str())
        }
        Operation::Transfer { from, to, amount } => {
            format!("transfer of {amount} from {from} to {to}")
        }
        Operation::ReferencedTransfer(transfer) => {
            let ReferencedTransfer { from, to, amount, reference, .. } = &**transfer;
            format!(
                "transfer of {amount} from {from} to {to} with reference {:?}{terms}",
                reference.as_str()
            )
        }
        Operation::Return(credit_return) => {
            let ReferencedTransfer { from, to, amount, reference, .. } = &credit_return.transfer;
            format!(
                "return of {amount} from {from} to {to} with reference {:?}, of the credit at {}, for reason {}{terms}",
                reference.as_str(),
                credit_return.get_original_position(),
                credit_return.reason
            )
        }
        Operation::Resolution(resolution) => {
            let transfer = describe_operation(&operation.get_signed_operation());
            let reason = resolution.reason.map(|reason| format!(", with reason {reason}"));
            format!(
                "{transfer}, reserved at {}{}",
                resolution.reservation,
                reason.unwrap_or_default()
            )
        }
        Operation::Recall(recall) => {
            let ReferencedTransfer { from, to, amount, reference, .. } = &recall.details;
            let name = match recall.kind {
                RecallKind::Request => "recall",
                RecallKind::Answer => "answer to a recall",
            };
            format!(
                "{name} of {amount}, sent by {from} to {to} with reference {:?}{terms}",
                reference.as_str()
            )
        }
        Operation::AnswerReservations(answers) => format!("answer {} reservations", answers.len()),
        Operation::Funding(order) => {
            let FundingOrder { direction, account, amount, reference } = &**order;
            let verb = if *direction == FundingDirection::Fund { "fund" } else { "defund" };
            format!("{verb} {account} by {amount} with reference {:?}", reference.as_str())
        }
        Operation::ReadLiquidity { scope } => {
            format!("read the liquidity of {}", describe_scope(*scope))
        }
        Operation::Event(event) => match &**event {
            LedgerEvent::DayClose { day, date } => {
                format!("close business day {day}, dated {date}")
            }
            LedgerEvent::Alert(alert) => describe_alert(alert),
            LedgerEvent::Liquidity(report) => describe_report(report, None),
        },
        Operation::Balance { account } => format!("balance of {account}"),
        Operation::Bank(action) | Operation::RenewedBank(action, _) => match **action {
            BankAction::OpenAccount { account } => format!("open account {account}"),
            BankAction::SetFrozen { account, is_frozen: true } => {
                format!("freeze account {account}")
            }
            BankAction::SetFrozen { account, .. } => format!("unfreeze account {account}"),
            BankAction::EnrolTerminal { terminal }
            | BankAction::Enrol(Enrolment { terminal, .. }) => format!("enrol terminal {terminal}"),
            BankAction::EnrolRestricted { enrolment: Enrolment { terminal, .. }, permissions }
            | BankAction::EnrolApproved(wulan_types::ApprovedEnrolment {
                enrolment: Enrolment { terminal, .. },
                permissions,
                ..
            }) => {
                format!("enrol terminal {terminal} ({})", describe_permissions(permissions))
            }
            BankAction::EnrolPartial { enrolment: Enrolment { terminal, .. }, update } => {
                format!("enrol terminal {terminal} ({})", describe_limits(update))
            }
            BankAction::SetAddresses(ref new) => format!(
                "move the replica to peer address {:?} and client address {:?}",
                new.peer_address, new.client_address
            ),
            BankAction::PublishKeys { keys, revokes_previous } => format!(
                "publish reading key {} and the tag key with digest {}{}",
                keys.reading_key,
                keys.tag_key_digest,
                describe_revocation(revokes_previous)
            ),
            BankAction::SetAcceptance(rule) => crate::descriptions::describe_acceptance_rule(rule),
            BankAction::SetAlertRules(ref rules) => {
                format!("set the alerts to: {}", describe_rules(rules))
            }
            BankAction::BarAdminPayments => "bar the admin key from paying".into(),
            BankAction::BarWithApprover { approver } => {
                format!("bar the admin key from paying, with the approver {approver}")
            }
            BankAction::RevokeTerminal { terminal } => format!("revoke terminal {terminal}"),
        },
        Operation::Consortium(request) => describe_consortium_action(&request.proposal.action),
    }
}

/// Like [`describe_operation`], but a row that has moved nothing cannot pass for a payment.
pub fn describe_row(entry: &Entry) -> String {
    let operation = describe_operation(&entry.operation);
    match (entry.classify_row(), entry.outcome) {
        (_, Outcome::Reserved { deadline }) => {
            format!("reserved until {}: {operation}", format_time(deadline))
        }
        (Some(RowKind::Release), Outcome::Rejected(reason)) => {
            format!("{}: {operation}", wulan_node::get_code(reason))
        }
        _ => operation,
    }
}

fn describe_revocation(revokes_previous: bool) -> &'static str {
    if revokes_previous { ", without a grace period" } else { "" }
}

pub fn describe_permissions(permissions: Permissions) -> String {
    let Permissions { first_account, last_account, max_amount } = permissions;
    let accounts = Some((first_account, last_account));
    describe_limits(PermissionUpdate { accounts, max_amount: Some(max_amount) })
}

fn describe_limits(limits: PermissionUpdate) -> String {
    let accounts = limits.accounts.map(|range| match range {
        (0, u32::MAX) => "all accounts".into(),
        (first, last) => format!("account numbers {first} to {last}"),
    });
    let amount = limits.max_amount.map(|max_amount| match max_amount {
        0 => "read-only".into(),
        u64::MAX => "any amount".into(),
        _ => format!("at most {max_amount} in one transfer"),
    });
    accounts.into_iter().chain(amount).collect::<Vec<_>>().join(", ")
}

pub fn describe_consortium_action(action: &ConsortiumAction) -> String {
    match action {
        ConsortiumAction::AddBank { registration, reference_limits } => {
            let wulan_types::NewBank { bank, name, admin_key, .. } = &registration.value;
            format!(
                "add {name:?} as bank {bank} without a replica, with admin key {admin_key} and up to {} references",
                reference_limits.get_capacity()
            )
        }
        ConsortiumAction::CloseBank { bank } => {
            format!("close bank {bank} for ever to all payments except returns")
        }
        ConsortiumAction::AddNode(registration) => {
            let wulan_types::NewNode { node, bank, transport_key, addresses, .. } =
                &registration.value;
            let owner = bank.map_or("no bank".into(), |bank| format!("bank {bank}"));
            format!(
                "let node {node} of {owner} read the entries of every bank, at {:?} with transport key {transport_key}",
                addresses.peer_address
            )
        }
        ConsortiumAction::RemoveNode { node } => format!("close the links of node {node}"),
        ConsortiumAction::Issue { account, amount } => format!("issue {amount} to {account}"),
        ConsortiumAction::Withdraw { account, amount } => {
            format!("withdraw {amount} from {account}")
        }
        ConsortiumAction::SetDebitCap { bank, cap: Some(cap) } => {
            format!("set the debit cap of bank {bank} to {cap}")
        }
        ConsortiumAction::SetDebitCap { bank, cap: None } => {
            format!("remove the debit cap of bank {bank}")
        }
        ConsortiumAction::SetReferenceLimits { bank, limits } => format!(
            "let bank {bank} hold {} references, each for {} hours",
            limits.get_capacity(),
            limits.window_us as f64 / 3.6e9
        ),
        ConsortiumAction::SetInstantReferenceLimits { bank, limits } => format!(
            "let bank {bank} hold {} references of instant payments, each for {} minutes",
            limits.get_capacity(),
            limits.window_us as f64 / 6e7
        ),
        ConsortiumAction::SetApprover { bank, approver } => {
            format!("let key {approver} approve the enrolments of bank {bank}")
        }
        ConsortiumAction::UpdateAgents(updates) => crate::descriptions::describe_updates(updates),
        ConsortiumAction::SetCalendar(calendar) => {
            crate::admin::calendar::describe_calendar(calendar.as_ref())
        }
        ConsortiumAction::SetSettlementAgent(Some(SettlementAgent { key, daily_limit })) => {
            format!(
                "let key {key} fund up to {daily_limit} in each business day, and defund as much"
            )
        }
        ConsortiumAction::SetSettlementAgent(None) => "dismiss the settlement agent".into(),
        ConsortiumAction::RequireEncryption => "permanently require encrypted remittances".into(),
        ConsortiumAction::SetRegulator { key, revokes_previous } => {
            let reader = key.map_or("no regulator".into(), |key| format!("regulator {key}"));
            format!(
                "let {reader} read all later remittances{}",
                describe_revocation(*revokes_previous)
            )
        }
        ConsortiumAction::SetTimeZone(zone) => {
            format!("date payments in the time zone {zone}, from the next day on")
        }
        ConsortiumAction::SetReferenceShare { bank, percent } => {
            format!("let one key of bank {bank} hold {percent}% of the free reference capacity")
        }
        ConsortiumAction::CloseDay { day, not_before: 0 } => {
            format!("close business day {day} at once")
        }
        ConsortiumAction::CloseDay { day, not_before } => {
            format!("close business day {day}, not before {}", format_time(*not_before))
        }
        ConsortiumAction::SetCurrency(currency) => {
            format!("set the currency permanently to {}", describe_currency(*currency))
        }
        ConsortiumAction::ReplaceKeys(keys) => crate::descriptions::describe_replacement(keys),
        ConsortiumAction::SetSuspended { bank, is_suspended: true } => {
            format!("suspend bank {bank}")
        }
        ConsortiumAction::SetSuspended { bank, .. } => format!("reinstate bank {bank}"),
        ConsortiumAction::ActivateRules { version } => format!("activate rules version {version}"),
        ConsortiumAction::ForceRules { version } => {
            format!("activate rules version {version}, and STOP the replicas that lack it")
        }
        ConsortiumAction::PinReplication(Some(mode)) => format!("pin {mode} replication"),
        ConsortiumAction::SetRetention(policy) => policy.to_string(),
        ConsortiumAction::ExcludeHistory(ranges) => {
            let ranges: Vec<_> = ranges.iter().map(ToString::to_string).collect();
            format!(
                "set the blocks that need neither a copy nor an archive to [{}]",
                ranges.join(", ")
            )
        }
        ConsortiumAction::PinReplication(None) => "unpin the replication mode".into(),
        ConsortiumAction::SetProtocolRules(rules) => {
            let pinned = rules.pinned.map_or("none".into(), |protocol| protocol.to_string());
            let barred: Vec<_> = rules.barred.iter().map(ToString::to_string).collect();
            format!("set the protocol rules to pinned {pinned}, barred [{}]", barred.join(", "))
        }
    }
}

/// Formats `minor_units` as `EUR 12.50`, or as `1250` without a currency.
pub fn describe_amount(minor_units: impl Into<i128>, currency: Option<Currency>) -> String {
    match currency {
        Some(currency) => {
            format!("{} {}", currency.get_code(), currency.format_amount(minor_units))
        }
        None => minor_units.into().to_string(),
    }
}

pub fn describe_currency(currency: Currency) -> String {
    format!("{currency}, so 1250 minor units are {}", describe_amount(1250, Some(currency)))
}

pub(crate) fn describe_rule(rule: &AlertRule) -> String {
    match rule {
        AlertRule::Floor { account, amount } => format!("{account} is below {amount}"),
        AlertRule::Ceiling { account, amount } => format!("{account} is above {amount}"),
        AlertRule::CapUsage { percent } => format!("{percent}% of the debit cap is used"),
    }
}

pub fn describe_rules(rules: &[AlertRule]) -> String {
    if rules.is_empty() {
        return "none".into();
    }
    Vec::from_iter(rules.iter().map(describe_rule)).join("; ")
}

pub fn describe_alert(Alert { rule, is_raised, value, .. }: &Alert) -> String {
    let state = if *is_raised { "raised" } else { "cleared" };
    format!("alert {state} at {value}: {}", describe_rule(rule))
}

pub fn describe_scope(scope: PageScope) -> String {
    match scope {
        PageScope::Account(account) => format!("account {account}"),
        PageScope::Bank(bank) => format!("bank {bank}"),
    }
}

pub fn describe_report(report: &LiquidityReport, currency: Option<Currency>) -> String {
    let describe_limit = |amount: Option<u64>| {
        amount.map_or("unlimited".into(), |own| describe_amount(own, currency))
    };
    let mut rows = vec![
        ("balance", describe_amount(report.balance, currency)),
        ("reserved", describe_amount(report.reserved, currency)),
        ("available", describe_amount(report.available, currency)),
    ];
    if let Some(bank) = &report.bank {
        rows.extend([
            ("reservations", bank.reservation_count.to_string()),
            ("net position", describe_amount(bank.net_position, currency)),
            ("debit cap", describe_limit(bank.debit_cap)),
            ("headroom", describe_limit(bank.headroom)),
            ("alerts", describe_rules(&bank.raised_alerts)),
        ]);
    }
    let close = report
        .date
        .zip(report.closes_at)
        .map(|(date, time)| format!(", dated {date}, closes at {}", format_time(time)));
    rows.push(("business day", format!("{}{}", report.day, close.unwrap_or_default())));
    let lines = rows.into_iter().map(|(name, value)| format!("\n  {name:<13} {value}"));
    format!("liquidity of {}{}", describe_scope(report.scope), String::from_iter(lines))
}

pub fn describe_acceptance_rule(rule: Option<AcceptanceRule>) -> String {
    let Some(AcceptanceRule { first_account, last_account, timeout_us }) = rule else {
        return "let all credits settle without acceptance".into();
    };
    let accounts = match (first_account, last_account) {
        (0, u32::MAX) => "all accounts".into(),
        _ => format!("account numbers {first_account} to {last_account}"),
    };
    format!("require acceptance of credits to {accounts} within {} s", timeout_us as f64 / 1e6)
}

pub fn describe_updates(updates: &[AgentUpdate]) -> String {
    let descriptions = updates.iter().map(|AgentUpdate { agent, account }| match account {
        Some(account) => format!("map agent {:?} to account {account}", agent.to_string()),
        None => format!("remove agent {:?}", agent.to_string()),
    });
    Vec::from_iter(descriptions).join(", ")
}

pub fn describe_replacement(replacement: &KeyReplacement) -> String {
    let keys: Vec<_> =
        replacement.list_keys().map(|(role, new)| format!("{role} key {}", new.key)).collect();
    let terminals = match replacement.admin.map(|admin| admin.revoke_terminals_from) {
        None => String::new(),
        Some(Micros::MAX) => ", and keep all its terminals".into(),
        Some(0) => ", and revoke all its terminals".into(),
        Some(1) => ", and revoke its terminals enrolled after the genesis".into(),
        Some(time) => format!(
            ", and revoke its terminals enrolled since {} or at an unrecorded time",
            format_time(time)
        ),
    };
    format!("give bank {} the new {}{terminals}", replacement.bank, keys.join(", "))
}
