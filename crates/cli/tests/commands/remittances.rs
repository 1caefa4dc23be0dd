//! Remittances under coded replication, on seven replicas of which any three decode.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{ProcessGroup, Testnet, create_command, run_wulan, wait_until};

const BANK_COUNT: usize = 7;

fn create_remittance(payer: usize, payee: usize, round: usize) -> String {
    format!("from {payer} to {payee} in round {round} {}", "x".repeat(500))
}

/// Each bank pays each bank once.
fn pay_round(path: &Path, round: usize) {
    for payer in 0..BANK_COUNT {
        let create_row =
            |payee| format!("{payer}-1,{payee}-2,1,{}\n", create_remittance(payer, payee, round));
        let rows: String = (0..BANK_COUNT).map(create_row).collect();
        let date = jiff::Timestamp::now().strftime("%F");
        let name = format!("{round}-{payer}.csv");
        fs::write(
            path.join(&name),
            format!(
                "list,round {round} of {payer}\ndate,{date}\nfrom,to,amount,remittance\n{rows}"
            ),
        )
        .unwrap();
        run_wulan(path, &format!("transfer --file {name} --key bank-{payer}/terminal.key"), 0);
    }
}

/// The client verifies each remittance against its receipt.
#[track_caller]
fn assert_credits(path: &Path, payee: usize, replica: usize, round_count: usize) {
    let arguments =
        format!("statement {payee}-2 --all --key bank-{payee}/terminal.key --replica {replica}");
    let output = create_command(path, &arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let pages = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let rows = pages.flat_map(|page| page.unwrap()["rows"].as_array().unwrap().clone());
    let actual: BTreeSet<_> =
        rows.map(|row| row["remittance"].as_str().unwrap().to_owned()).collect();
    let list_round =
        |round| (0..BANK_COUNT).map(move |payer| create_remittance(payer, payee, round));
    assert_eq!(actual, (0..round_count).flat_map(list_round).collect());
}

fn run_audit(path: &Path, bank: usize) -> Value {
    let output = create_command(path, &format!("audit --home bank-{bank}")).output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn every_remittance_is_retrieved_after_all_replicas_were_wiped_in_turn() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_with_options(path, "--replicas 7 --policy fixed:pbft:coded");
    let (mut replicas, mut round_count) = (Vec::new(), 0);
    for banks in Vec::from_iter(0..BANK_COUNT).chunks(2) {
        pay_round(path, round_count);
        round_count += 1;
        for &bank in banks {
            testnet.send_signal(bank, Signal::KILL);
            wait_until("the replica has ended", || !testnet.is_replica_running(bank));
            fs::remove_dir_all(path.join(format!("bank-{bank}/data"))).unwrap();
            run_wulan(path, &format!("init --home bank-{bank}"), 0);
            let mut command = create_command(path, &format!("start --home bank-{bank}"));
            replicas.push(ProcessGroup::spawn_command(command.stderr(Stdio::null())));
        }
        for bank in banks {
            let arguments = format!("status --home bank-{bank} --wait 60");
            wait_until("no member counts as faulty", || {
                run_wulan(path, &arguments, 0)["fault_margin"] == 2
            });
        }
    }
    let mut sharded_count = 0;
    for bank in 0..BANK_COUNT {
        wait_until("the replica has its share ", || run_audit(path, bank)["status"] == "passed");
        sharded_count += run_audit(path, bank)["sharded_request_count"].as_u64().unwrap();
    }
    assert!(sharded_count > 0, "every replica holds every request");
    for replica in 0..BANK_COUNT {
        (0..BANK_COUNT).for_each(|payee| assert_credits(path, payee, replica, round_count));
        // The replica fetched what it lacked, so a caller that cannot fail over is served too.
        let (_, metrics) = testnet.fetch_bank_page(replica, "/metrics");
        assert!(!metrics.contains("too_old"), "{metrics}");
    }
}
