//! What the files beside an input say, and who may read them.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::time::Duration;

use tokio::time::{advance, sleep, timeout};

use crate::harness::{Harness, ONE_DAY, add_titles};
use crate::messages::{format_message, format_transaction};

const TABLE: &str = "from,to,amount\n0-1,1-1,10\n0-1,1-999999,20\n";

#[tokio::test(start_paused = true)]
async fn a_failed_run_leaves_only_the_results_of_its_own_file() {
    let date = "<IntrBkSttlmDt>2027-01-10</IntrBkSttlmDt>";
    let message = format_message(date, &[format_transaction(1, 5, "")]);
    let list = add_titles("december", TABLE);
    for (text, next_text) in [
        (&list, list.replace("december", "january")),
        (&list, list.replace(",10\n", ",1.0\n")),
        (&list, list.replace(",10\n", ",11\n")),
        (&message, message.replace(">5<", ">x<")),
    ] {
        let harness = Harness::new();
        harness.pay_text(text).await;
        let results = harness.read_output("results.csv");
        timeout(Duration::ZERO, harness.pay_text(text)).await.unwrap_err();
        assert!(results.is_some() && harness.read_output("results.csv") == results);
        _ = timeout(Duration::ZERO, harness.pay_text(&next_text)).await;
        assert_eq!(["results.csv", "unpaid.csv"].map(|end| harness.read_output(end)), [None, None]);
        assert_eq!(harness.read_output("results.1.csv"), results);
    }
}

#[tokio::test(start_paused = true)]
async fn a_run_leaves_no_results_beside_the_next_file() {
    let (harness, text) = (Harness::new(), add_titles("december", TABLE));
    let replace_input = async {
        sleep(Duration::from_millis(1)).await;
        fs::write(harness.get_path("input"), add_titles("january", TABLE)).unwrap();
    };
    tokio::join!(harness.pay_text(&text), replace_input);
    assert_eq!(harness.read_output("results.csv"), None);
    assert!(harness.read_output("results.1.csv").unwrap().contains("\"december\",\"2027-01-10\""));
}

#[tokio::test(start_paused = true)]
async fn an_expired_list_shows_no_reference_that_it_may_not_have_had() {
    let (mut harness, text) = (Harness::new(), add_titles("wages", TABLE));
    let read_cell = |harness: &Harness, name: &str| {
        let text = harness.read_output("results.csv").unwrap();
        let mut reader = csv::Reader::from_reader(text.as_bytes());
        let column = reader.headers().unwrap().iter().position(|own| own == name)?;
        Some(reader.records().next().unwrap().unwrap()[column].to_owned())
    };
    harness.ledger.1 = vec![0];
    harness.pay_text(&text).await;
    let paid_reference = read_cell(&harness, "wulan_reference").unwrap();
    advance(9 * ONE_DAY).await;
    harness.ledger.0.lock().set_frozen(2, true);
    harness.ledger.1 = vec![1, 0];
    harness.pay_text(&text).await;
    assert_eq!(read_cell(&harness, "wulan_reference").unwrap(), paid_reference);
    assert_eq!(read_cell(&harness, "wulan_possible_references"), None);
    harness.ledger.0.lock().pruned_height = 6;
    harness.pay_text(&text).await;
    assert_eq!(read_cell(&harness, "wulan_reference").unwrap(), "");
    let possible_references = read_cell(&harness, "wulan_possible_references").unwrap();
    assert!(possible_references.split(' ').any(|own| own == paid_reference));
}

/// Only root can give a file any group.
#[tokio::test(start_paused = true)]
async fn the_outputs_have_the_group_of_their_file() {
    let (harness, text) = (Harness::new(), add_titles("wages", TABLE));
    let (path, get_metadata) =
        (harness.get_path("input"), |name| harness.get_path(name).metadata().unwrap());
    fs::write(&path, "").unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    let own_group = get_metadata("input").gid();
    if let Err(error) = chown(&path, None, Some(own_group + 1)) {
        return eprintln!("skipped, because this user cannot change a group: {error}");
    }
    harness.pay_text(&text).await;
    for metadata in ["input.results.csv", "input.unpaid.csv"].map(get_metadata) {
        assert_eq!((metadata.gid(), metadata.mode() & 0o037), (own_group + 1, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn the_mask_of_an_access_control_list_does_not_become_the_access_of_a_group() {
    let (harness, text) = (Harness::new(), add_titles("wages", TABLE));
    fs::write(harness.get_path("input"), "").unwrap();
    // The tags of the owner, user 1234, the group, the mask and the others, each with its access.
    let entries = [
        (1u16, 6u16, u32::MAX),
        (2, 4, 1_234),
        (4, 0, u32::MAX),
        (16, 4, u32::MAX),
        (32, 0, u32::MAX),
    ];
    let mut acl = 2u32.to_le_bytes().to_vec();
    for (tag, access, id) in entries {
        acl.extend([&tag.to_le_bytes()[..], &access.to_le_bytes(), &id.to_le_bytes()].concat());
    }
    let (name, flags) = ("system.posix_acl_access", rustix::fs::XattrFlags::empty());
    if let Err(error) = rustix::fs::setxattr(harness.get_path("input"), name, &acl, flags) {
        return eprintln!(
            "skipped, because the file system refuses an access control list: {error}"
        );
    }
    harness.pay_text(&text).await;
    let get_mode = |name| harness.get_path(name).metadata().unwrap().mode() & 0o777;
    assert_eq!(["input", "input.results.csv"].map(get_mode), [0o640, 0o600]);
}
