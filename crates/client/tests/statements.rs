//! Statements from scripted TLS servers on loopback, of which the home replica is Byzantine.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::time::Duration;

use servers::start_servers;
use wulan_client::{Client, ClientOptions, Cluster};
use wulan_types::*;

const ACCOUNT: AccountId = AccountId { bank: BankId(0), number: 0 };

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    /// Signs the true summary, but serves no rows.
    OmitRows,
    /// Also signs the summary without the rows.
    OmitRowsAndSign,
    /// Signs the true summary, and then serves empty pages without end.
    StallRows,
    NeverFinish,
    RepeatProgress,
}

/// A debit and a credit that cancel.
fn create_rows() -> Vec<StatementRow> {
    let other = AccountId { bank: BankId(1), number: 0 };
    let rows = (0..).zip([(ACCOUNT, other), (other, ACCOUNT)]).map(|(index, (from, to))| {
        let entry = Entry {
            id: RequestId::new(PublicKey::default(), index.into()),
            request_digest: Digest::default(),
            operation: Operation::Transfer { from, to, amount: 5 },
            outcome: Outcome::Settled,
        };
        StatementRow { position: EntryPosition { height: 1, index }, ledger_time: 0, entry }
    });
    rows.collect()
}

fn create_answer(keyring: &Keyring, fault: Option<Fault>, kind: QueryKind) -> QueryAnswer {
    if kind == QueryKind::Currency {
        return QueryAnswer::Currency(None);
    }
    let QueryKind::StatementSummary { scope, period, progress } = kind else {
        let rows = if fault.is_some() { Vec::new() } else { create_rows() };
        let QueryKind::Statement { start, .. } = kind else {
            return QueryAnswer::KeyChanges(Vec::new());
        };
        let next = match fault {
            Some(Fault::StallRows) => EntryPosition { index: start.index + 1, ..start },
            _ => EntryPosition { height: 2, index: 0 },
        };
        return QueryAnswer::Page(Page { rows, next, is_complete: false });
    };
    let mut summary = StatementSummary::new(scope, period, (0, 1), 100);
    if let Some(Fault::NeverFinish | Fault::RepeatProgress) = fault {
        let mut next = progress.map_or(summary.get_start(), |progress| progress.value.next);
        next.height += Height::from(fault == Some(Fault::NeverFinish));
        let progress =
            StatementProgress { summary, next, anchor_height: Height::MAX, remaining_balance: 0 };
        return QueryAnswer::StatementProgress(keyring.sign_value(progress).into());
    }
    if fault != Some(Fault::OmitRowsAndSign) {
        create_rows()
            .iter()
            .filter_map(Posting::from_row)
            .for_each(|row| summary.append_posting(&row));
    }
    QueryAnswer::StatementSummary(keyring.sign_value(summary).into())
}

#[tokio::test]
async fn a_byzantine_home_replica_cannot_omit_rows_or_block_a_statement() {
    for fault in [
        Fault::OmitRows,
        Fault::StallRows,
        Fault::OmitRowsAndSign,
        Fault::NeverFinish,
        Fault::RepeatProgress,
    ] {
        let keys = start_servers(move |keyring, kind| {
            create_answer(keyring, (keyring.own_id == 0).then_some(fault), kind)
        })
        .await;
        let cluster = Cluster::new(keys.genesis.clone()).unwrap();
        let client = Client::new(
            cluster,
            keys.create_signer("terminal", 0, 0),
            0,
            ClientOptions { timeout: Some(Duration::from_secs(5)), ..ClientOptions::default() },
        );
        let statement = client
            .export_statement(PageScope::Account(ACCOUNT), Period::Day(1), false)
            .await
            .unwrap();
        assert_eq!(statement.rows.len(), 2, "{fault:?}");
        assert_eq!(statement.verify_proof(&keys.committee), Ok(()), "{fault:?}");
    }
}

