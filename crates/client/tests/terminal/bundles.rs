//! When a terminal bundles, and what it never signs.

use wulan_client::{BundlePolicy, Completion, Output, Terminal};
use wulan_types::testing::TestCluster;
use wulan_types::*;

use crate::harness::create_terminals;
use crate::support::READ;

const TIMEOUT: Micros = 30 * SECOND;

fn create_gateway() -> (TestCluster, Terminal) {
    let (keys, mut terminals) = create_terminals(1, 1);
    terminals[0].enable_bundles(BundlePolicy::default());
    (keys, terminals.remove(0))
}

/// Returns what leaves at `now`, as a driver would send it.
fn take_requests(keys: &TestCluster, terminal: &mut Terminal, now: Micros) -> Vec<Request> {
    let get_request = |output| match output {
        Output::Send { message: ClientMessage::Request(request), .. } => Some(request),
        _ => None,
    };
    let mut requests = Vec::from_iter(terminal.drain_outputs().filter_map(get_request));
    let (signer, code) = (keys.create_signer("terminal", 0, 0), keys.committee.get_shard_code());
    let groups = terminal.take_groups(now);
    requests.extend(groups.iter().map(|group| group.sign_group(&*signer, code, [1; 16]).unwrap()));
    let mut checks = Vec::new();
    assert!(requests.iter().all(|own| own.add_checks(&keys.committee.cluster_id, &mut checks)));
    assert!(keys.committee.scheme.verify_all(&checks));
    requests
}

fn submit_read(terminal: &mut Terminal, now: Micros) -> Request {
    let request = terminal.sign_request(now, READ, &[7; 300]).unwrap();
    terminal.submit_request(now, request.clone(), None, TIMEOUT);
    request
}

/// Leaves 1,000 requests in flight at 1 s, and none held.
fn create_busy_gateway() -> (TestCluster, Terminal) {
    let (keys, mut terminal) = create_gateway();
    (0..1_000).for_each(|_| drop(submit_read(&mut terminal, SECOND)));
    assert_eq!(take_requests(&keys, &mut terminal, SECOND).len(), 1_000_usize.div_ceil(64));
    (keys, terminal)
}

#[test]
fn request_leaves_at_once_while_few_are_in_flight() {
    let (keys, mut terminal) = create_gateway();
    for _ in 0..31 {
        let request = submit_read(&mut terminal, SECOND);
        assert_eq!(take_requests(&keys, &mut terminal, SECOND), [request]);
        assert_eq!(terminal.get_group_deadline(), None);
    }
}

#[test]
fn held_requests_leave_at_the_target_count_or_after_the_interval() {
    let (keys, mut terminal) = create_busy_gateway();
    for (now, count) in [(SECOND, 32), (SECOND + BundlePolicy::default().max_interval, 3)] {
        let mut expected = Vec::new();
        for _ in 0..count {
            assert_eq!(take_requests(&keys, &mut terminal, SECOND), []);
            expected.push(submit_read(&mut terminal, SECOND).digest);
        }
        let [bundle] = &take_requests(&keys, &mut terminal, now)[..] else { panic!() };
        assert!(bundle.list_payments().iter().map(|payment| payment.digest).eq(expected));
    }
    let now = SECOND + 2 * BundlePolicy::default().max_interval;
    let request = submit_read(&mut terminal, now);
    assert_eq!(take_requests(&keys, &mut terminal, now), [request]);
}

/// Otherwise a program that relays signed bytes would sign whatever names its key.
#[test]
fn decoded_request_is_never_signed_again() {
    let (_, mut terminal) = create_busy_gateway();
    let request = terminal.sign_request(SECOND, READ, &[]).unwrap();
    let forged = request.with_signature(Signature::default());
    let forged = Request::decode(forged.get_bytes().clone()).unwrap();
    terminal.submit_request(SECOND, forged.clone(), None, TIMEOUT);
    let outputs = Vec::from_iter(terminal.drain_outputs());
    assert!(
        matches!(&outputs[..], [Output::Send { message: ClientMessage::Request(sent), .. }] if *sent == forged)
    );
    assert_eq!(terminal.get_group_deadline(), None);
}

#[test]
fn payments_of_a_declined_bundle_are_sent_alone_once() {
    let (keys, mut terminal) = create_busy_gateway();
    let requests = Vec::from_iter((0..32).map(|_| submit_read(&mut terminal, SECOND)));
    assert_eq!(take_requests(&keys, &mut terminal, SECOND).len(), 1);
    for expected in [&requests[..], &[]] {
        for request in &requests {
            let (digest, notice) = (request.digest, Notice::BundleDeclined);
            terminal.handle_message(SECOND, 0, ServerMessage::Notice { digest, notice });
        }
        assert_eq!(take_requests(&keys, &mut terminal, 2 * SECOND), expected);
    }
}

#[test]
fn failed_signer_ends_only_the_requests_without_a_signature() {
    let (keys, mut terminal) = create_busy_gateway();
    let signed = submit_read(&mut terminal, SECOND);
    let (id, cluster_id) = (RequestId { nonce: 1, ..signed.id }, &keys.committee.cluster_id);
    let omit_signature = |_: &Digest| Ok::<_, DecodeError>(Signature::default());
    let unsigned = Request::create_signed(cluster_id, None, id, READ, &[], omit_signature);
    let ticket = terminal.submit_request(SECOND, unsigned.unwrap(), None, TIMEOUT);
    assert_eq!(terminal.drain_outputs().count(), 0);
    let (group, error) = (terminal.take_groups(2 * SECOND).remove(0), SignerError("lost".into()));
    terminal.handle_signer_failure(group, &error);
    let Some(Output::Complete { ticket: ended, completion }) = terminal.drain_outputs().next()
    else {
        panic!("the unsigned request did not end")
    };
    assert_eq!((ended, completion), (ticket, Completion::SignerFailure(error)));
    assert_eq!(take_requests(&keys, &mut terminal, 3 * SECOND), [signed]);
}
