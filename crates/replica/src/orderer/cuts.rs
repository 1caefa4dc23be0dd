//! Sends the executor each cut whose batches are here, without waiting for its predecessors' results.

use std::sync::Arc;

use wulan_types::{Batch, Cut, Epoch, Height, Slot, Tip};

use crate::Orderer;
use crate::early_receipts::list_signers;
use crate::executor::{Input, OrderedCut};

/// The most downloaded blocks that wait for the executor.
const MAX_SENT_DOWNLOADS: u64 = 16;
/// Downloads can outrun the disk, so they pause while this many records are not durable.
const MAX_UNSYNCED_RECORDS: u64 = 1_024;

/// A slot above the executed state, as it will be if the cuts before it execute.
pub(super) struct OpenSlot {
    epoch: Epoch,
    slot: Slot,
    /// `None` after the executed state's epoch, whose end may retire the keys that have proven
    /// the later blocks.
    height: Option<Height>,
    parent_tips: Vec<Tip>,
}

impl Orderer {
    pub(super) fn get_next_slot(&self) -> OpenSlot {
        OpenSlot {
            epoch: self.state.configuration.epoch,
            slot: self.state.slot + 1,
            height: Some(self.state.height + 1),
            parent_tips: self.state.get_executed_tips(),
        }
    }

    /// Returns whether the next block waits only for the executor.
    pub(super) fn is_next_cut_sent(&self) -> bool {
        let key = (self.state.configuration.epoch, self.state.slot + 1);
        self.sent_cuts.get(&key).is_some_and(|&(_, is_committed)| is_committed)
    }

    pub(super) fn send_cuts(&mut self) {
        let mut open = self.get_next_slot();
        while self
            .sent_cuts
            .first_key_value()
            .is_some_and(|(&key, _)| key < (open.epoch, open.slot))
        {
            self.sent_cuts.pop_first();
        }
        while let Some(sent) = self.send_cut(&open) {
            for (parent, tip) in open.parent_tips.iter_mut().zip(&sent.cut.tips) {
                *parent = std::cmp::max_by_key(*tip, *parent, |tip| tip.position);
            }
            (open.epoch, open.slot, open.height) =
                match self.epochs.is_last_cut(open.epoch, open.slot, &sent.cut) {
                    true => (open.epoch + 1, 1, None),
                    false => (open.epoch, open.slot + 1, open.height.map(|height| height + 1)),
                };
        }
    }

    /// Sends the cut of `open` unless the executor has it. Returns it if the executor has it then.
    fn send_cut(&mut self, open: &OpenSlot) -> Option<Arc<OrderedCut>> {
        let key = (open.epoch, open.slot);
        let sent = self.sent_cuts.get(&key);
        let sent = sent.filter(|(sent, _)| sent.has_batches_above(&open.parent_tips)).cloned();
        if let Some((sent, true)) = sent {
            return Some(sent);
        }
        let sent = sent.map(|(sent, _)| sent);
        let (cut, is_committed) = match self.collect_committed_cut(open, sent.as_ref()) {
            Some(cut) => (cut, true),
            None => {
                let cut = self.epochs.get_speculative_cut(open.epoch, open.slot)?;
                if sent.as_ref().is_some_and(|sent| sent.cut == cut) {
                    return sent;
                }
                (self.collect_cut(open, cut, false)?, false)
            }
        };
        self.sent_cuts.insert(key, (cut.clone(), is_committed));
        self.context.send_input(Input::Cut { cut: cut.clone(), is_committed });
        Some(cut)
    }

    /// Returns the cut that consensus, a key change or a downloaded certificate proves for `open`.
    fn collect_committed_cut(
        &mut self,
        open: &OpenSlot,
        speculative: Option<&Arc<OrderedCut>>,
    ) -> Option<Arc<OrderedCut>> {
        let is_next = open.height == Some(self.state.height + 1);
        let collect_cut = |orderer: &mut Self, cut| match speculative {
            Some(sent) if sent.cut == cut => Some(sent.clone()),
            _ => orderer.collect_cut(open, cut, is_next),
        };
        let (context, epochs) = (&self.context, &self.epochs);
        let proven_cut =
            open.height.and_then(|own| self.handover_fetch.find_cut(context, epochs, own));
        if let Some(cut) =
            proven_cut.or_else(|| epochs.get_committed_cut(context, open.epoch, open.slot))
            && let Some(collected) = collect_cut(self, cut)
        {
            return Some(collected);
        }
        let height = open.height.filter(|&own| own <= self.state.height + MAX_SENT_DOWNLOADS)?;
        let (is_observer, context) = (self.context.is_observer(), &mut self.context);
        let is_disk_ready = context.get_unsynced_count() < MAX_UNSYNCED_RECORDS
            && !(is_observer && context.environment.is_disk_full);
        let downloaded = self.downloader.get_block_mut(height).filter(|downloaded| {
            is_disk_ready && (is_next || downloaded.metadata.certificate.header.epoch == open.epoch)
        })?;
        let cut = Arc::new(downloaded.metadata.cut.clone());
        if is_observer {
            let batches = downloaded.is_complete().then(|| downloaded.list_batches().cloned())?;
            let batches = batches.collect();
            return Some(self.create_ordered_cut(open, cut, batches));
        }
        let certificate = &downloaded.metadata.certificate;
        self.membership.check_certificate(context, &self.epochs, &self.state, certificate);
        if !downloaded.is_complete() {
            // The mempool fetches recent batches too, and replaces an unresponsive source much sooner.
            return if self.is_behind { None } else { collect_cut(self, cut) };
        }
        downloaded
            .list_batches()
            .for_each(|batch| self.mempool.insert_certified_batch(batch.clone()));
        let collected = collect_cut(self, cut);
        if collected.is_none() && is_next {
            self.downloader.get_block_mut(height)?.require_all_batches();
        }
        collected
    }

    /// Takes the batches of `cut` from the lanes, which log them. If `is_blocking`, the lanes fetch
    /// those that are missing.
    pub(super) fn collect_cut(
        &mut self,
        open: &OpenSlot,
        cut: Arc<Cut>,
        is_blocking: bool,
    ) -> Option<Arc<OrderedCut>> {
        let now = self.context.now;
        let batches = self.mempool.collect_batches(now, &cut, &open.parent_tips, is_blocking)?;
        Some(self.create_ordered_cut(open, cut, batches))
    }

    pub(super) fn create_ordered_cut(
        &self,
        open: &OpenSlot,
        cut: Arc<Cut>,
        batches: Vec<Arc<Batch>>,
    ) -> Arc<OrderedCut> {
        let signers = self.epochs.get_configuration(open.epoch).map(|own| list_signers(own));
        Arc::new(OrderedCut {
            epoch: open.epoch,
            slot: open.slot,
            cut,
            parent_tips: open.parent_tips.clone(),
            batches,
            committee: self.context.get_epoch_committee(open.epoch).clone(),
            is_early_signer: signers.is_some_and(|own| own.contains(&self.context.keyring.own_id)),
        })
    }
}
