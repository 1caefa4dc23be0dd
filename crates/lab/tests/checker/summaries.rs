//! Merging the hosts' records into figures and a report.

use super::*;

#[test]
fn joins_the_traces_of_a_replica_host_with_the_records_of_load_hosts() {
    let fixture = Fixture::new();
    let history = fixture.create_history();
    let mut hosts = fixture.list_hosts(&history);
    for record in &history.requests {
        let (key, created_at) = (record.digest_prefix, record.created_at);
        let mut trace = RequestTrace { key, created_at, times: Default::default() };
        trace.times[Milestone::Certified as usize] = record.answered_at - 250;
        hosts[1].statistics.traces.add_trace(&trace);
    }
    let stages = &Summary::from_hosts(hosts).unwrap().phases[0].stages;
    assert_eq!(stages[Milestone::Answered as usize].p50_ms, 0.25);
}

#[test]
fn counts_unsaved_requests_as_infinitely_late() {
    let fixture = Fixture::new();
    let mut history = fixture.create_history();
    let mut expected_counts = [0; 2];
    for record in &mut history.requests {
        let index = match (record.due_at - STARTED_AT) / BLOCK_INTERVAL {
            25..28 => 0,
            28..30 => 1,
            _ => continue,
        };
        record.answer = [Answer::Refused(Refusal::Busy), Answer::Unanswered][index];
        expected_counts[index] += 1;
    }
    let retry = RequestRecord { is_retry: true, ..history.requests[0].clone() };
    history.requests.push(retry);
    let summary = fixture.check_on_one_host(&history);
    let [first, second] = &summary.phases[..] else { panic!("expected two phases") };
    assert_eq!(first.offered + second.offered, history.requests.len() as u64 - 1);
    assert_eq!([second.refused, second.unanswered], expected_counts);
    assert_eq!(second.refusal_reasons["Busy"], second.refused);
    assert_eq!((second.p99_ms, second.worst_bank_p99_ms), (None, None));
    assert!((116.0..121.0).contains(&first.p99_ms.unwrap()), "{first:?}");
    assert!((599.0..=600.0).contains(&second.longest_gap_ms), "{second:?}");
    assert!(summary.format_last_line().ends_with("p99_ms=inf check=passed"));
}

#[test]
fn writes_a_self_contained_report_with_escaped_names() {
    let fixture = Fixture::new();
    let summary = fixture.check_on_one_host(&fixture.create_history());
    let directory = tempfile::tempdir().unwrap();
    wulan_lab::report::write_report(&summary, directory.path()).unwrap();
    let read_file = |name| std::fs::read_to_string(directory.path().join(name)).unwrap();
    assert_eq!(serde_json::from_str::<Summary>(&read_file("summary.json")).unwrap(), summary);
    let page = read_file("report.html");
    assert!(page.contains("&lt;b&gt;test") && page.contains("check passed"));
    assert!(["<b>", "http", "NaN"].iter().all(|text| !page.contains(text)));
}

#[test]
fn host_summary_gives_up_precision_to_fit_its_limit() {
    let fixture = Fixture::new();
    let history = fixture.create_history();
    let mut host = fixture.summarize_host(1, 0, &[0, 1, 2, 3], &history, &history.requests);
    let traced_size = host.encode_within(MAX_HOST_SUMMARY_BYTES).unwrap().len();
    let thinned = HostSummary::decode(&host.encode_within(traced_size - 1).unwrap()).unwrap();
    assert_eq!(thinned.witness, host.witness);
    while host.statistics.traces.halve_samples() {}
    let full_size = host.encode_within(MAX_HOST_SUMMARY_BYTES).unwrap().len();
    let bytes = host.encode_within(full_size - 1).unwrap();
    let check = Summary::from_hosts(vec![HostSummary::decode(&bytes).unwrap()]).unwrap().check;
    assert!(bytes.len() < full_size && check.passed);
    assert_eq!((check.header_prefix_bits, check.order_stride_blocks), (32, 2));
    assert!(host.encode_within(100).is_err());
}

