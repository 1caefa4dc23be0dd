//! The elements of a document that the receiver compares with the ledger.
//!
//! A hub may select an element by its name alone, so their names must not occur at other paths.

use super::kind::MessageKind;
use super::record::Record;

/// These have the names of other agents and payments, and follow the document's own.
const NESTED_MESSAGE_NAMES: [&str; 2] = ["SplmtryData", "UndrlygCstmrCdtTrf"];
pub(super) const ORIGINAL_AMOUNT_PATHS: [&str; 2] =
    ["OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt"];

/// Paths in the header and in the transaction.
pub(super) struct CheckedPaths {
    /// The agents that must be the sending bank, and those that must be the receiving one.
    pub agents: [Vec<&'static str>; 2],
    /// Amounts and ids, which only the transaction has.
    values: Vec<&'static str>,
}

fn get_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

impl CheckedPaths {
    pub fn new(kind: MessageKind, transaction: &Record) -> Self {
        // In a pacs.009 the parties are banks, which need no agent.
        let select_party = |agent: &'static str, party| {
            let has_agent = transaction.list_element_paths().any(|path| path == agent);
            if kind == MessageKind::BankTransfer && !has_agent { party } else { agent }
        };
        let (payer, payee) = ("OrgnlTxRef/DbtrAgt", "OrgnlTxRef/CdtrAgt");
        let (mut senders, mut receivers) = match kind {
            MessageKind::Return => {
                (vec![payee, "RtrChain/DbtrAgt"], vec![payer, "RtrChain/CdtrAgt"])
            }
            MessageKind::Recall => (vec!["Assgnr", payer], vec!["Assgne", payee]),
            MessageKind::RecallAnswer => (vec!["Assgnr", payee], vec!["Assgne", payer]),
            _ => (vec![select_party("DbtrAgt", "Dbtr")], vec![select_party("CdtrAgt", "Cdtr")]),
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
    pub fn has_unique_elements(&self, kind: MessageKind, records: &[&Record]) -> bool {
        let layout = kind.get_layout();
        let structure_names = [layout.root, layout.header, layout.transaction];
        let agents = || self.agents.iter().flatten();
        let names = Vec::from_iter(agents().chain(&self.values).map(|path| get_name(path)));
        let mut found_names = Vec::new();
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
                if is_checked && !found_paths.contains(&path) {
                    found_paths.push(path);
                    found_names.push(name);
                } else if !(found_names.contains(&name)
                    && path.split('/').any(|own| NESTED_MESSAGE_NAMES.contains(&own)))
                {
                    return false;
                }
            }
        }
        let is_leaf = |path: &&str| records.last().is_some_and(|own| own.find_text(path).is_ok());
        self.values.iter().all(is_leaf)
    }
}
