//! False balances in the pages of a table, from scripted servers.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::time::Duration;

use wulan_types::*;

/// Each replica states its element of `balances`, or is silent. Returns the listed balance.
async fn list_balance(balances: [Option<u64>; 4]) -> u64 {
    let keys = servers::start_partly_silent_servers(move |keyring, _| {
        let account = AccountId { bank: BankId(0), number: 0 };
        let balance = balances[usize::from(keyring.own_id)]?;
        let rows = vec![TableRow::Account { account, balance, is_frozen: false }];
        Some(Ok(QueryAnswer::Table(TablePage { rows, next: None })))
    })
    .await;
    let client = servers::create_client(&keys, Duration::from_secs(120));
    let rows = client.list_table(LedgerTable::Accounts).await.unwrap();
    let [TableRow::Account { balance, .. }] = rows[..] else { panic!("{rows:?}") };
    balance
}

#[tokio::test]
async fn one_replica_cannot_change_a_listed_balance() {
    for liar in 0..4 {
        for false_balance in [Some(0), Some(900), None] {
            for (true_balances, expected) in [([50; 4], 50..=50), ([50, 51, 52, 53], 50..=53)] {
                let mut balances = true_balances.map(Some);
                balances[liar] = false_balance;
                let balance = list_balance(balances).await;
                assert!(expected.contains(&balance), "{balance} from {balances:?}");
            }
        }
    }
}
