//! The rows of the timeline.

use wulan_types::ProtocolKind::{Leaderless, Pbft, Sbft, Zyzzyva};
use wulan_types::testing::TestCluster;
use wulan_types::*;

use super::{Activity, EventKind, TimelineEvent};

/// Records the decision block of `epoch`, after `edit` has changed its record and its cut.
fn record_edited_epoch(
    activity: &Activity,
    epoch: Epoch,
    [protocol, next]: [ProtocolKind; 2],
    edit: impl Fn(&mut DecisionRecord, &mut Cut),
) {
    let learner = wulan_learner::Learner::new(&TestCluster::new(4).genesis);
    let configuration = EpochConfiguration {
        epoch: epoch + 1,
        protocol: next,
        leader_order: vec![0, 1, 2, 3],
        ..learner.get_configuration().clone()
    };
    let mut block: Block =
        borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
    (block.header.epoch, block.header.height, block.header.protocol) = (epoch, epoch + 1, protocol);
    let conditions = borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).ok();
    let decision = Decision { configuration, conditions, reasons: Vec::new(), scores: Vec::new() };
    let mut record = DecisionRecord { input: DecisionInput::default(), decision };
    edit(&mut record, &mut block.cut);
    block.decision = Some(record).into();
    activity.record_block(&block, 0);
}

fn record_epoch(activity: &Activity, epoch: Epoch, protocols: [ProtocolKind; 2]) {
    record_edited_epoch(activity, epoch, protocols, |_, _| {});
}

fn list_changes(activity: &Activity) -> Vec<String> {
    activity.get_timeline(0).events.iter().map(TimelineEvent::describe_change).collect()
}

#[test]
fn the_timeline_distinguishes_leaderless_from_zyzzyva_also_after_a_restart() {
    for is_restarted in [false, true] {
        let (directory, activity) = (tempfile::tempdir().unwrap(), Activity::new(0));
        activity.open_event_log(directory.path(), 0);
        for (epoch, &pair) in
            (0..).zip([Zyzzyva, Leaderless, Leaderless, Zyzzyva, Zyzzyva].array_windows())
        {
            record_epoch(&activity, epoch, pair);
            if is_restarted {
                activity.open_event_log(directory.path(), epoch + 1);
                record_epoch(&activity, epoch, pair);
            }
        }
        let epochs =
            Vec::from_iter(activity.get_timeline(0).events.iter().map(|event| event.epoch));
        assert_eq!((epochs, activity.counters.protocol_switches.get()), (vec![1, 3], 2));
    }
}

#[test]
fn the_timeline_marks_skipped_epochs_and_names_the_protocol_after_them() {
    let activity = Activity::new(0);
    for (epoch, pair) in [(0, [Zyzzyva, Pbft]), (1, [Pbft; 2]), (9, [Sbft; 2]), (10, [Sbft; 2])] {
        record_epoch(&activity, epoch, pair);
    }
    let events = activity.get_timeline(0).events;
    let [switch, gap] = &events[..] else { panic!("{events:?}") };
    assert_eq!((switch.protocol, gap.protocol, gap.kind), (Pbft, Sbft, EventKind::Gap));
    assert!(gap.reason.contains("epochs 3 to 9"));
}

#[test]
fn the_timeline_reads_earlier_releases_and_marks_the_epochs_of_a_truncated_file() {
    let switch =
        r#"{"time":1,"epoch":4,"protocol":"pbft","tip_mode":null,"leader":2,"reason":"stored"}"#;
    for (name, contents, expected) in [
        ("switches.json", format!("[{switch}]"), "stored"),
        ("switches.json", format!("[{switch}"), "epochs 1 to 9"),
        ("events.jsonl", format!("{switch}\n{{"), "epochs 5 to 9"),
    ] {
        let (directory, activity) = (tempfile::tempdir().unwrap(), Activity::new(0));
        std::fs::write(directory.path().join(name), contents).unwrap();
        activity.open_event_log(directory.path(), 9);
        record_epoch(&activity, 9, [Sbft; 2]);
        assert!(list_changes(&activity).last().unwrap().contains(expected), "{expected}");
    }
}

