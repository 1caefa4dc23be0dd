//! The elements of a document that the receiver compares with the ledger.
//!
//! A hub may select an element by its name alone, so their names must not occur at other paths.

use super::kind::MessageKind;
use super::record::Record;

/// These have the names of other agents and payments, and follow the document's own.
const NESTED_MESSAGE_NAMES: [&str; 2] = ["SplmtryData", "UndrlygCstmrCdtTrf"];
/// A cover payment, or its follow-up, may have no other agents than those of the customers' transfer.
const UNDERLYING_AGENT_PATHS: [&str; 2] =
    ["UndrlygCstmrCdtTrf/DbtrAgt", "UndrlygCstmrCdtTrf/CdtrAgt"];
/// The first agent of a return, which may precede the sending bank.
pub(super) const FIRST_RETURN_AGENT_PATH: &str = "RtrChain/DbtrAgt";
pub(super) const ORIGINAL_AMOUNT_PATHS: [&str; 2] =
    ["OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt"];

/// Paths in the header and in the transaction.
pub(super) struct CheckedPaths {
    /// The agents that must be the sending bank, and those of the receiving side.
    pub agents: [Vec<&'static str>; 2],
    /// Amounts and ids, which only the transaction has.
    values: Vec<&'static str>,
}

pub(super) fn get_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

impl CheckedPaths {
    pub fn new(kind: MessageKind, transaction: &Record) -> Self {
        let (payer, payee) = ("OrgnlTxRef/DbtrAgt", "OrgnlTxRef/CdtrAgt");
        let (mut senders, mut receivers) = match kind {
            MessageKind::Return => {
                (vec![payee, FIRST_RETURN_AGENT_PATH], vec![payer, "RtrChain/CdtrAgt"])
            }
            MessageKind::Recall => (vec!["Assgnr", payer], vec!["Assgne", payee]),
            MessageKind::RecallAnswer => (vec!["Assgnr", payee], vec!["Assgne", payer]),
            // Its parties are banks, which need no agent.
            MessageKind::BankTransfer => {
                let has_agent = transaction.list_element_paths().any(|path| path == "CdtrAgt");
                let is_empty =
                    transaction.list_fields("CdtrAgt/").iter().all(|(_, text)| text.is_empty());
                let receivers =
                    has_agent.then_some("CdtrAgt").into_iter().chain(is_empty.then_some("Cdtr"));
                (vec!["DbtrAgt", "Dbtr"], receivers.collect())
            }
            _ => (vec!["DbtrAgt"], vec!["CdtrAgt"]),
        };
        senders.push("InstgAgt");
        receivers.push("InstdAgt");
        let values = match kind {
            _ if kind.is_transfer() => vec!["IntrBkSttlmAmt", "PmtId/UETR", "PmtId/TxId"],
            MessageKind::Return => {
                let ids = ["RtrId", "OrgnlUETR", "OrgnlTxId", "OrgnlClrSysRef"];
                [&["RtrdIntrBkSttlmAmt"][..], &ORIGINAL_AMOUNT_PATHS, &ids].concat()
            }
            _ => vec!["OrgnlUETR", "OrgnlTxId", "OrgnlClrSysRef"],
        };
        Self { agents: [senders, receivers], values }
    }

    /// Returns whether each checked value is one leaf, and a search of `records` by name finds only
    /// checked elements first. `records` are those of a document, from its header to its transaction.
    /// An element of a nested message may come first if it `has_ledger_value`.
    pub fn has_unique_elements(
        &self,
        kind: MessageKind,
        records: &[&Record],
        has_ledger_value: impl Fn(&Record, &str) -> bool,
    ) -> bool {
        let layout = kind.get_layout();
        // The delivered document omits a second header, so its elements must not count.
        if records.iter().filter(|own| own.name == layout.header).count() > 1 {
            return false;
        }
        let structure_names = [layout.root, layout.header, layout.transaction];
        let agents = || self.agents.iter().flatten();
        let names = Vec::from_iter(agents().chain(&self.values).map(|path| get_name(path)));
        // `nested_names` have occurred only in a nested message, so no checked element may follow.
        let (mut found_names, mut nested_names) = (Vec::new(), Vec::new());
        for record in records {
            let (is_transaction, mut found_paths) = (record.name == layout.transaction, Vec::new());
            for path in record.list_element_paths() {
                let name = get_name(path);
                if structure_names.contains(&name) {
                    return false;
                } else if !names.contains(&name) {
                    continue;
                }
                let is_checked = (agents().any(|&own| own == path)
                    && (is_transaction || record.name == layout.header))
                    || (is_transaction && self.values.contains(&path));
                if is_checked && !found_paths.contains(&path) && !nested_names.contains(&name) {
                    found_paths.push(path);
                    found_names.push(name);
                } else if !path.split('/').any(|own| NESTED_MESSAGE_NAMES.contains(&own)) {
                    return false;
                } else if !found_names.contains(&name) {
                    let is_underlying_agent = (!kind.is_transfer()
                        || found_names.contains(&"Dbtr"))
                        && UNDERLYING_AGENT_PATHS.iter().any(|own| path.ends_with(own));
                    // Beside a UETR, the TxId is not the reference, and a recall's original is not verified.
                    let is_unused_id = match name {
                        _ if !kind.is_transfer() && kind != MessageKind::Return => {
                            name.starts_with("Orgnl")
                        }
                        "TxId" => found_names.contains(&"UETR"),
                        "OrgnlTxId" => found_names.contains(&"OrgnlUETR"),
                        _ => false,
                    };
                    if !is_underlying_agent && !is_unused_id && !has_ledger_value(record, path) {
                        return false;
                    }
                    nested_names.push(name);
                }
            }
        }
        let is_leaf = |path: &&str| records.last().is_some_and(|own| own.find_text(path).is_ok());
        self.values.iter().all(is_leaf)
    }
}
