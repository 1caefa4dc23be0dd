//! The statuses of references, against scripted servers.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::time::Duration;

use servers::{create_client, start_servers};
use wulan_client::ReferenceStatuses;
use wulan_types::*;

#[tokio::test]
async fn the_home_replica_alone_changes_neither_the_window_nor_a_status() {
    let get_status = |height| ReferenceStatus::Settled(EntryPosition { height, index: 0 });
    for (false_window_us, hides_settlements) in [(Micros::MAX, false), (0, false), (DAY, true)] {
        let keys = start_servers(move |keyring, kind| {
            let QueryKind::ReferenceStatuses { transfers } = kind else {
                return QueryAnswer::KeyChanges(Vec::new());
            };
            let is_liar = keyring.own_id == 0;
            let statuses = transfers.iter().map(|transfer| match is_liar && hides_settlements {
                true => ReferenceStatus::Unused,
                false => get_status(transfer.amount),
            });
            let window_us = if is_liar { false_window_us } else { DAY };
            QueryAnswer::ReferenceStatuses { height: 1, window_us, statuses: statuses.collect() }
        })
        .await;
        let account = AccountId { bank: 0, number: 0 };
        let transfers = (0..750).map(|amount| {
            ReferencedTransfer::new(account, account, amount, "a".parse().unwrap(), &[])
        });
        let client = create_client(&keys, Duration::from_secs(120));
        let expected = ReferenceStatuses {
            window: Duration::from_micros(DAY),
            statuses: (0..750).map(get_status).collect(),
        };
        assert_eq!(client.read_reference_statuses(transfers).await.unwrap(), expected);
    }
}
