//! What a faulty terminal and a faulty lane owner create together: shards that yield other bytes.

use crate::bundle::{BundleContent, BundleRecord};
use crate::coding::{Branch, ShardTree};
use crate::request_record::{Content, RequestRecord};
use crate::signed_record::SignedRecord;
use crate::{Batch, BatchForm, Committee, Keyring, Micros, Request, ShardCode, Signer, Tip};

fn create_inconsistent_tree(code: ShardCode, record: &SignedRecord) -> ShardTree {
    let tree = match record {
        SignedRecord::Single(record) => {
            ShardTree::new(code, &record.fields.id, record.get_remittance().unwrap_or_default())
        }
        SignedRecord::Bundle(bundle) => {
            bundle.encode_remittances(code, &bundle.create_payment_tree())
        }
    };
    tree.corrupt_shard(0)
}

/// Signs `request` again as version 3 or as a bundle, with a root over a corrupt shard 0. It needs
/// a remittance, and a bundle one of version 3.
pub fn sign_inconsistent_request(
    signer: &dyn Signer,
    committee: &Committee,
    request: &Request,
) -> Request {
    let record = request.get_signed_record();
    let root = create_inconsistent_tree(committee.get_shard_code(), &record).get_root();
    match record {
        SignedRecord::Single(record) => {
            let content = Content::Whole { remittance: request.get_remittance(), root: Some(root) };
            let mut record = RequestRecord { content, ..record };
            let digest = record.compute_digest().expect("the remittance is unchanged");
            record.signature = signer.sign_digest(&digest);
            record.create_request(digest)
        }
        SignedRecord::Bundle(bundle) => {
            let signature = signer.sign_digest(&bundle.create_payment_tree().compute_digest(root));
            BundleRecord { content: BundleContent::Whole(root), signature, ..bundle }
                .restore_request()
        }
    }
    .expect("the record is whole")
}

/// Returns every member's shard form of a batch with the result of [`sign_inconsistent_request`].
pub fn sign_inconsistent_batch(
    keyring: &Keyring,
    parent: Tip,
    timestamp: Micros,
    signer: &dyn Signer,
    request: &Request,
) -> Vec<Batch> {
    let request = sign_inconsistent_request(signer, &keyring.committee, request);
    let batch = Batch::sign_coded(keyring, parent, timestamp, Vec::new(), vec![request]);
    create_inconsistent_forms(&keyring.committee, &batch)
}

/// Returns the whole `record` with shard `index` of `tree`, whose bytes are in `buffer`.
fn insert_shard<'a>(
    record: &SignedRecord<'a>,
    tree: &ShardTree,
    index: u8,
    buffer: &'a mut Vec<u8>,
) -> SignedRecord<'a> {
    tree.append_branch(index, buffer);
    let code = tree.get_root().code;
    match record.clone() {
        SignedRecord::Single(record) => {
            let content = Content::Shard(Branch { code, salt: tree.salt, index, bytes: buffer });
            SignedRecord::Single(RequestRecord { content, ..record })
        }
        SignedRecord::Bundle(bundle) => {
            let content = BundleContent::Shard { code, index, branch: buffer };
            SignedRecord::Bundle(BundleRecord {
                content,
                payments: bundle.detach_payments(),
                ..bundle
            })
        }
    }
}

/// Returns every member's shard form of the full, coded `batch`, as a faulty owner creates them: the
/// results of [`sign_inconsistent_request`] have shards too.
pub fn create_inconsistent_forms(committee: &Committee, batch: &Batch) -> Vec<Batch> {
    let (code, records) = (committee.get_shard_code(), Vec::from_iter(batch.list_signed_records()));
    let create_tree = |record: &SignedRecord| {
        (record.get_domain().1.is_some() && record.create_tree(code).is_none())
            .then(|| create_inconsistent_tree(code, record))
    };
    let trees: Vec<_> = records.iter().map(create_tree).collect();
    let create_form = |index| {
        let mut buffers = vec![Vec::new(); records.len()];
        let records =
            records.iter().zip(&trees).zip(&mut buffers).map(|((record, tree), buffer)| {
                tree.as_ref()
                    .map_or(record.clone(), |tree| insert_shard(record, tree, index, buffer))
            });
        batch.encode_forms(&[BatchForm::Shard(index)], &Vec::from_iter(records))
    };
    (0..code.get_shard_count() as u8).flat_map(create_form).collect()
}
