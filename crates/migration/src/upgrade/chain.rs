//! The certified legacy chain, and the execution of the blocks that extend it.

use std::io;
use std::sync::Arc;

use wulan_storage::Store;
use wulan_storage::history::StoredBlock;
use wulan_types::{
    BatchForm, BlockCertificate, CertifiedChange, Height, KeyHistory, Signable, Tip,
};

use super::message::Request;
use super::outline::Outline;
use super::pool::Pool;
use crate::rules::executor::{ExecutionError, Executor};

pub(super) struct Chain {
    /// Has no tentative block between calls.
    pub executor: Executor,
    /// Of the latest block.
    pub certificate: Option<BlockCertificate>,
    pub pool: Pool,
    /// May be ahead of the blocks.
    pub keys: KeyHistory,
    pub store: Arc<dyn Store>,
}

impl Chain {
    pub fn get_height(&self) -> Height {
        self.executor.end.state.height
    }

    pub fn add_outline(&mut self, outline: Outline) -> Tip {
        let tip = outline.compute_tip(&self.keys.get_committee().cluster_id);
        self.pool.outlines.entry(tip).or_insert(outline);
        tip
    }

    /// Commits the next block, if the pool has it with its certificate and batches.
    pub fn commit_next_block(&mut self) -> io::Result<Option<StoredBlock>> {
        let height = self.get_height() + 1;
        let Some(certificate) = self.pool.certificates.get(&height).cloned() else {
            return Ok(None);
        };
        let digest = certificate.header.compute_digest(&self.keys.get_committee().cluster_id);
        let tip = Tip { position: height, digest };
        let Some((outline, batches)) = self.pool.require_block(tip, BatchForm::Compact) else {
            self.pool
                .misses
                .extend((!self.pool.outlines.contains_key(&tip)).then_some(Request::Block(tip)));
            return Ok(None);
        };
        let requests = outline.select_requests(&batches);
        let block = match self.executor.execute_outline(&outline.block, &requests, &batches) {
            Ok(block) => Arc::new(block),
            Err(ExecutionError::Io(error)) => return Err(error),
            // No header covers `has_entry`, so another peer's outline may succeed.
            Err(ExecutionError::InvalidBlock(fault)) => {
                tracing::warn!(height, "cannot reproduce a certified block: {fault}");
                self.executor.roll_back();
                self.pool.outlines.remove(&tip);
                return Ok(None);
            }
        };
        self.executor.commit_block();
        self.pool.remove_up_to(&block);
        if let Some(checkpoint) = self.executor.ledger.take_checkpoint() {
            self.store.write_checkpoint(checkpoint.height, &mut checkpoint.iterate_pages());
        }
        let change = CertifiedChange::from_block(&block, &certificate);
        if let Some(keys) = self.keys.create_extension(change.as_slice()) {
            self.keys = keys;
        }
        self.certificate = Some(certificate.clone());
        Ok(Some(StoredBlock { block, certificate, batches, requests: Vec::new() }))
    }

    /// Commits the blocks that an earlier process has fetched and stored.
    pub fn restore_stored_blocks(&mut self) -> io::Result<()> {
        while let Ok(stored) = self.store.read_stored_block(self.get_height() + 1) {
            self.add_outline(Outline::new(&stored.block, &stored.batches));
            self.pool.certificates.insert(stored.block.header.height, stored.certificate);
            stored.batches.into_iter().for_each(|batch| _ = self.pool.add_batch(batch));
            if self.commit_next_block()?.is_none() {
                break;
            }
        }
        Ok(())
    }
}
