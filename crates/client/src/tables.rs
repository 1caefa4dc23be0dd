//! The ledger's tables, which have no proof.

use wulan_types::{LedgerTable, QueryAnswer, QueryKind, TablePage, TableRow, Threshold};

use crate::agreement::ReplicaPoll;
use crate::{Client, ClientError};

/// Returns the value of `row` that every block may change.
fn get_amount(row: &TableRow) -> i128 {
    match *row {
        TableRow::Terminal { .. } => 0,
        TableRow::Account { balance, .. } => balance.into(),
        TableRow::Cap { net_position, .. } => net_position,
    }
}

fn remove_amounts(page: &TablePage) -> TablePage {
    let mut page = page.clone();
    page.rows.iter_mut().for_each(|row| match row {
        TableRow::Terminal { .. } => {}
        TableRow::Account { balance, .. } => *balance = 0,
        TableRow::Cap { net_position, .. } => *net_position = 0,
    });
    page
}

/// Returns a version of the row whose amount is neither above nor below those of all correct replicas.
fn select_row(mut versions: Vec<TableRow>, threshold: usize) -> Option<TableRow> {
    versions.sort_by_key(get_amount);
    let equal_versions = versions.windows(threshold).find(|own| own.first() == own.last());
    let median = versions.get(versions.len() / 2).filter(|_| versions.len() >= 2 * threshold - 1);
    equal_versions.map(|own| &own[0]).or(median).copied()
}

/// Under load, no `threshold` replicas answer at the same height, so each row is selected by itself.
fn combine_pages(pages: &[&TablePage], threshold: usize) -> Option<TablePage> {
    let keys = Vec::from_iter(pages.iter().map(|page| remove_amounts(page)));
    keys.iter().find_map(|key| {
        let matching = pages.iter().zip(&keys).filter(|(_, other)| *other == key);
        let matching = Vec::from_iter(matching.map(|(page, _)| page));
        if matching.len() < threshold {
            return None;
        }
        let list_versions = |index| Vec::from_iter(matching.iter().map(|page| page.rows[index]));
        let rows = (0..key.rows.len()).map(|index| select_row(list_versions(index), threshold));
        Some(TablePage { rows: rows.collect::<Option<_>>()?, next: key.next })
    })
}

impl Client {
    /// Lists `table`. It needs an admin key. f + 1 replicas agree on each row. A balance or net position
    /// that changes meanwhile lies between those of two correct replicas. Rows may come from different heights.
    pub async fn list_table(&self, table: LedgerTable) -> Result<Vec<TableRow>, ClientError> {
        let (mut rows, mut next) = (Vec::new(), Some(0));
        while let Some(start) = next {
            let page = self.read_table_page(QueryKind::Table { table, start }).await?;
            rows.extend(page.rows);
            next = page.next;
        }
        Ok(rows)
    }

    async fn read_table_page(&self, query: QueryKind) -> Result<TablePage, ClientError> {
        let mut poll = ReplicaPoll::new(self, query);
        let threshold = poll.get_threshold(Threshold::ExecutionResult);
        loop {
            poll.receive_result().await?;
            let pages = poll.list_answers().into_iter().filter_map(|answer| match answer {
                QueryAnswer::Table(page) => Some(page),
                _ => None,
            });
            if let Some(page) = combine_pages(&Vec::from_iter(pages), threshold) {
                return Ok(page);
            }
        }
    }
}
