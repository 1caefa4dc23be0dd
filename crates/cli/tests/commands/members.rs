//! The runbooks of `docs/keys.md`, with the mistakes that an operator can make in them.

use std::fs;
use std::process::Stdio;

use crate::harness::*;

const TRANSFER: &str = "transfer --from 0-1 --to 3-1 --amount 5";

#[test]
fn a_stolen_admin_key_is_replaced_while_its_bank_is_suspended() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    let run_as_thief = |arguments: &str, code| {
        run_wulan(path, &format!("{arguments} --key bank-3/admin.key"), code)
    };
    run_wulan(path, "keygen --terminal thief.key", 0);
    let request = run_wulan(path, "admin request-enrolment --bank 3 --key thief.key", 0);
    run_as_thief(&format!("admin enrol {}", request["enrolment"].as_str().unwrap()), 0);

    let debit = "transfer --from 3-1 --to 0-1 --amount 5";
    submit_proposal(path, "suspend --bank 3", 0..3, 0);
    assert_eq!(run_as_thief(debit, 3)["code"], "bank_suspended");
    assert_eq!(run_wulan(path, TRANSFER, 3)["code"], "bank_suspended");

    run_wulan(
        path,
        "admin propose replace-keys --bank 3 --output wrong.json --new-admin-key new.key",
        2,
    );
    let propose = "admin propose replace-keys --bank 3 --output wrong.json --keep-genesis-terminals --new-admin-key";
    expect_error(path, &format!("{propose} bank-3/admin.key"), "already in use");
    let in_future = propose.replace("genesis-terminals", "terminals-before 2999-01-01");
    expect_error(path, &format!("{in_future} new.key"), "future");
    run_wulan(path, &format!("{propose} superseded.key"), 0);
    submit_proposal(
        path,
        "replace-keys --bank 3 --new-admin-key new.key --keep-genesis-terminals",
        0..3,
        0,
    );
    expect_error(path, "admin approve wrong.json --key bank-0/admin.key", "is known to have");
    submit_proposal(path, "reinstate --bank 3", 0..3, 0);

    testnet.wait_for_equal_state(path);
    for (key, code) in
        [("bank-3/admin.key", 4), ("thief.key", 4), ("bank-3/terminal.key", 0), ("new.key", 0)]
    {
        run_wulan(path, &format!("{debit} --key {key}"), code);
    }
    fs::remove_file(path.join("genesis.changes.json")).unwrap();
    run_wulan(path, "admin freeze 3-2 --key new.key", 0);
    expect_error(path, "admin unfreeze 3-2 --key bank-3/admin.key", "not the admin key");
}

#[test]
fn a_repeated_submission_succeeds_after_an_approver_has_replaced_its_key() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    let action = "replace-keys --bank 3 --new-admin-key new.key --keep-all-terminals";
    let [replacement, suspension] =
        [("a", action), ("b", "suspend --bank 0")].map(|(name, action)| {
            run_wulan(path, &format!("admin propose {action} --output {name}"), 0);
            for bank in 1..4 {
                let options = format!("--key bank-{bank}/admin.key --output {name}{bank}");
                run_wulan(path, &format!("admin approve {name} {options}"), 0);
            }
            format!("admin submit {name} {name}1 {name}2 {name}3 --key bank-0/admin.key")
        });
    assert!(run_wulan(path, &replacement, 0)["is_repeat"].is_null());
    assert_eq!(run_wulan(path, &replacement, 0)["is_repeat"], true);
    assert_eq!(run_wulan(path, &suspension, 3)["code"], "insufficient_approvals");
}

#[test]
fn clients_and_the_audit_follow_replaced_replica_keys() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    run_wulan(path, &format!("{TRANSFER} --receipt old.json"), 0);
    // After three replacements every certificate has a new key.
    let _replicas = [3, 2, 1].map(|bank| {
        let home = path.join(format!("bank-{bank}"));
        let start = format!("start --home bank-{bank}");
        submit_proposal(
            path,
            &format!("replace-keys --bank {bank} --new-replica-key new.key"),
            0..3,
            0,
        );
        testnet.kill_replica(bank);
        run_wulan(path, &format!("init --home bank-{bank}"), 0);
        let retired_replica =
            ProcessGroup::spawn_command(create_command(path, &start).stderr(Stdio::null()));
        wait_until("the replica reports retired_key", || {
            let output = create_command(path, &format!("status --home bank-{bank}")).output();
            String::from_utf8_lossy(&output.unwrap().stdout).contains(r#""problem":"retired_key""#)
        });
        drop(retired_replica);
        fs::rename(path.join("new.key"), home.join("replica.key")).unwrap();
        if bank == 1 {
            fs::remove_dir_all(home.join("data")).unwrap();
            run_wulan(path, "init --home bank-1", 0);
            fs::remove_file(home.join("genesis.changes.json")).unwrap();
        }
        let replica =
            ProcessGroup::spawn_command(create_command(path, &start).stderr(Stdio::null()));
        run_wulan(path, &format!("status --home bank-{bank} --wait 60"), 0);
        replica
    });
    testnet.wait_for_equal_state(path);
    testnet.stop_cluster();
    run_wulan(path, &format!("{TRANSFER} --receipt new.json"), 0);
    for receipt in ["old.json", "new.json"] {
        run_wulan(path, &format!("verify-receipt {receipt}"), 0);
    }
    fs::remove_file(path.join("genesis.changes.json")).unwrap();
    run_wulan(path, "verify-receipt old.json", 0);
    let result = run_wulan(path, "verify-receipt new.json", 6);
    assert!(result["message"].as_str().unwrap().contains("wulan members"), "{result}");

    for file in ["bank-0/genesis.changes.json", "bank-0/data/key-changes.json"] {
        assert_eq!(run_wulan(path, "audit", 0)["key_change_count"], 3);
        fs::remove_file(path.join(file)).unwrap();
    }
    assert_eq!(run_wulan(path, "audit", 0)["key_change_count"], 3);
}

