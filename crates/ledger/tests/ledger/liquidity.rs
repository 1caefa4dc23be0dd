//! The settlement agent, the calendar and alerts.

use wulan_types::FundingDirection::{Defund, Fund};
use wulan_types::Outcome::{AlreadyApplied, Applied, Rejected};
use wulan_types::Rejection::*;
use wulan_types::testing::TestCluster;
use wulan_types::*;

use crate::fixture::*;

const AGENT: KeyName = ("terminal", 3, 0);
const HOUR: Micros = 3_600 * SECOND;

fn create_order(direction: FundingDirection, amount: u64, reference: &str) -> Operation {
    let (account, reference) = (create_account(0, 0), reference.parse().unwrap());
    Operation::Funding(FundingOrder { direction, account, amount, reference }.into())
}

#[test]
fn the_agent_funds_once_for_each_reference_within_its_daily_limit() {
    let mut fixture = Fixture::new();
    let agent = SettlementAgent { key: fixture.get_key(AGENT), daily_limit: 100 };
    let appointment = ConsortiumAction::SetSettlementAgent(Some(agent));
    assert_eq!(fixture.run_operation(AGENT, create_order(Fund, 60, "A")), Rejected(NotAuthorized));
    assert_eq!(fixture.run_consortium_action(appointment.clone()), Applied);
    assert_eq!(
        fixture.run_operation(TERMINAL, create_order(Fund, 60, "A")),
        Rejected(NotAuthorized)
    );
    assert_eq!(fixture.run_operation(AGENT, create_order(Fund, 60, "A")), Applied);
    assert_eq!(fixture.run_operation(AGENT, create_order(Defund, 100, "B")), Applied);
    fixture.restart_ledger();
    // Neither a defunding nor a new appointment frees any of the limit.
    assert_eq!(fixture.run_consortium_action(appointment), Applied);
    assert_eq!(
        fixture.run_operation(AGENT, create_order(Fund, 41, "C")),
        Rejected(AgentLimitExceeded)
    );
    assert_eq!(
        fixture.run_operation(AGENT, create_order(Fund, 1, "A")),
        Rejected(ReferenceConflict)
    );
    fixture.run_consortium_action(ConsortiumAction::CloseDay { day: 1, not_before: 0 });
    assert_eq!(fixture.run_operation(AGENT, create_order(Fund, 41, "C")), Applied);
    fixture.time += 1_000 * DAY;
    assert_eq!(fixture.run_consortium_action(ConsortiumAction::SetSettlementAgent(None)), Applied);
    assert_eq!(fixture.run_operation(AGENT, create_order(Fund, 60, "A")), AlreadyApplied);
    let guess = fixture.run_operation(("terminal", 2, 0), create_order(Fund, 60, "A"));
    assert_eq!(guess, Rejected(NotAuthorized));
    assert_eq!(fixture.read_balance(0, 0), Outcome::Balance(TestCluster::BALANCE + 1));
}

#[test]
fn the_calendar_closes_each_business_day_once_also_after_an_outage() {
    // Ledger time starts on Thursday, 1 January 1970.
    let mut fixture = Fixture::new();
    let weekdays = [true, true, true, true, true, false, false];
    let calendar = BusinessCalendar {
        close_second: 18 * 3_600,
        weekdays,
        holidays: vec!["1970-01-05".parse().unwrap()],
    };
    assert_eq!(
        fixture.run_consortium_action(ConsortiumAction::SetCalendar(Some(calendar.clone()))),
        Applied
    );
    let close = ConsortiumAction::CloseDay { day: 1, not_before: 0 };
    assert_eq!(fixture.run_consortium_action(close), Rejected(DayHasCalendar));
    let run_block = |fixture: &mut Fixture, time| {
        fixture.time = time;
        let entry = fixture.commit_requests(&[]).entries.pop()?;
        Some(format!("{} {}", entry.get_closed_day()?, entry.get_closed_date()?))
    };
    // An earlier close whose time has passed does not skip the open day's date.
    assert_eq!(run_block(&mut fixture, 17 * HOUR), None);
    let earlier = BusinessCalendar { close_second: 16 * 3_600, ..calendar.clone() };
    let action = ConsortiumAction::SetCalendar(Some(earlier));
    assert_eq!(fixture.run_consortium_action(action), Applied);
    assert_eq!(run_block(&mut fixture, 18 * HOUR - 1), None);
    assert_eq!(run_block(&mut fixture, 18 * HOUR).unwrap(), "1 1970-01-01");
    // A later close does not give the date to a second day.
    let later = BusinessCalendar { close_second: 20 * 3_600, ..calendar };
    assert_eq!(fixture.run_consortium_action(ConsortiumAction::SetCalendar(Some(later))), Applied);
    fixture.restart_ledger();
    assert_eq!(fixture.ledger.get_next_event_time(), Some(DAY + 20 * HOUR));
    let closes = Vec::from_iter(std::iter::from_fn(|| run_block(&mut fixture, 7 * DAY)));
    assert_eq!(closes, ["2 1970-01-02", "3 1970-01-06", "4 1970-01-07"]);
}

#[test]
fn each_crossing_of_a_threshold_is_one_row_of_its_bank() {
    let mut fixture = Fixture::new();
    let floor =
        AlertRule::Floor { account: create_account(0, 0), amount: TestCluster::BALANCE - 50 };
    let usage = AlertRule::CapUsage { percent: 80 };
    fixture
        .run_consortium_action(ConsortiumAction::SetDebitCap { bank: BankId(0), cap: Some(100) });
    assert_eq!(fixture.run_bank_action(0, BankAction::SetAlertRules(vec![floor, usage])), Applied);
    for (payer, amount, expected) in [
        (0, 50, vec![]),
        (0, 1, vec![(floor, true)]),
        (0, 29, vec![(usage, true)]),
        (0, 1, vec![]),
        (1, 31, vec![(floor, false), (usage, false)]),
    ] {
        fixture.time += 1;
        let transfer = create_transfer((payer, 0), (1 - payer, 0), amount);
        let request = fixture.sign_request(("terminal", payer, 0), fixture.time, transfer);
        let entries = fixture.commit_requests(&[request]).entries.split_off(1);
        let alerts = entries.iter().map(|entry| entry.get_alert().unwrap());
        assert_eq!(Vec::from_iter(alerts.map(|alert| (alert.rule, alert.is_raised))), expected);
        assert!(
            entries.iter().all(|entry| entry.has_party(BankId(0)) && !entry.has_party(BankId(1)))
        );
        fixture.restart_ledger();
    }
}
