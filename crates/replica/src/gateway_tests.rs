//! The gateway's rate limits, at replica 0.

use wulan_mempool::Mempool;
use wulan_types::testing::TestCluster;
use wulan_types::*;

use crate::context::Context;
use crate::executor::Executor;
use crate::gateway::{Gateway, GatewayInputs};
use crate::{Action, ReplicaConfig, Setup};

const OFFERED_COUNT: usize = 30;

#[test]
fn terminals_and_foreign_banks_are_held_to_their_rates() {
    let cluster = TestCluster::new(4);
    let (keyring, cluster_id) = (cluster.create_keyring(0), cluster.committee.cluster_id);
    let config = ReplicaConfig {
        terminal_requests_per_s: 10,
        foreign_bank_requests_per_s: 16,
        ..ReplicaConfig::default()
    };
    let executor = Executor::from_genesis(&cluster.genesis, cluster_id);
    let mut mempool = Mempool::new(keyring.clone(), config.mempool.clone(), &[]);
    mempool.set_producing(0, true);
    let genesis = cluster.genesis.clone();
    let mut context = Context::new(Setup { genesis, keyring, config, nonce: Digest::default() });
    let mut gateway = Gateway::default();
    let inputs = GatewayInputs {
        ledger: &executor.ledger,
        certified_height: 0,
        certified_at: 0,
        is_serving: true,
    };
    let mut count_admitted = |now: Micros, bank: ReplicaId, terminal_index: u32| {
        context.now = now;
        let signer = cluster.create_signer("terminal", bank, terminal_index);
        let admitted = (now..).take(OFFERED_COUNT).filter(|&created_at| {
            let operation = Operation::Balance { account: AccountId { bank, number: 0 } };
            let request = Request::sign(&*signer, &cluster_id, created_at, operation, b"").unwrap();
            gateway.handle_request(&mut context, &mut mempool, &inputs, 1, request)
        });
        let admitted_count = admitted.count();
        let refusals = context.actions.drain(..).filter(|action| {
            matches!(
                action,
                Action::Reply { message: ServerMessage::Refusal { reason: Refusal::Busy, .. }, .. }
            )
        });
        assert_eq!(refusals.count(), OFFERED_COUNT - admitted_count);
        admitted_count
    };
    let mut count_for_bank = |bank| [0, 1, 2].map(|index| count_admitted(SECOND, bank, index));
    assert_eq!(count_for_bank(0), [10, 10, 10], "the own bank has no common limit");
    assert_eq!(count_for_bank(1), [10, 6, 0]);
    assert_eq!(count_for_bank(2), [10, 6, 0], "each foreign bank has its own limit");
    assert_eq!(count_admitted(SECOND + SECOND / 2, 0, 0), 5);
    assert_eq!(count_admitted(2 * SECOND, 1, 2), 10);
}
