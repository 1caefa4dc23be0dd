//! The own bank's debits and credits, from their arrival until they execute. Shard forms have only a
//! part of each, so they come from the terminals, or from a lane's owner beside its batch.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use wulan_types::{BankId, Batch, Digest, IntervalLimit, Micros, ReplicaId, Request, SECOND};

/// A generation ends after this time, or at this size.
const GENERATION_DURATION: Micros = 2 * SECOND;
const MAX_GENERATION_BYTES: usize = 64 << 20;

fn compute_memory(request: &Request) -> usize {
    request.get_bytes().len() + size_of::<Request>()
}

/// The constant bounds the number of empty lists.
fn compute_batch_memory(requests: &[Request]) -> usize {
    requests.iter().map(compute_memory).sum::<usize>() + size_of::<Request>()
}

/// Keeps each request for one to two generations.
#[derive(Default)]
struct SubmittedRequests {
    current: HashMap<Digest, Request>,
    previous: HashMap<Digest, Request>,
    current_bytes: usize,
}

impl SubmittedRequests {
    fn add_request(&mut self, request: Request) {
        if self.current_bytes > MAX_GENERATION_BYTES {
            self.start_generation();
        }
        self.current_bytes += compute_memory(&request);
        self.current.insert(request.digest, request);
    }

    fn start_generation(&mut self) {
        std::mem::swap(&mut self.current, &mut self.previous);
        self.current.clear();
        self.current_bytes = 0;
    }

    fn take_request(&mut self, digest: &Digest) -> Option<Request> {
        self.current.remove(digest).or_else(|| self.previous.remove(digest))
    }
}

/// One owner's copies, by the position of their batch and in its order.
#[derive(Default)]
struct LaneCopies {
    batches: BTreeMap<u64, Vec<Request>>,
    memory_bytes: usize,
}

impl LaneCopies {
    fn remove_batch(&mut self, position: u64) -> Option<Vec<Request>> {
        let requests = self.batches.remove(&position)?;
        self.memory_bytes -= compute_batch_memory(&requests);
        Some(requests)
    }

    /// Removes the copies up to `position`, and returns those at it.
    fn take_copies(&mut self, position: u64) -> Option<Vec<Request>> {
        while let Some(&lowest) = self.batches.keys().next().filter(|&&lowest| lowest < position) {
            self.remove_batch(lowest);
        }
        self.remove_batch(position)
    }
}

pub(crate) struct PartyRequest {
    pub request: Request,
    /// The digest does not cover the signature, and a thin form has none to compare it with.
    pub is_signature_verified: bool,
}

#[derive(Default)]
pub(super) struct PartyRequests {
    submitted: SubmittedRequests,
    /// By lane, so that no owner can displace another's copies.
    copies: BTreeMap<ReplicaId, LaneCopies>,
    generation_limit: IntervalLimit,
}

impl PartyRequests {
    pub fn add_submitted_request(&mut self, request: Request) {
        self.submitted.add_request(request);
    }

    /// Keeps `requests` until the lane of `owner` executes `position`. Beyond `max_bytes`, it drops
    /// the most distant positions, which a snapshot has skipped or a stolen key has named.
    pub fn add_copies(
        &mut self,
        owner: ReplicaId,
        position: u64,
        requests: Vec<Request>,
        max_bytes: usize,
    ) {
        let lane = self.copies.entry(owner).or_default();
        lane.remove_batch(position);
        lane.memory_bytes += compute_batch_memory(&requests);
        lane.batches.insert(position, requests);
        while lane.memory_bytes > max_bytes
            && let Some((&lowest, &highest)) =
                lane.batches.keys().next().zip(lane.batches.keys().next_back())
        {
            let is_lowest = lowest.abs_diff(position) > highest.abs_diff(position);
            lane.remove_batch(if is_lowest { lowest } else { highest });
        }
    }

    pub fn expire_requests(&mut self, now: Micros) {
        if self.generation_limit.try_pass(now, GENERATION_DURATION) {
            self.submitted.start_generation();
        }
    }

    /// Removes and returns the transfers from or to `bank` in the executed `batches`, but for full forms.
    pub fn take_requests(&mut self, batches: &[Arc<Batch>], bank: BankId) -> Vec<PartyRequest> {
        let mut taken = Vec::new();
        for batch in batches.iter().filter(|batch| batch.is_coded()) {
            let lane = self.copies.get_mut(&batch.id.lane);
            let copies = lane.and_then(|lane| lane.take_copies(batch.id.position));
            let mut copies = copies.unwrap_or_default().into_iter().peekable();
            for (index, compact) in batch.requests.iter().enumerate() {
                let transfer = compact.operation.get_transfer();
                if !transfer.is_some_and(|(from, to, _)| from.bank == bank || to.bank == bank) {
                    continue;
                }
                let copy = copies.next_if(|copy| copy.digest == compact.digest);
                let submitted = self.submitted.take_request(&compact.digest);
                let is_submitted = submitted.is_some();
                if let Some(request) =
                    submitted.or(copy).filter(|request| !batch.is_full() && !request.is_bundle())
                {
                    let is_signature_verified = is_submitted
                        || batch.create_signature_check(index)
                            == Some(request.create_signature_check());
                    taken.push(PartyRequest { request, is_signature_verified });
                }
            }
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::testing::TestCluster;
    use wulan_types::{AccountId, Operation, Tip};

    use super::*;

    #[test]
    fn copies_outlast_a_stall_and_displace_those_of_distant_positions() {
        let cluster = TestCluster::new(4);
        let [from, to] = [0, 2].map(|bank| AccountId { bank: BankId(bank), number: 0 });
        let (signer, operation) =
            (cluster.create_signer("terminal", 0, 0), Operation::Transfer { from, to, amount: 1 });
        let request =
            Request::sign_for_committee(&*signer, &cluster.committee, 1, 1, operation, &[7; 900]);
        let requests = vec![request.unwrap()];
        let keyring = cluster.create_keyring(1);
        let batch = Batch::sign_coded(&keyring, Tip::default(), 0, Vec::new(), requests.clone());
        let (share, max_bytes) =
            (Arc::new(batch).create_share(2).unwrap(), 2 * compute_batch_memory(&requests));
        let mut party_requests = PartyRequests::default();
        for (owner, position) in [(1, 900), (1, 901), (1, 1), (1, 2), (3, 1), (3, 2), (3, 3)] {
            party_requests.add_copies(owner, position, requests.clone(), max_bytes);
        }
        (1..10).for_each(|step| party_requests.expire_requests(step * GENERATION_DURATION));
        assert!(party_requests.copies.values().all(|lane| lane.memory_bytes == max_bytes));
        let taken = party_requests.take_requests(&[share], to.bank);
        assert_eq!(Vec::from_iter(taken.into_iter().map(|own| own.request)), requests);
        assert_eq!(party_requests.copies[&1].memory_bytes, max_bytes / 2);
    }
}
