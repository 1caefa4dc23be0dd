//! Request ids, and creation times after a step of the clock, and during a long outage.
#![allow(clippy::unwrap_used)]

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::Instant;
use wulan_client::{Client, ClientError, ClientOptions, Cluster, Terminal};
use wulan_types::testing::TestCluster;
use wulan_types::*;

fn create_cluster(keys: &TestCluster) -> Arc<Cluster> {
    Cluster::with_scheme(keys.genesis.clone(), keys.committee.scheme.clone()).unwrap()
}

#[test]
fn ids_follow_a_corrected_clock_and_stay_distinct() {
    let keys = TestCluster::new(4);
    let mut terminal =
        Terminal::new(create_cluster(&keys), keys.create_signer("terminal", 0, 0), 0);
    let read = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
    let ids = [SECOND, SECOND, 3_600 * SECOND, SECOND, SECOND - 5]
        .map(|unix_time| terminal.sign_request(unix_time, read.clone(), b"").unwrap().id);
    assert_eq!(
        ids.map(|id| id.created_at),
        [SECOND, SECOND + 1, 3_600 * SECOND, SECOND, SECOND + 1]
    );
    assert!(ids[0] != ids[3] && ids[1] != ids[4]);
}

#[test]
fn the_id_of_a_repeatable_request_has_its_tag() {
    let keys = TestCluster::new(4);
    let mut terminal = Terminal::new(create_cluster(&keys), keys.create_signer("admin", 0, 0), 0);
    let operation = Operation::Bank(BankAction::BarAdminPayments.into());
    let id = terminal.sign_request(SECOND, operation, b"").unwrap().id;
    assert!(id.nonce.to_le_bytes().starts_with(b"idem"));
    let rule =
        include_str!("../../../docs/wire-format.md").lines().find(|line| line.contains("`idem`"));
    for name in ["`referenced_transfer`", "`return`", "`bank`", "`consortium`"] {
        assert!(rule.unwrap().contains(name), "{name}");
    }
}

/// Records the time of each signature.
struct TimingSigner(Mutex<Vec<Instant>>);

impl ClientSigner for TimingSigner {
    fn get_verifying_key(&self) -> PublicKey {
        PublicKey::default()
    }

    fn request_signature(&self, _: &Digest) -> Result<Signature, SignerError> {
        self.0.lock().unwrap().push(Instant::now());
        Ok(Signature([0; 64]))
    }
}

/// The members have no addresses, so none is reachable.
#[tokio::test(start_paused = true)]
async fn a_query_is_signed_again_before_it_expires() {
    let (signer, timeout) = (Arc::new(TimingSigner(Mutex::default())), Duration::from_secs(200));
    let options = ClientOptions { timeout: Some(timeout), ..ClientOptions::default() };
    let client = Client::new(create_cluster(&TestCluster::new(4)), signer.clone(), 0, options);
    let result = client.send_query(QueryKind::Currency).await;
    assert!(matches!(result, Err(ClientError::Timeout)), "{result:?}");
    let times = [signer.0.lock().unwrap().clone(), vec![Instant::now()]].concat();
    assert!(times[0].elapsed() >= timeout);
    assert!(times.windows(2).all(|pair| pair[1] - pair[0] < Duration::from_secs(60)), "{times:?}");
}
