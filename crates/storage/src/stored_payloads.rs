//! What the replica holds of a block's payloads, in all copies: the log, the `.payloads` files and
//! the archive.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use wulan_types::{Batch, BatchId, BlockInventory, Height, Payload};

use crate::Storage;
use crate::archive::Archive;
use crate::full_block::FullBlock;
use crate::layout::get_bucket;
use crate::payload_files::{FoundPayloads, Volume, get_batch_keys, get_request_keys};
use crate::payload_frames::FrameKey;

impl Storage {
    /// Returns `None` if the archive lacks `height` or hangs.
    pub(crate) fn read_archive<T: Send + 'static>(
        &self,
        height: Height,
        read: impl FnOnce(&Archive) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        self.archive.as_ref().filter(|archive| archive.has_height(height))?.run_call(read)
    }

    fn read_archived_payloads(&self, keys: RangeInclusive<FrameKey>) -> FoundPayloads {
        let (payloads, height) = (self.payloads.clone(), keys.start().0);
        self.read_archive(height, move |_| Some(payloads.read_payloads(Volume::Archive, keys)))
            .unwrap_or_default()
    }

    /// The archive comes last, because it receives a frame before the data directory loses it.
    pub(crate) fn read_added_payloads(&self, keys: RangeInclusive<FrameKey>) -> FoundPayloads {
        let mut found = self.payloads.read_payloads(Volume::Data, keys.clone());
        found.add_results(self.read_archived_payloads(keys));
        found
    }

    /// Replaces `batch` with its most complete stored form.
    fn complete_batch(&self, height: Height, batch: &mut Arc<Batch>) {
        let (id, keys) = (batch.id, get_batch_keys(height, &batch.id));
        self.owner.complete_batch(batch, |_| {
            self.payloads.read_payloads(Volume::Data, keys.clone()).list_batches(&id)
        });
        self.owner.complete_batch(batch, |_| self.read_archived_payloads(keys).list_batches(&id));
        // After a restore, a block may be executed again with less than its archived copy has.
        if !self.owner.has_share(batch) {
            self.owner.complete_batch(batch, |_| {
                self.read_archive(height, move |archive| archive.read_batch(height, &id))
            });
        }
    }

    pub(crate) fn read_stored_batch(&self, height: Height, id: BatchId) -> Option<Arc<Batch>> {
        let logged = (self.history.read_batch(height, &id))
            .or_else(|| self.read_archive(height, move |archive| archive.read_batch(height, &id)));
        let Some(mut batch) = logged else {
            let added = self.read_added_payloads(get_batch_keys(height, &id)).list_batches(&id);
            return self
                .owner
                .select_form(added.into_iter().chain(self.payloads.read_skipped_batches(&id)));
        };
        self.complete_batch(height, &mut batch);
        Some(batch)
    }

    pub(crate) fn read_stored_inventory(&self, height: Height) -> Option<BlockInventory> {
        let list_batches = |FullBlock { block, batches, .. }| BlockInventory {
            block,
            compact_batches: batches,
            has_shard_forms: false,
        };
        let is_filled =
            || self.history.read_slot(height).is_none_or(|slot| slot.first_segment.is_none());
        let inventory = match self.history.read_inventory(height) {
            // Disk format 3 repaired blocks with the shards of another member's archive.
            Some(inventory) if inventory.has_shard_forms && is_filled() => {
                self.history.read_full_block(height).map(list_batches)
            }
            inventory => inventory,
        };
        let mut inventory = inventory.or_else(|| {
            self.read_archive(height, move |archive| archive.read_full_block(height))
                .map(list_batches)
        })?;
        inventory.compact_batches.retain_mut(|batch| {
            self.complete_batch(height, batch);
            inventory.has_shard_forms |= !batch.is_compact() && batch.is_coded();
            batch.is_compact()
        });
        Some(inventory)
    }

    /// Returns the heights that are not stored. Repair must not use up the reserve, even in a round
    /// that began above it.
    pub(crate) fn store_payloads(
        &self,
        mut payloads: Vec<(Height, Payload)>,
    ) -> io::Result<Vec<Height>> {
        let (mut spare_bytes, mut fitting_count) = (self.usage.measure_free_space()?, 0);
        while spare_bytes > 0
            && let Some((_, payload)) = payloads.get(fitting_count)
        {
            spare_bytes = spare_bytes.saturating_sub(borsh::object_length(payload)? as u64);
            fitting_count += 1;
        }
        let deferred = payloads.split_off(fitting_count);
        let mut unstored_heights = self.write_payloads(payloads)?;
        unstored_heights.extend(deferred.into_iter().map(|(height, _)| height));
        Ok(unstored_heights)
    }

    /// Returns the heights that the archive could not take.
    fn write_payloads(&self, payloads: Vec<(Height, Payload)>) -> io::Result<Vec<Height>> {
        let (mut buckets, mut unstored_heights) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        // Each scrub of custody derives the proofs of inconsistent requests again.
        let is_new = |(height, payload): &(Height, Payload)| {
            !matches!(payload, Payload::Shards(_))
                || !self.read_added_payloads(get_request_keys(*height)).payloads.contains(payload)
        };
        for item in payloads.into_iter().filter(is_new) {
            buckets.entry(get_bucket(item.0)).or_default().push(item);
        }
        let get_oldest_height = || self.catalog.get_coverage().oldest_height;
        for (bucket, payloads) in buckets {
            if let Some(byte_count) =
                self.payloads.add_payloads(bucket, &payloads, get_oldest_height)?
            {
                self.usage.add_settled_bytes(byte_count);
            } else if let Some(archive) = &self.archive {
                let heights = Vec::from_iter(payloads.iter().map(|&(height, _)| height));
                let files = self.payloads.clone();
                // A failed archive does not stop the replica.
                let result = archive.run_call(move |_| {
                    let log_error =
                        |error| tracing::error!(%error, "cannot add payloads to the archive");
                    files.archive_payloads(bucket, &payloads).map_err(log_error).ok()
                });
                if result.is_none() {
                    unstored_heights.extend(heights);
                }
            }
        }
        Ok(unstored_heights)
    }

    /// Moves the shares of a fetched `block` to its `.payloads` file, with any form that a snapshot
    /// skipped or that only the archive has. A share counts as soon as it is readable, so it must be
    /// durable before its block.
    pub(crate) fn store_shares(&self, block: &mut FullBlock) -> io::Result<()> {
        let (height, mut payloads) = (block.get_height(), Vec::new());
        let is_full = block.batches.iter().all(|batch| batch.is_full());
        let read_archived =
            || self.read_archive(height, move |archive| archive.read_full_block(height));
        let (archived, mut common_forms) = ((!is_full).then(read_archived).flatten(), Vec::new());
        for batch in &mut block.batches {
            self.owner.complete_batch(batch, |batch| {
                let archived = archived.as_ref().and_then(|block| block.find_batch(&batch.id));
                self.payloads.read_skipped_batches(&batch.id).into_iter().chain(archived)
            });
            let common_form = batch.create_compact_form().map_or_else(|| batch.clone(), Arc::new);
            if !common_form.contains_form(batch.get_form()) {
                let added =
                    self.payloads.read_payloads(Volume::Data, get_batch_keys(height, &batch.id));
                if !added
                    .list_batches(&batch.id)
                    .iter()
                    .any(|added| added.contains_form(batch.get_form()))
                {
                    payloads.push((height, Payload::Batch(batch.clone())));
                }
            }
            common_forms.push(common_form);
        }
        // Shares that the archive could not take stay in the block.
        if self.write_payloads(payloads)?.is_empty() {
            block.batches = common_forms;
        }
        Ok(())
    }
}
