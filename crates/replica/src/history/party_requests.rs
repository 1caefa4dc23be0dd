//! The own bank's debits and credits, from their arrival until they execute. Shard forms have only a
//! part of each, so they come from the terminals, or from a lane's owner beside its batch.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use wulan_types::{BankId, Batch, Digest, IntervalLimit, Micros, ReplicaId, Request, SECOND};

/// A generation ends after this time, or at one of these sizes.
const GENERATION_DURATION: Micros = 2 * SECOND;
const MAX_SUBMITTED_BYTES: usize = 64 << 20;
const MAX_COPY_BYTES: usize = 4 << 20;

/// Keeps each request for one to two generations.
#[derive(Default)]
struct RequestBuffer {
    current: HashMap<Digest, Request>,
    previous: HashMap<Digest, Request>,
    current_bytes: usize,
}

impl RequestBuffer {
    fn add_request(&mut self, request: Request, max_bytes: usize) {
        if self.current_bytes > max_bytes {
            self.start_generation();
        }
        self.current_bytes += request.get_bytes().len() + size_of::<Request>();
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

pub(crate) struct PartyRequest {
    pub request: Request,
    /// The digest does not cover the signature, and a thin form has none to compare it with.
    pub is_signature_verified: bool,
}

#[derive(Default)]
pub(super) struct PartyRequests {
    submitted: RequestBuffer,
    /// By lane, so that no owner can evict another's copies.
    copies: BTreeMap<ReplicaId, RequestBuffer>,
    generation_limit: IntervalLimit,
}

impl PartyRequests {
    pub fn add_submitted_request(&mut self, request: Request) {
        self.submitted.add_request(request, MAX_SUBMITTED_BYTES);
    }

    pub fn add_copies(&mut self, owner: ReplicaId, requests: Vec<Request>) {
        let buffer = self.copies.entry(owner).or_default();
        requests.into_iter().for_each(|request| buffer.add_request(request, MAX_COPY_BYTES));
    }

    pub fn expire_requests(&mut self, now: Micros) {
        if self.generation_limit.try_pass(now, GENERATION_DURATION) {
            self.submitted.start_generation();
            self.copies.values_mut().for_each(RequestBuffer::start_generation);
        }
    }

    /// Removes and returns the transfers from or to `bank` in the executed `batches`, but for full forms.
    pub fn take_requests(
        &mut self,
        batches: &[Arc<Batch>],
        bank: BankId,
    ) -> HashMap<Digest, PartyRequest> {
        let mut taken = HashMap::default();
        for batch in batches.iter().filter(|batch| batch.is_coded()) {
            let mut copies = self.copies.get_mut(&batch.id.lane);
            for (index, compact) in batch.requests.iter().enumerate() {
                if !compact
                    .operation
                    .get_transfer()
                    .is_some_and(|(from, to, _)| from.bank == bank || to.bank == bank)
                {
                    continue;
                }
                let submitted = self.submitted.take_request(&compact.digest);
                let is_submitted = submitted.is_some();
                if let Some(request) =
                    submitted.or_else(|| copies.as_mut()?.take_request(&compact.digest))
                    && !batch.is_full()
                {
                    let is_signature_verified =
                        is_submitted || batch.get_signature(index) == Some(request.get_signature());
                    taken.insert(compact.digest, PartyRequest { request, is_signature_verified });
                }
            }
        }
        taken
    }
}
