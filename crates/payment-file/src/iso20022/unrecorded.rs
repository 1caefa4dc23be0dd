//! Recognizes the transactions that release 0.3.0 may have answered without a record in the ledger.

use jiff::Timestamp;
use wulan_types::{Micros, PaymentDate, SECOND, TimeZone};

use crate::{MessageTimes, Row};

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

impl MessageTimes {
    /// Returns whether `row` must not be paid if its reference is unused.
    pub fn may_have_unrecorded_verdict(self, row: &Row) -> bool {
        let (Some(last_time), Some(date)) = (self.unrecorded_until, row.terms.date) else {
            return false;
        };
        let now = Timestamp::now().as_microsecond().unsigned_abs();
        // A time in the future is a placeholder, or that of a wrong clock.
        may_precede(date, self.created_at.filter(|&time| time <= now + MAX_CLOCK_LEAD), last_time)
    }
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

#[test]
fn a_delivery_knows_which_transactions_release_0_3_0_may_have_answered() -> anyhow::Result<()> {
    use super::{AccountMap, DeliveryReader, Instruction, MessageRules, NAMESPACE_PREFIX};

    // Noon UTC on 9 January 2020.
    let (currency, unrecorded_until) = ("EUR:2".parse()?, Some(1_578_571_200 * SECOND));
    let rules = MessageRules {
        currency,
        time_zone: TimeZone::default(),
        is_encrypted: true,
        unrecorded_until,
    };
    let reader = DeliveryReader {
        rules: &rules,
        account_map: &AccountMap::default(),
        bank: wulan_types::BankId(0),
    };
    for (hour, expected) in [(11, true), (13, false)] {
        let message = format!(
            "<Document xmlns='{NAMESPACE_PREFIX}pacs.008.001.08'><FIToFICstmrCdtTrf><GrpHdr><MsgId>M</MsgId><CreDtTm>2020-01-09T{hour}:00:00Z</CreDtTm>\
            <NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf><PmtId><TxId>T</TxId></PmtId>\
            <IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt><IntrBkSttlmDt>2020-01-09</IntrBkSttlmDt></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"
        );
        let delivery = reader.parse_message(message.as_bytes())?;
        let (Some(times), [Instruction::Reject(invalid)]) =
            (delivery.header.times, &delivery.instructions[..])
        else {
            panic!("expected the times, and the rejection of a transaction without agents");
        };
        assert_eq!(times.may_have_unrecorded_verdict(&invalid.rows[0]), expected);
    }
    Ok(())
}
