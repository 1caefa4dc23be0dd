//! The records in which a pacs.002, a pacs.004 or a pacs.028 names the messages of its originals.

use std::collections::HashMap;

use anyhow::{Context, Result};

use super::record::Record;

#[derive(Default)]
pub(super) struct OriginalGroups {
    records: Vec<Record>,
    /// By `OrgnlMsgId`, with and without `OrgnlCreDtTm`. It is `None` if two different groups have the key.
    indexes: HashMap<(String, Option<String>), Option<usize>>,
}

fn find_text(record: &Record, path: &str) -> Option<String> {
    record.list_texts(path).next().map(|text| text.trim_ascii().into())
}

impl OriginalGroups {
    pub fn add_group(&mut self, record: &Record) {
        let (id, time) = (
            find_text(record, "OrgnlMsgId").unwrap_or_default(),
            find_text(record, "OrgnlCreDtTm"),
        );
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

    /// Returns the `OrgnlMsgId` of `transaction` or of the only group, or an empty text.
    pub fn get_message_id<'a>(&'a self, transaction: &'a Record) -> &'a str {
        let inherited = self.records.first().filter(|_| self.records.len() == 1);
        let texts = inherited.into_iter().flat_map(|own| own.list_texts("OrgnlMsgId"));
        transaction
            .list_texts("OrgnlGrpInf/OrgnlMsgId")
            .chain(texts)
            .next()
            .unwrap_or_default()
            .trim_ascii()
    }
}
