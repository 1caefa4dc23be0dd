//! Microseconds and bytes for each request, in each role of a cluster of 31. Signatures are excluded.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use wulan_types::testing::TestCluster;
use wulan_types::*;

const NOW: Micros = 1_800_000_000 * SECOND;

/// Prints the fastest of many runs, which other processes disturb least.
fn print_cost<I, O>(
    name: &str,
    request_count: u32,
    create_input: impl Fn() -> I,
    run_step: impl Fn(I) -> O,
) {
    let measure_run = |_| {
        let input = create_input();
        let started_at = Instant::now();
        black_box(run_step(input));
        started_at.elapsed().as_secs_f64() * 1e6 / f64::from(request_count)
    };
    println!("  {name:32} {:5.2} µs", (0..300).map(measure_run).fold(f64::MAX, f64::min));
}

fn measure_roles(request_count: u32) {
    let cluster = TestCluster::new(31);
    let (committee, keyring) = (&cluster.committee, cluster.create_keyring(0));
    let remittance: [u8; 854] = rand::random();
    let signers = (0..request_count).map(|index| cluster.create_signer("terminal", 0, index));
    let signers = Vec::from_iter(signers);
    let (from, to) = (
        AccountId { bank: BankId(0), number: 30_000 },
        AccountId { bank: BankId(9), number: 20_000 },
    );
    let sign_request = |signer: &Arc<dyn Signer>| {
        let operation = Operation::Transfer { from, to, amount: 100_000 };
        Request::sign_for_committee(&**signer, committee, NOW - 10_000, 1, operation, &remittance)
    };
    let sign_requests = |()| Vec::from_iter(signers.iter().flat_map(sign_request));
    let requests = sign_requests(());
    let admit_requests = |()| {
        let decoded =
            requests.iter().flat_map(|request| Request::decode(request.get_bytes().clone()));
        Vec::from_iter(decoded.filter(|request| request.has_valid_root(committee.get_shard_code())))
    };
    let seal_batch = |requests| Batch::sign_coded(&keyring, Tip::default(), NOW, vec![], requests);
    let shard_forms = Vec::from_iter((0..31).map(BatchForm::Shard));
    let create_shards = |batch: Batch| batch.create_forms(&shard_forms).expect("the batch is full");
    let full = seal_batch(requests.clone());
    let shards = Vec::from_iter(create_shards(full.clone()).into_iter().map(Arc::new));

    println!("{request_count} requests in a batch");
    print_cost("sign", request_count, || (), sign_requests);
    print_cost("admit", request_count, || (), admit_requests);
    print_cost("seal", request_count, || requests.clone(), seal_batch);
    print_cost(
        "create 31 shard forms",
        request_count,
        || seal_batch(admit_requests(())),
        create_shards,
    );
    print_cost("the same without cached trees", request_count, || full.clone(), create_shards);
    print_cost(
        "recover from parity shards",
        request_count,
        || (),
        |()| Batch::recover_share(&shards[22..], 0),
    );
    for batch in [&full, &*shards[20]].into_iter().chain(&full.create_compact_form()) {
        let bytes = batch.get_bytes();
        let name = format!("decode {:?}, {} bytes", batch.get_form(), bytes.len());
        print_cost(&name, request_count, || bytes.clone(), Batch::decode);
    }
}

fn main() {
    [4, 16, 64].into_iter().for_each(measure_roles);
}
