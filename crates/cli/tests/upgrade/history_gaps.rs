//! What an upgraded replica reports while its stored history has a gap.

use std::os::unix::fs::FileExt;

use wulan_replica::{Event, ReplicaState};
use wulan_storage::history::HistoryReader;
use wulan_types::*;

use crate::VERSION_1;
use crate::cluster::Cluster;

#[test]
fn retry_of_a_request_that_a_snapshot_skipped_is_not_too_old() {
    let mut cluster = Cluster::extract_sample(VERSION_1);
    cluster.wipe_disk(3);
    cluster.withheld_height = VERSION_1.snapshot_height;
    cluster.start_all();
    let store = cluster.get_store(0);
    let request = (1..=VERSION_1.snapshot_height).rev().find_map(|height| {
        let (block, _) = store.read_block(height).ok()?;
        store.read_requests(&block, &[block.entries.first()?.request_digest]).unwrap().remove(0)
    });
    cluster.refusals = Some(Vec::new());
    cluster.pass_event(3, Event::Request { connection: 0, request: request.unwrap() });
    cluster.run_until(|cluster| cluster.refusals != Some(Vec::new()));
    assert_eq!(cluster.refusals, Some(vec![Refusal::NotReady]));
}

#[test]
fn page_of_blocks_that_are_being_fetched_is_not_too_old() {
    let mut cluster = Cluster::extract_sample(VERSION_1);
    cluster.wipe_disk(3);
    cluster.withheld_height = VERSION_1.snapshot_height;
    cluster.start_all();
    let kind = QueryKind::Feed { bank: BankId(0), start: EntryPosition::default(), row_limit: 1 };
    let terminal = cluster.open_home(0).genesis.members[0].admin_key;
    let query = Query { terminal, created_at: cluster.get_unix_time(), kind: kind.clone() };
    cluster.refusals = Some(Vec::new());
    cluster.pass_event(3, Event::Query { connection: 0, digest: Digest::default(), query });
    cluster.run_until(|cluster| cluster.refusals != Some(Vec::new()));
    assert_eq!(cluster.refusals, Some(vec![Refusal::NotReady]));

    cluster.withheld_height = 0;
    let answer = cluster.send_query(3, kind);
    assert!(matches!(&answer, QueryAnswer::Page(page) if page.rows.len() == 1), "{answer:?}");
    assert!(!cluster.refusals.unwrap().contains(&Refusal::TooOld));
}

/// Such a member orders no rejoin, so only its own claim shows the fault.
#[test]
fn member_that_began_the_upgrade_without_data_is_faulty_until_it_has_the_history() {
    let mut cluster = Cluster::extract_sample(VERSION_1);
    cluster.wipe_disk(3);
    cluster.withheld_height = VERSION_1.snapshot_height;
    cluster.start_all();
    let get_margins =
        |cluster: &Cluster| [0, 1, 2, 3].map(|bank| cluster.get_status(bank).unwrap().fault_margin);
    let end_time = cluster.get_unix_time() + 10 * wulan_types::SECOND;
    cluster.run_until(|cluster| {
        assert!(get_margins(cluster).iter().all(|&margin| margin < 1));
        cluster.get_unix_time() >= end_time
    });
    assert_eq!(get_margins(&cluster), [0; 4]);
    cluster.withheld_height = 0;
    cluster.run_until(|cluster| get_margins(cluster) == [1; 4]);
    assert!(cluster.holds_history_up_to(3, VERSION_1.snapshot_height));
}

/// The repair restores the history, and not the log that a start would replay.
#[test]
fn repaired_damage_after_the_snapshot_counts_as_a_fault_until_the_next_one() {
    let mut cluster = Cluster::extract_sample(VERSION_1);
    // A direct write repeats the log's last page, which would undo the damage.
    cluster.has_direct_io = false;
    let stop_quorum = |_| {
        cluster.start_all();
        // Without a quorum, no snapshot precedes the repair.
        [2, 3].into_iter().for_each(|bank| cluster.stop_replica(bank));
        cluster.run_until(|cluster| !cluster.get_status(0).unwrap().is_ready);
        let height = cluster.get_status(0).unwrap().certified_height;
        cluster.get_store(0).read_block(height).unwrap().0
    };
    // The last block of an epoch may be that of a snapshot, which copies it out of the log.
    let block = (0..20).map(stop_quorum).find(|block| !block.header.ends_epoch).unwrap();
    let height = block.header.height;
    let header_bytes = encode(&block.header);
    for entry in std::fs::read_dir(cluster.get_path().join("bank-0/data/log/00000000")).unwrap() {
        let path = entry.unwrap().path();
        let bytes = std::fs::read(&path).unwrap();
        for offset in (0..bytes.len()).filter(|&index| bytes[index..].starts_with(&header_bytes)) {
            let file = std::fs::File::options().write(true).open(&path).unwrap();
            file.write_all_at(&[!bytes[offset]], offset as u64).unwrap();
        }
    }
    assert_eq!(cluster.get_store(0).read_block(height).ok(), None);
    cluster.run_until(|cluster| cluster.get_status(0).unwrap().standing == ReplicaState::Rejoining);
    cluster.start_replicas(&[2, 3]);
    cluster.run_until_ready(&[0]);
    assert!(cluster.get_status(0).unwrap().snapshot_height >= height);
}

#[test]
fn blocks_that_an_earlier_release_pruned_are_required_only_of_the_archive() {
    let mut cluster = Cluster::extract_sample(crate::VERSION_4);
    cluster.has_archives = false;
    cluster.start_all();
    crate::stored_data::wait_for_converted_history(&mut cluster);
    // Nothing of the earlier release tells this start what was pruned.
    cluster.start_all();
    cluster.run_for(SECOND);
    assert!(cluster.get_store(1).read_block(255).is_err());
    let status = cluster.get_status(1).unwrap();
    assert_eq!(status.history.unarchived_heights, [(1..=255).into()]);
    assert!(status.fault_margin < 1);

    cluster.has_archives = true;
    cluster.start_all();
    cluster.run_until(|cluster| cluster.get_status(1).unwrap().fault_margin == 1);
    assert!(cluster.get_store(1).read_block(255).is_ok());
}
