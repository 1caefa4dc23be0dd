//! The statuses of payments, against scripted servers.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::time::Duration;

use servers::{create_client, start_servers};
use wulan_types::*;

fn create_settlement(height: Height) -> PaymentStatus {
    PaymentStatus::Settled(EntryPosition { height, index: 0 })
}

/// Correct replicas answer only the first 60 subjects of each query.
#[tokio::test]
async fn the_home_replica_alone_changes_neither_a_lifetime_nor_a_status() {
    let keys = start_servers(move |keyring, kind| match kind {
        QueryKind::PaymentStatuses { subjects } => {
            let statuses = subjects.iter().take(60).map(|subject| match subject {
                StatusSubject::Reference(reference) if keyring.own_id != 0 => {
                    create_settlement(reference.as_str().parse().unwrap())
                }
                _ => PaymentStatus::Unused,
            });
            QueryAnswer::PaymentStatuses { height: 1, statuses: statuses.collect() }
        }
        QueryKind::ReferenceRules => QueryAnswer::ReferenceRules(ReferenceRules {
            time_zone: TimeZone::default(),
            standard_lifetime_us: if keyring.own_id == 0 { Micros::MAX } else { DAY },
            instant_lifetime_us: SECOND,
            unrecorded_until: None,
        }),
        _ => QueryAnswer::KeyChanges(Vec::new()),
    })
    .await;
    let subjects =
        (0..750).map(|height| StatusSubject::Reference(height.to_string().parse().unwrap()));
    let client = create_client(&keys, Duration::from_secs(120));
    let expected = Vec::from_iter((0..750).map(create_settlement));
    assert_eq!(client.read_payment_statuses(subjects, 1).await.unwrap(), expected);
    assert_eq!(client.read_reference_rules().await.unwrap().standard_lifetime_us, DAY);
}

#[tokio::test]
async fn a_status_outlasts_the_pruning_of_its_receipt() {
    let position = EntryPosition { height: 3, index: 0 };
    for has_receipt in [true, false] {
        let keys = servers::start_refusing_servers(move |keyring, kind| match kind {
            QueryKind::PaymentStatuses { .. } => Ok(QueryAnswer::PaymentStatuses {
                height: 9 + Height::from(keyring.own_id),
                statuses: vec![PaymentStatus::Settled(position)],
            }),
            QueryKind::PaymentReceipt { .. } if has_receipt && keyring.own_id == 0 => {
                let row = servers::create_provable_row(&keyring.committee, position.height);
                Ok(QueryAnswer::Receipt(servers::certify_row(keyring, row).into()))
            }
            _ => Err(Refusal::TooOld),
        })
        .await;
        let client = create_client(&keys, Duration::from_secs(20));
        let lookup = client.look_up_reference("RENT".parse().unwrap()).await.unwrap();
        assert_eq!(lookup.status, PaymentStatus::Settled(position));
        assert_eq!(
            lookup.receipt.map(|receipt| receipt.get_position()),
            has_receipt.then_some(position)
        );
    }
}
