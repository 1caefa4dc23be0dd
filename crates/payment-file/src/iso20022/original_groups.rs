//! The records in which a pacs.002, a pacs.004 or a pacs.028 names the messages of its originals.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result};

use super::kind::MessageKind;
use super::origin::{MessageIds, normalize_message_id};
use super::record::Record;

#[derive(Default)]
pub(super) struct OriginalGroups {
    records: Vec<Record>,
    /// By `OrgnlMsgId`, with and without `OrgnlCreDtTm`. It is `None` if two different groups have the key.
    indexes: HashMap<(String, Option<String>), Option<usize>>,
    message_ids: MessageIds,
    /// Those of the groups without `GrpSts` `RJCT`.
    unrejected_ids: MessageIds,
    /// Each occurs once.
    kinds: Vec<MessageKind>,
    rejected_count: usize,
}

fn find_text(record: &Record, path: &str) -> Option<String> {
    record.list_texts(path).next().map(|text| text.trim_ascii().into())
}

/// Returns `None` unless `definition` is that of a payment, a return, a recall or its answer.
fn parse_kind(definition: &str) -> Option<MessageKind> {
    match &*definition.get(.."pacs.000".len())?.to_ascii_lowercase() {
        "pacs.004" => Some(MessageKind::Return),
        "pacs.008" => Some(MessageKind::CustomerTransfer),
        "pacs.009" => Some(MessageKind::BankTransfer),
        "camt.056" => Some(MessageKind::Recall),
        "camt.029" => Some(MessageKind::RecallAnswer),
        _ => None,
    }
}

fn has_rejection(group: &Record) -> bool {
    group.list_texts("GrpSts").any(|text| text.trim_ascii() == "RJCT")
}

impl OriginalGroups {
    pub fn add_group(&mut self, record: &Record) {
        let (id, time) = (
            find_text(record, "OrgnlMsgId").unwrap_or_default(),
            find_text(record, "OrgnlCreDtTm"),
        );
        Arc::make_mut(&mut self.message_ids).insert(normalize_message_id(&id));
        if !has_rejection(record) {
            Arc::make_mut(&mut self.unrejected_ids).insert(normalize_message_id(&id));
        }
        let kind = find_text(record, "OrgnlMsgNmId").and_then(|own| parse_kind(&own));
        self.kinds.extend(kind.filter(|own| !self.kinds.contains(own)));
        self.rejected_count += usize::from(has_rejection(record));
        let new_index = self.records.len();
        self.records.push(record.clone());
        for key in [(id.clone(), None), (id, time)] {
            let index = self.indexes.entry(key).or_insert(Some(new_index));
            index.take_if(|index| self.records[*index].get_xml() != record.get_xml());
        }
    }

    /// Returns the group of `transaction`. It fails if that could be either of two.
    pub fn find_group(&self, transaction: &Record) -> Result<Option<&Record>> {
        let Some(id) = find_text(transaction, "OrgnlGrpInf/OrgnlMsgId") else {
            return Ok(self.records.first().filter(|_| self.records.len() == 1));
        };
        let keys = [(id.clone(), find_text(transaction, "OrgnlGrpInf/OrgnlCreDtTm")), (id, None)];
        let Some(index) = keys.iter().find_map(|key| self.indexes.get(key)) else {
            return Ok(None);
        };
        Ok(Some(&self.records[index.context("two groups have its OrgnlMsgId; state TxSts")?]))
    }

    /// Returns the `OrgnlMsgId` of `transaction`, or else those of all groups.
    pub fn get_message_ids(&self, transaction: &Record) -> MessageIds {
        match find_text(transaction, "OrgnlGrpInf/OrgnlMsgId") {
            Some(id) => Arc::new([normalize_message_id(&id)].into()),
            None => self.message_ids.clone(),
        }
    }

    /// Like [`Self::get_message_ids`], for an acceptance, which belongs to no rejected group.
    pub fn get_accepted_ids(&self, transaction: &Record) -> MessageIds {
        match find_text(transaction, "OrgnlGrpInf/OrgnlMsgId") {
            Some(_) => self.get_message_ids(transaction),
            None => self.unrejected_ids.clone(),
        }
    }

    /// Lists the kind in the `OrgnlMsgNmId` of `transaction` or of its group, or else those of all groups.
    pub fn list_kinds(&self, transaction: &Record) -> Vec<MessageKind> {
        let group = self.find_group(transaction).ok().flatten();
        let definition = find_text(transaction, "OrgnlGrpInf/OrgnlMsgNmId")
            .or_else(|| find_text(group?, "OrgnlMsgNmId"));
        definition.map_or_else(|| self.kinds.clone(), |own| Vec::from_iter(parse_kind(&own)))
    }

    /// Returns whether `GrpSts` is `RJCT` in every group that `transaction` can belong to.
    pub fn is_rejected(&self, transaction: &Record) -> bool {
        match self.find_group(transaction) {
            Ok(Some(group)) => has_rejection(group),
            Ok(None) if transaction.has_path_prefix("OrgnlGrpInf/OrgnlMsgId") => false,
            _ => self.rejected_count == self.records.len().max(1),
        }
    }
}
