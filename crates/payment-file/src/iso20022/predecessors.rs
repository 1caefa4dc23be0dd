//! Finds the transactions that another bank may have paid, before their agent moved to this one.
//! That bank has their records, and this one cannot read them.

use wulan_types::{AgentId, BankId, MAX_DATE_LEAD, Micros, PaymentDate, SECOND, TimeZone};

use super::AccountMap;
use super::account_map::normalize_identifier;
use super::agents::find_identifiers;
use super::fault::Fault;
use super::kind::MessageKind;
use super::record::Record;
use super::terms::find_stated_date;

/// How long after a move the former bank's gateway may still pay under the old directory.
const MAX_DIRECTORY_AGE: Micros = 20 * SECOND;

/// Lists the elements that can name the paying bank.
fn list_payer_paths(kind: MessageKind, record: &Record) -> &'static [&'static str] {
    match kind {
        MessageKind::Return => &["InstgAgt", "OrgnlTxRef/CdtrAgt"],
        MessageKind::BankTransfer if !record.has_path_prefix("DbtrAgt/") => &["Dbtr"],
        _ => &["DbtrAgt"],
    }
}

fn list_identifiers(record: &Record, path: &str) -> impl Iterator<Item = AgentId> + use<> {
    let (bic, member) = find_identifiers(record, path).unwrap_or_default();
    let bic = bic.and_then(|text| AgentId::from_bic(&normalize_identifier(text).ok()?).ok());
    bic.into_iter().chain(member)
}

/// Returns why `bank` must neither pay nor reject a transaction: its payer's agent has belonged to
/// another bank since the transaction's date.
pub(super) fn find_predecessor_fault(
    kind: MessageKind,
    records @ [_, record]: [&Record; 2],
    bank: BankId,
    time_zone: &TimeZone,
    account_map: &AccountMap,
) -> Option<Fault> {
    let history = Some(account_map.get_history()).filter(|history| !history.changes.is_empty())?;
    let dated_at = match find_stated_date(records)? {
        PaymentDate::Day(day) => time_zone.get_day_start(day),
        PaymentDate::AcceptedAt(time) => time,
    };
    let min_time = dated_at.saturating_sub(MAX_DIRECTORY_AGE + MAX_DATE_LEAD);
    history.list_changes_since(min_time).first()?;
    let mut agents = (list_payer_paths(kind, record).iter())
        .flat_map(|path| records.into_iter().flat_map(|record| list_identifiers(record, path)));
    agents.find_map(|agent| {
        let mut former_banks = history.list_former_banks(&agent, min_time).into_iter();
        let former_bank = former_banks.find(|&other| other != bank)?;
        let message = format_args!(
            "{agent} belonged to bank {former_bank} at the transaction's date, so that bank may have paid it; ask there for its status, and if it is unpaid, send it with a date after the move"
        );
        Some(Fault::new("NARR", message))
    })
}
