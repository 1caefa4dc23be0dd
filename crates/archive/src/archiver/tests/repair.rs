//! Damaged and lost files.

use std::fs;

use wulan_storage::history::{HistoryReader, ReadError, SegmentFile};

use super::harness::*;
use crate::CheckDepth;
use crate::store::create_segment;

#[test]
fn each_kind_of_damage_is_repaired_to_the_original_bytes() {
    let chain = Chain::new(4);
    let [archive, first_peer, second_peer] = [PAYEE, 2, 3].map(|id| chain.create_full_archive(id));
    [&first_peer, &second_peer].into_iter().for_each(|peer| archive.add_peer(peer));
    for file in SegmentFile::ALL {
        let path = archive.get_path(4..=6, file);
        let original = fs::read(&path).unwrap();
        let damages: [&dyn Fn(); 8] = [
            &|| flip_byte(&path, 0),
            &|| flip_byte(&path, original.len() / 2),
            &|| flip_byte(&path, original.len() - 1),
            &|| fs::write(&path, &original[..original.len() / 2]).unwrap(),
            &|| fs::write(&path, []).unwrap(),
            &|| fs::remove_file(&path).unwrap(),
            &|| _ = fs::copy(archive.get_path(1..=3, file), &path).unwrap(),
            &|| _ = fs::copy(first_peer.get_path(4..=6, file), &path).unwrap(),
        ];
        for (index, damage_file) in damages.iter().enumerate() {
            damage_file();
            archive.run_check(CheckDepth::Contents);
            archive.assert_complete();
            assert!(fs::read(&path).unwrap() == original, "damage {index} of {file:?}");
        }
    }
}

#[test]
fn damaged_file_stays_until_a_source_has_its_lost_block() {
    let archive = Chain::new(4).create_full_archive(PAYEE);
    let path = archive.get_path(4..=6, SegmentFile::Blocks);
    flip_byte(&path, 0);
    let damaged = fs::read(&path).unwrap();
    let status = archive.run_check(CheckDepth::Contents);
    assert_eq!((status.missing_heights, status.damaged_segment_count), (vec![4..=6], 1));
    assert_eq!(fs::read(&path).unwrap(), damaged);
    let reader = archive.create_reader();
    assert!(matches!(reader.read_block(4), Err(ReadError::Damaged { .. })));
    assert!(reader.read_block(5).is_ok());
    assert!(matches!(reader.read_block(10), Err(ReadError::Pruned { .. })));
}

#[test]
fn scrub_is_spread_over_its_period_and_continues_after_a_restart() {
    let mut archive = Chain::new(4).create_full_archive(PAYEE);
    let period_s = archive.archiver.config.scrub_period_s;
    flip_byte(&archive.get_path(7..=9, SegmentFile::Share), 0);
    let count_steps = |archive: &TestArchive, time_s| {
        let assembler = &mut archive.archiver.create_local_assembler().unwrap();
        (0..10)
            .take_while(|_| archive.archiver.scrub_due_segment(assembler, time_s, false).unwrap())
            .count()
    };
    assert_eq!([0, period_s / 2].map(|time_s| count_steps(&archive, time_s)), [0, 2]);
    archive.archiver.watch_location().unwrap();
    archive.restart_process();
    assert_eq!(count_steps(&archive, period_s), 1);
    let status = archive.archiver.state.lock().create_status(period_s + 5);
    assert_eq!((status.scrub_pass_count, status.scrub_age_s), (1, period_s + 5));
    assert_eq!(status.missing_heights, [7..=9]);
}

#[test]
fn damaged_upload_is_not_attested_until_it_is_repaired() {
    let chain = Chain::new(4);
    for file in SegmentFile::REQUIRED {
        let archive = chain.create_empty_archive(PAYEE);
        *archive.member.path_to_damage.lock() = Some(archive.get_path(7..=9, file));
        let result = archive.archiver.upload_segments();
        archive.archiver.watch_location().unwrap();
        let status = archive.get_status();
        assert_eq!((status.archived_heights, status.missing_heights), (vec![1..=6], vec![7..=9]));
        let error = result.unwrap_err().to_string();
        assert!(error.contains("7..=9 are damaged after their upload"), "{error}");
        archive.run_check(CheckDepth::Names);
        archive.assert_complete();
    }
}

#[test]
fn damage_is_repaired_in_each_of_overlapping_segments() {
    let chain = Chain::new(4);
    let mut archive = chain.create_full_archive(PAYEE);
    let all_heights = [1..=3, 4..=6, 7..=9, 1..=9, 2..=2, 3..=5];
    for heights in &all_heights[3..] {
        archive.store_segment(heights.clone(), chain.seal_segment(PAYEE, heights.clone()));
    }
    archive.run_check(CheckDepth::Contents);
    for heights in all_heights {
        let path = archive.get_path(heights.clone(), SegmentFile::Blocks);
        let original = fs::read(&path).unwrap();
        flip_byte(&path, 0);
        archive.restart_process();
        archive.run_check(CheckDepth::Contents);
        assert!(fs::read(&path).unwrap() == original, "{heights:?}");
        archive.assert_complete();
    }
}

#[test]
fn interrupted_upload_of_a_longer_segment_hides_no_other() {
    let mut archive = Chain::new(4).create_full_archive(PAYEE);
    archive.archiver.watch_location().unwrap();
    fs::write(archive.get_path(1..=20, SegmentFile::Remittances), "partial").unwrap();
    archive.restart_process();
    assert_eq!(archive.run_check(CheckDepth::Contents).archived_heights, [ALL_HEIGHTS]);
    assert_remittances(&archive.create_reader());
}

#[test]
fn replaced_file_supplies_what_its_successor_lacks() {
    let chain = Chain::new(4);
    let (archive, peer) = (chain.create_full_archive(PAYEE), chain.create_full_archive(2));
    let poorer = chain.create_pruned_member(PAYEE);
    poorer.add_peer(&peer);
    poorer.run_check(CheckDepth::Names);
    for file in SegmentFile::ALL {
        let store = &archive.archiver.store;
        assert!(store.save_damaged_file(&create_segment(&(4..=6)), file).unwrap());
        fs::rename(poorer.get_path(4..=6, file), archive.get_path(4..=6, file)).unwrap();
    }
    archive.run_check(CheckDepth::Contents);
    archive.assert_complete();
}

#[test]
fn default_scrub_soon_finds_damage_in_a_small_directory() {
    let archive = Chain::new(4).create_full_archive(PAYEE);
    flip_byte(&archive.get_path(7..=9, SegmentFile::Share), 0);
    let minute_ago = crate::archiver::get_unix_time_s() - 60;
    archive.archiver.state.lock().inventory.scrub_started_at = Some(minute_ago);
    for _ in 0..10 {
        // A new schedule owes no idle time.
        crate::archiver::ScrubSchedule::new().run_step(&archive.archiver).unwrap();
    }
    assert_eq!(archive.get_status().missing_heights, [7..=9]);
}
