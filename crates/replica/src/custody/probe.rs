//! Detects that a peer has regained payloads which all peers had denied, as from a backup.

use rangemap::RangeInclusiveSet;
use wulan_types::{Height, IntervalLimit, Micros, SECOND};

use super::holdings::find_sources;
use super::queue::Duty;
use super::{Custody, SCRUB_INTERVAL};
use crate::context::Context;

const PROBE_INTERVAL: Micros = 2 * SECOND;
/// A prime, so that successive probes are far apart and reach each abandoned height.
const PROBE_STRIDE: u64 = 2_654_435_761;

#[derive(Default)]
pub(super) struct Probes {
    /// The heights with a payload that all peers have denied, except those of a running probe.
    pub abandoned_heights: RangeInclusiveSet<Height>,
    /// The count of payloads that the latest probe has received, valid or not.
    pub fetched_count: usize,
    index: u64,
    probe_limit: IntervalLimit,
    repair_limit: IntervalLimit,
}

impl Custody {
    /// Queues one abandoned height, if a peer stores its block.
    pub(super) fn queue_probe(&mut self, context: &Context) {
        let (probes, queue) = (&mut self.probes, &mut self.queues[Duty::Probe as usize]);
        if probes.abandoned_heights.is_empty()
            || queue.count_heights() > 0
            || !probes.probe_limit.try_pass(context.now, PROBE_INTERVAL)
        {
            return;
        }
        let list_runs = || {
            probes.abandoned_heights.iter().map(|run| (*run.start(), run.end() - run.start() + 1))
        };
        let height_count: u64 = list_runs().map(|(_, length)| length).sum();
        probes.index = (probes.index + PROBE_STRIDE) % height_count;
        let mut heights = list_runs().flat_map(|(first, length)| first..first + length);
        if let Some(height) = heights.nth(probes.index as usize)
            && !find_sources(context, context.keyring.get_peers().collect(), height).0.is_empty()
        {
            probes.abandoned_heights.remove(height..=height);
            queue.add_heights(height..=height);
        }
    }

    /// Queues all abandoned heights if the probe has stored a valid payload.
    pub(super) fn finish_probe(&mut self, now: Micros, unstored_count: usize) {
        self.get_queue(Duty::Probe).finish_round();
        if self.probes.fetched_count <= unstored_count
            || self.get_queue(Duty::Probe).count_heights() > 0
        {
            return;
        }
        // A liar that delivers one payload at a time must not keep this member faulty.
        let is_owed = self.probes.repair_limit.try_pass(now, SCRUB_INTERVAL);
        let duties = if is_owed { Duty::REPAIRS } else { &[Duty::Probe] };
        for heights in std::mem::take(&mut self.probes.abandoned_heights) {
            // `LostShare` covers the same shares, within the rate limit.
            for &duty in duties.iter().filter(|&&duty| duty != Duty::NewShare) {
                self.get_queue(duty).add_heights(heights.clone());
            }
        }
    }
}
