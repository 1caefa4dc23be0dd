//! Names a payload that a replica lacks, verifies what peers supply for it, and decodes their shards.

use std::sync::Arc;

use wulan_types::{
    Batch, Digest, Height, InconsistencyProof, Payload, ReplicaId, ReplicaSet, Request,
    RequestSelection,
};

use crate::PayloadKey;

/// What a shard record has besides its shard: the request's fields, its signature and a path.
const SHARD_OVERHEAD_BYTES: usize = 240;

/// A payload to fetch, with what verifies it.
pub(crate) struct MissingPayload {
    pub(super) key: PayloadKey,
    /// Of the key's request indexes.
    selection: RequestSelection,
    /// The members that should have the full form.
    pub(super) holders: ReplicaSet,
    byte_count: usize,
    request_count: usize,
    /// How many members' shards replace the payload. `None` unless the batch is coded.
    required_shard_count: Option<usize>,
    own_shard_form: Option<Arc<Batch>>,
    /// The shards that distinct peers have supplied.
    shards: Vec<Payload>,
}

/// What a peer's answer adds to a [`MissingPayload`].
pub(super) enum Progress {
    Invalid,
    Incomplete,
    Complete(FetchedPayload),
}

impl MissingPayload {
    /// Names the own share of a coded `batch`, or the full form of another one.
    pub fn for_batch(height: Height, batch: &Arc<Batch>) -> Self {
        Self {
            key: PayloadKey { height, batch: batch.id, request_indexes: Vec::new() },
            selection: RequestSelection::default(),
            holders: batch.get_holders(),
            byte_count: batch.get_full_length(),
            request_count: batch.requests.len(),
            required_shard_count: batch
                .header
                .value
                .get_code()
                .map(|code| code.get_data_shard_count()),
            own_shard_form: None,
            shards: Vec::new(),
        }
    }

    /// Names the requests of `batch` whose digests satisfy `is_missing`, if any do.
    pub fn for_requests(
        height: Height,
        batch: &Arc<Batch>,
        mut is_missing: impl FnMut(&Digest) -> bool,
    ) -> Option<Self> {
        let mut missing = Self::for_batch(height, batch);
        let requests = (0..).zip(batch.requests.iter());
        missing.key.request_indexes = requests
            .filter(|(_, request)| is_missing(&request.digest))
            .map(|(index, _)| index)
            .collect();
        missing.selection = batch.create_selection(&missing.key.request_indexes);
        missing.request_count = missing.key.request_indexes.len();
        missing.byte_count =
            missing.byte_count / batch.requests.len().max(1) * missing.request_count;
        missing.own_shard_form = (!batch.is_compact()).then(|| batch.clone());
        Some(missing).filter(|missing| missing.request_count > 0)
    }

    /// Returns the bytes that a holder reads for the payload.
    pub fn estimate_bytes(&self) -> usize {
        self.byte_count
    }

    /// Returns what asking `peer` costs of the background rate.
    pub(super) fn estimate_cost_bytes(&self, peer: ReplicaId) -> usize {
        // The owner sends single requests whole, but only the shards of a share.
        let is_whole = self.holders.contains(peer) && !self.key.request_indexes.is_empty();
        let shard_count = self.required_shard_count.filter(|_| !is_whole);
        let covered_count = self.selection.get_covered_count().max(self.request_count);
        let covered_bytes = self.byte_count * covered_count.max(1) / self.request_count.max(1);
        shard_count.map_or(self.byte_count, |count| {
            covered_bytes / count + SHARD_OVERHEAD_BYTES * covered_count
        })
    }

    pub(super) fn is_coded(&self) -> bool {
        self.required_shard_count.is_some()
    }

    pub(super) fn count_received_shards(&self) -> usize {
        self.shards.len()
    }

    /// Returns how many more peers must answer, if none of them has the full form.
    pub(super) fn count_missing_answers(&self) -> usize {
        let shard_count = self.shards.len() + usize::from(self.own_shard_form.is_some());
        self.required_shard_count.map_or(1, |required| required.saturating_sub(shard_count))
    }