#[test]
fn the_timeline_lists_changes_of_leader_and_lane() {
    let activity = Activity::new(0);
    record_epoch(&activity, 0, [Pbft; 2]);
    record_edited_epoch(&activity, 1, [Pbft; 2], |record, cut| {
        (cut.proposer, cut.tips) = (1, vec![Default::default()]);
        record.decision.configuration.leader_order.rotate_left(2);
        record.decision.reasons = vec![Reason::ViewLost { leader: 1 }];
    });
    record_edited_epoch(&activity, 2, [Leaderless; 2], |_, _| {});
    record_edited_epoch(&activity, 3, [Leaderless; 2], |record, _| {
        record.decision.configuration.active_lanes = vec![0, 1, 2];
    });
    record_epoch(&activity, 4, [Leaderless; 2]);
    let mut changes = list_changes(&activity);
    assert!(changes.remove(2).starts_with("switches to leaderless"));
    let expected = [
        "member 1 leads: leader 0 lost a view change",
        "member 2 leads: the view of leader 1 has failed",
        "rounds stop waiting for lane 3",
        "rounds wait again for lane 3",
    ];
    assert_eq!(changes, expected);
    let has_mark = [0, 1, 2, 3].map(|member| activity.find_latest_offence(member, 1).is_some());
    assert_eq!(has_mark, [true, true, false, true]);
}

#[test]
fn a_member_is_late_unless_only_a_liar_says_so_or_the_uplinks_are_full() {
    for (accuser_count, queue_us, expected) in [(3, 0, true), (1, 0, false), (3, 500_000, false)] {
        let activity = Activity::new(0);
        for epoch in 0..3 {
            record_edited_epoch(&activity, epoch, [Pbft; 2], |record, _| {
                let (round_trip_us, vote_lag_us) = (vec![1_000; 4], vec![0, 0, 0, 400_000]);
                let value = Report { round_trip_us, vote_lag_us, ..Report::default() };
                let sign_report =
                    |signer| Signed { value: value.clone(), signer, signature: Signature([0; 64]) };
                record.input.reports = (0..accuser_count).map(sign_report).collect();
                record.input.request_count = 1;
                record.decision.conditions.as_mut().unwrap().egress_queue_us = queue_us;
            });
        }
        assert_eq!(activity.is_member_late(3), expected, "{:?}", list_changes(&activity));
    }
}

#[test]
fn late_member_that_becomes_unreachable_has_not_recovered() {
    let activity = Activity::new(0);
    for epoch in 0..6 {
        record_edited_epoch(&activity, epoch, [Pbft; 2], |record, _| {
            let (round_trip_us, lag_us) =
                if epoch < 3 { (1_000, 400_000) } else { (u32::MAX, u32::MAX) };
            let value = Report {
                round_trip_us: vec![round_trip_us; 4],
                vote_lag_us: vec![0, 0, 0, lag_us],
                ..Report::default()
            };
            record.input.reports =
                vec![Signed { value, signer: 0, signature: Signature([0; 64]) }; 3];
            record.input.request_count = 1;
        });
    }
    assert_eq!(list_changes(&activity), ["member 3 votes late: by at least 399 ms"]);
}

#[test]
fn excluded_lane_gets_no_reason_that_concerns_the_protocol() {
    let activity = Activity::new(0);
    record_epoch(&activity, 0, [Leaderless; 2]);
    record_edited_epoch(&activity, 1, [Leaderless; 2], |record, _| {
        record.decision.configuration.active_lanes = vec![0, 1, 2];
        record.decision.reasons = vec![Reason::Rotation];
    });
    assert_eq!(list_changes(&activity), ["rounds stop waiting for lane 3"]);
}

#[test]
fn leader_is_not_marked_for_a_view_change_without_a_quorum() {
    for (suspects, expected) in [(vec![2, 3], false), (vec![3], true), (vec![0, 3], true)] {
        let activity = Activity::new(0);
        record_epoch(&activity, 0, [Pbft; 2]);
        let row = r#"{"time":1,"epoch":1,"kind":"local","protocol":"pbft","reason":""}"#;
        activity.record_event(TimelineEvent { suspects, ..serde_json::from_str(row).unwrap() });
        record_edited_epoch(&activity, 1, [Pbft; 2], |_, cut| {
            (cut.proposer, cut.tips) = (1, vec![Default::default()]);
        });
        assert_eq!(activity.find_latest_offence(0, 1).is_some(), expected);
    }
}
