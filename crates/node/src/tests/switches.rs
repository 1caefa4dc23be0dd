//! The timeline of protocol switches.

use wulan_types::ProtocolKind::{Leaderless, Pbft, Sbft, Zyzzyva};
use wulan_types::testing::TestCluster;
use wulan_types::*;

use crate::switches::SwitchLog;

/// Records the decision of `epoch`, in a block that a leader has proposed.
fn record_epoch(log: &mut SwitchLog, epoch: Epoch, [protocol, next]: [ProtocolKind; 2]) -> bool {
    let learner = wulan_learner::Learner::new(&TestCluster::new(4).genesis);
    let configuration = EpochConfiguration {
        epoch: epoch + 1,
        protocol: next,
        ..learner.get_configuration().clone()
    };
    let mut block: Block =
        borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
    (block.header.epoch, block.header.protocol) = (epoch, protocol);
    log.record_gap(&block.header);
    log.record_decision(
        &block,
        &Decision { configuration, conditions: None, reasons: Vec::new(), scores: Vec::new() },
    )
}

#[test]
fn the_timeline_distinguishes_leaderless_from_zyzzyva_also_after_a_restart() {
    for is_restarted in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let open_log = |epoch| SwitchLog::open(directory.path().join("switches.json"), epoch);
        let mut log = open_log(0);
        for (epoch, &pair) in
            (0..).zip([Zyzzyva, Leaderless, Leaderless, Zyzzyva, Zyzzyva].array_windows())
        {
            assert_eq!(record_epoch(&mut log, epoch, pair), pair[0] != pair[1], "epoch {epoch}");
            log = if is_restarted { open_log(epoch + 1) } else { log };
        }
        let switches = serde_json::json!(log)["switches"].take();
        assert_eq!(
            Vec::from_iter(switches.as_array().unwrap().iter().map(|switch| &switch["epoch"])),
            [1, 3]
        );
    }
}

#[test]
fn the_timeline_marks_skipped_epochs_and_names_the_protocol_after_them() {
    let mut log = SwitchLog::default();
    for (epoch, pair) in [(0, [Zyzzyva, Pbft]), (1, [Pbft; 2]), (9, [Sbft; 2]), (10, [Sbft; 2])] {
        record_epoch(&mut log, epoch, pair);
    }
    let switches = serde_json::json!(log)["switches"].take();
    let [switch, gap] = &switches.as_array().unwrap()[..] else { panic!("{switches}") };
    assert_eq!([&switch["protocol"], &gap["protocol"]], ["pbft", "sbft"]);
    assert!(gap["reason"].as_str().unwrap().contains("epochs 3 to 9"));
}

#[test]
fn the_timeline_marks_the_epochs_of_a_truncated_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("switches.json");
    std::fs::write(&path, r#"[{"time":1,"#).unwrap();
    let mut log = SwitchLog::open(path, 9);
    record_epoch(&mut log, 9, [Sbft; 2]);
    let reason = serde_json::json!(log)["switches"][0]["reason"].to_string();
    assert!(reason.contains("epochs 1 to 9"), "{reason}");
}