    /// Returns whether `payload` is only `peer`'s shard, or `None` if it is invalid. Requiring the
    /// peer's own index makes the shards of distinct peers distinct.
    fn check_payload(&self, own_id: ReplicaId, peer: ReplicaId, payload: &Payload) -> Option<bool> {
        match (payload, &self.key.request_indexes[..]) {
            (Payload::Batch(batch), []) if batch.id == self.key.batch && !batch.is_compact() => {
                let is_shard = !batch.contains_share(own_id);
                (!is_shard || batch.contains_share(peer)).then_some(is_shard)
            }
            (Payload::Batch(_), _) | (_, []) => None,
            // The owner is asked first in every round, so its forgery must fail within this one.
            (Payload::Requests(requests), _) => {
                self.selection.matches_requests(requests).then_some(false)
            }
            (Payload::Shards(records), _) => {
                let mut indexes = records.iter().filter_map(|record| record.get_shard_index());
                (self.is_coded()
                    && self.selection.matches_shards(records)
                    && indexes.all(|index| ReplicaId::from(index) == peer))
                .then_some(true)
            }
        }
    }

    /// Adds the only answer of `source`.
    pub(super) fn add_answer(
        &mut self,
        own_id: ReplicaId,
        source: ReplicaId,
        payload: Payload,
    ) -> Progress {
        let Some(is_shard) = self.check_payload(own_id, source, &payload) else {
            return Progress::Invalid;
        };
        if !is_shard {
            self.shards.clear();
        }
        self.shards.insert(0, payload);
        if is_shard && self.count_missing_answers() > 0 {
            return Progress::Incomplete;
        }
        // The first part supplies the signatures, and the batch's id covers those of the own form.
        let own_form = self.own_shard_form.iter().filter(|_| is_shard);
        let own_shards =
            own_form.map(|form| Payload::Shards(form.select_shards(&self.key.request_indexes)));
        let parts = own_shards.chain(self.shards.drain(..)).collect();
        let selection = self.selection.clone();
        Progress::Complete(FetchedPayload { height: self.key.height, selection, parts })
    }
}

/// A payload that matches its digests.
pub(crate) struct FetchedPayload {
    pub height: Height,
    selection: RequestSelection,
    /// The payload itself, or enough members' shards of it. Only jobs decode them.
    parts: Vec<Payload>,
}

impl FetchedPayload {
    /// Returns the form that the member `own_id` stores. It has a proof for each inconsistent request.
    pub fn decode_share(&self, own_id: ReplicaId) -> Option<Arc<Batch>> {
        let forms = self.parts.iter().filter_map(|part| match part {
            Payload::Batch(batch) => Some(batch.clone()),
            _ => None,
        });
        match &forms.collect::<Vec<_>>()[..] {
            [share] if share.contains_share(own_id) => Some(share.clone()),
            forms => Arc::new(Batch::recover_share(forms, own_id)?).create_share(own_id),
        }
    }

    /// Returns the single requests, with a proof for each one whose shards yield no remittance.
    pub fn decode_requests(&self) -> Vec<Result<Request, InconsistencyProof>> {
        let Payload::Shards(_) = &self.parts[0] else {
            return self.parts[0].get_single_requests().iter().cloned().map(Ok).collect();
        };
        let members = self.parts.iter().filter_map(|part| match part {
            Payload::Shards(records) => Some(records),
            _ => None,
        });
        self.selection.decode_shards(&Vec::from_iter(members))
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::Tip;
    use wulan_types::testing::{TestCluster, sign_inconsistent_batch};

    use super::*;
    use crate::transfer::payloads_tests::create_coded_batch;

    #[test]
    fn inconsistent_shards_yield_a_proof() {
        let cluster = TestCluster::new(4);
        let request = create_coded_batch(&cluster, 1).list_full_requests().next().unwrap();
        let (keyring, signer) =
            (cluster.create_keyring(1), cluster.create_signer("terminal", 0, 0));
        let forms = sign_inconsistent_batch(&keyring, Tip::default(), 0, &*signer, &request);
        let parts = forms.iter().map(|form| Payload::Shards(form.select_shards(&[0]))).collect();
        let fetched =
            FetchedPayload { height: 1, selection: forms[0].create_selection(&[0]), parts };
        let proof = fetched.decode_requests().remove(0).unwrap_err();
        assert_eq!(proof.get_request_digests(), [forms[0].requests[0].digest]);
    }
}
