//! The home replica of a real cluster alters each field of each answer, replays old answers and
//! refuses. Every call of the client, which all interfaces share, must still give the true result.
//! `WULAN_LIAR_SEED` selects other values for the fields.

mod proxy;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use wulan_client::{Client, ClientOptions, Cluster, Lookup, Settlement};
use wulan_node::{Home, get_unix_time, read_genesis_file};
use wulan_payment_file::{ClusterLedger, ListOptions, Plan, RowResult, read_csv};
use wulan_types::*;

use self::proxy::{Fault, alter_field, list_fields, sign_again, start_proxy};
use crate::harness::{Testnet, create_client_options, run_wulan, submit_proposal, wait_until};
use crate::history::edit_config;

/// The variants of [`QueryAnswer`].
const ANSWER_KINDS: &[u8] = &[0, 1, 2, 6, 7, 8, 9, 10, 11, 12, 13, 14, 17, 18, 19, 20, 21, 40];
const TIMEOUT: Duration = Duration::from_secs(60);
const ACCOUNT: PageScope = PageScope::Account(AccountId { bank: BankId(0), number: 1 });

#[derive(Debug, Clone, Copy)]
enum Call {
    Pay,
    PayFile,
    ReadStatuses,
    ReadReferenceRules,
    SettleExpiredRepeat,
    LookUp(RequestId),
    LookUpReference(&'static str),
    ReadRows,
    ConfirmHeader(&'static BlockHeader),
    ExportStatement,
    ReadClosedDay,
    ReadNetPositions(Option<Height>),
    ListTerminals,
    ReadCurrency,
    RefreshKeys,
}

/// Creates a client that has learnt nothing, of the liar either.
fn create_ledger(path: &Path, bank: ReplicaId) -> ClusterLedger {
    let genesis = read_genesis_file(&path.join("genesis.json")).unwrap();
    let key = std::fs::read_to_string(path.join(format!("bank-{bank}/admin.key"))).unwrap();
    let signer = Ed25519.create_signer(&hex::FromHex::from_hex(key.trim()).unwrap());
    let options = ClientOptions { timeout: Some(TIMEOUT), ..create_client_options(path, bank) };
    let cluster = Cluster::new(genesis.into()).unwrap();
    ClusterLedger { client: Client::new(cluster.clone(), signer, bank, options), cluster }
}

fn create_transfer(from: &str, reference: &str) -> Operation {
    let [from, to] = [from, "1-1"].map(|account| account.parse().unwrap());
    Operation::create_transfer(from, to, 1, reference.parse().ok(), b"rent")
}

/// Omits the signatures, which differ between replicas.
fn describe_receipt(receipt: &Receipt) -> String {
    format!("{} {:?} {:?}", receipt.get_position(), receipt.proof.entry, receipt.remittance)
}

async fn run_call(path: &Path, call: Call, payment_count: &Cell<u64>) -> anyhow::Result<String> {
    let ledger = create_ledger(path, 0);
    let client = &ledger.client;
    let settle_request = async |request| match client.settle_request(request).await {
        Settlement::Saved(receipt) => Ok(receipt),
        settlement => anyhow::bail!("{settlement:?}"),
    };
    Ok(match call {
        Call::Pay => {
            let number = payment_count.replace(payment_count.get() + 1);
            let request =
                client.sign_request(create_transfer("0-2", &format!("P{number}")), b"rent")?;
            let receipt = settle_request(request.clone()).await?;
            format!("{:?} {}", receipt.proof.entry.outcome, receipt.proof.entry.id == request.id)
        }
        // Without results, only the replicas show which rows are settled, conflicting and new.
        Call::PayFile => {
            let number = payment_count.replace(payment_count.get() + 1);
            let rows = format!("0-1,1-1,1,A,rent\n0-2,1-1,1,B,rent\n0-2,1-1,1,P{number},rent\n");
            let (date, header) = (
                wulan_types::TimeZone::default().get_date(get_unix_time()),
                "from,to,amount,reference,remittance",
            );
            let text = format!("list,rent-{number}\ndate,{date}\n{header}\n{rows}");
            let options = ListOptions { bank_count: 4, ..ListOptions::default() };
            let list = read_csv(std::io::Cursor::new(text), &Default::default(), &options)?;
            let plan = Plan::read_statuses(&ledger, list).await?;
            let report = plan.pay_rows(&ledger, std::future::pending(), &|_| {}).await?;
            let describe_result = |row: &RowResult| {
                format!("{} {:?} {}", row.status, row.code, row.is_from_earlier_run)
            };
            report.results.iter().map(describe_result).collect()
        }
        Call::ReadStatuses => {
            let operations = [("0-1", "A"), ("0-2", "B"), ("0-1", "D")]
                .map(|(from, reference)| create_transfer(from, reference));
            let subjects = operations.iter().filter_map(StatusSubject::from_operation);
            format!("{:?}", client.read_payment_statuses(subjects, 0).await?)
        }
        Call::SettleExpiredRepeat => {
            let genesis = read_genesis_file(&path.join("genesis.json"))?;
            let (signer, created_at) =
                (Ed25519.create_signer(&[1; 32]), get_unix_time() - 3_600 * SECOND);
            let (cluster_id, transfer) =
                (genesis.compute_cluster_id(), create_transfer("0-1", "A"));
            let request = Request::sign(&*signer, &cluster_id, created_at, transfer, b"rent")?;
            describe_receipt(&*settle_request(request).await?)
        }
        Call::LookUp(id) => match client.look_up(id).await? {
            Lookup::Executed(receipt) => describe_receipt(&receipt),
            lookup => format!("{:?}", std::mem::discriminant(&lookup)),
        },
        Call::LookUpReference(reference) => {
            let lookup = client.look_up_reference(reference.parse()?).await?;
            format!("{:?} {:?}", lookup.status, lookup.receipt.as_deref().map(describe_receipt))
        }
        Call::ReadRows => {
            let start = client.read_page(ACCOUNT, EntryPosition::OLDEST_RETAINED, 1).await?.next;
            let page = client.read_page(ACCOUNT, start, MAX_PAGE_ROWS).await?;
            anyhow::ensure!(
                page.is_complete && page.next.height < u32::MAX.into(),
                "{}",
                page.next
            );
            client.prove_rows(&page.rows).await?.iter().map(describe_receipt).collect()
        }
        Call::ConfirmHeader(header) => {
            let forged = BlockHeader { entries_root: Digest::default(), ..header.clone() };
            let results =
                [client.confirm_header(header).await?, client.confirm_header(&forged).await?];
            anyhow::ensure!(results == [true, false], "{results:?}");
            String::new()
        }
        Call::ExportStatement => {
            let statement =
                client.export_statement(PageScope::Bank(BankId(0)), Period::Day(1), true).await?;
            statement.verify_proof(client.refresh_key_history().await?.get_committee())?;
            let currency = statement.currency.map(|currency| currency.value);
            format!("{:?} {:?} {currency:?}", statement.certificate.summary, statement.rows)
        }
        Call::ReadClosedDay => format!("{:?}", client.read_closed_day(1).await?.positions),
        // The latest height may rise between calls, so the result omits it.
        Call::ReadNetPositions(expected_height) => {
            match client.read_net_positions(expected_height).await? {
                QueryAnswer::NetPositions { height, positions } => {
                    anyhow::ensure!(height < u32::MAX.into(), "{height}");
                    format!("{:?} {positions:?}", expected_height.map(|_| height))
                }
                answer => anyhow::bail!("{answer:?}"),
            }
        }
        Call::ListTerminals => format!("{:?}", client.list_table(LedgerTable::Terminals).await?),
        Call::ReadReferenceRules => format!("{:?}", client.read_reference_rules().await?),
        Call::ReadCurrency => format!("{:?}", client.read_currency().await?),
        Call::RefreshKeys => client.refresh_key_history().await?.get_change_count().to_string(),
    })
}

/// Returns the rare answer that may replace `answer`: the progress of a long statement, or a
/// receipt with a proof that another request's remittance is invalid.
fn create_rare_answer(home: &Home, answer: &QueryAnswer) -> Option<QueryAnswer> {
    let keyring = home.create_keyring();
    match answer {
        QueryAnswer::StatementSummary(signed) => {
            let (summary, next) = (signed.value.clone(), signed.value.get_start());
            let progress =
                StatementProgress { summary, next, anchor_height: 1, remaining_balance: 1 };
            Some(QueryAnswer::StatementProgress(keyring.sign_value(progress).into()))
        }
        QueryAnswer::Receipts(blocks) => {
            let receipt = blocks[0].clone().into_receipts().next()?;
            let signer = Ed25519.create_signer(&[1; 32]);
            let read = Operation::Balance { account: AccountId { bank: BankId(0), number: 1 } };
            let request =
                Request::sign_for_committee(&*signer, &keyring.committee, 1, 1, read, &[7; 900]);
            let forms = testing::sign_inconsistent_batch(
                &keyring,
                Tip::default(),
                0,
                &*signer,
                &request.unwrap(),
            );
            let records = Vec::from_iter(forms.iter().flat_map(|form| form.select_shards(&[0])));
            let proof = decode_records(&records, |_| true).remove(0).unwrap_err();
            let receipt = Receipt { remittance: None, ..receipt };
            Some(QueryAnswer::InvalidRemittance(InvalidRemittance { receipt, proof }.into()))
        }
        _ => None,
    }
}

/// Changes the true result of every call. Returns the id of a settled transfer.
fn create_history(path: &Path, genesis: &Genesis) -> RequestId {
    let transfer = "transfer --from 0-1 --to 1-1 --amount 1 --remittance rent --reference";
    let results =
        ["A", "B", "C"].map(|reference| run_wulan(path, &format!("{transfer} {reference}"), 0));
    submit_proposal(path, "currency EUR:2", 0..3, 0);
    submit_proposal(path, "close-day --day 1", 0..3, 0);
    let terminal = genesis.members[0].terminals[0];
    let Member { peer_address, client_address, .. } = &genesis.members[3];
    let peer_address = peer_address.replace("127.0.0.1", "localhost");
    let addresses = format!("--peer-address {peer_address} --client-address {client_address}");
    run_wulan(path, &format!("admin set-addresses {addresses} --key bank-3/admin.key"), 0);
    crate::harness::wait_for_replicas(path, 0..4);
    let revocation = run_wulan(path, &format!("admin revoke {terminal} --key bank-0/admin.key"), 0);
    let height = revocation["receipt"]["certificate"]["header"]["height"].as_u64();
    wait_until("every replica has the revocation", || {
        let read_status = |bank| run_wulan(path, &format!("status --home bank-{bank}"), 0);
        (0..4).all(|bank| read_status(bank)["certified_height"].as_u64() >= height)
    });
    results[0]["request_id"].as_str().unwrap().parse().unwrap()
}

#[test]
fn no_altered_or_replayed_answer_of_one_replica_changes_a_result() {
    let seed = std::env::var("WULAN_LIAR_SEED").unwrap_or_default();
    let directory = tempfile::tempdir().unwrap();
    let (path, runtime) = (directory.path(), tokio::runtime::Runtime::new().unwrap());
    Testnet::start_cluster(path).stop_cluster();
    let hidden_address = format!("127.0.0.1:{}", crate::ports::reserve_ports(path) + 30);
    edit_config(path, 0, |config| {
        _ = config.insert("client_listen_address".into(), hidden_address.into())
    });
    let _testnet = Testnet::start_cluster(path);
    let home = Arc::new(Home::open(&path.join("bank-0")).unwrap());
    let (proxy, payment_count) = (runtime.block_on(start_proxy(home.clone())), Cell::new(0));
    let get_result = |call| {
        let limited_call = async {
            tokio::time::timeout(2 * TIMEOUT, run_call(path, call, &payment_count)).await?
        };
        runtime.block_on(limited_call).map_err(|error| error.to_string())
    };
    let take_answers = || {
        // A call may end before the proxy has answered it.
        wait_until("the proxy has no connection", || Arc::strong_count(&proxy) == 2);
        std::mem::take(&mut proxy.lock().unwrap().true_answers)
    };
    let read_balance =
        || run_wulan(path, "balance 0-2 --key bank-0/admin.key", 0)["balance"].as_u64().unwrap();

    use Call::*;
    let early_calls =
        [LookUpReference("A"), ReadStatuses, ReadRows, ListTerminals, ReadCurrency, RefreshKeys];
    let (old_results, mut old_answers) = (early_calls.map(get_result), take_answers());
    let (id, initial_balance) = (create_history(path, &home.genesis), read_balance());
    for (call, old_result) in early_calls.into_iter().zip(old_results) {
        assert_ne!(get_result(call).unwrap(), old_result.unwrap(), "{call:?}");
    }
    let absent_id = RequestId::new(id.terminal, id.created_at - 3_600 * SECOND);
    let closed_day =
        runtime.block_on(async { create_ledger(path, 1).client.read_closed_day(1).await }).unwrap();
    let late_calls = [
        LookUp(id),
        LookUp(absent_id),
        LookUpReference("D"),
        ReadReferenceRules,
        ConfirmHeader(Box::leak(closed_day.receipt.certificate.header.into())),
        ReadClosedDay,
        ReadNetPositions(None),
        ReadNetPositions(Some(1)),
        Pay,
        PayFile,
        SettleExpiredRepeat,
        ExportStatement,
    ];
    let mut tested_kinds = BTreeSet::new();
    for call in early_calls.into_iter().chain(late_calls) {
        take_answers();
        let (expected, mut answers) = (get_result(call).unwrap(), take_answers());
        // A poll may have asked repeatedly.
        answers.dedup();
        for (kind, answer) in &answers {
            let alterations =
                list_fields(&serde_json::json!(answer), "").into_iter().map(|pointer| {
                    let seed = hash_value("liar", &(&seed, old_answers.len() as u64, &pointer)).0
                        [0]
                    .into();
                    Fault::AlterField { pointer, seed }
                });
            let replays = (old_answers.iter())
                .filter(|(old_kind, old)| {
                    old_kind == kind || matches!(old, QueryAnswer::Receipt(_))
                })
                .map(|(_, old)| Fault::Replay(old.clone()));
            // A true receipt of another request is no reply, so each costs the wait for a hedge.
            let replays = replays.take(if kind.is_some() { usize::MAX } else { 1 });
            let refusals = (0..).map_while(|code: u8| decode(&[code]).ok()).map(Fault::Refuse);
            let rare_answer = create_rare_answer(&home, answer);
            tested_kinds.extend(rare_answer.iter().chain([answer]).map(|own| encode(own)[0]));
            let rare_answers = rare_answer.into_iter().flat_map(|rare| {
                let pointers = list_fields(&serde_json::json!(rare), "");
                let alter_rare = |pointer: &String| {
                    let seed = hash_value("liar", &(&seed, pointer)).0[0].into();
                    let mut altered = alter_field(&rare, pointer, seed)?;
                    if pointer.contains("/value/") {
                        sign_again(&home.create_keyring(), &mut altered);
                    }
                    Some(altered)
                };
                Vec::from_iter(pointers.iter().filter_map(alter_rare).chain([rare.clone()]))
            });
            let replays = replays.chain(rare_answers.map(Fault::Replay));
            for fault in alterations.chain(replays).chain(refusals) {
                proxy.lock().unwrap().fault = Some((*kind, fault.clone()));
                assert_eq!(get_result(call).as_ref(), Ok(&expected), "{call:?} with {fault:?}");
            }
            let proxy = &mut *proxy.lock().unwrap();
            assert_ne!(std::mem::take(&mut proxy.false_reply_count), 0, "{call:?}, {answer:?}");
            proxy.fault = None;
        }
        old_answers.extend(answers);
    }
    assert_eq!(tested_kinds, ANSWER_KINDS.iter().copied().collect());
    assert_eq!(initial_balance - read_balance(), payment_count.get());
}