#[test]
fn a_replacement_is_confirmed_by_other_members_and_a_second_one_waits_for_its_replica() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    let [submit_first, submit_second] = [3, 2].map(|bank| {
        let keys = format!("--bank {bank} --new-replica-key new-{bank}.key");
        run_wulan(path, &format!("admin propose replace-keys {keys} --output {bank}.json"), 0);
        let approvals = [0, 1, 2].map(|approver| {
            let (key, output) =
                (format!("bank-{approver}/admin.key"), format!("{bank}-{approver}.json"));
            run_wulan(path, &format!("admin approve {bank}.json --key {key} --output {output}"), 0);
            output
        });
        format!("admin submit --key bank-0/admin.key {bank}.json {}", approvals.join(" "))
    });
    assert_eq!(run_wulan(path, "admin confirm 3.json --timeout 0.5", 5)["is_confirmed"], false);

    // Terminals cannot reach banks 1 and 2, so only bank 0 confirms.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let members = run_wulan(path, "members", 0)["members"].take();
    let set_client_addresses = |replacement: Option<&str>| {
        for bank in [1, 2] {
            let [peer, client] = ["peer_address", "client_address"]
                .map(|name| members[bank]["identity"]["addresses"][name].as_str().unwrap());
            let addresses =
                format!("--peer-address {peer} --client-address {}", replacement.unwrap_or(client));
            run_wulan(
                path,
                &format!("admin set-addresses --replica 0 --key bank-{bank}/admin.key {addresses}"),
                0,
            );
        }
    };
    set_client_addresses(Some(&listener.local_addr().unwrap().to_string()));
    run_wulan(path, &format!("{submit_first} --timeout 3"), 5);
    set_client_addresses(None);
    assert_eq!(run_wulan(path, "admin confirm 3.json", 0)["is_confirmed"], true);
    assert_eq!(run_wulan(path, &submit_second, 3)["code"], "too_many_key_changes");
    run_wulan(path, TRANSFER, 0);

    // With bank 0 down, the restarted replicas cannot finish their start without the new keys.
    wait_for_replicas(path, 0..3);
    (0..3).for_each(|bank| testnet.kill_replica(bank));
    let start_replica = |bank| {
        let mut command = create_command(path, &format!("start --home bank-{bank}"));
        ProcessGroup::spawn_command(command.stderr(Stdio::null()))
    };
    let _restarted_replicas = [1, 2].map(start_replica);
    run_wulan(path, "admin confirm 3.json --timeout 60", 0);

    testnet.kill_replica(3);
    fs::rename(path.join("new-3.key"), path.join("bank-3/replica.key")).unwrap();
    let _replica = start_replica(3);
    run_wulan(path, "status --home bank-3 --wait 60", 0);
    run_wulan(path, &submit_second, 0);
}

#[test]
fn a_proposal_is_approved_only_after_its_creation_time() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    let mut file = run_wulan(path, "admin propose reinstate --bank 3 --output proposal.json", 0);
    let created_at = file["proposal"]["created_at"].as_u64().unwrap();
    let approve = "admin approve edited.json --key bank-0/admin.key --output approval.json";
    for edited_time in [Some(created_at + 3_600_000_000), None] {
        file["proposal"]["created_at"] = edited_time.into();
        fs::write(path.join("edited.json"), file.to_string()).unwrap();
        expect_error(path, approve, "created_at");
        assert!(!path.join("approval.json").exists());
    }
    run_wulan(path, &approve.replace("edited", "proposal"), 0);
}

#[test]
fn a_proposal_file_of_an_earlier_release_gets_the_same_approval() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    run_wulan(path, "admin propose issue --account 0-1 --amount 5 --output new.json", 0);
    let mut file: serde_json::Map<_, _> =
        serde_json::from_slice(&fs::read(path.join("new.json")).unwrap()).unwrap();
    file.insert("has_created_at".into(), true.into());
    fs::write(path.join("old.json"), serde_json::to_vec(&file).unwrap()).unwrap();
    let [new_approval, old_approval] = ["new", "old"].map(|name| {
        run_wulan(
            path,
            &format!("admin approve {name}.json --key bank-0/admin.key --output {name}-0.json"),
            0,
        )
    });
    assert_eq!(new_approval, old_approval);
}