/// Each page has one row. After the first, all replicas are silent for two query timeouts.
#[tokio::test]
async fn an_export_continues_at_the_same_row_after_an_outage() {
    let (timeout, outage_start) =
        (Duration::from_secs(2), std::sync::Arc::new(std::sync::OnceLock::new()));
    let keys = servers::start_partly_silent_servers(move |keyring, kind| {
        let QueryKind::Statement { start, .. } = kind else {
            return Some(Ok(create_answer(keyring, None, kind)));
        };
        let is_silent = start.index == 1
            && outage_start.get_or_init(std::time::Instant::now).elapsed() < 2 * timeout;
        let rows = vec![create_rows().remove(start.index as usize)];
        let next = EntryPosition { index: start.index + 1, ..start };
        (!is_silent).then_some(Ok(QueryAnswer::Page(Page { rows, next, is_complete: false })))
    })
    .await;
    let certificate = (servers::create_client(&keys, 30 * timeout)
        .certify_statement(PageScope::Account(ACCOUNT), Period::Day(1))
        .await)
        .unwrap();
    let mut indexes = Vec::new();
    let append_rows = |rows: Vec<Posting>| {
        indexes.extend(rows.iter().map(|row| row.position.index));
        Ok::<_, wulan_client::ClientError>(())
    };
    let client = servers::create_client(&keys, timeout);
    client.stream_postings(&certificate, false, append_rows).await.unwrap();
    assert_eq!(indexes, [0, 1]);
}

#[tokio::test]
async fn a_byzantine_home_replica_cannot_change_the_currency() {
    let keys = start_servers(|keyring, kind| {
        let currency = Currency::new("EUR", if keyring.own_id == 0 { 4 } else { 2 }).unwrap();
        match kind {
            QueryKind::Currency => QueryAnswer::Currency(Some(keyring.sign_value(currency))),
            _ => QueryAnswer::KeyChanges(Vec::new()),
        }
    })
    .await;
    let cluster = Cluster::new(keys.genesis.clone()).unwrap();
    let client =
        Client::new(cluster, keys.create_signer("terminal", 0, 0), 0, ClientOptions::default());
    assert_eq!(client.read_currency().await.unwrap(), "EUR:2".parse().ok());
}

#[tokio::test]
async fn a_failure_of_the_output_counts_only_for_true_rows() {
    let keys = start_servers(|keyring, kind| {
        let mut answer = create_answer(keyring, None, kind);
        if let (QueryAnswer::Page(page), 0) = (&mut answer, keyring.own_id) {
            page.rows[0].ledger_time = Micros::MAX;
        }
        answer
    })
    .await;
    let client = servers::create_client(&keys, Duration::from_secs(30));
    let certificate =
        client.certify_statement(PageScope::Account(ACCOUNT), Period::Day(1)).await.unwrap();
    for (unwritable_time, expected) in [(Micros::MAX, Ok(())), (0, Err("unwritable".to_owned()))] {
        let append_rows = |rows: Vec<Posting>| match rows[0].ledger_time {
            time if time == unwritable_time => {
                Err(Box::<dyn std::error::Error>::from("unwritable"))
            }
            _ => Ok(()),
        };
        let result = client.stream_postings(&certificate, false, append_rows).await;
        assert_eq!(result.map_err(|error| error.to_string()), expected);
    }
}

/// Only replicas 0 and 1 have the period. An undecodable reply closes the connection, like a restart.
#[tokio::test]
async fn a_summary_waits_for_a_needed_signer_that_restarts() {
    let query_count = std::sync::Arc::new(std::sync::atomic::AtomicU32::new(0));
    let keys = servers::start_message_servers(move |keyring, message| {
        let digest = message.compute_digest(&keyring.committee.cluster_id);
        let ClientMessage::Query(SignedQuery { query, .. }) = message else { return None };
        let encode_refusal = |reason| Some(encode(&ServerMessage::Refusal { digest, reason }));
        match (&query.kind, keyring.own_id) {
            (QueryKind::StatementSummary { .. }, 1) => {
                match query_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed) {
                    0..3 => return Some(vec![u8::MAX]),
                    3..5 => return encode_refusal(Refusal::NotReady),
                    _ => {}
                }
            }
            (QueryKind::StatementSummary { .. }, 2..) => return encode_refusal(Refusal::TooOld),
            _ => {}
        }
        let answer = create_answer(keyring, None, query.kind);
        Some(encode(&ServerMessage::Answer { digest, answer }))
    })
    .await;
    let client = servers::create_client(&keys, Duration::from_secs(120));
    let certificate = client.certify_statement(PageScope::Account(ACCOUNT), Period::Day(1)).await;
    assert!(certificate.unwrap().signatures.iter().map(|&(signer, _)| signer).eq([0, 1]));
}
