//! Which requests pass a quota or a full disk.

use super::*;
use wulan_types::BankAction;

fn sign_revocation(fixture: &Fixture, role: &str, bank: u16, remittance: &[u8]) -> Request {
    let terminal = fixture.keys.create_signer("terminal", bank, 0).get_public_key();
    let operation = Operation::Bank(BankAction::RevokeTerminal { terminal }.into());
    let signer = fixture.keys.create_signer(role, bank, 0);
    Request::sign(&*signer, &Digest::default(), fixture.now, operation, remittance)
        .expect("the request is small")
}

fn submit_revocation(fixture: &mut Fixture, role: &str, bank: u16) -> bool {
    let request = sign_revocation(fixture, role, bank, &[]);
    let submit =
        if role == "admin" { Mempool::submit_administration } else { Mempool::submit_request };
    submit(&mut fixture.mempool, fixture.now, BankId(bank), request).is_ok()
}

fn create_refusing_fixture() -> Fixture {
    let mut fixture = Fixture::new(MempoolConfig::default());
    fixture.mempool.set_producing(fixture.now, true);
    fixture.mempool.update_inputs(|inputs| inputs.refused_banks = [0, 1, 4].map(BankId).into());
    fixture
}

fn count_sealed_requests(fixture: &mut Fixture, delay: Micros) -> usize {
    fixture.run_iteration(delay).sealed.iter().map(|batch| batch.requests.len()).sum()
}

#[test]
fn each_refused_bank_has_its_own_exemption_which_no_terminal_takes() {
    let mut fixture = create_refusing_fixture();
    for bank in [0, 1, 4] {
        let results =
            ["terminal", "admin", "admin"].map(|role| submit_revocation(&mut fixture, role, bank));
        assert_eq!(results, [false, true, false], "bank {bank}");
    }
    assert_eq!(count_sealed_requests(&mut fixture, SECOND), 3);
    assert!(submit_revocation(&mut fixture, "admin", 4));
}

#[test]
fn exempt_request_is_sealed_beside_requests_of_other_banks() {
    let mut fixture = create_refusing_fixture();
    let request = fixture.create_request();
    fixture.mempool.handle_forward_verified(fixture.now, 2, vec![request]);
    assert!(submit_revocation(&mut fixture, "admin", 0));
    assert_eq!(fixture.run_iteration(0).sealed[0].requests.len(), 2);
}

#[test]
fn request_with_a_remittance_is_not_exempt() {
    let mut fixture = create_refusing_fixture();
    let request = sign_revocation(&fixture, "admin", 0, &[0; 100]);
    assert_eq!(
        fixture.mempool.submit_administration(fixture.now, BankId(0), request),
        Err(Refusal::Busy)
    );
}

#[test]
fn large_exempt_request_delays_the_next_one() {
    let mut fixture = create_refusing_fixture();
    let admin = fixture.keys.create_signer("admin", 4, 0);
    let action = ConsortiumAction::SetRetention(Default::default());
    let operation = fixture.keys.approve_action(action, 0, vec![admin.clone(); 12]);
    let request = Request::sign(&*admin, &Digest::default(), 0, operation, &[]).unwrap();
    assert_eq!(request.get_bytes().len().div_ceil(512), 3);
    fixture.mempool.submit_administration(fixture.now, BankId(4), request).unwrap();
    let results = [2 * SECOND, SECOND].map(|delay| {
        fixture.run_iteration(delay);
        submit_revocation(&mut fixture, "admin", 4)
    });
    assert_eq!(results, [false, true]);
}

#[test]
fn full_disk_takes_one_revocation_of_another_bank_in_ten_seconds() {
    let mut fixture = create_refusing_fixture();
    fixture.mempool.set_environment(&Environment { is_disk_full: true, ..Environment::default() });
    let sealed_counts = [9 * SECOND, SECOND, SECOND].map(|delay| {
        submit_revocation(&mut fixture, "admin", 4);
        count_sealed_requests(&mut fixture, delay)
    });
    assert_eq!(sealed_counts, [1, 0, 1]);
}

/// A lane that exceeded this rate would be closed, and with all lanes closed no block could end that.
#[test]
fn lane_over_its_quota_keeps_to_the_excess_rate_at_any_heartbeat_interval() {
    const DURATION_S: u64 = 10;
    const BANK_COUNT: u16 = 4;
    let mut fixture =
        Fixture::new(MempoolConfig { heartbeat_interval_us: 1, ..MempoolConfig::default() });
    fixture.mempool.set_producing(fixture.now, true);
    fixture.mempool.update_inputs(|inputs| inputs.is_over_quota = true);
    let (mut byte_count, mut request_count) = (0, 0);
    for _ in 0..DURATION_S * 500 {
        (0..BANK_COUNT).for_each(|bank| _ = submit_revocation(&mut fixture, "admin", bank));
        for batch in fixture.run_iteration(2 * MILLISECOND).sealed {
            byte_count += batch.get_full_length() as u64;
            request_count += batch.requests.len() as u64;
            fixture.advance_lane(0, batch.id.get_tip(), false);
        }
    }
    assert_eq!(request_count, DURATION_S * u64::from(BANK_COUNT));
    let max_bytes = DURATION_S * wulan_mempool::compute_excess_rate(BANK_COUNT.into());
    assert!(byte_count < max_bytes, "byte_count is {byte_count}, expected below {max_bytes}");
}

/// Rules version 6 closes a lane by this formula.
#[test]
fn excess_rate_keeps_its_values() {
    let rates = [0, 4, 31, 100].map(wulan_mempool::compute_excess_rate);
    assert_eq!(rates, [8_192, 12_288, 39_936, 110_592]);
}
