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
        let account = AccountId { bank: BankId(0), number: 0 };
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

/// After a window is lengthened, each block of a replica changes the window that it states.
#[tokio::test]
async fn a_pruned_holder_is_confirmed_by_replicas_that_state_different_windows() {
    let position = EntryPosition { height: 3, index: 0 };
    let keys = servers::start_refusing_servers(move |keyring, kind| match kind {
        QueryKind::ReferenceStatuses { .. } => Ok(QueryAnswer::ReferenceStatuses {
            height: 9,
            window_us: DAY + Micros::from(keyring.own_id),
            statuses: vec![ReferenceStatus::Settled(position)],
        }),
        QueryKind::Reference { reference, .. } if keyring.own_id == 0 => {
            let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
            let entry = Entry {
                id: RequestId::new(PublicKey::default(), 1),
                request_digest: Digest::default(),
                operation: Operation::create_transfer(from, to, 1, Some(reference), b""),
                outcome: Outcome::Settled,
            };
            let row = StatementRow { position, ledger_time: DAY, entry };
            Ok(QueryAnswer::Receipt(servers::certify_row(keyring, row).into()))
        }
        _ => Err(Refusal::TooOld),
    })
    .await;
    let client = create_client(&keys, Duration::from_secs(20));
    let receipt = client.look_up_reference(BankId(0), "RENT".parse().unwrap()).await.unwrap();
    assert_eq!(receipt.unwrap().get_position(), position);
}
