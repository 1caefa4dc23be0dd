//! Stops the messages that release 0.3.0 may have answered without a record in the ledger.

use std::time::UNIX_EPOCH;

use anyhow::anyhow;
use wulan_payment_file::{MessageTimes, Plan, RowStatus, RunError};
use wulan_types::{Micros, PaymentDate, SECOND, TimeZone};

use super::results::{OldResults, hash_reference};

/// One second for a terminal's clock, and one for the lag of ledger time.
const MAX_CLOCK_LEAD: Micros = 2 * SECOND;
/// Release 0.3.0 refused a settlement date after the current one in its machine's time zone.
const MAX_ZONE_LEAD: Micros = 14 * 3_600 * SECOND;

/// Returns whether a transaction can have been answered by the ledger time `last_time`.
fn may_precede(date: PaymentDate, created_at: Option<Micros>, last_time: Micros) -> bool {
    let payable_at = match date {
        PaymentDate::AcceptedAt(time) => time,
        PaymentDate::Day(day) => {
            TimeZone::default().get_day_start(day).saturating_sub(MAX_ZONE_LEAD)
        }
    };
    payable_at.max(created_at.unwrap_or(0)) <= last_time + MAX_CLOCK_LEAD
}

/// Fails if the message of `plan` would send a transaction whose verdict may be at another path.
pub fn check_unrecorded_verdicts(plan: &Plan, results: &OldResults) -> Result<(), RunError> {
    let Some(MessageTimes { created_at, unrecorded_until: Some(last_time) }) =
        plan.list.get_message_times()
    else {
        return Ok(());
    };
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros;
    // A time in the future is a placeholder, or that of a wrong clock.
    let created_at = created_at.filter(|&time| time <= now + MAX_CLOCK_LEAD);
    for (row, result) in plan.list.get_rows().iter().zip(&plan.results) {
        if result.status == RowStatus::NotSent
            && row.terms.date.is_some_and(|date| may_precede(date, created_at, last_time))
            && !results.reference_hashes.contains(&hash_reference(row.reference.as_str()))
        {
            Err(anyhow!(
                "line {}: release 0.3.0 may have answered this transaction without a record in the ledger, so nothing was sent. Run the message at its first path, which has that answer. If it never got one, give it a current CreDtTm with an offset",
                row.line
            ))?;
        }
    }
    Ok(())
}

#[test]
fn only_a_later_date_or_creation_time_shows_a_first_delivery() {
    let parse_day = |text: &str| PaymentDate::Day(text.parse().unwrap());
    // Noon UTC on 9 January 2027, when 10 January had begun at +14:00.
    let last_time = 1_799_496_000 * SECOND;
    let later_time = last_time + MAX_CLOCK_LEAD + 1;
    for (date, created_at, expected) in [
        (parse_day("2027-01-09"), Some(later_time - 1), true),
        (parse_day("2027-01-09"), Some(later_time), false),
        (parse_day("2027-01-10"), None, true),
        (parse_day("2027-01-11"), Some(last_time), false),
        (PaymentDate::AcceptedAt(last_time), None, true),
        (PaymentDate::AcceptedAt(later_time), None, false),
    ] {
        assert_eq!(may_precede(date, created_at, last_time), expected, "{date:?} {created_at:?}");
    }
}
