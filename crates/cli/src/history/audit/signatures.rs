//! Verifies the terminals' stored signatures on other threads, in groups that span blocks.

use std::sync::{Arc, OnceLock};

use anyhow::{Result, bail};
use wulan_types::{Batch, Committee, Height, Request, RequestId, SignatureCheck};

/// The cost of a signature falls with the size of its batch.
const GROUP_LENGTH: usize = 4_096;

pub struct SignatureQueue<'a, 'scope> {
    scope: &'a rayon::Scope<'scope>,
    committee: &'scope Committee,
    forgery: &'scope OnceLock<(Height, RequestId)>,
    checks: Vec<SignatureCheck>,
    requests: Vec<(Height, RequestId)>,
}

impl SignatureQueue<'_, '_> {
    /// Adds the signatures that `batches` store, and those of the single requests `added`.
    pub fn add_block(&mut self, height: Height, batches: &[Arc<Batch>], added: &[Request]) {
        let mut others: foldhash::HashMap<_, _> =
            added.iter().map(|request| (request.create_signature_check(), request.id)).collect();
        for (request, check) in batches.iter().flat_map(|batch| batch.list_signature_checks()) {
            others.remove(&check);
            self.add_check(height, request.id, check);
        }
        for (check, id) in others {
            self.add_check(height, id, check);
        }
    }

    fn add_check(&mut self, height: Height, id: RequestId, check: SignatureCheck) {
        self.checks.push(check);
        self.requests.push((height, id));
        if self.checks.len() == GROUP_LENGTH {
            self.start_verification();
        }
    }

    fn start_verification(&mut self) {
        let (checks, requests) =
            (std::mem::take(&mut self.checks), std::mem::take(&mut self.requests));
        let Self { committee, forgery, .. } = *self;
        self.scope.spawn(move |_| {
            if let Some(index) =
                committee.scheme.verify_each(&checks).iter().position(|is_valid| !is_valid)
            {
                _ = forgery.set(requests[index]);
            }
        });
    }
}

/// Returns the result of `add_blocks`, unless a signature that it has added is invalid.
pub fn verify_signatures<T>(
    committee: &Committee,
    add_blocks: impl FnOnce(&mut SignatureQueue) -> T,
) -> Result<T> {
    let forgery = &OnceLock::new();
    let result = rayon::in_place_scope(|scope| {
        let mut queue =
            SignatureQueue { scope, committee, forgery, checks: Vec::new(), requests: Vec::new() };
        let result = add_blocks(&mut queue);
        queue.start_verification();
        result
    });
    if let Some((height, id)) = forgery.get() {
        bail!("request {id} of block {height} lacks its terminal's signature");
    }
    Ok(result)
}

#[cfg(test)]
mod tests {
    use wulan_types::testing::TestCluster;
    use wulan_types::{AccountId, BankId, Operation, Tip};

    use super::*;

    fn find_forged_request(
        committee: &Committee,
        batches: &[Arc<Batch>],
        added: &[Request],
    ) -> Option<RequestId> {
        let error =
            verify_signatures(committee, |queue| queue.add_block(1, batches, added)).err()?;
        Some(error.to_string().split(' ').nth(1).unwrap().parse().unwrap())
    }

    #[test]
    fn forged_signature_is_found_in_a_full_form_a_shard_form_and_an_added_request() {
        let cluster = TestCluster::new(4);
        let (committee, signer) = (&cluster.committee, cluster.create_signer("terminal", 0, 0));
        let [valid, original] = [1, 2].map(|nonce| {
            let read = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
            Request::sign_for_committee(&*signer, committee, 1 << 50, nonce, read, &[7; 900])
                .unwrap()
        });
        let mut bytes = original.get_bytes().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        let forged = Request::decode(bytes.into()).unwrap();
        for (expected, request) in [(Some(forged.id), forged), (None, original)] {
            let requests = vec![valid.clone(), request];
            assert_eq!(find_forged_request(committee, &[], &requests), expected);
            let keyring = cluster.create_keyring(1);
            let batch = Arc::new(Batch::sign_coded(&keyring, Tip::default(), 0, vec![], requests));
            for form in [batch.create_share(2).unwrap(), batch] {
                assert_eq!(find_forged_request(committee, &[form], &[]), expected);
            }
        }
    }
}