#[test]
fn report_shows_unsaved_requests_empty_phases_and_all_epochs_of_a_protocol() {
    let fixture = Fixture::new();
    let mut summary = fixture.check_on_one_host(&fixture.create_history());
    (summary.phases[0].offered, summary.phases[0].refused) = (100, 58);
    summary.phases[1] = PhaseSummary { end_s: summary.phases[1].end_s, ..Default::default() };
    let first = summary.epochs[0].clone();
    summary.epochs = (0..3)
        .map(|epoch| EpochSummary { epoch, blocks: 7, requests: 11, ..first.clone() })
        .collect();
    let directory = tempfile::tempdir().unwrap();
    wulan_lab::report::write_report(&summary, directory.path()).unwrap();
    let page = std::fs::read_to_string(directory.path().join("report.html")).unwrap();
    for expected in
        ["result unsaved", "58 of 100 requests", "<td>-</td><td>-</td>", "<td>21</td><td>33</td>"]
    {
        assert!(page.contains(expected), "the report lacks {expected}");
    }
}

#[test]
fn bands_end_with_a_run_that_failed_early() {
    let fixture = Fixture::new();
    let mut summary = fixture.check_on_one_host(&fixture.create_history());
    summary.check.passed = false;
    summary.seconds[1..].iter_mut().for_each(|second| (second.offered, second.receipts) = (0, 0));
    let ends_s = wulan_lab::report::list_bands(&summary).into_iter().map(|band| band.end_s);
    assert_eq!(ends_s.reduce(f64::max), Some(1.0));
    assert!(summary.phases.last().unwrap().end_s > 1.0);
}

#[test]
fn summary_warns_if_the_load_generator_lagged() {
    let fixture = Fixture::new();
    let mut hosts = fixture.list_hosts(&fixture.create_history());
    assert_eq!(Summary::from_hosts(hosts.clone()).unwrap().warnings.len(), 0);
    (0..1_000).for_each(|_| hosts[4].statistics.phases[0].send_lags.count_request(Some(SECOND)));
    let summary = Summary::from_hosts(hosts).unwrap();
    assert!(summary.warnings.concat().contains("load generator lagged"), "{:?}", summary.phases[0]);
}

#[test]
fn rejects_missing_duplicate_and_foreign_hosts() {
    let fixture = Fixture::new();
    let mut hosts = fixture.list_hosts(&fixture.create_history());
    assert_violation(&Summary::from_hosts(hosts[..5].to_vec()).unwrap(), "IncompleteHistory");
    assert!(Summary::from_hosts([&hosts[..], &hosts[..1]].concat()).is_err());
    hosts[2].run.started_at += SECOND;
    assert!(Summary::from_hosts(hosts).is_err());
}

#[test]
fn ignores_a_torn_record_but_not_a_corrupt_one() {
    let records = Fixture::new().create_history().requests;
    let mut bytes: Vec<_> = records[..3].iter().flat_map(encode).collect();
    let decoded: Result<Vec<_>, _> = read_request_records(&bytes[..bytes.len() - 5]).collect();
    assert_eq!(decoded.unwrap(), records[..2]);
    bytes[20] = 0xff;
    assert!(read_request_records(&bytes[..]).next().unwrap().is_err());
}

#[test]
fn a_feed_must_match_the_log_of_another_host_and_an_unfinished_one_has_an_infinite_lag() {
    let mut scenario = Scenario::parse_toml(SCENARIO).unwrap();
    scenario.workload.follows_feeds = true;
    let fixture = Fixture::from_scenario(scenario);
    let history = fixture.create_history();
    for omitted_height in [0, 17] {
        let mut hosts = fixture.list_hosts(&history);
        for bank in 0..4 {
            let mut feed = wulan_lab::statistics::FeedStatistics { bank, ..Default::default() };
            feed.lags.resize(if bank == 3 { 1 } else { 2 }, Default::default());
            for BlockRecord { header, entries, .. } in &history.replicas[0] {
                for (index, entry) in (0..).zip(entries.iter().flatten()) {
                    if entry.has_party(wulan_types::BankId(bank))
                        && (bank, header.height) != (0, omitted_height)
                    {
                        let position = wulan_types::EntryPosition { height: header.height, index };
                        feed.digest.add_row(position, header.ledger_time, entry);
                    }
                }
                feed.digest.complete_height(header.height);
            }
            hosts.last_mut().unwrap().statistics.feeds.push(feed);
        }
        let summary = Summary::from_hosts(hosts).unwrap();
        let expected = "WrongFeed: the feed of bank 0 differs from the log up to height 40";
        assert_eq!(
            summary.check.violations,
            Vec::from_iter((omitted_height > 0).then_some(expected))
        );
        assert!(
            summary.phases.iter().map(|own| own.feed_lag_p99_ms).eq([Some(Some(0.0)), Some(None)])
        );
    }
}
